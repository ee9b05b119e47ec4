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
	var numberings [][2]uint64
	f.target.OnMessage = func(message wire.Message) {
		if numbering, isNumbering := message.(*wire.Numbering); isNumbering && len(numbering.Relayed) == 0 {
			numberings = append(numberings, [2]uint64{numbering.First, uint64(numbering.Count)})
		}
	}
	f.send(f.first, newUpdate(f.changes[:2]...))
	f.sendNumbered(firstNumber, f.changes[2:5])
	f.send(f.first, newUpdate(f.changes[5]))
	if expected := [][2]uint64{{0, 2}, {2, 1}}; !slices.Equal(numberings, expected) {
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

// healFixture is a reflector that has no session with the origin of the changes that relayer sends.
type healFixture struct {
	*fixture
	relayer *peeringtest.Peer
	changes []fabric.Address
}

var absentOrigin = peeringtest.NewIdentity(200)

func newOriginReceipts(end uint64) *wire.Receipts {
	return &wire.Receipts{Ranges: []wire.Receipt{{Reflector: absentOrigin.RouterID, Incarnation: 7, End: end}}}
}

func newHealFixture() *healFixture {
	f := &healFixture{fixture: newFixtureWithMesh([]config.Peer{meshPeer, stranger, absentOrigin})}
	f.relayer = f.OpenSession(meshPeer, wire.RoleReflector)
	f.relayer.IgnoresMarkers = true
	f.send(f.relayer, newOriginReceipts(firstNumber), peeringtest.NewIntroduction())
	for index := range 2 * f.reflector.parameters.MaxUnaskedRelayCount {
		f.changes = append(f.changes, newAddress(1, index, 1, 1))
	}
	return f
}

func (f *healFixture) relayChanges() {
	numbering := wire.Numbering{Origins: []wire.NumberingOrigin{{Reflector: absentOrigin.RouterID, Incarnation: 7}}}
	for index := range f.changes {
		numbering.Relayed = append(numbering.Relayed, wire.RelayedNumber{Number: firstNumber + uint64(index)})
	}
	f.send(f.relayer, &numbering, newUpdate(f.changes...))
}

func TestReplayOmitsTheRelaysThatTheOpeningReceiptsCover(t *testing.T) {
	f := newHealFixture()
	f.relayChanges()
	target := f.OpenSession(stranger, wire.RoleReflector)
	var numbers []wire.RelayedNumber
	target.OnMessage = func(message wire.Message) {
		if numbering, isNumbering := message.(*wire.Numbering); isNumbering {
			numbers = append(numbers, numbering.Relayed...)
		}
	}
	last := len(f.changes) - 1
	f.send(target, newOriginReceipts(firstNumber+uint64(last)), peeringtest.NewIntroduction())
	if !slices.Equal(target.Addresses, f.changes[last:]) || !slices.Equal(numbers, []wire.RelayedNumber{{Number: firstNumber + uint64(last)}}) {
		t.Errorf("the replay has %d changes with the numbers %v, expected only the last of %d", len(target.Addresses), numbers, len(f.changes))
	}
}

func TestReplayNumbersOwnChanges(t *testing.T) {
	f := newRelayFixture()
	f.send(f.first, newUpdate(f.changes[:2]...))
	f.changes[0].Sequence++
	f.send(f.first, newUpdate(f.changes[0]))
	f.Disconnect(f.target)
	f.RunFor(time.Second)
	target := f.OpenConnection(stranger, wire.RoleReflector)
	var numbers []wire.RelayedNumber
	target.OnMessage = func(message wire.Message) {
		switch message := message.(type) {
		case *wire.Introduction:
			target.Send(&wire.Introduction{Incarnation: 1, Cursor: wire.Cursor{Incarnation: message.Incarnation, OfferedCount: 1}})
		case *wire.Numbering:
			if len(message.Origins) == 1 && message.Origins[0].Reflector == self.RouterID {
				numbers = append(numbers, message.Relayed...)
			}
		}
	}
	if f.RunFor(200 * time.Millisecond); !slices.Equal(numbers, []wire.RelayedNumber{{Number: 1}, {Number: 2}}) {
		t.Errorf("the replay has the numbers %v, expected 1 and 2", numbers)
	}
}

func TestOnlyAFlushedReflectorPassesOnItsOpeningReceipts(t *testing.T) {
	for _, isFlushed := range []bool{false, true} {
		f := newHealFixture()
		// The relayer may have merged these after its answer.
		if f.send(f.relayer, newOriginReceipts(2*firstNumber)); isFlushed {
			f.relayer.AcknowledgeMarkers()
			f.send(f.relayer)
		}
		var ranges, expected []wire.Receipt
		f.OpenConnection(stranger, wire.RoleReflector).OnMessage = func(message wire.Message) {
			if receipts, isReceipts := message.(*wire.Receipts); isReceipts {
				ranges = append(ranges, receipts.Ranges...)
			}
		}
		if f.RunFor(100 * time.Millisecond); isFlushed {
			expected = newOriginReceipts(firstNumber).Ranges
		}
		if !slices.Equal(ranges, expected) {
			t.Errorf("with isFlushed = %t the opening receipts are %v, expected %v", isFlushed, ranges, expected)
		}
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
