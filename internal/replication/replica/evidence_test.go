package replica

import (
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/replication/table"
)

const testVNI fabric.VNI = 100

// newHistory takes the bounds of each gap in turn.
func newHistory(verifiedAt fabric.Timestamp, gapBounds ...fabric.Timestamp) history {
	h := history{verifiedAt: verifiedAt}
	for bounds := range slices.Chunk(gapBounds, 2) {
		h.gaps = h.gaps.Add(fabric.Span{Start: bounds[0], End: bounds[1]})
	}
	return h
}

func newAddress(sequence fabric.Sequence, revision fabric.Timestamp) fabric.Address {
	return fabric.Address{Key: fabric.Key{VNI: testVNI, MAC: 2}, Sequence: sequence, Revision: revision, Rack: 1}
}

func newBinding(sequence fabric.Sequence) fabric.Binding {
	return fabric.Binding{BindingKey: fabric.BindingKey{VNI: testVNI, IP: fabric.IPv4(0x0a000001).ToIP()}, MAC: 2, Sequence: sequence, Rack: 1}
}

func TestHistoryJoin(t *testing.T) {
	for name, step := range map[string]struct{ left, right, expected history }{
		"same gaps":                     {newHistory(50, 10, 20), newHistory(70, 10, 20), newHistory(70, 10, 20)},
		"one covers part of a gap":      {newHistory(50, 0, 10), newHistory(90, 0, 60), newHistory(90, 0, 10, 50, 60)},
		"one covers a whole gap":        {newHistory(50), newHistory(90, 20, 30), newHistory(90)},
		"nothing known":                 {history{}, newHistory(90, 20, 30), newHistory(90, 20, 30)},
		"a skipped time proves nothing": {newHistory(50).skipTo(80), newHistory(60), newHistory(80, 60, 80)},
	} {
		for _, actual := range []history{step.left.join(step.right), step.right.join(step.left)} {
			if actual != step.expected {
				t.Errorf("%s: got %d with the gaps %v, expected %d with %v",
					name, actual.verifiedAt, slices.Collect(actual.gaps.All()), step.expected.verifiedAt, slices.Collect(step.expected.gaps.All()))
			}
		}
	}
}

func TestAbsenceProvesWithdrawalOnlyIfTheTableHasHadTheRecord(t *testing.T) {
	const claimedAt = 40
	for name, step := range map[string]struct {
		history  history
		held     fabric.Span
		expected bool
	}{
		"no gap":                            {newHistory(100), fabric.Span{End: 50}, true},
		"verified before the claim":         {newHistory(39), fabric.Span{End: 50}, false},
		"held only within a gap":            {newHistory(100, 30, 60), fabric.Span{End: 50}, false},
		"held before the gap":               {newHistory(100, 45, 60), fabric.Span{End: 50}, true},
		"held after the gap":                {newHistory(100, 30, 45), fabric.Span{End: 50}, true},
		"held after a gap at the end":       {newHistory(45, 30, 45), fabric.Span{End: 50}, false},
		"claimed after the verification":    {newHistory(100, 30, 60), fabric.Span{End: 20}, false},
		"accepted in a gap, claimed early":  {newHistory(100, 45, 60), fabric.Span{Start: 55, End: 44}, false},
		"verified only up to the watermark": {newHistory(100).getProven(100), fabric.Span{End: 50}, false},
	} {
		for _, record := range []unverifiedRecord{&unverifiedAddress{newAddress(claimedAt, 0)}, &unverifiedBinding{newBinding(claimedAt)}} {
			if actual := step.history.provesWithdrawal(nil, record, step.held); actual != step.expected {
				t.Errorf("%s: the withdrawal of the %T is proven: %t, expected %t", name, record, actual, step.expected)
			}
		}
	}
}

func TestUnverifiedRecordRelations(t *testing.T) {
	for name, step := range map[string]struct {
		sequence    fabric.Sequence
		revision    fabric.Timestamp
		isWithdrawn bool
		expected    relation
	}{
		"same version":                           {40, 0, false, relationHeld},
		"later location epoch":                   {50, 0, false, relationHeld},
		"own tombstone":                          {40, 0, true, relationWithdrawn},
		"earlier location epoch":                 {30, 0, false, relationSuccessor},
		"tombstone of an earlier location epoch": {30, 0, true, relationAbsent},
		"later VM with a lower sequence":         {1, 90, false, relationReplaced},
	} {
		segment, address, binding := table.NewSegment(testVNI), newAddress(step.sequence, step.revision), newBinding(step.sequence)
		if step.isWithdrawn {
			address.WithdrawnAt, binding.WithdrawnAt = 1, 1
		}
		segment.Merge(&address)
		segment.MergeBinding(&binding)
		records := []unverifiedRecord{&unverifiedAddress{newAddress(40, 0)}, &unverifiedBinding{newBinding(40)}}
		if step.revision != 0 {
			// A binding has no revision.
			records = records[:1]
		}
		for _, record := range records {
			if actual := record.compareWith(&segment); actual != step.expected {
				t.Errorf("%s: the relation of the %T is %d, expected %d", name, record, actual, step.expected)
			}
		}
	}
}
