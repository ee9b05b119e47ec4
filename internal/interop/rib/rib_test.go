package rib

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/internal/codec/bgp"
)

func requireRouteCount(t *testing.T, reader *client, expected int) {
	t.Helper()
	if len(reader.table) != expected {
		t.Fatalf("client %s holds %d routes, expected %d", reader.RouterID, len(reader.table), expected)
	}
}

func loadRoutes(setup *harness, from *client, first, count int) {
	for index := first; index < first+count; index++ {
		setup.send(from, makeAdvertisement(makeMACRoute(index), 1, 0))
	}
}

func TestReflectedAttributes(t *testing.T) {
	setup := newHarness(t, Config{})
	sender, receiver := setup.connect(Peer{RouterID: 1}), setup.connect(Peer{RouterID: 2})
	setup.send(sender, makeAdvertisement(makeMACRoute(1), 1, 0,
		bgp.NewAttribute(bgp.AttributeClusterList, []byte{9, 9, 9, 9}),
		bgp.NewAttribute(bgp.AttributeCommunities, []byte{1, 2, 3, 4}),
		bgp.Attribute{Flags: bgp.FlagOptional | bgp.FlagTransitive, Type: 200, Value: []byte("kept")},
		bgp.Attribute{Flags: bgp.FlagOptional, Type: 201, Value: []byte("dropped")}))
	setup.settle(0)
	requireRouteCount(t, sender, 0)
	update := receiver.table[getKey(makeMACRoute(1))].update
	transitive, _ := update.FindAttribute(200)
	_, hasNonTransitive := update.FindAttribute(201)
	if update.OriginatorID != 1 || !bytes.Equal(update.ClusterList, []byte{10, 255, 0, 1, 9, 9, 9, 9}) ||
		!bytes.Equal(update.Communities, []byte{1, 2, 3, 4}) || !bytes.Equal(update.NextHop, []byte{10, 0, 0, 1}) ||
		string(transitive.Value) != "kept" || transitive.Flags&bgp.FlagPartial == 0 || hasNonTransitive {
		t.Fatalf("reflected UPDATE is %+v", update)
	}
}

func TestUnusableAdvertisementWithdrawsRoute(t *testing.T) {
	for name, attribute := range map[string]bgp.Attribute{
		"own cluster ID":  bgp.NewAttribute(bgp.AttributeClusterList, []byte{10, 255, 0, 1}),
		"own originator":  bgp.NewAttribute(bgp.AttributeOriginatorID, []byte{10, 255, 0, 1}),
		"malformed MED":   bgp.NewAttribute(bgp.AttributeMED, []byte{1}),
		"NO_ADVERTISE":    bgp.NewAttribute(bgp.AttributeCommunities, []byte{255, 255, 255, 2}),
		"above 4096":      bgp.NewAttribute(bgp.AttributeCommunities, make([]byte, 5000)),
		"above any limit": bgp.NewAttribute(bgp.AttributeCommunities, make([]byte, 65420)),
	} {
		t.Run(name, func(t *testing.T) {
			setup := newHarness(t, Config{})
			sender, receiver := setup.connect(Peer{RouterID: 1}), setup.connect(Peer{RouterID: 2})
			extended := setup.connect(Peer{RouterID: 3, Capabilities: bgp.Capabilities{HasExtendedMessage: true}})
			loadRoutes(setup, sender, 1, 1)
			setup.settle(0)
			requireRouteCount(t, receiver, 1)
			setup.send(sender, makeAdvertisement(makeMACRoute(1), 1, 0, attribute))
			setup.settle(0)
			requireRouteCount(t, receiver, 0)
			requireRouteCount(t, extended, convertToInt(name == "above 4096"))
		})
	}
}

func TestUrgentRoutesOvertakeBulk(t *testing.T) {
	const routeCount = 20_000
	setup := newHarness(t, Config{})
	sender := setup.connect(Peer{RouterID: 1})
	loadRoutes(setup, sender, 0, routeCount)
	setup.send(sender, makeAdvertisement(makeSegmentRoute(1), 1, 0))
	setup.settle(0)
	receiver := setup.connect(Peer{RouterID: 2})
	setup.step()
	sentCount, lastRoute := len(receiver.received), makeMACRoute(routeCount-1)
	setup.send(sender, makeWithdrawal(lastRoute))
	setup.send(sender, makeWithdrawal(makeSegmentRoute(1)))
	setup.settle(0)
	if sentCount > routeCount/2 || !slices.Equal(receiver.received[sentCount:sentCount+2], []string{getKey(makeSegmentRoute(1)), getKey(lastRoute)}) {
		t.Fatalf("the withdrawals do not follow the first %d routes", sentCount)
	}
	requireRouteCount(t, receiver, routeCount-1)
}

