package reflector

import (
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/table"
	"bilvane.example/evpn/internal/wire"
)

// This overflows at compile time if a peer could send more digests than a table has.
const _ = uint(table.MaxBindingDigestCount - wire.MaxBindingDigestCount)

// bindingState is what a reflector keeps about bindings besides the records, which are in their
// tenant segments.
type bindingState struct {
	// dirty holds each key that differs from the disk once, and isDirty is its set.
	dirty   []fabric.BindingKey
	isDirty map[fabric.BindingKey]bool
	// rackCounts includes tombstones.
	rackCounts map[fabric.RackID]int
}

func (b *bindingState) markDirty(key fabric.BindingKey) {
	if b.isDirty == nil {
		b.isDirty = map[fabric.BindingKey]bool{}
	}
	if !b.isDirty[key] {
		b.isDirty[key], b.dirty = true, append(b.dirty, key)
	}
}

func (r *Reflector) mergeBinding(s *segment, record *fabric.Binding) (isNew, isApplied bool) {
	previous, isApplied := s.MergeBinding(record)
	if !isApplied {
		return false, false
	}
	if r.gateway != nil {
		r.gateway.NoteBinding(&previous)
		r.gateway.NoteBinding(record)
	}
	if r.bindings.rackCounts == nil {
		r.bindings.rackCounts = map[fabric.RackID]int{}
	}
	if isNew = previous.Rack == fabric.NoRack; !isNew {
		r.bindings.rackCounts[previous.Rack]--
	}
	r.bindings.rackCounts[record.Rack]++
	return isNew, true
}

// RestoreBindings loads records from the disk.
func (r *Reflector) RestoreBindings(records []fabric.Binding) {
	for index := range records {
		r.mergeBinding(r.addresses.getOrCreate(records[index].VNI), &records[index])
	}
}

func (r *Reflector) receiveBindings(now fabric.Instant, p *peer, records []fabric.Binding) {
	if p.neighbor != nil && r.isObsolete(p) || r.rejectStaleRoutes(now, p, true) {
		return
	}
	for index := range records {
		record := &records[index]
		if p.neighbor == nil && !r.admitBinding(now, p, record) {
			r.counters.RefusedRoutes++
			continue
		}
		s := r.addresses.getOrCreate(record.VNI)
		if isNew, isApplied := r.mergeBinding(s, record); isApplied {
			r.bindings.markDirty(record.BindingKey)
			r.distributeBinding(now, s, record, p, isNew)
		}
	}
}

// admitBinding keeps the session of a switch past the limit, because an IP without a binding is
// still resolved, by flooding.
func (r *Reflector) admitBinding(now fabric.Instant, p *peer, record *fabric.Binding) bool {
	isKnown := false
	if s := r.addresses.segments[record.VNI]; s != nil {
		_, isKnown = s.Bindings.Get(record.IP)
	}
	if !p.racks.Contains(record.Rack) {
		return isKnown && r.recovery.acceptsCorrections(now)
	}
	return isKnown || r.bindings.rackCounts[record.Rack] < r.config.Limits.AddressesPerRack
}

// distributeBinding queues a change for the next flush of each peer that needs it, and so wakes none.
func (r *Reflector) distributeBinding(now fabric.Instant, s *segment, record *fabric.Binding, source *peer, isNew bool) {
	switch {
	case !r.catchUp.isServing && isNew:
		// Every peer compares digests with this reflector once it serves.
		return
	case isNew && !r.feed.admitCreation(now):
		r.deferCreation(now)
		return
	}
	r.feed.changeCount++
	for _, p := range r.clients {
		if (getWord(s.subscribers, p.slot/64)|getWord(r.feed.wildcards, p.slot/64))>>(p.slot%64)&1 == 1 {
			enqueueRecord(r, now, p, &p.queue.bindings, record, maxLazyRecords)
		}
	}
	for _, p := range r.mesh {
		if p != source {
			enqueueRecord(r, now, p, &p.queue.bindings, record, maxLazyRecords)
		}
	}
}

func (p *peer) sendBindings(records []fabric.Binding) {
	if len(records) > 0 {
		p.Send(&wire.Bindings{Records: records})
	}
}

func (t *segmentTransfer) appendBindings(records []fabric.Binding, limit int) (_ []fabric.Binding, visitedCount int, isDone bool) {
	if !t.hasCompared {
		t.bindings, t.hasCompared = table.NewBindingDifference(t.segment.Bindings, t.peerBindingDigests), true
	}
	return t.bindings.AppendNext(t.segment.Bindings, records, limit)
}

// sendOwnedBindings answers a Query: a VM without an IPv4 address can be probed only at these.
func (r *Reflector) sendOwnedBindings(p *peer, keys []fabric.Key) {
	var records []fabric.Binding
	for _, key := range keys {
		if s := r.addresses.segments[key.VNI]; s != nil {
			for _, ip := range s.Bindings.ListByMAC(key.MAC) {
				record, _ := s.Bindings.Get(ip)
				records = append(records, record)
			}
		}
	}
	p.sendBindings(records)
}

func (r *Reflector) deleteBindings(shouldDelete func(*segment, *fabric.Binding) bool) {
	if r.bindings.rackCounts == nil {
		return
	}
	for _, vni := range r.addresses.listVNIs() {
		s := r.addresses.segments[vni]
		s.DeleteBindingsFunc(func(record *fabric.Binding) bool {
			if !shouldDelete(s, record) {
				return false
			}
			if r.gateway != nil {
				r.gateway.NoteBinding(record)
			}
			r.bindings.rackCounts[record.Rack]--
			r.bindings.markDirty(record.BindingKey)
			return true
		})
	}
}

// addDirtyBindings moves up to maxBatchRecords changes into batch.
func (r *Reflector) addDirtyBindings(batch *node.StoreBatch) {
	b := &r.bindings
	count := min(len(b.dirty), maxBatchRecords)
	for _, key := range b.dirty[:count] {
		delete(b.isDirty, key)
		if record, isKnown := r.addresses.getOrCreate(key.VNI).Bindings.Get(key.IP); isKnown {
			batch.Bindings = append(batch.Bindings, record)
		} else {
			batch.DeletedBindings = append(batch.DeletedBindings, key)
		}
	}
	if b.dirty = b.dirty[count:]; len(b.dirty) == 0 {
		b.dirty, b.isDirty = nil, nil
	}
}

// countUnsaved returns the number of changed addresses and bindings that are not durable yet.
func (r *Reflector) countUnsaved() int {
	count := int(r.disk.enqueuedCount-r.disk.storedCount) + len(r.bindings.dirty)
	if r.disk.isCommitting || r.disk.hasFailed {
		count += len(r.disk.batch.Bindings) + len(r.disk.batch.DeletedBindings)
	}
	return count
}
