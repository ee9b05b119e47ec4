package client

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

var testVM = api.VM{Rack: 1, VNI: 100, MAC: 0x02_00_00_00_00_01, Interface: "vm1", IsManaged: true, Sequence: 7}

func TestOnlyAnAnsweredCallHasAnErrorCode(t *testing.T) {
	node := startMockNode(t)
	handleConstant(node, api.AttachVM, api.VM{}, api.Errorf(api.CodeConflict, "the name is in use"))
	handleConstant(node, api.DetachVM, api.VM{}, errNoResponse)
	if _, err := node.client.AttachVM(t.Context(), testVM); !IsRefusal(err) || api.GetErrorCode(err) != api.CodeConflict || err.Error() != "the name is in use" {
		t.Errorf("a refused call returns %v, expected a refusal with the node's code and text", err)
	}
	if _, err := node.client.GetLinks(t.Context()); !errors.Is(err, ErrUnsupported) {
		t.Errorf("an unknown operation returns %v, expected ErrUnsupported", err)
	}
	if _, err := node.client.DetachVM(t.Context(), api.DetachRequest{}); err == nil || IsRefusal(err) || isDialError(err) || api.GetErrorCode(err) != "" {
		t.Errorf("a call without a response returns %v, expected an error without a code", err)
	}
	path := filepath.Join(t.TempDir(), "missing.sock")
	if _, err := NewUnix(path).GetStatus(t.Context()); !isDialError(err) || api.GetErrorCode(err) != "" || !strings.Contains(err.Error(), path) {
		t.Errorf("a call of a missing socket returns %v, expected a dial error with its path", err)
	}
}

func TestCallOfPausedNodeEndsWithCauseOfContext(t *testing.T) {
	node, expected := startMockNode(t), errors.New("the orchestrator stops")
	ctx, cancel := context.WithCancelCause(t.Context())
	handleOperation(node, api.GetStatus, func(api.Empty) (api.Status, error) {
		cancel(expected)
		<-t.Context().Done()
		return api.Status{}, nil
	})
	if _, err := node.client.GetStatus(ctx); !errors.Is(err, expected) {
		t.Errorf("the error is %v, expected %v", err, expected)
	}
}

func TestWaitUntilDurableOutlastsOneWaitCall(t *testing.T) {
	for _, test := range []struct {
		last         api.VMState
		expectedCode api.ErrorCode
	}{{api.VMDurable, ""}, {api.VMRefused, api.CodeNotAdmitted}, {api.VMFailed, api.CodeBadDevice}} {
		node, statuses := startMockNode(t), []api.VMStatus{{State: api.VMPending}, {State: api.VMDurable, NextDevice: &api.Device{Interface: "vm2"}}, {State: test.last}}
		var callCount atomic.Int32
		handleOperation(node, api.WaitForVM, func(api.WaitRequest) (api.VMStatus, error) { return statuses[callCount.Add(1)-1], nil })
		status, err := node.client.WaitUntilDurable(t.Context(), testVM.GetName())
		if status.State != test.last || status.NextDevice != nil || api.GetErrorCode(err) != test.expectedCode || (err == nil) != (test.expectedCode == "") {
			t.Errorf("the status is %+v with the error %v, expected %s with the code %q", status, err, test.last, test.expectedCode)
		}
	}
}

func TestFindVMNeedsWholeName(t *testing.T) {
	node := startMockNode(t)
	handleConstant(node, api.ListVMs, []api.VMStatus{{VM: testVM}}, nil)
	if found, err := node.client.FindVM(t.Context(), api.VMName{Rack: testVM.Rack, VNI: testVM.VNI}); found != nil || err != nil {
		t.Errorf("a name without a MAC finds %v with the error %v, expected nothing", found, err)
	}
}

func TestListAddressesFollowsPagesAndEndsWithError(t *testing.T) {
	node := startMockNode(t)
	handleOperation(node, api.ListAddressPage, func(request api.PageRequest) (page api.AddressPage, _ error) {
		if request.VNI == 2 && request.After.MAC != 0 {
			return page, api.Errorf(api.CodeNotReady, "not ready")
		}
		for mac := request.After.MAC + 1; mac <= 5 && len(page.Addresses) < request.Limit; mac++ {
			page.Addresses = append(page.Addresses, fabric.Address{Key: fabric.Key{VNI: request.VNI, MAC: mac}})
		}
		if last := page.Addresses[len(page.Addresses)-1]; last.MAC < 5 {
			page.Next = last.Key
		}
		return page, nil
	})
	// The MAC of an error is zero.
	for vni, expected := range map[fabric.VNI][]fabric.MAC{1: {1, 2, 3, 4, 5}, 2: {1, 2, 0}} {
		var macs []fabric.MAC
		for record, err := range node.client.ListAddresses(t.Context(), api.AddressFilter{VNI: vni, Limit: 2}) {
			if macs = append(macs, record.MAC); (api.GetErrorCode(err) == api.CodeNotReady) != (record.MAC == 0) {
				t.Errorf("VNI %d yields %v with the error %v", vni, record, err)
			}
		}
		if !slices.Equal(macs, expected) {
			t.Errorf("VNI %d has the MACs %v, expected %v", vni, macs, expected)
		}
	}
}
