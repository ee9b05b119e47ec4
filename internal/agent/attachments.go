package agent

import (
	"cmp"
	"context"
	"slices"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/rack"
	"bilvane.example/evpn/internal/sys/driver"
	"bilvane.example/evpn/internal/sys/tap"
)

const (
	// interfaceCheckInterval is how soon the deletion of a hypervisor's interface, or of a namespace, is noticed.
	interfaceCheckInterval = time.Second
	// maxHeldFrames is the default queue length of a TAP device.
	maxHeldFrames = 1000
	// activationSaveTimeout is how long a port's frames wait for the store. It is part of the 1 s that a move may take.
	activationSaveTimeout = 250 * time.Millisecond
)

// attachment is a VM that the API has attached.
type attachment struct {
	// origin is the VM as the rack has received it. Only an update, or a migration, changes it.
	origin savedVM
	// isRestored and abortedOffer are those of rack.Arrival.
	isRestored   bool
	abortedOffer *rack.Offer
	// device needs the VM's lock. It is nil for an emulated VM, and after its release.
	device Device
	// standby is nil unless a migration within the rack is prepared.
	standby *standby

	// The loop owns the remaining fields. watched is the device whose frames it reads.
	watched Device
	// failure is why the device has failed, or "".
	failure            string
	stateBeforeFailure api.VMState
	// heldFrames starts with the frame that will activate the port, once that is saved or activationSaveTimeout has passed.
	heldFrames []heldFrame
}

type heldFrame struct {
	sentAfter fabric.Instant
	frame     []byte
}

func hasDevice(vm *api.VM) bool { return vm.TAP != "" || vm.Interface != "" }

func getLocation(vm *api.VM) tap.Location {
	return tap.Location{Name: cmp.Or(vm.TAP, vm.Interface), NamespacePath: vm.Namespace, IsInterface: vm.Interface != "", LeavesQdisc: vm.EndsWithDevice}
}

// takeDevice needs the VM's lock, and an attachment whose device the loop no longer uses.
func (attached *attachment) takeDevice() (device Device) {
	if attached != nil {
		device, attached.device = attached.device, nil
	}
	return device
}

// addVM needs the VM's lock. It saves and hosts added, in the place of previous unless that is nil. After an error
// nothing has changed, and a device that added does not share with previous is as before its opening.
func (agent *Agent) addVM(added, previous *attachment) error {
	sharesDevice := previous != nil && previous.device == added.device
	name, apply := added.origin.GetName(), func(now fabric.Instant) error { return agent.hostVM(now, added) }
	var err error
	if added.origin.ReturnedFrom.Offer == nil {
		err = agent.saveAndApply(name, &added.origin, apply)
	} else {
		// No caller would repeat this return, so it does not depend on the disk.
		err = agent.applyChange(name, apply)
		agent.markChanged(name)
	}
	switch {
	case err != nil && !sharesDevice && added.device != nil:
		added.takeDevice().Revert()
	case err == nil:
		_ = agent.Local.cancelStandby(previous)
		if device := previous.takeDevice(); device != nil && !sharesDevice {
			device.Release(false)
		}
		// The rack has added the revision. If this fails, the first record still restores the VM, and the save is repeated.
		_ = agent.saveChange(name)
	}
	return err
}

