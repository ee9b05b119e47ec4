package agent_test

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/agent"
	"bilvane.example/evpn/internal/agent/agenttest"
	"bilvane.example/evpn/internal/agent/vmstore"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/rack"
	"bilvane.example/evpn/internal/rack/racktest"
)

const stateAbsent api.VMState = ""

// testMachine runs the agent of rack 1, whose switch does not answer.
type testMachine struct {
	t        *testing.T
	settings config.RackHost

	disk    *agenttest.Disk
	devices agenttest.Devices
	host    *rack.Host
	process *agenttest.Process
	// createdAt is the time of racktest.Start.
	createdAt time.Time
}

func newMachine(t *testing.T) *testMachine {
	machine := &testMachine{t: t, disk: &agenttest.Disk{}, createdAt: time.Now()}
	machine.settings.Racks = []config.Rack{{ID: 1, Switches: []config.Peer{{RouterID: 1, Address: fabric.Endpoint{IP: 1, Port: 1800}}}}}
	machine.settings.Listen = fabric.Endpoint{IP: 2, Port: 1900}
	machine.settings.ApplyDefaults()
	return machine
}

// runWithMachine calls test in a bubble, with a machine whose process has not started.
func runWithMachine(t *testing.T, test func(machine *testMachine)) {
	synctest.Test(t, func(t *testing.T) {
		machine := newMachine(t)
		defer machine.disk.SetFault(agenttest.Healthy, 0)
		defer machine.killProcess()
		test(machine)
	})
}

func (machine *testMachine) getNow() fabric.Instant {
	return racktest.Start.Add(time.Since(machine.createdAt))
}

func (machine *testMachine) requireNoError(err error) {
	machine.t.Helper()
	if err != nil {
		machine.t.Fatal(err)
	}
}

func (machine *testMachine) killProcess() {
	if machine.process != nil {
		machine.process.Kill()
		machine.process = nil
	}
}

func (machine *testMachine) restartProcess() {
	machine.t.Helper()
	machine.requireNoError(machine.tryRestart())
}

func (machine *testMachine) tryRestart() error {
	machine.killProcess()
	environment := racktest.NewHarness(machine.t, machine.settings).GetEnvironment()
	environment.Now, environment.WallClock = machine.getNow(), racktest.WallClock.Add(time.Since(machine.createdAt))
	machine.host = rack.New(machine.settings, environment)
	process, err := agenttest.StartProcess(agent.Options{
		Host: machine.host, Settings: machine.settings, GetNow: machine.getNow, Devices: &machine.devices, Logger: slog.New(slog.DiscardHandler),
	}, machine.disk)
	if err == nil {
		machine.process = process
	}
	return err
}

func (machine *testMachine) runFor(duration time.Duration) {
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		machine.process.RunTasks(machine.getNow())
	}
	machine.process.RunTasks(machine.getNow())
}

func callAgent[Request, Response any](machine *testMachine, method func(*agent.Agent, context.Context, Request) (Response, error), request Request) error {
	result := make(chan error, 1)
	go func() {
		_, err := method(machine.process.Agent, context.Background(), request)
		result <- err
	}()
	for machine.runFor(0); len(result) == 0; {
		machine.runFor(time.Nanosecond)
	}
	return <-result
}

func newVM(index int) api.VM {
	return api.VM{Rack: 1, VNI: 100, MAC: 2<<40 | fabric.MAC(index), IP: fabric.IPv4(0xc0a80000 + index), IsManaged: true}
}

func (machine *testMachine) configureVMs(vms ...api.VM) {
	machine.settings.Racks[0].VMs = nil
	for _, vm := range vms {
		machine.settings.Racks[0].VMs = append(machine.settings.Racks[0].VMs, config.VM{VNI: vm.VNI, MAC: vm.MAC, IP: vm.IP, IsManaged: vm.IsManaged})
	}
}

func (machine *testMachine) expectState(vm api.VM, expected api.VMState) rack.VMStatus {
	machine.t.Helper()
	status, _ := machine.host.GetVM(vm.Rack, vm.GetName().GetKey())
	if status.State != expected {
		machine.t.Fatalf("the state of %v is %q, expected %q", vm.MAC, status.State, expected)
	}
	return status
}

