package plan

import (
	"math/rand/v2"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/topology"
)

// Resolver turns the targets of a scenario's faults into nodes, links and racks.
type Resolver struct {
	layout *topology.Topology
	random *rand.Rand
	// rackVMs[id] lists the initial VMs of a rack in ascending order, so by falling segment size.
	rackVMs [][]topology.VMID
}

// NewResolver returns a Resolver that draws from random.
func NewResolver(layout *topology.Topology, random *rand.Rand) *Resolver {
	counts := make([]int, len(layout.Racks)+1)
	for _, vm := range layout.VMs {
		counts[vm.Rack]++
	}
	rackVMs, storage := make([][]topology.VMID, len(counts)), make([]topology.VMID, len(layout.VMs))
	for rack, count := range counts {
		rackVMs[rack], storage = storage[:0:count], storage[count:]
	}
	for id, vm := range layout.VMs {
		rackVMs[vm.Rack] = append(rackVMs[vm.Rack], topology.VMID(id))
	}
	return &Resolver{layout: layout, random: random, rackVMs: rackVMs}
}

// ResolveFault draws the targets of source while the faults in active apply. It reports false if
// nothing matches, or if every drawn node is already killed. It leaves ID, Start and End zero.
func (resolver *Resolver) ResolveFault(source scenario.Fault, active []Fault) (Fault, bool) {
	fault := Fault{Fault: source}
	target := &source.Target
	switch target.Role {
	case scenario.RoleLink:
		fault.Links = drawSample(resolver.random, resolver.matchLinks(target, active), target.Count)
	case scenario.RoleRack:
		fault.Racks = drawSample(resolver.random, resolver.matchRacks(target, target.Index), target.Count)
		if !source.Action.IsLoad() && source.Action != scenario.ActionClockSkew && source.Action != scenario.ActionPoison {
			fault.Links = resolver.listRackLinks(fault.Racks)
		}
	default:
		fault.Nodes = slices.DeleteFunc(resolver.drawNodes(target, active), func(id topology.NodeID) bool {
			return slices.ContainsFunc(active, func(other Fault) bool {
				return other.Action == scenario.ActionKill && slices.Contains(other.Nodes, id)
			})
		})
		if source.Action == scenario.ActionLinkDown || source.Action == scenario.ActionLinkBlackhole {
			fault.Nodes, fault.Links = nil, resolver.listSwitchLinks(fault.Nodes)
		}
	}
	if source.Action == scenario.ActionPartition {
		from := source.From
		if from == nil {
			from = &scenario.Target{Role: scenario.RoleAny}
		}
		others := slices.DeleteFunc(resolver.matchNodes(from, active), func(id topology.NodeID) bool {
			return slices.Contains(fault.Nodes, id)
		})
		if len(others) == 0 && len(fault.Nodes) > 1 {
			// A far side that lies inside the target cuts the targets off from each other.
			others = resolver.matchNodes(from, active)
		}
		if fault.FromNodes = drawSample(resolver.random, others, from.Count); len(others) == 0 {
			return fault, false
		}
	}
	return fault, len(fault.Nodes)+len(fault.Links)+len(fault.Racks) > 0
}

// drawSample returns count of the candidates, or all of them if count is zero. It reorders them.
func drawSample[Element any](random *rand.Rand, candidates []Element, count int) []Element {
	if count == 0 || count >= len(candidates) {
		return candidates
	}
	for index := range count {
		other := index + random.IntN(len(candidates)-index)
		candidates[index], candidates[other] = candidates[other], candidates[index]
	}
	return slices.Clone(candidates[:count])
}

func (resolver *Resolver) drawNodes(target *scenario.Target, active []Fault) []topology.NodeID {
	return drawSample(resolver.random, resolver.matchNodes(target, active), target.Count)
}

func matchesIndex(indexes scenario.Indexes, index int) bool {
	return len(indexes) == 0 || slices.Contains(indexes, index)
}

func matchesValue(filter *int, value int) bool { return filter == nil || *filter == value }

func (resolver *Resolver) matchesSite(target *scenario.Target, site fabric.SiteID) bool {
	return matchesValue(target.Site, int(site)) && matchesValue(target.Region, resolver.layout.Scenario.Topology.GetRegion(int(site)))
}

func (resolver *Resolver) matchRacks(target *scenario.Target, indexes scenario.Indexes) []fabric.RackID {
	var racks []fabric.RackID
	for index := range resolver.layout.Racks {
		rack := &resolver.layout.Racks[index]
		if resolver.matchesSite(target, rack.Site) && matchesValue(target.Rack, index) && matchesIndex(indexes, index) {
			racks = append(racks, rack.ID)
		}
	}
	return racks
}