// hostVM runs on the loop, or before it. It replaces what the rack has of the VM.
func (agent *Agent) hostVM(now fabric.Instant, added *attachment) error {
	name, arrival := added.origin.GetName(), newArrival(&added.origin.VM)
	arrival.State, arrival.IsRestored, arrival.AbortedOffer, arrival.Revision = added.origin.State, added.isRestored, added.abortedOffer, added.origin.Revision
	arrival.HasExpiredDeparture, arrival.HasSeenGuest = added.origin.HasExpiredDeparture, added.origin.HasSeenGuest
	arrival.IsConfigured, arrival.LocationEpochTimes = added.origin.IsConfigured, added.origin.LocationEpochTimes
	if hasDevice(&added.origin.VM) {
		arrival.Port, arrival.GuestIPs, arrival.FurtherIPs = cmp.Or[rack.Port](added.device, missingPort{}), added.origin.GuestIPs, added.origin.FurtherIPs
		arrival.ProbeTargets = added.origin.GuestTargets
	}
	if err := agent.host.ValidateArrival(now, &arrival); err != nil {
		return wrapVMError(name, err)
	}
	if err := agent.checkPortName(&added.origin.VM); err != nil && !added.isRestored && added.abortedOffer == nil {
		return err
	} else if err != nil {
		// The VM has run here, so it must return even though another has taken its name.
		agent.logger.Warn("a VM has lost its port name", "rack", name.Rack, "vni", name.VNI, "mac", name.MAC, "error", err)
		added.origin.PortName = ""
		agent.markChanged(name)
	}
	if _, isConfigured := agent.configured[name]; isConfigured || agent.attachments[name] != nil {
		agent.forgetAttachment(name)
		// A configured VM may have left already.
		_, _ = agent.host.RemoveVM(name.Rack, name.GetKey())
	}
	if err := agent.host.AddVM(now, name.Rack, arrival); err != nil {
		return err
	}
	agent.attachments[name] = added
	if added.origin.PortName != "" {
		agent.portNames[getPortNameKey(&added.origin.VM)] = name
	}
	delete(agent.detachments, name)
	if added.device != nil {
		agent.watchDevice(added, added.device)
	}
	if added.origin.TargetRack != fabric.NoRack {
		// The target was valid when it was saved.
		_ = agent.host.Migrator.PrepareDeparture(now, name.Rack, name.GetKey(), added.origin.TargetRack)
	}
	if hosted := agent.takeSnapshot(name).saved; hosted.Sequence != added.origin.Sequence || hosted.Revision != added.origin.Revision {
		agent.markChanged(name)
	}
	return nil
}

// removeVM needs the VM's lock. It ends the hosting of the VM of snapshot, and returns its device for the caller to release.
func (agent *Agent) removeVM(snapshot *vmSnapshot, detached *detachment) (Device, error) {
	name := snapshot.saved.GetName()
	apply := func(now fabric.Instant) error { return agent.applyDetachment(now, detached) }
	detached.Last.Standby, detached.Last.FormerDevice, detached.Last.ReturnedFrom = nil, nil, openMigration{}
	if err := agent.saveDetachment(detached, snapshot.isConfigured, apply); err != nil {
		return nil, err
	}
	// A failed save is repeated.
	_ = agent.Local.cancelStandby(snapshot.attached)
	_ = agent.saveChange(name)
	return snapshot.attached.takeDevice(), nil
}

// applyDetachment runs on the loop, or before it.
func (agent *Agent) applyDetachment(now fabric.Instant, detached *detachment) (err error) {
	name := detached.Last.GetName()
	if detached.IsDeleting {
		err = agent.host.DeleteVM(now, name.Rack, name.GetKey())
	} else {
		_, err = agent.host.RemoveVM(name.Rack, name.GetKey())
	}
	if err == nil {
		agent.host.Migrator.ReleaseSettingsReader(now, name.Rack, name.GetKey())
		agent.forgetAttachment(name)
		agent.setDetachment(*detached)
		// The rack withdraws no address that its switches have refused.
		agent.endAnsweredDeletion(name)
	}
	return err
}

// announceDeletion runs on the loop, or before it. It announces the withdrawal of deleted, a VM that has left, unless that is nil.
func (agent *Agent) announceDeletion(now fabric.Instant, deleted *savedVM) error {
	if deleted == nil {
		return nil
	}
	name, arrival := deleted.GetName(), newArrival(&deleted.VM)
	arrival.IsRestored, arrival.Revision, arrival.LocationEpochTimes = true, deleted.Revision, deleted.LocationEpochTimes
	// Only a configured VM is there.
	_, _ = agent.host.RemoveVM(name.Rack, name.GetKey())
	if err := agent.host.AddVM(now, name.Rack, arrival); err != nil {
		return err
	}
	return agent.host.DeleteVM(now, name.Rack, name.GetKey())
}

