package gateway

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
	"bilvane.example/evpn/internal/core/vrf"
)

const testL3VNI fabric.VNI = 200

func newPrefixRoute(vtep fabric.RouterID, routerMAC fabric.MAC) testRoute {
	route := bgp.Route{Type: bgp.RoutePrefix, IP: netip.MustParseAddr("198.51.100.0"), PrefixLength: 24, Gateway: netip.IPv4Unspecified()}
	return newRoute(vtep, route, testL3VNI, bgp.NewExtendedCommunity(bgp.KindRouterMAC, uint64(routerMAC)))
}

// addNetwork makes testVNI the subnet 10.0.0.0/24.
func (f *fixture) addNetwork(id vrf.NetworkID, l3VNI fabric.VNI) {
	f.WriteNetworkRecord(&vrf.Record{Key: vrf.GetNetworkKey(id), Sequence: 1, Value: &vrf.Network{Name: fmt.Sprint("n", id), VNI: l3VNI}})
	f.WriteNetworkRecord(&vrf.Record{Key: vrf.GetSubnetKey(id, testVNI), Sequence: 1, Value: &vrf.Subnet{Gateways: []netip.Prefix{netip.MustParsePrefix("10.0.0.1/24")}}})
}

// requireRouterMACs checks the external routes that the switches would use for the prefix of newPrefixRoute.
func (f *fixture) requireRouterMACs(t *testing.T, expected ...fabric.MAC) {
	t.Helper()
	f.runFor(time.Second)
	var macs []fabric.MAC
	_, records := f.networks.FindMatch(1, netip.MustParseAddr("198.51.100.1"), 32)
	for _, record := range records {
		macs = append(macs, record.Value.(*vrf.ExternalRoute).RouterMAC)
	}
	if slices.Sort(macs); !slices.Equal(macs, expected) {
		t.Fatalf("the Router's MACs are %v, expected %v", macs, expected)
	}
}

func (r *testReflector) countRouted(substring string) (count int) {
	for description := range maps.Values(r.exported) {
		if strings.HasPrefix(description, "routed") && strings.Contains(description, substring) {
			count++
		}
	}
	return count
}

func TestImportedPrefixFollowsItsRoute(t *testing.T) {
	f := newFixture(t, 1)
	r := f.reflectors[0]
	r.connect(lowVTEP, false)
	r.connect(highVTEP, false)
	// The route precedes its network.
	r.receive(lowVTEP, newPrefixRoute(lowVTEP, testMAC).encodeAdvertisement())
	f.requireRouterMACs(t)
	f.addNetwork(1, testL3VNI)
	f.requireRouterMACs(t, testMAC)
	r.receive(lowVTEP, newPrefixRoute(lowVTEP, testMAC+1).encodeAdvertisement())
	r.receive(highVTEP, newPrefixRoute(highVTEP, testMAC+2).encodeAdvertisement())
	f.requireRouterMACs(t, testMAC+1, testMAC+2)
	if r.countRouted("198.51.100.0") != 0 {
		t.Errorf("the exported routes are %v, expected no imported prefix", r.exported)
	}
	r.receive(lowVTEP, newPrefixRoute(lowVTEP, testMAC+1).encodeWithdrawal())
	f.requireRouterMACs(t, testMAC+2)
	r.disconnect(highVTEP)
	f.requireRouterMACs(t)
}

func TestImportedPrefixSurvivesRestartOfGateway(t *testing.T) {
	for _, isRepeated := range []bool{true, false} {
		f, advertisement := newFixture(t, 1), newPrefixRoute(lowVTEP, testMAC).encodeAdvertisement()
		f.addNetwork(1, testL3VNI)
		f.reflectors[0].connect(lowVTEP, false)
		f.reflectors[0].receive(lowVTEP, advertisement)
		f.requireRouterMACs(t, testMAC)
		version := f.networks.GetVersion(1)
		f.startReflector(0)
		r := f.reflectors[0]
		r.connect(lowVTEP, false)
		if f.requireRouterMACs(t, testMAC); isRepeated {
			r.receive(lowVTEP, advertisement)
		}
		if r.receive(lowVTEP, bgp.AppendUnreach(nil, bgp.FamilyEVPN, nil)); !isRepeated {
			f.requireRouterMACs(t)
		} else if f.requireRouterMACs(t, testMAC); f.networks.GetVersion(1) != version {
			t.Errorf("the table has the version %d, expected the unchanged %d", f.networks.GetVersion(1), version)
		}
	}
}

