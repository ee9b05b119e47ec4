package bgp_test

import (
	"bytes"
	"net"
	"net/netip"
	"reflect"
	"testing"

	gobgp "github.com/osrg/gobgp/v4/pkg/packet/bgp"

	"bilvane.example/evpn/internal/codec/bgp"
)

var (
	testESI  = [10]byte{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}
	testMAC  = [6]byte{2, 0, 0, 0xaa, 0xbb, 0xcc}
	testIPv4 = netip.MustParseAddr("10.1.2.0")
	testIPv6 = netip.MustParseAddr("2001:db8::")
	testRD   = bgp.NewASRD(65000, 70000)
	nextHop  = []byte{10, 0, 0, 1}
)

func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func listRoutes() (routes []bgp.Route) {
	routes = append(routes,
		bgp.Route{Type: bgp.RouteAutoDiscovery, RD: testRD, ESI: testESI, Tag: bgp.MaxEthernetTag},
		bgp.Route{Type: bgp.RouteAutoDiscovery, RD: testRD, ESI: testESI, Tag: 5, Label: 0xabcdef},
		bgp.Route{Type: bgp.RouteMACIP, RD: testRD, ESI: testESI, Tag: 5, MAC: testMAC, Label: 0xabcdef})
	for _, ip := range []netip.Addr{testIPv4, testIPv6} {
		routes = append(routes,
			bgp.Route{Type: bgp.RouteMACIP, RD: testRD, ESI: testESI, MAC: testMAC, IP: ip, Label: 7},
			bgp.Route{Type: bgp.RouteMACIP, RD: testRD, MAC: testMAC, IP: ip, Label: 7, Label2: 8, HasLabel2: true},
			bgp.Route{Type: bgp.RouteMulticast, RD: testRD, Tag: 5, IP: ip},
			bgp.Route{Type: bgp.RouteEthernetSegment, RD: testRD, ESI: testESI, IP: ip},
			bgp.Route{Type: bgp.RoutePrefix, RD: testRD, Tag: 5, IP: ip, PrefixLength: 32, Gateway: ip.Next(), Label: 7})
	}
	return routes
}

func convertRoute(route bgp.Route) *gobgp.EVPNNLRI {
	rd := gobgp.NewRouteDistinguisherTwoOctetAS(65000, 70000)
	esi := gobgp.EthernetSegmentIdentifier{Type: gobgp.ESIType(route.ESI[0]), Value: route.ESI[1:]}
	switch route.Type {
	case bgp.RouteAutoDiscovery:
		return gobgp.NewEVPNEthernetAutoDiscoveryRoute(rd, esi, route.Tag, route.Label)
	case bgp.RouteMACIP:
		labels := []uint32{route.Label}
		if route.HasLabel2 {
			labels = append(labels, route.Label2)
		}
		return requireValue(gobgp.NewEVPNMacIPAdvertisementRoute(rd, esi, route.Tag, net.HardwareAddr(route.MAC[:]).String(), route.IP, labels))
	case bgp.RouteMulticast:
		return requireValue(gobgp.NewEVPNMulticastEthernetTagRoute(rd, route.Tag, route.IP))
	case bgp.RouteEthernetSegment:
		return requireValue(gobgp.NewEVPNEthernetSegmentRoute(rd, esi, route.IP))
	}
	return requireValue(gobgp.NewEVPNIPPrefixRoute(rd, esi, route.Tag, route.PrefixLength, route.IP, route.Gateway, route.Label))
}

