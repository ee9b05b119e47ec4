package plan

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/topology"
)

const (
	probeInterval = 5 * time.Millisecond
	// A fault is probed from probeLead before its injection until probeTail after its undo.
	probeLead        = 200 * time.Millisecond
	probeTail        = 1200 * time.Millisecond
	restartProbeTail = 3 * time.Second
	// A fault that lasts longer than maxProbedFault is probed for longFaultProbe after its
	// injection, and again around its undo.
	maxProbedFault = 10 * time.Second
	longFaultProbe = 5 * time.Second
	// pinMargin is how long the VMs of a flow stay in place after its end.
	pinMargin = time.Second

	// The unicast flows of all overlapping faults share a budget of one flow per switchesPerFlow.
	minFlowBudget, maxFlowBudget, switchesPerFlow = 12, 48, 8
	// broadcastCopyBudget bounds the racks that the broadcast flows of one fault reach together,
	// except that its first flow is always sent.
	broadcastCopyBudget = 16
	maxBroadcastFlows   = 2
	// maxPeerScan bounds the search for a VM's peer in its tenant segment.
	maxPeerScan = 256

	// finalCopyBudget bounds the racks that the final flows of one tenant segment reach together, except that its first flow is always sent.
	// They start at one instant, and mostly from one switch.
	finalCopyBudget   = 1024
	finalFlowCount    = 32
	finalFlowTime     = 100 * time.Millisecond
	finalFlowInterval = 50 * time.Millisecond
	finalDrainTime    = 200 * time.Millisecond
)

// window is one span of time during which a fault is probed.
type window struct {
	fault      int
	start, end time.Duration
}

// prober chooses the probe flows.
type neighborCache struct {
	plan                 *Plan
	resolver             *Resolver
	random, routedRandom *rand.Rand
	pinned               map[topology.VMID]bool
	// evacuatedAt holds the start of the first evacuation of each rack.
	evacuatedAt map[fabric.RackID]time.Duration
	lastFlowID  FlowID
}

func newProber(plan *Plan, resolver *Resolver) *neighborCache {
	probes := &neighborCache{
		plan: plan, resolver: resolver, random: newRandom(plan.Topology.Scenario, probeStream), routedRandom: newRandom(plan.Topology.Scenario, routedProbeStream),
		pinned: map[topology.VMID]bool{}, evacuatedAt: map[fabric.RackID]time.Duration{},
	}
	for _, fault := range slices.Backward(plan.Faults) {
		if fault.Action == scenario.ActionEvacuate {
			for _, rack := range fault.Racks {
				probes.evacuatedAt[rack] = fault.Start
			}
		}
	}
	return probes
}

func (probes *neighborCache) listWindows() []window {
	var windows []window
	for index := range probes.plan.Faults {
		fault := &probes.plan.Faults[index]
		start, end := max(0, fault.Start-probeLead), fault.End+probeTail
		if fault.Action == scenario.ActionKill {
			end = fault.End + restartProbeTail
		}
		switch {
		case fault.Action.IsLoad():
		case fault.End-fault.Start > maxProbedFault:
			windows = append(windows, window{index, start, fault.Start + longFaultProbe}, window{index, fault.End - probeLead, end})
		default:
			windows = append(windows, window{index, start, end})
		}
	}
	slices.SortStableFunc(windows, func(a, b window) int { return cmp.Compare(a.start, b.start) })
	return windows
}

func (probes *neighborCache) addFaultFlows() {
	windows := probes.listWindows()
	budget := min(max(len(probes.plan.Topology.Switches)/switchesPerFlow, minFlowBudget), maxFlowBudget)
	var active []Fault
	var open []window
	nextFault := 0
	for index, current := range windows {
		fault := &probes.plan.Faults[current.fault]
		for ; nextFault < fault.ID; nextFault++ {
			active = append(active, probes.plan.Faults[nextFault])
		}
		active = slices.DeleteFunc(active, func(other Fault) bool { return other.End <= current.start })
		open = slices.DeleteFunc(open, func(other window) bool { return other.end <= current.start })
		// A window gets at least two flows, so beyond this many windows are sampled.
		if len(open) >= budget/2 {
			continue
		}
		open = append(open, current)
		peak := measureOverlap(open, windows[index+1:], current.end, budget/2)
		probes.addWindowFlows(current, active, budget/peak)
	}
}

// measureOverlap returns the most windows that are open at once before end, up to limit.
func measureOverlap(open, later []window, end time.Duration, limit int) int {
	peak, open := len(open), slices.Clone(open)
	for _, next := range later {
		if next.start >= end || peak >= limit {
			break
		}
		open = append(slices.DeleteFunc(open, func(other window) bool { return other.end <= next.start }), next)
		peak = max(peak, len(open))
	}
	return peak
}

