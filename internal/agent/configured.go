package agent

import (
	"errors"
	"fmt"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/rack"
)

// An entry of vms is imported when the store has no record of it. Its record then remains for as long as the entry does, so a
// VM that has left stays away. A location epoch that the configuration has begun ends at a start without its entry.

func listConfiguredVMs(settings config.RackHost) map[api.VMName]config.VM {
	names := map[api.VMName]config.VM{}
	for _, configured := range settings.Racks {
		for _, vm := range configured.VMs {
			names[api.VMName{Rack: configured.ID, VNI: vm.VNI, MAC: vm.MAC}] = vm
		}
	}
	return names
}

// importConfiguredVMs precedes the loop. It stores the location epoch of each entry that records lacks, and returns their number.
func (agent restorer) importConfiguredVMs(records map[string][]byte) int {
	imported := map[string][]byte{}
	for name := range agent.configured {
		if key := formatRecordKey(name); records[key] == nil {
			snapshot := agent.takeSnapshot(name)
			value, err := encodeRecord(snapshot.getRecord())
			agent.logSaveError(name, err)
			imported[key] = value
		}
	}
	agent.store.PutAll(imported)
	return len(imported)
}

// MarkUnlisted runs on the loop. A VM that next lacks stays until the restart, but another rack may start it before that.
func (agent *Agent) MarkUnlisted(next config.RackHost) {
	listed := listConfiguredVMs(next)
	for name := range agent.configured {
		if attached := agent.attachments[name]; attached == nil || attached.origin.IsConfigured {
			agent.host.SetUnlisted(name.Rack, name.GetKey(), listed[name] == config.VM{})
		}
	}
}

// Reconfigure runs on the loop. It forgets the VMs of each rack that leaves the process, and restores the records of each that joins.
func (agent *Agent) Reconfigure(now fabric.Instant, settings config.RackHost) error {
	if err := agent.checkRetiredRacks(settings); err != nil {
		return err
	}
	if err := agent.host.Reconfigure(now, settings); err != nil {
		return err
	}
	previous := agent.configured
	agent.configured = listConfiguredVMs(settings)
	(restorer{agent}).restoreAddedRacks(settings)
	for name := range agent.configured {
		if _, isKnown := previous[name]; !isKnown {
			agent.markChanged(name)
		}
	}
	forgetIfRemoved := func(name api.VMName) {
		if _, err := agent.host.GetVM(name.Rack, name.GetKey()); errors.Is(err, rack.ErrUnknownRack) {
			agent.forgetAttachment(name)
			delete(agent.detachments, name)
			agent.markChanged(name)
		}
	}
	for name := range previous {
		forgetIfRemoved(name)
	}
	for name := range agent.attachments {
		forgetIfRemoved(name)
	}
	for name := range agent.detachments {
		forgetIfRemoved(name)
	}
	return nil
}

// matchesConfiguration reports whether the configuration has vm, with the same settings.
func (agent *Agent) matchesConfiguration(vm *api.VM) bool {
	configured, isConfigured := agent.configured[vm.GetName()]
	return isConfigured && configured == newArrival(vm).VM
}

// CheckSuccessor refuses settings with which the next process would not restore the VMs.
func (agent *Agent) CheckSuccessor(running, next config.RackHost) error {
	return errors.Join(agent.checkRacksRemain(next), agent.checkStoreIsFound(running, next))
}

// CheckRestartSettings refuses settings with which Start would fail.
func (agent *Agent) CheckRestartSettings(next config.RackHost) error {
	ids := collectRackIDs(next)
	records := agent.store.CopyRecords(func(key string) bool { return isRetirementKey(key) || !ids[getRecordRack(key)] })
	applyRetirements(records, next)
	return checkOmittedRacks(records, next)
}

func (agent *Agent) checkRacksRemain(next config.RackHost) (refusal error) {
	ids := collectRackIDs(next)
	err := agent.loop.Do(func(fabric.Instant) {
		refusal = agent.checkRetiredRacks(next)
		for name, attached := range agent.attachments {
			if attached.device != nil && !ids[name.Rack] {
				refusal = fmt.Errorf("racks lacks rack %d, whose VMs have devices: migrate or detach them first", name.Rack)
			}
		}
	})
	return errors.Join(refusal, err)
}

// checkStoreIsFound refuses a successor that no location file helps: one that has another admin, another data_dir, and, as a renamed
// node has, another configuration file.
func (agent *Agent) checkStoreIsFound(running, next config.RackHost) error {
	if next.Admin == running.Admin || next.DataDir == running.DataDir {
		return nil
	}
	listed, neededCount := listConfiguredVMs(next), 0
	err := agent.loop.Do(func(fabric.Instant) {
		for _, attached := range agent.attachments {
			if !attached.origin.IsConfigured {
				neededCount++
			}
		}
		for name, detached := range agent.detachments {
			if _, isListed := listed[name]; isListed || detached.getDeletion() != nil || detached.Offer != nil {
				neededCount++
			}
		}
	})
	if neededCount > 0 {
		return fmt.Errorf("with another admin and another data_dir, the next start may not find %d attached or departed VMs: migrate or detach them first", neededCount)
	}
	return err
}
