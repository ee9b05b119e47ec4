package gateway

import (
	"maps"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
)

// newConnectedFixture returns reflectors that each have both speakers' empty tables.
func newConnectedFixture(test failer, reflectorCount int) *fixture {
	f := newFixture(test, reflectorCount)
	for _, r := range f.reflectors {
		for _, speaker := range modelVTEPs {
			r.connect(speaker, false)
			r.receive(speaker, bgp.AppendEndOfRIB(nil, bgp.FamilyEVPN))
		}
	}
	f.runFor(3 * correctionDelay)
	return f
}

func (f *fixture) advertiseRoutes(routes ...testRoute) {
	for _, r := range f.reflectors {
		for _, route := range routes {
			r.receive(route.vtep, route.encodeAdvertisement())
		}
	}
	f.runFor(0)
}

func (f *fixture) expectLocation(t *testing.T, expected fabric.RackID) {
	t.Helper()
	if record := f.getRecord(testKey); record.Location() != expected {
		t.Fatalf("the record is %+v, expected rack %d", record, expected)
	}
}

func TestThirdPartyRouteAgainstOwnRack(t *testing.T) {
	sticky := bgp.NewExtendedCommunity(bgp.KindMobility, 1<<40)
	for name, test := range map[string]struct {
		vtep     fabric.RouterID
		mobility bgp.ExtendedCommunity
		isDown   bool
		expected fabric.RackID
	}{
		"higher number":          {highVTEP, bgp.NewMobility(2), false, highRack},
		"number beyond 22 bits":  {highVTEP, bgp.NewMobility(1 << 31), false, highRack},
		"lower number":           {lowVTEP, bgp.NewMobility(0), false, 2},
		"tie with lower VTEP":    {lowVTEP, bgp.NewMobility(1), false, lowRack},
		"tie with higher VTEP":   {highVTEP, bgp.NewMobility(1), false, 2},
		"sticky":                 {highVTEP, sticky, false, highRack},
		"rack without any links": {highVTEP, bgp.NewMobility(0), true, highRack},
	} {
		t.Run(name, func(t *testing.T) {
			f := newConnectedFixture(t, 1)
			f.claimAddress(testKey, 1, 1)
			f.claimAddress(testKey, 2, 1)
			f.failed[firstSwitch], f.failed[secondSwitch] = test.isDown, test.isDown
			f.advertiseRoutes(newMACRoute(test.vtep, testKey, fabric.ESI{}, test.mobility))
			f.expectLocation(t, test.expected)
			f.runFor(time.Minute)
			f.expectLocation(t, test.expected)
		})
	}
}

func TestFirstMoveWithNumberZeroTakesAddressOnce(t *testing.T) {
	withNumber := newMACRoute(highVTEP, testKey, fabric.ESI{}, bgp.NewMobility(0))
	for _, move := range []testRoute{withNumber, newRoute(highVTEP, withNumber.Route, testKey.VNI)} {
		f := newConnectedFixture(t, 2)
		f.claimAddress(testKey, 1, 1)
		f.advertiseRoutes(move)
		f.expectLocation(t, highRack)
		// The VM answers the probe of its rack.
		f.claimAddress(testKey, 1, 1)
		f.advertiseRoutes(move)
		f.runFor(time.Minute)
		f.expectLocation(t, 1)
	}
}

func TestLaggingGatewayUndoesNothing(t *testing.T) {
	f := newConnectedFixture(t, 2)
	first, second := newMACRoute(lowVTEP, testKey, fabric.ESI{}, bgp.NewMobility(0)), newMACRoute(highVTEP, testKey, fabric.ESI{}, bgp.NewMobility(1))
	for _, step := range []struct {
		speaker  fabric.RouterID
		message  []byte
		expected fabric.RackID
	}{
		{lowVTEP, first.encodeAdvertisement(), lowRack}, {highVTEP, second.encodeAdvertisement(), highRack},
		{lowVTEP, first.encodeWithdrawal(), highRack}, {highVTEP, second.encodeWithdrawal(), fabric.NoRack},
	} {
		f.reflectors[0].receive(step.speaker, step.message)
		f.runFor(0)
		f.expectLocation(t, step.expected)
		writeCount := f.writeCount
		f.runFor(correctionDelay / 2)
		f.reflectors[1].receive(step.speaker, step.message)
		if f.runFor(3 * correctionDelay); f.writeCount != writeCount {
			t.Fatalf("%d further records were written after the move to rack %d", f.writeCount-writeCount, step.expected)
		}
	}
}

