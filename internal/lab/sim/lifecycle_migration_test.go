package sim

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/agent"
	"bilvane.example/evpn/internal/agent/agenttest"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/config"
)

// This model kills the caller of each kind of migration after a random number of its calls, while the disks of both ends fail.

var migrationSeedCount = flag.Int("migration-seeds", 60, "number of seeds of TestInterruptedMigrationModel, from -lifecycle-seed")

// interruptedMigration is one migration of a VM from rackA.
type interruptedMigration struct {
	*lifecycleModel
	vm     api.VM
	target fabric.RackID
	// remainingCallCount is the number of calls until the caller is killed. It does not get the result of the last one.
	remainingCallCount int
	// guestDevice is the device on which the guest runs, or nil.
	guestDevice *agenttest.Device
	output      [][]byte
	// nextGuestFrameAt is the time of the guest's next periodic frame.
	nextGuestFrameAt fabric.Instant
}

// runGuest runs the model, in which the guest answers probes and sends a frame each second.
func (m *interruptedMigration) runGuest(duration time.Duration) {
	for end := m.now.Add(duration); m.now < end; m.runModel(modelPollInterval) {
		if m.now >= m.nextGuestFrameAt {
			m.nextGuestFrameAt = m.now.Add(time.Second)
			m.output = append(m.output, packet.AppendUDP(nil, &packet.UDP{SourceMAC: m.vm.MAC, DestinationMAC: m.neighbors[0].MAC}))
		}
		for _, frame := range m.output {
			m.wakeRackHost(rackA)
			if m.wakeRackHost(m.target); m.guestDevice != nil {
				m.guestDevice.SendFrame(m.now, frame)
			}
		}
		m.output = nil
	}
}

func (m *interruptedMigration) createDevice(name string) (device *agenttest.Device) {
	device = m.devices.CreateDevice(name, func(frame []byte) {
		if arp, _ := packet.DecodeARP(frame); device == m.guestDevice && arp.Operation == packet.ARPRequest && arp.TargetIP == m.vm.IP {
			m.output = append(m.output, packet.AppendARPReply(nil, &arp, m.vm.MAC))
		}
	})
	return device
}

// callRack returns once the agent has answered.
func callRack[Request, Response any](
	m *interruptedMigration, id fabric.RackID, method func(*agent.Agent, context.Context, Request) (Response, error), request Request,
) (response Response, err error) {
	done, running := make(chan struct{}), m.getMachine(id).process.Agent
	go func() {
		defer close(done)
		response, err = method(running, context.Background(), request)
	}()
	for deadline := m.now.Add(2 * modelCallDeadline); ; m.runGuest(modelPollInterval) {
		m.runAgentTasks()
		select {
		case <-done:
			m.recordEvent("rack %d has answered %T %+v with %v", id, request, request, err)
			return response, err
		default:
		}
		if m.now > deadline {
			m.failMigration("a call has not returned")
		}
	}
}

func (m *interruptedMigration) failMigration(format string, arguments ...any) {
	for _, event := range m.events {
		m.tb.Log(event)
	}
	m.tb.Fatalf(format, arguments...)
}

// isCallerAlive precedes each call. It may start a fault of either disk, or restart a process.
func (m *interruptedMigration) isCallerAlive() bool {
	machine := m.getMachine([...]fabric.RackID{rackA, m.target}[m.random.IntN(2)])
	switch draw := m.random.IntN(8); {
	case draw < 2 && machine.fault == agenttest.Healthy:
		m.injectDiskFault(machine, agenttest.DiskFault(1+m.random.IntN(int(agenttest.DiskFaultCount)-1)), m.drawDuration(100*time.Millisecond, 5*time.Second))
	case draw == 2:
		m.recordEvent("restart of process %d", machine.id)
		m.stopRackProcess(machine, true)()
	}
	m.runGuest(m.drawDuration(0, [...]time.Duration{20 * time.Millisecond, 300 * time.Millisecond, 2 * time.Second}[m.random.IntN(3)]))
	m.remainingCallCount--
	return m.remainingCallCount >= 0
}

// moveDevice has the calls of client.Migration.Move.
func (m *interruptedMigration) moveDevice() {
	request := api.DepartureRequest{VMName: m.vm.GetName(), TargetRack: m.target}
	if !m.isCallerAlive() {
		return
	}
	offer, err := callRack(m, rackA, (*agent.Agent).BeginMigration, request)
	if err != nil || !m.isCallerAlive() {
		return
	}
	_, err = callRack(m, m.target, (*agent.Agent).AttachVM, offer)
	if request.IsRefused = err != nil; !m.isCallerAlive() {
		return
	}
	if request.IsRefused {
		_, _ = callRack(m, rackA, (*agent.Agent).AbortMigration, request)
	} else {
		_, _ = callRack(m, rackA, (*agent.Agent).CommitMigration, request)
	}
}

