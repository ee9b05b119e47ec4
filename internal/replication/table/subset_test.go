package table

import (
	"math/rand/v2"
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
)

// subsetFixture changes a table at random. Few IPs have several owners, and none has maxOwnerCount.
type subsetFixture struct {
	random   *rand.Rand
	source   Segment
	macCount int
	sequence fabric.Sequence
}

const subsetRackCount = 12

func (f *subsetFixture) mergeRecords(count int) {
	for range count {
		f.sequence++
		record := fabric.Address{
			Key: fabric.Key{VNI: testVNI, MAC: fabric.MAC(f.random.IntN(f.macCount))}, Sequence: f.sequence, Revision: fabric.Timestamp(f.random.IntN(2)) * fabric.Timestamp(f.sequence),
			Rack: fabric.RackID(1 + f.random.IntN(subsetRackCount)), IP: fabric.IPv4(f.random.IntN(f.macCount)),
		}
		if f.random.IntN(4) == 0 {
			record.IP, record.WithdrawnAt = 0, 1
		}
		f.source.Merge(&record)
	}
}

func (f *subsetFixture) changeSource() {
	switch f.random.IntN(40) {
	case 0:
		f.source.DeleteTombstonesFunc(0, f.macCount, func(*fabric.Address, bool) bool { return true })
	case 1:
		// The directory shrinks, and grows again in the next case.
		f.source.DeleteFunc(func(*fabric.Address, bool) bool { return f.random.IntN(20) > 0 })
	case 2:
		f.mergeRecords(f.macCount)
	default:
		f.mergeRecords(f.random.IntN(4))
	}
}

func TestSubsetEqualsTheSelectionAtItsLastStep(t *testing.T) {
	totalStepCount := 0
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 1))
		f := subsetFixture{random: random, source: NewSegment(testVNI), macCount: 1 + random.IntN(6000)}
		f.source.ContinueRackIndex(1)
		f.mergeRecords(f.macCount)
		var racks RackSet
		for range random.IntN(3) {
			racks.Add(fabric.RackID(1 + random.IntN(subsetRackCount)))
		}
		var macs []fabric.MAC
		var ips []fabric.IP
		for range random.IntN(f.macCount/4 + 1) {
			macs, ips = append(macs, fabric.MAC(random.IntN(f.macCount))), append(ips, fabric.IPv4(random.IntN(f.macCount)).ToIP())
		}
		builder, budget, visited := NewSubsetBuilder(&f.source, &racks, macs, ips), 1+random.IntN(400), map[[2]uint64]bool{}
		var subset *Segment
		for ; ; totalStepCount++ {
			if subset, _ = builder.Continue(&f.source, budget, func(mac fabric.MAC, ip fabric.IPv4) { visited[[2]uint64{uint64(mac), uint64(ip)}] = true }); subset != nil {
				break
			}
			f.changeSource()
		}
		expected := NewSegment(testVNI)
		for record := range f.source.All() {
			if racks.Contains(record.Rack) || slices.Contains(macs, record.MAC) || record.IP != 0 && slices.Contains(ips, record.IP.ToIP()) {
				if expected.Merge(record); !visited[[2]uint64{uint64(record.MAC), uint64(record.IP)}] {
					t.Fatalf("seed %d: visit was not called for %v", seed, record)
				}
			}
		}
		if !slices.Equal(listDifferences(subset, nil), listDifferences(&expected, nil)) || subset.GetDigest() != expected.GetDigest() || subset.CountLive() != expected.CountLive() ||
			len(listDifferences(subset, expected.AppendDigests(nil, 64))) > 0 {
			t.Fatalf("seed %d: the subset has %d records and the digest %x, expected %d and %x", seed, subset.CountRecords(), subset.GetDigest(), expected.CountRecords(), expected.GetDigest())
		}
	}
	if totalStepCount < 1000 {
		t.Errorf("the builders took %d steps, expected at least 1000", totalStepCount)
	}
}