func TestLostSessionWithdrawsOnlyWhenNoReflectorCanHaveOne(t *testing.T) {
	f := newConnectedFixture(t, 2)
	f.advertiseRoutes(newSegmentRoute(lowVTEP, 0), newMACRoute(lowVTEP, testKey, fabric.ESI{}, bgp.NewMobility(0)))
	writeCount := f.writeCount
	f.reflectors[0].disconnect(lowVTEP)
	if f.runFor(time.Minute); f.writeCount != writeCount || !f.IsReachable(lowVTEP) {
		t.Fatalf("the loss of one session wrote %d records; reachable: %t", f.writeCount-writeCount, f.IsReachable(lowVTEP))
	}
	f.isPartitioned = true
	f.reflectors[1].disconnect(lowVTEP)
	if f.runFor(0); f.IsReachable(lowVTEP) {
		t.Fatal("the VTEP is reachable without a session")
	}
	f.runFor(time.Minute)
	f.expectLocation(t, lowRack)
	f.isPartitioned = false
	f.noteTopology()
	f.runFor(2 * correctionDelay)
	f.expectLocation(t, fabric.NoRack)
}

func TestUnusableRouteIsCountedAndNotImported(t *testing.T) {
	for name, modify := range map[string]func(*testRoute){
		"unlisted next hop":           func(route *testRoute) { route.vtep++ },
		"next hop of another speaker": func(route *testRoute) { route.vtep = lowVTEP },
		"VNI not permitted":           func(route *testRoute) { route.Label, route.communities[0] = 301, bgp.NewRouteTarget(testASN, 301) },
		"other route target":          func(route *testRoute) { route.communities[0]++ },
		"other encapsulation":         func(route *testRoute) { route.communities[1]++ },
		"single-active":               func(route *testRoute) { *route = newSegmentRoute(highVTEP, singleActiveFlag) },
		"Ethernet tag":                func(route *testRoute) { route.Tag = 1 },
		"multicast MAC":               func(route *testRoute) { route.MAC[0] = 1 },
		"reserved MAC":                func(route *testRoute) { route.MAC = [6]byte(packet.GetRackMAC(1).AppendTo(nil)) },
		"tunnel to another endpoint":  func(route *testRoute) { route.Type, route.IP = bgp.RouteMulticast, fabric.IPv4(lowVTEP).Addr() },
	} {
		t.Run(name, func(t *testing.T) {
			f := newConnectedFixture(t, 1)
			route, writeCount := newMACRoute(highVTEP, testKey, fabric.ESI{}, bgp.NewMobility(0)), f.writeCount
			modify(&route)
			f.reflectors[0].receive(highVTEP, route.encodeAdvertisement())
			f.runFor(time.Minute)
			if status := f.reflectors[0].gateway.GetStatus(); status != (Status{RefusedRoutes: 1}) || f.writeCount != writeCount {
				t.Errorf("%d records were written; status %+v", f.writeCount-writeCount, status)
			}
		})
	}
}

func TestRouteTargetFromLowBitsOfFourOctetASNIsImported(t *testing.T) {
	f := newConnectedFixture(t, 1)
	f.reflectors[0].gateway.asn = 1<<16 | testASN
	route := newMACRoute(highVTEP, testKey, fabric.ESI{}, bgp.NewMobility(0))
	f.reflectors[0].receive(highVTEP, route.encodeAdvertisement())
	f.runFor(time.Second)
	f.expectLocation(t, highRack)
}

