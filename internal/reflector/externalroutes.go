package reflector

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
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
	if len(o.externalRoutes) == 0 && o.reflector.recovery.isServing {
		o.externalRoutes = networks.table.ListExternalRoutes(o.isFormerGateway)
	}
	count := min(len(o.externalRoutes), orphanBudget)
	for _, record := range o.externalRoutes[:count] {
		if networks.table.Get(record.Key) == record {
			networks.applyRecord(networks.table.MakeSuccessor(0, record.Key, nil), true)
		}
	}
	o.externalRoutes = o.externalRoutes[count:]
}
