package gateway

import (
	"encoding/binary"
	"maps"
	"net/netip"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/vrf"
)

// A subnet is exported for symmetric IRB (RFC 9135) if it and the L3 VNI of its network are both shared. Each switch that
// hosts it advertises its prefixes.

// prefixExporter derives type 5 routes from the subnets and the declarations.
type prefixExporter struct {
	gateway *Gateway
	// hosted holds the tenant segments that have a type 3 route.
	hosted map[fabric.VNI]*hostedSegment
	// declarations holds the live records of each VM of a shared tenant segment.
	declarations map[fabric.VNI]map[fabric.MAC][]*vrf.Record
	// counts has the number of reasons for each type 5 route.
	counts map[prefixRoute]int
	// destinations groups the keys of counts that are no anchors.
	destinations map[destinationKey]*destination
	// areSubnetsStale follows a change of any network or subnet, because a conflict concerns others.
	areSubnetsStale bool
}

// sharedSubnet is the zero value unless a tenant segment is exported as a subnet.
type sharedSubnet struct {
	*vrf.Subnet
	l3VNI fabric.VNI
}

type hostedSegment struct {
	subnet   sharedSubnet
	switches []fabric.RouterID
	// changedAt is the latest advertisement.changedAt.
	changedAt fabric.Instant
}

type destinationKey struct {
	l3VNI  fabric.VNI
	prefix netip.Prefix
}

// destination is an exported prefix. Its routes have one preference, so that they share the flows.
type destination struct {
	switches []fabric.RouterID
	// changedAt is the time of the last change of switches.
	changedAt  fabric.Instant
	preference preference
}

type prefixRoute struct {
	switchID fabric.RouterID
	l3VNI    fabric.VNI
	prefix   netip.Prefix
	isAnchor bool
}

func (prefixes *prefixExporter) findSharedSubnet(vni fabric.VNI) sharedSubnet {
	table := prefixes.gateway.table.GetNetworks()
	if subnet := table.FindSubnet(vni); subnet != nil {
		if l3VNI := table.GetNetwork(subnet.Network).VNI; prefixes.gateway.segments.Contains(l3VNI) && table.FindL3Network(l3VNI) == subnet.Network {
			return sharedSubnet{subnet.Subnet, l3VNI}
		}
	}
	return sharedSubnet{}
}

// routes reports whether ip gets a host route in the L3 VNI.
func (subnet sharedSubnet) routes(ip netip.Addr) bool {
	return subnet.Subnet != nil && subnet.FindGateway(ip).Contains(ip) && !subnet.IsGateway(ip)
}

func (prefixes *prefixExporter) listSubnetRoutes(subnet sharedSubnet, switches ...fabric.RouterID) (routes []prefixRoute) {
	if subnet.Subnet == nil {
		return nil
	}
	for _, switchID := range switches {
		routes = prefixes.appendAnchors(routes, subnet, switchID)
		for _, gateway := range subnet.Gateways {
			routes = append(routes, prefixRoute{switchID: switchID, l3VNI: subnet.l3VNI, prefix: gateway.Masked()})
		}
	}
	return routes
}

// appendAnchors appends an anchor of switchID, which may be zero, for each gateway address of subnet. An anchor is a route that no
// other switch or gateway has, to an address that is no destination (RFC 6890, RFC 6666). FRR forgets that a prefix uses a next
// hop whenever its best path changes, and deletes the Router's MAC with the last such prefix (journal/frr-anchor-routes.md).
func (prefixes *prefixExporter) appendAnchors(routes []prefixRoute, subnet sharedSubnet, switchID fabric.RouterID) []prefixRoute {
	if subnet.Subnet == nil || switchID == 0 {
		return routes
	}
	const hostMask = 1<<24 - 1
	gatewayID, ipv6 := uint64(prefixes.gateway.routerID), [16]byte{0: 1}
	binary.BigEndian.PutUint64(ipv6[8:], gatewayID<<32|uint64(switchID))
	for _, gateway := range subnet.Gateways {
		address := netip.AddrFrom16(ipv6)
		if gateway.Addr().Is4() {
			address = fabric.IPv4((packet.Mix(gatewayID) + uint64(switchID)) & hostMask).Addr()
		}
		routes = append(routes, prefixRoute{switchID: switchID, l3VNI: subnet.l3VNI, prefix: netip.PrefixFrom(address, address.BitLen()), isAnchor: true})
	}
	return routes
}

