package agent_test

import (
	"testing"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/internal/agent"
)

func TestStartWithoutRackKeepsItsVMs(t *testing.T) {
	for _, isReloaded := range []bool{false, true} {
		runWithMachine(t, func(machine *testMachine) {
			attached, departed := newVM(1), newVM(2)
			machine.configureVMs(departed)
			machine.restartProcess()
			machine.requireNoError(callAgent(machine, (*agent.Agent).AttachVM, attached))
			machine.requireNoError(callAgent(machine, (*agent.Agent).DetachVM, api.DetachRequest{VMName: departed.GetName()}))
			machine.settings.Racks[0].ID = 11
			machine.restartProcess()
			machine.runFor(0)
			corrected := machine.settings
			corrected.Racks = append(corrected.Racks[:0:0], corrected.Racks[0])
			corrected.Racks[0].ID = 1
			if machine.settings = corrected; isReloaded {
				machine.requireNoError(machine.process.Reconfigure(machine.getNow(), corrected))
			} else {
				machine.restartProcess()
			}
			for range 2 {
				machine.runFor(0)
				machine.expectState(attached, api.VMPending)
				machine.expectState(departed, stateAbsent)
				machine.restartProcess()
			}
		})
	}
}
