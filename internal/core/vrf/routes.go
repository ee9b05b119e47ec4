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
	if entry.routes != nil {
		entry.updateRoutes(subnet, isAdded)
		table.updateRoutesOfVNI(entry, fabric.VNI(subnet.Index), KindDeclaration, isAdded)
	}
}

// updateRoute adds or removes a declaration or an external route, which refers to vni.
func (table *Table) updateRoute(vni fabric.VNI, record *Record, isAdded bool) {
	switch {
	case !isAdded && len(table.routesByVNI[vni]) == 1:
		delete(table.routesByVNI, vni)
	case !isAdded:
		delete(table.routesByVNI[vni], record.Key)
	case table.routesByVNI[vni] == nil:
		table.routesByVNI[vni] = map[Key]*Record{record.Key: record}
	default:
		table.routesByVNI[vni][record.Key] = record
	}
	claims := table.subnetsByVNI[vni]
	if record.Kind == KindExternalRoute {
		claims = table.byL3VNI[vni]
	}
	for _, claim := range claims {
		if !claim.IsWithdrawn() {
			table.networks[NetworkID(claim.Owner)].updateRoutes(record, isAdded)
		}
	}
}

// getRoutes returns an empty table unless the network id is live.
func (table *Table) getRoutes(id NetworkID) *bart.Table[[]*Record] {
	network, entry := table.GetNetwork(id), table.networks[id]
	if network == nil {
		return new(bart.Table[[]*Record])
	}
	if entry.routes == nil {
		entry.routes = new(bart.Table[[]*Record])
		table.updateRoutesOfVNI(entry, network.VNI, KindExternalRoute, true)
		for _, subnet := range entry.subnets {
			table.updateSubnetRoutes(entry, subnet, true)
		}
	}
	return entry.routes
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

// ListExternalRoutes returns the live external routes of the gateways for which isSelected is true, in ascending order.
// It visits no route unless such a gateway has one.
func (table *Table) ListExternalRoutes(isSelected func(gateway fabric.RouterID) bool) (records []*Record) {
	for gateway, count := range table.writerCounts {
		if count == 0 || !isSelected(gateway) {
			continue
		}
		for _, routes := range table.routesByVNI {
			for key, record := range routes {
				if key.Kind == KindExternalRoute && key.Owner == uint64(gateway) {
					records = append(records, record)
				}
			}
		}
	}
	slices.SortFunc(records, compareRecords)
	return records
}

type externalSource struct {
	vni  fabric.VNI
	vtep fabric.RouterID
}
