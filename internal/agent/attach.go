package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/rack"
	"bilvane.example/evpn/internal/sys/tap"
)

// admissionTimeout bounds the wait of an attach for a switch that does not answer.
const admissionTimeout = 500 * time.Millisecond

// attachRequest is one call of api.AttachVM.
type attachRequest struct {
	api.VM
	// device describes the VM's device, unless deviceErr is set. A repeated request does not need it.
	device            tap.Description
	deviceErr         error
	admissionDeadline time.Time
}

func validateVM(vm *api.VM) error {
	hasDevice := hasDevice(vm)
	switch {
	case vm.Sequence != 0 && !vm.IsManaged:
		return api.Errorf(api.CodeInvalid, "sequence applies only to a managed VM")
	case vm.TAP != "" && vm.Interface != "":
		return api.Errorf(api.CodeInvalid, "expected either tap or interface, not both")
	case vm.Interface != "" && vm.MAC == 0:
		return api.Errorf(api.CodeInvalid, "interface needs mac, the address of the guest")
	case !hasDevice && (vm.Namespace != "" || len(vm.MACs) > 0):
		return api.Errorf(api.CodeInvalid, "netns and macs apply only with tap or interface")
	case !hasDevice && (vm.IsIncoming || vm.EndsWithDevice):
		return api.Errorf(api.CodeInvalid, "incoming and ends_with_device apply only with tap or interface")
	case !hasDevice && vm.EgressRate != 0:
		return api.Errorf(api.CodeInvalid, "an egress rate applies only with tap or interface")
	case !hasDevice && (vm.MAC == 0 || vm.IP == 0):
		return api.Errorf(api.CodeInvalid, "expected tap, or both mac and ip, or interface and mac")
	}
	return nil
}

func newArrival(vm *api.VM) rack.Arrival {
	listed, learned := vm.SplitMACs()
	return rack.Arrival{
		VM: config.VM{VNI: vm.VNI, MAC: vm.MAC, IP: vm.IP, IsManaged: vm.IsManaged}, IsMigration: vm.IsMigration, Sequence: vm.Sequence, MACs: listed,
		ProbeTargets: vm.ProbeTargets, VirtualMACs: learned, Policy: vm.Policy,
	}
}

func newRefusalError(vm *api.VM, refusal string) error {
	return api.Errorf(api.CodeNotAdmitted, "VM %v is refused: %s", vm.MAC, refusal)
}

// AttachVM serves api.AttachVM.
func (agent *Agent) AttachVM(ctx context.Context, vm api.VM) (api.VM, error) {
	return attacher{agent}.attachVM(ctx, vm)
}

// attacher has the steps of AttachVM.
type attacher struct{ *Agent }

func (agent attacher) attachVM(ctx context.Context, vm api.VM) (api.VM, error) {
	if err := cmp.Or(validateVM(&vm), completeReservedMACs(&vm)); err != nil {
		return vm, api.WithCode(api.CodeInvalid, err)
	}
	// A VM that an older build has saved with such an IP is still restored.
	if vm.IP.Addr().IsMulticast() || vm.IP == math.MaxUint32 {
		return vm, api.Errorf(api.CodeInvalid, "ip is %v, expected a unicast address", vm.IP)
	}
	if vm.IsIncoming && (!vm.IsInactive || vm.MAC == 0) {
		return vm, api.Errorf(api.CodeInvalid, "incoming needs inactive and mac")
	} else if vm.IsIncoming {
		if err := agent.copySourceSettings(ctx, &vm); err != nil {
			return vm, err
		}
	}
	request := attachRequest{VM: vm}
	if hasDevice(&vm) {
		request.device, request.deviceErr = agent.devices.Inspect(getLocation(&vm))
		request.deviceErr = api.WithCode(api.CodeBadDevice, request.deviceErr)
	}
	if err := agent.completeMAC(&request); err != nil {
		return vm, err
	}
	vm.MAC, vm.ProbeTargets = request.MAC, nil
	removable, err := agent.addOrRepeat(ctx, &request)
	if err != nil {
		return vm, err
	}
	name, refusal := vm.GetName(), ""
	// The rack hosts the VM by now. After an error, such as a concurrent detach, the caller must not attach it elsewhere.
	_ = agent.pollLoop(ctx, request.admissionDeadline, func(now fabric.Instant) (bool, error) {
		agent.host.QueryAdmission(now, name.Rack, name.GetKey())
		status, err := agent.host.GetVM(name.Rack, name.GetKey())
		refusal = status.Refusal
		return status.IsAnswered || refusal != "", err
	})
	if refusal == "" {
		return vm, nil
	}
	return vm, errors.Join(newRefusalError(&vm, refusal), agent.removeRefusedVM(removable))
}

