package agent_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/agent"
	"bilvane.example/evpn/internal/config"
)

// setRacks configures a copy of template with each of ids. Only its own ID has its VMs.
func (machine *testMachine) setRacks(template config.Rack, ids ...fabric.RackID) {
	machine.settings.Racks = nil
	for _, id := range ids {
		current := template
		if current.ID = id; id != template.ID {
			current.VMs = nil
		}
		machine.settings.Racks = append(machine.settings.Racks, current)
	}
}

func (machine *testMachine) retireRack(id fabric.RackID) {
	retired := machine.settings.RetiredRacks
	machine.settings.RetiredRacks = append(slices.Clone(retired), config.RetiredRack{ID: id, Time: time.Unix(int64(1000-len(retired)), 0)})
}

func (machine *testMachine) applySettings(isReloaded bool) {
	machine.t.Helper()
	if isReloaded {
		machine.requireNoError(machine.process.Reconfigure(machine.getNow(), machine.settings))
	} else {
		machine.restartProcess()
	}
	machine.runFor(0)
}

// attachTwoVMs starts the process with one VM without a device, and one with.
func (machine *testMachine) attachTwoVMs() []api.VM {
	vms := []api.VM{newVM(1), newVM(2)}
	vms[1].TAP = "tap0"
	machine.devices.CreateDevice(vms[1].TAP, func([]byte) {})
	machine.restartProcess()
	for _, vm := range vms {
		machine.requireNoError(callAgent(machine, (*agent.Agent).AttachVM, vm))
	}
	return vms
}

// expectLastingState expects state of each of vms, also after a restart.
func (machine *testMachine) expectLastingState(state api.VMState, vms ...api.VM) {
	machine.t.Helper()
	for range 2 {
		for _, vm := range vms {
			machine.expectState(vm, state)
		}
		machine.applySettings(false)
	}
}

func (machine *testMachine) expectError(err error, expected string) {
	machine.t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		machine.t.Errorf("error %v, expected %q", err, expected)
	}
}

func TestStartWithoutRackKeepsItsVMs(t *testing.T) {
	for _, corrected := range [][]fabric.RackID{{1}, {11, 1}} {
		runWithMachine(t, func(machine *testMachine) {
			vms, template := machine.attachTwoVMs(), machine.settings.Racks[0]
			machine.setRacks(template, 11)
			machine.retireRack(2)
			const expected = "racks lacks rack 1, of which the VM store has 2 attached VMs"
			machine.expectError(machine.process.CheckRestartSettings(machine.settings), expected)
			machine.expectError(machine.tryRestart(), expected)
			machine.setRacks(template, corrected...)
			machine.applySettings(false)
			machine.expectLastingState(api.VMPending, vms...)
		})
	}
}

func TestStartWithoutRackKeepsDepartedVMAway(t *testing.T) {
	for _, isReloaded := range []bool{false, true} {
		runWithMachine(t, func(machine *testMachine) {
			departed := newVM(1)
			machine.configureVMs(departed)
			machine.restartProcess()
			machine.requireNoError(callAgent(machine, (*agent.Agent).DetachVM, api.DetachRequest{VMName: departed.GetName()}))
			template := machine.settings.Racks[0]
			machine.setRacks(template, 11)
			machine.applySettings(false)
			machine.setRacks(template, 1)
			machine.applySettings(isReloaded)
			machine.expectLastingState(stateAbsent, departed)
		})
	}
}

func TestReusedRackIDRestoresNoVM(t *testing.T) {
	for _, test := range []struct {
		// between is nil if no start lacks the ID.
		between, reused         []fabric.RackID
		isReloaded, isForgotten bool
	}{
		{nil, []fabric.RackID{1}, false, false},
		{[]fabric.RackID{11}, []fabric.RackID{1}, false, false},
		{[]fabric.RackID{11}, []fabric.RackID{1}, true, true},
		{[]fabric.RackID{11}, []fabric.RackID{11, 1}, false, true},
		{[]fabric.RackID{11}, []fabric.RackID{11, 1}, true, false},
	} {
		runWithMachine(t, func(machine *testMachine) {
			vms, template := machine.attachTwoVMs(), machine.settings.Racks[0]
			// The second retirement has an earlier time.
			for range 2 {
				if machine.retireRack(1); test.between != nil {
					machine.setRacks(template, test.between...)
					machine.applySettings(false)
				}
				retired := machine.settings.RetiredRacks
				if machine.setRacks(template, test.reused...); test.isForgotten {
					machine.settings.RetiredRacks = nil
				}
				machine.applySettings(test.isReloaded)
				machine.expectLastingState(stateAbsent, vms...)
				for _, vm := range vms {
					machine.requireNoError(callAgent(machine, (*agent.Agent).AttachVM, vm))
				}
				machine.settings.RetiredRacks = retired
				machine.expectLastingState(api.VMPending, vms...)
			}
		})
	}
}

func TestReloadRefusesRetirementOfRunningRack(t *testing.T) {
	runWithMachine(t, func(machine *testMachine) {
		vms := machine.attachTwoVMs()
		machine.retireRack(1)
		machine.expectError(machine.process.Reconfigure(machine.getNow(), machine.settings), "rack 1 is in retired_racks, and still has VMs")
		for _, vm := range vms {
			machine.expectState(vm, api.VMPending)
			machine.requireNoError(callAgent(machine, (*agent.Agent).DetachVM, api.DetachRequest{VMName: vm.GetName()}))
		}
		machine.applySettings(true)
		machine.requireNoError(callAgent(machine, (*agent.Agent).AttachVM, vms[0]))
		machine.expectLastingState(api.VMPending, vms[0])
	})
}
