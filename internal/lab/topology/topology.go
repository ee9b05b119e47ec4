// Package topology derives a fabric from a scenario's seed: its nodes, links, tenant segments and
// VMs. It performs no I/O, so every process of a lab rebuilds the same fabric without coordination.
package topology

import (
	"cmp"
	"fmt"
	"strconv"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/lab/scenario"
)

// NodeID is an index into Topology.Nodes.
type NodeID int32

// NoNode is the result of a failed lookup.
const NoNode NodeID = -1

// Node is one process: a reflector, a switch or a rack host.
type Node struct {
	ID NodeID
	// Role is RoleReflector, RoleSwitch, or RoleRack for a process that hosts racks.
	Role scenario.Role
	// Index counts the nodes of one role from 0.
	Index int
	// Name is reflector-N, switch-N or rackhost-N, where N is Index.
	Name string
	Site fabric.SiteID
	// Region is that of Site.
	Region int
	// RouterID is zero for a rack host.
	RouterID fabric.RouterID
	Endpoint fabric.Endpoint
	// Racks lists the racks that a switch is attached to or a rack host hosts, in ascending order.
	Racks []fabric.RackID
	// Reflectors lists a switch's reflectors in order of preference.
	Reflectors []NodeID
}

// Rack is one Ethernet segment. A scenario's rack r has the ID r+1.
type Rack struct {
	ID   fabric.RackID
	Site fabric.SiteID
	Host NodeID
	// Switches holds the far end of each link, in the order of a target's index.
	Switches []NodeID
}

// Link is the cable between a rack and a switch.
type Link struct {
	Rack   fabric.RackID `json:"rack"`
	Switch NodeID        `json:"switch"`
}

// Segment is a tenant segment. Its initial VMs are FirstVM to FirstVM+VMCount-1.
type Segment struct {
	VNI      fabric.VNI
	HomeSite fabric.SiteID
	FirstVM  VMID
	VMCount  int
	// Network is an element of Topology.Networks, or nil. Position is the index of VNI in it.
	Network  []fabric.VNI
	Position int
}

// VMID is an index into Topology.VMs. Higher values are VMs that the load creates.
type VMID uint32

// VM is a virtual machine's tenant segment and initial location.
type VM struct {
	VNI       fabric.VNI
	Rack      fabric.RackID
	IsManaged bool
}

const (
	firstMAC         fabric.MAC      = 0x02_00_00_00_00_01
	firstIP          fabric.IPv4     = 10<<24 | 1
	firstReflectorID fabric.RouterID = 172<<24 | 16<<16 | 1
	firstSwitchID    fabric.RouterID = 172<<24 | 17<<16 | 1
	loopback         fabric.IPv4     = 127<<24 | 1
	// PortsPerNode is the number of consecutive ports that each node owns.
	PortsPerNode = 2
)

// MAC returns the VM's Ethernet address, which is unique across tenant segments.
func (id VMID) MAC() fabric.MAC { return firstMAC + fabric.MAC(id) }

// FindVM is the inverse of VMID.MAC. The caller checks the result against its number of VMs.
func FindVM(mac fabric.MAC) (VMID, bool) { return VMID(mac - firstMAC), mac-firstMAC < 1<<32 }

// ParseVM accepts a VM's number, MAC address or IPv4 address.
func (topology *Topology) ParseVM(text string) (VMID, error) {
	number, err := strconv.ParseUint(text, 10, 32)
	if mac, macErr := fabric.ParseMAC(text); macErr == nil && mac >= firstMAC {
		number, err = uint64(mac-firstMAC), nil
	}
	if ip, ipErr := fabric.ParseIPv4(text); ipErr == nil {
		number, err = uint64(ip-firstIP), nil
		if subnets := topology.Scenario.Topology.SegmentsPerNetwork; subnets != nil && number>>24 < uint64(subnets[1]) {
			number = uint64(FindVMByIP(ip))
		}
	}
	if last := VMID(topology.Scenario.Topology.VMs - 1); err != nil || number > uint64(last) {
		return 0, fmt.Errorf("no VM %q: expected 0 to %d, %v to %v, or %v to %v", text, last, firstIP, firstIP+fabric.IPv4(last), firstMAC, last.MAC())
	}
	return VMID(number), nil
}