// migrateLive has the calls of client.Migration.Prepare, Pause and Finish. The hypervisor moves the guest also without the caller.
func (m *interruptedMigration) migrateLive() {
	name, device := m.vm.GetName(), m.createDevice("destination")
	var err error
	if !m.isCallerAlive() {
		return
	}
	if m.target == rackA {
		_, err = callRack(m, rackA, func(running *agent.Agent, ctx context.Context, request api.DeviceRequest) (api.VM, error) {
			return running.Local.PrepareDevice(ctx, request)
		}, api.DeviceRequest{VMName: name, Device: api.Device{TAP: "destination"}})
	} else {
		inactive := m.vm
		inactive.Rack, inactive.TAP, inactive.IsInactive = m.target, "destination", true
		if _, err = callRack(m, m.target, (*agent.Agent).AttachVM, inactive); err == nil && m.isCallerAlive() {
			_, err = callRack(m, rackA, (*agent.Agent).PrepareDeparture, api.DepartureRequest{VMName: name, TargetRack: m.target})
		}
	}
	if err != nil || !m.isCallerAlive() {
		return
	}
	_, _ = callRack(m, rackA, (*agent.Agent).PauseVM, name)
	m.recordEvent("the guest moves")
	m.guestDevice, m.output = device, [][]byte{packet.AppendRARP(nil, m.vm.MAC)}
	if m.runGuest(modelPollInterval); m.isCallerAlive() && m.target != rackA {
		name.Rack = m.target
		if status, err := callRack(m, m.target, (*agent.Agent).WaitForVM, api.WaitRequest{VMName: name, TimeoutSeconds: 2}); err == nil && status.State == api.VMDurable && m.isCallerAlive() {
			_, _ = callRack(m, rackA, (*agent.Agent).DetachVM, api.DetachRequest{VMName: m.vm.GetName(), IsMigration: true})
		}
	}
}

// deleteEverywhere reports whether both racks have confirmed a detach.
func (m *interruptedMigration) deleteEverywhere() (isConfirmed bool) {
	racks := []fabric.RackID{rackA, m.target}
	if isConfirmed = true; m.random.IntN(2) == 0 {
		slices.Reverse(racks)
	}
	for _, id := range racks {
		_, err := callRack(m, id, (*agent.Agent).DetachVM, api.DetachRequest{VMName: api.VMName{Rack: id}, PortName: m.vm.PortName, IsMissingOK: true})
		isConfirmed = isConfirmed && err == nil
	}
	return isConfirmed
}

func (m *interruptedMigration) listActiveRacks() (racks []fabric.RackID) {
	for _, id := range slices.Compact([]fabric.RackID{rackA, m.target}) {
		if status, _ := m.findHost(id).GetVM(id, m.vm.GetName().GetKey()); status.State.IsActive() {
			racks = append(racks, id)
		}
	}
	return racks
}

func (m *interruptedMigration) runUntilRepaired(duration time.Duration) {
	for len(m.faults) > 0 {
		m.runGuest(modelPollInterval)
	}
	m.runGuest(duration)
}

func (m *interruptedMigration) runMigration() {
	// The kinds are a move without a device, two moves with one, a live migration, and one within the rack.
	kind := m.random.IntN(5)
	m.vm = api.VM{Rack: rackA, VNI: modelVNIs[0], MAC: 0x0200_0000_7777, IP: 0x0a07_0707, PortName: "guest", IsManaged: kind == 0 || m.random.IntN(2) == 0}
	if m.target, m.remainingCallCount = rackC, m.random.IntN(6); kind == 4 {
		m.target = rackA
	}
	if kind > 0 {
		m.vm.TAP, m.guestDevice = "source", m.createDevice("source")
	}
	_, err := callRack(m, rackA, (*agent.Agent).AttachVM, m.vm)
	m.requireNoError(err)
	if m.runGuest(m.drawDuration(200*time.Millisecond, time.Second)); kind < 3 {
		m.moveDevice()
	} else {
		m.migrateLive()
	}
	m.recordEvent("the caller has ended")
	isDeleted := m.random.IntN(3) == 0
	if m.runGuest(m.drawDuration(0, 3*time.Second)); isDeleted && !m.deleteEverywhere() {
		if m.runUntilRepaired(2 * time.Second); !m.deleteEverywhere() {
			m.failMigration("a detach has failed on a healthy disk")
		}
	}
	m.runUntilRepaired(convergenceDeadline)
	racks, location := m.listActiveRacks(), m.getLocation()
	switch {
	case isDeleted && (len(racks) > 0 || m.vm.IsManaged && location != fabric.NoRack):
		m.failMigration("the deleted VM is active in racks %v, and its address is in rack %d", racks, location)
	case !isDeleted && (len(racks) != 1 || location != racks[0] || m.guestDevice != nil && !m.guestDevice.IsWatched()):
		m.failMigration("the VM is active in racks %v, and its address is in rack %d; expected one rack, which has the guest's device", racks, location)
	}
}

// getLocation returns the rack of the VM's address at the first reflector.
func (m *interruptedMigration) getLocation() fabric.RackID {
	record, _ := m.findRecord(m.layout.Reflectors[0], &modelVM{VM: config.VM{VNI: m.vm.VNI, MAC: m.vm.MAC}})
	return record.Location()
}

func TestInterruptedMigrationModel(t *testing.T) {
	t.Parallel()
	for seed := *firstLifecycleSeed; seed < *firstLifecycleSeed+*migrationSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				(&interruptedMigration{lifecycleModel: startLifecycleModel(t, seed)}).runMigration()
			})
		})
	}
}
