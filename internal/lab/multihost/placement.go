package multihost

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/rendezvous"
	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/topology"
)

// serverCost is the load of a reflector or a rack process, in switches. Each serves about a hundred.
const serverCost = 8

const placementPassCount = 3

// Placement holds the index of each node's host, by topology.NodeID.
type Placement []int

// PlaceNodes assigns each node to a host of its site. Among those it prefers the fewest nodes that
// must fail independently of this one, and then the lowest load for the weight.
func (file *File) PlaceNodes(layout *topology.Topology) (Placement, error) {
	placement := Placement(slices.Repeat([]int{-1}, len(layout.Nodes)))
	loads := make([]float64, len(file.Hosts))
	for _, nodes := range [][]topology.Node{layout.Reflectors, layout.RackHosts, layout.Switches} {
		role, cost := nodes[0].Role, float64(serverCost)
		if role == scenario.RoleSwitch {
			cost = 1
		}
		candidates := file.listCandidates(role, len(layout.SiteRacks))
		if candidates == nil {
			return nil, file.document.Errorf("hosts", "no host has the role %s", role)
		}
		// The first pass cannot see the later siblings of a node, so further ones place it again.
		for step := range placementPassCount * len(nodes) {
			index := step % len(nodes)
			if previous := &placement[nodes[index].ID]; *previous >= 0 {
				loads[*previous] -= cost
				*previous = -1
			}
			conflicts := placement.countSiblings(layout, &nodes[index])
			best := slices.MinFunc(candidates[nodes[index].Site], func(a, b int) int {
				return cmp.Or(cmp.Compare(conflicts[a], conflicts[b]), cmp.Compare((loads[a]+cost) / *file.Hosts[a].Weight, (loads[b]+cost) / *file.Hosts[b].Weight))
			})
			placement[nodes[index].ID] = best
			loads[best] += cost
		}
	}
	return placement, nil
}

// listCandidates returns the hosts that may run role, by site. Sites without any share the hosts of
// the other sites, one site each. It returns nil if no host has role.
func (file *File) listCandidates(role scenario.Role, siteCount int) [][]int {
	bySite := map[int][]int{}
	for index, host := range file.Hosts {
		if slices.Contains(host.Roles, role) {
			bySite[*host.Site] = append(bySite[*host.Site], index)
		}
	}
	if len(bySite) == 0 {
		return nil
	}
	sites, candidates := slices.Sorted(maps.Keys(bySite)), make([][]int, siteCount)
	for site := range candidates {
		if candidates[site] = bySite[site]; candidates[site] == nil {
			candidates[site] = bySite[sites[site%len(sites)]]
		}
	}
	return candidates
}

// countSiblings counts, by host, the reflectors of a reflector's site or the switches of a switch's
// racks. A rack with fewer links counts more.
func (placement Placement) countSiblings(layout *topology.Topology, node *topology.Node) map[int]int {
	counts := map[int]int{}
	switch node.Role {
	case scenario.RoleReflector:
		for _, other := range layout.Reflectors {
			if other.Site == node.Site {
				counts[placement[other.ID]]++
			}
		}
	case scenario.RoleSwitch:
		for _, rack := range node.Racks {
			switches := layout.GetRack(rack).Switches
			for _, other := range switches {
				counts[placement[other]] += 1 << (fabric.MaxLinksPerRack - len(switches))
			}
		}
	}
	return counts
}

// AssignEndpoints gives each node of layout the address of its host, and ports after those of the rendezvous.
func (file *File) AssignEndpoints(layout *topology.Topology, placement Placement, addresses []netip.Addr) error {
	portCounts := slices.Repeat([]int{rendezvous.PortCount}, len(file.Hosts))
	for id, host := range placement {
		layout.Nodes[id].Endpoint = fabric.Endpoint{IP: fabric.ConvertAddr(addresses[host]), Port: file.Ports[0] + uint16(portCounts[host])}
		portCounts[host] += topology.PortsPerNode
	}
	if count, available := slices.Max(portCounts), int(file.Ports[1]-file.Ports[0])+1; count > available {
		return file.document.Errorf("ports", "host %s needs %d ports, but the range has %d", file.Hosts[slices.Index(portCounts, count)].Name, count, available)
	}
	return nil
}
