package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/agent"
	"bilvane.example/evpn/internal/agent/agenttest"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/lab/topology"
	"bilvane.example/evpn/internal/rack"
)

// The lifecycle model plays an orchestrator and its guests against real VM agents, stores, racks, switches and
// reflectors. This file has the calls, lifecycle_agents_test.go the agents, lifecycle_faults_test.go the faults, and
// lifecycle_checks_test.go the requirements.

var (
	firstLifecycleSeed = flag.Int("lifecycle-seed", 1, "first seed of TestLifecycleModel")
	lifecycleSeedCount = flag.Int("lifecycle-seeds", 12, "number of seeds of TestLifecycleModel")
)

const (
	modelPollInterval = 5 * time.Millisecond
	// minModelLocationEpoch is above the 100 ms for which a rack assumes that a guest stays.
	minModelLocationEpoch = 150 * time.Millisecond
)

var (
	modelRacks = []fabric.RackID{rackA, rackB, rackC, rackD}
	// The tenant segments use the same MACs and IPs.
	modelVNIs = []fabric.VNI{77, 78}
)

// modelVM is the ground truth of one VM.
type modelVM struct {
	config.VM
	// A silent guest sends nothing, so only the orchestrator's numbers order its location epochs.
	isSilent bool
	// sequence is the last number that the orchestrator has used. It counts by 1.
	sequence fabric.Sequence
	ports    map[fabric.RackID]*modelPort
	// current is the port of the running guest, and prepared the destination of its migration. Either may be nil.
	current, prepared *modelPort
	movedAt           fabric.Instant
	// locationEpochs has the rack of each location epoch, and fabric.NoRack for each deletion.
	locationEpochs []fabric.RackID
	// locationEpochIndexes has the earliest location epoch that explains what each switch and reflector has held.
	locationEpochIndexes map[topology.NodeID]int
}

// modelPort is one attachment of a VM.
type modelPort struct {
	vm     *modelVM
	rack   fabric.RackID
	device *agenttest.Device
	output [][]byte
	// payloads holds what the port has received from checkDelivery.
	payloads  []string
	hasFailed bool
	// disagreesSince is when the port became durable without its address, or zero.
	disagreesSince fabric.Instant
}

func (port *modelPort) getName() api.VMName {
	return api.VMName{Rack: port.rack, VNI: port.vm.VNI, MAC: port.vm.MAC}
}

// isUsable is false once the port is detached or its device has failed.
func (port *modelPort) isUsable() bool { return port.vm.ports[port.rack] == port && !port.hasFailed }

func (port *modelPort) receiveFrame(frame []byte) {
	vm := port.vm
	if _, payload, isFound := strings.Cut(string(frame), payloadPrefix); isFound {
		port.payloads = append(port.payloads, payload)
	}
	if arp, _ := packet.DecodeARP(frame); port == vm.current && !vm.isSilent && arp.Operation == packet.ARPRequest && arp.TargetIP == vm.IP {
		port.output = append(port.output, packet.AppendARPReply(nil, &arp, vm.MAC))
	}
}

type lifecycleModel struct {
	*script
	random  *rand.Rand
	routers []topology.Node
	vms     []*modelVM
	// neighbors stay in their rack, and send to the VMs.
	neighbors []*modelVM
	machines  []*modelMachine
	// devices is visible to every process, so that a migration can pass a device on.
	devices agenttest.Devices
	// observeEffect is that of the running callAgent, or nil.
	observeEffect func()
	faults        []modelFault
	// lossCount counts the faults that lose datagrams at random.
	lossCount int
	// collectsTombstones means that a returning rack can outlast the memory of a later location epoch.
	collectsTombstones bool
	events             []string
}

