package replica

import (
	"cmp"
	"math"
	"slices"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/table"
)

// sweepDelay lets the switches of a rack advertise the VMs again that the reflectors have lost, rather than withdrawn.
const sweepDelay = 1500 * time.Millisecond

// The answer to a marker waits verificationTime for the answers to probes, and announcementTime for what
// the racks announce by themselves on a new link.
const verificationTime, announcementTime = sweepDelay / 2, sweepDelay / 4

// staging collects a whole copy of a tenant segment: for a join, or for a table that is behind the floor. A
// single record may be older than one that the switch has held before, so none takes effect until the answers
// cover every reflector.
type staging struct {
	table table.Segment
	// contributors has the feeds whose records are in table.
	asked, answered, contributors feedMask
	// proven has the feeds whose last answer followed a scoped round, which covers every reflector.
	proven feedMask
	// urgent has the feeds that were asked since PrioritizeJoin.
	urgent feedMask
	// equal has the feeds whose answer described this very table, and whose stream has offered nothing since.
	equal      feedMask
	verifiedAt fabric.Timestamp
	// contributedAt is the lowest VerifiedAt of a feed at any of its records. A later tombstone may not be sent.
	contributedAt fabric.Timestamp
	// sweepAt is when the old records that the answers lack are deleted, or zero before they cover every reflector.
	sweepAt fabric.Instant
	// priorSweepAt is that of the staging which the end of a lost history has replaced, or zero. The reflectors have waited for the racks meanwhile.
	priorSweepAt fabric.Instant
	// rackAwaitedUntil has the racks for which mayBeOnlyCopy has kept a record.
	rackAwaitedUntil map[fabric.RackID]fabric.Instant
	// isVerified means that the switch has begun to advertise its racks' old records again.
	isVerified bool
}

func (c *Client) startStaging(imported *Import) {
	imported.staging = &staging{table: table.NewSegment(imported.VNI())}
	imported.stagedIndex, c.staged, c.changed = int32(len(c.staged)), append(c.staged, imported), append(c.changed, imported)
}

// GetStaged returns what the feeds have sent of mac during a join. It may be older than the complete table's record.
func (imported *Import) GetStaged(mac fabric.MAC) (record fabric.Address, isKnown bool) {
	return imported.getReceivingTable().Get(mac)
}

// discardStaged follows the loss of f. Its reflector may restart, and recover from this switch without the
// records that only a staged table has.
func (c *Client) discardStaged(f *Feed) {
	for _, imported := range c.staged {
		if imported.staging.contributors&f.bit != 0 {
			c.restartStaging(imported)
		}
	}
}

func (c *Client) restartStaging(imported *Import) {
	imported.staging, c.isReviewDue = &staging{table: table.NewSegment(imported.VNI())}, true
	for _, f := range c.feeds {
		if f.pulls[imported.VNI()].sent == joinRequest {
			f.repeatPull(imported.VNI())
		}
	}
}

// hasOldContribution reports whether a staged record may have a tombstone below the floor. A feed sends the later
// tombstones only once the tenant segment is subscribed.
func (c *Client) hasOldContribution(imported *Import) bool {
	st := imported.staging
	return slices.ContainsFunc(c.feeds, func(f *Feed) bool {
		return st.contributors&f.bit != 0 && (f.verifiedAt < c.floor || imported.subscribed&f.bit == 0 && st.contributedAt < c.floor)
	})
}

// recordContribution follows the merge of a record of f.
func (st *staging) recordContribution(f *Feed) {
	if st.contributors == 0 || f.verifiedAt < st.contributedAt {
		st.contributedAt = f.verifiedAt
	}
	st.equal, st.contributors = st.equal&f.bit, st.contributors|f.bit
}

// SetCutOff records whether the switch exchanges packets with no reflector, which can precede the suspension of
// its sessions. No route can restore a lacking record meanwhile, so sweepDelay starts again afterwards.
func (c *Client) SetCutOff(isCutOff bool) {
	if isCutOff != c.isCutOff && len(c.staged) > c.joiningCount {
		c.isReviewDue = true
	}
	c.isCutOff = isCutOff
}

