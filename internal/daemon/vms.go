package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/packet"
	"bilvane.example/evpn/internal/rack"
)

const (
	// admissionTimeout bounds the wait of an attach for a switch that does not answer.
	admissionTimeout = 500 * time.Millisecond
	// A wait polls at doubling intervals.
	firstPollInterval, maxPollInterval = 500 * time.Microsecond, 20 * time.Millisecond
)

// vmService attaches VMs and their devices to the racks of a process.
type vmService struct {
	process *process
	host    *rack.Host
	files   *vmFiles
	// mutex orders the changes of attachments and their files. The loop never takes it.
	mutex sync.Mutex
	// attachments holds the VMs that the API has attached. Changes need mutex and the loop, and reads either.
	attachments map[admin.VMName]*attachment
}

// startVMService restores the VMs of the previous process. It precedes the loop, and stop follows it.
func (process *process) startVMService(host *rack.Host) (stop func(), err error) {
	service := &vmService{process: process, host: host, files: newVMFiles(process.settings.Admin), attachments: map[admin.VMName]*attachment{}}
	if err := service.restoreVMs(); err != nil {
		return nil, err
	}
	admin.AttachVM.Handle(process.admin, service.attachVM)
	admin.DetachVM.Handle(process.admin, func(_ context.Context, request admin.DetachRequest) (admin.VM, error) {
		service.mutex.Lock()
		defer service.mutex.Unlock()
		return service.detachVM(request)
	})
	admin.ActivateVM.Handle(process.admin, service.activateVM)
	admin.PrepareDeparture.Handle(process.admin, func(_ context.Context, request admin.DepartureRequest) (admin.VM, error) {
		return service.changeVM(request.VMName, func(now fabric.Instant, id fabric.RackID, key fabric.Key) error {
			return host.PrepareDeparture(now, id, key, request.TargetRack)
		})
	})
	admin.PauseVM.Handle(process.admin, func(_ context.Context, name admin.VMName) (admin.VM, error) {
		return service.changeVM(name, host.PauseVM)
	})
	admin.WaitForVM.Handle(process.admin, service.waitForVM)
	handleQuery(process, admin.ListVMs, service.listVMs)

	ctx, cancel := context.WithCancel(context.Background())
	var workers sync.WaitGroup
	host.SetChangeObserver(func(id fabric.RackID, key fabric.Key) {
		service.files.markChanged(admin.VMName{Rack: id, VNI: key.VNI, MAC: key.MAC})
	})
	workers.Go(func() { service.saveChanges(ctx) })
	workers.Go(func() { service.watchInterfaces(ctx) })
	return func() {
		cancel()
		workers.Wait()
		service.close()
	}, nil
}

func validateVM(vm *admin.VM) error {
	hasDevice := vm.TAP != "" || vm.Interface != ""
	switch {
	case vm.Sequence != 0 && !vm.IsManaged:
		return errors.New("sequence applies only to a managed VM")
	case vm.TAP != "" && vm.Interface != "":
		return errors.New("expected either tap or interface, not both")
	case vm.Interface != "" && vm.MAC == 0:
		return errors.New("interface needs mac, the address of the guest")
	case !hasDevice && (vm.Namespace != "" || len(vm.MACs) > 0):
		return errors.New("netns and macs apply only with tap or interface")
	case !hasDevice && (vm.MAC == 0 || vm.IP == 0):
		return errors.New("expected tap, or both mac and ip, or interface and mac")
	}
	return nil
}

func newArrival(vm *admin.VM) rack.Arrival {
	arrival := rack.Arrival{
		VM: config.VM{VNI: vm.VNI, MAC: vm.MAC, IP: vm.IP, IsManaged: vm.IsManaged}, IsMigration: vm.IsMigration, Sequence: vm.Sequence, MACs: vm.MACs,
	}
	if vm.IsInactive {
		arrival.State = node.VMInactive
	}
	return arrival
}

// attachVM announces the VM without waiting for the switches' answers, so a migration is not delayed.
func (service *vmService) attachVM(ctx context.Context, vm admin.VM) (admin.VM, error) {
	if err := validateVM(&vm); err != nil {
		return vm, err
	}
	added, isNew, err := service.addOrRepeat(vm)
	if err != nil {
		return vm, err
	}
	name := added.request.GetName()
	vm.MAC = name.MAC
	status, err := service.pollVM(ctx, name, admissionTimeout, func(now fabric.Instant, status *rack.VMStatus) bool {
		service.host.QueryAdmission(now, name.Rack, name.GetKey())
		return status.IsAnswered || status.Refusal != ""
	})
	if err != nil || status.Refusal == "" {
		return vm, err
	}
	service.mutex.Lock()
	defer service.mutex.Unlock()
	if isNew && service.attachments[name] == added {
		_, err = service.detachVM(admin.DetachRequest{VMName: name, IsMigration: vm.IsMigration})
	}
	return vm, errors.Join(fmt.Errorf("VM %v is refused: %s", vm.MAC, status.Refusal), err)
}

