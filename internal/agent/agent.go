// Package agent attaches VMs and their devices to the racks of a process, and stores them for the next process.
package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/agent/vmstore"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/rack"
)

// Each operation takes its VM's lock, validates, saves the state that it will produce, and only then changes the
// rack. docs/hosts.md has the table of states and operations.

// A wait polls at intervals that grow by a quarter, which bounds the delay that polling adds.
const firstPollInterval, maxPollInterval = 500 * time.Microsecond, 20 * time.Millisecond

// Loop is the event loop that owns the rack.Host.
type Loop interface {
	// Do calls function on the loop, and waits for that. Once the loop has stopped, it returns driver.ErrStopped.
	Do(function func(now fabric.Instant)) error
}

// Agent attaches VMs and their devices to the racks of a process. The loop owns its maps.
type Agent struct {
	loop    Loop
	getNow  func() fabric.Instant
	devices Devices
	logger  *slog.Logger
	host    *rack.Host
	store   *vmstore.Store
	changes changeSet
	locks   lockTable[api.VMName]
	// nameLocks orders the attaches and detaches with one port name. Such a lock is taken before that of a VM.
	nameLocks lockTable[portNameKey]
	// attachments holds the VMs that the API has attached, and detachments those of which a restart must know that
	// they have left. No VM is in both.
	attachments map[api.VMName]*attachment
	detachments map[api.VMName]*detachment
	// portNames indexes the attachments that have a port name.
	portNames map[portNameKey]api.VMName
	// configured holds the entries of vms, which the rack hosts without an attachment.
	configured map[api.VMName]config.VM
	// rackIDs has the racks of the current settings.
	rackIDs map[fabric.RackID]bool
	// Local runs the migrations within a rack.
	Local LocalMigrator
	// stopWorkers ends watchVMs, and waits for that.
	stopWorkers func()
}

// RegisterHandlers serves the VM operations of the admin API.
func (agent *Agent) RegisterHandlers(server *admin.Server) {
	admin.Handle(server, api.AttachVM, agent.AttachVM)
	admin.Handle(server, api.DetachVM, agent.DetachVM)
	admin.Handle(server, api.UpdateVM, agent.UpdateVM)
	admin.Handle(server, api.ActivateVM, agent.ActivateVM)
	admin.Handle(server, api.PrepareDeparture, agent.PrepareDeparture)
	admin.Handle(server, api.PrepareDevice, agent.Local.PrepareDevice)
	admin.Handle(server, api.CommitDevice, agent.Local.CommitDevice)
	admin.Handle(server, api.PauseVM, agent.PauseVM)
	admin.Handle(server, api.BeginMigration, agent.BeginMigration)
	admin.Handle(server, api.CommitMigration, agent.CommitMigration)
	admin.Handle(server, api.AbortMigration, agent.AbortMigration)
	admin.Handle(server, api.ListOpenMigrations, diagnostics{agent}.listOpenMigrations)
	admin.Handle(server, api.ListProbeTargets, agent.ListProbeTargets)
	admin.Handle(server, api.WaitForVM, agent.WaitForVM)
	admin.Handle(server, api.ListVMs, agent.ListVMs)
	admin.Handle(server, api.ListPorts, diagnostics{agent}.listPorts)
	admin.Handle(server, api.ProbeGuest, diagnostics{agent}.probeGuest)
}

// callOnLoop returns the results of function, or the error of a loop that has stopped.
func callOnLoop[Result any](loop Loop, function func(now fabric.Instant) (Result, error)) (result Result, err error) {
	stopErr := loop.Do(func(now fabric.Instant) { result, err = function(now) })
	return result, cmp.Or(stopErr, err)
}

// vmSnapshot is what the loop has of one VM.
type vmSnapshot struct {
	// hostErr is why the rack does not host the VM. If it is nil, state and saved are valid.
	hostErr      error
	state        api.VMState
	saved        savedVM
	attached     *attachment
	detached     *detachment
	isConfigured bool
}

