package table

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"bilvane.example/evpn/internal/fabric"
)

const (
	// MaxBindingDigestCount is the number of hash classes of a tenant segment's bindings.
	MaxBindingDigestCount = 64
	bindingsPerDigest     = 16
)

// Bindings holds the live bindings and tombstones of one tenant segment. Most tenant segments have
// none, so nil is the empty set.
type Bindings struct {
	records []fabric.Binding
	indexes map[fabric.IP]int32
	// liveByMAC lists each MAC's IPs in the order of their arrival.
	liveByMAC map[fabric.MAC][]fabric.IP
	digests   [MaxBindingDigestCount]uint64
}

func hashIP(ip fabric.IP) uint64 {
	high := mix(binary.BigEndian.Uint64(ip[:])^0xa0761d6478bd642f, 0xe7037ed1a0b428db)
	return mix(high^binary.BigEndian.Uint64(ip[8:]), 0x8ebc6af09c88c6e3)
}

// computeBindingDigest covers every field that fabric.Binding.Supersedes compares.
func computeBindingDigest(binding *fabric.Binding) uint64 {
	digest, owner := hashIP(binding.IP), uint64(binding.MAC)
	if binding.IsRouter {
		owner |= 1 << 63
	}
	for _, word := range [...]uint64{owner, uint64(binding.Sequence), uint64(binding.Rack)<<32 | uint64(binding.WithdrawnAt)} {
		digest = mix(digest^word, 0x8ebc6af09c88c6e3)
	}
	return digest
}

// List returns every record. The caller must not modify the slice, which is valid until the next change.
func (b *Bindings) List() []fabric.Binding {
	if b == nil {
		return nil
	}
	return b.records
}

// ListByMAC returns the IPs whose live record names mac, under the rules of List.
func (b *Bindings) ListByMAC(mac fabric.MAC) []fabric.IP {
	if b == nil {
		return nil
	}
	return b.liveByMAC[mac]
}

// Get returns the record of ip, which may be a tombstone.
func (b *Bindings) Get(ip fabric.IP) (binding fabric.Binding, isFound bool) {
	if b == nil {
		return binding, false
	}
	index, isFound := b.indexes[ip]
	if isFound {
		binding = b.records[index]
	}
	return binding, isFound
}

func (b *Bindings) addToSummaries(binding *fabric.Binding) {
	b.digests[hashIP(binding.IP)%MaxBindingDigestCount] += computeBindingDigest(binding)
	if !binding.IsWithdrawn() {
		b.liveByMAC[binding.MAC] = append(b.liveByMAC[binding.MAC], binding.IP)
	}
}

func (b *Bindings) removeFromSummaries(binding *fabric.Binding) {
	b.digests[hashIP(binding.IP)%MaxBindingDigestCount] -= computeBindingDigest(binding)
	if remaining := slices.DeleteFunc(b.liveByMAC[binding.MAC], func(ip fabric.IP) bool { return ip == binding.IP }); len(remaining) > 0 {
		b.liveByMAC[binding.MAC] = remaining
	} else {
		delete(b.liveByMAC, binding.MAC)
	}
}

// MergeBinding stores binding if it supersedes the current record, and returns that, or the zero value.
func (s *Segment) MergeBinding(binding *fabric.Binding) (previous fabric.Binding, isApplied bool) {
	if s.Bindings == nil {
		s.Bindings = &Bindings{indexes: map[fabric.IP]int32{}, liveByMAC: map[fabric.MAC][]fabric.IP{}}
	}
	b := s.Bindings
	if index, isFound := b.indexes[binding.IP]; !isFound {
		b.indexes[binding.IP], b.records = int32(len(b.records)), append(b.records, *binding)
	} else if previous = b.records[index]; binding.Supersedes(&previous) {
		b.removeFromSummaries(&previous)
		b.records[index] = *binding
	} else {
		return previous, false
	}
	b.addToSummaries(binding)
	return previous, true
}

// DeleteBindingsFunc removes each binding for which shouldDelete returns true. The remaining records
// move only to lower indexes, which BindingDifference relies on.
func (s *Segment) DeleteBindingsFunc(shouldDelete func(*fabric.Binding) bool) {
	b := s.Bindings
	for index := len(b.List()) - 1; index >= 0; index-- {
		if binding, last := &b.records[index], len(b.records)-1; shouldDelete(binding) {
			b.removeFromSummaries(binding)
			b.indexes[b.records[last].IP] = int32(index)
			delete(b.indexes, binding.IP)
			*binding, b.records = b.records[last], b.records[:last]
		}
	}
	if len(b.List()) == 0 {
		s.Bindings = nil
	}
}

// IsBindingCollectable reports whether binding is from before horizon, and is a tombstone or names a
// MAC whose own tombstone has been collected.
func (s *Segment) IsBindingCollectable(binding *fabric.Binding, horizon fabric.Timestamp) bool {
	if binding.IsWithdrawn() {
		return binding.WithdrawnAt < horizon.Seconds() && binding.Sequence < fabric.Sequence(horizon)
	}
	_, hasOwner := s.Get(binding.MAC)
	return !hasOwner && binding.Sequence < fabric.Sequence(horizon)
}

// GetDigests returns a power of two of digests, or none for the empty set.
func (b *Bindings) GetDigests() []uint64 {
	if b == nil {
		return nil
	}
	return b.foldDigests(min(1<<bits.Len(uint(len(b.records)/bindingsPerDigest)), MaxBindingDigestCount))
}

func (b *Bindings) foldDigests(count int) []uint64 {
	folded := make([]uint64, count)
	for class, digest := range b.digests {
		folded[class%count] += digest
	}
	return folded
}

// BindingDifference iterates over the bindings in the hash classes whose digest differs from a peer's.
// The table may change between calls. Records that are added or replaced meanwhile may be missed.
type BindingDifference struct {
	differingClasses uint64
	// remainingCount is the index of the last record that was visited.
	remainingCount int
}

// NewBindingDifference compares b with peerDigests, the result of the peer's GetDigests.
func NewBindingDifference(b *Bindings, peerDigests []uint64) BindingDifference {
	d := BindingDifference{differingClasses: 1<<MaxBindingDigestCount - 1, remainingCount: len(b.List())}
	if b == nil || len(peerDigests) == 0 {
		return d
	}
	own := b.foldDigests(len(peerDigests))
	for class := range MaxBindingDigestCount {
		if index := class % len(own); own[index] == peerDigests[index] {
			d.differingClasses &^= 1 << class
		}
	}
	return d
}

// AppendNext visits up to limit records of b, and appends those that differ.
func (d *BindingDifference) AppendNext(b *Bindings, records []fabric.Binding, limit int) (_ []fabric.Binding, visitedCount int, isDone bool) {
	if d.differingClasses == 0 {
		return records, 0, true
	}
	for d.remainingCount = min(d.remainingCount, len(b.List())); d.remainingCount > 0 && visitedCount < limit; visitedCount++ {
		d.remainingCount--
		if binding := &b.records[d.remainingCount]; d.differingClasses>>(hashIP(binding.IP)%MaxBindingDigestCount)&1 == 1 {
			records = append(records, *binding)
		}
	}
	return records, visitedCount, d.remainingCount == 0
}
