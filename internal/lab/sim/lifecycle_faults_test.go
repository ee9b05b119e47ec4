package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/agent/agenttest"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/lab/faults"
	"bilvane.example/evpn/internal/lab/topology"
)

type modelFault struct {
	endsAt fabric.Instant
	undo   func()
}

func (m *lifecycleModel) undoDueFaults() {
	m.faults = slices.DeleteFunc(m.faults, func(fault modelFault) bool {
		if fault.endsAt <= m.now {
			fault.undo()
		}
		return fault.endsAt <= m.now
	})
}

// injectFault starts a fault of a rack's links, process or switches that lasts from 0.1 to 5 s, or up to 9 s if that
// outlasts a tombstone.
func (m *lifecycleModel) injectFault() {
	target := m.layout.GetRack(modelRacks[m.random.IntN(len(modelRacks))])
	longest := [...]time.Duration{time.Second, 5 * time.Second}[m.random.IntN(2)]
	if m.collectsTombstones && longest > time.Second {
		longest = 9 * time.Second
	}
	duration := m.drawDuration(100*time.Millisecond, longest)
	var switches []topology.Node
	var links []faults.Link
	omitted := m.random.IntN(2 * len(target.Switches))
	for index, id := range target.Switches {
		if index != omitted {
			switches, links = append(switches, m.layout.Nodes[id]), append(links, faults.Link{Rack: target.ID, Switch: m.layout.Nodes[id].RouterID})
		}
	}
	var undo func()
	name := [...]string{"link_down", "link_blackhole", "loss", "pause", "restart", "switch restart"}[m.random.IntN(6)]
	switch isRunning := m.findHost(target.ID) != nil; {
	case name == "link_down":
		undo = m.addCondition(faults.Fault{Kind: faults.LinkDown, Links: links})
	case name == "link_blackhole":
		direction := [...]faults.Direction{faults.BothDirections, faults.ToRack, faults.ToSwitch}[m.random.IntN(3)]
		undo, name = m.addCondition(faults.Fault{Kind: faults.LinkBlackhole, Links: links, Direction: direction}), name+" "+string(direction)
	case name == "loss":
		repair := m.addCondition(faults.Fault{Kind: faults.Impair, Links: links, Impairment: faults.Impairment{Loss: 0.3, Reorder: 0.2}})
		m.lossCount++
		undo = func() {
			m.lossCount--
			repair()
		}
	case name == "pause" && isRunning:
		m.pauseNode(target.Host)
		undo = func() { m.resumeNode(target.Host) }
	case name == "restart" && isRunning:
		undo = m.stopRackProcess(m.getMachine(target.ID), m.random.IntN(2) == 0)
	case name == "switch restart":
		switches = slices.DeleteFunc(switches, func(stopped topology.Node) bool { return m.hosts[stopped.ID].process == nil })
		m.killNodes(switches...)
		undo = func() { m.startNodes(switches...) }
	default:
		return
	}
	m.recordEvent("%s for %v at rack %d of process %d, links %v", name, duration.Round(time.Millisecond), target.ID, target.Host, links)
	m.faults = append(m.faults, modelFault{m.now.Add(duration), undo})
}

// injectMachineFault starts a fault of a rack process's disk, or a reboot of its machine, that lasts from 0.1 to 5 s.
func (m *lifecycleModel) injectMachineFault() {
	machine, duration := m.machines[m.random.IntN(len(m.machines))], m.drawDuration(100*time.Millisecond, 5*time.Second)
	switch fault := agenttest.DiskFault(m.random.IntN(int(agenttest.DiskFaultCount))); {
	case fault == agenttest.Healthy && m.isRunning(machine):
		undo := m.stopRackProcess(machine, true)
		// The number of draws depends on the order of a map, so they have a generator of their own.
		machine.disk.LosePower(rand.New(rand.NewPCG(m.random.Uint64(), 0)))
		for _, port := range m.listMachinePorts(machine) {
			if port.hasFailed, port.output = true, nil; port.vm.prepared == port {
				port.vm.prepared = nil
			}
			port.device.Delete()
		}
		m.recordEvent("reboot for %v at process %d", duration.Round(time.Millisecond), machine.id)
		m.faults = append(m.faults, modelFault{m.now.Add(duration), undo})
	case fault != agenttest.Healthy && machine.fault == agenttest.Healthy:
		m.injectDiskFault(machine, fault, duration)
	}
}

func (m *lifecycleModel) injectDiskFault(machine *modelMachine, fault agenttest.DiskFault, duration time.Duration) {
	// A call is in doubt only if a stall begins between its two writes.
	healthyWriteCount := m.random.IntN(4)
	if fault == agenttest.Frozen || fault == agenttest.StalledSync {
		healthyWriteCount = 0
	}
	machine.disk.SetFault(fault, healthyWriteCount)
	machine.fault = fault
	m.recordEvent("%v disk for %v at process %d", fault, duration.Round(time.Millisecond), machine.id)
	m.faults = append(m.faults, modelFault{m.now.Add(duration), func() {
		machine.disk.SetFault(agenttest.Healthy, 0)
		machine.fault, machine.repairedAt = agenttest.Healthy, m.now
		m.runAgentTasks()
	}})
}

// stopRackProcess returns the function that starts the process again.
func (m *lifecycleModel) stopRackProcess(machine *modelMachine, isKilled bool) (restart func()) {
	if m.runAgentTasks(); isKilled {
		machine.process.Kill()
	} else {
		machine.process.Stop()
	}
	// The store repeats a failed write once a second.
	mayHaveLostChanges := machine.fault != agenttest.Healthy || machine.repairedAt != 0 && m.now.Sub(machine.repairedAt) <= time.Second
	machine.process = nil
	m.killNode(machine.id)
	return func() {
		m.startNode(machine.id)
		m.startAgent(machine)
		m.members[machine.id].workload.AnnounceAll(m.now)
		m.checkRestoredPorts(machine)
		// The store may lack an activation by RARP, which the guest's next frame repeats.
		for _, port := range m.listMachinePorts(machine) {
			if mayHaveLostChanges && port == port.vm.current && !port.vm.isSilent {
				port.output = append(port.output, packet.AppendUDP(nil, &packet.UDP{SourceMAC: port.vm.MAC, DestinationMAC: m.neighbors[0].MAC}))
			}
		}
	}
}