func TestGracefulRestart(t *testing.T) {
	setup := newHarness(t, Config{})
	description := Peer{RouterID: 1, Capabilities: makeRestartCapabilities(0)}
	sender, receiver := setup.connect(description), setup.connect(Peer{RouterID: 2})
	loadRoutes(setup, sender, 0, 3)
	setup.settle(0)
	setup.rib.RemovePeer(setup.now, sender.Connection, nil)
	setup.settle(119 * time.Second)
	sender = setup.connect(description)
	loadRoutes(setup, sender, 0, 2)
	setup.settle(10 * time.Second)
	if status := setup.rib.GetPeerStatus(sender.Connection); len(receiver.received) != 3 || status.StalePathCount != 1 {
		t.Fatalf("the restart caused %d updates and left %+v", len(receiver.received)-3, status)
	}
	setup.send(sender, bgp.AppendEndOfRIB(nil, bgp.FamilyEVPN))
	setup.settle(0)
	requireRouteCount(t, receiver, 2)
	setup.rib.RemovePeer(setup.now, sender.Connection, nil)
	setup.settle(120 * time.Second)
	requireRouteCount(t, receiver, 0)
}

func TestRestartWithoutForwardingStateDeletesPaths(t *testing.T) {
	setup := newHarness(t, Config{})
	sender, receiver := setup.connect(Peer{RouterID: 1, Capabilities: makeRestartCapabilities(0)}), setup.connect(Peer{RouterID: 2})
	loadRoutes(setup, sender, 0, 3)
	setup.settle(0)
	setup.connect(Peer{RouterID: 1})
	setup.settle(0)
	requireRouteCount(t, receiver, 0)
	if !sender.isClosed || setup.rib.AddPeer(setup.now, Peer{RouterID: 1, Address: 5}) == nil {
		t.Fatal("expected the old session to be closed, and the router ID to be refused at another address")
	}
}

func TestLongLivedGracefulRestart(t *testing.T) {
	setup := newHarness(t, Config{})
	capabilities := makeRestartCapabilities(1000)
	sender, capable := setup.connect(Peer{RouterID: 1, Capabilities: capabilities}), setup.connect(Peer{RouterID: 2, Capabilities: capabilities})
	plain := setup.connect(Peer{RouterID: 3})
	loadRoutes(setup, sender, 0, 2)
	loadRoutes(setup, plain, 1, 1)
	setup.send(sender, makeAdvertisement(makeMACRoute(2), 1, 0, bgp.NewAttribute(bgp.AttributeCommunities, []byte{255, 255, 0, 7})))
	setup.settle(0)
	requireRouteCount(t, plain, 3)
	setup.rib.RemovePeer(setup.now, sender.Connection, nil)
	setup.settle(120 * time.Second)
	requireRouteCount(t, plain, 0)
	requireRouteCount(t, capable, 2)
	if !capable.table[getKey(makeMACRoute(0))].isStale || capable.table[getKey(makeMACRoute(1))].update.OriginatorID != 3 {
		t.Fatal("expected route 0 to carry LLGR_STALE, and route 1 to prefer the path that is not stale")
	}
	setup.settle(1000 * time.Second)
	requireRouteCount(t, capable, 1)
}

func TestClientThatStopsReadingIsClosed(t *testing.T) {
	for expected, churnCount := range map[bgp.ErrorCode]int{bgp.CeaseOutOfResources: 1000, bgp.ErrorSendHoldTimerExpired: 10} {
		setup := newHarness(t, Config{maxRetainedTombstones: 50})
		sender, stalled, healthy := setup.connect(Peer{RouterID: 1}), setup.connect(Peer{RouterID: 2}), setup.connect(Peer{RouterID: 3})
		stalled.isPaused = true
		for index := range churnCount {
			loadRoutes(setup, sender, index+1, 1)
			setup.send(sender, makeWithdrawal(makeMACRoute(index)))
			setup.settle(0)
			if count := setup.rib.GetStatus().TombstoneCount; count > 210 {
				t.Fatalf("%d tombstones are stored", count)
			}
		}
		setup.settle(sendHoldTime)
		requireRouteCount(t, healthy, 1)
		if stalled.closedBy == nil || stalled.closedBy.Code != expected || healthy.closedBy != nil {
			t.Fatalf("stalled client was closed by %v, expected %v; healthy client by %v", stalled.closedBy, expected, healthy.closedBy)
		}
	}
}

