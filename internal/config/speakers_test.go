package config

import (
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
)

func parsePrefixes(text string) (prefixes []netip.Prefix) {
	for field := range strings.FieldsSeq(text) {
		prefixes = append(prefixes, netip.MustParsePrefix(field))
	}
	return prefixes
}

func TestNewSpeakersWaitForTheirGuards(t *testing.T) {
	running := Reflector{Allow: parsePrefixes("10.1.0.0/16 10.2.0.0/24 10.3.0.0/24")}
	allowed, common := parsePrefixes("10.1.1.0/24 10.2.0.0/16 10.4.0.0/24"), parsePrefixes("10.1.1.0/24 10.2.0.0/24")
	for name, test := range map[string]struct {
		next     Reflector
		expected []netip.Prefix
	}{
		"no guard changes": {Reflector{}, allowed},
		"key":              {Reflector{MD5Keys: []MD5Key{{Prefix: allowed[2]}}}, common},
		"filter":           {Reflector{Filters: []Filter{{RouterID: 1}}}, common},
		"gateway":          {Reflector{Gateway: &Gateway{}}, common},
		"insecure":         {Reflector{Router: Router{IsInsecure: true}}, common},
	} {
		test.next.Allow = allowed
		if merged := running.MergeReloadable(test.next); !slices.Equal(merged.Allow, test.expected) {
			t.Errorf("%s: allow is %v, expected %v", name, merged.Allow, test.expected)
		}
	}
}

func TestVTEPsOfOneEthernetSegmentNeedEqualSegments(t *testing.T) {
	for name, test := range map[string]struct {
		segments VNIRanges
		isValid  bool
	}{
		"default":          {nil, true},
		"superset":         {VNIRanges{{1, 1000}}, true},
		"other boundaries": {VNIRanges{{100, 104}, {105, 109}, {200, 200}}, true},
		"subset":           {VNIRanges{{100, 109}}, false},
	} {
		check := newValidator(func(_, format string, arguments ...any) error { return fmt.Errorf(format, arguments...) })
		check.requireGateway(&Reflector{Router: Router{ASN: 65000}, Allow: parsePrefixes("10.0.0.0/8"), Gateway: &Gateway{
			Segments:         VNIRanges{{100, 109}, {200, 200}},
			VTEPs:            []VTEP{{Address: 0x0a000001, Rack: 1}, {Address: 0x0a000002, Rack: 2, Segments: test.segments}},
			EthernetSegments: []EthernetSegment{{ESI: fabric.ESI{9: 1}, Rack: 3, VTEPs: []fabric.RouterID{0x0a000001, 0x0a000002}}},
		}})
		if (check.err == nil) != test.isValid || check.err != nil && !strings.Contains(check.err.Error(), "differ in gateway.vteps[].segments") {
			t.Errorf("%s: the error is %v, expected a valid configuration: %t", name, check.err, test.isValid)
		}
	}
}

func TestAnotherRouterIDAvoidsNoFilter(t *testing.T) {
	const sharedSource = 10 << 24
	settings := Reflector{Filters: []Filter{
		{RouterID: 1, RouteTargets: []bgp.RouteTarget{1, 2}},
		{RouterID: 2, Sources: parsePrefixes("10.0.0.0/8"), RouteTargets: []bgp.RouteTarget{2, 3}},
		{RouterID: 3, Sources: parsePrefixes("10.0.0.0/8"), RouteTargets: []bgp.RouteTarget{3, 4}},
	}}
	for name, test := range map[string]struct {
		routerID fabric.RouterID
		source   fabric.IPv4
		expected []bgp.RouteTarget
	}{
		"no filter":                     {9, 9, nil},
		"router ID only":                {1, 9, []bgp.RouteTarget{1, 2}},
		"default source only":           {9, 1, []bgp.RouteTarget{1, 2}},
		"router ID of another filter":   {2, 1, []bgp.RouteTarget{2}},
		"no common target":              {3, 1, []bgp.RouteTarget{}},
		"shared source":                 {2, sharedSource, []bgp.RouteTarget{2, 3}},
		"unknown ID at a shared source": {9, sharedSource, []bgp.RouteTarget{3}},
	} {
		if targets := settings.GetRouteTargets(test.routerID, test.source); !reflect.DeepEqual(targets, test.expected) {
			t.Errorf("%s: the route targets are %#v, expected %#v", name, targets, test.expected)
		}
	}
}

func TestFilterIncludesDerivedTargetOnlyOfOwnAS(t *testing.T) {
	const ownASN, otherASN = 4200000001, 4200000002
	makeTarget := func(asn uint64) bgp.RouteTarget {
		return bgp.RouteTarget(bgp.NewExtendedCommunity(bgp.KindTargetFourOctetAS, asn<<16|100))
	}
	settings := Reflector{Filters: []Filter{{RouterID: 1, RouteTargets: []bgp.RouteTarget{makeTarget(ownASN), makeTarget(otherASN)}}}}
	settings.ASN = ownASN
	expected := []bgp.RouteTarget{makeTarget(ownASN), makeTarget(otherASN), bgp.RouteTarget(bgp.NewRouteTarget(59905, 100))}
	if targets := settings.GetRouteTargets(1, 1); !reflect.DeepEqual(targets, expected) {
		t.Errorf("the route targets are %#v, expected %#v", targets, expected)
	}
}
