package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

// stepTimeout bounds each call that the end of its context must not interrupt.
const stepTimeout = 10 * time.Second

// Migration names a VM and the rack to which it moves. It holds no state, so another process can continue it.
// Either call Move, or for a hypervisor's live migration: Prepare, optionally Pause, and then Finish or Cancel.
type Migration struct {
	// VM is the VM in its present rack, whose process is Source.
	VM     api.VMName
	Source *Client
	// TargetRack is hosted by Destination, which may be Source. For a live migration it may be the VM's own rack.
	TargetRack  fabric.RackID
	Destination *Client
}

func (migration Migration) isWithinRack() bool { return migration.TargetRack == migration.VM.Rack }

func (migration Migration) getTargetName() api.VMName {
	return api.VMName{Rack: migration.TargetRack, VNI: migration.VM.VNI, MAC: migration.VM.MAC}
}

func (migration Migration) newUnknownVMError() error {
	return api.Errorf(api.CodeNotFound, "rack %d does not host the VM %v of VNI %d", migration.VM.Rack, migration.VM.MAC, migration.VM.VNI)
}

// callUninterrupted ignores the end of ctx, such as by a signal: once a VM has left its rack, it must reach another or return.
func callUninterrupted[Request, Response any](ctx context.Context, operation api.Operation[Request, Response], client *Client, request Request) (Response, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stepTimeout)
	defer cancel()
	return operation.Call(ctx, client, request)
}

// Move passes a running VM and its device to the destination. If that refuses, the VM stays in its rack. After any
// other error the call can be repeated. Once the VM has left its rack, the end of ctx does not interrupt it.
func (migration Migration) Move(ctx context.Context) (api.VM, error) {
	source, name := migration.Source, migration.VM
	previous, err := migration.Destination.FindVM(ctx, migration.getTargetName())
	if err != nil {
		return api.VM{}, fmt.Errorf("the VM has not moved: %w", err)
	}
	request := api.DepartureRequest{VMName: name, TargetRack: migration.TargetRack}
	targets, err := api.ListProbeTargets.Call(ctx, source, name)
	if err != nil {
		return api.VM{}, fmt.Errorf("the VM has not moved: %w", err)
	}
	offer, err := callUninterrupted(ctx, api.BeginMigration, source, request)
	if api.GetErrorCode(err) == api.CodeWrongState && migration.isListedAtDestination(ctx) {
		request.AllowsSuperseded = true
		offer, err = callUninterrupted(ctx, api.BeginMigration, source, request)
	}
	switch {
	case api.GetErrorCode(err) == api.CodeNotFound && previous != nil && previous.State.IsActive():
		// The source has ended the migration that this call repeats.
		return previous.VM, nil
	case IsRefusal(err) || isDialError(err):
		return offer, err
	case err != nil:
		return offer, fmt.Errorf("the VM may have left rack %d, so repeat the command: %w", name.Rack, err)
	}
	offer.ProbeTargets = targets
	vm, err := callUninterrupted(ctx, api.AttachVM, migration.Destination, offer)
	if err == nil {
		if err := migration.activateRepeatedVM(ctx, &vm, previous); err != nil {
			return vm, fmt.Errorf("rack %d did not activate the VM, so repeat the command: %w", migration.TargetRack, err)
		}
		if _, err := callUninterrupted(ctx, api.CommitMigration, source, request); err != nil {
			return vm, fmt.Errorf("the VM is in rack %d, but rack %d did not confirm its departure, so repeat the command: %w", vm.Rack, name.Rack, err)
		}
		return vm, nil
	}
	if !canReturnToSource(&offer, err) {
		return vm, fmt.Errorf("rack %d did not confirm the VM, so repeat the command: %w", migration.TargetRack, err)
	}
	request.IsRefused = IsRefusal(err) || isDialError(err)
	if _, abortErr := callUninterrupted(ctx, api.AbortMigration, source, request); abortErr != nil {
		return vm, fmt.Errorf("rack %d did not confirm the VM, and it did not return to rack %d, so repeat the command: %w", migration.TargetRack, name.Rack, errors.Join(err, abortErr))
	}
	if !request.IsRefused {
		err = errors.Join(err, migration.detachAbortedOffer(ctx, &offer))
	}
	return vm, fmt.Errorf("the VM stays in rack %d: %w", name.Rack, err)
}

