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
	"bilvane.example/evpn/internal/sys/driver"
	"bilvane.example/evpn/internal/sys/tap"
)

// In a live migration within one rack the address stays, so no switch takes part. The VM gets a standby device,
// which replaces its device at the guest's RARP (journal/migration-within-rack.md).

// savedStandby is the record of a standby.
type savedStandby struct {
	api.Device
	Identity tap.Identity `json:"identity"`
}

func (saved *savedStandby) getLocation() tap.Location {
	return getLocation(&api.VM{TAP: saved.TAP, Interface: saved.Interface, Namespace: saved.Namespace})
}

// replaceDevice makes vm the record of a VM that has moved to this device.
func (saved *savedStandby) replaceDevice(vm *savedVM) {
	vm.FormerDevice = &savedStandby{api.Device{TAP: vm.TAP, Interface: vm.Interface, Namespace: vm.Namespace}, vm.Identity}
	vm.TAP, vm.Interface, vm.Namespace, vm.Identity, vm.Standby = saved.TAP, saved.Interface, saved.Namespace, saved.Identity, nil
}

// standby is the destination of a migration within a rack. Setting attachment.standby needs both the VM's lock and the loop.
type standby struct {
	savedStandby
	device Device
	// isRestored means that the guest's RARP may have been lost with the previous process.
	isRestored bool

	// The loop owns these. heldFrames starts with the frame that activates the device, and paused is nil without a pause.
	heldFrames []heldFrame
	paused     *pausedPort
}

// PausedFrames is the state of a pause within a rack, which a planned restart passes on.
type PausedFrames struct {
	Name   api.VMName `json:"name"`
	EndsAt time.Time  `json:"ends_at"`
	Frames [][]byte   `json:"frames"`
}

func (state *PausedFrames) writeFrames(device rack.Port) {
	for _, frame := range state.Frames {
		// A port that is down drops them.
		_ = device.WriteFrame(frame)
	}
}

// pausedPort is a rack.Port that queues unicast frames for the standby.
type pausedPort struct {
	source rack.Port
	PausedFrames
}

func (port *pausedPort) WriteFrame(frame []byte) error {
	if packet.GetDestination(frame).IsMulticast() {
		return port.source.WriteFrame(frame)
	}
	if len(port.Frames) == maxHeldFrames {
		return errPauseQueueFull
	}
	port.Frames = append(port.Frames, slices.Clone(frame))
	return nil
}

var (
	errPauseQueueFull = api.Errorf(api.CodeWrongState, "the queue of the paused VM is full")
	errOtherMigration = api.Errorf(api.CodeConflict, "another migration is prepared: cancel that with activate")
	errNoStandby      = api.Errorf(api.CodeWrongState, "no migration of the VM within this rack is prepared")
)

// LocalMigrator runs the migrations within a rack.
type LocalMigrator struct{ agent *Agent }

// PrepareDevice serves api.PrepareDevice.
func (migrator LocalMigrator) PrepareDevice(_ context.Context, request api.DeviceRequest) (api.VM, error) {
	agent, name, saved := migrator.agent, request.VMName, savedStandby{Device: request.Device}
	if (request.TAP == "") == (request.Interface == "") {
		return api.VM{}, api.Errorf(api.CodeInvalid, "expected either tap or interface, the VM's device at its destination")
	}
	defer agent.locks.lockVM(name)()
	snapshot, err := agent.inspectHostedVM(name)
	if err != nil {
		return api.VM{}, err
	}
	description, err := agent.devices.Inspect(saved.getLocation())
	saved.Identity = description.Identity
	if err == nil && snapshot.saved.Standby != nil && *snapshot.saved.Standby == saved {
		return snapshot.saved.VM, nil
	}
	if err := cmp.Or(err, migrator.checkStandby(&snapshot, saved.getLocation(), description)); err != nil {
		return api.VM{}, wrapVMError(name, err)
	}
	device, err := agent.devices.Open(saved.getLocation(), saved.Identity)
	if err != nil {
		return api.VM{}, err
	}
	snapshot.saved.Standby, snapshot.saved.FormerDevice = &saved, nil
	if err := agent.saveAndApply(name, &snapshot.saved, func(fabric.Instant) error {
		return migrator.watchStandby(snapshot.attached, &standby{savedStandby: saved, device: device})
	}); err != nil {
		device.Revert()
		return api.VM{}, err
	}
	return snapshot.saved.VM, nil
}

