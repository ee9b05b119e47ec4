package replica

import (
	"cmp"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/replication/table"
)

// A switch that has missed a collection keeps forwarding, and stages a whole copy. It reports the old records that the copy
// lacks as unverified records, and removes one only when a reflector denies it. The table is current again once the copy lacks none.

// unverifiedTimeout is the wait for the decisions, after which the copy is staged again.
const unverifiedTimeout = 20 * denialTime

func (imported *Import) getOrigin() wire.Origin {
	return wire.Origin{Held: fabric.Span{Start: imported.lateClaimAt, End: imported.verifiedAt}}
}

// getWithdrawalTime returns the time for a tombstone that a reflector's will replace: the earliest that is not collectable.
func (c *Client) getWithdrawalTime(imported *Import) fabric.Timestamp {
	return max(imported.verifiedAt, c.watermark.Add(time.Second))
}

// recordClaim follows the merge of a live record into the complete table of imported.
func (c *Client) recordClaim(now fabric.Instant, imported *Import, claimedAt fabric.Timestamp) {
	if claimedAt <= imported.verifiedAt && !c.isBehind(imported) {
		imported.lateClaimAt = c.host.ReadClock(now)
	}
}

// listAddresses returns the records of s for which isSelected is true.
func listAddresses(s *table.Segment, isSelected func(*fabric.Address) bool) []fabric.Address {
	var records []fabric.Address
	for record := range s.All() {
		if isSelected(record) {
			records = append(records, *record)
		}
	}
	return records
}

// listUnstaged is listAddresses for the records of imported that its staged copy lacks, or has in another version.
func (imported *Import) listUnstaged(isSelected func(*fabric.Address) bool) []fabric.Address {
	records := imported.AppendRecords(nil, imported.ListDiffering(&imported.staging.table))
	return slices.DeleteFunc(records, func(record fabric.Address) bool { return !isSelected(&record) })
}

// listLacking returns the old records of imported that its staged copy lacks.
func (c *Client) listLacking(imported *Import) wire.Records {
	staged := &imported.staging.table
	return wire.Records{
		Addresses: imported.listUnstaged(func(record *fabric.Address) bool {
			return isOldAddress(record, c.watermark) && !(&unverifiedAddress{*record}).compareWith(staged).isCurrent()
		}),
		Bindings: slices.DeleteFunc(slices.Clone(imported.Bindings.List()), func(record fabric.Binding) bool {
			return !isOldBinding(&record, c.watermark) || (&unverifiedBinding{record}).compareWith(staged).isCurrent()
		}),
	}
}

// reportLacking follows the end of the staged copy of a complete import. It reports whether some record awaits its decision from f.
func (c *Client) reportLacking(now fabric.Instant, imported *Import, f *Feed) (isAwaited bool) {
	st, lacking := imported.staging, c.listLacking(imported)
	switch {
	case lacking.IsEmpty():
		return false
	case st.reportedAt == 0:
		st.reportedAt = now
		f.transport.Send(&wire.UnverifiedRecords{Origin: imported.getOrigin(), Records: lacking})
	case now.Sub(st.reportedAt) >= unverifiedTimeout:
		c.restartStaging(imported)
	}
	c.reviewAt = min(cmp.Or(c.reviewAt, fabric.Never), now.Add(announcementTime))
	return true
}

// answerInquiry denies the unverified records that a table of this switch has had and lacks, and probes the others of its racks.
func (f *Feed) answerInquiry(now fabric.Instant, message *wire.UnverifiedRecords) {
	c := f.client
	var denial wire.Denial
	var rackDenial wire.RackDenial
	for record := range listUnverifiedRecords(&message.Records) {
		imported := c.host.FindImport(record.getKey().VNI)
		address, isAddress := record.(*unverifiedAddress)
		isLocal := isAddress && c.config.Racks.Contains(address.Rack)
		isWithdrawn := imported != nil && imported.deniesRecord(record, message.Held)
		hasLeft := !isWithdrawn && isLocal && c.hasRackDenied(imported, address, message.Origin)
		if isWithdrawn {
			record.appendTo(&denial.Records)
		} else if hasLeft {
			record.appendTo(&rackDenial.Records)
		}
		switch {
		case message.IsMerged && (isWithdrawn || hasLeft) && imported != nil && imported.isComplete && record.compareWith(&imported.Segment) == relationAbsent:
			// The record follows in the stream, ahead of the reflector's tombstone.
			c.repairPartialImport(imported)
			record.withdrawFromImport(now, c, imported)
			c.revokeConfirmations(imported, ^feedMask(0))
		case !message.IsMerged && isLocal && !isWithdrawn:
			// The reflector takes the rack's silence for a denial, and a starting switch waits for its decision. So it must learn now.
			f.needsRoutes = f.needsRoutes || !c.hasBeenComplete
			if imported = c.findImport(now, address.VNI, address.Rack); imported != nil {
				c.host.VerifyAddress(now, imported, &address.Address)
			}
		}
	}
	if !denial.IsEmpty() {
		f.transport.Send(&denial)
	}
	if !rackDenial.IsEmpty() {
		f.transport.Send(&rackDenial)
	}
}

