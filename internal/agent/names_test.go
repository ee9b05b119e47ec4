package agent_test

import (
	"testing"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/internal/agent"
)

func TestPortNameIsUniqueAndOutlastsRestart(t *testing.T) {
	runWithMachine(t, func(machine *testMachine) {
		expectCode := func(step string, err error, expected api.ErrorCode) {
			t.Helper()
			if code := api.GetErrorCode(err); code != expected || expected == "" && err != nil {
				t.Fatalf("%s: the error is %v with code %q, expected code %q", step, err, code, expected)
			}
		}
		attach := func(vm api.VM) error { return callAgent(machine, (*agent.Agent).AttachVM, vm) }
		detach := func(request api.DetachRequest) error { return callAgent(machine, (*agent.Agent).DetachVM, request) }
		first, second := newVM(1), newVM(2)
		first.PortName, second.PortName = "web", "web"
		byName := api.DetachRequest{VMName: api.VMName{Rack: 1}, PortName: "web"}

		machine.restartProcess()
		expectCode("attach", attach(first), "")
		machine.restartProcess()
		expectCode("repeated attach", attach(first), "")
		expectCode("attach with a used name", attach(second), api.CodeConflict)
		expectCode("attach with another name", attach(newVM(1)), api.CodeConflict)
		expectCode("detach with another MAC", detach(api.DetachRequest{VMName: second.GetName(), PortName: "web"}), api.CodeNotFound)
		expectCode("detach in another rack", detach(api.DetachRequest{VMName: api.VMName{Rack: 2}, PortName: "web", IsMissingOK: true}), api.CodeUnknownRack)
		machine.expectState(first, api.VMPending)
		expectCode("detach", detach(byName), "")
		machine.expectState(first, stateAbsent)
		expectCode("repeated detach", detach(byName), api.CodeNotFound)
		byName.IsMissingOK = true
		expectCode("repeated detach with missing_ok", detach(byName), "")
		expectCode("attach with a released name", attach(second), "")
	})
}
