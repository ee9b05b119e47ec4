package vrf

import (
	"cmp"
	"net/netip"
	"slices"
)

// subnetPrefix is one gateway of record, masked.
type subnetPrefix struct {
	netip.Prefix
	record *Record
}

// findOverlap returns another subnet of the network of key that overlaps subnet, or nil.
func (table *Table) findOverlap(key Key, subnet *Subnet) *Record {
	subnets, entry := table.ListSubnets(NetworkID(key.Owner)), table.networks[NetworkID(key.Owner)]
	if len(subnets) == 0 {
		return nil
	}
	if current, _ := table.GetValue(key).(*Subnet); current == subnet {
		return entry.listOverlaps()[key]
	}
	if entry.disjointPrefixes == nil && (!entry.hasOverlapsListed || entry.overlaps == nil) {
		if sorted := entry.computeOverlaps(); entry.overlaps == nil {
			entry.disjointPrefixes = sorted
		}
	}
	if entry.disjointPrefixes != nil && !entry.hasIndexedOverlap(key, subnet) {
		return nil
	}
	overlaps := func(gateway netip.Prefix) bool { return slices.ContainsFunc(subnet.Gateways, gateway.Overlaps) }
	for _, other := range subnets {
		if other.Key != key && slices.ContainsFunc(other.Value.(*Subnet).Gateways, overlaps) {
			return other
		}
	}
	return nil
}

// searchPrefix returns the index of the first of disjointPrefixes that does not begin before gateway.
func (entry *networkEntry) searchPrefix(gateway netip.Prefix) int {
	index, _ := slices.BinarySearchFunc(entry.disjointPrefixes, gateway.Masked().Addr(), func(prefix subnetPrefix, start netip.Addr) int { return prefix.Addr().Compare(start) })
	return index
}

// hasIndexedOverlap reports whether subnet overlaps one of disjointPrefixes whose record does not have key.
func (entry *networkEntry) hasIndexedOverlap(key Key, subnet *Subnet) bool {
	for _, gateway := range subnet.Gateways {
		first := entry.searchPrefix(gateway)
		for index := max(first-1, 0); index < len(entry.disjointPrefixes); index++ {
			prefix := &entry.disjointPrefixes[index]
			if overlaps := prefix.Overlaps(gateway); overlaps && prefix.record.Key != key {
				return true
			} else if !overlaps && index >= first {
				break
			}
		}
	}
	return false
}

// updateOverlaps follows the addition or removal of record, whose value is subnet.
func (entry *networkEntry) updateOverlaps(record *Record, subnet *Subnet, isAdded bool) {
	if entry.disjointPrefixes == nil || isAdded && entry.hasIndexedOverlap(record.Key, subnet) {
		entry.disjointPrefixes, entry.hasOverlapsListed = nil, false
		return
	}
	for _, gateway := range subnet.Gateways {
		if index := entry.searchPrefix(gateway); isAdded {
			entry.disjointPrefixes = slices.Insert(entry.disjointPrefixes, index, subnetPrefix{gateway.Masked(), record})
		} else {
			entry.disjointPrefixes = slices.Delete(entry.disjointPrefixes, index, index+1)
		}
	}
}

func (entry *networkEntry) listOverlaps() map[Key]*Record {
	if !entry.hasOverlapsListed {
		entry.computeOverlaps()
	}
	return entry.overlaps
}

// computeOverlaps decides for all subnets by one sort, whose result it returns. The gateways of one subnet are disjoint.
func (entry *networkEntry) computeOverlaps() (sorted []subnetPrefix) {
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
	return sorted
}
