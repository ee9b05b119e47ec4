package table

import (
	"unsafe"

	"bilvane.example/evpn/api/fabric"
)

// PrefetchBatchSize is the number of lookups whose cache misses a Prefetcher overlaps.
const PrefetchBatchSize = 64

// Prefetcher loads into the cache what later lookups will read. A lookup is a chain of dependent
// loads, so it takes each step for all lookups before the next. It changes no table. The zero value is empty.
type Prefetcher struct {
	lookups [PrefetchBatchSize]struct {
		segment *Segment
		hash    uint64
	}
	count int
}

// Add queues the lookup of mac in s, unless PrefetchBatchSize lookups are queued.
func (p *Prefetcher) Add(s *Segment, mac fabric.MAC) {
	if p.count < PrefetchBatchSize {
		Prefetch(s)
		p.lookups[p.count].segment, p.lookups[p.count].hash = s, hashMAC(mac)
		p.count++
	}
}

// Flush prefetches the buckets and the entries of the queued lookups.
func (p *Prefetcher) Flush() {
	lookups := p.lookups[:p.count]
	for _, lookup := range lookups {
		Prefetch(&lookup.segment.buckets[lookup.segment.getBucketIndex(lookup.hash)])
		if tracked := lookup.segment.tracked; tracked != nil {
			Prefetch(tracked)
		}
	}
	for _, lookup := range lookups {
		s := lookup.segment
		if entries := s.buckets[s.getBucketIndex(lookup.hash)].entries; len(entries) > 0 {
			index := s.estimateIndex(lookup.hash, len(entries))
			entries = entries[max(index-prefetchRadius, 0):min(index+prefetchRadius+1, len(entries))]
			prefetchRange(unsafe.Pointer(&entries[0]), uintptr(len(entries))*unsafe.Sizeof(entry{}))
		}
	}
	p.count = 0
}

// prefetchBatch overlaps the cache misses of the batch of hashes that starts at index, if one does.
func (s *Segment) prefetchBatch(index, count int, getHash func(index int) uint64) {
	if index%PrefetchBatchSize != 0 || count == 1 {
		return
	}
	var prefetcher Prefetcher
	for end := min(count, index+PrefetchBatchSize); index < end; index++ {
		prefetcher.lookups[prefetcher.count].segment, prefetcher.lookups[prefetcher.count].hash = s, getHash(index)
		prefetcher.count++
	}
	prefetcher.Flush()
}

// AppendRecords appends the record of each of macs that has one.
func (s *Segment) AppendRecords(records []fabric.Address, macs []fabric.MAC) []fabric.Address {
	for position, mac := range macs {
		s.prefetchBatch(position, len(macs), func(index int) uint64 { return hashMAC(macs[index]) })
		if record, isFound := s.Get(mac); isFound {
			records = append(records, record)
		}
	}
	return records
}

// prefetchRadius is in entries. The error of estimateIndex has a standard deviation of 3 to 4.
const prefetchRadius = 6

// Prefetch starts to load *value into the cache.
func Prefetch[T any](value *T) { prefetchRange(unsafe.Pointer(value), unsafe.Sizeof(*value)) }

// PrefetchHead is Prefetch for the first 32 bytes of *value. value may be nil.
func PrefetchHead[T any](value *T) {
	prefetchRange(unsafe.Pointer(value), min(32, unsafe.Sizeof(*value)))
}

// PrefetchDigest starts to load what GetDigest and VNI read.
func (s *Segment) PrefetchDigest() {
	// The nil check of &s.digest would be a load, which waits for the memory.
	prefetchRange(unsafe.Add(unsafe.Pointer(s), unsafe.Offsetof(s.digest)), unsafe.Sizeof(s.digest)+unsafe.Sizeof(s.vni))
}

// PrefetchRootDigest starts to load what GetRootDigest and VNI read of s itself.
func (s *Segment) PrefetchRootDigest() {
	s.PrefetchDigest()
	prefetchRange(unsafe.Add(unsafe.Pointer(s), unsafe.Offsetof(s.Bindings)), unsafe.Sizeof(s.Bindings))
}

// PrefetchKey starts to load the slot that Get(key) reads first.
func (x *Index[Key, Value]) PrefetchKey(key Key) {
	if x.count > 0 {
		Prefetch(&x.slots[x.getHome(key)])
	}
}
