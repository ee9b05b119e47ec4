package replica

import (
	"bytes"
	"maps"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/replication/table"
)

// A partial import holds only resolved keys. It is an ordinary import of that subset: each of its requests names the keys in
// a Selection, so offers, repairs, sweeps and copies work as for a whole table. docs/protocol/lookups.md has the rules.

// PartialHost is the part of a switch that uses partial tables.
type PartialHost interface {
	// InstallPartialTable follows the end of a join with a partial answer, or the reduction of a table to resolved keys.
	// droppedCount is the number of live addresses that this has removed.
	InstallPartialTable(now fabric.Instant, imported *Import, droppedCount int)
	// RecordAbsence follows the resolution of mac without a live record.
	RecordAbsence(now fabric.Instant, key fabric.Key)
	// ResumeLookups follows the resolution of some keys of imported.
	ResumeLookups(now fabric.Instant, imported *Import)
	// InstallFill follows the replacement of the partial table resolved by a whole one that has all its records.
	// racks is the last result of AppendHostingRacks.
	InstallFill(now fabric.Instant, imported *Import, resolved *table.Segment, racks []fabric.RackID)
}

// partialTable is the state of a partial import. A MAC is resolved if the table has its record, or if it is in absent or removed.
type partialTable struct {
	// absent caches the MACs whose lookup has found no record. Any guest can fill it.
	absent map[fabric.MAC]struct{}
	// removed holds the claim time of each record that a collection or denial has removed. It is evidence, so it is never evicted.
	removed map[fabric.MAC]fabric.Timestamp
	// ips holds the IPs whose records the table keeps. The value is true for a resolved one.
	ips     map[fabric.IP]bool
	pending map[lookupKey]*lookup
	// started has the values of pending, among resolved ones.
	started []*lookup
	hosting hostingRacks
	// hasInherited means that the table has been whole, and still has keys that nothing has looked up.
	hasInherited bool
	// forgottenCount counts the keys that the switch has forgotten since it last replaced the reflectors' filters for that reason.
	forgottenCount int
}

// IsPartial reports whether the table is in effect, and holds only the resolved keys.
func (imported *Import) IsPartial() bool { return imported.partial != nil && imported.isComplete }

// IsResolved reports whether the table has the current record of mac, if there is one. A miss in a provisional table is no absence.
func (imported *Import) IsResolved(mac fabric.MAC) bool {
	if imported.partial == nil && !imported.isProvisional {
		return imported.isComplete
	}
	_, isKnown := imported.Get(mac)
	if imported.partial == nil {
		return isKnown
	}
	_, isAbsent := imported.partial.absent[mac]
	_, isRemoved := imported.partial.removed[mac]
	return isKnown || isAbsent || isRemoved
}

// IsIPResolved reports whether the table has the binding of ip and the addresses that own it, if there are any.
func (imported *Import) IsIPResolved(ip fabric.IP) bool {
	if imported.partial == nil {
		return imported.isComplete
	}
	binding, isBound := imported.Bindings.Get(ip)
	return imported.partial.ips[ip] && (!isBound || imported.IsResolved(binding.MAC))
}

// CountFills returns the number of partial imports that are to become whole.
func (c *Client) CountFills() int {
	if c.config.Policy.IsOnDemand {
		return 0
	}
	return len(c.lookups.imports)
}

// SetFillsUrgent sets wire.Selection.IsUrgent of the later fills.
func (c *Client) SetFillsUrgent(areUrgent bool) { c.lookups.areFillsUrgent = areUrgent }

func (c *Client) isFilling(imported *Import) bool {
	return imported.IsPartial() && !c.config.Policy.IsOnDemand
}

// mayResume reports whether the session is suspended, and the reflector not skipped yet. A fill takes seconds, so it
// outlasts such a suspension: a session that resumes shows that the reflector has not restarted.
func (f *Feed) mayResume() bool { return f.isSuspended && !f.isSkipped }

// isFillSuspended reports whether st must wait for a contributor, or be discarded with its session.
func (c *Client) isFillSuspended(st *staging) bool {
	return slices.ContainsFunc(c.feeds, func(f *Feed) bool { return st.contributors&f.bit != 0 && f.mayResume() })
}

// limitImport makes an on-demand import partial that has grown past the threshold.
func (c *Client) limitImport(now fabric.Instant, imported *Import) {
	policy := c.config.Policy
	if !policy.IsOnDemand || imported.partial != nil || imported.staging != nil || imported.CountRecords() <= int(policy.Threshold) {
		return
	}
	c.makePartial(now, imported)
	c.repairPartialImport(imported)
}

// repairPartialImport asks every feed for the hosting racks and the keys of imported, which has gained some without a lookup.
func (c *Client) repairPartialImport(imported *Import) {
	for _, f := range c.feeds {
		if imported.IsPartial() {
			f.addRequest(imported.VNI(), repairRequest)
		}
	}
}