func TestUpdatesAgreeWithGoBGP(t *testing.T) {
	pmsi := bgp.PMSI{TunnelType: bgp.TunnelIngressReplication, Label: 0xabcdef, Endpoint: testIPv4}
	communities := []bgp.ExtendedCommunity{
		bgp.NewRouteTarget(65000, 70000), bgp.NewMobility(9), bgp.NewExtendedCommunity(bgp.KindEncapsulation, bgp.EncapsulationVXLAN),
		bgp.NewExtendedCommunity(bgp.KindESILabel, 77), bgp.NewExtendedCommunity(bgp.KindRouterMAC, 0x020000000001),
		bgp.NewExtendedCommunity(bgp.KindDefaultGateway, 0),
	}
	for _, route := range listRoutes() {
		attributes := []gobgp.PathAttributeInterface{
			requireValue(gobgp.NewPathAttributeMpReachNLRI(gobgp.RF_EVPN, []gobgp.PathNLRI{{NLRI: convertRoute(route)}}, netip.AddrFrom4([4]byte(nextHop)))),
			gobgp.NewPathAttributeOrigin(0), gobgp.NewPathAttributeAsPath(nil), gobgp.NewPathAttributeLocalPref(100),
			gobgp.NewPathAttributeExtendedCommunities([]gobgp.ExtendedCommunityInterface{
				gobgp.NewTwoOctetAsSpecificExtended(gobgp.EC_SUBTYPE_ROUTE_TARGET, 65000, 70000, true), gobgp.NewMacMobilityExtended(9, false),
				gobgp.NewEncapExtended(gobgp.TUNNEL_TYPE_VXLAN), gobgp.NewESILabelExtended(77, false),
				gobgp.NewRoutersMacExtended("02:00:00:00:00:01"), gobgp.NewDefaultGatewayExtended(),
			}),
			gobgp.NewPathAttributePmsiTunnel(gobgp.PMSI_TUNNEL_TYPE_INGRESS_REPL, false, 0xabcdef, requireValue(gobgp.NewIngressReplTunnelID(testIPv4))),
		}
		var update bgp.Update
		if err := update.Parse(requireValue(gobgp.NewBGPUpdateMessage(nil, attributes, nil).Serialize())[bgp.HeaderLength:]); err != nil {
			t.Fatal(err)
		}
		nlri, rest, err := bgp.SplitNLRI(update.Reach)
		if err != nil || len(rest) != 0 || nlri.Decode() != route || update.CheckRoute(nlri) != nil || !bytes.Equal(update.NextHop, nextHop) {
			t.Fatalf("GoBGP's encoding %x of %+v is parsed differently: %v", update.Reach, route, err)
		}
		for index, community := range communities {
			if actual := update.ExtendedCommunities.At(index); actual != community {
				t.Fatalf("extended community %d is %#x, expected %#x", index, actual, community)
			}
		}
		if attribute, _ := update.FindAttribute(bgp.AttributePMSI); requireValue(bgp.ParsePMSI(attribute.Value)) != pmsi {
			t.Fatalf("PMSI Tunnel attribute %x is parsed differently", attribute.Value)
		}

		encoded := pmsi.AppendTo(bgp.AppendExtendedCommunities(bgp.AppendInternalAttributes(nil), communities...))
		message := requireValue(gobgp.ParseBGPMessage(bgp.AppendReach(nil, bgp.FamilyEVPN, nextHop, route.AppendTo(nil), encoded)))
		for index, expected := range attributes {
			actual := message.Body.(*gobgp.BGPUpdate).PathAttributes[index]
			if !bytes.Equal(requireValue(actual.MarshalJSON()), requireValue(expected.MarshalJSON())) {
				t.Fatalf("GoBGP parsed %s, expected %s", actual, expected)
			}
		}
		requireValue(gobgp.ParseBGPMessage(bgp.AppendUnreach(nil, bgp.FamilyEVPN, nlri.AppendKey(nil))))
	}
}

func TestConstraintAgreesWithGoBGP(t *testing.T) {
	target := gobgp.NewTwoOctetAsSpecificExtended(gobgp.EC_SUBTYPE_ROUTE_TARGET, 65000, 7, true)
	for constraint, oracle := range map[bgp.Constraint]*gobgp.RouteTargetMembershipNLRI{
		{}:                             gobgp.NewRouteTargetMembershipNLRI(0, nil),
		{Length: 32, OriginAS: 100000}: gobgp.NewRouteTargetMembershipNLRI(100000, nil),
		{Length: 96, OriginAS: 100000, Target: bgp.NewRouteTarget(65000, 7)}: gobgp.NewRouteTargetMembershipNLRI(100000, target),
	} {
		encoded := requireValue(oracle.Serialize())
		if parsed, _, err := bgp.SplitConstraint(encoded); err != nil || parsed != constraint || !bytes.Equal(constraint.AppendTo(nil), encoded) {
			t.Errorf("GoBGP's encoding of %+v is %x, parsed as %+v: %v", constraint, encoded, parsed, err)
		}
		if !constraint.Matches(bgp.NewRouteTarget(65000, 7)) || constraint.Matches(bgp.NewRouteTarget(65000, 8)) != (constraint.Length < 96) {
			t.Errorf("%+v matches the wrong route targets", constraint)
		}
	}
}

