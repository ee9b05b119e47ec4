package replica

import (
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/replication/table"
)

func TestTableIsReducedOnlyIfManyRecordsAreOfOtherRacks(t *testing.T) {
	const recordCount = 800
	var racks table.RackSet
	racks.Add(1)
	for otherCount, expectedCount := range map[int]int{100: recordCount, 101: recordCount - 101} {
		client, imported := &Client{config: ClientConfig{Racks: &racks, Partial: passivePartialHost{}}}, &Import{isComplete: true, confirmed: 1}
		imported.Segment = table.NewSegment(testVNI)
		for index := range recordCount {
			imported.Merge(&fabric.Address{Key: fabric.Key{VNI: testVNI, MAC: fabric.MAC(2 + 2*index)}, Rack: fabric.RackID(2 - min(1, index/otherCount)), Sequence: 1})
		}
		client.makePartial(testStart, imported)
		client.dropInherited(testStart, imported)
		if count := imported.CountRecords(); count != expectedCount || imported.partial.hasInherited || !slices.Contains(imported.AppendHostingRacks(nil), 2) {
			t.Errorf("with %d records of another rack %d remain and the hosting racks are %v, expected %d and rack 2", otherCount, count, imported.AppendHostingRacks(nil), expectedCount)
		}
	}
}
