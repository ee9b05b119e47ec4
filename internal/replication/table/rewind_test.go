package table

import (
	"math"
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
)

func TestRecentChangesCostNoWholeRange(t *testing.T) {
	const addressCount, changeCount = 5000, 40
	for _, isPeerAhead := range []bool{false, true} {
		own, peer := NewSegment(1), NewSegment(1)
		newRecord := func(index int, sequence fabric.Sequence) *fabric.Address {
			return &fabric.Address{Key: fabric.Key{VNI: 1, MAC: fabric.MAC(index + 1)}, Rack: 1, Sequence: sequence}
		}
		var changes []Change
		for index := range addressCount + changeCount {
			// The last changes move 20 addresses twice.
			record, digest := newRecord(index, 1), own.GetDigest()
			if index < addressCount {
				peer.Merge(record)
			} else {
				record = newRecord(index%20, fabric.Sequence(index))
			}
			own.Merge(record)
			changes = append(changes, Change{record.MAC, own.GetDigest() - digest})
		}
		if slices.Reverse(changes); isPeerAhead {
			peer.Merge(newRecord(100, 2))
		}
		difference := NewDifference(peer.AppendDigests(nil, 1024))
		records, _ := difference.AppendRecent(&own, nil, slices.Values(changes))
		recentCount := len(records)
		records, _ = difference.AppendNext(&own, records, math.MaxInt)
		if len(records) > recentCount != isPeerAhead || recentCount > changeCount || len(records) > changeCount+maxBucketSize {
			t.Errorf("peer ahead %t: %d recent records of %d in all", isPeerAhead, recentCount, len(records))
		}
		for index := range records {
			peer.Merge(&records[index])
		}
		if isPeerAhead {
			own.Merge(newRecord(100, 2))
		}
		if own.GetDigest() != peer.GetDigest() {
			t.Errorf("peer ahead %t: the tables differ after the exchange", isPeerAhead)
		}
	}
}
