package vrf

import (
	"cmp"
	"net/netip"
	"slices"
)

// findOverlap returns another subnet of the network of key that overlaps subnet, or nil.
func (table *Table) findOverlap(key Key, subnet *Subnet) *Record {
	subnets := table.ListSubnets(NetworkID(key.Owner))
	if current, _ := table.GetValue(key).(*Subnet); current == subnet && len(subnets) > 0 {
		return table.networks[NetworkID(key.Owner)].listOverlaps()[key]
	}
	overlaps := func(gateway netip.Prefix) bool { return slices.ContainsFunc(subnet.Gateways, gateway.Overlaps) }
	for _, other := range subnets {
		if other.Key != key && slices.ContainsFunc(other.Value.(*Subnet).Gateways, overlaps) {
			return other
		}
	}
	return nil
}

// listOverlaps decides for all subnets by one sort. The gateways of one subnet are disjoint.
func (entry *networkEntry) listOverlaps() map[Key]*Record {
	if entry.hasOverlapsListed {
		return entry.overlaps
	}
	type subnetPrefix struct {
		netip.Prefix
		record *Record
	}
	var sorted []subnetPrefix
	for _, record := range entry.subnets {
		for _, gateway := range record.Value.(*Subnet).Gateways {
			sorted = append(sorted, subnetPrefix{gateway.Masked(), record})
		}
	}
	slices.SortFunc(sorted, func(left, right subnetPrefix) int {
		if order := left.Addr().Compare(right.Addr()); order != 0 {
			return order
		}
		return cmp.Or(cmp.Compare(left.Bits(), right.Bits()), compareRecords(left.record, right.record))
	})
	entry.overlaps, entry.hasOverlapsListed = nil, true
	// Two prefixes are disjoint or nested, and each precedes those that it contains.
	var outer subnetPrefix
	for _, current := range sorted {
		if !outer.Overlaps(current.Prefix) {
			outer = current
			continue
		}
		if entry.overlaps == nil {
			entry.overlaps = map[Key]*Record{}
		}
		entry.overlaps[outer.record.Key], entry.overlaps[current.record.Key] = current.record, outer.record
	}
	return entry.overlaps
}