// Topology is a fabric. It is immutable after Build.
type Topology struct {
	Scenario *scenario.Scenario
	// Nodes holds the reflectors, then the switches, then the rack hosts.
	Nodes []Node
	// Reflectors, Switches and RackHosts are slices of Nodes.
	Reflectors, Switches, RackHosts []Node
	// Racks[i] has the ID i+1.
	Racks []Rack
	// SiteRacks lists the racks of each site, in ascending order.
	SiteRacks [][]fabric.RackID
	// Segments[i] has the VNI i+1. Sizes do not increase with i.
	Segments []Segment
	// Networks lists the subnets of each network.
	Networks [][]fabric.VNI
	VMs      []VM
}

// GetRack returns the rack with a valid id.
func (topology *Topology) GetRack(id fabric.RackID) *Rack { return &topology.Racks[id-1] }

// GetSegment returns the tenant segment with a valid vni.
func (topology *Topology) GetSegment(vni fabric.VNI) *Segment { return &topology.Segments[vni-1] }

// FindRouter returns the switch or reflector with routerID, or NoNode.
func (topology *Topology) FindRouter(routerID fabric.RouterID) NodeID {
	if index := uint64(routerID - firstSwitchID); index < uint64(len(topology.Switches)) {
		return topology.Switches[index].ID
	}
	if index := uint64(routerID - firstReflectorID); index < uint64(len(topology.Reflectors)) {
		return topology.Reflectors[index].ID
	}
	return NoNode
}

// FindEndpoint returns the node that listens on endpoint, or NoNode.
func (topology *Topology) FindEndpoint(endpoint fabric.Endpoint) NodeID {
	index := int(endpoint.Port-topology.Nodes[0].Endpoint.Port) / PortsPerNode
	if index >= len(topology.Nodes) || topology.Nodes[index].Endpoint != endpoint {
		return NoNode
	}
	return NodeID(index)
}

// FindName returns the node with name, or NoNode.
func (topology *Topology) FindName(name string) NodeID {
	for index := range topology.Nodes {
		if topology.Nodes[index].Name == name {
			return NodeID(index)
		}
	}
	return NoNode
}

// CountAddresses returns, by NodeID, the number of addresses that each node holds before the load.
func (topology *Topology) CountAddresses() []int {
	counts := make([]int, len(topology.Nodes))
	lastVNI, isCounted := make([]fabric.VNI, len(topology.Nodes)), map[[2]uint32]bool{}
	for _, vm := range topology.VMs {
		rack := topology.GetRack(vm.Rack)
		counts[rack.Host]++
		// VMs are grouped by tenant segment, so lastVNI counts each segment once per switch.
		for _, id := range rack.Switches {
			if topology.isOnDemand(vm.VNI) {
				counts[id]++
			}
			if lastVNI[id] == vm.VNI {
				continue
			}
			lastVNI[id] = vm.VNI
			addressCount, first := topology.countImports(vm.VNI)
			if key := [2]uint32{uint32(id), uint32(first)}; !isCounted[key] {
				if counts[id] += addressCount; topology.Networks != nil {
					isCounted[key] = true
				}
			}
		}
	}
	holdsAll := topology.Reflectors
	if topology.Scenario.Topology.Import == config.ImportAll {
		holdsAll = topology.Nodes[:len(topology.Reflectors)+len(topology.Switches)]
	}
	for index := range holdsAll {
		counts[index] = len(topology.VMs)
	}
	return counts
}

// GetOnDemandThreshold returns the size above which a switch imports a tenant segment on demand, or zero if it never does.
func (topology *Topology) GetOnDemandThreshold() int {
	if settings := &topology.Scenario.Topology; settings.Import == config.ImportOnDemand {
		return cmp.Or(settings.LookupThreshold, config.DefaultLookupThreshold)
	}
	return 0
}
