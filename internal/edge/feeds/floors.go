package feeds

import (
	"maps"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
)

// floorTable has the moves and withdrawals of the switch's previous process. One takes effect only in place of an older record that a
// reflector sends, so it adds no address to a table.
type floorTable struct {
	byKey map[fabric.Key]fabric.Address
	// watermark is the last that byKey was pruned for.
	watermark fabric.Timestamp
}

// SetFloors precedes the first session.
func (s *Set) SetFloors(addresses []fabric.Address) {
	s.floors.byKey = make(map[fabric.Key]fabric.Address, len(addresses))
	for _, address := range addresses {
		s.floors.byKey[address.Key] = address
	}
}

// isBelowFloor reports whether floor takes the place of record. A lower version with a later claim is of a VM that has got the address
// after a collection. A tombstone may be the denial of an old location, long after the VM of a live floor was deleted.
func isBelowFloor(record, floor *fabric.Address) bool {
	return floor.Supersedes(record) && floor.GetClaimTime() >= record.GetClaimTime() && (floor.IsWithdrawn() || !record.IsWithdrawn())
}

// raiseRecords overwrites each of records, from f, that is older than its floor, and gives the reflector that floor.
// Once that hears every other reflector it takes no copy, and a table with a later record than the fabric's would never converge.
func (s *Set) raiseRecords(f *feed, records []fabric.Address) {
	floors := &s.floors
	if watermark := s.client.GetWatermark(); len(floors.byKey) > 0 && watermark > floors.watermark {
		floors.watermark = watermark
		maps.DeleteFunc(floors.byKey, func(_ fabric.Key, floor fabric.Address) bool { return floor.PrecedesWatermark(watermark) })
	}
	if len(floors.byKey) == 0 {
		floors.byKey = nil
		return
	}
	if s.replaceFloors(records); f.status.IsMeshComplete || !f.replica.NeedsCopies() {
		return
	}
	var raised []fabric.Address
	for index := range records {
		if floor, isKnown := floors.byKey[records[index].Key]; isKnown && isBelowFloor(&records[index], &floor) {
			records[index], raised = floor, append(raised, floor)
		}
	}
	if len(raised) > 0 {
		f.connection.Send(&wire.Addresses{IsBulk: true, Records: raised})
	}
}

// replaceFloors overwrites each floor that one of records supersedes, so that no later answer is raised to an outdated one.
func (s *Set) replaceFloors(records []fabric.Address) {
	for index := range records {
		if floor, isKnown := s.floors.byKey[records[index].Key]; isKnown && records[index].Supersedes(&floor) {
			s.floors.byKey[floor.Key] = records[index]
		}
	}
}
