package table

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"slices"

	"bilvane.example/evpn/api/fabric"
)

const (
	// MaxBindingDigestCount is the number of hash classes of a tenant segment's bindings.
	MaxBindingDigestCount = 64
	bindingsPerDigest     = 16
	minBindingGrowth      = 8
)

// Bindings holds the live bindings and tombstones of one tenant segment. Most tenant segments have
// none, so nil is the empty set.
type Bindings struct {
	records []fabric.Binding
	// byIP has every record, and byMAC the live ones. Tenants choose the keys, so the hashes are seeded.
	byIP, byMAC chainIndex
	seed        maphash.Seed
	digests     [MaxBindingDigestCount]uint64
	// digest is the sum of digests.
	digest uint64
}

func hashIP(ip fabric.IP) uint64 {
	high := mix(binary.BigEndian.Uint64(ip[:])^0xa0761d6478bd642f, 0xe7037ed1a0b428db)
	return mix(high^binary.BigEndian.Uint64(ip[8:]), 0x8ebc6af09c88c6e3)
}

// computeBindingDigest covers every field that fabric.Binding.Supersedes compares.
func computeBindingDigest(binding *fabric.Binding) uint64 {
	digest, owner := hashIP(binding.IP), uint64(binding.EncodeFlags())<<56|uint64(binding.MAC)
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

// ListByMAC returns, in a new slice and in ascending order, the IPs whose live record names mac.
func (b *Bindings) ListByMAC(mac fabric.MAC) (ips []fabric.IP) {
	if b == nil {
		return nil
	}
	for index := b.byMAC.getFirst(maphash.Comparable(b.seed, mac)); index >= 0; index = b.byMAC.getNext(index) {
		if b.records[index].MAC == mac {
			ips = append(ips, b.records[index].IP)
		}
	}
	slices.SortFunc(ips, func(left, right fabric.IP) int { return bytes.Compare(left[:], right[:]) })
	return ips
}

// findIndex returns a negative index if ip has no record.
func (b *Bindings) findIndex(ip fabric.IP) int {
	index := b.byIP.getFirst(maphash.Comparable(b.seed, ip))
	for index >= 0 && b.records[index].IP != ip {
		index = b.byIP.getNext(index)
	}
	return index
}

// Get returns the record of ip, which may be a tombstone.
func (b *Bindings) Get(ip fabric.IP) (binding fabric.Binding, isFound bool) {
	if b == nil {
		return binding, false
	}
	if index := b.findIndex(ip); index >= 0 {
		return b.records[index], true
	}
	return binding, false
}

func (b *Bindings) addToSummaries(index int) {
	binding := &b.records[index]
	b.addDigest(binding.IP, computeBindingDigest(binding))
	if b.byIP.insert(maphash.Comparable(b.seed, binding.IP), index); !binding.IsWithdrawn() {
		b.byMAC.insert(maphash.Comparable(b.seed, binding.MAC), index)
	}
}

func (b *Bindings) removeFromSummaries(index int) {
	binding := &b.records[index]
	b.addDigest(binding.IP, -computeBindingDigest(binding))
	if b.byIP.remove(maphash.Comparable(b.seed, binding.IP), index); !binding.IsWithdrawn() {
		b.byMAC.remove(maphash.Comparable(b.seed, binding.MAC), index)
	}
}

// grow adds a quarter to the capacity, and rebuilds the indexes.
func (b *Bindings) grow() {
	capacity := len(b.records) + len(b.records)/4 + minBindingGrowth
	b.records = append(make([]fabric.Binding, 0, capacity), b.records...)
	b.byIP, b.byMAC, b.digests, b.digest = newChainIndex(capacity), newChainIndex(capacity), [MaxBindingDigestCount]uint64{}, 0
	for index := range b.records {
		b.addToSummaries(index)
	}
}

// MergeBinding stores binding if it supersedes the current record, and returns that, or the zero value.
func (s *Segment) MergeBinding(binding *fabric.Binding) (previous fabric.Binding, isApplied bool) {
	if s.Bindings == nil {
		s.Bindings = &Bindings{seed: maphash.MakeSeed()}
		s.Bindings.grow()
	}
	b := s.Bindings
	index := b.findIndex(binding.IP)
	if index < 0 {
		if index = len(b.records); index == cap(b.records) {
			b.grow()
		}
		b.records = append(b.records, *binding)
	} else if previous = b.records[index]; binding.Supersedes(&previous) {
		b.removeFromSummaries(index)
		b.records[index] = *binding
	} else {
		return previous, false
	}
	b.addToSummaries(index)
	return previous, true
}

// DeleteBindingsFunc removes each binding for which shouldDelete returns true. The remaining records
// move only to lower indexes, which BindingDifference relies on.
func (s *Segment) DeleteBindingsFunc(shouldDelete func(*fabric.Binding) bool) {
	b := s.Bindings
	for index := len(b.List()) - 1; index >= 0; index-- {
		if !shouldDelete(&b.records[index]) {
			continue
		}
		last := len(b.records) - 1
		if b.removeFromSummaries(index); index != last {
			b.removeFromSummaries(last)
			b.records[index] = b.records[last]
			b.addToSummaries(index)
		}
		b.records = b.records[:last]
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

func (b *Bindings) addDigest(ip fabric.IP, digest uint64) {
	b.digests[hashIP(ip)%MaxBindingDigestCount] += digest
	b.digest += digest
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