func (resolver *Resolver) matchLinks(target *scenario.Target, active []Fault) []topology.Link {
	var links []topology.Link
	for _, rack := range resolver.matchRacks(target, nil) {
		forwarder := topology.NoNode
		if target.IsDF {
			forwarder = resolver.electForwarder(rack, resolver.findLargestSegment(rack), active)
		}
		for position, id := range resolver.layout.GetRack(rack).Switches {
			if matchesIndex(target.Index, position) && (!target.IsDF || id == forwarder) {
				links = append(links, topology.Link{Rack: rack, Switch: id})
			}
		}
	}
	return links
}

// matchNodes narrows reflectors by a rack to those of the rack's site.
func (resolver *Resolver) matchNodes(target *scenario.Target, active []Fault) []topology.NodeID {
	layout := resolver.layout
	var isAttached map[topology.NodeID]bool
	if target.Rack != nil || target.IsDF {
		isAttached = map[topology.NodeID]bool{}
		for _, link := range resolver.matchLinks(&scenario.Target{Site: target.Site, Rack: target.Rack, IsDF: target.IsDF}, active) {
			isAttached[link.Switch] = true
		}
	}
	var nodes []topology.NodeID
	for index := range len(layout.Reflectors) + len(layout.Switches) {
		node := &layout.Nodes[index]
		isMatch := isAttached == nil || isAttached[node.ID]
		if node.Role == scenario.RoleReflector && target.Rack != nil && !target.IsDF {
			isMatch = node.Site == layout.Racks[*target.Rack].Site
		}
		if isMatch && (target.Role == scenario.RoleAny || target.Role == node.Role) &&
			resolver.matchesSite(target, node.Site) && matchesIndex(target.Index, node.Index) {
			nodes = append(nodes, node.ID)
		}
	}
	return nodes
}

func (resolver *Resolver) listRackLinks(racks []fabric.RackID) []topology.Link {
	var links []topology.Link
	for _, rack := range racks {
		for _, id := range resolver.layout.GetRack(rack).Switches {
			links = append(links, topology.Link{Rack: rack, Switch: id})
		}
	}
	return links
}

func (resolver *Resolver) listSwitchLinks(nodes []topology.NodeID) []topology.Link {
	var links []topology.Link
	for _, id := range nodes {
		for _, rack := range resolver.layout.Nodes[id].Racks {
			links = append(links, topology.Link{Rack: rack, Switch: id})
		}
	}
	return links
}

// findLargestSegment returns the tenant segment with the most initial VMs in rack.
func (resolver *Resolver) findLargestSegment(rack fabric.RackID) fabric.VNI {
	largest, largestCount := fabric.VNI(1), 0
	current, currentCount := fabric.VNI(0), 0
	for _, id := range resolver.rackVMs[rack] {
		if vni := resolver.layout.VMs[id].VNI; vni != current {
			current, currentCount = vni, 0
		}
		if currentCount++; currentCount > largestCount {
			largest, largestCount = current, currentCount
		}
	}
	return largest
}

// electForwarder runs HRW over the attachments of rack that active leaves working. If there is
// none, it returns the most recent forwarder: the one before the latest faults.
func (resolver *Resolver) electForwarder(rack fabric.RackID, vni fabric.VNI, active []Fault) topology.NodeID {
	layout := resolver.layout
	digest := fabric.ComputeElectionDigest(vni, rack.ESI())
	for ; ; active = active[:len(active)-1] {
		forwarder := topology.NoNode
		for _, id := range layout.GetRack(rack).Switches {
			if resolver.isWorking(topology.Link{Rack: rack, Switch: id}, active) &&
				(forwarder == topology.NoNode || digest.Prefers(layout.Nodes[id].RouterID, layout.Nodes[forwarder].RouterID)) {
				forwarder = id
			}
		}
		if forwarder != topology.NoNode {
			return forwarder
		}
	}
}

// isWorking reports whether link takes part in its rack's election under the faults in active.
func (resolver *Resolver) isWorking(link topology.Link, active []Fault) bool {
	for index := range active {
		if fault := &active[index]; fault.disablesNode(link.Switch) ||
			fault.Action != scenario.ActionImpair && slices.Contains(fault.Links, link) {
			return false
		}
	}
	return slices.ContainsFunc(resolver.layout.Nodes[link.Switch].Reflectors, func(reflector topology.NodeID) bool {
		return !slices.ContainsFunc(active, func(fault Fault) bool {
			return fault.disablesNode(reflector) || fault.cutsSession(link.Switch, reflector) || fault.cutsSession(reflector, link.Switch)
		})
	})
}

func (fault *Fault) disablesNode(id topology.NodeID) bool {
	return (fault.Action == scenario.ActionKill || fault.Action == scenario.ActionPause || fault.Action == scenario.ActionDrain) &&
		slices.Contains(fault.Nodes, id)
}

func (fault *Fault) cutsSession(sender, receiver topology.NodeID) bool {
	return fault.Action == scenario.ActionPartition && fault.Plane != scenario.PlaneData &&
		slices.Contains(fault.Nodes, sender) && slices.Contains(fault.FromNodes, receiver)
}