func (migrator LocalMigrator) checkStandby(snapshot *vmSnapshot, location tap.Location, description tap.Description) error {
	switch saved := &snapshot.saved; {
	case !snapshot.state.IsActive() || !hasDevice(&saved.VM):
		return api.Errorf(api.CodeWrongState, "its state is %s, expected a VM that runs on a device in this rack", snapshot.state)
	case saved.Standby != nil || saved.TargetRack != fabric.NoRack:
		return errOtherMigration
	}
	_, err := callOnLoop(migrator.agent.loop, func(fabric.Instant) (api.Empty, error) {
		if owner := migrator.agent.findDeviceOwner(description.Identity); owner != nil {
			return api.Empty{}, api.Errorf(api.CodeConflict, "%v: VM %v is attached to it, expected the device of the destination", location, owner.origin.MAC)
		}
		return api.Empty{}, migrator.agent.host.CheckPortMTU(location.Name, description.MTU)
	})
	return err
}

// watchStandby runs on the loop, or before it.
func (migrator LocalMigrator) watchStandby(attached *attachment, added *standby) error {
	if attached.failure != "" {
		return api.Errorf(api.CodeWrongState, "the VM has failed: %s", attached.failure)
	}
	err := added.device.Watch(driver.DeviceReader{
		VNI:         attached.origin.VNI,
		HandleFrame: func(_, sentAfter fabric.Instant, frame []byte) { migrator.holdFrame(attached, added, sentAfter, frame) },
		// The next check of the devices ends the migration.
		HandleError: func(error) {},
	})
	if err == nil {
		attached.standby, attached.origin.FormerDevice = added, nil
	}
	return err
}

// holdFrame runs on the loop. It drops the frames of a standby that precede the guest's arrival.
func (migrator LocalMigrator) holdFrame(attached *attachment, target *standby, sentAfter fabric.Instant, frame []byte) {
	if target.heldFrames == nil {
		if !rack.IsArrivalFrame(frame, attached.origin.MAC, target.isRestored) {
			return
		}
		go func() {
			defer migrator.agent.locks.lockVM(attached.origin.GetName())()
			if attached.standby == target {
				migrator.agent.logSaveError(attached.origin.GetName(), migrator.switchDevice(attached))
			}
		}()
	}
	if len(target.heldFrames) < maxHeldFrames {
		target.heldFrames = append(target.heldFrames, heldFrame{sentAfter, slices.Clone(frame)})
	}
}

// switchDevice needs the VM's lock, and a standby. A guest's arrival does not wait for the store, which has both devices until it is updated.
func (migrator LocalMigrator) switchDevice(attached *attachment) error {
	agent, name, target := migrator.agent, attached.origin.GetName(), attached.standby
	if err := agent.applyChange(name, func(now fabric.Instant) error {
		if attached.failure != "" {
			return wrapVMError(name, errNoStandby)
		}
		agent.unwatchDevice(attached)
		attached.standby = nil
		target.replaceDevice(&attached.origin)
		migrator.resumePort(name, target, target.device)
		agent.watchDevice(attached, target.device)
		for _, held := range target.heldFrames {
			agent.host.HandlePortFrame(now, held.sentAfter, name.Rack, name.GetKey(), held.frame)
		}
		agent.markChanged(name)
		return nil
	}); err != nil {
		return err
	}
	source := attached.device
	attached.device = target.device
	// A failed save is repeated.
	agent.logSaveError(name, agent.saveChange(name))
	source.Release(false)
	return nil
}

// resumePort runs on the loop. It makes device the VM's port, and gives it the frames that have waited.
func (migrator LocalMigrator) resumePort(name api.VMName, ended *standby, device rack.Port) {
	migrator.agent.host.ReplacePort(name.Rack, name.GetKey(), device)
	if ended.paused != nil {
		ended.paused.writeFrames(device)
	}
	ended.paused = nil
}

// pausePort runs on the loop. It reports whether the VM has a standby. The source gets its frames again after packet.MaxDowntime.
func (migrator LocalMigrator) pausePort(name api.VMName) (hasStandby bool) {
	attached := migrator.agent.attachments[name]
	if attached == nil || attached.standby == nil || attached.watched == nil {
		return false
	}
	if attached.standby.paused == nil {
		migrator.startPause(attached, PausedFrames{Name: name, EndsAt: time.Now().Add(packet.MaxDowntime)})
	}
	return true
}