// completeMAC sets a missing MAC to that of the VM that has the request's device, or else to the device's address.
func (agent attacher) completeMAC(request *attachRequest) error {
	if request.MAC != 0 {
		return nil
	}
	if request.deviceErr != nil {
		return request.deviceErr
	}
	return agent.loop.Do(func(fabric.Instant) {
		request.MAC = request.device.MAC
		if owner := agent.findDeviceOwner(request.device.Identity); owner != nil && owner.origin.Rack == request.Rack && owner.origin.VNI == request.VNI {
			request.MAC = owner.origin.MAC
		}
	})
}

// findDeviceOwner runs on the loop. It returns nil if no VM uses the device with identity, or if that is zero.
func (agent *Agent) findDeviceOwner(identity tap.Identity) *attachment {
	if identity == (tap.Identity{}) {
		return nil
	}
	for _, candidate := range agent.attachments {
		if candidate.origin.Identity == identity && candidate.failure == "" {
			return candidate
		}
	}
	return nil
}

// addOrRepeat changes only probe targets if request repeats an earlier one, so a late retry cannot take back an address.
// It returns the attachment that a refusal by a switch must remove: none that was there before, or replaces a running one.
func (agent attacher) addOrRepeat(ctx context.Context, request *attachRequest) (removable *attachment, err error) {
	name := request.GetName()
	defer agent.lockPortName(getPortNameKey(&request.VM))()
	defer agent.locks.lockVM(name)()
	request.admissionDeadline = time.Now().Add(admissionTimeout)
	previous, err := agent.inspectVM(name)
	if err != nil {
		return nil, err
	}
	// A replacement keeps the open device, whatever its guest has done to the MTU.
	keepsDevice := previous.attached != nil && previous.state != api.VMFailed
	if err := agent.validateRequest(request, &previous, keepsDevice); err != nil {
		return nil, err
	}
	if keepsDevice {
		if isRepeat, err := compareRequest(&previous, request); err != nil {
			return nil, err
		} else if isRepeat {
			return nil, agent.updateProbeTargets(&previous, request.ProbeTargets)
		}
	}
	// A migration does not otherwise wait for the switches, because its guest is in no rack meanwhile.
	switch {
	case request.IsInactive:
	case !request.IsMigration:
		err = agent.checkAdmission(ctx, request)
	case previous.state == api.VMInactive && request.Sequence != 0 && request.Sequence < previous.saved.Sequence:
		err = agent.checkLaterLocationEpoch(ctx, request)
	}
	if err != nil {
		return nil, err
	}
	added, err := agent.newAttachment(request, &previous)
	switch {
	case err != nil:
		return nil, err
	case keepsDevice:
		added.origin.Identity, added.device = previous.saved.Identity, previous.attached.device
	case hasDevice(&request.VM):
		if added.device, err = agent.devices.Open(getLocation(&request.VM), request.device.Identity); err != nil {
			return nil, api.WithCode(api.CodeBadDevice, err)
		}
	}
	if err := agent.addVM(added, previous.attached); err != nil || previous.state.IsActive() {
		return nil, err
	}
	return added, nil
}

// updateProbeTargets needs the VM's lock. The guest of an inactive port still runs at its source, where it may get further IPs.
func (agent attacher) updateProbeTargets(previous *vmSnapshot, targets []api.ProbeTarget) error {
	if previous.state != api.VMInactive || !hasDevice(&previous.saved.VM) || len(targets) == 0 || slices.Equal(targets, previous.saved.GuestTargets) {
		return nil
	}
	name, saved := previous.saved.GetName(), previous.saved
	saved.GuestTargets = targets
	return agent.saveAndApply(name, &saved, func(fabric.Instant) error {
		agent.host.SetProbeTargets(name.Rack, name.GetKey(), targets)
		return nil
	})
}

// validateRequest returns the errors that depend neither on an earlier attachment nor on a switch.
func (agent attacher) validateRequest(request *attachRequest, previous *vmSnapshot, keepsDevice bool) error {
	switch {
	case errors.Is(previous.hostErr, rack.ErrUnknownRack):
		return fmt.Errorf("rack %d: %w", request.Rack, rack.ErrUnknownRack)
	case previous.isConfigured && previous.attached == nil && previous.detached == nil:
		return wrapVMError(request.GetName(), rack.ErrDuplicateVM)
	case !keepsDevice && request.deviceErr != nil:
		return request.deviceErr
	}
	_, err := callOnLoop(agent.loop, func(now fabric.Instant) (api.Empty, error) {
		arrival := newArrival(&request.VM)
		if err := agent.host.ValidateArrival(now, &arrival); err != nil {
			return api.Empty{}, wrapVMError(request.GetName(), api.WithCode(api.CodeInvalid, err))
		}
		if err := agent.checkPortName(&request.VM); err != nil || keepsDevice {
			return api.Empty{}, err
		}
		if owner := agent.findDeviceOwner(request.device.Identity); owner != nil && getLocation(&owner.origin.VM).IsInterface != (request.Interface != "") {
			// The kernel refuses only a second use of the same kind.
			return api.Empty{}, api.Errorf(api.CodeConflict, "%v: VM %v is attached to it", getLocation(&request.VM), owner.origin.MAC)
		}
		return api.Empty{}, api.WithCode(api.CodeBadDevice, agent.host.CheckPortMTU(getLocation(&request.VM).Name, request.device.MTU))
	})
	return err
}

