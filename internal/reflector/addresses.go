package reflector

import (
	"maps"
	"slices"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/table"
	"bilvane.example/evpn/internal/wire"
)

// segment is one tenant segment. The mark of a record means that its key is in disk.dirty.
type segment struct {
	table.Segment
	// subscribers has one bit per peer.slot.
	subscribers []uint64
	// changeCount is the change log's count after the latest change of this tenant segment.
	changeCount uint64
}

// addressTable is the whole table.
type addressTable struct {
	segments    map[fabric.VNI]*segment
	byRack      table.Index[fabric.RackID, rackIndex]
	rackDigests table.RackDigests
	liveCount   int
	deferred    table.Deferrals
	applied     table.RecentFilter
	// sortedVNIs caches the keys of segments. It is nil after a deletion.
	sortedVNIs []fabric.VNI
}

func newAddressTable() addressTable {
	return addressTable{segments: map[fabric.VNI]*segment{}}
}

func (t *addressTable) getOrCreate(vni fabric.VNI) *segment {
	s := t.segments[vni]
	if s == nil {
		s = &segment{Segment: t.rackDigests.NewSegment(vni)}
		t.segments[vni] = s
	}
	return s
}

func (t *addressTable) get(key fabric.Key) (fabric.Address, bool) {
	if s := t.segments[key.VNI]; s != nil {
		return s.Get(key.MAC)
	}
	return fabric.Address{}, false
}

// prefetchBatch overlaps the cache misses of the batch of keys that starts at index, if one does.
func (t *addressTable) prefetchBatch(index, keyCount int, getKey func(index int) fabric.Key) {
	if index%table.PrefetchBatchSize != 0 {
		return
	}
	var prefetcher table.Prefetcher
	for end := min(keyCount, index+table.PrefetchBatchSize); index < end; index++ {
		key := getKey(index)
		if s := t.segments[key.VNI]; s != nil {
			prefetcher.Add(&s.Segment, key.MAC)
		}
	}
	prefetcher.Flush()
}

// listVNIs returns an immutable list in ascending order.
func (t *addressTable) listVNIs() []fabric.VNI {
	if len(t.sortedVNIs) != len(t.segments) {
		t.sortedVNIs = slices.Sorted(maps.Keys(t.segments))
	}
	return t.sortedVNIs
}

// deleteUnusedSegments forgets the tenant segments that have no record and no subscriber. A transfer
// refers to its segment, so it postpones the deletion until the next call.
func (r *Reflector) deleteUnusedSegments() {
	if slices.ContainsFunc(r.feed.transferring, func(p *peer) bool { return len(p.transfers.segments) > 0 }) {
		return
	}
	for vni, s := range r.addresses.segments {
		if s.IsEmpty() && !slices.ContainsFunc(s.subscribers, func(word uint64) bool { return word != 0 }) {
			delete(r.addresses.segments, vni)
			r.addresses.sortedVNIs = nil
		}
	}
}

func (t *addressTable) listRackSegments(racks []fabric.RackID) (vnis []fabric.VNI) {
	for _, rack := range racks {
		totals := t.getRack(rack).counts
		hosted := make([]fabric.VNI, len(totals))
		for index := range totals {
			hosted[index] = totals[index].vni
		}
		vnis = fabric.MergeSorted(vnis, hosted)
	}
	return vnis
}

func (t *addressTable) getRack(rack fabric.RackID) *rackIndex {
	index := t.byRack.Get(rack)
	if index == nil {
		index = &rackIndex{}
		t.byRack.Set(rack, index)
	}
	return index
}

func (t *addressTable) addToCount(rack fabric.RackID, vni fabric.VNI, delta int32) {
	if rack != fabric.NoRack {
		t.liveCount += int(delta)
		t.getRack(rack).add(vni, delta)
	}
}

func (r *Reflector) recordLocation(now fabric.Instant, key fabric.Key, previous, current fabric.RackID) {
	if r.gateway != nil {
		r.gateway.NoteAddress(now, key, current)
	}
	if previous != current {
		r.addresses.addToCount(previous, key.VNI, -1)
		r.addresses.addToCount(current, key.VNI, 1)
		r.observer.ObserveAddress(now, key, current)
	}
}