// isListedAtDestination reports whether an active port of the target rack lists the VM's MAC, as the other port of a bond does.
func (migration Migration) isListedAtDestination(ctx context.Context) bool {
	// After an error, the source's refusal stands.
	list, _ := migration.Destination.ListVMs(ctx, api.VMFilter{Rack: migration.TargetRack, VNI: migration.VM.VNI})
	return slices.ContainsFunc(list, func(port api.VMStatus) bool {
		return port.State.IsActive() && slices.Contains(port.MACs, migration.VM.MAC)
	})
}

// detachAbortedOffer follows the abort of offer, whose attach had no response. A destination that restarts after the
// abort yields to the source. One that has restarted before it competes for the address, unless a device excludes that.
func (migration Migration) detachAbortedOffer(ctx context.Context, offer *api.VM) error {
	if offer.TAP != "" || offer.Interface != "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stepTimeout)
	defer cancel()
	restored, err := migration.Destination.FindVM(ctx, offer.GetName())
	if restored != nil && restored.State.IsActive() && restored.Sequence == offer.Sequence {
		_, err = migration.Destination.DetachVM(ctx, api.DetachRequest{VMName: offer.GetName(), IsMigration: true})
	}
	if err != nil && !isDialError(err) {
		return fmt.Errorf("if the VM is active in rack %d too, detach it there with --migration: %w", offer.Rack, err)
	}
	return nil
}

// activateRepeatedVM follows the attach of vm, whose port at the destination was previous.
func (migration Migration) activateRepeatedVM(ctx context.Context, vm *api.VM, previous *api.VMStatus) (err error) {
	if !vm.IsManaged && previous != nil && (previous.State == api.VMSuperseded || previous.State == api.VMInactive) {
		// Without a sequence number, the attach may have counted as a repetition.
		_, err = callUninterrupted(ctx, api.ActivateVM, migration.Destination, vm.GetName())
	}
	return err
}

// canReturnToSource reports whether the source may host offer again after its attach has failed with attachErr.
func canReturnToSource(offer *api.VM, attachErr error) bool {
	// Without an answer, the destination may have the VM. A device cannot be open in both racks, and a destination
	// that restarts yields to a higher sequence number. One that was only slow does not.
	isExcluded := offer.TAP != "" || offer.Interface != "" || offer.IsManaged && !errors.Is(attachErr, context.DeadlineExceeded)
	return IsRefusal(attachErr) || isDialError(attachErr) || isExcluded
}

// attachInactiveVM makes vm an inactive port of the destination. It changes none that is active.
func (migration Migration) attachInactiveVM(ctx context.Context, vm api.VM) (api.VM, error) {
	vm.Rack, vm.IsInactive = migration.TargetRack, true
	switch previous, err := migration.Destination.FindVM(ctx, vm.GetName()); {
	case err != nil:
		return vm, err
	case previous == nil:
	case previous.State.IsActive():
		return vm, api.Errorf(api.CodeConflict, "the VM is already %s in rack %d", previous.State, vm.Rack)
	case previous.State == api.VMSuperseded:
		// An attach could count as a repetition of the one that has made this port.
		if _, err := migration.Destination.DetachVM(ctx, api.DetachRequest{VMName: vm.GetName(), IsMigration: true}); err != nil {
			return vm, err
		}
	}
	return migration.Destination.AttachVM(ctx, vm)
}