// Advance asks for the copies that are due, and commits those that are complete.
func (c *Client) Advance(now fabric.Instant) {
	if now >= c.verification.endAt {
		c.verification = verification{}
	}
	for _, f := range c.feeds {
		f.requestHidden(c.floor, func(vni fabric.VNI) { c.collectSegment(vni, c.floor) })
	}
	if window := c.config.Parameters.JoinWindow; len(c.unasked) > 0 && c.findFeedBelowWindow(2) != nil {
		count := min(len(c.unasked), window*len(c.feeds))
		if c.changed, c.unasked = append(c.changed, c.unasked[:count]...), c.unasked[count:]; len(c.unasked) == 0 {
			c.unasked = nil
		}
	}
	reviewed := c.changed
	if c.isReviewDue || c.sweepAt != 0 && now >= c.sweepAt {
		reviewed, c.isReviewDue, c.unasked, c.sweepAt = slices.Clone(c.staged), false, nil, 0
	}
	if c.changed = nil; len(reviewed) == 0 {
		return
	}
	choice := c.rankFeeds()
	if choice.isStarting && len(reviewed) > c.config.Parameters.JoinWindow {
		// Neighboring VNIs may have similar sizes, and would make one window most of the table.
		slices.SortFunc(reviewed, func(left, right *Import) int { return cmp.Compare(left.VNI()*0x9e3779b1, right.VNI()*0x9e3779b1) })
	}
	for _, imported := range reviewed {
		st := imported.staging
		if st == nil {
			continue
		}
		if st.answered&st.proven == 0 && !c.isCovered(st.answered) || imported.isComplete && (c.isCutOff || st.answered&^choice.answering != 0) {
			st.sweepAt = 0
		} else if !imported.isComplete || c.isSweepDue(now, imported) && !c.mayRestoreLacking(imported) && !c.postponeSweep(now, imported) {
			c.commitStaging(now, imported)
			continue
		}
		c.requestCopies(imported, choice)
	}
}

// feedChoice holds the feeds that answer joins, and those of them that do not lag.
type feedChoice struct {
	answering, prompt feedMask
	preferred         *Feed
	isStarting        bool
}

func (c *Client) rankFeeds() (choice feedChoice) {
	for _, f := range c.feeds {
		if !f.isAnswering() {
			continue
		}
		if choice.answering |= f.bit; f.rank != Lagging {
			choice.prompt |= f.bit
		}
		if choice.preferred == nil || f.rank > choice.preferred.rank {
			choice.preferred = f
		}
	}
	choice.isStarting = !c.hasBeenComplete && choice.prompt != 0
	return choice
}

// requestCopies asks one feed for a staged import, and then each that covers a reflector which those asked do not.
func (c *Client) requestCopies(imported *Import, choice feedChoice) {
	st := imported.staging
	if choice.preferred == nil {
		if !imported.isComplete && c.hasBeenComplete {
			c.askRecoveringFeed(imported)
		}
		return
	}
	if imported.isUrgent {
		c.requestUrgentCopy(imported, choice)
	}
	if choice.isStarting && st.asked == 0 {
		f := c.findFeedBelowWindow(1)
		if f == nil {
			c.unasked = append(c.unasked, imported)
			return
		}
		c.askFeeds(imported, f.bit)
	}
	if st.asked&choice.answering == 0 || st.asked&choice.prompt == 0 && choice.prompt != 0 {
		c.askFeeds(imported, choice.preferred.bit)
	}
	uncovered := c.findUncovered(st.asked & choice.answering)
	for _, f := range c.feeds {
		if uncovered == 0 || choice.answering&f.bit == 0 {
			continue
		}
		if remaining := c.findUncovered(st.asked&choice.answering | f.bit); remaining != uncovered {
			c.askFeeds(imported, f.bit)
			uncovered = remaining
		}
	}
	c.askForPartialAnswers(imported, uncovered)
}

// askRecoveringFeed makes the best feed start a scoped round, unless one that is as good has been asked.
func (c *Client) askRecoveringFeed(imported *Import) {
	var best *Feed
	for _, f := range c.feeds {
		if f.isIntroduced && !f.isSuspended && (best == nil || f.rank > best.rank || f.rank == best.rank && imported.staging.asked&f.bit != 0) {
			best = f
		}
	}
	if best != nil {
		c.askFeeds(imported, best.bit)
	}
}