func TestBindingsAreExportedWithTheirOwner(t *testing.T) {
	f := newConnectedFixture(t, 1)
	otherKey, r := fabric.Key{VNI: testVNI, MAC: testMAC + 1}, f.reflectors[0]
	f.claimAddress(testKey, 1, 1)
	f.claimAddress(otherKey, 2, 2)
	for sequence, step := range []struct {
		ip          string
		owner       fabric.MAC
		withdrawnAt uint32
		expected    []string
	}{
		{"fd00::1", testMAC, 0, []string{"01 0.0.0.1", "01 fd00::1", "02 0.0.0.2"}},
		{"0.0.0.1", otherKey.MAC, 0, []string{"01 fd00::1", "02 0.0.0.1", "02 0.0.0.2"}},
		{"fd00::1", otherKey.MAC, 0, []string{"02 0.0.0.1", "02 0.0.0.2", "02 fd00::1"}},
		{"fd00::1", otherKey.MAC, 1, []string{"02 0.0.0.1", "02 0.0.0.2"}},
	} {
		binding := fabric.Binding{
			BindingKey: fabric.BindingKey{VNI: testVNI, IP: netip.MustParseAddr(step.ip).As16()},
			MAC:        step.owner, Sequence: fabric.Sequence(sequence), WithdrawnAt: step.withdrawnAt,
		}
		previous, _ := f.segments[testVNI].MergeBinding(&binding)
		r.gateway.NoteBinding(&previous)
		r.gateway.NoteBinding(&binding)
		f.runFor(0)
		if pairs := r.listExportedIPs(); !slices.Equal(pairs, step.expected) {
			t.Fatalf("after %+v the routes are %q, expected %q", binding, pairs, step.expected)
		}
	}
}

func FuzzSpeakerUpdate(f *testing.F) {
	for _, route := range []testRoute{newMACRoute(lowVTEP, testKey, testESI, bgp.NewMobility(1)), newSegmentRoute(lowVTEP, 0), newMulticastRoute(lowVTEP)} {
		f.Add(route.encodeAdvertisement()[bgp.HeaderLength:])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		setup := newConnectedFixture(t, 1)
		r := setup.reflectors[0]
		_ = r.rib.HandleMessage(r.now, node.ConnectionID(lowVTEP), bgp.TypeUpdate, body) // An error ends the session, as below.
		setup.runFor(0)
		r.disconnect(lowVTEP)
		setup.runFor(time.Minute)
		for vni, segment := range setup.segments {
			if segment.CountLive() > 0 || r.gateway.GetStatus().ImportedCount > 0 {
				t.Fatalf("tenant segment %d has %d addresses after the session; status %+v", vni, segment.CountLive(), r.gateway.GetStatus())
			}
		}
	})
}

func TestRetainedPathDoesNotRestoreWithdrawnAddress(t *testing.T) {
	f := newFixture(t, 2)
	for _, r := range f.reflectors {
		r.connect(lowVTEP, true)
		r.receive(lowVTEP, bgp.AppendEndOfRIB(nil, bgp.FamilyEVPN))
	}
	route := newMACRoute(lowVTEP, testKey, fabric.ESI{}, bgp.NewMobility(0))
	f.advertiseRoutes(route)
	f.reflectors[0].disconnect(lowVTEP)
	f.runFor(3 * correctionDelay)
	f.expectLocation(t, lowRack)
	f.reflectors[1].receive(lowVTEP, route.encodeWithdrawal())
	for range 10 {
		f.runFor(correctionDelay / 2)
		f.expectLocation(t, fabric.NoRack)
	}
}

func TestIPOfSeveralAddressesIsNotExported(t *testing.T) {
	f := newConnectedFixture(t, 1)
	for _, step := range []struct {
		mac      fabric.MAC
		ip       fabric.IPv4
		expected []string
	}{
		{testMAC, 1, []string{"01 0.0.0.1"}},
		{testMAC + 1, 1, nil},
		{testMAC + 2, 1, nil},
		{testMAC, 2, []string{"01 0.0.0.2"}},
		{testMAC + 2, 0, []string{"01 0.0.0.2", "02 0.0.0.1"}},
	} {
		f.claimAddress(fabric.Key{VNI: testVNI, MAC: step.mac}, 1, step.ip)
		f.runFor(0)
		if pairs := f.reflectors[0].listExportedIPs(); !slices.Equal(pairs, step.expected) {
			t.Fatalf("after %v has claimed %v the routes are %q, expected %q", step.mac, step.ip, pairs, step.expected)
		}
	}
}

// listExportedIPs returns the last octet of the MAC, and the IP, of each type 2 route that has an IP.
func (r *testReflector) listExportedIPs() (pairs []string) {
	for _, route := range slices.Sorted(maps.Values(r.exported)) {
		if fields := strings.Fields(route); fields[0] == "mac" && fields[3] != "invalid" {
			pairs = append(pairs, strings.TrimPrefix(fields[2], "02:00:00:00:00:")+" "+fields[3])
		}
	}
	return pairs
}