func TestSessionMessagesAgreeWithGoBGP(t *testing.T) {
	open := bgp.Open{ASN: 100000, HoldSeconds: 90, RouterID: 0x0a010200, Capabilities: bgp.Capabilities{
		Families: []bgp.Family{bgp.FamilyEVPN, bgp.FamilyConstraint}, HasFourOctetAS: true, HasRouteRefresh: true, HasExtendedMessage: true,
		GracefulRestart: &bgp.GracefulRestart{
			IsRestarted: true, HasNotification: true, RestartSeconds: 120, Families: []bgp.RestartFamily{{Family: bgp.FamilyEVPN, IsForwardingKept: true}},
		},
		HasLongLived: true, LongLivedFamilies: []bgp.RestartFamily{{Family: bgp.FamilyEVPN, StaleSeconds: 70000}},
		Unknown: []bgp.RawCapability{{Code: 239, Value: []byte{1, 2}}},
	}}
	oracleOpen := requireValue(gobgp.NewBGPOpenMessage(bgp.ASTrans, 90, testIPv4, []gobgp.OptionParameterInterface{
		gobgp.NewOptionParameterCapability([]gobgp.ParameterCapabilityInterface{
			gobgp.NewCapMultiProtocol(gobgp.RF_EVPN), gobgp.NewCapMultiProtocol(gobgp.RF_RTC_UC),
			gobgp.NewCapRouteRefresh(), gobgp.NewCapExtendedMessage(), gobgp.NewCapFourOctetASNumber(100000),
			gobgp.NewCapGracefulRestart(true, true, 120, []*gobgp.CapGracefulRestartTuple{gobgp.NewCapGracefulRestartTuple(gobgp.RF_EVPN, true)}),
			gobgp.NewCapLongLivedGracefulRestart([]*gobgp.CapLongLivedGracefulRestartTuple{gobgp.NewCapLongLivedGracefulRestartTuple(gobgp.RF_EVPN, false, 70000)}),
			gobgp.NewCapUnknown(239, []byte{1, 2}),
		}),
	}))
	refresh, notification := bgp.RouteRefresh{Family: bgp.FamilyEVPN, Subtype: 1}, &bgp.Notification{Code: bgp.CeaseShutdown, Reason: "upgrade"}
	for oracle, encoded := range map[*gobgp.BGPMessage][]byte{
		oracleOpen:                                 open.AppendTo(nil),
		gobgp.NewBGPKeepAliveMessage():             bgp.AppendKeepalive(nil),
		gobgp.NewBGPRouteRefreshMessage(25, 1, 70): refresh.AppendTo(nil),
		gobgp.NewBGPNotificationMessage(6, 2, []byte("\x07upgrade")): notification.AppendTo(nil),
	} {
		if expected := requireValue(oracle.Serialize()); !bytes.Equal(encoded, expected) {
			t.Errorf("encoded %x, GoBGP %x", encoded, expected)
		}
	}
	if parsed := requireValue(bgp.ParseOpen(open.AppendTo(nil)[bgp.HeaderLength:])); !reflect.DeepEqual(parsed, open) {
		t.Errorf("parsed %+v, expected %+v", parsed, open)
	}
	if parsed := requireValue(bgp.ParseRouteRefresh(refresh.AppendTo(nil)[bgp.HeaderLength:])); parsed != refresh {
		t.Errorf("parsed %+v, expected %+v", parsed, refresh)
	}
	if text := bgp.ParseNotification(notification.AppendTo(nil)[bgp.HeaderLength:]).Error(); text != `cease (6/2): "upgrade"` {
		t.Errorf("parsed %s", text)
	}
	if isEnd, family := requireValue(gobgp.ParseBGPMessage(bgp.AppendEndOfRIB(nil, bgp.FamilyEVPN))).Body.(*gobgp.BGPUpdate).IsEndOfRib(); !isEnd || family != gobgp.RF_EVPN {
		t.Errorf("GoBGP does not recognize End-of-RIB")
	}
}
