package replica

import (
	"maps"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/replication/recovery"
	"bilvane.example/evpn/internal/replication/table"
)

// Rank orders the feeds by how soon they answer a join. It affects only latency.
type Rank uint8

// The ranks, from the worst.
const (
	Lagging Rank = iota
	Standby
	Active
)

// Feed is one configured reflector of a switch.
type Feed struct {
	link
	// hasBacklog is the result of HasBacklog.
	hasBacklog bool
	client     *Client
	id         fabric.RouterID
	bit        feedMask
	// addedAt is the switch's start, or the later configuration of this reflector. It was no party to earlier leaves.
	addedAt fabric.Instant
	rank    Rank
	// isSilent and isSkipped are from the last recovery.Absence. wasSkipped is isSkipped when the switch first became complete.
	isSilent, isSkipped, wasSkipped bool
	// hasRestarted means that the reflector has recovered since the switch's start.
	hasRestarted bool
	// diverged has the reflectors that have served in another component than this one, which has not merged their tables since.
	diverged feedMask
	// deferredRepairs holds the tenant segments to compare once a starting switch has joined all.
	deferredRepairs []fabric.VNI
	feedSession
	lookups  feedLookups
	requests keyRequests
}

// feedSession is the part of a Feed that ends with its session.
type feedSession struct {
	readiness       wire.Readiness
	statedWatermark fabric.Timestamp
	// left holds the tenant segments to unsubscribe from, and markerIDs the markers to answer.
	left      []fabric.VNI
	markerIDs []uint64
	// flushed has this feed, and those whose reflector had been flushed at its last marker.
	flushed feedMask
	// needsRoutes follows a wire.Marker.NeedsRoutes, or an inquiry about a local rack, before the switch was complete.
	needsRoutes bool
	// hasVerifiedJoins follows the first marker that needs routes, at any time.
	hasVerifiedJoins bool
	// With awaitsRacks, the answers to markerIDs wait for the VMs that the racks had at routesRequestedAt.
	awaitsRacks       bool
	routesRequestedAt fabric.Instant
	// isServing and component are from the last SetComponent, if hasComponent.
	hasComponent, isServing bool
	component               []fabric.RouterID
	// isRedundant is the last value of SetRedundant.
	isRedundant bool
	// acceptsPartialAnswers means that the reflector has been told so.
	acceptsPartialAnswers bool
	// catchUpEnd is Client.joinSerial at the first HasCaughtUp since the last change of readiness, if hasCatchUpEnd.
	catchUpEnd    uint64
	hasCatchUpEnd bool
	// joinCount counts the answers to joins.
	joinCount int
	// unsent holds the imports that may have something that the reflector needs.
	unsent []*Import
}

// Remove forgets a feed without a session.
func (f *Feed) Remove() {
	c := f.client
	c.feeds, c.isReviewDue = slices.DeleteFunc(c.feeds, func(other *Feed) bool { return other == f }), true
	f.forgetLeftTables()
	for _, other := range c.feeds {
		other.diverged &^= f.bit
	}
	f.unconfirmAll()
	for imported := range c.host.ListImports() {
		imported.subscribed &^= f.bit
	}
	for _, imported := range c.lookups.imports {
		imported.partial.hosting.replace(f.bit, &wire.HostingRacks{Last: fabric.MaxRackID})
	}
}

// OpenSession sends the tenant segments that the cursor applies to, and the Introduction.
func (f *Feed) OpenSession(now fabric.Instant, transport Transport) {
	c := f.client
	var follow wire.Follow
	var verifiedAt fabric.Timestamp
	for imported := range c.host.ListImports() {
		if verifiedAt = max(verifiedAt, imported.verifiedAt); imported.subscribed&f.bit != 0 {
			follow.VNIs = append(follow.VNIs, imported.VNI())
		}
	}
	if table.SortKeys(follow.VNIs, 0); len(follow.VNIs) > 0 {
		transport.Send(&follow)
	}
	if c.config.Policy.Threshold != 0 {
		transport.Send(&c.config.Policy)
	}
	f.transport, f.statedWatermark = transport, c.watermark
	transport.Send(&wire.Introduction{
		Incarnation: c.getIncarnation(), Uptime: now.Sub(f.addedAt), Watermark: c.watermark, SwitchVerifiedAt: verifiedAt, Cursor: f.cursor,
	})
}

