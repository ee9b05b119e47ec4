package vrf

import (
	"cmp"
	"fmt"
	"iter"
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

// networkDescription is a result of DescribeNetwork, which is valid at definitionVersion.
type networkDescription struct {
	id                NetworkID
	definitionVersion uint64
	network           api.Network
}

// DescribeNetwork returns the zero value unless the network id is live. The caller must not change the slices of the result:
// each call of a round is answered with its whole network, so they share one.
func (table *Table) DescribeNetwork(id NetworkID) api.Network {
	network := table.GetNetwork(id)
	if network == nil {
		return api.Network{}
	}
	if last := table.described; last == nil || last.id != id || last.definitionVersion != table.definitionVersion {
		table.described = &networkDescription{id, table.definitionVersion, table.buildDescription(id, network)}
	}
	return table.described.network
}

func (table *Table) buildDescription(id NetworkID, network *Network) api.Network {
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

// listNamed returns the live networks whose name or ID is name.
func (table *Table) listNamed(name string) (ids []NetworkID) {
	for _, record := range table.byName[name] {
		ids = append(ids, NetworkID(record.Owner))
	}
	var id NetworkID
	if id.UnmarshalText([]byte(name)) == nil && table.GetNetwork(id) != nil && !slices.Contains(ids, id) {
		ids = append(ids, id)
	}
	return ids
}

// selectNetworks returns the live networks that match filter, by name and then ID. With hasRoutes it may omit those
// without a declaration or an external route.
func (table *Table) selectNetworks(filter api.NetworkFilter, hasRoutes bool) (ids []NetworkID) {
	switch {
	case filter.HasConflict:
		ids = table.listConflicting(filter)
	case filter.VNI != 0:
		named := table.listNamed(filter.Network)
		ids = slices.DeleteFunc(table.ListClaimants(filter.VNI), func(id NetworkID) bool { return filter.Network != "" && !slices.Contains(named, id) })
	case filter.Network != "":
		return table.listNamed(filter.Network)
	case hasRoutes:
		for vni := range table.routesByVNI {
			ids = append(ids, table.ListClaimants(vni)...)
		}
	default:
		for _, name := range selectFirst(maps.Keys(table.byName), filter.Limit) {
			for _, record := range table.byName[name] {
				ids = append(ids, NetworkID(record.Owner))
			}
		}
		return ids
	}
	slices.SortFunc(ids, func(left, right NetworkID) int {
		return cmp.Or(cmp.Compare(table.GetNetwork(left).Name, table.GetNetwork(right).Name), cmp.Compare(left, right))
	})
	return slices.Compact(ids)
}

// listConflicting returns the networks that are in a conflict and match the other fields of filter, some repeatedly.
func (table *Table) listConflicting(filter api.NetworkFilter) (ids []NetworkID) {
	table.countConflicts()
	for vni := range table.conflicts {
		ids = append(ids, table.ListClaimants(vni)...)
	}
	if filter.HasConflict = false; filter.Network == "" && filter.VNI == 0 {
		return ids
	}
	return slices.DeleteFunc(table.selectNetworks(filter, false), func(id NetworkID) bool { return !slices.Contains(ids, id) })
}

// selectFirst returns the lowest limit names in ascending order, or all if limit is zero. It sorts little more than those.
func selectFirst(names iter.Seq[string], limit int) (first []string) {
	bound := ""
	for name := range names {
		if bound != "" && name > bound {
			continue
		}
		if first = append(first, name); len(first) == 2*limit {
			slices.Sort(first)
			first, bound = first[:limit], first[limit-1]
		}
	}
	slices.Sort(first)
	return truncate(first, limit)
}

func truncate[Element any](list []Element, limit int) []Element {
	if limit > 0 && len(list) > limit {
		return list[:limit]
	}
	return list
}

// DescribeNetworks is the result of api.ListNetworks.
func (table *Table) DescribeNetworks(filter api.NetworkFilter) []api.Network {
	networks := []api.Network{}
	for _, id := range truncate(table.selectNetworks(filter, false), filter.Limit) {
		networks = append(networks, table.DescribeNetwork(id))
	}
	return networks
}

// FaultFinder returns api.Route.Fault for a route to a VM.
type FaultFinder func(*api.Route) api.RouteFault

func (findFault FaultFinder) markRoutes(routes []api.Route) []api.Route {
	for index := range routes {
		if route := &routes[index]; route.Type == api.RouteVM {
			route.Fault = findFault(route)
		}
	}
	return routes
}

// findUsedRoutes returns the routes of the network id among which a switch selects for address.
func (table *Table) findUsedRoutes(id NetworkID, address netip.Addr, findFault FaultFinder) (lastResort []api.Route) {
	for maxBits := address.BitLen(); ; {
		prefix, records := table.FindMatch(id, address, maxBits)
		if len(records) == 0 || records[0].Kind == KindSubnet && len(lastResort) > 0 {
			return lastResort
		}
		routes := findFault.markRoutes(table.describePrefix(id, prefix, records))
		// A subnet precedes the VMs of its prefix, and those the external routes.
		if index := slices.IndexFunc(routes, func(route api.Route) bool { return route.Fault == "" }); index >= 0 {
			usedType := routes[index].Type
			return slices.DeleteFunc(routes, func(route api.Route) bool { return route.Fault != "" || route.Type != usedType })
		}
		if maxBits = prefix.Bits() - 1; len(lastResort) == 0 {
			lastResort = slices.DeleteFunc(routes, func(route api.Route) bool { return route.Fault == api.RouteVMAbsent })
		}
	}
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
	isInConflict := func(vni fabric.VNI) bool {
		return table.resolveSubnet(vni).Subnet == nil && table.FindL3Network(vni) == 0 && len(table.ListClaimants(vni)) > 0
	}
	maps.DeleteFunc(table.conflicts, func(vni fabric.VNI, _ bool) bool { return !isInConflict(vni) })
	for id := range table.unreviewed {
		if network := table.GetNetwork(id); network != nil && isInConflict(network.VNI) {
			table.conflicts[network.VNI] = true
		}
		for _, subnet := range table.ListSubnets(id) {
			if vni := fabric.VNI(subnet.Index); isInConflict(vni) {
				table.conflicts[vni] = true
			}
		}
	}
	table.unreviewed = nil
	return len(table.conflicts)
}

// noteDefinition follows a change of the network id, or of one of its subnets.
func (table *Table) noteDefinition(id NetworkID) {
	if table.unreviewed == nil {
		table.unreviewed = map[NetworkID]bool{}
	}
	table.routed, table.unreviewed[id] = nil, true
	table.definitionVersion++
}
