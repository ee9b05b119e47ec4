package reflector

import (
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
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
