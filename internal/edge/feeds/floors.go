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
	// revived holds the addresses of local racks that the table may have as live although they were withdrawn, as after a restore.
	revived []fabric.Address
}

// maxRevivedCount bounds floorTable.revived. Further addresses time out in their turn.
const maxRevivedCount = 1 << 16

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
	var raised []fabric.Address
	acceptsCopies := !f.status.IsMeshComplete && f.replica.NeedsCopies()
	for index := range records {
		record := &records[index]
		switch floor, isKnown := floors.byKey[record.Key]; {
		case !isKnown:
		case record.Supersedes(&floor):
			// No later answer may be raised to an outdated floor.
			floors.byKey[record.Key] = *record
		case !isBelowFloor(record, &floor):
		case acceptsCopies:
			*record, raised = floor, append(raised, floor)
		case floor.IsWithdrawn() && s.links.Find(record.Location()) != nil:
			s.AddRevivedAddress(record.Key, record.Rack)
		}
	}
	if len(raised) > 0 {
		f.connection.Send(&wire.Addresses{IsBulk: true, Records: raised})
	}
}

// AddRevivedAddress follows evidence, of a floor or of rack, that the address with key in rack has been withdrawn.
func (s *Set) AddRevivedAddress(key fabric.Key, rack fabric.RackID) {
	if len(s.floors.revived) < maxRevivedCount {
		s.floors.revived = append(s.floors.revived, fabric.Address{Key: key, Rack: rack})
	}
}

// ConsumeRevivedAddresses passes up to maxCount of floorTable.revived to consume, and keeps those for which it returns false.
func (s *Set) ConsumeRevivedAddresses(maxCount int, consume func(fabric.Key, fabric.RackID) bool) {
	queue := s.floors.revived
	for range min(maxCount, len(queue)) {
		if !consume(queue[0].Key, queue[0].Rack) {
			queue = append(queue, queue[0])
		}
		queue = queue[1:]
	}
	if s.floors.revived = queue; len(queue) == 0 {
		s.floors.revived = nil
	}
}
