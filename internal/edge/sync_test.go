package edge

import (
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/link/peering/peeringtest"
	"bilvane.example/evpn/internal/replication/table"
)

func newDifferingOffer(vni fabric.VNI) *wire.Offer {
	return &wire.Offer{Segments: []wire.SegmentDigest{{VNI: vni, RecordCount: 1, Digest: 1}}}
}

// reopenSession replaces the session with the reflector by one without an Introduction.
func (f *fixture) reopenSession(onMessage func(wire.Message)) {
	f.Disconnect(f.reflector)
	f.RunFor(2 * settleTime)
	f.reflector = f.OpenConnection(reflectorPeer, wire.RoleReflector)
	f.reflector.OnMessage = onMessage
	f.RunFor(settleTime)
}

func TestJoinThatOvertakesDoesNotEndTheSynchronization(t *testing.T) {
	f, joined := newFixture(t), localAddress
	f.reflector.OnMessage, joined.VNI = nil, testVNI+1
	f.send(newDifferingOffer(testVNI), &wire.Addresses{Records: []fabric.Address{joined}})
	copied := table.NewSegment(joined.VNI)
	copied.Merge(&joined)
	f.send(&wire.SegmentsComplete{Segments: []wire.SegmentDigest{{VNI: joined.VNI, RecordCount: 1, Digest: copied.GetRootDigest()}}})
	if state := f.edge.GetPeers(f.Now)[0].State; state != "syncing" {
		t.Fatalf("the feed is %s after the answer to the join, expected syncing", state)
	}
	if f.send(newAnswerEnd(testVNI)); f.edge.GetPeers(f.Now)[0].State != "synchronized" {
		t.Error("the synchronization continues after its last answer")
	}
}

// A recovering reflector answers comparisons, but no request without digests.
func TestComparisonOfAnEmptyImportIsNoJoin(t *testing.T) {
	const emptyVNI = testVNI + 1
	f := newFixture(t, &wire.RackSegments{VNIs: []fabric.VNI{emptyVNI}})
	if state := f.edge.tenants.Find(emptyVNI).GetState(); state != node.SegmentComplete {
		t.Fatalf("VNI %d is in state %v, expected complete", emptyVNI, state)
	}
	var digests []uint64
	f.reflector.OnMessage = func(message wire.Message) {
		if request, isSubscribe := message.(*wire.Subscribe); isSubscribe {
			digests = append(digests, request.Subscriptions[0].Digests...)
		}
	}
	if f.send(&wire.Readiness{}, newDifferingOffer(emptyVNI)); !slices.Equal(digests, []uint64{0}) {
		t.Errorf("the request for VNI %d has the digests %v, expected [0]", emptyVNI, digests)
	}
}

func TestCursorIsSentOnceAndBeforeTheStatus(t *testing.T) {
	cursor := wire.Cursor{Incarnation: peeringtest.NewIntroduction().Incarnation, Index: 7, OfferedCount: 1}
	f := newFixture(t, &wire.Progress{Cursor: cursor})
	var cursors []wire.Cursor
	var followed []fabric.VNI
	requestCount := 0
	onMessage := func(message wire.Message) {
		switch message := message.(type) {
		case *wire.Follow:
			followed = append(followed, message.VNIs...)
		case *wire.Introduction:
			cursors = append(cursors, message.Cursor)
		case *wire.Subscribe:
			requestCount++
		}
	}
	f.reopenSession(onMessage)
	if !slices.Equal(cursors, []wire.Cursor{cursor}) || !slices.Equal(followed, []fabric.VNI{testVNI}) {
		t.Fatalf("before the Status the switch sent the cursors %v for %v, expected %v for VNI %d", cursors, followed, cursor, testVNI)
	}
	f.send(peeringtest.NewIntroduction(), newServingStatus(reflectorPeer), &wire.Readiness{IsComplete: true})
	if !f.edge.device.IsServing || len(cursors) != 1 || requestCount != 0 {
		t.Errorf("isServing is %t after %d cursors and %d requests, expected true after 1 and 0", f.edge.device.IsServing, len(cursors), requestCount)
	}
}

func TestSaturatedHostJoinsBeforeItsComparisonEnds(t *testing.T) {
	f, joined := newFixture(t), localAddress
	f.edge.device.Stall.Host, joined.VNI = saturatedHost{}, testVNI+1
	f.reopenSession(nil)
	f.send(peeringtest.NewIntroduction(), newDifferingOffer(testVNI), newServingStatus(reflectorPeer), &wire.Readiness{IsComplete: true})
	answerSubscriptions(f.reflector)
	f.send(&wire.Addresses{Records: []fabric.Address{joined}})
	if state := f.edge.tenants.Find(joined.VNI).GetState(); state != node.SegmentComplete || f.edge.device.IsServing {
		t.Fatalf("the join is in state %v and isServing is %t, expected a complete join before the comparison", state, f.edge.device.IsServing)
	}
	if f.send(newAnswerEnd(testVNI)); !f.edge.device.IsServing {
		t.Error("the comparison has not ended with its answer")
	}
}