// qualifyRequest implements linkOwner.
func (f *Feed) qualifyRequest(vni fabric.VNI, kind requestKind) requestScope {
	c, imported := f.client, f.client.host.FindImport(vni)
	switch {
	case kind == joinRequest && imported.isComplete && !c.config.Policy.IsOnDemand && c.config.Policy.Threshold != 0:
		f.transport.Send(&wire.Selection{Keys: wire.Keys{VNI: vni}, IsFill: true, IsUrgent: c.lookups.areFillsUrgent})
		return fillScope
	case imported.IsPartial():
		f.transport.Send(&wire.Selection{Keys: imported.listKeys()})
		return selectedScope
	}
	return wholeScope
}

// listKeys returns the keys that are resolved or pending, and the IPs of the bindings.
func (imported *Import) listKeys() wire.Keys {
	macs := make([]fabric.MAC, 0, imported.CountRecords())
	for record := range imported.All() {
		macs = append(macs, record.MAC)
	}
	return wire.Keys{VNI: imported.VNI(), MACs: imported.partial.listMACs(macs), IPs: imported.listIPs()}
}

// listMACs returns stored, which the table has, among the resolved and pending MACs that it lacks.
func (partial *partialTable) listMACs(stored []fabric.MAC) []fabric.MAC {
	macs := slices.AppendSeq(slices.Collect(maps.Keys(partial.absent)), maps.Keys(partial.removed))
	slices.Sort(macs)
	macs = append(macs, stored...)
	for _, l := range partial.listPending() {
		if !l.key.isIP() {
			macs = append(macs, l.key.mac)
		}
	}
	return macs
}

// listIPs returns the IPs of listKeys in ascending order.
func (imported *Import) listIPs() (ips []fabric.IP) {
	for ip, isResolved := range imported.partial.ips {
		if isResolved {
			ips = append(ips, ip)
		}
	}
	for _, binding := range imported.Bindings.List() {
		ips = append(ips, binding.IP)
	}
	for _, l := range imported.partial.listPending() {
		if l.key.isIP() {
			ips = append(ips, l.key.ip)
		}
	}
	slices.SortFunc(ips, func(left, right fabric.IP) int { return bytes.Compare(left[:], right[:]) })
	return slices.Compact(ips)
}

// receiveHostingRacks makes the import partial, unless its fill has overtaken the request.
func (f *Feed) receiveHostingRacks(now fabric.Instant, message *wire.HostingRacks) {
	c, imported := f.client, f.client.host.FindImport(message.VNI)
	if imported == nil || c.config.Policy.Threshold == 0 || imported.partial == nil && (message.IsVacated || imported.isComplete && !c.config.Policy.IsOnDemand) {
		if imported != nil && !message.IsVacated {
			f.repeatPull(message.VNI)
		}
		return
	}
	if imported.partial == nil {
		c.makePartial(now, imported)
	}
	imported.partial.hosting.applyList(f.bit, message, f.readiness.IsComplete)
	if !message.IsVacated && imported.isComplete && f.pulls[message.VNI].scope != selectedScope {
		// The answer lacks the keys that were resolved after the request.
		f.repeatPull(message.VNI)
	}
}

func (c *Client) makePartial(now fabric.Instant, imported *Import) {
	imported.partial = &partialTable{
		absent: map[fabric.MAC]struct{}{}, removed: map[fabric.MAC]fabric.Timestamp{},
		ips: map[fabric.IP]bool{}, pending: map[lookupKey]*lookup{}, hasInherited: imported.isComplete,
	}
	c.lookups.imports = append(c.lookups.imports, imported)
	if !imported.isComplete {
		imported.staging.equal = 0
		return
	}
	c.lookups.inherited = append(c.lookups.inherited, imported)
	imported.watchIPs()
	c.config.Partial.InstallPartialTable(now, imported, 0)
}

func (partial *partialTable) watchIP(ip fabric.IPv4) {
	if _, isWatched := partial.ips[ip.ToIP()]; !isWatched && ip != 0 {
		partial.ips[ip.ToIP()] = false
	}
}

// dropInherited reduces a table that has been whole to the records of this switch's racks. As for Leave, every reflector must have
// the others, and they remain as a copy, so that no later lookup is answered with an older one.
func (c *Client) dropInherited(now fabric.Instant, imported *Import) {
	isUnproven := func(f *Feed) bool {
		_, isPulling := f.pulls[imported.VNI()]
		return !f.isUsable() || isPulling || imported.confirmed&f.bit == 0
	}
	if imported.staging != nil || slices.ContainsFunc(c.feeds, isUnproven) || c.keepInherited(imported) {
		return
	}
	partial, liveCount, inherited := imported.partial, imported.CountLive(), table.NewSegment(imported.VNI())
	imported.DeleteFunc(func(record *fabric.Address, _ bool) bool {
		change := c.pending.find(record.Key)
		isDropped := !c.config.Racks.Contains(record.Rack) && (change == nil || change.pendingFeeds == 0)
		if isDropped {
			inherited.Merge(record)
		}
		return isDropped
	})
	partial.hasInherited, partial.ips = false, map[fabric.IP]bool{}
	clear(partial.absent)
	imported.watchIPs()
	imported.DeleteBindingsFunc(func(binding *fabric.Binding) bool {
		isDropped := !imported.IsResolved(binding.MAC) && !partial.isKept(binding.IP)
		if isDropped {
			inherited.MergeBinding(binding)
		}
		return isDropped
	})
	c.left.add(imported, inherited)
	for _, binding := range imported.Bindings.List() {
		c.LookUpAddress(imported, binding.MAC)
	}
	c.config.Partial.InstallPartialTable(now, imported, liveCount-imported.CountLive())
	// The reflectors' filters still have the dropped keys.
	c.repairPartialImport(imported)
}

