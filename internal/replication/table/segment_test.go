package table

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"bilvane.example/evpn/api/fabric"
)

const testVNI = 7

// generateRecords draws from few MACs and versions, so that conflicts and ties are common.
func generateRecords(random *rand.Rand, count, macCount int) []fabric.Address {
	records := make([]fabric.Address, count)
	for index := range records {
		record := fabric.Address{
			Key:      fabric.Key{VNI: testVNI, MAC: 0x020000000000 + fabric.MAC(random.IntN(macCount))*0x10001},
			Sequence: fabric.Sequence(random.IntN(4)),
			Revision: fabric.Timestamp(random.IntN(3)),
			Rack:     fabric.MaxRackID - fabric.RackID(random.IntN(3)),
			Mobility: uint32(random.IntN(2) * fabric.MaxMobility),
			IP:       fabric.IPv4(random.IntN(3)),
		}
		if random.IntN(4) == 0 {
			record.IP, record.WithdrawnAt = 0, 99
		}
		records[index] = record
	}
	return records
}

func drawRecords(t *rapid.T, label string) []fabric.Address {
	random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, label+" seed"), 0))
	return generateRecords(random, rapid.IntRange(0, 3000).Draw(t, label+" count"), 1500)
}

func buildSegment(records []fabric.Address) *Segment {
	segment := NewSegment(testVNI)
	segment.Reserve(records)
	for index := range records {
		segment.Merge(&records[index])
	}
	return &segment
}

func listDifferences(segment *Segment, digests []uint64) (records []fabric.Address) {
	difference := NewDifference(digests)
	for isDone := false; !isDone; {
		records, isDone = difference.AppendNext(segment, records, len(records)+10)
	}
	return records
}

func TestMergeMatchesModelInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		records := drawRecords(t, "records")
		expected := map[fabric.MAC]fabric.Address{}
		for _, record := range records {
			if current, isFound := expected[record.MAC]; !isFound || record.Supersedes(&current) {
				expected[record.MAC] = record
			}
		}
		forward := buildSegment(records)
		slices.Reverse(records)
		backward := buildSegment(append(records, records...))
		for mac, record := range expected {
			if actual, _ := backward.Get(mac); actual != record {
				t.Fatalf("Get(%v) = %+v, expected %+v", mac, actual, record)
			}
		}
		if count := forward.CountLive() + forward.CountTombstones(); count != len(expected) {
			t.Fatalf("table has %d records, expected %d", count, len(expected))
		}
		if differences := listDifferences(forward, backward.AppendDigests(nil, 4096)); len(differences) != 0 {
			t.Fatalf("equal tables differ in %d records", len(differences))
		}
	})
}

func TestExchangingDifferencesMakesCopiesEqual(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		left, right := buildSegment(drawRecords(t, "left")), buildSegment(drawRecords(t, "right"))
		maxCount := 1 << rapid.IntRange(0, 12).Draw(t, "digest bits")
		for _, pair := range [][2]*Segment{{left, right}, {right, left}} {
			for _, record := range listDifferences(pair[0], pair[1].AppendDigests(nil, maxCount)) {
				pair[1].Merge(&record)
			}
		}
		if !slices.Equal(listDifferences(left, nil), listDifferences(right, nil)) {
			t.Fatal("copies differ after the exchange")
		}
	})
}

func TestOneChangeSendsOneBucket(t *testing.T) {
	records := generateRecords(rand.New(rand.NewPCG(1, 1)), 50_000, 1<<20)
	left, right := buildSegment(records), buildSegment(records)
	moved := records[0]
	moved.Sequence = 100
	left.Merge(&moved)
	differences := listDifferences(left, right.AppendDigests(nil, 4096))
	if !slices.Contains(differences, moved) || len(differences) > maxBucketSize {
		t.Fatalf("%d differing records, expected one bucket that contains the move", len(differences))
	}
}

func TestReverseDifferenceIsOnlyTheRangeOfAKeyThatThePeerLacks(t *testing.T) {
	records := generateDistinctRecords(10_000)
	// The peer lacks the first record, and alone has the last 50.
	own, peer := buildSegment(records[:len(records)-50]), buildSegment(records[1:])
	for _, record := range listDifferences(peer, own.AppendDigests(nil, 4096)) {
		own.Merge(&record)
	}
	if own.GetRootDigest() == peer.GetRootDigest() {
		t.Fatal("the root digests are equal while the peer lacks a record")
	}
	if surplus := listDifferences(own, peer.AppendDigests(nil, 4096)); !slices.Contains(surplus, records[0]) || len(surplus) > maxBucketSize {
		t.Errorf("got %d records, expected one bucket with %v", len(surplus), records[0])
	}
}

