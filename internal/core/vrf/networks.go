package vrf

import (
	"slices"

	"github.com/gaissmai/bart"

	"bilvane.example/evpn/api/fabric"
)

// A conflict has no winner. A restore or a store of 0.4 may have a rival definition, and a winner would receive the other tenant's VMs.

// networkEntry holds what refers to one network, whose own record may be absent or withdrawn.
type networkEntry struct {
	// subnets holds the live records in ascending order.
	subnets []*Record
	// overlaps has a rival of each subnet that has one. It is valid with hasOverlapsListed.
	overlaps          map[Key]*Record
	hasOverlapsListed bool
	// disjointPrefixes has the gateways of subnets in ascending order while none overlap, so that a change needs no sort.
	// It is nil until a call is planned, so a switch has none.
	disjointPrefixes []subnetPrefix
	// routes is nil until the first lookup.
	routes *bart.Table[[]*Record]
	// unbuiltCount is the number of buckets of the table, from the first, whose records routes may lack.
	unbuiltCount int
}

func (table *Table) getOrCreateEntry(id NetworkID) *networkEntry {
	if table.networks[id] == nil {
		table.networks[id] = &networkEntry{}
	}
	return table.networks[id]
}

// GetNetwork returns nil unless the network id is live.
func (table *Table) GetNetwork(id NetworkID) *Network {
	network, _ := table.GetValue(GetNetworkKey(id)).(*Network)
	return network
}

// ListSubnets returns the live subnet records of a live network in ascending order. The result is valid until the next Merge.
func (table *Table) ListSubnets(id NetworkID) []*Record {
	if table.GetNetwork(id) == nil {
		return nil
	}
	return table.networks[id].subnets
}

// ListClaimants returns each live network that has vni as its L3 VNI, and then each that has it as a subnet.
func (table *Table) ListClaimants(vni fabric.VNI) (ids []NetworkID) {
	for _, record := range slices.Concat(table.byL3VNI[vni], table.subnetsByVNI[vni]) {
		if table.isClaim(record) {
			ids = append(ids, NetworkID(record.Owner))
		}
	}
	return ids
}

// isClaim reports whether record, a network or a subnet, is live and belongs to a live network.
func (table *Table) isClaim(record *Record) bool {
	return !record.IsWithdrawn() && table.GetNetwork(NetworkID(record.Owner)) != nil
}

// FindL3Network returns the only network that claims vni, if it does so as its L3 VNI, and else zero.
func (table *Table) FindL3Network(vni fabric.VNI) NetworkID {
	if records := table.byL3VNI[vni]; len(records) == 1 && !slices.ContainsFunc(table.subnetsByVNI[vni], table.isClaim) {
		return NetworkID(records[0].Owner)
	}
	return 0
}

// RoutedSubnet is a live subnet of a live network that is in no conflict.
type RoutedSubnet struct {
	*Subnet
	VNI     fabric.VNI
	Network NetworkID
}

// FindSubnet returns nil unless the tenant segment vni is routed.
func (table *Table) FindSubnet(vni fabric.VNI) *RoutedSubnet {
	routed, isCached := table.routed[vni]
	if isCached || table.subnetsByVNI[vni] == nil {
		return routed
	}
	if found := table.resolveSubnet(vni); found.Subnet != nil {
		routed = &found
	}
	if table.routed == nil {
		table.routed = map[fabric.VNI]*RoutedSubnet{}
	}
	table.routed[vni] = routed
	return routed
}

// resolveSubnet is FindSubnet without the cache, and with the zero value for nil.
func (table *Table) resolveSubnet(vni fabric.VNI) RoutedSubnet {
	if claimants := table.ListClaimants(vni); len(claimants) == 1 {
		key := GetSubnetKey(claimants[0], vni)
		if subnet, isSubnet := table.GetValue(key).(*Subnet); isSubnet && table.findOverlap(key, subnet) == nil {
			return RoutedSubnet{Subnet: subnet, VNI: vni, Network: claimants[0]}
		}
	}
	return RoutedSubnet{}
}

// getSubnetVersion returns the highest sequence number of the subnet records of vni and of their networks.
func (table *Table) getSubnetVersion(vni fabric.VNI) (version fabric.Sequence) {
	for _, record := range table.subnetsByVNI[vni] {
		version = max(version, record.Sequence)
		if network := table.Get(GetNetworkKey(NetworkID(record.Owner))); network != nil {
			version = max(version, network.Sequence)
		}
	}
	return version
}

// GetSubnetState returns what a rack needs to know of vni.
func (table *Table) GetSubnetState(vni fabric.VNI) SubnetState {
	state := SubnetState{VNI: vni, Version: table.getSubnetVersion(vni)}
	if routed := table.FindSubnet(vni); routed != nil {
		state.Network, state.Subnet = routed.Network, routed.Subnet
	}
	return state
}