// isKept reports whether the table keeps the records that have ip.
func (partial *partialTable) isKept(ip fabric.IP) bool {
	_, isKept := partial.ips[ip]
	return isKept
}

// endPartial follows a fill or a leave.
func (c *Client) endPartial(imported *Import) {
	if imported.partial != nil {
		imported.partial = nil
		c.lookups.imports = slices.DeleteFunc(c.lookups.imports, func(other *Import) bool { return other == imported })
	}
}

// commitPartialJoin puts an empty table into effect. The staged addresses are pending lookups already.
func (c *Client) commitPartialJoin(now fabric.Instant, imported *Import, st *staging) {
	imported.Bindings = st.table.Bindings
	c.config.Partial.InstallPartialTable(now, imported, 0)
	for _, l := range imported.partial.listPending() {
		c.lookups.enqueue(l)
	}
	c.lookups.isFillDue = true
}

// startFills waits for the switch's first table, so that no fill delays the other joins of its start.
func (c *Client) startFills() {
	if !c.lookups.isFillDue || !c.hasBeenComplete || c.config.Policy.IsOnDemand {
		return
	}
	c.lookups.isFillDue = false
	for _, imported := range c.lookups.imports {
		if imported.staging == nil {
			c.startStaging(imported)
		}
	}
}

// commitFill replaces the partial table by the staged one, after it has merged each into the other. Nearly all
// of its records are equal in both, and need no merge.
func (c *Client) commitFill(now fabric.Instant, imported *Import, st *staging) {
	for _, l := range imported.partial.pending {
		if l.hasRecord() {
			if _, isApplied := st.table.Merge(&l.record); isApplied {
				st.equal = 0
			}
		}
	}
	var ips []fabric.IP
	if st.table.Bindings != nil {
		ips = imported.listIPs()
	}
	differing := imported.ListDiffering(&st.table)
	for _, record := range st.table.AppendRecords(nil, imported.partial.listMACs(differing)) {
		c.host.MergeAddress(now, imported, &record, true)
	}
	for _, ip := range ips {
		if binding, isBound := st.table.Bindings.Get(ip); isBound {
			c.host.MergeBinding(now, imported, &binding, true)
		}
	}
	c.replaceHiddenAddresses(now, imported)
	digest, resolved := st.table.GetRootDigest(), imported.Segment
	for _, record := range resolved.AppendRecords(nil, differing) {
		st.table.Merge(&record)
	}
	mergeBindings(&st.table, &resolved)
	if st.table.GetRootDigest() != digest {
		st.equal = 0
	}
	// The history of the resolved keys says nothing about the others.
	imported.Segment, imported.history, imported.unswept = st.table, st.history, 0
	c.revokeConfirmations(imported, ^st.equal)
	c.setConfirmed(imported, st.equal, true)
	racks := imported.AppendHostingRacks(nil)
	c.endPartial(imported)
	c.config.Partial.InstallFill(now, imported, &resolved, racks)
}

// RepairPartialImports follows a change of the racks that the reflector has been told.
func (f *Feed) RepairPartialImports() {
	for _, imported := range f.client.lookups.imports {
		f.repeatPull(imported.VNI())
	}
}

// keepResolved precedes the removal of record, whose key stays resolved.
func (imported *Import) keepResolved(record *fabric.Address) {
	if imported.partial != nil {
		delete(imported.partial.absent, record.MAC)
		imported.partial.removed[record.MAC] = record.GetClaimTime()
	}
}

// deniesRecord reports whether the table has had record and has it no longer. held is as in wire.Origin.
// A partial table has no history of a key from before its lookup, so only a record that it has removed is evidence.
func (imported *Import) deniesRecord(record unverifiedRecord, held fabric.Span) bool {
	if imported.partial == nil || record.compareWith(&imported.Segment) != relationAbsent {
		return imported.provesWithdrawal(&imported.Segment, record, held)
	}
	removedClaimAt := imported.partial.removed[record.getKey().MAC]
	return removedClaimAt != 0 && removedClaimAt >= record.getClaimTime()
}
