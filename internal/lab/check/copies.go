package check

import (
	"slices"
	"sort"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/report"
)

// transitGracePeriod is how long, besides the round trip between sites, a copy may be on its way.
const transitGracePeriod = 50 * time.Millisecond

// heldRecord is the location that a router had for the checked address, in its table or on its disk.
type heldRecord struct {
	source *router
	rack   fabric.RackID
	// knownAt is a time by which the history of source's table led to the record, or 0.
	knownAt fabric.Instant
	// acknowledgedAt is set if only an acknowledgement proves the record. The disk may then have any later one instead.
	acknowledgedAt fabric.Instant
}

// copyFilter selects the records that are a copy of the one that the checked router lacks.
type copyFilter func(held heldRecord) bool

// newLocationEpochFilter selects the records of the location epoch first, and of later location epochs and deletions up to at.
func (search *copySearch) newLocationEpochFilter(first int, at fabric.Instant) copyFilter {
	c := search.check
	return func(held heldRecord) bool {
		return c.vm.findNextLocationEpoch(first, held.rack, at) >= 0 &&
			(held.rack != fabric.NoRack && c.vm.findNextLocationEpoch(0, held.rack, at) >= first || c.findEarliestLocationEpoch(held.source, held.knownAt) >= first)
	}
}

// canLearnLocationEpoch reports whether an answer at at must reflect the given location epoch or a later one.
func (search *copySearch) canLearnLocationEpoch(first int, at fabric.Instant) bool {
	return search.findRequiredCopy(at, first, search.newLocationEpochFilter(first, at)) != nil
}

// findRequiredCopy returns a router whose copy of the given location epoch an answer at at must include, or nil if exemption 1
// or 7 applies. An answer that skips a copy is exempted only if a recovery that led to it could skip that copy,
// and even then only until the copy has been reachable for moveDeadline.
func (search *copySearch) findRequiredCopy(at fabric.Instant, locationEpoch int, isCopy copyFilter) (source *router) {
	if !search.check.oracle.HasScaledTimers {
		if source = search.findLastingCopy(at, isCopy); source != nil {
			return source
		}
	}
	for _, current := range search.listRecoveries(at, search.check.vm.locationEpochs[locationEpoch].start) {
		if source = search.findRecoveryCopy(current, isCopy); source == nil {
			break
		}
	}
	return source
}

// findLastingCopy returns a router whose copy has been reachable for moveDeadline and has had time to arrive by at, or nil.
func (search *copySearch) findLastingCopy(at fabric.Instant, isCopy copyFilter) *router {
	c := search.check
	state, delay, retransmissionTime := c.lasting.getNetwork(at), search.getTransitDelay(at), search.getRetransmissionTime(at)
	getMinAge := func(source *router) time.Duration {
		return max(transitGracePeriod+state.getChainRTT(c.router, source)+delay, retransmissionTime)
	}
	return search.findReachableCopy(state, at, getMinAge, isCopy)
}

// checkSlowCopy handles an answer at at that no recovery had to give a copy. With scaled timers, a node that
// lacks a lasting one has missed a deadline.
func (search *copySearch) checkSlowCopy(at fabric.Instant, isCopy copyFilter) {
	c := search.check
	if !c.oracle.HasScaledTimers {
		return
	}
	if source := search.findLastingCopy(at, isCopy); source != nil {
		c.addViolation(report.LateMoves, c.newAddressFinding(at), "answered before the copy on %s had arrived", source.Name)
	}
}

// checkCopyDeadline applies the deadline of a move to a record that the checked router lacks during span, from when a
// copy is reachable. isNeeded reports whether the router must still get the record at an instant.
func (search *copySearch) checkCopyDeadline(violation report.Violation, span interval, isCopy copyFilter, isNeeded func(now fabric.Instant) bool) {
	c := search.check
	var source *router
	findOverdue := func(networks *view) fabric.Instant {
		return networks.move.findFirst(interval{span.start.Add(moveDeadline), span.end}, func(state *network, now fabric.Instant) bool {
			if source = nil; isNeeded(now) {
				source = search.findReachableCopy(state, now, func(*router) time.Duration { return moveDeadline }, isCopy)
			}
			return source != nil
		})
	}
	networks := c.due
	if !violation.IsDeadline() {
		networks = c.dueWithCPU
	}
	if at := findOverdue(networks); at != fabric.Never {
		c.addViolation(violation, c.newAddressFinding(at), "still lacks the record, although the copy on %s has been reachable for %v", source.Name, moveDeadline)
		return
	}
	c.countDelay(violation, span, func(networks *view, _ bool) bool { return findOverdue(networks) != fabric.Never })
}

// getRetransmissionTime returns how long before at a copy must have existed because of loss. A route that was advertised after the
// checked router's restart, and may need retransmissions, has moveDeadline to arrive. Until then only the
// copies from before it count.
func (search *copySearch) getRetransmissionTime(at fabric.Instant) (minAge time.Duration) {
	c := search.check
	state := c.lasting.getNetwork(at)
	hasLoss := func(r *router) bool { return state.routers[r.index].loss > 0 && state.areJoined(c.router, r) }
	for _, process := range c.router.incarnations[1:] {
		recent := interval{max(process.start, at.Add(-moveDeadline)), at}
		for _, route := range c.vm.advertisements {
			if process.contains(at) && recent.contains(route.Time) && (hasLoss(route.sender) || hasLoss(c.router) || slices.ContainsFunc(c.reflectors, hasLoss)) {
				minAge = max(minAge, at.Sub(route.Time))
			}
		}
	}
	return minAge
}

