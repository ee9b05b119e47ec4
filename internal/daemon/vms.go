package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/rack"
)

// Each operation takes its VM's lock, validates, saves the state that it will produce, and only then changes the
// rack. docs/hosts.md has the table of states and operations.

// A wait polls at doubling intervals.
const firstPollInterval, maxPollInterval = 500 * time.Microsecond, 20 * time.Millisecond

// vmService attaches VMs and their devices to the racks of a process. The loop owns its maps.
type vmService struct {
	process *process
	host    *rack.Host
	files   *vmFiles
	locks   vmLocks
	// attachments holds the VMs that the API has attached, and detachments those of which a restart must know that
	// they have left. No VM is in both.
	attachments map[admin.VMName]*attachment
	detachments map[admin.VMName]*detachment
	// configured holds the VMs of the configuration, which each start of the process hosts.
	configured map[admin.VMName]config.VM
	// staysMutex orders the calls of saveStays.
	staysMutex sync.Mutex
}

// startVMService restores the VMs of the previous process. It precedes the loop, and stop follows it.
func (process *process) startVMService(host *rack.Host, settings config.RackHost) (stop func(), err error) {
	service := &vmService{
		process: process, host: host, files: newVMFiles(process.settings.Admin), configured: listConfiguredVMs(settings),
		attachments: map[admin.VMName]*attachment{}, detachments: map[admin.VMName]*detachment{},
	}
	host.SetChangeObserver(func(id fabric.RackID, key fabric.Key) {
		service.markChanged(admin.VMName{Rack: id, VNI: key.VNI, MAC: key.MAC})
	})
	if err := service.files.openCopies(process.settings.Path, service.configured, process.environment.Logger); err != nil {
		return nil, err
	}
	if err := service.restoreVMs(); err != nil {
		return nil, err
	}
	if err := service.restoreMarkers(); err != nil {
		return nil, err
	}
	service.restoreStays()
	service.files.copyAll(service.configured)
	handleReload(process, settings, config.LoadRackHost, service.reconfigureHost).observeInstall = service.markUnlisted
	checkNextStart := process.checkNextStart
	process.checkNextStart = func() error {
		// On a stalled disk a restart waits here, while the loop still forwards frames, and not in close.
		service.saveStays()
		// execve waits for a thread in fsync.
		service.files.runningSyncs.Lock()
		defer service.files.runningSyncs.Unlock()
		return checkNextStart()
	}
	admin.AttachVM.Handle(process.admin, service.attachVM)
	admin.DetachVM.Handle(process.admin, service.detachVM)
	admin.ActivateVM.Handle(process.admin, service.activateVM)
	admin.PrepareDeparture.Handle(process.admin, service.prepareDeparture)
	admin.PauseVM.Handle(process.admin, service.pauseVM)
	admin.BeginMigration.Handle(process.admin, service.beginMigration)
	admin.CommitMigration.Handle(process.admin, service.commitMigration)
	admin.AbortMigration.Handle(process.admin, service.abortMigration)
	admin.ListProbeTargets.Handle(process.admin, service.listProbeTargets)
	admin.WaitForVM.Handle(process.admin, service.waitForVM)
	admin.ListVMs.Handle(process.admin, service.listVMs)

	ctx, cancel := context.WithCancel(context.Background())
	var workers sync.WaitGroup
	workers.Go(func() { service.watchVMs(ctx) })
	return func() {
		// If the loop has not started, this ends the calls that wait for it.
		process.driver.Release()
		cancel()
		workers.Wait()
		service.close()
	}, nil
}

func listConfiguredVMs(settings config.RackHost) map[admin.VMName]config.VM {
	names := map[admin.VMName]config.VM{}
	for _, configured := range settings.Racks {
		for _, vm := range configured.VMs {
			names[admin.VMName{Rack: configured.ID, VNI: vm.VNI, MAC: vm.MAC}] = vm
		}
	}
	return names
}

// markUnlisted runs on the loop. A VM that next lacks stays until the restart, but another rack may start it before that.
func (service *vmService) markUnlisted(next config.RackHost) {
	listed := listConfiguredVMs(next)
	for name := range service.configured {
		if attached := service.attachments[name]; attached == nil || attached.origin.IsConfigured {
			service.host.SetUnlisted(name.Rack, name.GetKey(), listed[name] == config.VM{})
		}
	}
}

