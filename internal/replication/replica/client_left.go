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
	// union is the last result of findCopy that had several parts. keptDigest is the sum of the root digests of its left tables, and
	// currentDigest that of its import.
	union                     *Table
	keptDigest, currentDigest uint64
	// hasRequest means that a request has arrived since then. An answer needs no later change of the import, because that is pending.
	hasRequest bool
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
		offers = append(offers, f.summarizeCopy(vni, f.client.host.FindImport(vni)))
	}
	return offers
}

// isNeededBy reports whether the reflector of f may lack a record of kept, or was offered it.
func (kept *leftTable) isNeededBy(f *Feed) bool {
	return kept.holders&(f.flushed|f.bit) == 0 || kept.offered&f.bit != 0
}

// listCopyParts returns what the offers and answers of vni describe. A later offer replaces an earlier one, so each covers
// the left tables that the reflector needs, and the table of imported. imported and current may be nil.
func (f *Feed) listCopyParts(vni fabric.VNI, imported *Import) (kept []*Table, current *Table) {
	if imported != nil && imported.isComplete {
		if current = &imported.Table; imported.partial == nil {
			return nil, current
		}
	}
	for _, left := range f.client.left.tables {
		if left.VNI() == vni && left.isNeededBy(f) {
			kept = append(kept, &left.Table)
		}
	}
	return kept, current
}

// summarizeCopy counts a record that is in several parts once for each.
func (f *Feed) summarizeCopy(vni fabric.VNI, imported *Import) wire.SegmentDigest {
	parts, current := f.listCopyParts(vni, imported)
	summary := wire.SegmentDigest{VNI: vni}
	if current != nil {
		summary = current.summarize()
	}
	for _, part := range parts {
		summary.RecordCount, summary.Digest = summary.RecordCount+uint32(part.CountRecords()), summary.Digest+part.GetRootDigest()
	}
	return summary
}

// findCopy returns a table with the records of listCopyParts, or nil if there is no part.
func (f *Feed) findCopy(vni fabric.VNI, imported *Import) *Table {
	parts, current := f.listCopyParts(vni, imported)
	switch {
	case len(parts) == 0:
		return current
	case len(parts) == 1 && current == nil:
		return parts[0]
	}
	var keptDigest, currentDigest uint64
	for _, part := range parts {
		keptDigest += part.GetRootDigest()
	}
	if current != nil {
		parts, currentDigest = append(parts, current), current.GetRootDigest()
	}
	left := &f.client.left
	if left.union == nil || left.union.VNI() != vni || left.keptDigest != keptDigest || left.hasRequest && left.currentDigest != currentDigest {
		left.union, left.keptDigest, left.currentDigest = &Table{Segment: table.NewSegment(vni)}, keptDigest, currentDigest
		for _, part := range parts {
			mergeTable(&left.union.Segment, &part.Segment)
		}
	}
	left.hasRequest = false
	return left.union
}
