package replica

import (
	"maps"
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/tuning"
	"bilvane.example/evpn/internal/replication/table"
)

// pendingModel is a pendingTable as a map.
type pendingModel map[fabric.Key]pendingChange

func (model pendingModel) setPending(record fabric.Address, pendingFeeds feedMask) {
	if model[record.Key] = (pendingChange{record: record, pendingFeeds: pendingFeeds}); pendingFeeds == 0 {
		delete(model, record.Key)
	}
}

func TestPendingTableMatchesAMap(t *testing.T) {
	const vniCount = 5
	records := rapid.Custom(func(t *rapid.T) fabric.Address {
		key := fabric.Key{VNI: fabric.VNI(rapid.IntRange(1, vniCount).Draw(t, "vni")), MAC: fabric.MAC(rapid.IntRange(1, 20).Draw(t, "mac"))}
		return fabric.Address{Key: key, Rack: 1, Sequence: fabric.Sequence(rapid.IntRange(1, 2).Draw(t, "sequence"))}
	})
	rapid.Check(t, func(t *rapid.T) {
		var pending pendingTable
		model := pendingModel{}
		for _, record := range rapid.SliceOfN(records, 200, 400).Draw(t, "records") {
			if bit := feedMask(rapid.IntRange(0, 2).Draw(t, "bit")); bit == 0 {
				pendingFeeds := feedMask(rapid.IntRange(0, 3).Draw(t, "owed"))
				pending.replace(&record, pendingFeeds)
				model.setPending(record, pendingFeeds)
			} else if keptCount, known := len(pending.settleRepeats(bit, []fabric.Address{record}, false)), model[record.Key]; (keptCount == 0) != (known.record == record) {
				t.Fatalf("settleRepeats kept %d records of %v, while %v is pending", keptCount, record, known.record)
			} else if keptCount == 0 {
				model.setPending(record, known.pendingFeeds&^bit)
			}
			listed := pendingModel{}
			for vni := range fabric.VNI(vniCount) {
				for change := range pending.listChanges(vni + 1) {
					listed.setPending(change.record, change.pendingFeeds)
				}
			}
			if !maps.Equal(listed, model) || pending.count != len(model) {
				t.Fatalf("the table counts %d changes and lists %v, expected %v", pending.count, listed, model)
			}
		}
	})
}

// The pending changes fall to about zero with each batch of a standby feed.
func TestPendingTableKeepsItsMemoryBetweenBatches(t *testing.T) {
	const minBatchSize, maxBatchSize = 1100, 2000
	var pending pendingTable
	buffer, mac, random := make([]fabric.Address, maxBatchSize), fabric.MAC(0), rand.New(rand.NewPCG(1, 2))
	var previous pendingTable
	for batchIndex := range 100 {
		records := buffer[:minBatchSize+random.IntN(maxBatchSize-minBatchSize)]
		for index := range records {
			mac++
			records[index] = fabric.Address{Key: fabric.Key{VNI: 1, MAC: mac}, Rack: 1, Sequence: 1}
			pending.replace(&records[index], 1)
		}
		pending.settleRepeats(1, records, false)
		if batchIndex > 50 && (&previous.changes[0] != &pending.changes[0] || &previous.byKey[0] != &pending.byKey[0] || &previous.byVNI[0] != &pending.byVNI[0]) {
			t.Fatalf("batch %d reallocated changes, byKey or byVNI", batchIndex)
		}
		previous = pending
	}
}

func TestOverflowRevokesOnlyTheFeedThatIsBehind(t *testing.T) {
	const absent, standby feedMask = 1, 2
	imported := &Import{isComplete: true, confirmed: absent | standby}
	imported.Segment = table.NewSegment(testVNI)
	client := &Client{config: ClientConfig{Racks: new(table.RackSet), Parameters: tuning.GetDefaults()}, host: singleImportHost{imported: imported}}
	for index := range client.config.Parameters.MaxPendingCount + 1 {
		// The first address is busy, so the standby feed always owes its latest change.
		client.addPending(imported, &fabric.Address{Key: fabric.Key{VNI: testVNI, MAC: 1}, Rack: 1, Sequence: fabric.Sequence(index)}, absent|standby)
		client.addPending(imported, &fabric.Address{Key: fabric.Key{VNI: testVNI, MAC: fabric.MAC(2 + index)}, Rack: 1}, absent)
	}
	if imported.confirmed != standby {
		t.Errorf("the confirmed feeds are %b, expected %b", imported.confirmed, standby)
	}
}
