package table

import (
	"cmp"
	"slices"

	"bilvane.example/evpn/api/fabric"
)

// AppendUnion is AppendNext for the latest record of each key in parts, without the cost of building that table. It
// ignores the peer's digests, and may exceed limit by one bucket of each part.
func (d *Difference) AppendUnion(parts []*Segment, records []fabric.Address, limit int) (_ []fabric.Address, isDone bool) {
	for d.position < d.scope.getEnd() && len(records) < limit {
		first, end := len(records), d.scope.getEnd()
		for _, part := range parts {
			end = min(end, part.getBucketEnd(d.position))
		}
		for _, part := range parts {
			records = part.appendEntries(records, part.getEntries(d.position, end))
		}
		slices.SortFunc(records[first:], compareLatestFirst)
		records = records[:first+len(slices.CompactFunc(records[first:], func(left, right fabric.Address) bool { return left.MAC == right.MAC }))]
		d.position = end
	}
	return records, d.position == d.scope.getEnd()
}

// compareLatestFirst orders by the hash of the MAC, and then from the latest version.
func compareLatestFirst(left, right fabric.Address) int {
	switch {
	case left.MAC != right.MAC:
		return cmp.Compare(hashMAC(left.MAC), hashMAC(right.MAC))
	case left.Supersedes(&right):
		return -1
	case right.Supersedes(&left):
		return 1
	}
	return 0
}