// takeSnapshot runs on the loop, or while that does not run.
func (agent *Agent) takeSnapshot(name api.VMName) vmSnapshot {
	snapshot := vmSnapshot{attached: agent.attachments[name], detached: agent.detachments[name]}
	_, snapshot.isConfigured = agent.configured[name]
	status, err := agent.host.GetVM(name.Rack, name.GetKey())
	if snapshot.hostErr = err; err != nil {
		return snapshot
	}
	snapshot.state, snapshot.saved = status.State, savedVM{VMStatus: agent.describeVM(&status), Revision: status.Revision, GuestIPs: status.GuestIPs, FurtherIPs: status.FurtherIPs}
	// The counters change with each frame, and begin anew with each process.
	snapshot.saved.Drops, snapshot.saved.NextDevice = nil, nil
	snapshot.saved.GuestTargets, snapshot.saved.LocationEpochTimes, snapshot.saved.HasSeenGuest = status.ProbeTargets, status.LocationEpochTimes, status.HasSeenGuest
	snapshot.saved.HasExpiredDeparture, snapshot.saved.IsConfigured = status.HasExpiredDeparture, snapshot.isConfigured && snapshot.detached == nil
	if attached := snapshot.attached; attached != nil {
		snapshot.saved.IsConfigured = attached.origin.IsConfigured
		snapshot.saved.Identity, snapshot.saved.WasAttachedInactive = attached.origin.Identity, attached.origin.WasAttachedInactive
		snapshot.saved.FormerDevice, snapshot.saved.ReturnedFrom = attached.origin.FormerDevice, attached.origin.ReturnedFrom
		if agent.host.IsDeletionPending(name.Rack, name.GetKey()) {
			snapshot.saved.Deletion = attached.origin.Deletion
		}
		if attached.standby != nil {
			snapshot.saved.Standby = new(attached.standby.savedStandby)
		}
		if attached.failure != "" {
			snapshot.saved.State, snapshot.saved.Failure = attached.stateBeforeFailure, attached.failure
		}
	}
	return snapshot
}

// inspectVM needs the VM's lock. It checks the device first, so that the state does not lag behind it.
func (agent *Agent) inspectVM(name api.VMName) (vmSnapshot, error) {
	takeSnapshot := func(fabric.Instant) (vmSnapshot, error) { return agent.takeSnapshot(name), nil }
	snapshot, err := callOnLoop(agent.loop, takeSnapshot)
	if err != nil || snapshot.attached == nil || agent.verifyDevice(snapshot.attached, snapshot.state == api.VMFailed) {
		return snapshot, err
	}
	return callOnLoop(agent.loop, takeSnapshot)
}

// inspectHostedVM is inspectVM for a VM that the rack must host.
func (agent *Agent) inspectHostedVM(name api.VMName) (vmSnapshot, error) {
	snapshot, err := agent.inspectVM(name)
	return snapshot, cmp.Or(err, snapshot.hostErr)
}

func wrapVMError(name api.VMName, err error) error {
	return fmt.Errorf("VM %v of VNI %d in rack %d: %w", name.MAC, name.VNI, name.Rack, err)
}

// DetachVM serves api.DetachVM.
func (agent *Agent) DetachVM(_ context.Context, request api.DetachRequest) (api.VM, error) {
	vm, err := agent.detachVM(request)
	if request.IsMissingOK && errors.Is(err, rack.ErrUnknownVM) {
		return api.VM{Rack: request.Rack, VNI: request.VNI, MAC: request.MAC, PortName: request.PortName}, nil
	}
	return vm, err
}

func (agent *Agent) detachVM(request api.DetachRequest) (api.VM, error) {
	if request.IsMigration && request.ShouldReturnToHost {
		return api.VM{}, api.Errorf(api.CodeInvalid, "expected either migration or return_to_host, not both")
	}
	defer agent.lockPortName(portNameKey{request.Rack, request.PortName})()
	if err := agent.resolvePortName(&request); err != nil {
		return api.VM{}, err
	}
	defer agent.locks.lockVM(request.VMName)()
	snapshot, err := agent.inspectVM(request.VMName)
	isOffered, saved := snapshot.detached.hasOffer(), &snapshot.saved
	if isOffered {
		saved = &snapshot.detached.Last
	} else if err = cmp.Or(err, snapshot.hostErr); err != nil {
		return api.VM{}, err
	}
	switch {
	case request.PortName != "" && request.PortName != saved.PortName:
		// The VM was replaced before this call had its lock.
		return api.VM{}, newUnknownNameError(&request)
	case request.IsMigration && isOffered:
		return saved.getNextLocationEpoch(), agent.forgetOffer(&snapshot)
	case request.IsMigration:
		return saved.getNextLocationEpoch(), agent.leaveRack(&snapshot, openMigration{}, false)
	}
	vm := saved.VM
	// An attach of the response would reserve a learned MAC.
	listed, _ := vm.SplitMACs()
	vm.SetMACs(listed, nil)
	if vm.IsMigration, vm.IsInactive, vm.IsIncoming, vm.Sequence = false, false, false, 0; isOffered {
		return vm, agent.deleteOfferedVM(&snapshot, request.ShouldReturnToHost)
	}
	device, err := agent.removeVM(&snapshot, newDeletion(saved))
	if device != nil {
		device.Release(request.ShouldReturnToHost)
	}
	return vm, err
}

