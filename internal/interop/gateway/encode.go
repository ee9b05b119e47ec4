package gateway

import (
	"encoding/binary"
	"math"
	"net/netip"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
)

// getBlock returns the number in the RD of the per-ES route that has the route target of vni. One
// route takes at most 256 of them, which fit a message of 4,096 bytes (RFC 7432 section 8.2).
func getBlock(vni fabric.VNI) uint16 { return uint16(vni) >> 8 }

// getRouteTarget returns ASN:VNI. The configuration ensures that both fit.
func (g *Gateway) getRouteTarget(vni fabric.VNI) bgp.ExtendedCommunity {
	if g.asn > math.MaxUint16 {
		return bgp.NewExtendedCommunity(bgp.KindTargetFourOctetAS, uint64(g.asn)<<16|uint64(vni))
	}
	return bgp.NewRouteTarget(uint16(g.asn), uint32(vni))
}

// replaceMACRoutes advertises a route with the MAC alone, and one with each IP. Their RD belongs to the
// tenant segment, so a move replaces them.
func (g *Gateway) replaceMACRoutes(key fabric.Key, previous, current *advertisement) {
	route := bgp.Route{Type: bgp.RouteMACIP, RD: bgp.NewASRD(bgp.ConvertToTwoOctetAS(g.asn), uint32(key.VNI)), ESI: current.rack.ESI(), Label: uint32(key.VNI)}
	key.MAC.AppendTo(route.MAC[:0])
	communities := []bgp.ExtendedCommunity{g.getRouteTarget(key.VNI)}
	if current.mobility > 0 {
		communities = append(communities, bgp.NewMobility(current.mobility))
	}
	isUnchanged, options := previous.hasEqualAttributes(current), routeOptions{preference: current.preference}
	for _, former := range previous.ips {
		if !slices.ContainsFunc(current.ips, func(bound boundIP) bool { return bound.ip == former.ip }) {
			route.IP = former.ip.Addr()
			g.setRoute(&route, 0)
		}
	}
	if route.IP = (netip.Addr{}); !isUnchanged && (previous.nextHop != 0 || current.nextHop != 0) {
		g.setRouteWith(&route, current.nextHop, options, communities...)
	}
	for _, bound := range current.ips {
		if isUnchanged && slices.Contains(previous.ips, bound) {
			continue
		}
		route.IP, route.Label2 = bound.ip.Addr(), uint32(current.subnet.l3VNI)
		extended := communities
		if route.HasLabel2 = current.subnet.routes(route.IP); route.HasLabel2 {
			extended = append(extended, g.prefixes.listRoutingCommunities(current.nextHop, current.subnet.l3VNI)...)
		}
		if route.IP.Is6() {
			extended = append(extended, bound.getNeighborFlags())
		}
		g.setRouteWith(&route, current.nextHop, options, extended...)
	}
}

// getNeighborFlags returns the ARP/ND community of an IPv6 address (RFC 9047 section 2).
func (bound boundIP) getNeighborFlags() bgp.ExtendedCommunity {
	const routerFlag, overrideFlag = 1 << 40, 2 << 40
	if bound.isRouter {
		return bgp.NewExtendedCommunity(bgp.KindNeighborFlags, overrideFlag|routerFlag)
	}
	return bgp.NewExtendedCommunity(bgp.KindNeighborFlags, overrideFlag)
}

// setSegmentRoute advertises an all-active per-ES route for vnis, or withdraws it if there are none.
func (g *Gateway) setSegmentRoute(switchID fabric.RouterID, rack fabric.RackID, block uint16, vnis []fabric.VNI) {
	route := bgp.Route{Type: bgp.RouteAutoDiscovery, RD: bgp.NewIPv4RD(uint32(switchID), block), ESI: rack.ESI(), Tag: bgp.MaxEthernetTag}
	communities := make([]bgp.ExtendedCommunity, 0, len(vnis)+2)
	for _, vni := range vnis {
		communities = append(communities, g.getRouteTarget(vni))
	}
	g.setRoute(&route, selectIf(len(vnis) > 0, switchID), append(communities, bgp.NewExtendedCommunity(bgp.KindESILabel, 0))...)
}

