package table

import (
	"testing"

	"bilvane.example/evpn/internal/fabric"
)

func TestRecentFilterHoldsOnlyTheLastAddedVersion(t *testing.T) {
	original := fabric.Address{Key: fabric.Key{VNI: 1, MAC: 2}, Sequence: 3, Rack: 4, IP: 5, Mobility: 6}
	for field, change := range map[string]func(*fabric.Address){
		"Sequence":    func(record *fabric.Address) { record.Sequence++ },
		"Rack":        func(record *fabric.Address) { record.Rack++ },
		"IP":          func(record *fabric.Address) { record.IP++ },
		"Mobility":    func(record *fabric.Address) { record.Mobility++ },
		"WithdrawnAt": func(record *fabric.Address) { record.WithdrawnAt++ },
	} {
		var filter RecentFilter
		changed := original
		change(&changed)
		if filter.Add(&original); !filter.Contains(&original) || filter.Contains(&changed) {
			t.Errorf("the filter does not tell the added record from one with another %s", field)
		}
		if filter.Add(&changed); filter.Contains(&original) {
			t.Errorf("a record with another %s has not evicted the earlier version", field)
		}
	}
}