func (c *Client) askFeeds(imported *Import, mask feedMask) {
	for _, f := range c.feeds {
		if st := imported.staging; mask&^st.asked&f.bit != 0 {
			st.asked |= f.bit
			f.addRequest(imported.VNI(), joinRequest)
		}
	}
}

func (c *Client) commitStaging(now fabric.Instant, imported *Import) {
	st, isJoin, last := imported.staging, !imported.isComplete, c.staged[len(c.staged)-1]
	last.stagedIndex, c.staged[imported.stagedIndex] = imported.stagedIndex, last
	c.staged = slices.Delete(c.staged, len(c.staged)-1, len(c.staged))
	imported.staging, imported.verifiedAt, imported.isComplete, imported.isUrgent = nil, st.verifiedAt, true, false
	if isJoin {
		imported.Segment, imported.confirmed = st.table, st.equal
		c.joiningCount, c.firstJoinedAt = c.joiningCount-1, cmp.Or(c.firstJoinedAt, now)
		c.left.deleteFunc(func(kept *leftTable) bool { return kept.VNI() == imported.VNI() })
		c.host.InstallTable(now, imported)
	} else {
		st.equal, imported.unswept = 0, 0
		c.sweep(now, imported, &st.table)
	}
	for _, f := range c.feeds {
		if p := f.pulls[imported.VNI()]; p.next == joinRequest {
			p.next = repairRequest
			f.pulls[imported.VNI()] = p
		} else if st.equal&f.bit == 0 && p.sent == noRequest || st.answered&f.bit == 0 && imported.subscribed&f.bit != 0 {
			c.requestRepair(f, imported.VNI())
		}
	}
	if c.releaseRepairs(); c.isBehind(imported) {
		c.startStaging(imported)
	}
}

// listLacking returns the old records of imported that its staged copy lacks, and the tombstones below the floor that hide a record of that copy.
func (c *Client) listLacking(imported *Import, staged *table.Segment) []fabric.Address {
	var everything table.Difference
	records, _ := everything.AppendNext(&imported.Segment, nil, math.MaxInt)
	return slices.DeleteFunc(records, func(record fabric.Address) bool { return !c.isLacking(staged, &record) })
}

func (c *Client) isLacking(staged *table.Segment, record *fabric.Address) bool {
	current, isKnown := staged.Get(record.MAC)
	if record.IsWithdrawn() {
		return current.Location() != fabric.NoRack && record.Supersedes(&current) && record.IsCollectable(c.floor)
	}
	return (!isKnown || record.Supersedes(&current)) && isOldAddress(record, c.floor)
}

// verifyWithheld follows a marker of a reflector that recovers. It may have lost the records that this switch
// withholds, so those of the switch's racks are advertised again before the marker is answered.
func (c *Client) verifyWithheld(now fabric.Instant) {
	for _, imported := range c.staged {
		if st := imported.staging; imported.isComplete && !st.isVerified {
			st.isVerified = true
			for _, record := range imported.AppendAtRacks(nil, c.config.Racks) {
				if isOldAddress(&record, c.floor) {
					c.host.VerifyAddress(now, imported, &record)
					c.verification.waitUntil(now.Add(verificationTime))
				}
			}
		}
	}
}

func (c *Client) isSweepDue(now fabric.Instant, imported *Import) bool {
	st := imported.staging
	if st.sweepAt == 0 {
		st.sweepAt = now
		for _, record := range c.listLacking(imported, &st.table) {
			if st.sweepAt = cmp.Or(st.priorSweepAt, now.Add(sweepDelay)); c.config.Racks.Contains(record.Rack) {
				c.host.VerifyAddress(now, imported, &record)
			}
		}
	}
	if now < st.sweepAt && c.isAbsenceProof(imported) {
		st.sweepAt = now
	}
	if now < st.sweepAt {
		c.sweepAt = min(cmp.Or(c.sweepAt, st.sweepAt), st.sweepAt)
	}
	return now >= st.sweepAt
}

