package table

import (
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"

	"bilvane.example/evpn/api/fabric"
)

func computeBytesPerRecord(s *Segment) float64 {
	size := uintptr(cap(s.buckets)) * unsafe.Sizeof(bucket{})
	for _, b := range s.buckets {
		size += uintptr(cap(b.entries)) * unsafe.Sizeof(entry{})
	}
	return float64(size) / float64(s.count)
}

func TestMemoryFollowsTheRecordCount(t *testing.T) {
	const recordCount, churnCount, roundCount, maxBytesPerRecord = 20_000, 1000, 100, 27
	random, segment := rand.New(rand.NewPCG(4, 4)), NewSegment(testVNI)
	var sequence fabric.Sequence
	addRecords := func(count int) {
		for range count {
			sequence++
			segment.Merge(&fabric.Address{Key: fabric.Key{VNI: testVNI, MAC: fabric.MAC(random.Uint64() >> 17)}, Rack: 1, Sequence: sequence})
		}
	}
	keepNewest := func(count fabric.Sequence) {
		segment.DeleteFunc(func(record *fabric.Address, _ bool) bool { return record.Sequence <= sequence-count })
	}
	addRecords(recordCount)
	for round := range roundCount {
		addRecords(churnCount)
		keepNewest(recordCount)
		if size := computeBytesPerRecord(&segment); size > maxBytesPerRecord {
			t.Fatalf("after round %d a record takes %.1f bytes, expected at most %d", round, size, maxBytesPerRecord)
		}
	}
	keepNewest(200)
	if size := computeBytesPerRecord(&segment); size > maxBytesPerRecord || segment.CountLive() != 200 {
		t.Errorf("%d records of %.1f bytes remain, expected 200 of at most %d", segment.CountLive(), size, maxBytesPerRecord)
	}
	if rebuilt := buildSegment(listDifferences(&segment, nil)); len(listDifferences(&segment, rebuilt.AppendDigests(nil, 4096))) > 0 {
		t.Error("the digests of the merged buckets differ from those of a new table")
	}
}

func TestCopyOverAPartOfItselfReservesNoSurplus(t *testing.T) {
	const maxBytesPerRecord = 27
	records := generateDistinctRecords(20_000)
	segment := buildSegment(records[:len(records)/3])
	for update := range slices.Chunk(listDifferences(buildSegment(records), nil), 1100) {
		segment.Reserve(update)
		for index := range update {
			segment.Merge(&update[index])
		}
	}
	if size := computeBytesPerRecord(segment); size > maxBytesPerRecord {
		t.Errorf("a record takes %.1f bytes, expected at most %d", size, maxBytesPerRecord)
	}
}

func TestUnorderedRecordsDoNotEnlargeTheDirectory(t *testing.T) {
	records := listDifferences(buildSegment(generateDistinctRecords(1000)), nil)
	// The first and the last record are then adjacent in hash order.
	records[1], records[len(records)-1] = records[len(records)-1], records[1]
	if count, limit := len(buildSegment(records).buckets), len(records)/minMeanBucketSize; count > limit {
		t.Errorf("%d records have %d buckets, expected at most %d", len(records), count, limit)
	}
}

func TestLargeSplitSharesItsArraysOnlyForAWhile(t *testing.T) {
	const splitCount, bucketCount = maxMeanBucketSize<<maxEagerBits + 1, 2 << maxEagerBits
	records, segment := generateDistinctRecords(splitCount+bucketCount), NewSegment(testVNI)
	countSharedArrays := func() (count int) {
		for index := 0; index < len(segment.buckets); index += 2 {
			low, high := segment.buckets[index].entries, segment.buckets[index+1].entries
			if len(low) > 0 && len(high) > 0 && uintptr(unsafe.Pointer(&high[0]))-uintptr(unsafe.Pointer(&low[0])) == uintptr(cap(low))*unsafe.Sizeof(entry{}) {
				count++
			}
		}
		return count
	}
	for index := range splitCount {
		segment.Merge(&records[index])
	}
	if count := countSharedArrays(); count != bucketCount/2 {
		t.Fatalf("%d arrays are shared after the split, expected %d", count, bucketCount/2)
	}
	shared := slices.Clone(segment.buckets)
	for index := range bucketCount {
		segment.Merge(&records[splitCount+index])
	}
	for index, b := range segment.buckets {
		if &b.entries[0] == &shared[index].entries[0] {
			t.Fatalf("bucket %d still has its shared array", index)
		}
	}
	for _, expected := range records {
		if actual, _ := segment.Get(expected.MAC); actual != expected {
			t.Fatalf("the table has %v, expected %v", actual, expected)
		}
	}
}
