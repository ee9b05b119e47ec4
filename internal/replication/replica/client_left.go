package replica

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/replication/table"
)

// The reflectors have a tenant segment's records when the switch leaves it, but they may all lose them. The last
// table is then one more copy, which keeps the next join or lookup from being answered with an older location.

// leftTable is the last table of a tenant segment that the switch has left, or has reduced to resolved keys. Nothing is forwarded by it.
type leftTable struct {
	Table
	verifiedAt fabric.Timestamp
	// holders has the feeds whose reflector has not restarted since, and offered those whose session was offered it.
	holders, offered feedMask
}

// leftTables is in the order of leaving. A table stays until the watermark passes it, or the switch has the whole tenant segment again.
type leftTables struct {
	tables []*leftTable
	// union is the last result of getUnion that had several parts, and unionDigest the sum of their root digests.
	union       *Table
	unionDigest uint64
}

// add keeps records, which imported has held.
func (left *leftTables) add(imported *Import, records table.Segment) {
	if !records.IsEmpty() {
		left.tables = append(left.tables, &leftTable{Table: Table{Segment: records}, verifiedAt: imported.verifiedAt, holders: imported.confirmed})
	}
}

func (left *leftTables) deleteFunc(shouldDelete func(*leftTable) bool) {
	left.tables, left.union = slices.DeleteFunc(left.tables, shouldDelete), nil
}

// getUnion returns a table with the records of current, which may be nil, and of each left table of vni. It returns nil if there is neither.
func (left *leftTables) getUnion(vni fabric.VNI, current *Table) *Table {
	var parts []*Table
	var digest uint64
	addPart := func(part *Table) { parts, digest = append(parts, part), digest+part.GetRootDigest() }
	for _, kept := range left.tables {
		if kept.VNI() == vni {
			addPart(&kept.Table)
		}
	}
	if len(parts) == 0 {
		return current
	}
	if current != nil {
		addPart(current)
	}
	if len(parts) == 1 {
		return parts[0]
	}
	if left.union == nil || left.union.VNI() != vni || left.unionDigest != digest {
		left.union, left.unionDigest = &Table{Segment: table.NewSegment(vni)}, digest
		for _, part := range parts {
			mergeTable(&left.union.Segment, &part.Segment)
		}
	}
	return left.union
}

// mergeTable merges every record of source into target.
func mergeTable(target, source *table.Segment) {
	for record := range source.All() {
		target.Merge(record)
	}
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
		offers = append(offers, f.client.left.findCopy(vni, f.client.host.FindImport(vni)).summarize())
	}
	return offers
}

// findCopy returns what the offers and answers of vni describe, or nil. A later offer replaces an earlier one, so each covers
// imported, which may be nil, and the left tables.
func (left *leftTables) findCopy(vni fabric.VNI, imported *Import) *Table {
	switch {
	case imported == nil || !imported.isComplete:
		return left.getUnion(vni, nil)
	case imported.partial != nil:
		return left.getUnion(vni, &imported.Table)
	}
	return &imported.Table
}