func TestPowerLossKeepsEachConfirmedCall(t *testing.T) {
	runWithMachine(t, func(machine *testMachine) {
		kept, deleted, guest := newVM(1), newVM(2), newVM(3)
		guest.TAP = "tap0"
		device := machine.devices.CreateDevice(guest.TAP, func([]byte) {})
		machine.restartProcess()
		for _, vm := range []api.VM{kept, deleted, guest} {
			machine.requireNoError(callAgent(machine, (*agent.Agent).AttachVM, vm))
		}
		before := machine.expectState(kept, api.VMPending)
		machine.requireNoError(callAgent(machine, (*agent.Agent).DetachVM, api.DetachRequest{VMName: deleted.GetName()}))
		machine.killProcess()
		machine.disk.LosePower(rand.New(rand.NewPCG(1, 1)))
		device.Delete()
		machine.restartProcess()
		machine.expectState(deleted, stateAbsent)
		machine.expectState(guest, api.VMFailed)
		if after := machine.expectState(kept, api.VMPending); after.Sequence != before.Sequence || !machine.host.IsDeletionPending(1, deleted.GetName().GetKey()) {
			t.Errorf("the sequence number is %d, expected %d and the withdrawal of %v", after.Sequence, before.Sequence, deleted.MAC)
		}
	})
}

func TestCallOnFaultyDiskChangesNothing(t *testing.T) {
	for fault := agenttest.ReadOnly; fault < agenttest.DiskFaultCount; fault++ {
		t.Run(fault.String(), func(t *testing.T) {
			runWithMachine(t, func(machine *testMachine) {
				active, inactive, added := newVM(1), newVM(2), newVM(3)
				inactive.IsInactive, added.TAP = true, "tap0"
				machine.devices.CreateDevice(added.TAP, func([]byte) {})
				machine.restartProcess()
				machine.requireNoError(errors.Join(callAgent(machine, (*agent.Agent).AttachVM, active), callAgent(machine, (*agent.Agent).AttachVM, inactive)))
				machine.disk.SetFault(fault, 0)
				startedAt := time.Now()
				for name, err := range map[string]error{
					"detach":   callAgent(machine, (*agent.Agent).DetachVM, api.DetachRequest{VMName: active.GetName()}),
					"activate": callAgent(machine, (*agent.Agent).ActivateVM, inactive.GetName()),
					"attach":   callAgent(machine, (*agent.Agent).AttachVM, added),
				} {
					if err == nil || time.Since(startedAt) > vmstore.Timeout+time.Second {
						t.Errorf("%s returned %v within %v, expected an error within one timeout", name, err, time.Since(startedAt))
					}
				}
				for range 2 {
					machine.expectState(active, api.VMPending)
					machine.expectState(inactive, api.VMInactive)
					machine.expectState(added, stateAbsent)
					machine.restartProcess()
				}
				machine.disk.SetFault(agenttest.Healthy, 0)
				machine.runFor(time.Second)
				machine.requireNoError(callAgent(machine, (*agent.Agent).AttachVM, added))
			})
		})
	}
}

func TestStalledDiskDelaysNoGuestAndNoDeviceCheck(t *testing.T) {
	runWithMachine(t, func(machine *testMachine) {
		arriving, crashing := newVM(1), newVM(2)
		arriving.TAP, arriving.IsInactive, crashing.TAP = "tap1", true, "tap2"
		device := machine.devices.CreateDevice(arriving.TAP, func([]byte) {})
		machine.devices.CreateDevice(crashing.TAP, func([]byte) {})
		machine.restartProcess()
		machine.requireNoError(errors.Join(callAgent(machine, (*agent.Agent).AttachVM, arriving), callAgent(machine, (*agent.Agent).AttachVM, crashing)))
		machine.disk.SetFault(agenttest.Frozen, 0)
		device.SendFrame(machine.getNow(), packet.AppendRARP(nil, arriving.MAC))
		machine.runFor(300 * time.Millisecond)
		machine.expectState(arriving, api.VMPending)
		// Only the periodic check notices a replacement.
		machine.devices.CreateDevice(crashing.TAP, func([]byte) {})
		machine.runFor(vmstore.Timeout + time.Second)
		machine.expectState(crashing, api.VMFailed)
		machine.disk.SetFault(agenttest.Healthy, 0)
		machine.runFor(time.Second)
		machine.restartProcess()
		machine.expectState(arriving, api.VMPending)
	})
}

func TestExitOnStalledDiskTakesOneTimeout(t *testing.T) {
	runWithMachine(t, func(machine *testMachine) {
		arriving := newVM(1)
		arriving.TAP, arriving.IsInactive = "tap1", true
		device := machine.devices.CreateDevice(arriving.TAP, func([]byte) {})
		machine.restartProcess()
		machine.requireNoError(callAgent(machine, (*agent.Agent).AttachVM, arriving))
		machine.disk.SetFault(agenttest.Frozen, 0)
		device.SendFrame(machine.getNow(), packet.AppendRARP(nil, arriving.MAC))
		machine.runFor(0)
		startedAt := time.Now()
		machine.process.Stop()
		if machine.process = nil; time.Since(startedAt) > vmstore.Timeout {
			t.Errorf("the exit took %v, expected at most %v", time.Since(startedAt), vmstore.Timeout)
		}
	})
}

