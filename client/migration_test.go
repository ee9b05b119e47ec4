package client

import (
	"context"
	"testing"

	"bilvane.example/evpn/api"
)

// startMigration returns the mocks of two racks. The source lets vm leave, and the destination has no VM.
func startMigration(t *testing.T, vm api.VM) (migration Migration, source, destination *mockNode) {
	source, destination = startMockNode(t), startMockNode(t)
	offer := vm
	offer.Rack = 2
	handleConstant(source, api.ListVMs, []api.VMStatus{{VM: vm, State: api.VMDurable}}, nil)
	handleConstant(source, api.ListProbeTargets, nil, nil)
	handleConstant(source, api.BeginMigration, offer, nil)
	handleConstant(source, api.CommitMigration, api.Empty{}, nil)
	handleConstant(source, api.AbortMigration, vm, nil)
	handleConstant(destination, api.ListVMs, nil, nil)
	return Migration{VM: vm.GetName(), Source: source.client, TargetRack: offer.Rack, Destination: destination.client}, source, destination
}

func TestMoveReturnsVMOnlyIfDestinationCannotKeepIt(t *testing.T) {
	withoutDevice := api.VM{Rack: testVM.Rack, VNI: testVM.VNI, MAC: testVM.MAC}
	for name, test := range map[string]struct {
		vm                     api.VM
		attachErr              error
		isCommitted, isAborted bool
	}{
		"accepted":                            {testVM, nil, true, false},
		"refused":                             {withoutDevice, api.Errorf(api.CodeConflict, "conflict"), false, true},
		"no response, with a device":          {testVM, errNoResponse, false, true},
		"no response, unmanaged, and no port": {withoutDevice, errNoResponse, false, false},
	} {
		migration, source, destination := startMigration(t, test.vm)
		handleConstant(destination, api.AttachVM, test.vm, test.attachErr)
		_, err := migration.Move(t.Context())
		isCommitted, isAborted := hasReceived(source, api.CommitMigration), hasReceived(source, api.AbortMigration)
		if (err == nil) != test.isCommitted || isCommitted != test.isCommitted || isAborted != test.isAborted {
			t.Errorf("%s: error %v, committed %t, aborted %t; expected committed %t, aborted %t", name, err, isCommitted, isAborted, test.isCommitted, test.isAborted)
		}
	}
}

func TestMoveCompletesAfterCancellationOnceVMHasLeft(t *testing.T) {
	migration, source, destination := startMigration(t, testVM)
	ctx, cancel := context.WithCancel(t.Context())
	handleOperation(destination, api.AttachVM, func(vm api.VM) (api.VM, error) {
		cancel()
		return vm, nil
	})
	if vm, err := migration.Move(ctx); err != nil || vm.Rack != migration.TargetRack || !hasReceived(source, api.CommitMigration) {
		t.Errorf("the VM is %+v with the error %v, expected a committed move", vm, err)
	}
}

func TestPrepareAttachesInactivePortWithNextSequence(t *testing.T) {
	migration, source, destination := startMigration(t, testVM)
	handleOperation(destination, api.AttachVM, func(vm api.VM) (api.VM, error) { return vm, nil })
	handleConstant(source, api.PrepareDeparture, testVM, nil)
	vm, err := migration.Prepare(t.Context(), api.Device{TAP: "tap2"})
	if err != nil || !vm.IsInactive || vm.Rack != migration.TargetRack || vm.Sequence != testVM.Sequence+1 || vm.TAP != "tap2" || vm.Interface != "" {
		t.Errorf("the port is %+v with the error %v, expected an inactive one on tap2 with the sequence %d", vm, err, testVM.Sequence+1)
	}
	if !hasReceived(source, api.PrepareDeparture) {
		t.Error("the source does not know of the migration")
	}
}

func TestFinishKeepsSourceIfDestinationHasFailed(t *testing.T) {
	migration, source, destination := startMigration(t, testVM)
	handleConstant(destination, api.WaitForVM, api.VMStatus{State: api.VMFailed}, nil)
	if _, err := migration.Finish(t.Context()); api.GetErrorCode(err) != api.CodeBadDevice || hasReceived(source, api.DetachVM) {
		t.Errorf("the error is %v, expected %s and no detach", err, api.CodeBadDevice)
	}
}

func TestCancelActivatesSourceIfDestinationDoesNotRespond(t *testing.T) {
	migration, source, destination := startMigration(t, testVM)
	handleConstant(destination, api.DetachVM, api.VM{}, errNoResponse)
	handleConstant(source, api.ActivateVM, testVM, nil)
	if _, err := migration.Cancel(t.Context()); err == nil || !hasReceived(source, api.ActivateVM) {
		t.Errorf("the error is %v, expected that of the destination, and an activation of the source", err)
	}
}

func TestCancelAfterFinishKeepsDestination(t *testing.T) {
	source, destination := startMockNode(t), startMockNode(t)
	handleConstant(source, api.ListVMs, nil, nil)
	finished := testVM
	finished.Rack = 2
	handleConstant(destination, api.ListVMs, []api.VMStatus{{VM: finished, State: api.VMDurable}}, nil)
	migration := Migration{VM: testVM.GetName(), Source: source.client, TargetRack: 2, Destination: destination.client}
	if _, err := migration.Cancel(t.Context()); api.GetErrorCode(err) != api.CodeNotFound || hasReceived(destination, api.DetachVM) {
		t.Errorf("the error is %v, expected %s and no detach", err, api.CodeNotFound)
	}
}
