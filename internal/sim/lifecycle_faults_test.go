package sim

import (
	"cmp"
	"slices"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/lab/conditions"
	"bilvane.example/evpn/internal/lab/topology"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/rack"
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
	var links []conditions.Link
	omitted := m.random.IntN(2 * len(target.Switches))
	for index, id := range target.Switches {
		if index != omitted {
			switches, links = append(switches, m.layout.Nodes[id]), append(links, conditions.Link{Rack: target.ID, Switch: m.layout.Nodes[id].RouterID})
		}
	}
	var undo func()
	name := [...]string{"link_down", "link_blackhole", "loss", "pause", "restart", "switch restart"}[m.random.IntN(6)]
	switch isRunning := m.findHost(target.ID) != nil; {
	case name == "link_down":
		undo = m.addCondition(conditions.Fault{Kind: conditions.LinkDown, Links: links})
	case name == "link_blackhole":
		direction := [...]conditions.Direction{conditions.BothDirections, conditions.ToRack, conditions.ToSwitch}[m.random.IntN(3)]
		undo, name = m.addCondition(conditions.Fault{Kind: conditions.LinkBlackhole, Links: links, Direction: direction}), name+" "+string(direction)
	case name == "loss":
		repair := m.addCondition(conditions.Fault{Kind: conditions.Impair, Links: links, Impairment: conditions.Impairment{Loss: 0.3, Reorder: 0.2}})
		m.lossCount++
		undo = func() {
			m.lossCount--
			repair()
		}
	case name == "pause" && isRunning:
		m.pauseNode(target.Host)
		undo = func() { m.resumeNode(target.Host) }
	case name == "restart" && isRunning:
		undo = m.stopRackProcess(target.Host)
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

// stopRackProcess returns the function that starts the process again, with what the daemon saves.
func (m *lifecycleModel) stopRackProcess(id topology.NodeID) (restart func()) {
	var ports []*modelPort
	var saved, deletions []rack.VMStatus
	for _, vm := range slices.Concat(m.vms, m.neighbors) {
		for _, port := range m.listPorts(vm) {
			if m.layout.GetRack(port.rack).Host == id {
				ports, saved = append(ports, port), append(saved, m.getStatus(port))
			}
		}
	}
	for _, deleted := range slices.Backward(m.deletions) {
		isLater := func(other rack.VMStatus) bool { return other.Rack == deleted.Rack && other.VM == deleted.VM }
		if m.members[id].workload.IsDeletionPending(deleted.Rack, getKey(deleted.VM)) && !slices.ContainsFunc(deletions, isLater) {
			deletions = append(deletions, deleted)
		}
	}
	m.killNode(id)
	return func() {
		m.startNode(id)
		host := m.members[id].workload.Host
		restore := func(status *rack.VMStatus, state node.VMState, port rack.Port) {
			arrival := rack.Arrival{VM: status.VM, Sequence: status.Sequence, Revision: status.Revision, State: state, Port: port, IsRestored: true}
			m.requireNoError(host.AddVM(m.now, status.Rack, arrival))
		}
		for _, deleted := range deletions {
			restore(&deleted, "", nil)
			m.requireNoError(host.DeleteVM(m.now, deleted.Rack, getKey(deleted.VM)))
		}
		for index, port := range ports {
			if restore(&saved[index], cmp.Or(port.stateBeforeFailure, saved[index].State), port); port.stateBeforeFailure != "" {
				host.FailVM(port.rack, getKey(port.vm.VM))
			}
		}
		host.AnnounceAll(m.now)
	}
}
