package rib

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
)

func makeEthernetSegmentRoute(originator byte) []byte {
	return (&bgp.Route{Type: bgp.RouteEthernetSegment, RD: 1, IP: netip.AddrFrom4([4]byte{10, 0, 0, originator})}).AppendTo(nil)
}

func makeAdvertisementWithTargets(nlri []byte, targets ...bgp.ExtendedCommunity) []byte {
	return bgp.AppendReach(nil, bgp.FamilyEVPN, []byte{10, 0, 0, 1}, nlri, bgp.AppendExtendedCommunities(bgp.AppendInternalAttributes(nil), targets...))
}

func TestFilteredPeerGetsRoutesOfItsEthernetSegments(t *testing.T) {
	setup := newHarness(t, Config{})
	sender := setup.connect(Peer{RouterID: 1})
	receiver := setup.connect(Peer{RouterID: 2, RouteTargets: []bgp.ExtendedCommunity{makeTarget(1)}})
	sharedTarget, otherTarget := bgp.NewExtendedCommunity(bgp.KindESImport, 1), bgp.NewExtendedCommunity(bgp.KindESImport, 2)
	for _, step := range []struct {
		from          *client
		message       []byte
		expectedCount int
	}{
		{sender, makeAdvertisementWithTargets(makeEthernetSegmentRoute(1), sharedTarget), 0},
		{receiver, makeAdvertisementWithTargets(makeEthernetSegmentRoute(2), sharedTarget), 1},
		{sender, makeAdvertisementWithTargets(makeEthernetSegmentRoute(3), otherTarget), 1},
		{sender, makeAdvertisementWithTargets(makeMACRoute(1), sharedTarget, makeTarget(2)), 1},
		{sender, makeAdvertisementWithTargets(makeEthernetSegmentRoute(1), sharedTarget, makeTarget(2)), 0},
		{sender, makeAdvertisementWithTargets(makeEthernetSegmentRoute(1), sharedTarget), 1},
		{sender, makeWithdrawal(makeEthernetSegmentRoute(1)), 0},
		{sender, makeAdvertisementWithTargets(makeEthernetSegmentRoute(1), sharedTarget), 1},
		{receiver, makeWithdrawal(makeEthernetSegmentRoute(2)), 0},
	} {
		setup.send(step.from, step.message)
		setup.settle(0)
		setup.settle(time.Minute)
		requireRouteCount(t, receiver, step.expectedCount)
	}
}

func TestEthernetSegmentRouteNeedsMembershipOfFilteredPeer(t *testing.T) {
	setup := newHarness(t, Config{})
	sender := setup.connect(Peer{RouterID: 1})
	receiver := setup.connect(Peer{
		RouterID: 2, RouteTargets: []bgp.ExtendedCommunity{makeTarget(1)}, Capabilities: bgp.Capabilities{Families: []bgp.Family{bgp.FamilyConstraint}},
	})
	target := bgp.NewExtendedCommunity(bgp.KindESImport, 1)
	setup.send(receiver, bgp.AppendEndOfRIB(nil, bgp.FamilyConstraint))
	setup.send(sender, makeAdvertisementWithTargets(makeEthernetSegmentRoute(1), target))
	setup.send(receiver, makeAdvertisementWithTargets(makeEthernetSegmentRoute(2), target))
	setup.settle(0)
	requireRouteCount(t, receiver, 0)
	membership := bgp.Constraint{Length: bgp.FullConstraintLength, Target: target}.AppendTo(nil)
	setup.send(receiver, bgp.AppendReach(nil, bgp.FamilyConstraint, []byte{10, 0, 0, 2}, membership, bgp.AppendInternalAttributes(nil)))
	setup.settle(0)
	requireRouteCount(t, receiver, 1)
}

func TestWithdrawalReachesOnlyFiltersThatAcceptedTheRoute(t *testing.T) {
	setup := newHarness(t, Config{})
	sender, otherSender := setup.connect(Peer{RouterID: 1}), setup.connect(Peer{RouterID: 2})
	connectFiltered := func(id fabric.RouterID, target int) *client {
		return setup.connect(Peer{RouterID: id, RouteTargets: []bgp.ExtendedCommunity{makeTarget(target)}})
	}
	receiver, excluded := connectFiltered(3, 1), connectFiltered(4, 9)
	setup.send(sender, makeAdvertisement(makeMACRoute(1), 1, 0))
	setup.send(sender, makeAdvertisement(makeMACRoute(2), 2, 0))
	setup.settle(0)
	// The two routes now share an UPDATE, and change twice before any peer is sent them.
	bothRoutes := slices.Concat(makeMACRoute(1), makeMACRoute(2))
	setup.send(sender, makeAdvertisement(bothRoutes, 3, 0))
	setup.send(otherSender, makeAdvertisement(bothRoutes, 4, 1))
	late := connectFiltered(5, 9)
	setup.settle(0)
	requireRouteCount(t, receiver, 0)
	if slices.Contains(receiver.received, getKey(makeMACRoute(2))) || len(excluded.received)+len(late.received) > 0 {
		t.Errorf("the filtered peers received %d, %d and %d routes, expected 2, 0 and 0", len(receiver.received), len(excluded.received), len(late.received))
	}
	setup.send(sender, makeWithdrawal(bothRoutes))
	setup.send(otherSender, makeWithdrawal(bothRoutes))
	setup.settle(0)
	if setup.settle(time.Minute); len(setup.rib.formerTargets) > 0 {
		t.Errorf("formerTargets is %v without a route", setup.rib.formerTargets)
	}
}

func TestFilteredPeerGetsWithdrawalThatItMissedWhileDisconnected(t *testing.T) {
	setup := newHarness(t, Config{FilterTargets: map[bgp.ExtendedCommunity]bool{makeTarget(1): true, makeTarget(9): true}})
	sender := setup.connect(Peer{RouterID: 1})
	for _, message := range [][]byte{makeAdvertisement(makeMACRoute(1), 1, 0), makeAdvertisement(makeMACRoute(1), 2, 0), makeWithdrawal(makeMACRoute(1))} {
		setup.send(sender, message)
		setup.settle(0)
	}
	receiver := setup.connect(Peer{RouterID: 2, RouteTargets: []bgp.ExtendedCommunity{makeTarget(1)}})
	excluded := setup.connect(Peer{RouterID: 3, RouteTargets: []bgp.ExtendedCommunity{makeTarget(9)}})
	if setup.settle(0); len(receiver.received) != 1 || len(excluded.received) != 0 {
		t.Errorf("the filtered peers received %d and %d withdrawals, expected 1 and 0", len(receiver.received), len(excluded.received))
	}
	requireRouteCount(t, receiver, 0)
}
