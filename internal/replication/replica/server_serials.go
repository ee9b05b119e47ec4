package replica

import (
	"math"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
)

// A relayed change keeps the number of its origin. After a partition a reflector gets most changes from the first peer that
// returns, and without their numbers it would relay them to every other (journal/returning-sessions.md).

// serial identifies a changed address among those that one incarnation has sent to the whole mesh. Zero is none.
type serial struct {
	// origin is nil for a change of this reflector.
	origin      *Peer
	incarnation wire.Incarnation
	number      uint64
}

func (number serial) isIn(receipt wire.Receipt) bool {
	return number.origin != nil && number.origin.id == receipt.Reflector && number.incarnation == receipt.Incarnation &&
		number.number >= receipt.First && number.number < receipt.End
}

// receivedNumbers holds what the peer's last Numbering states of the records that have not arrived.
type receivedNumbers struct {
	ownCount int
	// relayed holds the serials of the relays from relayedIndex on.
	relayed      []serial
	relayedIndex int
	// isAdmitted means that those are relays, which the peer has logged for its switches.
	isAdmitted bool
	// first is the first number of the peer's own in this session, if hasFirst.
	first    uint64
	hasFirst bool
}

// isContiguous reports whether merged has every number of the session.
func (numbers *receivedNumbers) isContiguous(merged wire.Receipt) bool {
	return numbers.hasFirst && merged.First <= numbers.first
}

// serialList holds the serials of the records of one message: relayed, or else those from first on.
type serialList struct {
	first   serial
	relayed []serial
}

func (list *serialList) get(index int) serial {
	if list.relayed != nil {
		return list.relayed[index]
	}
	return serial{list.first.origin, list.first.incarnation, list.first.number + uint64(index)}
}

func (relays *relays) receiveNumbering(numbering *wire.Numbering) {
	p, numbers := relays.peer, &relays.numbers
	numbers.ownCount, numbers.relayed, numbers.relayedIndex = int(numbering.Count), numbers.relayed[:0], 0
	if numbers.isAdmitted = len(numbering.Relayed) > 0 && !numbering.IsBurst; len(numbering.Relayed) > 0 {
		relays.receiveRelayedNumbers(numbering)
		return
	}
	if p.merged.Incarnation != p.incarnation || p.merged.End != numbering.First {
		p.merged = wire.Receipt{Reflector: p.id, Incarnation: p.incarnation, First: numbering.First, End: numbering.First}
	}
	if !numbers.hasFirst {
		numbers.first, numbers.hasFirst = numbering.First, true
	}
}

// receiveRelayedNumbers drops the numbers of an origin that is no peer.
func (relays *relays) receiveRelayedNumbers(numbering *wire.Numbering) {
	reflectors := relays.peer.server.reflectors
	origins := make([]serial, len(numbering.Origins))
	for index, origin := range numbering.Origins {
		if position := slices.IndexFunc(reflectors, func(p *Peer) bool { return p.id == origin.Reflector }); position >= 0 && origin.Incarnation != 0 {
			origins[index] = serial{origin: reflectors[position], incarnation: origin.Incarnation}
		}
	}
	for _, relayed := range numbering.Relayed {
		number := origins[relayed.OriginIndex]
		number.number = relayed.Number
		relays.numbers.relayed = append(relays.numbers.relayed, number)
	}
}

// takeSerials returns the records of message that may be new, and their serials. It overwrites message.Records.
func (relays *relays) takeSerials(message *wire.Addresses) (records []fabric.Address, serials serialList) {
	p, numbers, records := relays.peer, &relays.numbers, message.Records
	switch {
	case !p.isReflector || message.IsBulk:
	case len(records) <= numbers.ownCount:
		serials.first = serial{p, p.incarnation, p.merged.End}
		numbers.ownCount, p.merged.End = numbers.ownCount-len(records), p.merged.End+uint64(len(records))
		return records, serials
	case len(records) <= len(numbers.relayed)-numbers.relayedIndex:
		relayed := numbers.relayed[numbers.relayedIndex:][:len(records)]
		numbers.relayedIndex += len(records)
		records, serials.relayed = p.server.deleteKnownRelays(records, relayed)
		return records, serials
	default:
		records = p.server.applied.DeleteRepeats(records)
	}
	numbers.ownCount, numbers.relayedIndex, numbers.isAdmitted = 0, len(numbers.relayed), false
	return records, serials
}

// isReplaying reports whether the records that p is sending arose at an admitted rate while it had no session. They only look like
// a burst, and a log that omitted them would make every switch compare its largest tables.
func (p *Peer) isReplaying() bool {
	return p != nil && p.relays.numbers.isAdmitted && !p.source.IsFlushed() && p.server.Tracker.HasRecovered()
}

// deleteKnownRelays deletes from both lists the changes that a receipt covers, or that were applied lately.
func (s *Server) deleteKnownRelays(records []fabric.Address, serials []serial) ([]fabric.Address, []serial) {
	var receipts receiptTable
	keptCount := 0
	for index, number := range serials {
		if number.origin != nil {
			position, isFound := receipts.findIndex(number.origin.id)
			if !isFound {
				receipts = slices.Insert(receipts, position, number.origin.getWidestReceipt())
				receipts[position].Reflector = number.origin.id
			}
			if number.isIn(receipts[position]) {
				continue
			}
		}
		if !s.applied.Contains(&records[index]) {
			records[keptCount], serials[keptCount] = records[index], number
			keptCount++
		}
	}
	return records[:keptCount], serials[:keptCount]
}

// replayOwnChanges is stream.sendEagerChanges for a replay, which omits some. So each has its number, as a relay does.
func (relays *relays) replayOwnChanges() (hasSent bool) {
	s, st := relays.peer.server, &relays.peer.stream
	s.output.reset()
	for index := range st.listReplayed(s.log.count, math.MaxInt) {
		if entry := s.log.get(index); st.isSendable(index, entry) {
			relays.addRelay(entry)
			hasSent = true
		}
	}
	relays.sendBatch()
	return hasSent
}

// addRelay adds entry to the server's output, and sends that once it is full.
func (relays *relays) addRelay(entry *change) {
	output := &relays.peer.server.output
	if output.add(entry); entry.binding != nil {
		return
	}
	numbering, origin := &output.numbering, wire.NumberingOrigin{}
	if len(output.addresses.Records) == 1 {
		*numbering = wire.Numbering{Origins: numbering.Origins[:0], Relayed: numbering.Relayed[:0]}
	}
	if entry.serial.origin != nil {
		origin = wire.NumberingOrigin{Reflector: entry.serial.origin.id, Incarnation: entry.serial.incarnation}
	} else if entry.origin == nil {
		origin = wire.NumberingOrigin{Reflector: relays.peer.server.config.RouterID, Incarnation: entry.serial.incarnation}
	}
	numbering.IsBurst = numbering.IsBurst || entry.isMeshOnly
	index := slices.Index(numbering.Origins, origin)
	if index < 0 {
		index, numbering.Origins = len(numbering.Origins), append(numbering.Origins, origin)
	}
	if numbering.Relayed = append(numbering.Relayed, wire.RelayedNumber{OriginIndex: uint16(index), Number: entry.serial.number}); len(numbering.Relayed) == wire.MaxRelayedCount {
		relays.sendBatch()
	}
}

// sendBatch sends the changes of addRelay, and empties the server's output.
func (relays *relays) sendBatch() {
	p, output := relays.peer, &relays.peer.server.output
	if len(output.addresses.Records) > 0 {
		p.transport.Send(&output.numbering)
	}
	output.send(p.transport)
	output.reset()
}
