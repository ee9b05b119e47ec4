package gateway

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/interop/rib"
)

// A gateway that is out of reach may be dead, or may run beyond a partition. So another one withdraws only those of its
// records that the border router contradicts (journal/external-routes.md).

// noteCopy follows the merge of a record of another gateway. previous may be nil.
func (externals *prefixImporter) noteCopy(previous, record *vrf.Record) {
	if previous != nil && !previous.IsWithdrawn() {
		key := getPrefixKey(previous.Value.(*vrf.ExternalRoute))
		externals.copies[key] = slices.DeleteFunc(externals.copies[key], func(other *vrf.Record) bool { return other.Key == record.Key })
		if len(externals.copies[key]) == 0 {
			delete(externals.copies, key)
		}
	}
	if route, isLive := record.Value.(*vrf.ExternalRoute); isLive {
		key, g := getPrefixKey(route), externals.gateway
		externals.copies[key] = append(externals.copies[key], record)
		// A switch or a disk can supply the record after the last audit.
		g.importer.isTopologyStale = g.importer.isTopologyStale || !g.table.IsReflectorReachable(fabric.RouterID(record.Owner))
	}
}

// appendOutdatedCopies appends the records of key whose gateway is out of reach, and that differ from the VTEP's current route.
func (externals *prefixImporter) appendOutdatedCopies(outdated []*vrf.Record, key prefixKey) []*vrf.Record {
	g := externals.gateway
	if from := g.importer.vteps[key.vtep]; from == nil || from.session != rib.SourceSynchronized && !from.isGone {
		return outdated
	}
	for _, record := range externals.copies[key] {
		if !g.table.IsReflectorReachable(fabric.RouterID(record.Owner)) && !vrf.IsEqual(record.Value, externals.byRoute[key].getRoute()) {
			outdated = append(outdated, record)
		}
	}
	return outdated
}

// withdrawCopies supersedes only the versions in records, and none that their gateway has written since.
func (externals *prefixImporter) withdrawCopies(records []*vrf.Record) {
	table := externals.gateway.table
	slices.SortFunc(records, func(left, right *vrf.Record) int { return left.Compare(right.Key) })
	for _, record := range records {
		table.WriteNetworkRecord(table.GetNetworks().MakeSuccessor(0, record.Key, nil))
	}
}
