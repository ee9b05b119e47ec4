package reflector

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/link/peering/peeringtest"
)

// returningPeer is a reflector whose new session continues from the start of the log.
type returningPeer struct {
	*peeringtest.Peer
	offerCount, requestCount, acknowledgementCount int
	receipts                                       []wire.Receipt
}

func (f *fixture) reconnect(identity config.Peer) *returningPeer {
	p := &returningPeer{Peer: f.OpenConnection(identity, wire.RoleReflector)}
	p.IgnoresMarkers = true
	p.OnMessage = func(message wire.Message) {
		switch message := message.(type) {
		case *wire.Introduction:
			p.Send(&wire.Introduction{Incarnation: 1, Cursor: wire.Cursor{Incarnation: message.Incarnation, OfferedCount: 1}})
		case *wire.RelayOffer:
			p.offerCount++
		case *wire.RelayRequest:
			p.requestCount++
		case *wire.MarkerAck:
			p.acknowledgementCount++
		case *wire.Receipts:
			p.receipts = append(p.receipts, message.Ranges...)
		}
	}
	f.RunFor(100 * time.Millisecond)
	return p
}

func TestOfferedRelaysAndAcknowledgementsWaitForTheRequest(t *testing.T) {
	f := newRelayFixture()
	f.reflector.parameters.MaxUnofferedRelayCount = len(f.changes) - 1
	f.Disconnect(f.target)
	f.sendNumbered(firstNumber, f.changes)
	own := newAddress(2, 0, 1, 1)
	f.send(f.first, newUpdate(own))
	f.RunFor(time.Second)
	target := f.reconnect(stranger)
	f.send(target.Peer, &wire.Marker{ID: 1})
	if f.RunFor(time.Second); target.offerCount != 1 || target.acknowledgementCount != 0 || !slices.Equal(target.Addresses, []fabric.Address{own}) {
		t.Fatalf("%d offers, %d acknowledgements and the changes %v, expected one offer and only %v", target.offerCount, target.acknowledgementCount, target.Addresses, own)
	}
	last := len(f.changes) - 1
	f.send(target.Peer, newReceipts(1, 0, firstNumber+uint64(last)), &wire.RelayRequest{})
	if expected := []fabric.Address{own, f.changes[last]}; target.acknowledgementCount != 1 || !slices.Equal(target.Addresses, expected) {
		t.Errorf("%d acknowledgements and the changes %v, expected one and %v", target.acknowledgementCount, target.Addresses, expected)
	}
}

// newRelayOfferFixture returns a recovered reflector to which three returning peers have offered their relays.
func newRelayOfferFixture() (*fixture, []*returningPeer) {
	identities := []config.Peer{meshPeer, stranger, absentOrigin}
	f := newFixtureWithMesh(identities)
	var sessions []*peeringtest.Peer
	for _, identity := range identities {
		sessions = append(sessions, f.Connect(identity, wire.RoleReflector))
	}
	f.first, f.second = f.connectSwitch(firstSwitch, 1), f.connectSwitch(secondSwitch, 2)
	f.RunFor(time.Second)
	var peers []*returningPeer
	for _, session := range sessions {
		f.Disconnect(session)
	}
	f.RunFor(time.Second)
	for _, identity := range identities {
		peers = append(peers, f.reconnect(identity))
	}
	for _, p := range peers {
		p.Send(&wire.RelayOffer{})
		f.RunFor(20 * time.Millisecond)
	}
	return f, peers
}

func listRequestCounts(peers []*returningPeer) (counts []int) {
	for _, p := range peers {
		counts = append(counts, p.requestCount)
	}
	return counts
}

func TestOtherOffersAreRequestedWithTheReceiptsOfTheFirstFlushedPeer(t *testing.T) {
	f, peers := newRelayOfferFixture()
	if counts := listRequestCounts(peers); !slices.Equal(counts, []int{1, 0, 0}) {
		t.Fatalf("the peers have %v requests, expected one at the first", counts)
	}
	f.send(peers[0].Peer, newOriginReceipts(firstNumber))
	peers[0].AcknowledgeMarkers()
	// These follow the acknowledgement, which does not cover them.
	f.send(peers[0].Peer, newOriginReceipts(2*firstNumber))
	if counts := listRequestCounts(peers); !slices.Equal(counts, []int{1, 1, 1}) || !slices.Equal(peers[1].receipts, newOriginReceipts(firstNumber).Ranges) {
		t.Errorf("the peers have %v requests, and the second the receipts %v, expected one each, and the end %d", counts, peers[1].receipts, firstNumber)
	}
}

func TestSlowPeerDelaysTheNextOfferOnlyUntilTheTimeout(t *testing.T) {
	f, peers := newRelayOfferFixture()
	for _, expected := range [][]int{{1, 1, 0}, {1, 1, 1}} {
		if f.RunFor(550 * time.Millisecond); !slices.Equal(listRequestCounts(peers), expected) {
			t.Errorf("the peers have %v requests, expected %v", listRequestCounts(peers), expected)
		}
	}
}

// A peer sends its relays unasked before a scoped answer or a revocation.
func TestReceiptsAfterAnUnrequestedFlushAreNotInherited(t *testing.T) {
	f, peers := newRelayOfferFixture()
	peers[1].AcknowledgeMarkers()
	f.RunFor(600 * time.Millisecond)
	f.send(peers[1].Peer, newOriginReceipts(firstNumber))
	if f.send(peers[0].Peer, &wire.ReceiptRequest{}); peers[1].requestCount != 0 || len(peers[0].receipts) > 0 {
		t.Errorf("%d requests to the flushed peer and the receipts %v, expected none", peers[1].requestCount, peers[0].receipts)
	}
}

func TestReplayedCreationsAreStreamedUnlessTheyWereABurst(t *testing.T) {
	for _, isBurst := range []bool{false, true} {
		f, peers := newRelayOfferFixture()
		f.reflector.parameters.CreationRate, f.reflector.parameters.CreationPeerCount = 10, 1
		numbering := wire.Numbering{Origins: []wire.NumberingOrigin{{Reflector: absentOrigin.RouterID, Incarnation: 7}}, IsBurst: isBurst}
		var changes []fabric.Address
		for index := range 1000 {
			changes, numbering.Relayed = append(changes, newAddress(1, index, 1, 1)), append(numbering.Relayed, wire.RelayedNumber{Number: uint64(index)})
		}
		f.send(peers[0].Peer, &numbering, newUpdate(changes...))
		if f.RunFor(250 * time.Millisecond); (len(f.first.Addresses) == len(changes)) == isBurst {
			t.Errorf("with IsBurst = %t the switch was streamed %d of %d creations", isBurst, len(f.first.Addresses), len(changes))
		}
	}
}