// reconfigureHost runs on the loop. It forgets the VMs of each rack that leaves the process.
func (service *vmService) reconfigureHost(now fabric.Instant, settings config.RackHost) error {
	if err := service.host.Reconfigure(now, settings); err != nil {
		return err
	}
	previous := service.configured
	if service.configured = listConfiguredVMs(settings); !maps.Equal(previous, service.configured) {
		service.files.copies.configured.Store(new(service.configured))
		go service.saveStays()
	}
	forgetIfRemoved := func(name admin.VMName) {
		if _, err := service.host.GetVM(name.Rack, name.GetKey()); errors.Is(err, rack.ErrUnknownRack) {
			delete(service.attachments, name)
			delete(service.detachments, name)
			service.markChanged(name)
		}
	}
	for name := range previous {
		forgetIfRemoved(name)
	}
	for name := range service.attachments {
		forgetIfRemoved(name)
	}
	for name := range service.detachments {
		forgetIfRemoved(name)
	}
	return nil
}

// vmSnapshot is what the loop has of one VM.
type vmSnapshot struct {
	// hostErr is why the rack does not host the VM. If it is nil, state and saved are valid.
	hostErr      error
	state        node.VMState
	saved        savedVM
	attached     *attachment
	detached     *detachment
	isConfigured bool
}

// takeSnapshot runs on the loop, or while that does not run.
func (service *vmService) takeSnapshot(name admin.VMName) vmSnapshot {
	snapshot := vmSnapshot{attached: service.attachments[name], detached: service.detachments[name]}
	_, snapshot.isConfigured = service.configured[name]
	status, err := service.host.GetVM(name.Rack, name.GetKey())
	if snapshot.hostErr = err; err != nil {
		return snapshot
	}
	snapshot.state, snapshot.saved = status.State, savedVM{VMStatus: service.describeVM(&status), Revision: status.Revision, GuestIPs: status.GuestIPs, FurtherIPs: status.FurtherIPs}
	snapshot.saved.GuestTargets, snapshot.saved.StayTimes = status.ProbeTargets, status.StayTimes
	snapshot.saved.HasExpiredDeparture, snapshot.saved.IsConfigured = status.HasExpiredDeparture, snapshot.isConfigured && snapshot.detached == nil
	if attached := snapshot.attached; attached != nil {
		snapshot.saved.IsConfigured = attached.origin.IsConfigured
		snapshot.saved.Identity, snapshot.saved.WasAttachedInactive = attached.origin.Identity, attached.origin.WasAttachedInactive
		if service.host.IsDeletionPending(name.Rack, name.GetKey()) {
			snapshot.saved.Deletion = attached.origin.Deletion
		}
		if attached.failure != "" {
			snapshot.saved.State, snapshot.saved.Failure = attached.stateBeforeFailure, attached.failure
		}
	}
	if status.State.IsActive() {
		snapshot.saved.TargetRack, _ = service.host.GetDeparture(name.Rack, name.GetKey())
	}
	return snapshot
}

// inspectVM needs the VM's lock. It checks the device first, so that the state does not lag behind it.
func (service *vmService) inspectVM(name admin.VMName) (vmSnapshot, error) {
	takeSnapshot := func(fabric.Instant) (vmSnapshot, error) { return service.takeSnapshot(name), nil }
	snapshot, err := callOnLoop(service.process, takeSnapshot)
	if err != nil || snapshot.attached == nil || service.verifyDevice(snapshot.attached, snapshot.state == node.VMFailed) {
		return snapshot, err
	}
	return callOnLoop(service.process, takeSnapshot)
}

// inspectHostedVM is inspectVM for a VM that the rack must host.
func (service *vmService) inspectHostedVM(name admin.VMName) (vmSnapshot, error) {
	snapshot, err := service.inspectVM(name)
	return snapshot, cmp.Or(err, snapshot.hostErr)
}

func wrapVMError(name admin.VMName, err error) error {
	return fmt.Errorf("VM %v of VNI %d in rack %d: %w", name.MAC, name.VNI, name.Rack, err)
}

// getNextSequence returns the number for the stay after the one with sequence, which is zero for an unmanaged VM.
func getNextSequence(sequence fabric.Sequence) fabric.Sequence {
	if sequence == 0 {
		return 0
	}
	return min(sequence+1, fabric.MaxSequence)
}

func (service *vmService) detachVM(_ context.Context, request admin.DetachRequest) (admin.VM, error) {
	defer service.locks.lockVM(request.VMName)()
	snapshot, err := service.inspectHostedVM(request.VMName)
	if err != nil {
		return admin.VM{}, err
	}
	vm, detached := snapshot.saved.VM, &detachment{Last: snapshot.saved}
	switch vm.IsMigration, vm.IsInactive = request.IsMigration, request.IsMigration && snapshot.saved.State == node.VMInactive; {
	case !request.IsMigration:
		if vm.Sequence = 0; snapshot.saved.State.IsActive() && vm.IsManaged {
			detached.IsDeleting = true
		} else if snapshot.saved.State.IsActive() {
			detached.SilentSince = time.Now()
		}
	case snapshot.saved.State != node.VMInactive:
		vm.Sequence = getNextSequence(vm.Sequence)
	}
	device, err := service.removeVM(&snapshot, detached)
	switch {
	case device == nil:
	case request.IsMigration:
		device.HandOver()
	default:
		device.Release(true)
	}
	return vm, err
}

