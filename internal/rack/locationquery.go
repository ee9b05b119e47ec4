package rack

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
)

// TableRecord is what a switch with a current table has of an address.
type TableRecord struct {
	// Sequence is zero if the table has no record.
	Sequence fabric.Sequence
	// IsElsewhere means that the record is of another rack, and IsWithdrawn that it is a tombstone.
	IsElsewhere, IsWithdrawn bool
}

// QueryLocation returns the first answer of a switch of rack id about key. Until then it asks them, and returns nil. The rack
// keeps the answer until ForgetLocation.
func (host *Host) QueryLocation(now fabric.Instant, id fabric.RackID, key fabric.Key) *TableRecord {
	rack := host.racksByID[id]
	if rack == nil {
		return nil
	}
	if rack.migrations.locations == nil {
		rack.migrations.locations = map[fabric.Key]*TableRecord{}
	}
	if rack.migrations.locations[key] == nil {
		rack.migrations.locations[key] = nil
		host.announcer.sendQueries(now, rack, packet.NewLocationQuery(key), nil)
	}
	return rack.migrations.locations[key]
}

// ForgetLocation ends QueryLocation.
func (host *Host) ForgetLocation(id fabric.RackID, key fabric.Key) {
	if rack := host.racksByID[id]; rack != nil {
		delete(rack.migrations.locations, key)
	}
}

func (table *migrationTable) recordLocation(ack *packet.Ack) {
	if record, isAwaited := table.locations[ack.Key]; isAwaited && record == nil {
		table.locations[ack.Key] = &TableRecord{Sequence: ack.WinningSequence, IsElsewhere: ack.IsElsewhere, IsWithdrawn: ack.IsDeleted}
	}
}
