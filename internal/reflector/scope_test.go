package reflector

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/link/peering/peeringtest"
)

func TestJoinWaitsOnlyForItsTenantSegment(t *testing.T) {
	f, joined, other := newStartingFixture(), newAddress(1, 1, 2, 1), newAddress(2, 1, 2, 1)
	mesh, source := f.Connect(meshPeer, wire.RoleReflector), f.OpenSession(secondSwitch, wire.RoleSwitch)
	source.IgnoresMarkers = true
	f.introduceSwitch(source, 2, &wire.Introduction{Incarnation: 1})
	client, isAnswered := f.connectSwitch(firstSwitch, 1), false
	client.OnMessage = func(message wire.Message) {
		_, isEnd := message.(*wire.SegmentsComplete)
		isAnswered = isAnswered || isEnd
	}
	var scope []fabric.VNI
	mesh.OnMessage = func(message wire.Message) {
		if marker, isMarker := message.(*wire.Marker); isMarker {
			scope = append(scope, marker.Scope...)
		}
	}
	if f.send(client, newJoin(joined.VNI)); isAnswered || !slices.Equal(scope, []fabric.VNI{joined.VNI}) {
		t.Fatalf("before a switch's offers: answered %t and scope %v, expected no answer and the joined tenant segment", isAnswered, scope)
	}
	f.send(source, newOffer(joined), newOffer(other))
	source.IgnoresMarkers = false
	source.AcknowledgeMarkers()
	if f.send(source); isAnswered {
		t.Fatal("the join was answered before the offer of its tenant segment was merged")
	}
	if f.answerRequest(source, joined); !isAnswered || f.isServing() || !slices.Contains(client.Addresses, joined) {
		t.Errorf("answered %t with %v, serving %t; expected the offered record while another tenant segment is missing", isAnswered, client.Addresses, f.isServing())
	}
}

func TestRequestsWaitForCredit(t *testing.T) {
	f := newFixture(t)
	requests, recordCount := recordRequests(f.first), uint32(f.reflector.parameters.PullWindow)
	f.send(f.first, &wire.Offer{Segments: []wire.SegmentDigest{{VNI: 1, RecordCount: recordCount, Digest: 1}, {VNI: 2, RecordCount: recordCount, Digest: 2}}})
	if !slices.Equal(*requests, []fabric.VNI{1}) {
		t.Fatalf("requested %v, expected only the first tenant segment", *requests)
	}
	if f.answerRequest(f.first, newAddress(1, 1, 1, 1)); !slices.Equal(*requests, []fabric.VNI{1, 2}) {
		t.Errorf("requested %v after the first answer, expected both tenant segments", *requests)
	}
}

func TestOfferOfEarlierVersionNeedsNoRequest(t *testing.T) {
	f, earlier := newFixture(t), newAddress(1, 1, 1, 1)
	f.send(f.first, newUpdate(earlier), newUpdate(newAddress(1, 2, 1, 1)))
	requests := recordRequests(f.second)
	if f.send(f.second, newOffer(earlier)); len(*requests) > 0 {
		t.Errorf("requested %v, expected nothing for a digest that the table has had", *requests)
	}
}

func TestScopeIsRequestedFromASwitchThatOwesNoAnswer(t *testing.T) {
	f, joined := newStartingFixture(), newAddress(2, 1, 2, 1)
	mesh := f.Connect(meshPeer, wire.RoleReflector)
	f.first, f.second = f.OpenSession(firstSwitch, wire.RoleSwitch), f.OpenSession(secondSwitch, wire.RoleSwitch)
	f.first.IgnoresMarkers, f.second.IgnoresMarkers = true, true
	f.introduceSwitch(f.first, 1, peeringtest.NewIntroduction())
	f.introduceSwitch(f.second, 2, peeringtest.NewIntroduction())
	busyRequests, idleRequests := recordRequests(f.first), recordRequests(f.second)
	f.send(f.first, &wire.Offer{Segments: []wire.SegmentDigest{{VNI: 1, RecordCount: 100_000, Digest: 1}}})
	f.send(mesh, &wire.Marker{ID: 1, Asked: slices.Sorted(slices.Values([]fabric.RouterID{self.RouterID, meshPeer.RouterID})), Scope: []fabric.VNI{joined.VNI}})
	f.first.Send(newOffer(joined))
	f.send(f.second, newOffer(joined))
	if !slices.Equal(*busyRequests, []fabric.VNI{1}) || !slices.Equal(*idleRequests, []fabric.VNI{joined.VNI}) {
		t.Errorf("the busy switch was asked for %v and the idle one for %v, expected the large table and the scope", *busyRequests, *idleRequests)
	}
}

func TestFirstReplayReplacesTheOffersOfLoggedRoutes(t *testing.T) {
	f, route := newStartingFixture(), newAddress(1, 1, 1, 1)
	f.first = f.connectSwitch(firstSwitch, 1)
	f.send(f.first, newUpdate(route))
	for session, expectsOffer := range []bool{false, true} {
		mesh, hasOffer := f.OpenSession(meshPeer, wire.RoleReflector), false
		mesh.OnMessage = func(message wire.Message) {
			_, isOffer := message.(*wire.Offer)
			hasOffer = hasOffer || isOffer
		}
		f.send(mesh, &wire.Introduction{Incarnation: wire.Incarnation(session + 1)}, &wire.Marker{ID: 1})
		if !slices.Contains(mesh.Addresses, route) || hasOffer != expectsOffer {
			t.Errorf("session %d has the records %v, and an offer: %t; expected the route and %t", session, mesh.Addresses, hasOffer, expectsOffer)
		}
		f.Disconnect(mesh)
		f.RunFor(200 * time.Millisecond)
	}
}