// addOrRepeat changes nothing if vm repeats an earlier request, so a late retry cannot take back an address.
// Opening and closing a device take a kernel-wide lock, so neither runs on the loop.
func (service *vmService) addOrRepeat(vm admin.VM) (_ *attachment, isNew bool, err error) {
	service.mutex.Lock()
	defer service.mutex.Unlock()
	added := &attachment{request: vm}
	defer func() {
		if !isNew {
			added.releaseDevice()
		}
	}()
	if added.request.MAC = service.findMAC(&vm); added.request.MAC == 0 {
		if err := added.openDevice(); err != nil {
			return nil, false, err
		}
	}
	name := added.request.GetName()
	if previous := service.attachments[name]; previous != nil {
		if isRepeat, err := service.compareRequest(previous, &added.request); isRepeat || err != nil {
			return previous, false, err
		}
		if _, err := service.detachVM(admin.DetachRequest{VMName: name, IsMigration: true}); service.attachments[name] != nil {
			return nil, false, err
		}
	}
	err = service.addVM(added)
	return added, err == nil, err
}

// compareRequest returns false and no error if vm may replace previous: its device has failed, its rack has been
// removed, or vm has the same settings and a higher sequence number.
func (service *vmService) compareRequest(previous *attachment, vm *admin.VM) (isRepeat bool, err error) {
	return callOnLoop(service.process, func(now fabric.Instant) (bool, error) {
		arrival, name := newArrival(vm), vm.GetName()
		if err := service.host.ValidateArrival(now, &arrival); err != nil {
			return false, err
		}
		status, err := service.host.GetVM(name.Rack, name.GetKey())
		isServed := err == nil && status.State != node.VMFailed
		if isServed && !hasSameSettings(&previous.request, vm) {
			return false, fmt.Errorf("VM %v of VNI %d in rack %d: %w, with other settings", name.MAC, name.VNI, name.Rack, rack.ErrDuplicateVM)
		}
		return isServed && vm.Sequence <= status.Sequence, nil
	})
}

// findMAC returns the MAC of vm, or else of the VM that has its TAP device, or zero.
func (service *vmService) findMAC(vm *admin.VM) fabric.MAC {
	if vm.MAC != 0 {
		return vm.MAC
	}
	for name, candidate := range service.attachments {
		if name.Rack == vm.Rack && name.VNI == vm.VNI && candidate.request.TAP == vm.TAP && candidate.request.Namespace == vm.Namespace {
			return name.MAC
		}
	}
	return 0
}

func hasSameSettings(left, right *admin.VM) bool {
	listAllowed := func(vm *admin.VM) []fabric.MAC {
		return slices.Compact(slices.DeleteFunc(slices.Sorted(slices.Values(vm.MACs)), packet.IsVRRPMAC))
	}
	return left.IP == right.IP && left.IsManaged == right.IsManaged && slices.Equal(listAllowed(left), listAllowed(right)) &&
		left.TAP == right.TAP && left.Interface == right.Interface && left.Namespace == right.Namespace
}

// addVM runs under mutex. After an error the caller releases the device.
func (service *vmService) addVM(added *attachment) error {
	if added.device == nil {
		if err := added.openDevice(); err != nil {
			return err
		}
	}
	if _, err := callOnLoop(service.process, func(now fabric.Instant) (admin.Empty, error) {
		return admin.Empty{}, service.hostVM(now, added, newArrival(&added.request))
	}); err != nil {
		return err
	}
	name := added.request.GetName()
	err := service.saveVM(name)
	if err != nil {
		// Its error would be about the same file.
		_, _ = service.detachVM(admin.DetachRequest{VMName: name, IsMigration: added.request.IsMigration})
	}
	return err
}

