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

// firstNumber is the number of the first change that relayFixture.origin sends.
const firstNumber = 1000

// relayFixture is a reflector between two others. target answers each ReceiptRequest with receipts, unless that is nil.
type relayFixture struct {
	*fixture
	origin, target *peeringtest.Peer
	receipts       *wire.Receipts
	// changes is longer than MaxUnaskedRelayCount.
	changes []fabric.Address
}

func newRelayFixture() *relayFixture {
	f := &relayFixture{fixture: newFixtureWithMesh([]config.Peer{meshPeer, stranger})}
	f.origin, f.target = f.Connect(meshPeer, wire.RoleReflector), f.Connect(stranger, wire.RoleReflector)
	f.first, f.second = f.connectSwitch(firstSwitch, 1), f.connectSwitch(secondSwitch, 2)
	f.RunFor(time.Second)
	f.target.OnMessage = func(message wire.Message) {
		if _, isRequest := message.(*wire.ReceiptRequest); isRequest && f.receipts != nil {
			f.target.Send(f.receipts)
		}
	}
	for index := range 2 * f.reflector.parameters.MaxUnaskedRelayCount {
		f.changes = append(f.changes, newAddress(1, index, 1, 1))
	}
	return f
}

func (f *relayFixture) sendNumbered(first uint64, records []fabric.Address) {
	f.send(f.origin, &wire.Numbering{First: first, Count: uint32(len(records))}, newUpdate(records...))
	f.RunFor(200 * time.Millisecond)
}

func newReceipts(incarnation wire.Incarnation, first, end uint64) *wire.Receipts {
	return &wire.Receipts{Ranges: []wire.Receipt{{Reflector: meshPeer.RouterID, Incarnation: incarnation, First: first, End: end}}}
}

func TestOnlyRelaysOutsideTheReceiptAreSent(t *testing.T) {
	f := newRelayFixture()
	f.receipts = newReceipts(1, firstNumber+2, firstNumber+uint64(len(f.changes))-3)
	f.sendNumbered(firstNumber, f.changes)
	if expected := slices.Concat(f.changes[:2], f.changes[len(f.changes)-3:]); !slices.Equal(f.target.Addresses, expected) {
		t.Errorf("the relays are %v, expected %v", f.target.Addresses, expected)
	}
}

func TestReceiptOfAnotherIncarnationOmitsNoRelay(t *testing.T) {
	f := newRelayFixture()
	f.receipts = newReceipts(3, 0, 2*firstNumber)
	if f.sendNumbered(firstNumber, f.changes); !slices.Equal(f.target.Addresses, f.changes) {
		t.Errorf("%d of %d changes were relayed", len(f.target.Addresses), len(f.changes))
	}
}

func TestReceiptOmitsNoChangeWithoutANumber(t *testing.T) {
	f := newRelayFixture()
	f.receipts = newReceipts(1, 0, 2*firstNumber)
	f.origin.Send(&wire.Numbering{First: firstNumber, Count: 1})
	f.origin.Send(newUpdate(f.changes[0]))
	f.send(f.origin, newUpdate(f.changes[1:]...))
	if f.RunFor(200 * time.Millisecond); !slices.Equal(f.target.Addresses, f.changes[1:]) {
		t.Errorf("%d changes were relayed, expected the %d without a number", len(f.target.Addresses), len(f.changes)-1)
	}
}

func TestMarkerAckFollowsTheRelaysThatWaitForReceipts(t *testing.T) {
	f := newRelayFixture()
	if f.sendNumbered(firstNumber, f.changes); len(f.target.Addresses) > 0 {
		t.Fatalf("%d changes were relayed before the receipts", len(f.target.Addresses))
	}
	precedingCount := 0
	f.target.OnMessage = func(message wire.Message) {
		if _, isAck := message.(*wire.MarkerAck); isAck {
			precedingCount = len(f.target.Addresses)
		}
	}
	if f.send(f.target, &wire.Marker{ID: 1}); precedingCount != len(f.changes) {
		t.Errorf("%d of %d relays preceded the MarkerAck", precedingCount, len(f.changes))
	}
}

