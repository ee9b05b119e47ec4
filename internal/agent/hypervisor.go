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

// copySourceSettings replaces the settings of vm by those of the port that has its address, if there is one. A repeated
// request gets those of its own port.
func (agent attacher) copySourceSettings(ctx context.Context, vm *api.VM) error {
	name, migrator := vm.GetName(), &agent.host.Migrator
	defer agent.locks.lockVM(name)()
	previous, err := agent.inspectVM(name)
	if own := &previous.saved; err != nil || previous.attached != nil && previous.state != api.VMFailed {
		vm.Policy, vm.IP, vm.MACs, vm.ReservedMACs = own.Policy, own.IP, own.MACs, own.ReservedMACs
		return err
	}
	var answer rack.SettingsAnswer
	var requestedAt fabric.Instant
	err = agent.pollLoop(ctx, time.Now().Add(settingsTimeout), func(now fabric.Instant) (bool, error) {
		if answer = migrator.CollectSettings(now, name.Rack, name.GetKey()); !answer.IsAnswered && now.Sub(requestedAt) >= settingsRetryInterval {
			migrator.RequestSettings(now, name.Rack, name.GetKey())
			requestedAt = now
		}
		return answer.IsAnswered, nil
	})
	switch err = cmp.Or(err, agent.loop.Do(func(fabric.Instant) { migrator.ForgetSettings(name.Rack, name.GetKey()) })); {
	case err != nil:
		return err
	case answer.Settings != nil:
		vm.Policy, vm.IP, vm.ProbeTargets = answer.Settings.Policy, answer.Settings.IP, answer.Settings.ProbeTargets
		vm.SetMACs(answer.Settings.MACs, answer.Settings.VirtualMACs)
	case answer.IsAnswered:
	case requestedAt.Sub(answer.UnreachableAt) < time.Second:
		// Only a migration or a new start reconnects that guest, and the latter has the request's settings too.
		agent.logger.Warn("the rack of an incoming VM is unreachable, so it has the settings of its attach; repeat any update",
			"rack", name.Rack, "vni", name.VNI, "mac", name.MAC, "name", vm.PortName)
	default:
		return wrapVMError(name, api.Errorf(api.CodeNotReady, "the rack that has its address has not sent its settings within %v: "+
			"expected a rack process of 0.5 or later there, and here a switch that has a reflector and admits the VNI", settingsTimeout))
	}
	return nil
}

// observeChange runs on the loop, and is the change observer of the rack. An incoming VM whose source has ended is activated, because
// its guest sends nothing while it is suspended or its link is down, and its next migration finds the port by the address.
func (agent *Agent) observeChange(id fabric.RackID, key fabric.Key) {
	name := api.VMName{Rack: id, VNI: key.VNI, MAC: key.MAC}
	if attached := agent.attachments[name]; attached != nil && attached.origin.IsIncoming && attached.heldFrames == nil && agent.host.Migrator.IsSourceGone(id, key) {
		attached.heldFrames = []heldFrame{{agent.getNow(), packet.AppendRARP(nil, key.MAC)}}
		go agent.activateByFrame(attached)
	}
	agent.markChanged(name)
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