func TestRootDigestDependsOnlyOnContents(t *testing.T) {
	newRecord := func(mac fabric.MAC, sequence fabric.Sequence, rack fabric.RackID) fabric.Address {
		return fabric.Address{Key: fabric.Key{VNI: testVNI, MAC: mac}, Sequence: sequence, Rack: rack}
	}
	kept := fabric.Binding{BindingKey: fabric.BindingKey{VNI: testVNI, IP: fabric.IP{0xfd, 1}}, MAC: 1, Rack: 1, Sequence: 2}
	superseded, deleted := kept, kept
	superseded.Sequence, deleted.IP = 1, fabric.IP{0xfd, 2}
	changed := buildSegment([]fabric.Address{newRecord(1, 1, 1), newRecord(1, 2, 2), newRecord(2, 1, 1), newRecord(3, 1, 1)})
	for _, record := range []*fabric.Binding{&superseded, &kept, &deleted} {
		changed.MergeBinding(record)
	}
	changed.DeleteFunc(func(record *fabric.Address, _ bool) bool { return record.MAC == 3 })
	changed.DeleteBindingsFunc(func(record *fabric.Binding) bool { return record.IP == deleted.IP })

	copied := buildSegment([]fabric.Address{newRecord(2, 1, 1), newRecord(1, 2, 2)})
	if copied.GetRootDigest() == changed.GetRootDigest() {
		t.Error("the root digests are equal while one table lacks a binding")
	}
	if copied.MergeBinding(&kept); copied.GetRootDigest() != changed.GetRootDigest() || changed.CountRecords() != 3 {
		t.Errorf("the root digest is %x for %d records, expected %x for 3", changed.GetRootDigest(), changed.CountRecords(), copied.GetRootDigest())
	}
}

func TestDeleteFuncRestoresDigestAndKeepsMarks(t *testing.T) {
	records := listDifferences(buildSegment(generateRecords(rand.New(rand.NewPCG(2, 2)), 2000, 5000)), nil)
	segment, kept := buildSegment(records), records[:500]
	segment.MarkAll()
	for _, record := range kept {
		if !segment.SetMark(record.MAC, false) {
			t.Fatalf("%v was not marked", record.MAC)
		}
	}
	segment.DeleteFunc(func(_ *fabric.Address, isMarked bool) bool { return isMarked })
	if actual, expected := segment.AppendDigests(nil, 1), buildSegment(kept).AppendDigests(nil, 1); !slices.Equal(actual, expected) {
		t.Fatalf("digest = %x, expected %x", actual, expected)
	}
}

func TestCollidingMACsAreFoundInOneLargeBucket(t *testing.T) {
	const recordCount, bucketWidth = 1000, hashLimit >> maxEagerBits
	records := make([]fabric.Address, recordCount)
	for index, rank := range rand.New(rand.NewPCG(3, 3)).Perm(recordCount) {
		mac := fabric.MAC(uint64(rank) * (bucketWidth / recordCount) * hashInverse & hashMask)
		records[index] = fabric.Address{Key: fabric.Key{VNI: testVNI, MAC: mac}, Rack: fabric.RackID(1 + index), Sequence: 1}
	}
	segment := buildSegment(records)
	for _, keptCount := range []int{recordCount, 400, 100, 0} {
		segment.DeleteFunc(func(address *fabric.Address, _ bool) bool { return int(address.Rack) > keptCount })
		var prefetcher Prefetcher
		for index, record := range records {
			prefetcher.Add(segment, record.MAC)
			if actual, isFound := segment.Get(record.MAC); isFound != (index < keptCount) || isFound && actual != record {
				t.Fatalf("with %d records kept, Get of record %d = %+v, %t", keptCount, index, actual, isFound)
			}
		}
		prefetcher.Flush()
	}
}

func generateDistinctRecords(count int) []fabric.Address {
	records := make([]fabric.Address, count)
	for index := range records {
		records[index] = fabric.Address{Key: fabric.Key{VNI: testVNI, MAC: fabric.MAC(rand.Uint64() >> 17)}, Rack: 1, Sequence: 1, IP: fabric.IPv4(index + 1)}
	}
	return records
}

func BenchmarkLoad(b *testing.B) {
	unordered := generateDistinctRecords(68_000)
	for name, records := range map[string][]fabric.Address{"random": unordered, "bulk": listDifferences(buildSegment(unordered), nil)} {
		b.Run(name, func(b *testing.B) {
			var before, after runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&before)
			var segment Segment
			for b.Loop() {
				segment = NewSegment(testVNI)
				for update := range slices.Chunk(records, 1100) {
					if name == "bulk" {
						segment.Reserve(update)
					}
					for index := range update {
						segment.Merge(&update[index])
					}
				}
			}
			runtime.GC()
			runtime.ReadMemStats(&after)
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(records)), "ns/record")
			b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/float64(segment.CountLive()), "B/record")
		})
	}
}

func BenchmarkGet(b *testing.B) {
	records := generateDistinctRecords(718_000)
	segment := buildSegment(records)
	for index := 0; b.Loop(); index++ {
		segment.Get(records[index%len(records)].MAC)
	}
}
