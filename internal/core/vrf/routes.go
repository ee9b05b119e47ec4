package vrf

import (
	"net/netip"
	"slices"

	"github.com/gaissmai/bart"

	"bilvane.example/evpn/api/fabric"
)

// ListPrefixes returns the destinations of record: none for a network or a tombstone.
func (record *Record) ListPrefixes() (prefixes []netip.Prefix) {
	switch value := record.Value.(type) {
	case *Subnet:
		for _, gateway := range value.Gateways {
			prefixes = append(prefixes, gateway.Masked())
		}
	case *Declaration:
		return value.Prefixes
	case *ExternalRoute:
		return []netip.Prefix{value.Prefix}
	}
	return prefixes
}

func (entry *networkEntry) updateRoutes(record *Record, isAdded bool) {
	if entry.routes == nil {
		return
	}
	for _, prefix := range record.ListPrefixes() {
		entry.routes.Modify(prefix, func(records []*Record, _ bool) ([]*Record, bart.Op) {
			records = updateList(records, record, isAdded)
			if len(records) == 0 {
				return nil, bart.OpDelete
			}
			return records, bart.OpStore
		})
	}
}

// updateRoutesOfVNI adds or removes the records of kind that refer to vni.
func (table *Table) updateRoutesOfVNI(entry *networkEntry, vni fabric.VNI, kind Kind, isAdded bool) {
	for _, record := range table.routesByVNI[vni] {
		if record.Kind == kind {
			entry.updateRoutes(record, isAdded)
		}
	}
}

func (table *Table) updateSubnetRoutes(entry *networkEntry, subnet *Record, isAdded bool) {
	if table.prefixCounts[fabric.VNI(subnet.Index)] > buildBudget {
		entry.routes = nil
	} else if entry.routes != nil {
		entry.updateRoutes(subnet, isAdded)
		table.updateRoutesOfVNI(entry, fabric.VNI(subnet.Index), KindDeclaration, isAdded)
	}
}

// updateRoute adds or removes a declaration or an external route, which refers to vni.
func (table *Table) updateRoute(vni fabric.VNI, record *Record, isAdded bool) {
	if count := len(record.ListPrefixes()); isAdded {
		table.prefixCounts[vni] += count
	} else {
		table.prefixCounts[vni] -= count
	}
	switch {
	case !isAdded && len(table.routesByVNI[vni]) == 1:
		delete(table.routesByVNI, vni)
		delete(table.prefixCounts, vni)
	case !isAdded:
		delete(table.routesByVNI[vni], record.Key)
	case table.routesByVNI[vni] == nil:
		table.routesByVNI[vni] = map[Key]*Record{record.Key: record}
	default:
		table.routesByVNI[vni][record.Key] = record
	}
	for _, claim := range table.listClaims(record) {
		if !claim.IsWithdrawn() {
			table.routeVersions[claim.Owner%routeVersionCount]++
			table.networks[NetworkID(claim.Owner)].updateRoutes(record, isAdded)
		}
	}
}

// buildBudget is about the number of prefixes that one step adds to the tree of a network. A million take a second.
const buildBudget = 1024

// StartRoutes reports whether FindMatch can answer for the network id at once. Otherwise ContinueRoutes prepares that in steps.
func (table *Table) StartRoutes(id NetworkID) (isReady bool) {
	entry := table.networks[id]
	if entry == nil || entry.routes != nil {
		return entry == nil || entry.unbuiltCount == 0
	}
	network := table.GetNetwork(id)
	if network == nil {
		return true
	}
	count := table.prefixCounts[network.VNI]
	entry.routes, entry.unbuiltCount = new(bart.Table[[]*Record]), 0
	for _, subnet := range entry.subnets {
		count += table.prefixCounts[fabric.VNI(subnet.Index)]
		entry.updateRoutes(subnet, true)
	}
	if count > buildBudget {
		// The changes from here on reach the tree by themselves.
		entry.unbuiltCount = BucketCount
		return false
	}
	table.updateRoutesOfVNI(entry, network.VNI, KindExternalRoute, true)
	for _, subnet := range entry.subnets {
		table.updateRoutesOfVNI(entry, fabric.VNI(subnet.Index), KindDeclaration, true)
	}
	return true
}

// ContinueRoutes is StartRoutes after one step, which visits whole buckets until it has used buildBudget.
func (table *Table) ContinueRoutes(id NetworkID) (isReady bool) {
	if table.StartRoutes(id) {
		return true
	}
	entry := table.networks[id]
	isOwnClaim := func(claim *Record) bool { return NetworkID(claim.Owner) == id && !claim.IsWithdrawn() }
	for cost := 0; cost < buildBudget && entry.unbuiltCount > 0; {
		entry.unbuiltCount--
		for _, record := range table.buckets[entry.unbuiltCount] {
			if cost++; slices.ContainsFunc(table.listClaims(record), isOwnClaim) {
				cost += len(record.ListPrefixes())
				entry.updateRoutes(record, true)
			}
		}
	}
	return entry.unbuiltCount == 0
}

// listClaims returns the subnets, tombstones included, or the networks that have the VNI of a declaration or of an external route.
func (table *Table) listClaims(record *Record) []*Record {
	switch value := record.Value.(type) {
	case *Declaration:
		return table.subnetsByVNI[value.VM.VNI]
	case *ExternalRoute:
		return table.byL3VNI[value.VNI]
	}
	return nil
}

// getRoutes returns an empty table unless the network id is live.
func (table *Table) getRoutes(id NetworkID) *bart.Table[[]*Record] {
	for isReady := false; !isReady; {
		isReady = table.ContinueRoutes(id)
	}
	if entry := table.networks[id]; entry != nil && entry.routes != nil {
		return entry.routes
	}
	return new(bart.Table[[]*Record])
}

// FindMatch returns the longest prefix of the network id that contains address and has at most maxBits bits, and its records:
// subnets, then declarations, then external routes. It does not exclude those in a conflict. Without a match, records is empty.
func (table *Table) FindMatch(id NetworkID, address netip.Addr, maxBits int) (prefix netip.Prefix, records []*Record) {
	if maxBits >= 0 {
		prefix, records, _ = table.getRoutes(id).LookupPrefixLPM(netip.PrefixFrom(address, maxBits))
	}
	return prefix, records
}

// HasExternalRoute reports whether vtep has a route in the L3 VNI vni. Only then may it send in that.
func (table *Table) HasExternalRoute(vni fabric.VNI, vtep fabric.RouterID) bool {
	return table.externalCounts[externalSource{vni, vtep}] > 0
}

// HasExternalWriter reports whether a gateway for which isSelected is true has a live external route.
func (table *Table) HasExternalWriter(isSelected func(gateway fabric.RouterID) bool) bool {
	for gateway, count := range table.writerCounts {
		if count > 0 && isSelected(gateway) {
			return true
		}
	}
	return false
}

type externalSource struct {
	vni  fabric.VNI
	vtep fabric.RouterID
}
