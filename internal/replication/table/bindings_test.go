package table

import (
	"maps"
	"runtime"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"bilvane.example/evpn/api/fabric"
)

var bindingGenerator = rapid.Custom(func(t *rapid.T) fabric.Binding {
	return fabric.Binding{
		BindingKey: fabric.BindingKey{VNI: 1, IP: fabric.IP{0: 0xfd, 15: rapid.ByteMax(100).Draw(t, "ip")}},
		MAC:        fabric.MAC(rapid.IntRange(1, 3).Draw(t, "mac")), Sequence: fabric.Sequence(rapid.IntRange(1, 3).Draw(t, "sequence")),
		Rack: fabric.RackID(rapid.IntRange(1, 2).Draw(t, "rack")), IsRouter: rapid.Bool().Draw(t, "router"), WithdrawnAt: rapid.Uint32Max(1).Draw(t, "withdrawn"),
	}
})

func mergeBindings(segment *Segment, records []fabric.Binding) *Segment {
	for index := range records {
		segment.MergeBinding(&records[index])
	}
	return segment
}

func listDifference(source, peer *Segment) (records []fabric.Binding) {
	difference := NewBindingDifference(source.Bindings, peer.Bindings.GetDigests())
	for isDone := false; !isDone; {
		records, _, isDone = difference.AppendNext(source.Bindings, records, 7)
	}
	return records
}

// requireBindings compares the records and both indexes with expected.
func requireBindings(t *rapid.T, segment *Segment, expected map[fabric.IP]fabric.Binding) {
	liveCount := 0
	for ip, record := range expected {
		if actual, _ := segment.Bindings.Get(ip); actual != record || slices.Contains(segment.Bindings.ListByMAC(record.MAC), ip) == record.IsWithdrawn() {
			t.Fatalf("the table has %+v and lists %v, expected %+v", actual, segment.Bindings.ListByMAC(record.MAC), record)
		}
		if !record.IsWithdrawn() {
			liveCount++
		}
	}
	if b := segment.Bindings; len(b.List()) != len(expected) || len(b.ListByMAC(1))+len(b.ListByMAC(2))+len(b.ListByMAC(3)) != liveCount {
		t.Fatalf("the table has %d records, expected %d, of which %d are live", len(b.List()), len(expected), liveCount)
	}
}

func TestBindingsConvergeByExchangingDifferences(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shared := rapid.SliceOfN(bindingGenerator, 0, 200).Draw(t, "shared")
		first, second := rapid.SliceOf(bindingGenerator).Draw(t, "first"), rapid.SliceOf(bindingGenerator).Draw(t, "second")
		expected := map[fabric.IP]fabric.Binding{}
		for _, record := range slices.Concat(second, shared, first) {
			if current := expected[record.IP]; record.Supersedes(&current) {
				expected[record.IP] = record
			}
		}
		left := mergeBindings(new(NewSegment(1)), slices.Concat(first, shared))
		right := mergeBindings(new(NewSegment(1)), slices.Concat(shared, second))
		mergeBindings(right, listDifference(left, right))
		mergeBindings(left, listDifference(right, left))
		requireBindings(t, left, expected)
		requireBindings(t, right, expected)
		if records := listDifference(left, right); len(records) > 0 {
			t.Fatalf("equal copies differ in %d records", len(records))
		}

		// A deletion in the middle of a transfer hides no other record from it.
		difference := NewBindingDifference(left.Bindings, nil)
		records, _, _ := difference.AppendNext(left.Bindings, nil, len(expected)/2)
		left.DeleteBindingsFunc((*fabric.Binding).IsWithdrawn)
		maps.DeleteFunc(expected, func(_ fabric.IP, record fabric.Binding) bool { return record.IsWithdrawn() })
		requireBindings(t, left, expected)
		records, _, _ = difference.AppendNext(left.Bindings, records, len(expected))
		records = slices.DeleteFunc(records, func(record fabric.Binding) bool { return record.IsWithdrawn() })
		requireBindings(t, mergeBindings(new(NewSegment(1)), records), expected)
	})
}

func BenchmarkMergeBindings(b *testing.B) {
	const macCount, bindingsPerMAC = 68_000, 2
	var before, after runtime.MemStats
	var segment Segment
	runtime.GC()
	runtime.ReadMemStats(&before)
	for b.Loop() {
		segment = NewSegment(1)
		for index := range macCount * bindingsPerMAC {
			ip := fabric.IP{0: 0xfd, 13: byte(index >> 16), 14: byte(index >> 8), 15: byte(index)}
			segment.MergeBinding(&fabric.Binding{BindingKey: fabric.BindingKey{VNI: 1, IP: ip}, MAC: fabric.MAC(index / bindingsPerMAC)})
		}
	}
	runtime.GC()
	runtime.ReadMemStats(&after)
	count := float64(len(segment.Bindings.List()))
	b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/count, "bytes/record")
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/count, "ns/record")
}