func (service *vmService) activateVM(_ context.Context, name admin.VMName) (admin.VM, error) {
	defer service.locks.lockVM(name)()
	if _, err := service.inspectHostedVM(name); err != nil {
		return admin.VM{}, err
	}
	if err := service.saveActivation(name); err != nil {
		return admin.VM{}, err
	}
	return service.changeVM(name, service.host.ActivateVM)
}

// changeVM needs the VM's lock. It follows saveInAdvance, calls change on the loop, and returns the VM as it is then.
func (service *vmService) changeVM(name admin.VMName, change func(fabric.Instant, fabric.RackID, fabric.Key) error) (admin.VM, error) {
	var vm admin.VM
	err := service.applyChange(name, func(now fabric.Instant) error {
		err := change(now, name.Rack, name.GetKey())
		vm = service.takeSnapshot(name).saved.VM
		return err
	})
	// The rack has added the revision. If this fails, the first file still restores the VM, and the save is repeated.
	_ = service.saveChange(name)
	return vm, err
}

// describeVM runs on the loop.
func (service *vmService) describeVM(status *rack.VMStatus) admin.VMStatus {
	result := admin.VMStatus{State: status.State, Cause: status.Refusal, VM: admin.VM{
		Rack: status.Rack, VNI: status.VNI, MAC: status.MAC, IP: status.IP, MACs: status.MACs,
		IsManaged: status.IsManaged, Sequence: status.Sequence, IsInactive: status.State == node.VMInactive,
	}}
	if attached := service.attachments[result.GetName()]; attached != nil {
		result.TAP, result.Interface, result.Namespace = attached.origin.TAP, attached.origin.Interface, attached.origin.Namespace
		result.Cause = cmp.Or(attached.failure, result.Cause)
	}
	return result
}

// listVMs saves each state before it reports it. It reports one that cannot be saved too, because that is logged.
func (service *vmService) listVMs(ctx context.Context, filter admin.VMFilter) ([]admin.VMStatus, error) {
	list, err := callOnLoop(service.process, func(fabric.Instant) ([]admin.VMStatus, error) {
		list := []admin.VMStatus{}
		for _, status := range service.host.ListVMs(func(id fabric.RackID, key fabric.Key) bool {
			return cmp.Or(filter.Rack, id) == id && cmp.Or(filter.VNI, key.VNI) == key.VNI && cmp.Or(filter.MAC, key.MAC) == key.MAC
		}) {
			list = append(list, service.describeVM(&status))
		}
		return list, nil
	})
	for _, status := range list {
		if service.flushVM(ctx, status.GetName()) != nil && ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	return list, err
}

// waitForVM returns the VM's last state, also after the timeout.
func (service *vmService) waitForVM(ctx context.Context, request admin.WaitRequest) (admin.VMStatus, error) {
	if request.TimeoutSeconds < 0 || request.TimeoutSeconds > admin.MaxWaitSeconds {
		return admin.VMStatus{}, fmt.Errorf("timeout_s is %v, expected 0 to %d", request.TimeoutSeconds, admin.MaxWaitSeconds)
	}
	var result admin.VMStatus
	timeout := time.Duration(cmp.Or(request.TimeoutSeconds, admin.DefaultWaitSeconds) * float64(time.Second))
	if err := service.pollLoop(ctx, time.Now().Add(timeout), func(fabric.Instant) (bool, error) {
		status, err := service.host.GetVM(request.Rack, request.GetKey())
		result = service.describeVM(&status)
		return status.State == node.VMDurable || status.State == node.VMRefused || status.State == node.VMFailed, err
	}); err != nil {
		return result, err
	}
	unlock, err := service.locks.lockVMContext(ctx, request.VMName)
	if err != nil {
		return result, err
	}
	defer unlock()
	// The device may have been deleted since its last check.
	if snapshot, err := service.inspectVM(request.VMName); err == nil && snapshot.state == node.VMFailed {
		result = snapshot.saved.VMStatus
		result.State = node.VMFailed
	}
	return result, service.saveChange(request.VMName)
}

// pollLoop calls isDone on the loop until it returns true or an error, or until it has run once after deadline.
func (service *vmService) pollLoop(ctx context.Context, deadline time.Time, isDone func(fabric.Instant) (bool, error)) error {
	for interval := firstPollInterval; ; interval = min(2*interval, maxPollInterval) {
		isLate := time.Now().After(deadline)
		if isFinal, err := callOnLoop(service.process, isDone); isFinal || isLate || err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(interval):
		}
	}
}