// compareRequest returns false and no error if request may replace previous, whose device has not failed.
func compareRequest(previous *vmSnapshot, request *attachRequest) (isRepeat bool, err error) {
	name, current := request.GetName(), &previous.saved
	switch {
	case !hasSameSettings(&current.VM, &request.VM):
		return false, wrapVMError(name, fmt.Errorf("%w, with other settings", rack.ErrDuplicateVM))
	case request.deviceErr == nil && request.device.Identity != current.Identity:
		return false, wrapVMError(name, fmt.Errorf("%w, on another device that had this name", rack.ErrDuplicateVM))
	case request.Sequence > current.Sequence:
		return false, nil
	case previous.state == api.VMInactive && !request.IsInactive:
		if request.IsMigration {
			return false, nil
		}
		return false, wrapVMError(name, fmt.Errorf("%w, inactive: activate it", rack.ErrDuplicateVM))
	case previous.state == api.VMSuperseded && request.IsInactive:
		return current.WasAttachedInactive || request.Sequence != 0, nil
	}
	return true, nil
}

func hasSameSettings(left, right *api.VM) bool {
	return left.IP == right.IP && left.PortName == right.PortName && left.IsManaged == right.IsManaged && left.EndsWithDevice == right.EndsWithDevice &&
		hasListedMACs(left, right) && hasListedMACs(right, left) &&
		api.IsEqualPolicy(&left.Policy, &right.Policy) && getLocation(left) == getLocation(right)
}

// checkAdmission asks the switches before anything is announced. One that accepted an announcement which another
// refuses would take the address from the rack in which the VM runs.
func (agent attacher) checkAdmission(ctx context.Context, request *attachRequest) error {
	name, refusal := request.GetName(), ""
	err := agent.pollLoop(ctx, request.admissionDeadline, func(now fabric.Instant) (isAnswered bool, _ error) {
		refusal, isAnswered = agent.host.QueryCandidate(now, name.Rack, name.GetKey(), request.Sequence)
		return isAnswered || refusal != "", nil
	})
	err = cmp.Or(err, agent.loop.Do(func(fabric.Instant) { agent.host.ForgetCandidate(name.Rack, name.GetKey()) }))
	if err == nil && refusal != "" {
		return newRefusalError(&request.VM, refusal)
	}
	return err
}

// checkLaterLocationEpoch precedes the activation of a port that was prepared under a higher number than request has. The source
// cannot know that number, so only the table distinguishes its request from a late repetition of an earlier migration.
func (agent attacher) checkLaterLocationEpoch(ctx context.Context, request *attachRequest) error {
	if err := agent.checkAdmission(ctx, request); err != nil {
		return err
	}
	name := request.GetName()
	current, err := callOnLoop(agent.loop, func(fabric.Instant) (fabric.Sequence, error) {
		return agent.host.GetTableSequence(name.Rack, name.GetKey()), nil
	})
	if err == nil && request.Sequence <= current {
		return wrapVMError(name, api.Errorf(api.CodeConflict, "sequence is %d, expected one above the %d of its current location", request.Sequence, current))
	}
	return err
}

// newAttachment fixes the sequence number, so that a restart uses the same. The attachment has no device yet.
func (agent attacher) newAttachment(request *attachRequest, previous *vmSnapshot) (*attachment, error) {
	added := &attachment{origin: savedVM{
		VMStatus: api.VMStatus{VM: request.VM}, Identity: request.device.Identity, WasAttachedInactive: request.IsInactive,
	}}
	origin := &added.origin
	origin.GuestTargets, origin.ProbeTargets = request.ProbeTargets, nil
	if request.IsInactive {
		origin.State, origin.Deletion = api.VMInactive, cmp.Or(previous.detached.getDeletion(), previous.saved.Deletion)
		return added, nil
	}
	err := agent.loop.Do(func(now fabric.Instant) { agent.markActive(now, origin) })
	if previous.state == api.VMInactive {
		origin.Sequence = max(origin.Sequence, previous.saved.Sequence)
	}
	return added, err
}

// removeRefusedVM withdraws nothing, because the address may belong to a VM that runs in another rack.
func (agent attacher) removeRefusedVM(refused *attachment) error {
	if refused == nil {
		return nil
	}
	name := refused.origin.GetName()
	defer agent.locks.lockVM(name)()
	snapshot, err := agent.inspectVM(name)
	if err != nil || snapshot.attached != refused {
		return err
	}
	device, err := agent.removeVM(&snapshot, &detachment{Last: snapshot.saved})
	if device != nil {
		device.Revert()
	}
	return err
}
