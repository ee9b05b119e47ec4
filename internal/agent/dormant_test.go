package agent_test

import (
	"testing"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/internal/agent"
)

// A reload that adds the rack takes it for a new one, unless a device shows otherwise.
func TestStartWithoutRackKeepsItsVMs(t *testing.T) {
	for _, test := range []struct{ isReloaded, hasDevice bool }{{false, false}, {true, true}, {true, false}} {
		runWithMachine(t, func(machine *testMachine) {
			attached, departed, guest := newVM(1), newVM(2), newVM(3)
			guest.TAP = "tap0"
			device := machine.devices.CreateDevice(guest.TAP, func([]byte) {})
			machine.configureVMs(departed)
			machine.restartProcess()
			machine.requireNoError(callAgent(machine, (*agent.Agent).AttachVM, attached))
			machine.requireNoError(callAgent(machine, (*agent.Agent).AttachVM, guest))
			machine.requireNoError(callAgent(machine, (*agent.Agent).DetachVM, api.DetachRequest{VMName: departed.GetName()}))
			machine.settings.Racks[0].ID = 11
			machine.restartProcess()
			if machine.runFor(0); !test.hasDevice {
				device.Delete()
			}
			corrected := machine.settings
			corrected.Racks = append(corrected.Racks[:0:0], corrected.Racks[0])
			corrected.Racks[0].ID = 1
			if machine.settings = corrected; test.isReloaded {
				machine.requireNoError(machine.process.Reconfigure(machine.getNow(), corrected))
			} else {
				machine.restartProcess()
			}
			for range 2 {
				machine.runFor(0)
				if test.isReloaded && !test.hasDevice {
					machine.expectState(attached, stateAbsent)
					machine.expectState(guest, stateAbsent)
					machine.expectState(departed, api.VMPending)
				} else {
					machine.expectState(attached, api.VMPending)
					machine.expectState(departed, stateAbsent)
				}
				machine.restartProcess()
			}
		})
	}
}