func TestScopeOvertakesTheBacklogOfASwitchAndLargeTablesComeLast(t *testing.T) {
	f := newStartingFixture()
	mesh := f.Connect(meshPeer, wire.RoleReflector)
	f.first = f.OpenSession(firstSwitch, wire.RoleSwitch)
	f.first.IgnoresMarkers = true
	f.introduceSwitch(f.first, 1, peeringtest.NewIntroduction())
	requests, offer := recordRequests(f.first), &wire.Offer{}
	for _, vni := range listVNIs(1000) {
		offer.Segments = append(offer.Segments, wire.SegmentDigest{VNI: vni, RecordCount: 1000, Digest: 1})
	}
	offer.Segments[0].RecordCount = 100_000
	sendScope := func(id uint64, vni fabric.VNI) {
		f.send(mesh, &wire.Marker{ID: id, Asked: slices.Sorted(slices.Values([]fabric.RouterID{self.RouterID, meshPeer.RouterID})), Scope: []fabric.VNI{vni}})
	}
	sendScope(1, 900)
	f.send(f.first, offer)
	sendScope(2, 800)
	if count := len(*requests); count > 100 || count < 3 || (*requests)[0] != 900 || (*requests)[count-1] != 800 || slices.Contains(*requests, 1) {
		t.Errorf("requested %v, expected 900, a window of small tables, and 800", *requests)
	}
}

func TestWindowOfARecoveryFollowsTheMergeRate(t *testing.T) {
	const tableSize = 500
	// countInFlight answers batchSize requests per 100 ms, and returns the number that is outstanding then.
	countInFlight := func(batchSize int) int {
		f := newFixtureWithMesh(nil)
		f.first = f.OpenSession(firstSwitch, wire.RoleSwitch)
		f.first.IgnoresMarkers = true
		f.introduceSwitch(f.first, 1, peeringtest.NewIntroduction())
		requests, offer := recordRequests(f.first), &wire.Offer{}
		for _, vni := range listVNIs(1000) {
			offer.Segments = append(offer.Segments, wire.SegmentDigest{VNI: vni, RecordCount: tableSize, Digest: 1})
		}
		f.send(f.first, offer)
		for range 5 {
			for _, vni := range (*requests)[:batchSize] {
				records := make([]fabric.Address, tableSize)
				for index := range records {
					records[index] = newAddress(vni, index, 1, 1)
				}
				f.first.Send(newCopy(records...))
				f.first.Send((*wire.SegmentsComplete)(newOffer(records...)))
			}
			*requests = (*requests)[batchSize:]
			f.RunFor(100 * time.Millisecond)
		}
		return len(*requests)
	}
	if slowCount, fastCount := countInFlight(1), countInFlight(15); slowCount*tableSize > 10_000 || fastCount < 4*slowCount {
		t.Errorf("%d tables are in flight after slow merges and %d after fast ones, expected under 10,000 records and 4 times as many", slowCount, fastCount)
	}
}

func TestFirstScopedRoundPrecedesTheLoad(t *testing.T) {
	const joinedVNI = 900
	joined := newAddress(joinedVNI, 1, 2, 1)
	for name, endDeferral := range map[string]func(f *fixture, mesh *peeringtest.Peer){
		"the round ends": func(f *fixture, _ *peeringtest.Peer) {
			f.second.IgnoresMarkers = false
			f.second.AcknowledgeMarkers()
			f.answerRequest(f.second, joined)
			f.RunFor(100 * time.Millisecond)
		},
		"a switch answers no marker": func(f *fixture, _ *peeringtest.Peer) { f.RunFor(4 * time.Second) },
		"a reflector is silent": func(f *fixture, mesh *peeringtest.Peer) {
			f.Disconnect(mesh)
			f.RunFor(500 * time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newStartingFixture()
			mesh := f.Connect(meshPeer, wire.RoleReflector)
			f.second = f.OpenSession(secondSwitch, wire.RoleSwitch)
			f.second.IgnoresMarkers = true
			f.introduceSwitch(f.second, 2, peeringtest.NewIntroduction())
			f.send(f.connectSwitch(firstSwitch, 1), newJoin(joinedVNI))
			requests, offer := recordRequests(f.second), &wire.Offer{}
			for _, vni := range listVNIs(1000) {
				offer.Segments = append(offer.Segments, wire.SegmentDigest{VNI: vni, RecordCount: 1000, Digest: 1})
			}
			offer.Segments[joinedVNI-1] = newOffer(joined).Segments[0]
			f.send(f.second, offer)
			if f.RunFor(time.Second); !slices.Equal(*requests, []fabric.VNI{joinedVNI}) {
				t.Fatalf("requested %v during the first scoped round, expected only %d", *requests, joinedVNI)
			}
			if endDeferral(f, mesh); len(*requests) < 2 || f.isServing() {
				t.Errorf("requested %v, serving %t; expected the load to have begun", *requests, f.isServing())
			}
		})
	}
}