func (r *Reflector) receiveAddresses(now fabric.Instant, p *peer, message *wire.Addresses) {
	if p.neighbor != nil && r.isObsolete(p) {
		return
	}
	if r.rejectStaleRoutes(now, p, message.IsBulk) {
		return
	}
	isClaim := p.neighbor == nil && !message.IsBulk
	if p.neighbor != nil {
		message.Records = r.addresses.applied.DeleteRepeats(message.Records)
	}
	// A pull's copy is in hash order. Outside a pull, a neighbor's bulk records are relayed changes.
	isCopy := message.IsBulk && p.pull.state != pullIdle
	var s *segment
	for index := range message.Records {
		if !isCopy {
			r.addresses.prefetchBatch(index, len(message.Records), func(index int) fabric.Key { return message.Records[index].Key })
		}
		record := &message.Records[index]
		if p.neighbor == nil && !p.racks.Contains(record.Rack) && !r.isCorrection(now, p, message, record) {
			r.counters.RefusedRoutes++
			continue
		}
		if p.neighbor == nil && r.enforceRackLimit(now, p, record) {
			return
		}
		if s == nil || s.VNI() != record.VNI {
			if s = r.addresses.getOrCreate(record.VNI); isCopy || message.IsBulk && p.pendingOfferCount > 0 {
				s.Reserve(message.Records[index:])
			}
		}
		if isClaim {
			p.addClaim(record.Key)
			if !r.completeClaim(now, s, record) {
				continue
			}
		}
		if !r.deferTombstone(now, s, record, p, message.IsBulk) {
			r.applyAddress(now, s, record, p, message.IsBulk)
		}
	}
}

// applyAddress stores and distributes record if it is newer. source is nil for the gateway.
func (r *Reflector) applyAddress(now fabric.Instant, s *segment, record *fabric.Address, source *peer, isBulk bool) {
	digest := s.GetDigest()
	previous, isApplied := s.Merge(record)
	if !isApplied {
		return
	}
	r.recordLocation(now, record.Key, previous, record.Location())
	r.disk.markDirty(s, record.Key)
	isNew := previous == fabric.NoRack && !record.IsWithdrawn()
	if r.catchUp.isServing || !isNew || !isBulk {
		// The copy of a whole table would evict the changes that the mesh is about to repeat.
		r.addresses.applied.Add(now, record)
	}
	isDeferred := r.catchUp.isServing && isNew && !r.feed.admitCreation(now)
	if r.catchUp.isServing && !isDeferred {
		r.recent.add(s, record, r.clock.Read(now), s.GetDigest()-digest)
	} else if !isDeferred && (!isNew || !isBulk) {
		r.recent.add(s, record, 0, s.GetDigest()-digest)
	}
	r.distribute(now, s, record, source, isBulk, isDeferred)
}

// completeClaim fills in the fields of a switch's advertisement that the reflector owns, and reports
// whether the advertisement is newer than the current record.
func (r *Reflector) completeClaim(now fabric.Instant, s *segment, claim *fabric.Address) bool {
	if claim.IsWithdrawn() {
		claim.Withdraw(r.clock.Read(now), claim.IsTimeout())
	}
	current, isKnown := s.Get(claim.MAC)
	if claim.Mobility = current.Mobility; !isKnown {
		return true
	}
	if !claim.Supersedes(&current) {
		return false
	}
	claim.Mobility = current.GetMobilityAt(claim.Rack)
	return true
}

// sendRackDigests lets a switch leave out of its uploads what this table already holds.
func (r *Reflector) sendRackDigests(p *peer) {
	for _, rack := range p.racks.List() {
		p.Send(&wire.RackDigest{Rack: rack, Digest: r.addresses.rackDigests.Get(rack)})
	}
}

func (r *Reflector) sendCurrentRecords(p *peer, keys []fabric.Key) {
	r.scratch = wire.Addresses{Records: r.scratch.Records[:0]}
	for _, key := range keys {
		if record, isKnown := r.addresses.get(key); isKnown {
			r.scratch.Records = append(r.scratch.Records, record)
		}
	}
	if len(r.scratch.Records) > 0 {
		p.Send(&r.scratch)
	}
}