// getTransitDelay returns the injected delay of a copy that is on its way at at: through one reflector to another,
// and from there to the checked router.
func (search *copySearch) getTransitDelay(at fabric.Instant) time.Duration {
	c := search.check
	state := c.lasting.getNetwork(at)
	delay := state.routers[c.router.index].delay
	for _, reflector := range c.reflectors {
		if state.areJoined(c.router, reflector) {
			delay = max(delay, state.routers[reflector.index].delay)
		}
	}
	return 2 * min(delay, maxHopDelay)
}

// findReachableCopy returns a router that state joins to the checked one, and for whose table or disk
// isCopy held getMinAge before at. It returns nil if there is none.
func (search *copySearch) findReachableCopy(state *network, at fabric.Instant, getMinAge func(source *router) time.Duration, isCopy copyFilter) *router {
	c := search.check
	for _, source := range c.routers {
		if source != c.router && !state.areJoined(c.router, source) {
			continue
		}
		// Another router can use a disk after moveDeadline.
		if index := source.findStartup(at); index > 0 && (source == c.router || at >= source.incarnations[index].start.Add(moveDeadline)) &&
			search.hasStoredCopy(source, index, at, isCopy) {
			return source
		}
		if source != c.router && search.hasTableCopy(source, interval{at.Add(-getMinAge(source)), at}, isCopy) {
			return source
		}
	}
	return nil
}

// hasTableCopy reports whether the table of source had a copy at the start of span, and has not lost it by the end.
func (search *copySearch) hasTableCopy(source *router, span interval, isCopy copyFilter) bool {
	c := search.check
	if !source.isReflector {
		c.loadSwitchTables()
	}
	held := c.getHeldEntry(source, c.vmIndex, span.start)
	if held.period == nil || held.period.end < span.end || !isCopy(heldRecord{source: source, rack: held.rack, knownAt: span.start}) {
		return false
	}
	if held.rack == fabric.NoRack && held.cause == causeJoin {
		// A table that has not been filled yet says nothing about the address.
		return false
	}
	isKept := held.rack == fabric.NoRack || c.getHeldEntry(source, c.vmIndex, span.end).rack != fabric.NoRack || isCopy(heldRecord{source: source, rack: fabric.NoRack, knownAt: span.start})
	return isKept && (source.hasRack(held.rack) || !search.isBeyondRetention(source, span))
}

// isBeyondRetention reports whether exemption 7 counts the table of source as lost during span: it is a switch that has not
// been served since an absence of at least the tombstone retention, which ended less than restartDeadline before.
func (search *copySearch) isBeyondRetention(source *router, span interval) bool {
	c := search.check
	index := slices.IndexFunc(source.incarnations, func(process *incarnation) bool { return process.contains(span.start) })
	if source.isReflector || index < 0 || span.start.Sub(c.run.LoadStart) < c.oracle.TombstoneRetention {
		return false
	}
	at := span.start
	absences := c.physical.current.listIntervals(func(state *network) bool { return !state.hasSession(source) })
	return slices.ContainsFunc(absences, func(absence interval) bool {
		isServedSince := slices.ContainsFunc(source.incarnations[index].servingStarts, interval{absence.start, at}.contains)
		return !isServedSince && absence.extend(restartDeadline).contains(at) && min(absence.end, at).Sub(absence.start) >= c.oracle.TombstoneRetention
	})
}

// classifyAbsence returns the exemption for an address of which no copy is required at at.
func (search *copySearch) classifyAbsence(at fabric.Instant) string {
	c := search.check
	exemption := exemptionCopiesLost
	for _, source := range c.routers {
		if !source.isReflector {
			c.loadSwitchTables()
		}
		isAnyCopy := func(heldRecord) bool { return true }
		switch process := source.findLastStart(at); {
		case c.getHeldEntry(source, c.vmIndex, at).rack != fabric.NoRack:
			if !search.isBeyondRetention(source, interval{at, at}) {
				return exemptionCopyUnreachable
			}
			exemption = exemptionCopyBeyondRetention
		case !source.isReflector:
		case !process.contains(at) && search.hasKeptCopy(source, process.end, at, isAnyCopy):
			return exemptionCopyUnreachable
		case c.hasOldDisk(source, process) && at.Sub(c.run.LoadStart) >= c.oracle.TombstoneRetention && c.vm.findCreation(at) == 0:
			exemption = exemptionCopyBeyondRetention
		}
	}
	return exemption
}

// findLastStart returns the last incarnation of r that started by at.
func (r *router) findLastStart(at fabric.Instant) *incarnation {
	return r.incarnations[sort.Search(len(r.incarnations)-1, func(index int) bool { return r.incarnations[index+1].start > at })]
}

// findStartup returns the index of the incarnation of r that runs and has not served before at, or -1.
func (r *router) findStartup(at fabric.Instant) int {
	return slices.IndexFunc(r.incarnations, func(process *incarnation) bool { return process.contains(at) && at <= process.getServingStart() })
}
