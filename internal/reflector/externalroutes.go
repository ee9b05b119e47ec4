package reflector

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/vrf"
)

// isFormerGateway reports whether no process is left that would withdraw the external routes of id.
func (o *orphanState) isFormerGateway(id fabric.RouterID) bool {
	r := o.reflector
	if id == r.config.RouterID {
		return r.gateway == nil
	}
	// A new reflector is in some configurations before it is in this one.
	isConfigured := slices.ContainsFunc(r.neighbors, func(n *neighbor) bool { return n.RouterID == id })
	return !isConfigured && !fabric.ContainsSorted(r.topology.Component, id) && r.feed.isMeshComplete()
}

// withdrawExternalRoutes ends the routes of this reflector if it is no gateway, and those of a retired one.
func (o *orphanState) withdrawExternalRoutes() {
	networks := &o.reflector.networks
	if !o.reflector.recovery.isServing || !networks.table.HasExternalWriter(o.isFormerGateway) {
		return
	}
	for budget := orphanBudget; budget > 0; o.nextBucket = (o.nextBucket + 1) % vrf.BucketCount {
		records := networks.table.ListBucket(o.nextBucket)
		budget -= 1 + len(records)
		for _, record := range records {
			if record.Kind == vrf.KindExternalRoute && !record.IsWithdrawn() && o.isFormerGateway(fabric.RouterID(record.Owner)) {
				networks.applyRecord(networks.table.MakeSuccessor(0, record.Key, nil))
			}
		}
	}
}
