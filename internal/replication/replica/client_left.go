package replica

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/replication/table"
)

// The reflectors have a tenant segment's records when the switch leaves it, but they may all lose them. The last
// table is then one more copy, which keeps the next join or lookup from being answered with an older location.

// leftTable is the last table of a tenant segment that the switch has left, or what it has dropped of one to keep only resolved keys. Nothing is forwarded by it.
type leftTable struct {
	Table
	verifiedAt fabric.Timestamp
	// holders has the feeds whose reflector has not restarted since, and offered those whose session was offered it.
	holders, offered feedMask
}

// leftTables is in the order of leaving. A table stays until the watermark passes it, or the switch has the whole tenant segment again.
type leftTables struct {
	tables []*leftTable
}

// add keeps records, which imported has held.
func (left *leftTables) add(imported *Import, records table.Segment) {
	if !records.IsEmpty() {
		left.tables = append(left.tables, &leftTable{Table: Table{Segment: records}, verifiedAt: imported.verifiedAt, holders: imported.confirmed})
	}
}

func (left *leftTables) deleteFunc(shouldDelete func(*leftTable) bool) {
	left.tables = slices.DeleteFunc(left.tables, shouldDelete)
}

func mergeBindings(target, source *table.Segment) {
	for _, binding := range source.Bindings.List() {
		target.MergeBinding(&binding)
	}
}

func (f *Feed) forgetLeftTables() {
	for _, kept := range f.client.left.tables {
		kept.holders &^= f.bit
	}
}

// appendLeftOffers offers the tables that the reflector cannot have got from one that holds them.
func (f *Feed) appendLeftOffers(offers []wire.SegmentDigest) []wire.SegmentDigest {
	var vnis []fabric.VNI
	for _, kept := range f.client.left.tables {
		if kept.holders&f.flushed == 0 && kept.offered&f.bit == 0 {
			kept.offered, vnis = kept.offered|f.bit, append(vnis, kept.VNI())
		}
	}
	slices.Sort(vnis)
	for _, vni := range slices.Compact(vnis) {
		offers = append(offers, f.findCopy(vni, f.client.host.FindImport(vni)).summarize())
	}
	return offers
}

// isNeededBy reports whether the reflector of f may lack a record of kept, or was offered it.
func (kept *leftTable) isNeededBy(f *Feed) bool {
	return kept.holders&(f.flushed|f.bit) == 0 || kept.offered&f.bit != 0
}

// findCopy returns what the offers and answers of vni describe. A later offer replaces an earlier one, so each covers the table of imported,
// which may be nil, and the left tables that the reflector needs. Their union is never built: a partial table may have 100,000 records.
func (f *Feed) findCopy(vni fabric.VNI, imported *Import) (source answerSource) {
	if imported != nil && imported.isComplete {
		if source.segment = &imported.Table; imported.partial == nil {
			return source
		}
	}
	for _, kept := range f.client.left.tables {
		switch {
		case kept.VNI() != vni || !kept.isNeededBy(f):
		case source.segment == nil:
			source.segment = &kept.Table
		case source.parts == nil:
			source.parts = []*table.Segment{&source.segment.Segment, &kept.Segment}
		default:
			source.parts = append(source.parts, &kept.Segment)
		}
	}
	return source
}
