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

// The source of a migration keeps the VM's settings from api.BeginMigration until the caller commits or aborts.
// Only one process can have the VM's device open, so that decides in which rack the VM runs if the caller is gone.

const (
	// offerTimeout is how long a VM waits for its destination. It returns before its device would lose its carrier.
	offerTimeout = tap.HandoverTimeout * 3 / 4
	// maxRestoredOfferAge bounds the offers that expire after a restart. The device of an older one may be free
	// because the destination has since deleted the VM.
	maxRestoredOfferAge = 10 * time.Second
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
	if err := agent.saveInAdvance(name, func(_ fabric.Instant, snapshot *vmSnapshot) bool {
		isChanged := snapshot.state.IsActive() && snapshot.saved.TargetRack != target
		snapshot.saved.TargetRack = target
		return isChanged
	}); err != nil {
		return api.VM{}, err
	}
	return agent.changeVM(name, func(now fabric.Instant, id fabric.RackID, key fabric.Key) error {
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
	case snapshot.detached != nil && snapshot.detached.Offer != nil:
		offer := *snapshot.detached.Offer
		if offer.Rack != request.TargetRack {
			return offer, wrapVMError(name, api.Errorf(api.CodeWrongState, "its migration to rack %d has not ended: repeat that, or attach the VM here", offer.Rack))
		}
		return offer, agent.checkLocation(&snapshot.detached.Last)
	case snapshot.hostErr != nil:
		return api.VM{}, snapshot.hostErr
	case snapshot.attached == nil && !snapshot.isConfigured:
		// It is a further MAC of a port.
		return api.VM{}, wrapVMError(name, rack.ErrUnknownVM)
	case !snapshot.state.IsActive():
		return api.VM{}, wrapVMError(name, api.Errorf(api.CodeWrongState, "its state is %s, expected a VM that runs in this rack", snapshot.state))
	}
	if err := cmp.Or(checkCaller(ctx, &snapshot.saved.VM), agent.checkLocation(&snapshot.saved)); err != nil {
		return api.VM{}, err
	}
	offer := snapshot.saved.getNextLocationEpoch()
	offer.Rack = request.TargetRack
	if err := agent.leaveRack(&snapshot, &offer, request.ShouldCloseDevice); err != nil {
		return api.VM{}, err
	}
	agent.scheduleExpiry(name, &offer)
	return offer, nil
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

// leaveRack needs the VM's lock. It ends the source's part of any migration, and withdraws nothing. With an offer, the VM can return.
func (agent *Agent) leaveRack(snapshot *vmSnapshot, offer *api.VM, shouldCloseDevice bool) error {
	detached := &detachment{Last: snapshot.saved, Offer: offer}
	if offer != nil {
		detached.OfferedAt = time.Now()
	}
	device, err := agent.removeVM(snapshot, detached)
	switch {
	case device == nil:
	case shouldCloseDevice:
		device.Release(false)
	default:
		device.HandOver()
	}
	return err
}

func (agent *Agent) scheduleExpiry(name api.VMName, offer *api.VM) {
	// Without a device or a sequence number, nothing would show that the destination has the VM.
	if hasDevice(offer) || offer.IsManaged {
		time.AfterFunc(offerTimeout, func() { agent.expireOffer(name, offer) })
	}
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

// expireOffer hosts the VM again unless the destination has its device. It keeps its old number, so a destination
// that has announced it wins.
func (agent *Agent) expireOffer(name api.VMName, offer *api.VM) {
	defer agent.locks.lockVM(name)()
	snapshot, err := agent.inspectVM(name)
	if err != nil || snapshot.detached == nil || snapshot.detached.Offer != offer {
		return
	}
	if agent.resumeVM(&attachment{origin: snapshot.detached.Last, isRestored: true, abandonedOffer: offer}) == nil {
		agent.logger.Warn("a migration was neither committed nor aborted; its VM has returned",
			"rack", name.Rack, "vni", name.VNI, "mac", name.MAC, "to_rack", offer.Rack)
	}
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

// findOffer returns the offer of the VM's open migration to target, or nil.
func (snapshot *vmSnapshot) findOffer(target fabric.RackID) (offer *api.VM) {
	if snapshot.detached != nil {
		offer = snapshot.detached.Offer
	} else if snapshot.attached != nil {
		offer = snapshot.attached.abandonedOffer
	}
	if offer == nil || offer.Rack != target {
		return nil
	}
	return offer
}

// CommitMigration serves api.CommitMigration.
func (agent *Agent) CommitMigration(_ context.Context, request api.DepartureRequest) (api.Empty, error) {
	name := request.VMName
	defer agent.locks.lockVM(name)()
	snapshot, err := agent.inspectVM(name)
	switch {
	case err != nil || snapshot.findOffer(request.TargetRack) == nil:
	case snapshot.attached != nil:
		err = agent.leaveRack(&snapshot, nil, false)
	default:
		committed := detachment{Last: snapshot.detached.Last}
		err = agent.saveDetachment(&committed, snapshot.isConfigured, func(fabric.Instant) error {
			agent.setDetachment(committed)
			return nil
		})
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
	if origin.State, origin.IsMigration = api.VMPending, true; !request.IsRefused {
		origin.Sequence = max(offer.Sequence, origin.Sequence)
	}
	if snapshot.attached == nil {
		return origin.VM, agent.resumeVM(resumed)
	}
	resumed.device = snapshot.attached.device
	return origin.VM, agent.addVM(resumed, snapshot.attached)
}
