package agent_test

import (
	"testing"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/internal/agent"
)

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
				machine.expectState(attached, api.VMPending)
				machine.expectState(departed, stateAbsent)
				machine.restartProcess()
			}
		})
	}
}

func TestReusedRackIDRestoresNoVM(t *testing.T) {
	for _, isReloaded := range []bool{false, true} {
		runWithMachine(t, func(machine *testMachine) {
			attached, guest := newVM(1), newVM(2)
			guest.TAP = "tap0"
			machine.devices.CreateDevice(guest.TAP, func([]byte) {})
			machine.restartProcess()
			machine.requireNoError(callAgent(machine, (*agent.Agent).AttachVM, attached))
			machine.requireNoError(callAgent(machine, (*agent.Agent).AttachVM, guest))
			reused := machine.settings.Racks[0]
			machine.settings.Racks[0].ID = 11
			machine.restartProcess()
			machine.runFor(0)
			if machine.settings.Racks = append(machine.settings.Racks[:1:1], reused); isReloaded {
				machine.requireNoError(machine.process.Reconfigure(machine.getNow(), machine.settings))
			} else {
				machine.restartProcess()
			}
			for range 2 {
				machine.runFor(0)
				machine.expectState(attached, stateAbsent)
				machine.expectState(guest, stateAbsent)
				machine.restartProcess()
			}
			machine.requireNoError(callAgent(machine, (*agent.Agent).AttachVM, guest))
			machine.restartProcess()
			machine.runFor(0)
			machine.expectState(guest, api.VMPending)
		})
	}
}
