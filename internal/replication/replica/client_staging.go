package replica

import (
	"math"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/replication/table"
)

// staging collects a whole copy of a tenant segment: for a join, or for a table that is behind the watermark. A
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
	equal feedMask
	history
	// contributedAt is the lowest VerifiedAt of a feed at any of its records. A later tombstone may not be sent.
	contributedAt fabric.Timestamp
	// reportedAt is when the old records that the answers lack were sent as unverified records, or zero.
	reportedAt fabric.Instant
	// isTracked means that table.TrackRacks has been called.
	isTracked bool
}

// resetStaging gives imported an empty copy. That of a fill indexes the switch's racks as it grows, so that its commit scans no large table.
func (c *Client) resetStaging(imported *Import) {
	imported.staging = &staging{table: table.NewSegment(imported.VNI()), isTracked: c.isFilling(imported)}
	if imported.staging.isTracked {
		imported.staging.table.TrackRacks(c.config.Racks)
	}
}

// TrackRacks is table.Segment.TrackRacks for the table and for its fill. racks is ClientConfig.Racks.
func (imported *Import) TrackRacks(racks *table.RackSet) {
	if imported.Segment.TrackRacks(racks); imported.staging != nil && imported.staging.isTracked {
		imported.staging.table.TrackRacks(racks)
	}
}

func (c *Client) startStaging(imported *Import) {
	c.resetStaging(imported)
	imported.stagedIndex, c.staged, c.changed = int32(len(c.staged)), append(c.staged, imported), append(c.changed, imported)
}

// GetStaged returns what the feeds have sent of mac during a join. It may be older than the complete table's record.
func (imported *Import) GetStaged(mac fabric.MAC) (record fabric.Address, isKnown bool) {
	if imported.partial == nil {
		return imported.getReceivingTable().Get(mac)
	}
	if l := imported.partial.pending[lookupKey{mac: mac}]; l != nil {
		return l.record, l.hasRecord()
	}
	return imported.Get(mac)
}

// discardStaged follows the loss of f. Its reflector may restart, and recover from this switch without the
// records that only a staged table has.
func (c *Client) discardStaged(f *Feed) {
	c.repeatLookups(f.bit, true)
	for _, imported := range c.staged {
		if imported.staging.contributors&f.bit != 0 && (!c.isFilling(imported) || !f.mayResume()) {
			c.restartStaging(imported)
		}
	}
}

func (c *Client) restartStaging(imported *Import) {
	c.resetStaging(imported)
	c.isReviewDue = true
	for _, f := range c.feeds {
		if f.pulls[imported.VNI()].sent == joinRequest {
			f.repeatPull(imported.VNI())
		}
	}
}

// hasOldContribution reports whether a staged record may have a tombstone below the watermark. A feed sends the later
// tombstones only once the tenant segment is subscribed.
func (c *Client) hasOldContribution(imported *Import) bool {
	st := imported.staging
	return slices.ContainsFunc(c.feeds, func(f *Feed) bool {
		return st.contributors&f.bit != 0 && (f.verifiedAt < c.watermark || imported.subscribed&f.bit == 0 && st.contributedAt < c.watermark)
	})
}

// recordContribution follows the merge of a record of f.
func (st *staging) recordContribution(f *Feed) {
	if st.contributors == 0 || f.verifiedAt < st.contributedAt {
		st.contributedAt = f.verifiedAt
	}
	st.equal, st.contributors = st.equal&f.bit, st.contributors|f.bit
}

// Advance asks for the copies that are due, and commits those that are complete.
func (c *Client) Advance(now fabric.Instant) {
	c.advanceVerification(now)
	for _, f := range c.feeds {
		f.requestHidden(c.watermark, func(vni fabric.VNI) { c.collectSegment(vni, c.watermark, 0, math.MaxInt) })
	}
	if window := c.config.Parameters.JoinWindow; len(c.unasked) > 0 && c.findFeedBelowWindow(2) != nil {
		count := min(len(c.unasked), window*len(c.feeds))
		if c.changed, c.unasked = append(c.changed, c.unasked[:count]...), c.unasked[count:]; len(c.unasked) == 0 {
			c.unasked = nil
		}
	}
	if c.isReviewDue {
		c.reviewLookups()
	}
	if c.backlog.hasRepairs {
		c.releaseRepairs()
	}
	c.startFills()
	c.requestUrgentCopies()
	c.reviewStaged(now)
	c.confirmProvisional(now)
	c.advanceLookups(now)
}