func TestEntryOfVMsIsImportedWhenItAppears(t *testing.T) {
	runWithMachine(t, func(machine *testMachine) {
		staying, leaving, later := newVM(1), newVM(2), newVM(3)
		restartWith := func(vms ...api.VM) {
			machine.runFor(time.Second)
			machine.configureVMs(vms...)
			machine.restartProcess()
		}
		machine.configureVMs(staying, leaving)
		machine.restartProcess()
		first := machine.expectState(staying, api.VMPending)
		// A crash right after the start keeps the location epoch.
		machine.killProcess()
		time.Sleep(time.Second)
		machine.restartProcess()
		machine.requireNoError(callAgent(machine, (*agent.Agent).DetachVM, api.DetachRequest{VMName: leaving.GetName(), IsMigration: true}))
		restartWith(staying, leaving, later)
		machine.expectState(leaving, stateAbsent)
		machine.expectState(later, api.VMPending)
		if sequence := machine.expectState(staying, api.VMPending).Sequence; sequence != first.Sequence {
			t.Errorf("the sequence number is %d, expected %d", sequence, first.Sequence)
		}
		restartWith()
		machine.expectState(staying, stateAbsent)
		restartWith(staying, leaving)
		machine.expectState(leaving, api.VMPending)
		if sequence := machine.expectState(staying, api.VMPending).Sequence; sequence <= first.Sequence {
			t.Errorf("the sequence number of the new location epoch is %d, expected one above %d", sequence, first.Sequence)
		}
	})
}

func TestRenamingIsRefusedOnlyWhileTheStoreIsNeeded(t *testing.T) {
	runWithMachine(t, func(machine *testMachine) {
		expectRefusal := func(change func(*config.RackHost), isExpected bool) {
			t.Helper()
			next := machine.settings
			change(&next)
			err := callAgent(machine, func(running *agent.Agent, _ context.Context, next config.RackHost) (any, error) {
				return nil, running.CheckSuccessor(machine.settings, next)
			}, next)
			if (err != nil) != isExpected {
				t.Errorf("CheckSuccessor returned %v, expected a refusal: %t", err, isExpected)
			}
		}
		rename := func(next *config.RackHost) { next.Admin, next.DataDir = filepath.Join("run", "new"), "new" }
		configured, attached := newVM(1), newVM(2)
		machine.configureVMs(configured)
		machine.restartProcess()
		expectRefusal(rename, false)
		machine.requireNoError(callAgent(machine, (*agent.Agent).AttachVM, attached))
		expectRefusal(rename, true)
		expectRefusal(func(next *config.RackHost) { next.Admin = "new" }, false)
		expectRefusal(func(next *config.RackHost) { next.DataDir = "new" }, false)
		machine.requireNoError(callAgent(machine, (*agent.Agent).DetachVM, api.DetachRequest{VMName: attached.GetName(), IsMigration: true}))
		expectRefusal(rename, false)
		machine.requireNoError(callAgent(machine, (*agent.Agent).DetachVM, api.DetachRequest{VMName: configured.GetName(), IsMigration: true}))
		expectRefusal(rename, true)
		expectRefusal(func(next *config.RackHost) { rename(next); next.Racks = []config.Rack{{ID: 1}} }, false)
		machine.requireNoError(callAgent(machine, (*agent.Agent).AttachVM, attached))
		machine.requireNoError(callAgent(machine, (*agent.Agent).DetachVM, api.DetachRequest{VMName: attached.GetName()}))
		expectRefusal(func(next *config.RackHost) { rename(next); next.Racks = []config.Rack{{ID: 1}} }, true)
	})
}

func TestRestartKeepsWhetherGuestHasArrived(t *testing.T) {
	runWithMachine(t, func(machine *testMachine) {
		guest := newVM(1)
		guest.TAP, guest.IsManaged = "tap1", false
		device := machine.devices.CreateDevice(guest.TAP, func([]byte) {})
		machine.restartProcess()
		machine.requireNoError(callAgent(machine, (*agent.Agent).AttachVM, guest))
		for _, expected := range []bool{false, true} {
			if expected {
				device.SendFrame(machine.getNow(), packet.AppendUDP(nil, &packet.UDP{SourceMAC: guest.MAC, DestinationMAC: newVM(2).MAC}))
			}
			for range 2 {
				machine.runFor(100 * time.Millisecond)
				machine.restartProcess()
				if status := machine.expectState(guest, api.VMPending); status.HasSeenGuest != expected {
					t.Errorf("HasSeenGuest is %t after a restart, expected %t", status.HasSeenGuest, expected)
				}
			}
		}
	})
}