func (f *fixture) stopSecondGateway() {
	f.failed[f.reflectors[1].gateway.routerID], f.reflectors = true, f.reflectors[:1]
	f.noteTopology()
}

// newTwoGatewayFixture has two gateways with one route of lowVTEP. The first then loses its path to the second.
func newTwoGatewayFixture(t *testing.T) *fixture {
	f := newFixture(t, 2)
	f.addNetwork(1, testL3VNI)
	for _, r := range f.reflectors {
		r.connect(lowVTEP, false)
		r.receive(lowVTEP, newPrefixRoute(lowVTEP, testMAC).encodeAdvertisement())
		r.receive(lowVTEP, bgp.AppendUnreach(nil, bgp.FamilyEVPN, nil))
	}
	f.requireRouterMACs(t, testMAC, testMAC)
	f.stopSecondGateway()
	// The second gateway may be running, and would do the same to the records of the first.
	f.requireRouterMACs(t, testMAC, testMAC)
	return f
}

func TestSecondGatewayReplacesRoutesOfUnreachableOne(t *testing.T) {
	f := newTwoGatewayFixture(t)
	f.reflectors[0].receive(lowVTEP, newPrefixRoute(lowVTEP, testMAC).encodeWithdrawal())
	f.requireRouterMACs(t)

	f = newTwoGatewayFixture(t)
	f.reflectors[0].receive(lowVTEP, newPrefixRoute(lowVTEP, testMAC+1).encodeAdvertisement())
	f.requireRouterMACs(t, testMAC+1)
}

func TestWithdrawalOfCopyLosesToLaterWriteOfItsGateway(t *testing.T) {
	f := newTwoGatewayFixture(t)
	_, records := f.networks.FindMatch(1, netip.MustParseAddr("198.51.100.1"), 32)
	copied := records[slices.IndexFunc(records, func(record *vrf.Record) bool { return f.failed[fabric.RouterID(record.Owner)] })]
	changed := *copied.Value.(*vrf.ExternalRoute)
	changed.RouterMAC++
	// The other side of the partition gets the border router's UPDATE first.
	written := f.networks.MakeSuccessor(f.reflectors[0].GetFabricTime(f.now), copied.Key, &changed)
	f.runFor(time.Second)
	f.reflectors[0].receive(lowVTEP, newPrefixRoute(lowVTEP, testMAC+1).encodeAdvertisement())
	f.requireRouterMACs(t, testMAC+1)
	f.WriteNetworkRecord(written)
	f.requireRouterMACs(t, testMAC+1, testMAC+1)
}

func TestConflictWithdrawsRoutesOfSubnet(t *testing.T) {
	f := newFixture(t, 1)
	r := f.reflectors[0]
	f.addNetwork(1, testL3VNI)
	f.claimAddress(testKey, 1, 0x0a000005)
	declaration := &vrf.Declaration{VM: testKey, Prefixes: []netip.Prefix{netip.MustParsePrefix("10.244.0.0/16")}}
	f.WriteNetworkRecord(&vrf.Record{Key: vrf.GetDeclarationKey(1, 0), Sequence: 1, Value: declaration})
	if f.runFor(time.Second); r.countRouted("10.0.0.0/24") != 2 || r.countRouted("10.0.0.5") != 1 || r.countRouted("10.244.0.0/16") != 1 {
		t.Fatalf("the exported routes are %v, expected the subnet from both switches, the host and its prefix", r.exported)
	}
	f.addNetwork(2, testL3VNI+1)
	if f.runFor(time.Second); r.countRouted("") != 0 {
		t.Errorf("the exported routes are %v, expected none in an L3 VNI", r.exported)
	}
}

// findExternalRoutes returns the routes of the longest match of address, by VTEP.
func (f *fixture) findExternalRoutes(address string) map[fabric.RouterID]*vrf.ExternalRoute {
	f.runFor(time.Second)
	routes := map[fabric.RouterID]*vrf.ExternalRoute{}
	_, records := f.networks.FindMatch(1, netip.MustParseAddr(address), 32)
	for _, record := range records {
		route := record.Value.(*vrf.ExternalRoute)
		routes[route.VTEP] = route
	}
	return routes
}