// listAffectedLinks returns the links that fault touches: for a reflector, those of its first clients.
func (probes *neighborCache) listAffectedLinks(fault *Fault) []topology.Link {
	layout := probes.plan.Topology
	if len(fault.Links) > 0 {
		return slices.Clone(fault.Links)
	}
	switches := slices.DeleteFunc(slices.Clone(fault.Nodes), func(id topology.NodeID) bool {
		return layout.Nodes[id].Role != scenario.RoleSwitch
	})
	if len(switches) == 0 {
		for index := range layout.Switches {
			if node := &layout.Switches[index]; slices.Contains(fault.Nodes, node.Reflectors[0]) {
				switches = append(switches, node.ID)
			}
		}
	}
	return append(probes.resolver.listSwitchLinks(switches), probes.resolver.listRackLinks(fault.Racks)...)
}

// addWindowFlows probes a sample of the affected links with at most flowCount unicast flows.
func (probes *neighborCache) addWindowFlows(current window, active []Fault, flowCount int) {
	layout := probes.plan.Topology
	links := probes.listAffectedLinks(&probes.plan.Faults[current.fault])
	probes.random.Shuffle(len(links), func(i, j int) { links[i], links[j] = links[j], links[i] })
	isUsable := func(id topology.VMID) bool {
		evacuatedAt, isEvacuated := probes.evacuatedAt[layout.VMs[id].Rack]
		// Half of the VMs stay free for the load to move.
		return (!isEvacuated || evacuatedAt > current.end+pinMargin) && (probes.pinned[id] || len(probes.pinned) < max(2, len(layout.VMs)/2))
	}
	template := Flow{Fault: current.fault, Start: current.start, End: current.end, Interval: probeInterval}
	var probedRacks []fabric.RackID
	broadcastCount, copyCount := 0, 0
	for _, link := range links[:min(len(links), maxDraws)] {
		if flowCount < 2 {
			break
		}
		if slices.Contains(probedRacks, link.Rack) {
			continue
		}
		probedRacks = append(probedRacks, link.Rack)
		flowCount -= probes.addUnicastFlows(template, link, flowCount/2, isUsable)
		inside, outside, isFound := probes.findPair(link, isUsable, func(inside topology.VM, _ *topology.Rack) bool {
			return probes.resolver.electForwarder(link.Rack, inside.VNI, active) == link.Switch
		})
		if !isFound {
			continue
		}
		copyCount += min(layout.GetSegment(layout.VMs[inside].VNI).VMCount, len(layout.Racks))
		if broadcastCount++; broadcastCount == 1 || broadcastCount <= maxBroadcastFlows && copyCount <= broadcastCopyBudget {
			broadcast := template
			broadcast.IsBroadcast = true
			probes.addFlow(broadcast, outside, inside)
		}
	}
}

// addUnicastFlows adds at most maxPairs flows into link's rack and as many out of it, alternately
// with another site and with its own. The first two pairs use link, and one more uses each other link
// of the rack. It returns the number of flows.
func (probes *neighborCache) addUnicastFlows(template Flow, link topology.Link, maxPairs int, isUsable func(topology.VMID) bool) int {
	rack := probes.plan.Topology.GetRack(link.Rack)
	flowCount := 0
	for index := range min(maxPairs, len(rack.Switches)+1) {
		inside, outside, isFound := probes.findPair(link, isUsable, func(_ topology.VM, other *topology.Rack) bool {
			return (other.Site == rack.Site) == (index%2 == 1)
		})
		if !isFound {
			break
		}
		outside = probes.routePair(link, inside, outside, isUsable)
		position := (slices.Index(rack.Switches, link.Switch) + max(0, index-1)) % len(rack.Switches)
		probes.steerFlow(probes.addFlow(template, outside, inside), rack, position)
		probes.steerFlow(probes.addFlow(template, inside, outside), rack, position)
		flowCount += 2
	}
	return flowCount
}

