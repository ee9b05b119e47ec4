package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/rack"
	"bilvane.example/evpn/internal/sys/tap"
)

// PrepareDeparture returns once the port may stop, which a detach or the deletion of its device does without a pause.
func (agent *Agent) PrepareDeparture(ctx context.Context, request api.DepartureRequest) (api.VM, error) {
	vm, err := agent.startDeparture(request.VMName, request.TargetRack)
	if err != nil {
		return vm, err
	}
	return vm, agent.callWhenPausable(ctx, request.VMName, func(fabric.Instant) error { return nil })
}

func (agent *Agent) startDeparture(name api.VMName, target fabric.RackID) (api.VM, error) {
	defer agent.locks.lockVM(name)()
	if snapshot, err := agent.inspectHostedVM(name); err != nil {
		return api.VM{}, err
	} else if snapshot.saved.Standby != nil {
		return api.VM{}, wrapVMError(name, errOtherMigration)
	}
	if err := agent.saveInAdvance(name, func(_ fabric.Instant, snapshot *vmSnapshot) bool {
		isChanged := snapshot.state.IsActive() && snapshot.saved.TargetRack != target
		snapshot.saved.TargetRack, snapshot.saved.FormerDevice = target, nil
		return isChanged
	}); err != nil {
		return api.VM{}, err
	}
	return agent.changeVM(name, func(now fabric.Instant, id fabric.RackID, key fabric.Key) error {
		if attached := agent.attachments[name]; attached != nil {
			attached.origin.FormerDevice = nil
		}
		return agent.host.Migrator.PrepareDeparture(now, id, key, target)
	})
}

// PauseVM waits only if it overlaps PrepareDeparture, or follows a restart.
func (agent *Agent) PauseVM(ctx context.Context, name api.VMName) (vm api.VM, _ error) {
	err := agent.callWhenPausable(ctx, name, func(now fabric.Instant) error {
		vm = agent.takeSnapshot(name).saved.VM
		if agent.Local.pausePort(name) {
			return nil
		}
		return agent.host.Migrator.PauseVM(now, name.Rack, name.GetKey())
	})
	return vm, err
}

// callWhenPausable calls apply on the loop once no frame is in flight that was sent before its sender's rack knew of the
// migration. Only the source's switch has a copy of such a frame, and may not send it back into the rack that it came from.
func (agent *Agent) callWhenPausable(ctx context.Context, name api.VMName, apply func(fabric.Instant) error) error {
	// The request's context bounds the wait.
	return agent.pollLoop(ctx, time.Now().Add(api.MaxWaitSeconds*time.Second), func(now fabric.Instant) (bool, error) {
		if _, pausableAt := agent.host.Migrator.GetDeparture(name.Rack, name.GetKey()); now < pausableAt {
			return false, nil
		}
		return true, apply(now)
	})
}

// ListProbeTargets returns none for an unknown VM.
func (agent *Agent) ListProbeTargets(ctx context.Context, name api.VMName) ([]api.ProbeTarget, error) {
	return callOnLoop(agent.loop, func(fabric.Instant) ([]api.ProbeTarget, error) {
		snapshot := agent.takeSnapshot(name)
		if snapshot.detached != nil {
			snapshot.saved = snapshot.detached.Last
		}
		return append([]api.ProbeTarget{}, snapshot.saved.GuestTargets...), checkCaller(ctx, &snapshot.saved.VM)
	})
}

// checkCaller refuses a caller that would attach vm in its next rack without its declared IPs. The command line of 0.3 begins
// both migrate and prepare with api.ListProbeTargets, so nothing has changed by then.
func checkCaller(ctx context.Context, vm *api.VM) error {
	if vm.IsRestrictive() && admin.MayDropKeys(ctx) {
		return wrapVMError(vm.GetName(), errors.New("it has ips, which the command line of 0.3 would drop: use that of 0.4. "+
			"Another Go program must pass on every key of the VM, and set its own User-Agent"))
	}
	return nil
}

// BeginMigration serves api.BeginMigration.
func (agent *Agent) BeginMigration(ctx context.Context, request api.DepartureRequest) (api.VM, error) {
	name := request.VMName
	defer agent.locks.lockVM(name)()
	snapshot, err := agent.inspectVM(name)
	switch {
	case err != nil:
		return api.VM{}, err
	case snapshot.detached.hasOffer():
		offer := *snapshot.detached.Offer
		if offer.Rack != request.TargetRack {
			return offer, wrapVMError(name, api.Errorf(api.CodeWrongState, "its migration to rack %d has not ended: repeat that, or attach the VM here", offer.Rack))
		}
		return offer, cmp.Or(agent.checkLocation(&snapshot.detached.Last), agent.renewOffer(*snapshot.detached))
	case snapshot.hostErr != nil:
		return api.VM{}, snapshot.hostErr
	case snapshot.attached == nil && !snapshot.isConfigured:
		// It is a further MAC of a port.
		return api.VM{}, wrapVMError(name, rack.ErrUnknownVM)
	case snapshot.state == api.VMSuperseded && !hasDevice(&snapshot.saved.VM) && snapshot.findOffer(request.TargetRack) != nil:
		// The destination has announced the VM since its return.
		return *snapshot.findOffer(request.TargetRack), nil
	case snapshot.state == api.VMSuperseded && hasDevice(&snapshot.saved.VM) && request.AllowsSuperseded:
	case !snapshot.state.IsActive():
		return api.VM{}, wrapVMError(name, api.Errorf(api.CodeWrongState, "its state is %s, expected a VM that runs in this rack", snapshot.state))
	}
	if err := cmp.Or(checkCaller(ctx, &snapshot.saved.VM), agent.checkLocation(&snapshot.saved)); err != nil {
		return api.VM{}, err
	}
	offer := snapshot.saved.getNextLocationEpoch()
	offer.Rack = request.TargetRack
	open := openMigration{Offer: &offer, OfferedAt: time.Now()}
	open.IsDeviceOffered = hasDevice(&offer) && !request.ShouldCloseDevice && !agent.isDeviceReleased(&snapshot.saved)
	if err := agent.leaveRack(&snapshot, open, request.ShouldCloseDevice); err != nil {
		return api.VM{}, err
	}
	agent.ownMigration(name, open)
	return offer, nil
}

