package table

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
)

func TestRecentFilterHoldsOnlyTheLastAddedVersion(t *testing.T) {
	original := fabric.Address{Key: fabric.Key{VNI: 1, MAC: 2}, Sequence: 3, Rack: 4, IP: 5, Mobility: 6}
	for field, change := range map[string]func(*fabric.Address){
		"Sequence":    func(record *fabric.Address) { record.Sequence++ },
		"Revision":    func(record *fabric.Address) { record.Revision++ },
		"Rack":        func(record *fabric.Address) { record.Rack++ },
		"IP":          func(record *fabric.Address) { record.IP++ },
		"Mobility":    func(record *fabric.Address) { record.Mobility++ },
		"WithdrawnAt": func(record *fabric.Address) { record.WithdrawnAt++ },
	} {
		var filter RecentFilter
		changed := original
		change(&changed)
		if filter.Add(1, &original); !filter.Contains(&original) || filter.Contains(&changed) {
			t.Errorf("the filter does not tell the added record from one with another %s", field)
		}
		if filter.Add(1, &changed); filter.Contains(&original) {
			t.Errorf("a record with another %s has not evicted the earlier version", field)
		}
	}
}

func TestRecentFilterFollowsTheRateOfChanges(t *testing.T) {
	const changeRate, repeatCount = 6000, 3000
	var filter RecentFilter
	var added []fabric.Address
	now := fabric.Instant(time.Second)
	for index := range 5 * changeRate {
		added, now = append(added, fabric.Address{Key: fabric.Key{VNI: 1, MAC: fabric.MAC(index)}, Sequence: 1, Rack: 1}), now.Add(time.Second/changeRate)
		filter.Add(now, &added[index])
	}
	unseen := fabric.Address{Key: fabric.Key{VNI: 2}, Sequence: 1, Rack: 1}
	if kept := filter.DeleteRepeats(append(added[len(added)-repeatCount:], unseen)); len(kept) > repeatCount/8 || kept[len(kept)-1] != unseen {
		t.Errorf("kept %d of %d repeats and one new record, expected the new one and at most %d", len(kept), repeatCount, repeatCount/8)
	}
	for range 4 {
		now = now.Add(filterPeriod)
		filter.Add(now, &unseen)
	}
	if len(filter.slots) != minFilterSize {
		t.Errorf("an idle filter has %d slots, expected %d", len(filter.slots), minFilterSize)
	}
}