// replacePrefixRoutes advertises first, so that a prefix is never without a route in between.
func (prefixes *prefixExporter) replacePrefixRoutes(previous, current []prefixRoute) {
	counts := prefixes.counts
	for _, route := range current {
		if counts[route]++; counts[route] == 1 {
			prefixes.changePrefixRoute(route, true)
		}
	}
	for _, route := range previous {
		if counts[route]--; counts[route] == 0 {
			delete(counts, route)
			prefixes.changePrefixRoute(route, false)
		}
	}
}

// changePrefixRoute advertises or withdraws route, and queues its destination if that changes the preference.
func (prefixes *prefixExporter) changePrefixRoute(route prefixRoute, isAdvertised bool) {
	if route.isAnchor {
		prefixes.setPrefixRoute(route, isAdvertised, defaultPreference)
		return
	}
	e, key, now := &prefixes.gateway.exporter, destinationKey{route.l3VNI, route.prefix}, prefixes.gateway.now
	changed, expected := prefixes.destinations[key], e.selectPreference(now)
	if changed == nil {
		changed = &destination{preference: expected}
		prefixes.destinations[key] = changed
	}
	if changed.changedAt = now; changed.preference != expected {
		e.staleDestinations = append(e.staleDestinations, key)
	}
	if prefixes.setPrefixRoute(route, isAdvertised, changed.preference); isAdvertised {
		changed.switches = append(changed.switches, route.switchID)
	} else if changed.switches = slices.DeleteFunc(changed.switches, func(id fabric.RouterID) bool { return id == route.switchID }); len(changed.switches) == 0 {
		delete(prefixes.destinations, key)
	}
}

// exportNextPreference updates the first of exporter.staleDestinations.
func (prefixes *prefixExporter) exportNextPreference() {
	e := &prefixes.gateway.exporter
	key := e.staleDestinations[0]
	if e.staleDestinations = e.staleDestinations[1:]; len(e.staleDestinations) == 0 {
		e.staleDestinations = nil
	}
	stale := prefixes.destinations[key]
	if stale == nil {
		return
	}
	if expected := e.selectPreference(stale.changedAt); stale.preference != expected {
		stale.preference = expected
		for _, switchID := range stale.switches {
			prefixes.setPrefixRoute(prefixRoute{switchID: switchID, l3VNI: key.l3VNI, prefix: key.prefix}, true, expected)
		}
	}
}

// setPrefixRoute uses an RD per switch, so that the reflector passes every path of a prefix.
func (prefixes *prefixExporter) setPrefixRoute(exported prefixRoute, isAdvertised bool, routePreference preference) {
	route := bgp.Route{
		Type: bgp.RoutePrefix, RD: bgp.NewIPv4RD(uint32(exported.switchID), uint16(exported.l3VNI)), Label: uint32(exported.l3VNI),
		IP: exported.prefix.Addr(), PrefixLength: uint8(exported.prefix.Bits()), Gateway: netip.IPv6Unspecified(),
	}
	if route.IP.Is4() {
		route.Gateway = netip.IPv4Unspecified()
	}
	prefixes.gateway.setRouteWith(&route, selectIf(isAdvertised, exported.switchID), routeOptions{preference: routePreference, hasNoExport: exported.isAnchor},
		prefixes.listRoutingCommunities(exported.switchID, exported.l3VNI)...)
}

func (prefixes *prefixExporter) listRoutingCommunities(switchID fabric.RouterID, l3VNI fabric.VNI) []bgp.ExtendedCommunity {
	return []bgp.ExtendedCommunity{prefixes.gateway.getRouteTarget(l3VNI), bgp.NewExtendedCommunity(bgp.KindRouterMAC, uint64(vrf.GetRouterMAC(switchID)))}
}