// setDetachment runs on the loop, or before it. It keeps only what a restart needs.
func (agent *Agent) setDetachment(detached detachment) {
	name := detached.Last.GetName()
	if delete(agent.detachments, name); newDetachedRecord(&detached, agent.configured[name] != config.VM{}) != nil {
		agent.detachments[name] = &detached
	}
}

// forgetAttachment runs on the loop.
func (agent *Agent) forgetAttachment(name api.VMName) {
	if removed := agent.attachments[name]; removed != nil {
		agent.unwatchDevice(removed)
		delete(agent.portNames, getPortNameKey(&removed.origin.VM))
	}
	delete(agent.attachments, name)
}

// watchDevice runs on the loop, or before it.
func (agent *Agent) watchDevice(attached *attachment, device Device) {
	attached.watched = device
	admitted := new(rack.AdmittedFlow)
	if err := device.Watch(driver.DeviceReader{
		VNI: attached.origin.VNI,
		HandleFrame: func(now, sentAfter fabric.Instant, frame []byte) {
			*admitted = agent.handleFrame(now, sentAfter, attached, frame)
		},
		ForwardSegment: admitted.ForwardSegment,
		HandleError:    func(err error) { agent.handleDeviceError(attached, device, err) },
	}); err != nil {
		agent.failVM(attached, err.Error())
	}
}

// handleDeviceError runs on the loop. The loss of the source's device completes a migration within the rack.
func (agent *Agent) handleDeviceError(attached *attachment, device Device, cause error) {
	if attached.standby == nil {
		agent.failVM(attached, cause.Error())
		return
	}
	go func() {
		defer agent.locks.lockVM(attached.origin.GetName())()
		if agent.Local.verifyStandby(attached); attached.device == device {
			// It fails only while the process stops.
			_ = agent.loop.Do(func(fabric.Instant) { agent.failVM(attached, cause.Error()) })
		}
	}()
}

func (agent *Agent) unwatchDevice(attached *attachment) {
	if attached.standby != nil {
		attached.standby.device.Unwatch()
	}
	if attached.watched != nil {
		attached.watched.Unwatch()
	}
	attached.watched, attached.heldFrames = nil, nil
}

// handleFrame runs on the loop. An activation by RARP is saved before it takes effect, because the guest sends no
// further RARP after a restart. The loop does not wait for the store, so the port's frames do.
func (agent *Agent) handleFrame(now, sentAfter fabric.Instant, attached *attachment, frame []byte) rack.AdmittedFlow {
	name := attached.origin.GetName()
	if attached.heldFrames == nil {
		if rarp := agent.getMissingRARP(attached, frame); rarp != nil {
			attached.heldFrames = []heldFrame{{sentAfter, rarp}}
		} else if attached.origin.State != api.VMInactive || !agent.host.IsActivatingFrame(name.Rack, name.GetKey(), frame) {
			return agent.host.HandlePortFrame(now, sentAfter, name.Rack, name.GetKey(), frame)
		}
		go agent.activateByFrame(attached)
	}
	if len(attached.heldFrames) < maxHeldFrames {
		attached.heldFrames = append(attached.heldFrames, heldFrame{sentAfter, slices.Clone(frame)})
	}
	return rack.AdmittedFlow{}
}

// activateByFrame releases the held frames also if the save fails or stalls, because the guest has left its source.
// The timeout includes the VM's lock, which an earlier save may hold.
func (agent *Agent) activateByFrame(attached *attachment) {
	name := attached.origin.GetName()
	timer := time.AfterFunc(activationSaveTimeout, func() {
		if agent.releaseHeldFrames(attached) {
			agent.logger.Warn("activated a VM before that was saved",
				"rack", name.Rack, "vni", name.VNI, "mac", name.MAC, "timeout", activationSaveTimeout)
		}
	})
	defer timer.Stop()
	defer agent.locks.lockVM(name)()
	// Meanwhile the timer may have released the frames, or the end of the attachment dropped them.
	if isHeld, _ := callOnLoop(agent.loop, func(fabric.Instant) (bool, error) { return attached.heldFrames != nil, nil }); !isHeld {
		return
	}
	agent.logSaveError(name, agent.saveActivation(name))
	agent.releaseHeldFrames(attached)
	// If a call has activated the VM first, the frames have not produced the state that was saved.
	agent.markChanged(name)
}

