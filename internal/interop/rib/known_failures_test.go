package rib

import (
	"net/netip"
	"testing"

	"bilvane.example/evpn/internal/codec/bgp"
)

func TestRouteWithTwoTargetsFollowsMemberships(t *testing.T) {
	setup := newHarness(t, Config{})
	sender := setup.connect(Peer{RouterID: 1})
	receiver := setup.connect(Peer{RouterID: 2, Capabilities: bgp.Capabilities{Families: []bgp.Family{bgp.FamilyConstraint}}})
	attributes := bgp.AppendExtendedCommunities(bgp.AppendInternalAttributes(nil), makeTarget(1), makeTarget(2))
	advertisement := bgp.AppendReach(nil, bgp.FamilyEVPN, []byte{10, 0, 0, 1}, makeMACRoute(1), attributes)
	for _, step := range []struct {
		from          *client
		message       []byte
		expectedCount int
	}{
		{receiver, makeMembership(1, true), 0},
		{receiver, makeMembership(2, true), 0},
		{receiver, bgp.AppendEndOfRIB(nil, bgp.FamilyConstraint), 0},
		{sender, advertisement, 1},
		{sender, makeWithdrawal(makeMACRoute(1)), 0},
		{sender, advertisement, 1},
		{receiver, makeMembership(1, false), 1},
		{receiver, makeMembership(2, false), 0},
	} {
		setup.send(step.from, step.message)
		setup.settle(0)
		requireRouteCount(t, receiver, step.expectedCount)
	}
}

func TestMalformedType3RouteIsCountedAndOthersRemain(t *testing.T) {
	setup := newHarness(t, Config{})
	sender, receiver := setup.connect(Peer{RouterID: 1}), setup.connect(Peer{RouterID: 2})
	loadRoutes(setup, sender, 1, 1)
	nlri := (&bgp.Route{Type: bgp.RouteMulticast, RD: 1, IP: netip.MustParseAddr("10.1.1.1")}).AppendTo(nil)
	for index, attributes := range [][]bgp.Attribute{nil, {bgp.NewAttribute(bgp.AttributePMSI, []byte{0, 6, 0})}} {
		setup.send(sender, makeAdvertisement(nlri, 1, 0, attributes...))
		setup.settle(0)
		requireRouteCount(t, receiver, 1)
		if count := setup.rib.counters.MalformedUpdates + setup.rib.counters.MalformedRoutes; count != uint64(index+1) || sender.closedBy != nil {
			t.Errorf("after %d malformed routes the counters sum to %d, and the session is closed by %v", index+1, count, sender.closedBy)
		}
	}
}