// exportSubnetHosting follows the start or the end of the type 3 route of key.
func (prefixes *prefixExporter) exportSubnetHosting(key floodKey, isHosted bool) {
	segment := prefixes.hosted[key.vni]
	if segment == nil {
		segment = &hostedSegment{subnet: prefixes.findSharedSubnet(key.vni)}
		prefixes.hosted[key.vni] = segment
		// Its addresses may have been exported under an earlier subnet.
		if len(prefixes.counts) > 0 || segment.subnet.Subnet != nil {
			prefixes.gateway.exporter.rescans.add(key.vni)
		}
	}
	if isHosted {
		segment.switches = append(segment.switches, key.switchID)
		prefixes.replacePrefixRoutes(nil, prefixes.listSubnetRoutes(segment.subnet, key.switchID))
		return
	}
	prefixes.replacePrefixRoutes(prefixes.listSubnetRoutes(segment.subnet, key.switchID), nil)
	if segment.switches = slices.DeleteFunc(segment.switches, func(id fabric.RouterID) bool { return id == key.switchID }); len(segment.switches) == 0 {
		delete(prefixes.hosted, key.vni)
	}
}

func (prefixes *prefixExporter) exportSubnets() {
	if !prefixes.areSubnetsStale {
		return
	}
	prefixes.areSubnetsStale = false
	for _, vni := range slices.Sorted(maps.Keys(prefixes.hosted)) {
		if segment, current := prefixes.hosted[vni], prefixes.findSharedSubnet(vni); current != segment.subnet {
			prefixes.replacePrefixRoutes(prefixes.listSubnetRoutes(segment.subnet, segment.switches...), prefixes.listSubnetRoutes(current, segment.switches...))
			segment.subnet = current
			prefixes.gateway.exporter.rescans.add(vni)
		}
	}
}

// noteDeclaration adds or removes record, unless it is nil or a tombstone.
func (prefixes *prefixExporter) noteDeclaration(record *vrf.Record, isAdded bool) {
	if record == nil || record.IsWithdrawn() {
		return
	}
	vm, byVNI := record.Value.(*vrf.Declaration).VM, prefixes.declarations
	if !prefixes.gateway.segments.Contains(vm.VNI) {
		return
	}
	if byVNI[vm.VNI] == nil {
		byVNI[vm.VNI] = map[fabric.MAC][]*vrf.Record{}
	}
	byMAC := byVNI[vm.VNI]
	if byMAC[vm.MAC] = slices.DeleteFunc(byMAC[vm.MAC], func(other *vrf.Record) bool { return other == record }); isAdded {
		byMAC[vm.MAC] = append(byMAC[vm.MAC], record)
	} else if len(byMAC[vm.MAC]) == 0 {
		delete(byMAC, vm.MAC)
	}
	prefixes.gateway.exporter.addresses.add(vm)
}

// listDeclaredRoutes returns the routes for the prefixes of the VM with key, whose other fields current has.
func (prefixes *prefixExporter) listDeclaredRoutes(key fabric.Key, current *advertisement) (routes []prefixRoute) {
	if current.subnet.Subnet == nil || len(prefixes.gateway.exporter.racks[current.rack].aliases) == 0 {
		return nil
	}
	for _, record := range prefixes.declarations[key.VNI][key.MAC] {
		for _, prefix := range record.ListPrefixes() {
			if fabric.RackID(record.Owner) == current.rack {
				routes = append(routes, prefixRoute{switchID: current.nextHop, l3VNI: current.subnet.l3VNI, prefix: prefix})
			}
		}
	}
	return routes
}

// rescanDeclarations queues the VMs of vni that have prefixes.
func (prefixes *prefixExporter) rescanDeclarations(vni fabric.VNI) {
	for _, mac := range slices.Sorted(maps.Keys(prefixes.declarations[vni])) {
		prefixes.gateway.exporter.addresses.add(fabric.Key{VNI: vni, MAC: mac})
	}
}