func TestQueuedChangesAreNoProgress(t *testing.T) {
	setup := newHarness(t, Config{})
	sender, stalled := setup.connect(Peer{RouterID: 1}), setup.connect(Peer{RouterID: 2})
	stalled.isPaused, stalled.hasLargeWindow = true, true
	for index := range 10 {
		loadRoutes(setup, sender, index, 1)
		setup.settle(sendHoldTime / 8)
	}
	if stalled.closedBy == nil || stalled.closedBy.Code != bgp.ErrorSendHoldTimerExpired {
		t.Fatalf("the stalled client was closed by %v, expected %v", stalled.closedBy, bgp.ErrorSendHoldTimerExpired)
	}
}

func TestLocalRoutesAndBestPathCallback(t *testing.T) {
	var events []PathChange
	setup := newHarness(t, Config{OnPathChange: func(change PathChange) { events = append(events, change) }})
	remote, nlri := setup.connect(Peer{RouterID: 1}), makeMACRoute(1)
	setup.send(remote, makeAdvertisement(nlri, 1, 0))
	if err := setup.rib.ApplyLocalUpdate(setup.now, makeAdvertisement(nlri, 1, 5)[bgp.HeaderLength:]); err != nil {
		t.Fatal(err)
	}
	setup.settle(0)
	if held, isHeld := remote.table[getKey(nlri)]; !isHeld || held.update.OriginatorID != 0 || held.update.ClusterList != nil {
		t.Fatalf("local route arrived as %+v", held)
	}
	setup.send(remote, makeWithdrawal(nlri))
	if err := setup.rib.ApplyLocalUpdate(setup.now, makeWithdrawal(nlri)[bgp.HeaderLength:]); err != nil {
		t.Fatal(err)
	}
	if len(events) != 4 || events[0].Source != 1 || events[0].IsWithdrawn || events[1].Source != reflectorID || events[1].IsWithdrawn ||
		events[2].Source != 1 || !events[2].IsWithdrawn || events[3].Source != reflectorID || !events[3].IsWithdrawn {
		t.Fatalf("path events are %+v", events)
	}
}

func TestPathLimit(t *testing.T) {
	setup := newHarness(t, Config{MaxPathsPerPeer: 2})
	sender := setup.connect(Peer{RouterID: 1})
	loadRoutes(setup, sender, 0, 2)
	err := setup.rib.HandleMessage(setup.now, sender.Connection, bgp.TypeUpdate, makeAdvertisement(makeMACRoute(2), 1, 0)[bgp.HeaderLength:])
	if notification, _ := errors.AsType[*bgp.Notification](err); notification == nil || notification.Code != bgp.CeaseMaxPrefixes {
		t.Fatalf("the third path returned %v", err)
	}
}

// FuzzHandleMessage checks, through the clients' parser, that any input is reflected well-formed.
func FuzzHandleMessage(f *testing.F) {
	for _, message := range [][]byte{makeAdvertisement(makeMACRoute(1), 1, 2), makeWithdrawal(makeSegmentRoute(1)), makeMembership(1, true)} {
		f.Add(message[bgp.HeaderLength:], makeAdvertisement(makeSegmentRoute(1), 1, 0)[bgp.HeaderLength:])
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		setup := newHarness(t, Config{})
		capabilities := makeRestartCapabilities(10)
		capabilities.Families = []bgp.Family{bgp.FamilyConstraint}
		sender := setup.connect(Peer{RouterID: 1, Capabilities: capabilities})
		receiver := setup.connect(Peer{RouterID: 2, Capabilities: makeRestartCapabilities(10)})
		for _, body := range [][]byte{first, second} {
			_ = setup.rib.HandleMessage(setup.now, sender.Connection, bgp.TypeUpdate, body)
			setup.settle(0)
		}
		setup.rib.RemovePeer(setup.now, sender.Connection, nil)
		setup.settle(120 * time.Second)
		setup.settle(10 * time.Second)
		requireRouteCount(t, receiver, 0)
	})
}

func BenchmarkReceiveRoute(b *testing.B) {
	setup := newHarness(b, Config{})
	sender, message := setup.connect(Peer{RouterID: 1}), makeAdvertisement(makeMACRoute(0), 1, 0)
	mac := message[bgp.ReachOverhead+4+27:]
	for index := 0; b.Loop(); index++ {
		mac[0], mac[1], mac[2], mac[3] = byte(index>>24), byte(index>>16), byte(index>>8), byte(index)
		if err := setup.rib.HandleMessage(setup.now, sender.Connection, bgp.TypeUpdate, message[bgp.HeaderLength:]); err != nil {
			b.Fatal(err)
		}
	}
}