// Prepare begins a live migration. It copies the VM's settings to an inactive port of the destination, on device. Traffic
// stays at the source until the guest sends RARP from that port, or until Activate. The call can be repeated.
// An empty name or namespace in device is that of the source.
func (migration Migration) Prepare(ctx context.Context, device api.Device) (api.VM, error) {
	name := migration.VM
	source, err := migration.Source.FindVM(ctx, name)
	switch {
	case err != nil:
		return api.VM{}, err
	case source == nil:
		return api.VM{}, migration.newUnknownVMError()
	case !source.State.IsActive():
		return api.VM{}, api.Errorf(api.CodeWrongState, "the VM is %s in rack %d, expected one that runs there", source.State, name.Rack)
	}
	vm := source.VM
	if vm.Sequence != 0 {
		vm.Sequence++
	}
	if vm.ProbeTargets, err = api.ListProbeTargets.Call(ctx, migration.Source, name); err != nil {
		return vm, err
	}
	if device.TAP != "" || device.Interface != "" {
		vm.TAP, vm.Interface = device.TAP, device.Interface
	}
	vm.Namespace = cmp.Or(device.Namespace, vm.Namespace)
	if migration.isWithinRack() {
		device = api.Device{TAP: vm.TAP, Interface: vm.Interface, Namespace: vm.Namespace}
		return api.PrepareDevice.Call(ctx, migration.Source, api.DeviceRequest{VMName: name, Device: device})
	}
	if source.NextDevice != nil {
		return vm, api.Errorf(api.CodeConflict, "a migration within rack %d is prepared: cancel that with activate", name.Rack)
	}
	if vm, err = migration.attachInactiveVM(ctx, vm); err != nil {
		return vm, err
	}
	departing, err := api.PrepareDeparture.Call(ctx, migration.Source, api.DepartureRequest{VMName: name, TargetRack: vm.Rack})
	if err != nil {
		return vm, fmt.Errorf("the inactive port is in rack %d, but rack %d does not know of it: %w", vm.Rack, name.Rack, err)
	}
	departingMACs, _ := departing.SplitMACs()
	sourceMACs, _ := source.SplitMACs()
	// The source refuses an update of its own only from now on.
	if !api.IsEqualPolicy(&departing.Policy, &source.Policy) || !slices.Equal(departingMACs, sourceMACs) {
		return vm, api.Errorf(api.CodeConflict, "the VM was updated meanwhile, so its port in rack %d has the former settings: repeat the update, with --inventory or --to-admin", vm.Rack)
	}
	return vm, nil
}

// Pause makes the VM's unicast frames wait at the destination, for up to 5 s. Call it just before the guest stops.
func (migration Migration) Pause(ctx context.Context) (api.VM, error) {
	return api.PauseVM.Call(ctx, migration.Source, migration.VM)
}

// Activate moves the address to the destination, for a hypervisor that sends no RARP.
func (migration Migration) Activate(ctx context.Context) (api.VM, error) {
	if migration.isWithinRack() {
		return api.CommitDevice.Call(ctx, migration.Source, migration.VM)
	}
	return api.ActivateVM.Call(ctx, migration.Destination, migration.getTargetName())
}

// Finish waits until the address is durable at the destination, and then detaches the source. The call can be repeated.
func (migration Migration) Finish(ctx context.Context) (api.VM, error) {
	status, err := migration.Destination.WaitUntilDurable(ctx, migration.getTargetName())
	if err == nil && !migration.isWithinRack() {
		_, err = migration.Source.DetachVM(ctx, api.DetachRequest{VMName: migration.VM, IsMigration: true, IsMissingOK: true})
	}
	return status.VM, err
}

// Cancel detaches the destination, and gives the address and its frames back to the source. The call can be repeated.
// It fails after Finish, and within a rack after the guest's RARP.
func (migration Migration) Cancel(ctx context.Context) (api.VM, error) {
	var detachErr error
	if !migration.isWithinRack() {
		// After Finish, the destination has the only port.
		if source, err := migration.Source.FindVM(ctx, migration.VM); source == nil {
			if port, _ := migration.Destination.FindVM(ctx, migration.getTargetName()); port == nil || port.State.IsActive() {
				return api.VM{}, cmp.Or(err, migration.newUnknownVMError())
			}
		}
		// A silent destination must leave time for the source.
		timeout := stepTimeout
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
			timeout = min(timeout, time.Until(deadline)/2)
		}
		detachCtx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		_, detachErr = migration.Destination.DetachVM(detachCtx, api.DetachRequest{VMName: migration.getTargetName(), IsMigration: true, IsMissingOK: true})
	}
	// The guest needs its frames also if the destination has failed.
	vm, err := api.ActivateVM.Call(ctx, migration.Source, migration.VM)
	return vm, errors.Join(err, detachErr)
}
