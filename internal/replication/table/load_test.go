package table

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"bilvane.example/evpn/api/fabric"
)

func TestLoadedTablesEqualMergedOnes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var loader Loader
		var racks RackSet
		racks.Add(fabric.MaxRackID)
		var merged []Segment
		for vni := range fabric.VNI(3) {
			segment := NewSegment(vni + 1)
			segment.TrackRacks(&racks)
			for _, record := range drawRecords(t, "records") {
				segment.Merge(&record)
			}
			records := listDifferences(&segment, nil)
			slices.SortFunc(records, func(left, right fabric.Address) int { return left.Compare(right.Key) })
			for index := range records {
				loader.Add(&records[index])
			}
			if len(records) > 0 {
				merged = append(merged, segment)
			}
		}
		loaded := loader.Finish()
		if len(loaded) != len(merged) {
			t.Fatalf("loaded %d tables, expected %d", len(loaded), len(merged))
		}
		for index := range loaded {
			actual, expected := &loaded[index], &merged[index]
			actual.TrackRacks(&racks)
			records := listDifferences(expected, nil)
			if !slices.Equal(listDifferences(actual, nil), records) || actual.CountLive() != expected.CountLive() || actual.GetDigest() != expected.GetDigest() {
				t.Fatalf("the records, the count or the digest of table %d differ", index)
			}
			if differences := listDifferences(actual, expected.AppendDigests(nil, 4096)); len(differences) > 0 {
				t.Fatalf("the buckets of table %d differ in %d records", index, len(differences))
			}
			records[0].Sequence += 10
			actual.Merge(&records[0])
			expected.Merge(&records[0])
			if actual.GetRootDigest() != expected.GetRootDigest() || !slices.Equal(actual.AppendTracked(nil), expected.AppendTracked(nil)) {
				t.Fatalf("the root digest or the tracked records of table %d differ after a merge", index)
			}
		}
	})
}