// CloseSession keeps the cursor, the unfinished reconciliations and the unanswered keys.
func (f *Feed) CloseSession() {
	c := f.client
	f.isSuspended = false
	c.discardStaged(f)
	f.closeSession()
	for _, imported := range f.unsent {
		imported.queued &^= f.bit
	}
	for _, imported := range c.staged {
		st := imported.staging
		if st.asked, st.answered, st.equal = st.asked&^f.bit, st.answered&^f.bit, st.equal&^f.bit; !imported.isComplete {
			imported.subscribed &^= f.bit
			f.deletePull(imported.VNI())
		}
	}
	f.requests.requeueSent()
	f.recordMissedKeys()
	for vni, p := range f.pulls {
		if p.next == joinRequest {
			p.next = repairRequest
			f.pulls[vni] = p
		}
	}
	f.feedSession, c.isReviewDue = feedSession{}, true
}

// SetSuspended records whether the session is silent.
func (f *Feed) SetSuspended(isSuspended bool) {
	if f.setSuspended(isSuspended); isSuspended {
		f.client.discardStaged(f)
	}
	f.client.isReviewDue = true
}

// SetAbsence records what the probes show of the reflector. evidence is zero while its session works, unless it is excluded.
func (f *Feed) SetAbsence(evidence recovery.Absence) {
	if evidence.IsSilent != f.isSilent || evidence.IsSkipped() != f.isSkipped {
		f.isSilent, f.isSkipped, f.client.isReviewDue = evidence.IsSilent, evidence.IsSkipped(), true
		if f.isSuspended {
			f.client.discardStaged(f)
		}
	}
}

// GetProgress returns what the working session has contributed to the switch's table.
func (f *Feed) GetProgress() recovery.Progress {
	switch {
	case f.IsSynchronized():
		return recovery.Delivered
	case !f.readiness.IsComplete && slices.ContainsFunc(f.client.feeds, (*Feed).isAnswering):
		return recovery.Unanswered
	}
	return recovery.Transferring
}

// IsSkipped reports whether the last evidence of SetAbsence skips the reflector.
func (f *Feed) IsSkipped() bool { return f.isSkipped }

// SetRank sets the preference for joins.
func (f *Feed) SetRank(rank Rank) {
	f.rank, f.client.isReviewDue = rank, f.client.isReviewDue || rank != f.rank
}

func (f *Feed) isAnswering() bool {
	return f.readiness.IsComplete && !f.isSuspended && !f.isProvisional()
}

// isProvisional reports whether the reflector is complete only for a switch that has started.
func (f *Feed) isProvisional() bool { return f.readiness.IsProvisional && !f.client.hasBeenComplete }

// IsComplete reports whether the reflector answers joins.
func (f *Feed) IsComplete() bool { return f.readiness.IsComplete }

// NeedsRoutes reports whether the reflector has asked for the VMs of the racks although the switch has no table.
func (f *Feed) NeedsRoutes() bool { return f.needsRoutes }

// HasAskedForRoutes is NeedsRoutes, also for a switch that has a table.
func (f *Feed) HasAskedForRoutes() bool { return f.hasVerifiedJoins || f.needsRoutes }

// IsSynchronized reports whether the reflector is complete, and every complete import has all of its records.
func (f *Feed) IsSynchronized() bool {
	return f.readiness.IsComplete && !f.hasMissedKeys() && len(f.pulls) <= f.client.CountFills() && !f.hasPullsBefore(f.client.joinSerial)
}

func (f *Feed) findSegment(vni fabric.VNI) *Table {
	if imported := f.client.host.FindImport(vni); imported != nil {
		return &imported.Table
	}
	return nil
}

func (f *Feed) resolveOffer(s *Table, isEqual bool) {
	f.recordReconciliation(f.client.host.FindImport(s.VNI()), isEqual)
}

func (f *Feed) hasHeld(*Table, wire.SegmentDigest) bool { return false }

// recordReconciliation follows the proof that imported has everything that the reflector has.
func (f *Feed) recordReconciliation(imported *Import, isEqual bool) {
	f.setConfirmed(imported, isEqual)
	if _, isPulling := f.pulls[imported.VNI()]; !isPulling && !f.client.isBehind(imported) {
		imported.history = f.client.joins.get(imported.history, f.history)
	}
}

