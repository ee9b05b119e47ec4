package replica

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
)

// The reflectors have a tenant segment's records when the switch leaves it, but they may all lose them. The last
// table is then one more copy, which keeps the next join from being answered with an older location.

// leftTable is the last table of a tenant segment that the switch has left. Nothing is forwarded by it.
type leftTable struct {
	Table
	verifiedAt fabric.Timestamp
	// holders has the feeds whose reflector has not restarted since, and offered those whose session was offered it.
	holders, offered feedMask
}

// leftTables is in the order of leaving. It has at most one table per tenant segment, until the watermark passes that.
type leftTables struct{ tables []*leftTable }

func (left *leftTables) add(imported *Import) {
	if !imported.IsEmpty() {
		left.tables = append(left.tables, &leftTable{Table: imported.Table, verifiedAt: imported.verifiedAt, holders: imported.confirmed})
	}
}

func (left *leftTables) deleteFunc(shouldDelete func(*leftTable) bool) {
	left.tables = slices.DeleteFunc(left.tables, shouldDelete)
}

func (left *leftTables) find(vni fabric.VNI) *Table {
	if index := slices.IndexFunc(left.tables, func(kept *leftTable) bool { return kept.VNI() == vni }); index >= 0 {
		return &left.tables[index].Table
	}
	return nil
}

func (f *Feed) forgetLeftTables() {
	for _, kept := range f.client.left.tables {
		kept.holders &^= f.bit
	}
}

// appendLeftOffers offers the tables that the reflector cannot have got from one that holds them.
func (f *Feed) appendLeftOffers(offers []wire.SegmentDigest) []wire.SegmentDigest {
	for _, kept := range f.client.left.tables {
		if kept.holders&f.flushed == 0 && kept.offered&f.bit == 0 {
			kept.offered, offers = kept.offered|f.bit, append(offers, kept.summarize())
		}
	}
	return offers
}
