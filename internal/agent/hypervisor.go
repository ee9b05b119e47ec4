package agent

import (
	"cmp"
	"context"
	"slices"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/rack"
)

// A plug-in runs only at some events of its guest, and reaches only its own server. With api.VM.IsIncoming and
// api.VM.EndsWithDevice, the rack process does the rest.

// settingsTimeout bounds the wait for the source of an incoming VM, which outlasts a restart of its process.
const settingsTimeout, settingsRetryInterval = 8 * time.Second, 200 * time.Millisecond

// copySourceSettings replaces the settings of vm by those of the port that has its address, if there is one.
func (agent attacher) copySourceSettings(ctx context.Context, vm *api.VM) error {
	name, migrator := vm.GetName(), &agent.host.Migrator
	defer agent.locks.lockVM(name)()
	var settings *rack.PortSettings
	var isAnswered bool
	var retryAt fabric.Instant
	err := agent.pollLoop(ctx, time.Now().Add(settingsTimeout), func(now fabric.Instant) (bool, error) {
		if settings, isAnswered = migrator.CollectSettings(now, name.Rack, name.GetKey()); !isAnswered && now >= retryAt {
			migrator.RequestSettings(now, name.Rack, name.GetKey())
			retryAt = now.Add(settingsRetryInterval)
		}
		return isAnswered, nil
	})
	switch err = cmp.Or(err, agent.loop.Do(func(fabric.Instant) { migrator.ForgetSettings(name.Rack, name.GetKey()) })); {
	case err != nil:
		return err
	case !isAnswered:
		return wrapVMError(name, api.Errorf(api.CodeNotReady, "the rack that has its address has not sent its settings within %v: "+
			"expected a running rack process of 0.5 or later there, and a switch that admits the VNI here", settingsTimeout))
	case settings != nil:
		vm.Policy, vm.IP, vm.ProbeTargets = settings.Policy, settings.IP, settings.ProbeTargets
		vm.SetMACs(settings.MACs, settings.VirtualMACs)
	}
	return nil
}

// checkSettingsReader runs on the loop. It fails if the guest would get its former settings back in a rack other than updatedRacks.
func (agent *Agent) checkSettingsReader(now fabric.Instant, name api.VMName, updatedRacks []fabric.RackID) error {
	target, _ := agent.host.Migrator.GetDeparture(name.Rack, name.GetKey())
	if status, _ := agent.host.GetVM(name.Rack, name.GetKey()); !status.State.IsActive() {
		return nil
	}
	for _, id := range []fabric.RackID{target, agent.host.Migrator.GetSettingsReader(now, name.Rack, name.GetKey())} {
		if id != fabric.NoRack && id != name.Rack && !slices.Contains(updatedRacks, id) {
			return wrapVMError(name, api.Errorf(api.CodeWrongState,
				"its migration to rack %d is prepared, so update it there too: use --inventory or --to-admin, or updated_racks in the API", id))
		}
	}
	return nil
}

// isAwaited runs on the loop. It reports whether attached is an incoming VM whose guest has not arrived.
func (agent *Agent) isAwaited(attached *attachment) bool {
	if !attached.origin.IsIncoming {
		return false
	}
	status, _ := agent.host.GetVM(attached.origin.Rack, attached.origin.GetName().GetKey())
	attached.origin.IsIncoming = status.State == api.VMInactive
	return attached.origin.IsIncoming
}

// getMissingRARP runs on the loop. It returns the RARP that precedes frame if that is the first of an incoming guest, and otherwise nil.
func (agent *Agent) getMissingRARP(attached *attachment, frame []byte) []byte {
	if !agent.isAwaited(attached) || len(frame) < packet.EthernetHeaderSize || packet.GetEtherType(frame) == packet.EtherTypeRARP {
		return nil
	}
	return packet.AppendRARP(nil, attached.origin.MAC)
}

// detachWithDevice needs the VM's lock. It deletes a failed VM with api.VM.EndsWithDevice whose device is gone.
func (agent *Agent) detachWithDevice(attached *attachment) {
	name := attached.origin.GetName()
	if !attached.origin.EndsWithDevice || attached.device != nil {
		return
	}
	snapshot, err := agent.inspectVM(name)
	if err != nil || snapshot.attached != attached || agent.checkLocation(&snapshot.saved) == nil {
		return
	}
	// The next check repeats it after a failure, which the store logs.
	if _, err := agent.removeVM(&snapshot, newDeletion(&snapshot.saved)); err == nil {
		agent.logger.Info("detached a VM whose device is gone", "rack", name.Rack, "vni", name.VNI, "mac", name.MAC, "name", attached.origin.PortName)
	}
}