// HandleMessage applies message, and reports whether it belongs to replication.
func (f *Feed) HandleMessage(now fabric.Instant, message wire.Message) (isHandled bool, err error) {
	switch message := message.(type) {
	case *wire.Introduction:
		return true, f.receiveIntroduction(message)
	case *wire.Addresses, *wire.Bindings, *wire.Subscribe, *wire.Offer, *wire.SegmentsComplete, *wire.Progress, *wire.Marker, *wire.Readiness,
		*wire.Gaps, *wire.UnverifiedRecords, *wire.Denial, *wire.HostingRacks, *wire.LookupComplete:
		if !f.isIntroduced {
			return true, ErrNotIntroduced
		}
		return true, f.receiveMessage(now, message)
	}
	return false, nil
}

func (f *Feed) receiveMessage(now fabric.Instant, message wire.Message) error {
	switch message := message.(type) {
	case *wire.Addresses:
		if message.IsBulk {
			f.receiveCopy(now, message.Records)
		} else {
			f.receiveChanges(now, message.Records)
		}
	case *wire.Bindings:
		f.receiveBindings(now, message.Records, message.IsBulk)
	case *wire.HostingRacks:
		f.receiveHostingRacks(now, message)
	case *wire.LookupComplete:
		f.lookups.completeLookups(&message.Keys)
	case *wire.Subscribe:
		return f.addTransfers(message.Subscriptions)
	case *wire.Offer:
		f.receiveOffer(now, message)
	case *wire.SegmentsComplete:
		for _, answered := range message.Segments {
			f.completeSegment(answered)
		}
	case *wire.Progress:
		f.receiveProgress(message)
	case *wire.Gaps:
		f.statedGaps = message.Gaps
	case *wire.UnverifiedRecords:
		f.answerInquiry(now, message)
	case *wire.Denial:
		f.client.receiveDenial(now, message)
	case *wire.Marker:
		return f.receiveMarker(now, message)
	case *wire.Readiness:
		f.receiveReadiness(message)
	}
	return nil
}

func (f *Feed) receiveMarker(now fabric.Instant, marker *wire.Marker) error {
	f.requestRoutes(now, marker.NeedsRoutes)
	f.flushed = f.bit
	for _, other := range f.client.feeds {
		if other.isIntroduced && !other.isSuspended && slices.Contains(marker.Asked, other.id) {
			f.flushed |= other.bit
		}
	}
	if f.markerIDs = append(f.markerIDs, marker.ID); len(f.markerIDs) > maxOutstandingCount {
		return ErrOutstanding
	}
	return nil
}

func (f *Feed) receiveReadiness(received *wire.Readiness) {
	previous := f.readiness
	f.readiness, f.readiness.Unreached = *received, slices.Clone(received.Unreached)
	if c := f.client; !c.hasBeenComplete {
		c.provisional.highestStartVNI = max(c.provisional.highestStartVNI, received.HighestVNI)
	}
	if received.CopyEpoch != previous.CopyEpoch && received.CopyEpoch != 0 {
		f.restartCopies()
	}
	if received.IsComplete && !previous.IsComplete {
		f.renewHostingRacks()
	}
	isSame := received.IsComplete == previous.IsComplete && received.IsProvisional == previous.IsProvisional && received.IsOverdue == previous.IsOverdue
	if isSame && slices.Equal(received.Unreached, previous.Unreached) {
		return
	}
	f.hasCatchUpEnd = false
	f.repeatJoins()
}

// repeatJoins follows a change of what the reflector's answers cover. Each covers only the sources that it had when it began.
func (f *Feed) repeatJoins() {
	c := f.client
	for _, imported := range c.staged {
		st := imported.staging
		if st.answered&f.bit != 0 {
			st.asked, st.answered, st.equal = st.asked&^f.bit, st.answered&^f.bit, st.equal&^f.bit
		} else if st.asked&st.contributors&f.bit != 0 && f.pulls[imported.VNI()].sent == joinRequest {
			f.repeatPull(imported.VNI())
		}
	}
	c.repeatLookups(f.bit, false)
}

func (f *Feed) receiveIntroduction(introduction *wire.Introduction) error {
	if f.isIntroduced {
		return ErrNotIntroduced
	}
	if isKnown := f.incarnation != 0; f.introduce(introduction) {
		f.hasRestarted, f.diverged = isKnown, 0
		f.forgetLeftTables()
		// An offer of the previous incarnation must not confirm a table, so only an answer ends these pulls.
		for _, vni := range slices.Sorted(maps.Keys(f.pulls)) {
			f.addRequest(vni, repairRequest)
		}
		f.unconfirmAll()
	}
	f.client.isReviewDue = true
	f.client.mergeWatermark(introduction.Watermark)
	return nil
}