// isAbsenceProof reports whether only a tombstone can have removed a record that the answers lack: the reflectors
// that have sent the records still have the same tables, and one of the answers is from a verified one.
func (c *Client) isAbsenceProof(imported *Import) bool {
	isUncertain := func(f *Feed) bool { return !f.isAnswering() || f.historyLostAt != 0 }
	return imported.staging.verifiedAt > c.floor && !imported.hasLostSource && !slices.ContainsFunc(c.feeds, isUncertain)
}

// mayRestoreLacking reports whether a node that no answer has reached may restore an old record that the answers lack.
// A reflector that is verified only up to the floor may have discarded it.
func (c *Client) mayRestoreLacking(imported *Import) bool {
	st := imported.staging
	hasReachedAll := func(f *Feed) bool {
		return st.answered&f.bit != 0 && len(f.readiness.Unreached) == 0 && f.historyLostAt == 0
	}
	return st.verifiedAt <= c.floor && !slices.ContainsFunc(c.feeds, hasReachedAll) && len(c.listLacking(imported, &st.table)) > 0
}

// postponeSweep reports whether the answers lack a record that the reflectors may have lost, and then sweeps only the
// others, and schedules another check. That is one of which they have an earlier claim, or one from before they started a new history.
func (c *Client) postponeSweep(now fabric.Instant, imported *Import) bool {
	st := imported.staging
	var historyLostAt fabric.Timestamp
	for _, f := range c.feeds {
		// A disk that was verified only before that time has outlasted an outage, and lacks no old record.
		if f.verifiedAt >= f.historyLostAt {
			historyLostAt = max(historyLostAt, f.historyLostAt)
		}
	}
	if c.firstJoinedAt != 0 && c.host.ReadClock(c.firstJoinedAt) > historyLostAt {
		// The reflectors have had each record of this switch since that loss.
		historyLostAt = 0
	}
	mayBeLost := func(record fabric.Address) bool {
		current, isKnown := st.table.Get(record.MAC)
		return isLaterClaim(&record, &current) && record.Location() != current.Location() ||
			!isKnown && (record.GetClaimTime() < historyLostAt || c.mayBeOnlyCopy(now, imported, &record))
	}
	lacking := c.listLacking(imported, &st.table)
	if !slices.ContainsFunc(lacking, mayBeLost) {
		return false
	}
	c.sweepAddresses(now, imported, &st.table, slices.DeleteFunc(lacking, mayBeLost))
	c.sweepAt = min(cmp.Or(c.sweepAt, fabric.Never), now.Add(announcementTime))
	return true
}

// sweep deletes the old records that current lacks. The import has merged its others on their arrival.
func (c *Client) sweep(now fabric.Instant, imported *Import, current *table.Segment) {
	lacking := c.listLacking(imported, current)
	imported.DeleteBindingsFunc(func(record *fabric.Binding) bool {
		staged, isKnown := current.Bindings.Get(record.IP)
		return (!isKnown || record.Supersedes(&staged)) && isOldBinding(record, c.floor)
	})
	for _, record := range current.Bindings.List() {
		c.host.MergeBinding(now, imported, &record)
	}
	c.sweepAddresses(now, imported, current, lacking)
}

// sweepAddresses replaces records by those that current has of their addresses, if any.
func (c *Client) sweepAddresses(now fabric.Instant, imported *Import, current *table.Segment, records []fabric.Address) {
	isSwept := make(map[fabric.MAC]bool, len(records))
	for index := range records {
		isSwept[records[index].MAC] = true
	}
	imported.DeleteFunc(func(record *fabric.Address, _ bool) bool { return isSwept[record.MAC] })
	for index := range records {
		removed := &records[index]
		older, isKnown := current.Get(removed.MAC)
		if older.Location() == removed.Location() && older.IP == removed.IP {
			// Only the numbers differ. A reflector that has lost the record counts its mobility from zero.
			imported.Merge(&older)
			continue
		}
		if c.host.RecordDeletion(now, imported, removed); isKnown {
			c.host.MergeAddress(now, imported, &older, true)
		}
	}
}