func TestReceiptStartsAgainAfterAGapInTheNumbers(t *testing.T) {
	f := newRelayFixture()
	var ranges []wire.Receipt
	f.target.OnMessage = func(message wire.Message) {
		if receipts, isReceipts := message.(*wire.Receipts); isReceipts {
			ranges = slices.Clone(receipts.Ranges)
		}
	}
	f.sendNumbered(firstNumber, f.changes[:2])
	f.sendNumbered(firstNumber+3, f.changes[3:5])
	f.sendNumbered(firstNumber+5, f.changes[5:6])
	f.send(f.target, &wire.ReceiptRequest{})
	if expected := newReceipts(1, firstNumber+3, firstNumber+6).Ranges; !slices.Equal(ranges, expected) {
		t.Errorf("the receipts are %v, expected %v", ranges, expected)
	}
}

func TestOwnChangesAreNumberedWithoutTheRelays(t *testing.T) {
	f := newRelayFixture()
	var numberings []wire.Numbering
	f.target.OnMessage = func(message wire.Message) {
		if numbering, isNumbering := message.(*wire.Numbering); isNumbering {
			numberings = append(numberings, *numbering)
		}
	}
	f.send(f.first, newUpdate(f.changes[:2]...))
	f.sendNumbered(firstNumber, f.changes[2:5])
	f.send(f.first, newUpdate(f.changes[5]))
	if expected := []wire.Numbering{{First: 0, Count: 2}, {First: 2, Count: 1}}; !slices.Equal(numberings, expected) {
		t.Errorf("the numberings are %v, expected %v", numberings, expected)
	}
}

func TestReceiptsOmitUnchangedRanges(t *testing.T) {
	f := newRelayFixture()
	var rangeCounts []int
	f.target.OnMessage = func(message wire.Message) {
		if receipts, isReceipts := message.(*wire.Receipts); isReceipts {
			rangeCounts = append(rangeCounts, len(receipts.Ranges))
		}
	}
	f.sendNumbered(firstNumber, f.changes[:2])
	f.send(f.target, &wire.ReceiptRequest{})
	f.send(f.target, &wire.ReceiptRequest{})
	f.sendNumbered(firstNumber+2, f.changes[2:3])
	f.send(f.target, &wire.ReceiptRequest{})
	if expected := []int{1, 0, 1}; !slices.Equal(rangeCounts, expected) {
		t.Errorf("the answers have %v ranges, expected %v", rangeCounts, expected)
	}
}

func TestReceiptOutlastsAnAnswerWithoutItsRange(t *testing.T) {
	f := newRelayFixture()
	f.receipts = newReceipts(1, 0, 2*firstNumber)
	f.sendNumbered(firstNumber, f.changes)
	f.receipts = &wire.Receipts{}
	for index := range f.changes {
		f.changes[index].Sequence++
	}
	if f.sendNumbered(firstNumber+uint64(len(f.changes)), f.changes); len(f.target.Addresses) > 0 {
		t.Errorf("%d changes were relayed, expected none", len(f.target.Addresses))
	}
}

func TestOnlyTheChangesOfAnUnheardOriginAreRelayedAtOnce(t *testing.T) {
	heardPeer := peeringtest.NewIdentity(200)
	f := &relayFixture{fixture: newFixtureWithMesh([]config.Peer{meshPeer, stranger, heardPeer})}
	f.origin, f.target = f.Connect(meshPeer, wire.RoleReflector), f.Connect(stranger, wire.RoleReflector)
	heard := f.Connect(heardPeer, wire.RoleReflector)
	sendAdjacency := func(p *peeringtest.Peer, identity config.Peer, others ...fabric.RouterID) {
		f.send(p, &wire.Adjacency{Reflector: identity.RouterID, Sequence: 1, Reflectors: slices.Sorted(slices.Values(append(others, self.RouterID)))})
	}
	sendAdjacency(f.origin, meshPeer, heardPeer.RouterID)
	sendAdjacency(f.target, stranger, heardPeer.RouterID)
	sendAdjacency(heard, heardPeer, meshPeer.RouterID, stranger.RouterID)
	var deferred []fabric.Address
	for index := range 2 * f.reflector.parameters.MaxUnaskedRelayCount {
		deferred = append(deferred, newAddress(1, index, 1, 1))
	}
	urgent := newAddress(2, 0, 1, 1)
	heard.Send(newUpdate(deferred...))
	f.origin.Send(newUpdate(urgent))
	if f.RunFor(20 * time.Millisecond); !slices.Equal(f.target.Addresses, []fabric.Address{urgent}) {
		t.Errorf("the relays are %v, expected only %v", f.target.Addresses, urgent)
	}
}