func startLifecycleModel(t *testing.T, seed int) *lifecycleModel {
	m := &lifecycleModel{random: rand.New(rand.NewPCG(uint64(seed), 1))}
	timers := [...]string{"", ", address_timeout: 2s", ", address_timeout: 2s, tombstone_retention: 2s"}[seed%3]
	m.collectsTombstones = strings.Contains(timers, "retention")
	m.script = startScenarioScript(t, fmt.Appendf(nil, `{seed: %d, topology: {sites: 2, reflectors_per_site: 1, switches: 8, racks: 4, links_per_rack: [2, 2],
		segments: 1, vms: 4, site_rtt: 10ms, segment_hold_down: 1s%s}}`, seed, timers))
	m.routers = m.listRouters()
	m.startMachines()
	for _, vni := range modelVNIs {
		for index := range 3 {
			vm := &modelVM{VM: newVM(vni, index, index > 0), isSilent: index == 2}
			// Some orchestrators count on from the time, or from the highest number.
			vm.sequence = [...]fabric.Sequence{0, 0, fabric.Sequence(getWallClock(m.now)), 1 << 62}[m.random.IntN(4)]
			m.vms = append(m.vms, vm)
		}
	}
	// The switches of the other tenant segment leave it, and join it again.
	for index := range modelRacks {
		m.neighbors = append(m.neighbors, &modelVM{VM: newVM(modelVNIs[0], 10+index, true)})
	}
	for _, vm := range slices.Concat(m.vms, m.neighbors) {
		vm.ports, vm.locationEpochIndexes = map[fabric.RackID]*modelPort{}, map[topology.NodeID]int{}
	}
	for index, neighbor := range m.neighbors {
		m.attachPort(neighbor, modelRacks[index], false)
	}
	return m
}

func (m *lifecycleModel) recordEvent(format string, arguments ...any) {
	m.events = append(m.events, fmt.Sprintf("%9.3f s  ", m.now.Sub(m.record.StartedAt).Seconds())+fmt.Sprintf(format, arguments...))
}

func (m *lifecycleModel) drawDuration(shortest, longest time.Duration) time.Duration {
	return shortest + time.Duration(m.random.Int64N(int64(longest-shortest)))
}

// findHost returns nil while the process of the rack is stopped or paused.
func (m *lifecycleModel) findHost(id fabric.RackID) *rack.Host {
	hostID := m.layout.GetRack(id).Host
	if state := &m.hosts[hostID]; state.process == nil || state.pauseCount > 0 {
		return nil
	}
	return m.members[hostID].workload.Host
}

func (m *lifecycleModel) getStatus(port *modelPort) rack.VMStatus {
	status, err := m.members[m.layout.GetRack(port.rack).Host].workload.GetVM(port.rack, getKey(port.vm.VM))
	m.requireNoError(err)
	return status
}

func (m *lifecycleModel) listPorts(vm *modelVM) (ports []*modelPort) {
	for _, id := range modelRacks {
		if port := vm.ports[id]; port != nil {
			ports = append(ports, port)
		}
	}
	return ports
}

// attachPort replaces any port of vm in the rack. The guest runs there as soon as the agent has the device, unless isInactive is set.
func (m *lifecycleModel) attachPort(vm *modelVM, id fabric.RackID, isInactive bool) {
	if previous := vm.ports[id]; previous != nil && !m.detachPort(previous, true) {
		return
	}
	port := &modelPort{vm: vm, rack: id}
	request := api.VM{Rack: id, VNI: vm.VNI, MAC: vm.MAC, IP: vm.IP, IsManaged: vm.IsManaged, IsInactive: isInactive, TAP: fmt.Sprint(port.getName())}
	if port.device = m.devices.CreateDevice(request.TAP, port.receiveFrame); vm.IsManaged {
		vm.sequence++
		request.Sequence = vm.sequence
	}
	m.recordEvent("%v: attach in rack %d, sequence %d, inactive %t", getKey(vm.VM), id, request.Sequence, isInactive)
	callAgent(m, port, (*agent.Agent).AttachVM, request, func() {
		if vm.ports[id] == port || !port.device.IsWatched() {
			return
		}
		if vm.ports[id] = port; isInactive {
			vm.prepared = port
		} else {
			m.runGuest(port)
		}
	})
}