func (f *Feed) receiveProgress(progress *wire.Progress) {
	c, hasRisen := f.client, progress.VerifiedAt > f.verifiedAt
	if f.recordProgress(progress); hasRisen {
		// The stream has carried the tombstones that its previous watermark had not collected.
		for imported := range c.host.ListImports() {
			if imported.partial != nil && f.hasMissedKeys() {
				continue
			}
			if _, isPulling := f.pulls[imported.VNI()]; imported.subscribed&f.bit != 0 && imported.isComplete && !isPulling && imported.verifiedAt >= max(c.watermark, f.watermark) {
				imported.history = f.client.joins.get(imported.history, f.history)
			} else if st := imported.staging; st != nil && imported.isComplete && st.answered&imported.subscribed&f.bit != 0 && st.verifiedAt > max(c.watermark, f.watermark) {
				// The stream keeps the copy current, so the watermark does not pass it while its sweep waits.
				st.history = f.client.joins.get(st.history, f.history)
			}
		}
	}
	c.mergeWatermark(progress.Watermark)
}

func (f *Feed) receiveOffer(now fabric.Instant, offer *wire.Offer) {
	for _, offered := range offer.Segments {
		switch imported := f.client.findImport(now, offered.VNI, fabric.NoRack); {
		case imported == nil:
		case !imported.isComplete:
			imported.staging.equal &^= f.bit
			if p := f.pulls[offered.VNI]; p.sent != noRequest {
				p.offer, p.hasOffer = offered, true
				f.pulls[offered.VNI] = p
			}
		default:
			f.setConfirmed(imported, offered.Digest == imported.GetRootDigest())
			f.addOffer(&imported.Table, offered)
			if imported.partial != nil && f.pulls[offered.VNI].isJoin() && f.client.CountFills() > 0 {
				f.lookups.repeatKeys(imported)
			}
		}
	}
}

func (f *Feed) completeSegment(answered wire.SegmentDigest) {
	imported, hadOffer := f.client.host.FindImport(answered.VNI), f.pulls[answered.VNI].hasOffer
	kind := f.completePull(answered.VNI)
	if imported == nil || kind == noRequest {
		return
	}
	imported.subscribed |= f.bit
	if st := imported.staging; st != nil && kind == joinRequest && st.asked&f.bit != 0 {
		st.answered, st.history, f.client.changed = st.answered|f.bit, f.client.joins.get(st.history, f.history), append(f.client.changed, imported)
		f.joinCount++
		if st.proven &^= f.bit; !f.readiness.IsComplete && !f.readiness.IsProvisional {
			st.proven |= f.bit
		}
		if answered.Digest == st.table.GetRootDigest() {
			st.equal |= f.bit
		}
	}
	if imported.isComplete {
		f.recordReconciliation(imported, answered.Digest == imported.GetRootDigest())
	} else if hadOffer && f.pulls[answered.VNI].next == noRequest {
		// The commit requests it again, unless the tables are equal.
		f.deletePull(answered.VNI)
	}
}

// findImport returns the import of vni, or nil. It joins a tenant segment that has a location in one of this switch's racks.
func (c *Client) findImport(now fabric.Instant, vni fabric.VNI, location fabric.RackID) *Import {
	imported := c.host.FindImport(vni)
	if imported == nil && (c.config.ImportsAll || c.config.Racks.Contains(location)) {
		return c.host.JoinSegment(now, vni)
	}
	return imported
}

func (f *Feed) receiveChanges(now fabric.Instant, records []fabric.Address) {
	c := f.client
	// A complete import that is behind stages the repeats too.
	records = c.pending.settleRepeats(f.bit, records, len(c.staged) > c.joiningCount)
	for index := range records {
		if index%table.PrefetchBatchSize == 0 {
			f.prefetchRecords(records[index:min(len(records), index+table.PrefetchBatchSize)])
		}
		record := &records[index]
		imported := c.findImport(now, record.VNI, record.Location())
		if imported == nil {
			continue
		}
		if imported.partial != nil {
			if isUnresolved := f.lookups.receivePartialChange(imported, records[index:index+1]); isUnresolved {
				continue
			}
		} else if imported.staging != nil {
			f.stageAddresses(imported.staging, records[index:index+1])
		}
		if imported.isComplete && f.mergeAddress(now, imported, record, false) {
			c.changeRate.Add(now, 1)
			c.addPending(imported, record, imported.subscribed&^f.bit)
			c.limitImport(now, imported)
		} else if !c.isBehind(imported) {
			f.recordLoser(&imported.Segment, record)
		}
	}
}