// One review starts no further commit after commitBudget records. One of the switch's own racks may end a task, and counts as localRecordCost more.
const commitBudget, localRecordCost = 1 << 15, 16

func (c *Client) reviewStaged(now fabric.Instant) {
	reviewed, isContinued := c.changed, c.backlog.hasReviews
	if !isContinued && (c.isReviewDue || c.reviewAt != 0 && now >= c.reviewAt) {
		reviewed, c.isReviewDue, c.unasked, c.reviewAt = slices.Clone(c.staged), false, nil, 0
	}
	if c.changed, c.backlog.hasReviews = nil, len(reviewed) > importBudget; len(reviewed) == 0 {
		return
	}
	choice := c.rankFeeds()
	if choice.isStarting && !isContinued && len(reviewed) > c.config.Parameters.JoinWindow {
		// Neighboring VNIs may have similar sizes, and would make one window most of the table.
		sortImports(reviewed, 0x9e3779b1)
	}
	if c.backlog.hasReviews {
		reviewed, c.changed = reviewed[:importBudget], reviewed[importBudget:]
	}
	budget := commitBudget
	for index, imported := range reviewed {
		if budget <= 0 {
			c.changed, c.backlog.hasReviews = slices.Concat(reviewed[index:], c.changed), true
			return
		}
		st := imported.staging
		if st == nil || c.isFilling(imported) && c.isFillSuspended(st) {
			continue
		}
		if c.reviewImport(now, imported, choice) {
			c.commitStaging(now, imported)
			budget -= imported.CountRecords() + localRecordCost*imported.CountTracked()
		}
	}
}

// reviewImport asks for the copies that the staged table of imported still needs.
func (c *Client) reviewImport(now fabric.Instant, imported *Import, choice feedChoice) (mayCommit bool) {
	st := imported.staging
	if st.answered&st.proven == 0 && !c.isCovered(st.answered) || imported.isComplete && st.answered&^choice.answering != 0 {
		st.reportedAt = 0
	} else if !imported.isComplete || !c.reportLacking(now, imported, choice.preferred) {
		return true
	}
	c.requestCopies(imported, choice)
	return c.hasBeenComplete && !imported.isComplete && imported.partial == nil && c.advanceProvisional(imported, choice)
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
	if choice.isStarting && st.asked == 0 {
		f := c.findFeedBelowWindow(1)
		if f == nil || imported.isUrgent {
			c.unasked = append(c.unasked, imported)
			return
		}
		c.askFeeds(imported, f.bit)
	}
	// No frame waits for a fill, and a second one would add to the load that has made the feed lag.
	if st.asked&choice.answering == 0 || st.asked&choice.prompt == 0 && choice.prompt != 0 && !c.isFilling(imported) {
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
	isFill := c.isFilling(imported)
	if isFill {
		c.commitFill(now, imported, st)
	} else if !isJoin {
		c.finishSweep(now, imported)
	}
	last.stagedIndex, c.staged[imported.stagedIndex] = imported.stagedIndex, last
	c.staged = slices.Delete(c.staged, len(c.staged)-1, len(c.staged))
	imported.staging, imported.history, imported.isComplete, imported.isUrgent = nil, imported.join(st.history), true, false
	if isJoin {
		imported.confirmed = st.equal
		c.joiningCount--
		if imported.partial != nil {
			c.commitPartialJoin(now, imported, st)
		} else {
			imported.Segment = st.table
			c.host.InstallTable(now, imported)
		}
	} else if !isFill {
		st.equal, imported.unswept = 0, 0
	}
	if imported.partial == nil {
		c.left.deleteFunc(func(kept *leftTable) bool { return kept.VNI() == imported.VNI() })
	}
	for _, f := range c.feeds {
		if p := f.pulls[imported.VNI()]; p.next == joinRequest {
			p.next = repairRequest
			f.pulls[imported.VNI()] = p
		} else if st.equal&f.bit == 0 && p.sent == noRequest || st.answered&f.bit == 0 && imported.subscribed&f.bit != 0 {
			c.requestRepair(f, imported.VNI())
		}
	}
	c.limitImport(now, imported)
	if c.joiningCount == 0 {
		c.releaseRepairs()
	}
	if c.isBehind(imported) {
		c.startStaging(imported)
	}
}
