package replica

import (
	"cmp"
	"iter"
	"math"
	"math/bits"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/replication/table"
)

// In a large fabric a switch needs few of the changes. So the log marks the possible recipients of each change once, and a
// switch's stream tests only the changes that are marked for it (journal/cold-start-at-the-target.md).

type bitSet []uint64

func (set bitSet) getWord(index int) uint64 {
	if index < len(set) {
		return set[index]
	}
	return 0
}

func (set bitSet) contains(index uint32) bool { return set.getWord(int(index/64))>>(index%64)&1 != 0 }

func (set *bitSet) add(index uint32) {
	*set = append(*set, make([]uint64, max(0, int(index/64)+1-len(*set)))...)
	(*set)[index/64] |= 1 << (index % 64)
}

// remove drops the trailing words of zero, so an empty set has no length.
func (set *bitSet) remove(index uint32) {
	if int(index/64) < len(*set) {
		(*set)[index/64] &^= 1 << (index % 64)
	}
	for len(*set) > 0 && (*set)[len(*set)-1] == 0 {
		*set = (*set)[:len(*set)-1]
	}
}

// listMembers yields the indexes in ascending order.
func (set bitSet) listMembers() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for index, word := range set {
			for ; word != 0; word &= word - 1 {
				if !yield(uint32(index*64 + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// recipientIndex is the inverse of the switches' subscriptions and racks. Its sets hold values of Peer.slot.
type recipientIndex struct {
	bySegment table.Index[fabric.VNI, segmentRecipients]
	byRack    table.Index[fabric.RackID, bitSet]
	// importsAll has the switches that get every change, and used the slots of the configured switches.
	importsAll, used bitSet
	// selected is the buffer of markRecipients.
	selected bitSet
}

type segmentRecipients struct {
	// subscribers omits the switches of importsAll. filtered has the switches with a keyFilter.
	subscribers, filtered bitSet
}

func (x *recipientIndex) allocateSlot() (slot uint32) {
	for x.used.contains(slot) {
		slot++
	}
	x.used.add(slot)
	return slot
}

func (x *recipientIndex) getOrCreate(vni fabric.VNI) *segmentRecipients {
	recipients := x.bySegment.Get(vni)
	if recipients == nil {
		recipients = new(segmentRecipients)
		x.bySegment.Set(vni, recipients)
	}
	return recipients
}

func (x *recipientIndex) setSubscriber(vni fabric.VNI, slot uint32, isSubscriber bool) {
	if subscribers := &x.getOrCreate(vni).subscribers; isSubscriber {
		subscribers.add(slot)
	} else {
		subscribers.remove(slot)
		x.deleteIfEmpty(vni)
	}
}

func (x *recipientIndex) deleteIfEmpty(vni fabric.VNI) {
	if recipients := x.bySegment.Get(vni); len(recipients.subscribers)+len(recipients.filtered) == 0 {
		x.bySegment.Delete(vni)
	}
}

// markRecipients marks the latest change of log for at least the switches for which stream.isEager is true.
func (x *recipientIndex) markRecipients(log *changeLog) {
	index := log.count - 1
	entry, chunk := log.get(index), log.getChunk(index)
	if entry.isMeshOnly {
		return
	}
	chunk.forSwitches |= 1 << (index % logChunkSize)
	var local bitSet
	if slots := x.byRack.Get(entry.address.Rack); slots != nil {
		local = *slots
	}
	recipients, passing := cmp.Or(x.bySegment.Get(entry.getVNI()), &segmentRecipients{}), entry.filterGroups
	if entry.passesEveryFilter() {
		passing = slotGroups{math.MaxUint16, math.MaxUint16}
	}
	x.selected = x.selected[:0]
	for word := range x.used {
		subscribers := recipients.subscribers.getWord(word) & (passing.getSlots(word) | ^recipients.filtered.getWord(word))
		x.selected = append(x.selected, subscribers|local.getWord(word)|x.importsAll.getWord(word))
	}
	for slot := range x.selected.listMembers() {
		x.markChange(chunk, index, slot)
	}
}

// markChange marks the change at index, which is in chunk, for the switch with slot.
func (x *recipientIndex) markChange(chunk *logChunk, index uint64, slot uint32) {
	if int(slot) >= len(chunk.recipients) {
		chunk.recipients = slices.Concat(chunk.recipients, make([]uint64, 64*len(x.used)-len(chunk.recipients)))
	}
	chunk.recipients[slot] |= 1 << (index % logChunkSize)
}

// markSegment marks the unsent changes of segment for the switch. Nearly every second move causes a join, after
// which invalidateMarks would make each feed of that switch test all unsent changes.
func (stream *stream) markSegment(segment *serverSegment) {
	p, log := stream.peer, &stream.peer.server.log
	if !p.isIntroduced || stream.eagerIndex < max(stream.markedFrom, log.first, log.bindingEnd) {
		stream.invalidateMarks()
		return
	}
	for count := segment.changeCount; count > stream.eagerIndex; count = log.get(count - 1).previousCount {
		p.server.recipients.markChange(log.getChunk(count-1), count-1, p.slot)
	}
}

// skipUnmarked advances eagerIndex to the next change that the peer may be owed, and reports whether there is one.
func (stream *stream) skipUnmarked() bool {
	p, log := stream.peer, &stream.peer.server.log
	for !p.isReflector && stream.eagerIndex < log.count {
		chunk, offset := log.getChunk(stream.eagerIndex), stream.eagerIndex%logChunkSize
		marks := chunk.forSwitches
		if stream.eagerIndex >= stream.markedFrom {
			marks = bitSet(chunk.recipients).getWord(int(p.slot))
		}
		if marks>>offset != 0 {
			stream.eagerIndex += uint64(bits.TrailingZeros64(marks >> offset))
			break
		}
		stream.eagerIndex = min(log.count, stream.eagerIndex+logChunkSize-offset)
	}
	return stream.eagerIndex < log.count
}

// invalidateMarks follows anything that makes more changes eager. The marks of the logged ones do not show that.
func (stream *stream) invalidateMarks() { stream.markedFrom = stream.peer.server.log.count }

func (stream *stream) subscribe(vni fabric.VNI) {
	p := stream.peer
	if segment := p.server.getOrCreate(vni); !p.isReflector && !p.subscriptions.contains(segment.ordinal) {
		p.subscriptions.add(segment.ordinal)
		if !p.ImportsAll {
			p.server.recipients.setSubscriber(vni, p.slot, true)
			stream.markSegment(segment)
		}
	}
}

func (stream *stream) unsubscribe(segment *serverSegment) {
	if p := stream.peer; p.subscriptions.contains(segment.ordinal) {
		if p.subscriptions.remove(segment.ordinal); !p.ImportsAll {
			p.server.recipients.setSubscriber(segment.VNI(), p.slot, false)
		}
	}
}

func (stream *stream) unsubscribeAll() {
	p := stream.peer
	if !p.ImportsAll {
		stream.indexSubscriptions(false)
	}
	p.subscriptions = nil
}

// indexSubscriptions adds every subscription of the peer to recipientIndex.bySegment, or removes it.
func (stream *stream) indexSubscriptions(isIndexed bool) {
	p := stream.peer
	for ordinal := range p.subscriptions.listMembers() {
		p.server.recipients.setSubscriber(p.server.byOrdinal[ordinal].VNI(), p.slot, isIndexed)
	}
}

// recordFilter follows the creation or deletion of the keyFilter of vni.
func (stream *stream) recordFilter(vni fabric.VNI, hasFilter bool) {
	p, x := stream.peer, &stream.peer.server.recipients
	switch {
	case p.isReflector:
	case hasFilter:
		x.getOrCreate(vni).filtered.add(p.slot)
	default:
		x.getOrCreate(vni).filtered.remove(p.slot)
		x.deleteIfEmpty(vni)
		stream.invalidateMarks()
	}
}

// SetRacks replaces the Racks of a switch until its session ends.
func (p *Peer) SetRacks(racks ...fabric.RackID) {
	byRack := &p.server.recipients.byRack
	for _, rack := range p.Racks.List() {
		if slots := byRack.Get(rack); slots != nil {
			slots.remove(p.slot)
		}
	}
	p.Racks = table.RackSet{}
	for _, rack := range racks {
		if byRack.Get(rack) == nil {
			byRack.Set(rack, new(bitSet))
		}
		p.Racks.Add(rack)
		byRack.Get(rack).add(p.slot)
	}
	p.stream.invalidateMarks()
}

// SetImportsAll sets ImportsAll of a switch.
func (p *Peer) SetImportsAll(importsAll bool) {
	if importsAll != p.ImportsAll {
		p.stream.indexSubscriptions(!importsAll)
	}
	p.ImportsAll = importsAll
	if slots := &p.server.recipients.importsAll; importsAll {
		slots.add(p.slot)
	} else {
		slots.remove(p.slot)
	}
	p.stream.invalidateMarks()
}
