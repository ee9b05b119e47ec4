package plan

import (
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/topology"
)

const (
	// A move flow runs from moveFlowLead before its move until moveFlowTail after it, which is beyond the deadline.
	moveFlowLead, moveFlowTail = 20 * time.Millisecond, 1100 * time.Millisecond
	moveFlowInterval           = time.Millisecond
	// Sampled moves are at least movesPerSample moves and moveSampleSpacing apart, so at most three flows overlap.
	movesPerSample    = 50
	moveSampleSpacing = 500 * time.Millisecond

	// restartFlowInterval keeps the flows of a site's 125 switches at half of the reference's background traffic.
	restartFlowInterval = 100 * time.Millisecond
)

// RestartFlow is a flow into or out of a rack that hashes to Switch, from the undo of its kill for restartSettleTime.
type RestartFlow struct {
	Flow
	Switch topology.NodeID
}

// addMoveFlows samples moves of VMs that have no other event during their flow. Each flow comes from a third
// rack, from a VM that is not in changed.
func (probes *neighborCache) addMoveFlows(changed map[topology.VMID]fabric.RackID) {
	plan := probes.plan
	skippedCount, earliest := movesPerSample, moveFlowLead
	lastEventAt := map[topology.VMID]time.Duration{}
	for index, event := range plan.Events {
		previousAt, hasPrevious := lastEventAt[event.VM]
		if lastEventAt[event.VM] = event.At; !event.IsMove() {
			continue
		}
		if skippedCount++; skippedCount < movesPerSample || event.At < earliest || int(event.VM) >= len(plan.Topology.VMs) ||
			hasPrevious && event.At-previousAt < moveFlowTail || hasEvent(plan.Events[index+1:], event.VM, event.At+moveFlowTail) {
			continue
		}
		if source, isFound := probes.findThirdRackVM(event, changed); isFound {
			flow := probes.completeFlow(Flow{Fault: NoFault, Start: event.At - moveFlowLead, End: event.At + moveFlowTail, Interval: moveFlowInterval}, source, event.VM)
			flow.DestinationRack = event.To
			plan.MoveFlows = append(plan.MoveFlows, flow)
			skippedCount, earliest = 0, event.At+moveSampleSpacing
		}
	}
}

// hasEvent reports whether events has one of vm before end.
func hasEvent(events []Event, vm topology.VMID, end time.Duration) bool {
	index := slices.IndexFunc(events, func(event Event) bool { return event.VM == vm || event.At >= end })
	return index >= 0 && events[index].At < end
}

func (probes *neighborCache) findThirdRackVM(move Event, changed map[topology.VMID]fabric.RackID) (topology.VMID, bool) {
	layout := probes.plan.Topology
	isUsable := func(id topology.VMID) bool {
		_, isChanged := changed[id]
		return !isChanged && layout.VMs[id].Rack != move.From && layout.VMs[id].Rack != move.To
	}
	if peer, isFound := probes.plan.drawRoutedPeer(probes.routedRandom, move.VM, isUsable); isFound {
		return peer, true
	}
	segment := layout.GetSegment(layout.VMs[move.VM].VNI)
	for range maxDraws {
		if id := segment.FirstVM + topology.VMID(probes.random.IntN(segment.VMCount)); isUsable(id) {
			return id, true
		}
	}
	return 0, false
}

// addRestartFlows adds one flow into and one out of a rack of each restarted switch, between VMs that are not in changed.
func (probes *neighborCache) addRestartFlows(changed map[topology.VMID]fabric.RackID) {
	plan := probes.plan
	isUnchanged := func(id topology.VMID) bool {
		_, isChanged := changed[id]
		return !isChanged
	}
	for index := range plan.Faults {
		fault := &plan.Faults[index]
		if fault.Action != scenario.ActionKill {
			continue
		}
		for _, id := range fault.Nodes {
			probes.addSwitchFlows(fault, id, isUnchanged)
		}
	}
}

// addSwitchFlows uses the first rack of the switch id that has a peer in a rack of other switches. Within one switch,
// a packet takes no hashed next hop.
func (probes *neighborCache) addSwitchFlows(fault *Fault, id topology.NodeID, isUsable func(topology.VMID) bool) {
	layout := probes.plan.Topology
	for _, rackID := range layout.Nodes[id].Racks {
		rack := layout.GetRack(rackID)
		isDisjoint := func(_ topology.VM, other *topology.Rack) bool {
			return !slices.ContainsFunc(other.Switches, func(member topology.NodeID) bool { return slices.Contains(rack.Switches, member) })
		}
		inside, outside, isFound := probes.findPair(topology.Link{Rack: rackID, Switch: id}, isUsable, isDisjoint)
		if !isFound || !isDisjoint(topology.VM{}, layout.GetRack(layout.VMs[outside].Rack)) {
			continue
		}
		for _, pair := range [][2]topology.VMID{{outside, inside}, {inside, outside}} {
			// Random phases spread the packets of many switches over the interval.
			start := fault.End + time.Duration(probes.random.Int64N(int64(restartFlowInterval)))
			flow := probes.completeFlow(Flow{Fault: fault.ID, Start: start, End: fault.End + restartSettleTime, Interval: restartFlowInterval}, pair[0], pair[1])
			probes.steerFlow(&flow, rack, slices.Index(rack.Switches, id))
			probes.plan.RestartFlows = append(probes.plan.RestartFlows, RestartFlow{flow, id})
		}
		return
	}
}