// pathAttributes are those that order the paths of a prefix.
type pathAttributes struct{ localPreference, med, mobility uint32 }

func (path pathAttributes) encodeAdvertisement(route testRoute) []byte {
	attributes := []byte{bgp.FlagTransitive, byte(bgp.AttributeOrigin), 1, 0, bgp.FlagTransitive, byte(bgp.AttributeASPath), 0}
	attributes = binary.BigEndian.AppendUint32(append(attributes, bgp.FlagOptional, byte(bgp.AttributeMED), 4), path.med)
	attributes = binary.BigEndian.AppendUint32(append(attributes, bgp.FlagTransitive, byte(bgp.AttributeLocalPreference), 4), path.localPreference)
	attributes = bgp.AppendExtendedCommunities(attributes, append(route.communities, bgp.NewExtendedCommunity(bgp.KindMobility, uint64(path.mobility)))...)
	return bgp.AppendReach(nil, bgp.FamilyEVPN, fabric.IPv4(route.vtep).Addr().AsSlice(), route.AppendTo(nil), attributes)
}

func TestPrefixPreferenceFollowsPathAttributes(t *testing.T) {
	f := newFixture(t, 1)
	r := f.reflectors[0]
	f.addNetwork(1, testL3VNI)
	r.connect(lowVTEP, false)
	r.connect(highVTEP, false)
	// Each step replaces both routes. expectedOrder compares the preference of lowVTEP with that of highVTEP.
	for _, step := range []struct {
		low, high     pathAttributes
		expectedOrder int
	}{
		{pathAttributes{localPreference: 200, med: 50}, pathAttributes{localPreference: 100, mobility: 9}, 1},
		{pathAttributes{localPreference: 1<<32 - 2}, pathAttributes{localPreference: 1<<32 - 1, med: 1<<32 - 1}, -1},
		{pathAttributes{localPreference: 100, med: 10}, pathAttributes{localPreference: 100, med: 20, mobility: 9}, 1},
		{pathAttributes{localPreference: 100}, pathAttributes{localPreference: 100, mobility: 9}, 0},
	} {
		r.receive(lowVTEP, step.low.encodeAdvertisement(newPrefixRoute(lowVTEP, testMAC)))
		r.receive(highVTEP, step.high.encodeAdvertisement(newPrefixRoute(highVTEP, testMAC+1)))
		routes := f.findExternalRoutes("198.51.100.1")
		if len(routes) != 2 || cmp.Compare(routes[lowVTEP].Preference, routes[highVTEP].Preference) != step.expectedOrder {
			t.Errorf("with %+v the routes are %+v and %+v", step, routes[lowVTEP], routes[highVTEP])
		}
	}
}

func TestEachPrefixOfUpdateKeepsItsGatewayIP(t *testing.T) {
	f := newFixture(t, 1)
	r := f.reflectors[0]
	f.addNetwork(1, testL3VNI)
	r.connect(lowVTEP, false)
	first, second := newPrefixRoute(lowVTEP, testMAC), newPrefixRoute(lowVTEP, testMAC)
	// With a gateway IP the label may be zero, and the route target then selects the L3 VNI.
	second.IP, second.Label = netip.MustParseAddr("203.0.113.0"), 0
	for _, gateways := range [][2]string{{"10.0.0.5", "10.0.0.6"}, {"0.0.0.0", "10.0.0.7"}} {
		first.Gateway, second.Gateway = netip.MustParseAddr(gateways[0]), netip.MustParseAddr(gateways[1])
		attributes := bgp.AppendExtendedCommunities(bgp.AppendInternalAttributes(nil), first.communities...)
		r.receive(lowVTEP, bgp.AppendReach(nil, bgp.FamilyEVPN, fabric.IPv4(lowVTEP).Addr().AsSlice(), second.AppendTo(first.AppendTo(nil)), attributes))
		for _, sent := range []testRoute{first, second} {
			route := f.findExternalRoutes(sent.IP.String())[lowVTEP]
			if route == nil || route.VNI != testL3VNI || cmp.Or(route.GatewayIP, netip.IPv4Unspecified()) != sent.Gateway {
				t.Errorf("the route of %v is %+v, expected the gateway IP %v in testL3VNI", sent.IP, route, sent.Gateway)
			}
		}
	}
}
