package gateway

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
	"bilvane.example/evpn/internal/core/vrf"
)

// newSharedPrefixFixture has two gateways with the route of newPrefixRoute.
func newSharedPrefixFixture(t *testing.T) *fixture {
	f := newConnectedFixture(t, 2)
	f.addNetwork(1, testL3VNI)
	f.advertiseRoutes(newPrefixRoute(lowVTEP, testMAC))
	f.requireRouterMACs(t, testMAC, testMAC)
	return f
}

func TestBrokenSessionKeepsNoContradictedPrefix(t *testing.T) {
	withdrawal, replacement := newPrefixRoute(lowVTEP, testMAC).encodeWithdrawal(), newPrefixRoute(lowVTEP, testMAC+1).encodeAdvertisement()
	for message, expected := range map[string][]fabric.MAC{string(withdrawal): nil, string(replacement): {testMAC + 1}} {
		for _, isRetained := range []bool{false, true} {
			f := newSharedPrefixFixture(t)
			broken := f.reflectors[0]
			if broken.isCutOff = true; isRetained {
				broken.connect(lowVTEP, true)
				broken.receive(lowVTEP, newPrefixRoute(lowVTEP, testMAC).encodeAdvertisement())
				broken.disconnect(lowVTEP)
			}
			f.requireRouterMACs(t, testMAC, testMAC)
			f.reflectors[1].receive(lowVTEP, []byte(message))
			f.runFor(time.Second)
			f.requireRouterMACs(t, expected...)
			// The speaker has yet to retransmit its UPDATE.
			broken.isCutOff = false
			f.runFor(5 * time.Second)
			f.requireRouterMACs(t, expected...)
		}
	}
}

func TestSuspendedPrefixReturnsWithItsSpeaker(t *testing.T) {
	f := newSharedPrefixFixture(t)
	f.reflectors[0].isCutOff = true
	f.reflectors[1].disconnect(lowVTEP)
	f.runFor(2 * time.Second)
	f.requireRouterMACs(t)
	f.reflectors[0].receiveKeepalive(lowVTEP)
	f.requireRouterMACs(t, testMAC)
	if f.runFor(time.Second); len(f.reflectors[0].gateway.externals.doubts) > 0 {
		t.Error("the doubt outlasts the speaker's message")
	}
}

func TestIdleSessionKeepsPrefixThatOtherGatewayLoses(t *testing.T) {
	f := newSharedPrefixFixture(t)
	writeCount := f.writeCount
	f.reflectors[1].receive(lowVTEP, newPrefixRoute(lowVTEP, testMAC).encodeWithdrawal())
	f.runFor(time.Minute)
	if f.requireRouterMACs(t, testMAC); f.writeCount != writeCount+1 {
		t.Errorf("%d records were written, expected one tombstone", f.writeCount-writeCount)
	}
}

func TestPartitionedGatewaysDoNotAlternateOnDifferentRoutes(t *testing.T) {
	f := newSharedPrefixFixture(t)
	f.reflectors[1].receive(lowVTEP, newPrefixRoute(lowVTEP, testMAC+1).encodeAdvertisement())
	f.requireRouterMACs(t, testMAC, testMAC+1)
	writeCount := f.writeCount
	// The shared table stands for the switches, which carry the records across.
	for _, r := range f.reflectors {
		f.failed[r.gateway.routerID] = true
	}
	f.noteTopology()
	for range 100 {
		for _, r := range f.reflectors {
			r.gateway.Advance(f.now)
		}
	}
	if f.writeCount > writeCount+4 {
		t.Fatalf("%d records were written, expected one withdrawal and one renewal per gateway", f.writeCount-writeCount)
	}
	f.requireRouterMACs(t, testMAC, testMAC+1)
	f.stopSecondGateway()
	f.runFor(lateCopyLifetime)
	f.requireRouterMACs(t, testMAC)
}

func TestAbsentSpeakerKeepsNoPrefixOfDeadGateway(t *testing.T) {
	f := newSharedPrefixFixture(t)
	r := f.reflectors[0]
	r.gateway.importer.vteps[lowVTEP].Speakers = []fabric.RouterID{lowVTEP, lowVTEP + 1}
	f.isPartitioned = true
	f.stopSecondGateway()
	f.requireRouterMACs(t, testMAC, testMAC)
	r.receive(lowVTEP, newPrefixRoute(lowVTEP, testMAC).encodeWithdrawal())
	f.requireRouterMACs(t)
}

// listManyRoutes returns count addresses in testVNI, and as many prefixes.
func listManyRoutes(count int) (routes []testRoute) {
	for index := range count {
		prefix := newPrefixRoute(lowVTEP, testMAC)
		prefix.IP = fabric.IPv4(20<<24 + index<<8).Addr()
		routes = append(routes, prefix, newMACRoute(lowVTEP, fabric.Key{VNI: testVNI, MAC: testMAC + fabric.MAC(index)}, fabric.ESI{}, bgp.NewMobility(0)))
	}
	return routes
}

func TestAuditsKeepWorkBudget(t *testing.T) {
	const count = 4 * workBudget
	f := newConnectedFixture(t, 2)
	r := f.reflectors[0]
	r.disconnect(lowVTEP)
	f.runFor(time.Minute)
	for _, route := range listManyRoutes(count) {
		f.reflectors[1].receive(lowVTEP, route.encodeAdvertisement())
	}
	f.runFor(time.Minute)
	f.stopSecondGateway()
	r.connect(lowVTEP, false)
	r.receive(lowVTEP, bgp.AppendEndOfRIB(nil, bgp.FamilyEVPN))
	for isBusy := true; isBusy; {
		writeCount, reviewCount := f.writeCount, len(r.gateway.importer.correctAt)
		isBusy = r.gateway.Advance(f.now) <= f.now
		if writeCount, reviewCount = f.writeCount-writeCount, len(r.gateway.importer.correctAt)-reviewCount; max(writeCount, reviewCount) > workBudget {
			t.Fatalf("one Advance wrote %d records and reviewed %d addresses, expected at most %d", writeCount, reviewCount, workBudget)
		}
	}
	f.runFor(time.Minute)
	if routeCount, addressCount := f.networks.GetStatus().ExternalRoutes, f.segments[testVNI].CountLive(); routeCount+addressCount+len(r.gateway.importer.keys.elements) > 0 {
		t.Errorf("%d external routes, %d addresses and %d keys remain, expected none", routeCount, addressCount, len(r.gateway.importer.keys.elements))
	}
}

func TestHostRouteNamesItsEthernetSegment(t *testing.T) {
	for esi, expected := range map[fabric.ESI]fabric.RackID{{}: fabric.NoRack, {9: 2}: fabric.NoRack, testESI: sharedSegmentRack} {
		f, route := newConnectedFixture(t, 1), newMACRoute(lowVTEP, testKey, esi, bgp.NewExtendedCommunity(bgp.KindRouterMAC, uint64(testMAC)))
		f.addNetwork(1, testL3VNI)
		route.IP, route.Label2, route.HasLabel2 = fabric.IPv4(0x0a000005).Addr(), uint32(testL3VNI), true
		route.communities = append(route.communities, bgp.NewRouteTarget(testASN, uint32(testL3VNI)))
		f.advertiseRoutes(route)
		if _, records := f.networks.FindMatch(1, route.IP, 32); records[0].Value.(*vrf.ExternalRoute).Rack != expected {
			t.Errorf("with the ESI %v the route is %+v, expected rack %d", esi, records[0].Value, expected)
		}
	}
}
