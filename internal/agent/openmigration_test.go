package agent_test

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/internal/agent"
	"bilvane.example/evpn/internal/agent/vmstore"
	"bilvane.example/evpn/internal/sys/tap"
)

func TestSourceWithoutSwitchNoticesTakenDevice(t *testing.T) {
	for busyDuration, expected := range map[time.Duration]bool{3 * time.Second: false, 6 * time.Second: true} {
		runWithMachine(t, func(machine *testMachine) {
			guest := machine.attachTwoVMs()[1]
			machine.requireNoError(callAgent(machine, (*agent.Agent).BeginMigration, api.DepartureRequest{VMName: guest.GetName(), TargetRack: 2}))
			location := tap.Location{Name: guest.TAP}
			description, err := machine.devices.Inspect(location)
			machine.requireNoError(err)
			for _, duration := range []time.Duration{busyDuration, 0} {
				// The second call shows that the source has not kept the device.
				device, err := machine.devices.Open(location, description.Identity)
				machine.requireNoError(err)
				machine.runFor(duration)
				device.Close()
				machine.runFor(5 * time.Second)
			}
			machine.expectState(guest, stateAbsent)
			machine.killProcess()
			contents, err := vmstore.Read(machine.disk.Open())
			machine.requireNoError(err)
			if isTaken := bytes.Contains(bytes.Join(slices.Collect(maps.Values(contents.Records)), nil), []byte("device_taken")); isTaken != expected {
				t.Errorf("after a device was busy for %v, device_taken is %v", busyDuration, isTaken)
			}
		})
	}
}