// The source has the same digests at the first step and at the last.
func TestSubsetOmitsARecordThatExistedOnlyDuringItsBuild(t *testing.T) {
	f := subsetFixture{random: rand.New(rand.NewPCG(1, 2)), source: NewSegment(testVNI), macCount: 2000}
	f.mergeRecords(f.macCount)
	macs := make([]fabric.MAC, 2*f.macCount)
	for index := range macs {
		macs[index] = fabric.MAC(index)
	}
	builder, isCopied := NewSubsetBuilder(&f.source, &RackSet{}, macs, nil), false
	transient := fabric.Address{Key: fabric.Key{VNI: testVNI, MAC: fabric.MAC(f.macCount)}, Rack: 1, Sequence: 1}
	runStep := func() *Segment {
		subset, _ := builder.Continue(&f.source, 1, func(mac fabric.MAC, _ fabric.IPv4) { isCopied = isCopied || mac == transient.MAC })
		return subset
	}
	runStep()
	for f.source.Merge(&transient); !isCopied; {
		runStep()
	}
	f.source.DeleteFunc(func(record *fabric.Address, _ bool) bool { return record.MAC == transient.MAC })
	subset := runStep()
	for subset == nil {
		subset = runStep()
	}
	if subset.GetDigest() != f.source.GetDigest() {
		t.Errorf("the subset has %d records, expected the %d of the source", subset.CountRecords(), f.source.CountRecords())
	}
}

func TestListDifferingEqualsAComparisonOfRecords(t *testing.T) {
	f := subsetFixture{random: rand.New(rand.NewPCG(1, 2)), source: NewSegment(testVNI), macCount: 3000}
	f.mergeRecords(f.macCount)
	previous := buildSegment(listDifferences(&f.source, nil))
	f.mergeRecords(f.macCount / 10)
	var expected []fabric.MAC
	for record := range f.source.All() {
		if known, _ := previous.Get(record.MAC); known != *record {
			expected = append(expected, record.MAC)
		}
	}
	if actual := f.source.ListDiffering(previous); len(expected) == 0 || !slices.Equal(actual, expected) {
		t.Errorf("%d records differ, expected %d", len(actual), len(expected))
	}
}

func TestCollectionInStepsMissesNoEarlierTombstone(t *testing.T) {
	for seed := range uint64(50) {
		f := subsetFixture{random: rand.New(rand.NewPCG(seed, 2)), source: NewSegment(testVNI), macCount: 6000}
		f.mergeRecords(f.macCount / 2)
		watermark, stepCount := f.sequence, 0
		isOld := func(record *fabric.Address) bool { return record.IsWithdrawn() && record.Sequence <= watermark }
		for position := Position(0); stepCount == 0 || position != 0; stepCount++ {
			position = f.source.DeleteTombstonesFunc(position, 100, func(record *fabric.Address, _ bool) bool { return isOld(record) })
			// These split the directory, or shrink it.
			if f.mergeRecords(200); seed%2 == 0 && stepCount == 5 {
				f.source.DeleteFunc(func(*fabric.Address, bool) bool { return f.random.IntN(20) > 0 })
			}
		}
		if stepCount <= 5 || f.source.ContainsFunc(isOld) {
			t.Fatalf("seed %d: after %d steps an old tombstone remains: %t, expected none after more than 5", seed, stepCount, f.source.ContainsFunc(isOld))
		}
	}
}

func TestDeleteRecordsEqualsDeleteFunc(t *testing.T) {
	f := subsetFixture{random: rand.New(rand.NewPCG(1, 2)), source: NewSegment(testVNI), macCount: 3000}
	f.mergeRecords(f.macCount)
	expected, macs := buildSegment(listDifferences(&f.source, nil)), map[fabric.MAC]bool{}
	for range 100 {
		macs[fabric.MAC(f.random.IntN(f.macCount))] = true
	}
	f.source.DeleteRecords(macs)
	expected.DeleteFunc(func(record *fabric.Address, _ bool) bool { return macs[record.MAC] })
	if !slices.Equal(listDifferences(&f.source, nil), listDifferences(expected, nil)) || f.source.GetDigest() != expected.GetDigest() {
		t.Errorf("%d records remain, expected %d", f.source.CountRecords(), expected.CountRecords())
	}
}