// hasRackDenied reports whether this switch lacks address, although its link to that rack has worked since address was held.
// imported may be nil. Unlike the reflectors' rackAnswers, this outlasts their restart.
func (c *Client) hasRackDenied(imported *Import, address *unverifiedAddress, origin wire.Origin) bool {
	return (imported == nil || address.compareWith(&imported.Segment) == relationAbsent) && isDeniedAt(c.host.GetRackAnswerTime(&address.Address), address, origin)
}

// receiveDenial removes the denied records, and earlier claims of their keys, from the tables that are behind.
func (c *Client) receiveDenial(now fabric.Instant, message *wire.Denial) {
	deniedAt := map[unverifiedKey]fabric.Timestamp{}
	var imports []*Import
	for record := range listUnverifiedRecords(&message.Records) {
		deniedAt[record.getKey()] = record.getClaimTime()
		if imported := c.host.FindImport(record.getKey().VNI); imported != nil && imported.isComplete && imported.staging != nil && !slices.Contains(imports, imported) {
			imports = append(imports, imported)
		}
	}
	isKept := func(record unverifiedRecord) bool {
		claimedAt, isDenied := deniedAt[record.getKey()]
		return !isDenied || record.getClaimTime() > claimedAt
	}
	for _, imported := range imports {
		lacking := c.listLacking(imported)
		c.replaceAddresses(now, imported, slices.DeleteFunc(lacking.Addresses, func(record fabric.Address) bool { return isKept(&unverifiedAddress{record}) }))
		isDenied := map[fabric.IP]bool{}
		for _, record := range lacking.Bindings {
			isDenied[record.IP] = !isKept(&unverifiedBinding{record})
		}
		imported.DeleteBindingsFunc(func(record *fabric.Binding) bool { return isDenied[record.IP] })
		c.changed = append(c.changed, imported)
	}
}

// finishSweep merges the staged records that a denied record, or a tombstone below the watermark, has hidden.
func (c *Client) finishSweep(now fabric.Instant, imported *Import) {
	staged := &imported.staging.table
	for _, record := range staged.Bindings.List() {
		c.host.MergeBinding(now, imported, &record, true)
	}
	c.replaceHiddenAddresses(now, imported)
}

func (c *Client) replaceHiddenAddresses(now fabric.Instant, imported *Import) {
	if imported.CountTombstones() == 0 {
		return
	}
	staged := &imported.staging.table
	c.replaceAddresses(now, imported, imported.listUnstaged(func(record *fabric.Address) bool {
		if !record.IsCollectable(c.watermark) {
			return false
		}
		current, _ := staged.Get(record.MAC)
		return current.Location() != fabric.NoRack && record.Supersedes(&current)
	}))
}

// replaceAddresses replaces records by those that the staged copy has of their addresses, if any.
func (c *Client) replaceAddresses(now fabric.Instant, imported *Import, records []fabric.Address) {
	if len(records) == 0 {
		return
	}
	isRemoved := make(map[fabric.MAC]bool, len(records))
	for index := range records {
		isRemoved[records[index].MAC] = true
		imported.keepResolved(&records[index])
	}
	imported.DeleteRecords(isRemoved)
	for index := range records {
		removed := &records[index]
		staged, isKnown := imported.staging.table.Get(removed.MAC)
		if staged.Location() == removed.Location() && staged.IP == removed.IP {
			// Only the numbers differ, so nothing that forwards changes.
			imported.Merge(&staged)
			continue
		}
		if c.host.RecordDeletion(now, imported, removed); isKnown {
			c.host.MergeAddress(now, imported, &staged, true)
		}
	}
}
