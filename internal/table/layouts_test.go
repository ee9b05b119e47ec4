package table

import (
	"cmp"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/internal/fabric"
)

// layout is what every candidate for Segment must do.
type layout interface {
	Get(mac fabric.MAC) (fabric.Address, bool)
	Merge(address *fabric.Address) (fabric.RackID, bool)
	Reserve(records []fabric.Address) int
}

// slotStore is the part in which the alternatives differ. A new entry has sequence zero.
type slotStore interface {
	findEntry(hash uint64) *entry
	addEntry(hash uint64) *entry
	visitEntries(visit func(*entry))
}

// alternative keeps one digest per range of hashes beside a slotStore, as Segment does per bucket.
type alternative[Store slotStore] struct {
	store   Store
	digests []uint64
	vni     fabric.VNI
	bits    uint8
	count   int
}

func newAlternative[Store slotStore](vni fabric.VNI, store Store) layout {
	return &alternative[Store]{store: store, vni: vni, digests: make([]uint64, 1)}
}

func (a *alternative[Store]) Get(mac fabric.MAC) (address fabric.Address, isFound bool) {
	found := a.store.findEntry(hashMAC(mac))
	if found != nil {
		found.unpack(a.vni, &address)
	}
	return address, found != nil
}

func (a *alternative[Store]) Reserve(records []fabric.Address) int { return len(records) }

func (a *alternative[Store]) Merge(address *fabric.Address) (previous fabric.RackID, isApplied bool) {
	hash := hashMAC(address.MAC)
	current, digest := a.store.findEntry(hash), &a.digests[hash>>(hashBits-a.bits)]
	if current == nil {
		current = a.store.addEntry(hash)
		a.count++
	} else {
		var existing fabric.Address
		if current.unpack(a.vni, &existing); !address.Supersedes(&existing) {
			return existing.Location(), false
		}
		previous, *digest = existing.Location(), *digest-current.computeDigest()
	}
	*current = packEntry(hash, address)
	*digest += current.computeDigest()
	if a.count > maxMeanBucketSize<<a.bits {
		a.bits++
		a.digests = make([]uint64, 1<<a.bits)
		a.store.visitEntries(func(e *entry) { a.digests[e.getHash()>>(hashBits-a.bits)] += e.computeDigest() })
	}
	return previous, true
}

// scatterHash is independent of the order of a bulk copy, which would make linear probing quadratic.
func scatterHash(hash uint64, size int) int {
	return int(mix(hash, 0xd6e8feb86659fd93) & math.MaxUint32 * uint64(size) >> 32)
}

// openStore is open addressing with linear probing and the entries inline.
type openStore struct {
	slots                            []entry
	count, maxPercent, growthPercent int
}

func (s *openStore) findSlot(hash uint64) *entry {
	index := scatterHash(hash, len(s.slots))
	for s.slots[index].sequence != 0 && s.slots[index].getHash() != hash {
		if index++; index == len(s.slots) {
			index = 0
		}
	}
	return &s.slots[index]
}

func (s *openStore) findEntry(hash uint64) *entry {
	if slot := s.findSlot(hash); slot.sequence != 0 {
		return slot
	}
	return nil
}

func (s *openStore) addEntry(hash uint64) *entry {
	if s.count++; 100*s.count > s.maxPercent*len(s.slots) {
		previous := *s
		s.slots = make([]entry, len(s.slots)*s.growthPercent/100)
		previous.visitEntries(func(e *entry) { *s.findSlot(e.getHash()) = *e })
	}
	return s.findSlot(hash)
}

func (s *openStore) visitEntries(visit func(*entry)) {
	for index := range s.slots {
		if s.slots[index].sequence != 0 {
			visit(&s.slots[index])
		}
	}
}

// denseEntries holds entries in the order of insertion, and grows by an eighth.
type denseEntries struct{ entries []entry }

func (s *denseEntries) insertEntry(index int) *entry {
	if size := len(s.entries); size == cap(s.entries) {
		s.entries = copyEntries(s.entries, size+max(2, size/8))
	}
	s.entries = slices.Insert(s.entries, index, entry{})
	return &s.entries[index]
}

func (s *denseEntries) visitEntries(visit func(*entry)) {
	for index := range s.entries {
		visit(&s.entries[index])
	}
}

// indexedStore finds dense entries through an open-addressed index of 4 bytes a slot.
type indexedStore struct {
	denseEntries
	slots []uint32
}