// setAliasRoute advertises or withdraws a per-EVI route.
func (g *Gateway) setAliasRoute(switchID fabric.RouterID, rack fabric.RackID, vni fabric.VNI, isAdvertised bool) {
	route := bgp.Route{Type: bgp.RouteAutoDiscovery, RD: bgp.NewIPv4RD(uint32(switchID), uint16(vni)), ESI: rack.ESI(), Label: uint32(vni)}
	g.setRoute(&route, selectIf(isAdvertised, switchID), g.getRouteTarget(vni))
}

func (g *Gateway) setMulticastRoute(key floodKey, isAdvertised bool) {
	// The NLRI of this type has no label. setRoute puts it in the PMSI Tunnel attribute.
	route := bgp.Route{
		Type: bgp.RouteMulticast, RD: bgp.NewIPv4RD(uint32(key.switchID), uint16(key.vni)), IP: fabric.IPv4(key.switchID).Addr(), Label: uint32(key.vni),
	}
	g.setRoute(&route, selectIf(isAdvertised, key.switchID), g.getRouteTarget(key.vni))
}

func selectIf(isAdvertised bool, nextHop fabric.RouterID) fabric.RouterID {
	if isAdvertised {
		return nextHop
	}
	return 0
}

// routeOptions selects the attributes that are no extended communities.
type routeOptions struct {
	preference  preference
	hasNoExport bool
}

func (options routeOptions) appendAttributes(buffer []byte) []byte {
	if buffer = bgp.AppendAttributesWithPreference(buffer, uint32(bgp.DefaultLocalPreference+int(options.preference))); options.hasNoExport {
		buffer = binary.BigEndian.AppendUint32(append(buffer, bgp.FlagOptional|bgp.FlagTransitive, byte(bgp.AttributeCommunities), 4), bgp.CommunityNoExport)
	}
	return buffer
}

// setRoute advertises route, or withdraws it if nextHop is zero.
func (g *Gateway) setRoute(route *bgp.Route, nextHop fabric.RouterID, communities ...bgp.ExtendedCommunity) {
	g.setRouteWith(route, nextHop, routeOptions{}, communities...)
}

// setRouteWith is setRoute with options.
func (g *Gateway) setRouteWith(route *bgp.Route, nextHop fabric.RouterID, options routeOptions, communities ...bgp.ExtendedCommunity) {
	e := &g.exporter
	e.routeCount++
	if e.nlri = route.AppendTo(e.nlri[:0]); nextHop == 0 {
		e.encodedMessage = bgp.AppendUnreach(e.encodedMessage[:0], bgp.FamilyEVPN, e.nlri)
	} else {
		communities = append(communities, bgp.NewExtendedCommunity(bgp.KindEncapsulation, bgp.EncapsulationVXLAN))
		e.attributes = bgp.AppendExtendedCommunities(options.appendAttributes(e.attributes[:0]), communities...)
		if route.Type == bgp.RouteMulticast {
			e.attributes = bgp.PMSI{TunnelType: bgp.TunnelIngressReplication, Label: route.Label, Endpoint: route.IP}.AppendTo(e.attributes)
		}
		address := fabric.IPv4(nextHop).Addr().As4()
		e.encodedMessage = bgp.AppendReach(e.encodedMessage[:0], bgp.FamilyEVPN, address[:], e.nlri, e.attributes)
	}
	if err := g.speakers.ApplyLocalUpdate(g.now, e.encodedMessage[bgp.HeaderLength:]); err != nil {
		g.logger.Error("route not exported", "type", route.Type, "next_hop", nextHop, "error", err)
	}
}