// releaseHeldFrames passes the held frames to the rack, and reports whether there were any.
func (agent *Agent) releaseHeldFrames(attached *attachment) (hadFrames bool) {
	name := attached.origin.GetName()
	// It fails only while the process stops.
	_ = agent.loop.Do(func(now fabric.Instant) {
		for _, held := range attached.heldFrames {
			agent.host.HandlePortFrame(now, held.sentAfter, name.Rack, name.GetKey(), held.frame)
		}
		hadFrames, attached.heldFrames = attached.heldFrames != nil, nil
	})
	return hadFrames
}

// failVM runs on the loop, or before it.
func (agent *Agent) failVM(failed *attachment, cause string) {
	name := failed.origin.GetName()
	if failed.failure != "" || agent.attachments[name] != failed {
		return
	}
	failed.stateBeforeFailure, failed.failure = agent.takeSnapshot(name).state, cause
	agent.unwatchDevice(failed)
	agent.host.FailVM(name.Rack, name.GetKey())
	agent.markChanged(name)
	agent.logger.Warn("TAP device failed; detach its VM, or attach it again",
		"tap", getLocation(&failed.origin.VM).Name, "rack", name.Rack, "vni", name.VNI, "mac", name.MAC, "error", cause)
}

// verifyDevice needs the VM's lock. If its device is gone, or hasFailed is set, it fails the VM, releases the device
// and returns false. It also returns false if it has ended a migration within the rack.
func (agent *Agent) verifyDevice(attached *attachment, hasFailed bool) (isIntact bool) {
	if attached.device == nil {
		return true
	}
	if !hasFailed && agent.Local.verifyStandby(attached) {
		return false
	}
	if !hasFailed {
		cause := attached.device.Verify()
		// The call fails only while the process stops.
		if cause == nil || agent.loop.Do(func(fabric.Instant) { agent.failVM(attached, cause.Error()) }) != nil {
			return true
		}
	}
	agent.logSaveError(attached.origin.GetName(), agent.Local.cancelStandby(attached))
	// The descriptor would keep a deleted network namespace in existence.
	attached.takeDevice().Release(false)
	return false
}

// watchVMs checks the devices, keeps the sources of incoming VMs informed, and ends the deletions that a switch has answered.
func (agent *Agent) watchVMs(ctx context.Context) {
	ticker := time.NewTicker(interfaceCheckInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		// It fails only while the process stops.
		failures, _ := callOnLoop(agent.loop, func(now fabric.Instant) (map[*attachment]bool, error) {
			agent.endDeletions(now)
			failures := map[*attachment]bool{}
			for _, attached := range agent.attachments {
				if hasDevice(&attached.origin.VM) {
					failures[attached] = attached.failure != ""
				}
				if agent.isAwaited(attached) {
					agent.host.Migrator.RequestSettings(now, attached.origin.Rack, attached.origin.GetName().GetKey())
				}
			}
			return failures, nil
		})
		for attached, hasFailed := range failures {
			if ctx.Err() == nil {
				unlock := agent.locks.lockVM(attached.origin.GetName())
				agent.verifyDevice(attached, hasFailed)
				agent.detachWithDevice(attached)
				unlock()
			}
		}
	}
}

// endDeletions runs on the loop, or after it. It forgets the deletions that the rack no longer needs.
func (agent *Agent) endDeletions(now fabric.Instant) {
	for name, detached := range agent.detachments {
		if !detached.SilentSince.IsZero() && !agent.host.HasIdleTime(now, name.Rack, name.GetKey()) {
			agent.setDetachment(detachment{Last: detached.Last})
			agent.markChanged(name)
		}
		agent.endAnsweredDeletion(name)
	}
}

func (agent *Agent) endAnsweredDeletion(name api.VMName) {
	if detached := agent.detachments[name]; detached.getDeletion() != nil && !agent.host.IsDeletionPending(name.Rack, name.GetKey()) {
		answered := detachment{Last: detached.Last}
		answered.Last.Deletion = nil
		agent.setDetachment(answered)
		agent.markChanged(name)
	}
}