func (s *indexedStore) findSlot(hash uint64) *uint32 {
	index := scatterHash(hash, len(s.slots))
	for s.slots[index] != 0 && s.entries[s.slots[index]-1].getHash() != hash {
		index = (index + 1) & (len(s.slots) - 1)
	}
	return &s.slots[index]
}

func (s *indexedStore) findEntry(hash uint64) *entry {
	if number := *s.findSlot(hash); number != 0 {
		return &s.entries[number-1]
	}
	return nil
}

func (s *indexedStore) addEntry(hash uint64) *entry {
	if 4*(len(s.entries)+1) > 3*len(s.slots) {
		s.slots = make([]uint32, 2*len(s.slots))
		for index := range s.entries {
			*s.findSlot(s.entries[index].getHash()) = uint32(index + 1)
		}
	}
	*s.findSlot(hash) = uint32(len(s.entries) + 1)
	return s.insertEntry(len(s.entries))
}

// sortedStore is one array in hash order, searched by bisection.
type sortedStore struct{ denseEntries }

func (s *sortedStore) searchEntry(hash uint64) (int, bool) {
	return slices.BinarySearchFunc(s.entries, hash, func(e entry, hash uint64) int { return cmp.Compare(e.getHash(), hash) })
}

func (s *sortedStore) findEntry(hash uint64) *entry {
	if index, isFound := s.searchEntry(hash); isFound {
		return &s.entries[index]
	}
	return nil
}

func (s *sortedStore) addEntry(hash uint64) *entry {
	index, _ := s.searchEntry(hash)
	return s.insertEntry(index)
}

// mapLayout is a Go map without digests, and so a lower bound for one with them.
type mapLayout struct {
	values map[fabric.MAC]mapValue
	vni    fabric.VNI
}

type mapValue struct {
	sequence        fabric.Sequence
	location, value uint32
}

func (m *mapLayout) Get(mac fabric.MAC) (address fabric.Address, isFound bool) {
	stored, isFound := m.values[mac]
	(&entry{hashMAC(mac) << 16, stored.sequence, stored.location, stored.value}).unpack(m.vni, &address)
	return address, isFound
}

func (m *mapLayout) Reserve(records []fabric.Address) int { return len(records) }

func (m *mapLayout) Merge(address *fabric.Address) (fabric.RackID, bool) {
	existing, isFound := m.Get(address.MAC)
	if isFound && !address.Supersedes(&existing) {
		return existing.Location(), false
	}
	packed := packEntry(0, address)
	m.values[address.MAC] = mapValue{packed.sequence, packed.location, packed.value}
	return existing.Location(), true
}

const layoutSegmentCount, layoutOperationCount = 1000, 1 << 20

func getThreadTime() time.Duration {
	var elapsed unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &elapsed) // It fails only for an unknown clock.
	return time.Duration(elapsed.Nano())
}

func reportCost(b *testing.B, unit string, count int, run func()) {
	b.Helper()
	startedAt := getThreadTime()
	run()
	b.ReportMetric(float64(getThreadTime()-startedAt)/float64(count), unit)
}

func getHeapSize() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// BenchmarkLayouts uses a switch's table: the sizes of its tenant segments follow Zipf's law with the
// exponent 0.8, and the keys of the skewed operations with the exponent 1.1.
func BenchmarkLayouts(b *testing.B) {
	random := rand.New(rand.NewPCG(rand.Uint64(), 1))
	var copies [][]fabric.Address
	for vni := range fabric.VNI(layoutSegmentCount) {
		tenant := NewSegment(vni)
		for range int(46_400 / math.Pow(float64(vni+1), 0.8)) {
			tenant.Merge(&fabric.Address{Key: fabric.Key{VNI: vni, MAC: 0x0200_0000_0000 + fabric.MAC(random.Uint32())}, Sequence: 1, Rack: 1})
		}
		copies = append(copies, listDifferences(&tenant, nil))
	}
	records := slices.Concat(copies...)
	random.Shuffle(len(records), func(left, right int) { records[left], records[right] = records[right], records[left] })
	zipf := rand.NewZipf(random, 1.1, 1, uint64(len(records)-1))
	var skewed, uniform []fabric.Key
	for range layoutOperationCount {
		skewed, uniform = append(skewed, records[zipf.Uint64()].Key), append(uniform, records[random.IntN(len(records))].Key)
	}
	for _, candidate := range []struct {
		name   string
		create func(fabric.VNI) layout
	}{
		{"buckets", func(vni fabric.VNI) layout { return new(NewSegment(vni)) }},
		{"open-doubling", func(vni fabric.VNI) layout { return newAlternative(vni, &openStore{make([]entry, 8), 0, 75, 200}) }},
		{"open-tight", func(vni fabric.VNI) layout { return newAlternative(vni, &openStore{make([]entry, 8), 0, 87, 125}) }},
		{"indexed", func(vni fabric.VNI) layout { return newAlternative(vni, &indexedStore{slots: make([]uint32, 8)}) }},
		{"sorted", func(vni fabric.VNI) layout { return newAlternative(vni, &sortedStore{}) }},
		{"map", func(vni fabric.VNI) layout { return &mapLayout{map[fabric.MAC]mapValue{}, vni} }},
	} {
		b.Run(candidate.name, func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			for b.Loop() {
				measureLayout(b, candidate.create, copies, records, skewed, uniform)
			}
		})
	}
}