// detachVM runs under mutex.
func (service *vmService) detachVM(request admin.DetachRequest) (admin.VM, error) {
	name := request.VMName
	removed := service.attachments[name]
	vm, err := callOnLoop(service.process, func(now fabric.Instant) (admin.VM, error) {
		status, err := service.host.GetVM(name.Rack, name.GetKey())
		vm := service.describeVM(&status).VM
		if service.forgetAttachment(name); err != nil {
			return admin.VM{}, err
		}
		if vm.IsMigration, vm.IsInactive = request.IsMigration, false; !request.IsMigration {
			vm.Sequence = 0
			return vm, service.host.DeleteVM(now, name.Rack, name.GetKey())
		}
		if vm.Sequence != 0 {
			// A number below the collection floor would count as an old record on a reflector that has missed a collection.
			vm.Sequence = min(max(vm.Sequence+1, fabric.Sequence(time.Now().UnixNano())), fabric.MaxSequence)
		}
		_, err = service.host.RemoveVM(name.Rack, name.GetKey())
		return vm, err
	})
	if removed != nil && service.attachments[name] == nil {
		if request.IsMigration {
			removed.handOverDevice()
		} else {
			removed.releaseDevice()
		}
		err = errors.Join(err, service.files.remove(name))
	}
	return vm, err
}

func (service *vmService) activateVM(_ context.Context, name admin.VMName) (admin.VM, error) {
	service.mutex.Lock()
	defer service.mutex.Unlock()
	vm, err := service.changeVM(name, service.host.ActivateVM)
	if err != nil {
		return vm, err
	}
	return vm, service.saveVM(name)
}

// changeVM calls change on the loop, and returns the VM as it is then.
func (service *vmService) changeVM(name admin.VMName, change func(fabric.Instant, fabric.RackID, fabric.Key) error) (admin.VM, error) {
	return callOnLoop(service.process, func(now fabric.Instant) (admin.VM, error) {
		if err := change(now, name.Rack, name.GetKey()); err != nil {
			return admin.VM{}, err
		}
		status, err := service.host.GetVM(name.Rack, name.GetKey())
		return service.describeVM(&status).VM, err
	})
}

// describeVM runs on the loop.
func (service *vmService) describeVM(status *rack.VMStatus) admin.VMStatus {
	result := admin.VMStatus{State: status.State, Cause: status.Refusal, VM: admin.VM{
		Rack: status.Rack, VNI: status.VNI, MAC: status.MAC, IP: status.IP, MACs: status.MACs,
		IsManaged: status.IsManaged, Sequence: status.Sequence, IsInactive: status.State == node.VMInactive,
	}}
	if attached := service.attachments[result.GetName()]; attached != nil {
		result.TAP, result.Interface, result.Namespace = attached.request.TAP, attached.request.Interface, attached.request.Namespace
		result.Cause = cmp.Or(attached.failure, result.Cause)
	}
	return result
}

func (service *vmService) listVMs(_ fabric.Instant, filter admin.VMFilter) []admin.VMStatus {
	list := []admin.VMStatus{}
	for _, status := range service.host.ListVMs(func(id fabric.RackID, key fabric.Key) bool {
		return cmp.Or(filter.Rack, id) == id && cmp.Or(filter.VNI, key.VNI) == key.VNI && cmp.Or(filter.MAC, key.MAC) == key.MAC
	}) {
		list = append(list, service.describeVM(&status))
	}
	return list
}

// waitForVM returns the VM's last state, also after the timeout.
func (service *vmService) waitForVM(ctx context.Context, request admin.WaitRequest) (admin.VMStatus, error) {
	if request.TimeoutSeconds < 0 || request.TimeoutSeconds > admin.MaxWaitSeconds {
		return admin.VMStatus{}, fmt.Errorf("timeout_s is %v, expected 0 to %d", request.TimeoutSeconds, admin.MaxWaitSeconds)
	}
	var result admin.VMStatus
	timeout := time.Duration(cmp.Or(request.TimeoutSeconds, admin.DefaultWaitSeconds) * float64(time.Second))
	_, err := service.pollVM(ctx, request.VMName, timeout, func(_ fabric.Instant, status *rack.VMStatus) bool {
		result = service.describeVM(status)
		return status.State == node.VMDurable || status.State == node.VMRefused || status.State == node.VMFailed
	})
	return result, err
}

// pollVM calls isDone on the loop until it returns true or timeout has passed, and returns the last status.
func (service *vmService) pollVM(ctx context.Context, name admin.VMName, timeout time.Duration, isDone func(fabric.Instant, *rack.VMStatus) bool) (rack.VMStatus, error) {
	deadline := time.Now().Add(timeout)
	for interval := firstPollInterval; ; interval = min(2*interval, maxPollInterval) {
		isFinal := time.Now().After(deadline)
		status, err := callOnLoop(service.process, func(now fabric.Instant) (rack.VMStatus, error) {
			status, err := service.host.GetVM(name.Rack, name.GetKey())
			isFinal = err != nil || isDone(now, &status) || isFinal
			return status, err
		})
		if isFinal || err != nil {
			return status, err
		}
		select {
		case <-ctx.Done():
			return status, ctx.Err()
		case <-time.After(interval):
		}
	}
}