// receiveCopy merges a part of an answer. The records of each tenant segment are in hash order, and need no prefetching.
func (f *Feed) receiveCopy(now fabric.Instant, records []fabric.Address) {
	for c := f.client; len(records) > 0; {
		imported, count := c.findImport(now, records[0].VNI, records[0].Location()), 1
		if imported != nil {
			count = imported.getReceivingTable().Reserve(records)
			if imported.staging != nil && (!imported.IsPartial() || imported.staging.asked&f.bit != 0) {
				f.stageAddresses(imported.staging, records[:count])
			}
			merged := records[:count]
			if imported.partial != nil {
				merged = f.lookups.receivePartialCopy(imported, merged)
			}
			if imported.isComplete && f.mergeCopy(now, imported, merged) {
				c.limitImport(now, imported)
			}
		}
		records = records[count:]
	}
}

func (f *Feed) mergeCopy(now fabric.Instant, imported *Import, records []fabric.Address) (hasChanged bool) {
	c, isUntracked := f.client, false
	for index := range records {
		switch record := &records[index]; {
		case !f.mergeAddress(now, imported, record, true):
			if !c.isBehind(imported) {
				f.recordLoser(&imported.Segment, record)
			}
		case imported.partial != nil && imported.confirmed&^f.bit != 0 && imported.confirmed&^imported.subscribed == 0 &&
			c.pending.count < c.config.Parameters.MaxPendingCount/2:
			// Most such records are in flight from the other feeds. Without a confirmation the whole partial table would be copied.
			c.addPending(imported, record, imported.subscribed&^f.bit)
			hasChanged = true
		default:
			hasChanged, isUntracked = true, true
		}
	}
	if isUntracked {
		c.revokeConfirmations(imported, ^f.bit)
	}
	return hasChanged
}

// mergeAddress reports whether record has changed the complete table of imported.
func (f *Feed) mergeAddress(now fabric.Instant, imported *Import, record *fabric.Address, isBulk bool) bool {
	isApplied := f.admitAddress(&imported.Segment, record, f.client.watermark) && f.client.host.MergeAddress(now, imported, record, isBulk)
	if isApplied && !record.IsWithdrawn() {
		f.client.recordClaim(now, imported, record.GetClaimTime())
	}
	return isApplied
}

func (f *Feed) stageAddresses(st *staging, records []fabric.Address) {
	for index := range records {
		if record := &records[index]; f.admitAddress(&st.table, record, f.client.watermark) {
			if _, isApplied := st.table.Merge(record); isApplied {
				st.recordContribution(f)
			}
		}
	}
}

func (imported *Import) getReceivingTable() *table.Segment {
	if imported.staging != nil {
		return &imported.staging.table
	}
	return &imported.Segment
}

// prefetchRecords overlaps the cache misses of records.
func (f *Feed) prefetchRecords(records []fabric.Address) {
	var imports [table.PrefetchBatchSize]*Import
	f.client.host.PrefetchImports(records)
	f.client.pending.prefetchTail(len(records))
	for index := range records {
		imports[index] = f.client.host.FindImport(records[index].VNI)
	}
	var prefetcher table.Prefetcher
	for index, imported := range imports[:len(records)] {
		if imported != nil {
			prefetcher.Add(&imported.Segment, records[index].MAC)
		}
	}
	prefetcher.Flush()
}

func (f *Feed) receiveBindings(now fabric.Instant, records []fabric.Binding, isBulk bool) {
	c := f.client
	for index := range records {
		record := &records[index]
		imported := c.findImport(now, record.VNI, fabric.NoRack)
		if imported == nil {
			continue
		}
		isSelected := imported.partial == nil || f.lookups.selectBinding(imported, record, isBulk)
		if !isSelected && c.config.Policy.IsOnDemand {
			continue
		}
		if st := imported.staging; st != nil && f.admitBinding(&st.table, record, c.watermark) {
			if _, isApplied := st.table.MergeBinding(record); isApplied {
				st.recordContribution(f)
			}
		}
		if isSelected && imported.isComplete && f.admitBinding(&imported.Segment, record, c.watermark) && c.host.MergeBinding(now, imported, record, isBulk) {
			if c.revokeConfirmations(imported, ^f.bit); !record.IsWithdrawn() {
				c.recordClaim(now, imported, fabric.Timestamp(record.Sequence))
			}
		}
	}
}