// renewOffer needs the VM's lock. It gives the caller of a repeated api.BeginMigration the whole offerTimeout.
func (agent *Agent) renewOffer(renewed detachment) error {
	name := renewed.Last.GetName()
	renewed.OfferedAt = time.Now()
	agent.ownMigration(name, renewed.openMigration)
	defer agent.markChanged(name)
	return agent.loop.Do(func(fabric.Instant) { agent.setDetachment(renewed) })
}

// getNextLocationEpoch returns the attach request that continues the VM of saved in another rack, but for that rack's ID.
// A port that was never activated has used up no sequence number.
func (saved *savedVM) getNextLocationEpoch() api.VM {
	next := saved.VM
	if next.IsMigration, next.IsInactive = true, saved.State == api.VMInactive; !next.IsInactive && next.Sequence != 0 {
		next.Sequence = min(next.Sequence+1, fabric.MaxSequence)
	}
	return next
}

// leaveRack needs the VM's lock. It ends the source's part of any migration, and withdraws nothing. While open lasts, the VM can return.
func (agent *Agent) leaveRack(snapshot *vmSnapshot, open openMigration, shouldCloseDevice bool) error {
	device, err := agent.removeVM(snapshot, &detachment{Last: snapshot.saved, openMigration: open})
	switch {
	case device == nil:
	case shouldCloseDevice:
		device.Release(false)
	default:
		device.HandOver()
	}
	return err
}

// checkLocation returns an error unless the names in saved still lead to the VM's device, as the next attach needs.
func (agent *Agent) checkLocation(saved *savedVM) error {
	if !hasDevice(&saved.VM) {
		return nil
	}
	location := getLocation(&saved.VM)
	description, err := agent.devices.Inspect(location)
	if err == nil && description.Identity != saved.Identity {
		return fmt.Errorf("%v: %w", location, tap.ErrOtherDevice)
	}
	return err
}

// resumeVM needs the VM's lock. The VM has run here, so neither its MTU nor its admission is checked.
func (agent *Agent) resumeVM(resumed *attachment) error {
	if hasDevice(&resumed.origin.VM) {
		if err := agent.reopenDevice(resumed, agent.devices.Open); err != nil {
			return err
		}
	}
	return agent.addVM(resumed, nil)
}

// CommitMigration serves api.CommitMigration.
func (agent *Agent) CommitMigration(_ context.Context, request api.DepartureRequest) (api.Empty, error) {
	name := request.VMName
	defer agent.locks.lockVM(name)()
	snapshot, err := agent.inspectVM(name)
	switch {
	case err != nil || snapshot.findOffer(request.TargetRack) == nil:
	case snapshot.attached != nil:
		err = agent.leaveRack(&snapshot, openMigration{}, false)
	default:
		err = agent.forgetOffer(&snapshot)
	}
	return api.Empty{}, err
}

// AbortMigration returns the VM under a renewed claim, which outranks one that the destination has announced. A destination
// that has not answered may announce the offer after its restart, so the VM then takes that number at once.
func (agent *Agent) AbortMigration(_ context.Context, request api.DepartureRequest) (api.VM, error) {
	name := request.VMName
	defer agent.locks.lockVM(name)()
	snapshot, err := agent.inspectVM(name)
	offer := snapshot.findOffer(request.TargetRack)
	switch {
	case err != nil:
		return api.VM{}, err
	case snapshot.hostErr == nil && !snapshot.state.IsActive():
		return api.VM{}, wrapVMError(name, api.Errorf(api.CodeWrongState, "its state is %s", snapshot.state))
	case offer == nil:
		return snapshot.saved.VM, snapshot.hostErr
	}
	resumed := &attachment{origin: snapshot.saved, abortedOffer: &rack.Offer{Sequence: offer.Sequence}}
	if snapshot.detached != nil {
		resumed.origin = snapshot.detached.Last
	}
	origin := &resumed.origin
	origin.ReturnedFrom = openMigration{}
	if snapshot.attached == nil && origin.State == api.VMSuperseded {
		// It has had no address to return to.
		resumed.abortedOffer, resumed.isRestored = nil, true
	} else if origin.State, origin.IsMigration = api.VMPending, true; !request.IsRefused {
		origin.Sequence = max(offer.Sequence, origin.Sequence)
	}
	if snapshot.attached == nil {
		return origin.VM, agent.resumeVM(resumed)
	}
	resumed.device = snapshot.attached.device
	return origin.VM, agent.addVM(resumed, snapshot.attached)
}