// startPause runs on the loop, or before it. attached must have a standby, and a watched device.
func (migrator LocalMigrator) startPause(attached *attachment, state PausedFrames) {
	name, target, paused := state.Name, attached.standby, &pausedPort{source: attached.watched, PausedFrames: state}
	target.paused = paused
	migrator.agent.host.ReplacePort(name.Rack, name.GetKey(), paused)
	time.AfterFunc(min(time.Until(state.EndsAt), packet.MaxDowntime), func() {
		// It fails only while the process stops.
		_ = migrator.agent.loop.Do(func(fabric.Instant) {
			if target.paused == paused && attached.watched != nil {
				migrator.resumePort(name, target, paused.source)
			}
		})
	})
}

// ExportPauses follows the loop. It returns the argument of ResumePauses in the next process.
func (migrator LocalMigrator) ExportPauses() (pauses []PausedFrames) {
	for _, attached := range migrator.agent.attachments {
		if attached.standby != nil && attached.standby.paused != nil {
			pauses = append(pauses, attached.standby.paused.PausedFrames)
		}
	}
	return pauses
}

// ResumePauses follows Start, and precedes the loop. A migration that has ended meanwhile gives its frames to the remaining device.
func (migrator LocalMigrator) ResumePauses(pauses []PausedFrames) {
	for _, state := range pauses {
		switch attached := migrator.agent.attachments[state.Name]; {
		case attached == nil || attached.watched == nil:
		case attached.standby != nil:
			migrator.startPause(attached, state)
		default:
			state.writeFrames(attached.watched)
		}
	}
}

// cancelStandby needs the VM's lock. attached may be nil, or lack a standby.
func (migrator LocalMigrator) cancelStandby(attached *attachment) error {
	if attached == nil || attached.standby == nil {
		return nil
	}
	agent, name, canceled := migrator.agent, attached.origin.GetName(), attached.standby
	if err := agent.loop.Do(func(fabric.Instant) {
		canceled.device.Unwatch()
		if attached.standby = nil; attached.watched != nil {
			migrator.resumePort(name, canceled, attached.watched)
		}
		agent.markChanged(name)
	}); err != nil {
		return err
	}
	canceled.device.Release(false)
	return agent.saveChange(name)
}

// CommitDevice serves api.CommitDevice. Without a standby it changes nothing, because the guest's RARP may have come first.
func (migrator LocalMigrator) CommitDevice(_ context.Context, name api.VMName) (api.VM, error) {
	defer migrator.agent.locks.lockVM(name)()
	snapshot, err := migrator.agent.inspectHostedVM(name)
	if err != nil || snapshot.saved.Standby == nil {
		return snapshot.saved.VM, err
	}
	snapshot.saved.Standby.replaceDevice(&snapshot.saved)
	if err := migrator.agent.commitRecord(name, &snapshot.saved); err != nil {
		return api.VM{}, err
	}
	return snapshot.saved.VM, migrator.switchDevice(snapshot.attached)
}

// checkCancellation fails if the VM of snapshot has completed a migration within the rack, whose source may still have a guest.
func (migrator LocalMigrator) checkCancellation(snapshot *vmSnapshot) error {
	former := snapshot.saved.FormerDevice
	if former == nil || !snapshot.state.IsActive() {
		return nil
	}
	// A device that is gone has no identity.
	if description, _ := migrator.agent.devices.Inspect(former.getLocation()); description.Identity != former.Identity {
		return nil
	}
	return wrapVMError(snapshot.saved.GetName(), api.Errorf(api.CodeWrongState,
		"it is active, and its migration from %v has completed: to return there, prepare a migration to that device and activate with --next-device", former.getLocation()))
}

// verifyStandby needs the VM's lock. The loss of either device ends a migration in favor of the other.
func (migrator LocalMigrator) verifyStandby(attached *attachment) (hasEnded bool) {
	switch {
	case attached.standby == nil:
		return false
	case attached.standby.device.Verify() != nil:
		migrator.agent.logSaveError(attached.origin.GetName(), migrator.cancelStandby(attached))
	case attached.device.Verify() != nil:
		migrator.agent.logSaveError(attached.origin.GetName(), migrator.switchDevice(attached))
	default:
		return false
	}
	return true
}

// restoreStandby precedes the loop. A standby that cannot be opened ends its migration.
func (migrator LocalMigrator) restoreStandby(attached *attachment, saved *savedStandby) {
	device, err := migrator.agent.devices.Reopen(saved.getLocation(), saved.Identity)
	if err == nil {
		if err = migrator.watchStandby(attached, &standby{savedStandby: *saved, device: device, isRestored: true}); err != nil {
			device.Release(false)
		}
	}
	if err != nil {
		go migrator.agent.devices.RemoveOrphan(saved.getLocation(), saved.Identity)
		migrator.agent.markChanged(attached.origin.GetName())
	}
}