// ActivateVM serves api.ActivateVM.
func (agent *Agent) ActivateVM(_ context.Context, name api.VMName) (api.VM, error) {
	defer agent.locks.lockVM(name)()
	snapshot, err := agent.inspectHostedVM(name)
	if err = cmp.Or(err, agent.Local.checkCancellation(&snapshot)); err != nil {
		return api.VM{}, err
	}
	if err := agent.saveActivation(name); err != nil {
		return api.VM{}, err
	}
	// The record has no standby by now, so a failure of this save loses nothing.
	_ = agent.Local.cancelStandby(snapshot.attached)
	return agent.changeVM(name, agent.host.ActivateVM)
}

// changeVM needs the VM's lock. It follows saveInAdvance, calls change on the loop, and returns the VM as it is then.
func (agent *Agent) changeVM(name api.VMName, change func(fabric.Instant, fabric.RackID, fabric.Key) error) (api.VM, error) {
	var vm api.VM
	err := agent.applyChange(name, func(now fabric.Instant) error {
		err := change(now, name.Rack, name.GetKey())
		vm = agent.takeSnapshot(name).saved.VM
		return err
	})
	// The rack has added the revision. If this fails, the first record still restores the VM, and the save is repeated.
	_ = agent.saveChange(name)
	return vm, err
}

// describeVM runs on the loop.
func (agent *Agent) describeVM(status *rack.VMStatus) api.VMStatus {
	result := api.VMStatus{State: status.State, Cause: status.Refusal, Drops: status.Drops, VM: api.VM{
		Rack: status.Rack, VNI: status.VNI, MAC: status.MAC, IP: status.IP,
		IsManaged: status.IsManaged, Sequence: status.Sequence, IsInactive: status.State == api.VMInactive,
	}}
	result.SetMACs(status.MACs, status.VirtualMACs)
	if status.State.IsActive() {
		result.TargetRack, _ = agent.host.Migrator.GetDeparture(status.Rack, result.GetName().GetKey())
	}
	if attached := agent.attachments[result.GetName()]; attached != nil {
		result.TAP, result.Interface, result.Namespace = attached.origin.TAP, attached.origin.Interface, attached.origin.Namespace
		result.Policy, result.PortName = attached.origin.Policy, attached.origin.PortName
		result.IsIncoming, result.EndsWithDevice = attached.origin.IsIncoming && result.IsInactive, attached.origin.EndsWithDevice
		result.Cause = cmp.Or(attached.failure, result.Cause)
		if attached.standby != nil {
			result.NextDevice = new(attached.standby.Device)
		}
	}
	return result
}

// WaitForVM returns the VM's last state, also after the timeout.
func (agent *Agent) WaitForVM(ctx context.Context, request api.WaitRequest) (api.VMStatus, error) {
	if request.TimeoutSeconds < 0 || request.TimeoutSeconds > api.MaxWaitSeconds {
		return api.VMStatus{}, api.Errorf(api.CodeInvalid, "timeout_s is %v, expected 0 to %d", request.TimeoutSeconds, api.MaxWaitSeconds)
	}
	var result api.VMStatus
	timeout := time.Duration(cmp.Or(request.TimeoutSeconds, api.DefaultWaitSeconds) * float64(time.Second))
	if err := agent.pollLoop(ctx, time.Now().Add(timeout), func(fabric.Instant) (bool, error) {
		status, err := agent.host.GetVM(request.Rack, request.GetKey())
		result = agent.describeVM(&status)
		return status.State == api.VMDurable && result.NextDevice == nil || status.State == api.VMRefused || status.State == api.VMFailed, err
	}); err != nil {
		return result, err
	}
	unlock, err := agent.locks.lockVMContext(ctx, request.VMName)
	if err != nil {
		return result, err
	}
	defer unlock()
	// The device may have been deleted since its last check.
	if snapshot, err := agent.inspectVM(request.VMName); err == nil && snapshot.state == api.VMFailed {
		result = snapshot.saved.VMStatus
		result.State = api.VMFailed
	}
	return result, agent.saveChange(request.VMName)
}

// pollLoop calls isDone on the loop until it returns true or an error, or until it has run once after deadline.
func (agent *Agent) pollLoop(ctx context.Context, deadline time.Time, isDone func(fabric.Instant) (bool, error)) error {
	for interval := firstPollInterval; ; interval = min(interval+interval/4, maxPollInterval) {
		isLate := time.Now().After(deadline)
		if isFinal, err := callOnLoop(agent.loop, isDone); isFinal || isLate || err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(interval):
		}
	}
}