func (m *lifecycleModel) detachPort(port *modelPort, isMigration bool) (hasSucceeded bool) {
	vm := port.vm
	m.recordEvent("%v: detach the %s port in rack %d, migration %t", getKey(vm.VM), m.getStatus(port).State, port.rack, isMigration)
	return callAgent(m, port, (*agent.Agent).DetachVM, api.DetachRequest{VMName: port.getName(), IsMigration: isMigration}, func() {
		if _, err := m.findHost(port.rack).GetVM(port.rack, getKey(vm.VM)); err == nil || vm.ports[port.rack] != port {
			return
		}
		if delete(vm.ports, port.rack); vm.prepared == port {
			vm.prepared = nil
		}
		if vm.current == port && !isMigration {
			vm.current, vm.locationEpochs = nil, append(vm.locationEpochs, fabric.NoRack)
		}
	})
}

// runGuest moves the guest to port, where it announces itself.
func (m *lifecycleModel) runGuest(port *modelPort) {
	vm := port.vm
	m.recordEvent("%v: runs in rack %d", getKey(vm.VM), port.rack)
	if vm.current != nil {
		vm.current.output = nil
	}
	if vm.current, vm.movedAt, vm.locationEpochs = port, m.now, append(vm.locationEpochs, port.rack); !vm.isSilent {
		m.sendFrame(port, packet.AppendRARP(nil, vm.MAC))
	}
}

func (m *lifecycleModel) sendFrame(port *modelPort, frame []byte) {
	m.wakeRackHost(port.rack)
	port.device.SendFrame(m.now, frame)
	m.runAgentTasks()
}

func (m *lifecycleModel) activatePort(port *modelPort) {
	if port.vm.isSilent || m.random.IntN(2) == 0 {
		m.recordEvent("%v: activate the %s port in rack %d", getKey(port.vm.VM), m.getStatus(port).State, port.rack)
		if !callAgent(m, port, (*agent.Agent).ActivateVM, port.getName(), func() {}) {
			return
		}
	}
	if port.vm.prepared == port {
		port.vm.prepared = nil
	}
	m.runGuest(port)
}

// restartGuest attaches a guest again that a reboot or a failed call has left without a port.
func (m *lifecycleModel) restartGuest(vm *modelVM) {
	if port := vm.current; port != nil && !port.isUsable() && m.findHost(port.rack) != nil {
		if vm.prepared == nil || m.findHost(vm.prepared.rack) != nil && m.detachPort(vm.prepared, false) {
			m.attachPort(vm, port.rack, false)
		}
	}
}

// makeRandomCall does nothing if the call that it draws does not apply.
func (m *lifecycleModel) makeRandomCall() {
	vm, id := m.vms[m.random.IntN(len(m.vms))], modelRacks[m.random.IntN(len(modelRacks))]
	port, call := vm.ports[id], m.random.IntN(10)
	if m.findHost(id) == nil || m.now.Sub(vm.movedAt) < minModelLocationEpoch {
		return
	}
	isAbandoned := port != nil && port != vm.current
	switch {
	case vm.current != nil && !vm.current.isUsable() && m.findHost(vm.current.rack) != nil:
		m.restartGuest(vm)
	case vm.prepared != nil && port == vm.prepared && call < 8:
		m.activatePort(port)
	case isAbandoned && call < 3:
		m.detachPort(port, false)
	case isAbandoned && call < 5 && port != vm.prepared && !port.hasFailed:
		m.recordEvent("%v: the device of the %s port in rack %d fails", getKey(vm.VM), m.getStatus(port).State, id)
		m.wakeRackHost(id)
		port.hasFailed = true
		port.device.Delete()
	case vm.prepared != nil:
	case isAbandoned && call < 8 && m.getStatus(port).State == api.VMSuperseded && m.isAcknowledged(vm):
		m.activatePort(port)
	case port != nil && port == vm.current && call < 2:
		m.deleteVM(vm)
	case port != nil && port == vm.current && call < 4:
		m.recordEvent("%v: repeat the activation in rack %d", getKey(vm.VM), id)
		callAgent(m, port, (*agent.Agent).ActivateVM, port.getName(), func() {})
	case call%3 == 0 && vm.current != nil && port != vm.current:
		m.attachPort(vm, id, true)
	default:
		if source := vm.current; source != nil && m.findHost(source.rack) != nil && m.random.IntN(3) == 0 {
			m.detachPort(source, true)
		}
		m.attachPort(vm, id, false)
	}
}

