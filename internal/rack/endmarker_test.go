package rack

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
)

func (f *fixture) expectEndMarker(queryID fabric.Instant, isExpected bool) {
	f.t.Helper()
	f.TakeOutputs()
	f.Deliver(f.Links[0], packet.Packet{Kind: packet.KindPathRequest, RequestedAt: f.Now, RelayedAt: queryID})
	if outputs := f.TakeOutputs(); len(outputs) != 1 || (outputs[0].RelayedAt == 0) != isExpected {
		f.t.Fatalf("the reply to query %d is %+v, expected an end marker: %t", queryID, outputs, isExpected)
	}
}

func TestEndMarkerFollowsTheAnswerToEachVM(t *testing.T) {
	for name, answer := range map[string]packet.Ack{"receipt": {IsReceipt: true}, "refusal": {Refusal: packet.RefusedSegment}, "acceptance": {IsAccepted: true}} {
		t.Run(name, func(t *testing.T) {
			f, vm := newManagedFixture(t)
			f.RunFor(10 * time.Millisecond)
			f.expectEndMarker(1, false)
			if answer.Key = getKey(vm); answer.IsAccepted {
				answer = f.newAck(vm, 10, 10, true)
			}
			for _, link := range f.Links {
				f.Deliver(link, packet.Packet{Kind: packet.KindAcks, Acks: []packet.Ack{answer}})
			}
			f.expectEndMarker(1, true)
		})
	}
}

func TestEndMarkerAwaitsNoLaterArrival(t *testing.T) {
	f := newFixture(t, nil)
	f.expectEndMarker(1, true)
	f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: makeVM(1, false)}))
	f.expectEndMarker(1, true)
	f.expectEndMarker(2, false)
}

func TestEndMarkerFollowsTheLastUnansweredRound(t *testing.T) {
	f, _ := newManagedFixture(t)
	f.RunFor(650 * time.Millisecond)
	f.expectEndMarker(1, false)
	f.RunFor(100 * time.Millisecond)
	f.expectEndMarker(1, true)
}
