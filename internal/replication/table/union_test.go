package table

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
)

func TestUnionEqualsTheMergedParts(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	merged := NewSegment(1)
	var parts []*Segment
	for _, recordCount := range []int{5000, 0, 40, 900} {
		part := NewSegment(1)
		for range recordCount {
			record := fabric.Address{Key: fabric.Key{VNI: 1, MAC: 2 * fabric.MAC(1+random.IntN(8000))}, Rack: 1, Sequence: fabric.Sequence(1 + random.IntN(3))}
			part.Merge(&record)
			merged.Merge(&record)
		}
		parts = append(parts, &part)
	}
	var whole, union Difference
	expected, _ := whole.AppendNext(&merged, nil, math.MaxInt)
	var actual []fabric.Address
	for isDone := false; !isDone; {
		const limit = 100
		var step []fabric.Address
		if step, isDone = union.AppendUnion(parts, nil, limit); len(step) > limit+len(parts)*maxBucketSize {
			t.Fatalf("one step has %d records, with a limit of %d", len(step), limit)
		}
		actual = append(actual, step...)
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("the union has %d records, and differs from the %d of the merged parts", len(actual), len(expected))
	}
}