// findPair returns a usable VM of link's rack and one of the same tenant segment in another rack,
// from the smallest tenant segment that has such a pair. It prefers a pair that isPreferred accepts,
// and then one whose other rack is not attached to link's switch.
func (probes *neighborCache) findPair(link topology.Link, isUsable func(topology.VMID) bool,
	isPreferred func(inside topology.VM, other *topology.Rack) bool,
) (inside, outside topology.VMID, isFound bool) {
	const preferredScore, independentScore = 2, 1
	layout := probes.plan.Topology
	bestScore, lastVNI, segmentCount := -1, fabric.VNI(0), 0
	for _, id := range slices.Backward(probes.resolver.rackVMs[link.Rack]) {
		vm := layout.VMs[id]
		if vm.VNI == lastVNI || !isUsable(id) {
			continue
		}
		if lastVNI, segmentCount = vm.VNI, segmentCount+1; segmentCount > maxDraws && bestScore >= 0 {
			break
		}
		segment := layout.GetSegment(vm.VNI)
		for offset := range min(segment.VMCount, maxPeerScan) {
			peer := segment.FirstVM + topology.VMID(offset)
			other := layout.GetRack(layout.VMs[peer].Rack)
			if other.ID == link.Rack || !isUsable(peer) {
				continue
			}
			score := 0
			if isPreferred(vm, other) {
				score += preferredScore
			}
			if !slices.Contains(other.Switches, link.Switch) {
				score += independentScore
			}
			if score == preferredScore+independentScore {
				return id, peer, true
			}
			if score > bestScore {
				inside, outside, bestScore = id, peer, score
			}
		}
	}
	return inside, outside, bestScore >= 0
}

// addFlow completes flow and pins its VMs.
func (probes *neighborCache) addFlow(flow Flow, source, destination topology.VMID) *Flow {
	probes.pinned[source], probes.pinned[destination] = true, true
	probes.plan.Flows = append(probes.plan.Flows, probes.completeFlow(flow, source, destination))
	return &probes.plan.Flows[len(probes.plan.Flows)-1]
}

// completeFlow gives flow the next ID, its VMs and a source port.
func (probes *neighborCache) completeFlow(flow Flow, source, destination topology.VMID) Flow {
	vms := probes.plan.Topology.VMs
	probes.lastFlowID++
	flow.ID = probes.lastFlowID
	flow.VNI, flow.Source, flow.Destination = vms[source].VNI, source, destination
	flow.SourceRack, flow.DestinationRack = vms[source].Rack, vms[destination].Rack
	flow.SourcePort = firstSourcePort + uint16(probes.random.IntN(firstSourcePort))
	return flow
}

// steerFlow changes the source port of flow until it hashes to the link of rack at position, by the
// rendezvous hashing with which a rack picks a link and a switch picks an attachment.
func (probes *neighborCache) steerFlow(flow *Flow, rack *topology.Rack, position int) {
	nodes := probes.plan.Topology.Nodes
	udp := probes.plan.AddressUDP(flow.Source, flow.Destination, 0, DestinationPort)
	if udp.DestinationMAC == vrf.GatewayMAC && rack.ID == flow.DestinationRack {
		// The ingress hashes the frame that it has routed.
		udp.SourceMAC, udp.DestinationMAC = vrf.GatewayMAC, flow.Destination.MAC()
	}
	for frame := []byte(nil); ; flow.SourcePort = (flow.SourcePort + 1) | firstSourcePort {
		udp.SourcePort = flow.SourcePort
		frame = packet.AppendUDP(frame[:0], &udp)
		hash := packet.HashFlow(frame)
		if slices.MaxFunc(rack.Switches, func(a, b topology.NodeID) int {
			return cmp.Compare(packet.Mix(hash^uint64(nodes[a].RouterID)), packet.Mix(hash^uint64(nodes[b].RouterID)))
		}) == rack.Switches[position] {
			return
		}
	}
}

// addFinalFlows broadcasts into a sample of the racks once the fabric has settled, between VMs
// that are not in changed.
func (probes *neighborCache) addFinalFlows(changed map[topology.VMID]fabric.RackID) {
	plan := probes.plan
	template := Flow{Fault: NoFault, IsBroadcast: true, Start: plan.SettledAt, End: plan.SettledAt + finalFlowTime, Interval: finalFlowInterval}
	plan.End = template.End + plan.Topology.Scenario.Topology.GetLongestRTT() + finalDrainTime
	isUnchanged := func(id topology.VMID) bool {
		_, isChanged := changed[id]
		return !isChanged
	}
	layout, copyCounts := plan.Topology, map[fabric.VNI]int{}
	for _, rack := range drawSample(probes.random, probes.resolver.matchRacks(&scenario.Target{}, nil), finalFlowCount) {
		link := topology.Link{Rack: rack, Switch: topology.NoNode}
		inside, outside, isFound := probes.findPair(link, isUnchanged, func(topology.VM, *topology.Rack) bool { return true })
		if !isFound {
			continue
		}
		vni := layout.VMs[inside].VNI
		if copyCount := min(layout.GetSegment(vni).VMCount, len(layout.Racks)); copyCounts[vni] == 0 || copyCounts[vni]+copyCount <= finalCopyBudget {
			copyCounts[vni] += copyCount
			probes.addFlow(template, outside, inside)
		}
	}
}