// isAcknowledged reports whether the orchestrator has seen the VM's last location epoch durable. A superseded port has no
// number from the orchestrator, so its activation can outrank only a location epoch that the fabric knows.
func (m *lifecycleModel) isAcknowledged(vm *modelVM) bool {
	return vm.current != nil && vm.current.isUsable() && m.findHost(vm.current.rack) != nil && m.getStatus(vm.current).State == api.VMDurable
}

func (m *lifecycleModel) deleteVM(vm *modelVM) {
	ports := m.listPorts(vm)
	if slices.ContainsFunc(ports, func(port *modelPort) bool { return m.findHost(port.rack) == nil }) {
		return
	}
	for _, port := range ports {
		if port != vm.current && !m.detachPort(port, false) {
			return
		}
	}
	m.detachPort(vm.current, false)
}

// runModel passes the guests' frames, ends the faults that are due, and checks what must always hold.
func (m *lifecycleModel) runModel(duration time.Duration) {
	for end := m.now.Add(duration); m.now < end; m.advanceClocks() {
		m.undoDueFaults()
		for _, vm := range slices.Concat(m.vms, m.neighbors) {
			if port := vm.current; port != nil && len(port.output) > 0 && m.findHost(port.rack) != nil {
				output := port.output
				port.output = nil
				for _, frame := range output {
					m.sendFrame(port, frame)
				}
			}
			m.checkOrder(vm)
			m.checkDurablePorts(vm)
		}
	}
}

func TestLifecycleModel(t *testing.T) {
	t.Parallel()
	for seed := *firstLifecycleSeed; seed < *firstLifecycleSeed+*lifecycleSeedCount; seed++ {
		runLifecycleSeed(t, seed)
	}
}

// Each of these seeds has restarted a rack process after an activation that its disk had stored only in part.
func TestLifecycleModelWithSavedSeeds(t *testing.T) {
	t.Parallel()
	for _, seed := range []int{7305073, 7305439} {
		runLifecycleSeed(t, seed)
	}
}

func runLifecycleSeed(t *testing.T, seed int) {
	t.Run(fmt.Sprint(seed), func(t *testing.T) {
		t.Parallel()
		synctest.Test(t, func(t *testing.T) { startLifecycleModel(t, seed).runRounds() })
	})
}

func (m *lifecycleModel) runRounds() {
	for range 3 {
		for range 60 {
			if m.makeRandomCall(); m.random.IntN(12) == 0 {
				m.injectFault()
			}
			if m.random.IntN(30) == 0 {
				m.injectMachineFault()
			}
			m.runModel(m.drawDuration(0, 200*time.Millisecond))
		}
		for len(m.faults) > 0 {
			m.runModel(modelPollInterval)
		}
		for _, vm := range slices.Concat(m.vms, m.neighbors) {
			m.restartGuest(vm)
		}
		m.runModel(convergenceDeadline)
		for _, vm := range slices.Concat(m.vms, m.neighbors) {
			m.checkConvergence(vm)
		}
		m.checkDelivery()
	}
}
