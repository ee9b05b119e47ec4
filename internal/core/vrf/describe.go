package vrf

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

// describeRival returns the claim of vni by anything but the record key, or an empty string.
func (table *Table) describeRival(vni fabric.VNI, key Key) string {
	claimants := table.ListClaimants(vni)
	if len(claimants) < 2 {
		return ""
	}
	own := slices.Index(claimants, NetworkID(key.Owner))
	return table.describeClaim(vni, slices.Delete(claimants, own, own+1)[0])
}

// DescribeNetwork returns the zero value unless the network id is live.
func (table *Table) DescribeNetwork(id NetworkID) api.Network {
	network := table.GetNetwork(id)
	if network == nil {
		return api.Network{}
	}
	info := api.Network{ID: id.String(), Name: network.Name, VNI: network.VNI, Subnets: []api.SubnetStatus{}, Conflict: table.describeRival(network.VNI, GetNetworkKey(id))}
	for _, record := range table.ListSubnets(id) {
		subnet, vni := record.Value.(*Subnet), fabric.VNI(record.Index)
		conflict := table.describeRival(vni, record.Key)
		if conflict == "" && table.FindSubnet(vni) == nil {
			conflict = fmt.Sprintf("it overlaps subnet %d", table.findOverlap(record.Key, subnet).Index)
		}
		info.Subnets = append(info.Subnets, api.SubnetStatus{Subnet: api.Subnet{VNI: vni, Gateways: subnet.Gateways, HasDHCP: subnet.HasDHCP, DNS: subnet.DNS}, Conflict: conflict})
	}
	return info
}

// selectNetworks returns the live networks that match filter, by name and then ID.
func (table *Table) selectNetworks(filter api.NetworkFilter) (ids []NetworkID) {
	var named NetworkID
	switch {
	case filter.VNI != 0:
		ids = table.ListClaimants(filter.VNI)
	case filter.Network == "":
		ids = slices.Collect(maps.Keys(table.networks))
	default:
		for _, record := range table.byName[filter.Network] {
			ids = append(ids, NetworkID(record.Owner))
		}
	}
	if named.UnmarshalText([]byte(filter.Network)) == nil && filter.VNI == 0 {
		ids = append(ids, named)
	}
	names := make(map[NetworkID]string, len(ids))
	for _, id := range ids {
		if network := table.GetNetwork(id); network != nil && (filter.Network == "" || filter.Network == network.Name || id == named) {
			names[id] = network.Name
		}
	}
	return slices.SortedFunc(maps.Keys(names), func(left, right NetworkID) int {
		return cmp.Or(cmp.Compare(names[left], names[right]), cmp.Compare(left, right))
	})
}

// DescribeNetworks is the result of api.ListNetworks.
func (table *Table) DescribeNetworks(filter api.NetworkFilter) []api.Network {
	networks := []api.Network{}
	for _, id := range table.selectNetworks(filter) {
		networks = append(networks, table.DescribeNetwork(id))
	}
	return networks
}

// DescribeRoutes is the result of api.ListRoutes.
func (table *Table) DescribeRoutes(filter api.RouteFilter) []api.Route {
	routes := []api.Route{}
	for _, id := range table.selectNetworks(filter.NetworkFilter) {
		if filter.IP.IsValid() {
			prefix, records := table.FindMatch(id, filter.IP.Unmap(), filter.IP.Unmap().BitLen())
			routes = append(routes, table.describePrefix(id, prefix, records)...)
		} else {
			for prefix, records := range table.getRoutes(id).AllSorted() {
				routes = append(routes, table.describePrefix(id, prefix, records)...)
			}
		}
		if filter.Limit > 0 && len(routes) >= filter.Limit {
			return routes[:filter.Limit]
		}
	}
	return routes
}

// describePrefix omits the copies of an external route that further gateways have written.
func (table *Table) describePrefix(id NetworkID, prefix netip.Prefix, records []*Record) (routes []api.Route) {
	for _, record := range records {
		route := api.Route{Network: table.GetNetwork(id).Name, Prefix: prefix}
		switch value := record.Value.(type) {
		case *Subnet:
			route.Type, route.VNI = api.RouteSubnet, fabric.VNI(record.Index)
		case *Declaration:
			route.Type, route.VNI, route.MAC, route.Rack = api.RouteVM, value.VM.VNI, value.VM.MAC, fabric.RackID(record.Owner)
		case *ExternalRoute:
			route.Type, route.VNI, route.MAC, route.VTEP, route.GatewayIP = api.RouteExternal, value.VNI, value.RouterMAC, value.VTEP, value.GatewayIP
		}
		if record.Kind != KindExternalRoute || !slices.Contains(routes, route) {
			routes = append(routes, route)
		}
	}
	return routes
}

// countConflicts returns the number of VNIs that a conflict keeps from being routed. It visits only those of the networks
// that have changed since the last call.
func (table *Table) countConflicts() int {
	for id := range table.unreviewed {
		if network := table.GetNetwork(id); network != nil {
			table.conflicts[network.VNI] = true
		}
		for _, subnet := range table.ListSubnets(id) {
			table.conflicts[fabric.VNI(subnet.Index)] = true
		}
	}
	table.unreviewed = nil
	maps.DeleteFunc(table.conflicts, func(vni fabric.VNI, _ bool) bool {
		return table.FindSubnet(vni) != nil || table.FindL3Network(vni) != 0 || len(table.ListClaimants(vni)) == 0
	})
	return len(table.conflicts)
}

// noteDefinition follows a change of the network id, or of one of its subnets.
func (table *Table) noteDefinition(id NetworkID) {
	if table.unreviewed == nil {
		table.unreviewed = map[NetworkID]bool{}
	}
	table.routed, table.unreviewed[id] = nil, true
}