func measureLayout(b *testing.B, create func(fabric.VNI) layout, copies [][]fabric.Address, records []fabric.Address, skewed, uniform []fabric.Key) {
	b.Helper()
	tenants := make([]layout, layoutSegmentCount)
	resetTables := func() {
		for vni := range tenants {
			tenants[vni] = create(fabric.VNI(vni))
		}
	}
	resetTables()
	reportCost(b, "random-load-ns", len(records), func() {
		for index := range records {
			tenants[records[index].VNI].Merge(&records[index])
		}
	})
	resetTables()
	emptySize := getHeapSize()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	reportCost(b, "bulk-load-ns", len(records), func() {
		for vni, tenant := range tenants {
			for update := range slices.Chunk(copies[vni], 1100) {
				tenant.Reserve(update)
				for index := range update {
					tenant.Merge(&update[index])
				}
			}
		}
	})
	runtime.ReadMemStats(&after)
	b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/float64(len(records)), "allocated-B")
	b.ReportMetric((getHeapSize()-emptySize)/float64(len(records)), "live-B")
	for name, keys := range map[string][]fabric.Key{"skewed": skewed, "uniform": uniform} {
		reportCost(b, name+"-get-ns", len(keys), func() {
			for _, key := range keys {
				if actual, isFound := tenants[key.VNI].Get(key.MAC); !isFound || actual.Key != key {
					b.Fatalf("Get(%v) = %+v, %t", key, actual, isFound)
				}
			}
		})
	}
	move := fabric.Address{Sequence: 1, Rack: 2}
	reportCost(b, "skewed-move-ns", len(skewed), func() {
		for _, move.Key = range skewed {
			move.Sequence++
			if _, isApplied := tenants[move.VNI].Merge(&move); !isApplied {
				b.Fatalf("%+v was not applied", move)
			}
		}
	})
	// A resynchronization sends a range of hashes, which a layout without that order has to sort.
	reportCost(b, "ordered-scan-ns", len(records), func() {
		var ordered []entry
		for vni, tenant := range tenants {
			if ordered = appendInOrder(ordered[:0], tenant); len(ordered) != len(copies[vni]) || ordered[0].getMAC() != copies[vni][0].MAC {
				b.Fatalf("tenant segment %d has %d records from %v, expected %d from %v", vni, len(ordered), ordered[0].getMAC(), len(copies[vni]), copies[vni][0].MAC)
			}
		}
	})
}

func (a *alternative[Store]) visitEntries(visit func(*entry)) { a.store.visitEntries(visit) }

func (m *mapLayout) visitEntries(visit func(*entry)) {
	var packed entry
	for mac, stored := range m.values {
		packed = entry{hashMAC(mac) << 16, stored.sequence, stored.location, stored.value}
		visit(&packed)
	}
}

func appendInOrder(entries []entry, tenant layout) []entry {
	switch tenant := tenant.(type) {
	case *Segment:
		for _, b := range tenant.buckets {
			entries = append(entries, b.entries...)
		}
	case *alternative[*sortedStore]:
		entries = append(entries, tenant.store.entries...)
	case interface{ visitEntries(func(*entry)) }:
		tenant.visitEntries(func(e *entry) { entries = append(entries, *e) })
		slices.SortFunc(entries, func(left, right entry) int { return cmp.Compare(left.key, right.key) })
	}
	return entries
}
