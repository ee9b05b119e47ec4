package check

import (
	"slices"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/lab/report"
)

// knowledge is what a router has held for an address so far.
type knowledge struct {
	// stay is the earliest stay that explains the sequence of held locations.
	stay int
	// previousStay is the value of stay before it was last raised.
	previousStay int
	// stayIncarnation is the incarnation that raised stay.
	stayIncarnation int32
	// processStay is the earliest stay that explains the locations of processIncarnation alone.
	processStay        int
	processIncarnation int32
	// isExcused means that the last location is that of processStay, because a restart has lost stay.
	isExcused bool
}

func (known *knowledge) raiseStay(stay int, incarnation int32) {
	known.previousStay, known.stay, known.stayIncarnation = known.stay, stay, incarnation
}

// checkEntries finds the stale overrides and losses of one address.
func (c *routerCheck) checkEntries() {
	var known knowledge
	for index := 1; index < len(c.entries); index++ {
		current, previous := c.entries[index], c.entries[index-1]
		switch {
		case current.rack != fabric.NoRack:
			if current.rack != previous.rack {
				c.checkOrder(current, &known)
			}
		case current.cause == causeComplete:
			c.checkAbsence(current.start, known, fabric.NoRack)
		case previous.rack == fabric.NoRack:
		case current.cause == causeChange:
			c.checkRemoval(current.start, &known)
		case !c.router.hasRack(previous.rack):
		case current.cause == causeLeave:
			if c.vm.getRackAt(current.start) == previous.rack && c.isDurable(current.start, known.stay) {
				c.addViolation(report.LostAddresses, c.newAddressFinding(current.start), "left the tenant segment while its rack %d hosts the VM", previous.rack)
			}
		default:
			c.checkReimport(current.start, previous.rack, known)
		}
	}
}

// checkOrder matches a new location to the earliest stay that keeps the held locations a
// subsequence of the true ones.
func (c *routerCheck) checkOrder(current entry, known *knowledge) {
	match := c.vm.findNextStay(known.stay, current.rack, current.start)
	if c.followRestart(current, known) {
		if !c.router.isReflector {
			c.checkOlderLocation(current, known.stay)
		}
		return
	}
	if match > known.stay {
		known.raiseStay(match, current.period.incarnation)
	}
	if match >= 0 || c.router.isReflector {
		return
	}
	older := known.stay - 1
	for older >= 0 && c.vm.stays[older].rack != current.rack {
		older--
	}
	location := c.newAddressFinding(current.start)
	switch {
	case older < 0:
		c.addViolation(report.StaleOverrides, location, "points to rack %d, where the VM has not been", current.rack)
	case older > 0 && !c.truth.VMs[c.vmIndex].IsManaged && c.vm.hasCloseStay(older, known):
		c.exempted[excuseUnmanagedOrder]++
	case c.vm.stays[known.stay].rack == fabric.NoRack:
		c.addViolation(report.StaleOverrides, location, "points to rack %d again after the VM's deletion", current.rack)
	default:
		c.addViolation(report.StaleOverrides, location, "points to rack %d after the newer rack %d", current.rack, c.vm.stays[known.stay].rack)
	}
}

// checkOlderLocation handles an entry of a restarted switch that is older than the given stay, of which it could reach no copy.
func (c *routerCheck) checkOlderLocation(current entry, newer int) {
	if lost := c.vm.stays[newer]; lost.rack == fabric.NoRack && current.start.Sub(lost.start) > c.truth.TombstoneRetention {
		c.exempted[excuseDeletionBeyondRetention]++
	} else {
		c.exempted[excuseOlderLocation]++
	}
	c.checkSlowCopy(current.start, c.newStayFilter(newer, current.start))
	held := interval{current.start, c.table.getEntryEnd(c.entries, findEntry(c.entries, current.start))}
	// The location is no longer an older one once the VM has returned to that rack.
	if match := c.vm.findNextStay(newer, current.rack, held.end); match >= 0 {
		held.end = c.vm.stays[match].start
	}
	c.checkCopyDeadline(report.LateMoves, held, c.newStayFilter(newer, current.start), func(fabric.Instant) bool { return true })
}

// hasCloseStay reports whether known.stay, or an earlier stay in the same rack, starts within
// unmanagedOrderWindow of the stay older, and the router has held no location in between. A VM that
// returns within moveDeadline can confirm the claim of that earlier stay.
func (v *vm) hasCloseStay(older int, known *knowledge) bool {
	start, newer := v.stays[older].start, v.stays[known.stay]
	return newer.rack != fabric.NoRack && newer.start.Sub(start) < moveDeadline && v.stays[known.previousStay].start.Sub(start) < unmanagedOrderWindow &&
		slices.ContainsFunc(v.stays[1:known.stay+1], func(other stay) bool {
			return other.rack == newer.rack && other.start.Sub(start).Abs() < unmanagedOrderWindow
		})
}

func (c *routerCheck) checkRemoval(at fabric.Instant, known *knowledge) {
	if c.isRemovalForbidden(at) {
		c.addViolation(report.IsolatedDrops, c.newAddressFinding(at), "expired the address while cut off from all reflectors")
		return
	}
	if deletion := c.vm.findNextStay(known.processStay, fabric.NoRack, at); known.isExcused && deletion >= 0 && deletion < known.stay && !c.canLearnStay(known.stay, at) {
		known.processStay = deletion
		c.exempted[c.classifyAbsence(at)]++
		return
	}
	if known.isExcused && c.mayExcusedLocationTimeOut(at, known) {
		c.exempted[exemptTimeoutAfterMove]++
		return
	}
	if c.isDurable(at, known.stay) {
		c.addViolation(report.LostAddresses, c.newAddressFinding(at), "removed the address")
	} else if c.vm.findNextStay(known.stay, fabric.NoRack, at) < 0 && c.vm.getRackAt(at) != c.vm.stays[known.stay].rack && c.mayHaveTimedOut(at, known.stay) {
		c.exempted[exemptTimeoutAfterMove]++
	}
	// After a timeout, a location from before the deletion may still be news to this router.
	deletion := c.vm.findNextStay(known.stay+1, fabric.NoRack, at)
	if deletion == known.stay+1 && !c.wasWithdrawnDuringStay(known.stay, at) || deletion > known.stay+1 && !c.mayHaveTimedOut(at, known.stay) {
		known.raiseStay(deletion, c.entries[findEntry(c.entries, at-1)].getIncarnation())
	}
}

// mayExcusedLocationTimeOut reports whether the excused location of a restarted router may time out at at.
// It stands for processStay while nothing newer is reachable, and otherwise for a later stay in that rack.
func (c *routerCheck) mayExcusedLocationTimeOut(at fabric.Instant, known *knowledge) bool {
	later := c.vm.findNextStay(known.stay, c.vm.stays[known.processStay].rack, at)
	return later >= 0 && c.mayHaveTimedOut(at, later) || c.mayHaveTimedOut(at, known.processStay) && !c.canLearnStay(known.stay, at)
}

// wasWithdrawnDuringStay reports whether a switch timed the address out during the given stay, after the
// router had got the location that it removes at at. That removal need not be the later deletion.
func (c *routerCheck) wasWithdrawnDuringStay(index int, at fabric.Instant) bool {
	held := c.entries[findEntry(c.entries, at-1)]
	return c.hasAdvertisement(&routeRecord{Flag: 1}, c.vm.stays[index].rack, interval{max(held.start, c.vm.stays[index].start), c.vm.getStayEnd(index)})
}

func (e entry) getIncarnation() int32 {
	if e.period == nil {
		return 0
	}
	return e.period.incarnation
}

// checkAbsence handles an address that is missing from a table that has just become complete. If own
// is not NoRack, the switch imports the tenant segment only for a copy that points there.
func (c *routerCheck) checkAbsence(at fabric.Instant, known knowledge, own fabric.RackID) {
	// A restarted router must also have what was acknowledged while it was down.
	restart, isRestarted := c.findStartup(at)
	missed := -1
	if isRestarted {
		missed = c.vm.findAcknowledgedStay(restart.start)
	}
	isKnown, isMissed := c.isDurable(at, known.stay), missed > known.stay && own == fabric.NoRack && c.isDurable(at, missed)
	if !isKnown && !isMissed {
		return
	}
	if c.isTimedOut(at) {
		c.exempted[exemptTimedOut]++
		return
	}
	isCopy := func(held heldRecord) bool {
		mayBeReplaced := held.acknowledgedAt != 0 && c.vm.findStay(held.acknowledgedAt) < c.vm.findStay(at)
		return held.rack != fabric.NoRack && (own == fabric.NoRack || held.rack == own && !mayBeReplaced)
	}
	// A location from before a deletion is no copy of the address that was created afterwards.
	created := c.vm.findCreation(at)
	isCurrentCopy := func(held heldRecord) bool {
		return isCopy(held) && c.vm.findNextStay(created, held.rack, at) >= 0 && (own == fabric.NoRack || !c.isReplacedStay(held, known.stay, at))
	}
	var source *router
	if isKnown {
		source = c.findRequiredCopy(at, created, isCurrentCopy)
	}
	if source == nil && isMissed {
		isMissedStay := c.newStayFilter(missed, at)
		source = c.findRecoveryCopy(restart, func(held heldRecord) bool { return isCopy(held) && isMissedStay(held) })
	}
	if source != nil {
		c.addViolation(report.LostAddresses, c.newAddressFinding(at), "lacks the address in a table that it declared complete, although %s has a copy", source.Name)
		return
	}
	if c.exempted[c.classifyAbsence(at)]++; isKnown {
		c.checkSlowCopy(at, isCurrentCopy)
	}
	c.checkCopyDeadline(c.selectTimedViolation(report.LostAddresses, report.LateMoves), interval{at, c.findAbsenceEnd(at)}, isCopy, func(now fabric.Instant) bool {
		return isKnown && c.isDurable(now, known.stay) && (own == fabric.NoRack || c.vm.getRackAt(now) == own)
	})
}

// isReplacedStay reports whether held is the location of a stay before the given one, and its source has another rack at at.
func (c *routerCheck) isReplacedStay(held heldRecord, stay int, at fabric.Instant) bool {
	if !held.source.isReflector || held.acknowledgedAt != 0 || c.findEarliestStay(held.source, held.knownAt) >= stay {
		return false
	}
	logged := held.source.listLoggedEntries(c.vmIndex, c.vm)
	current := logged[findEntry(logged, at)].rack
	return current != fabric.NoRack && current != held.rack
}

// findAbsenceEnd returns until when the checked router lacks the address that it lacks at at. A reflector that has
// stopped serving holds a record from when it logs it.
func (c *routerCheck) findAbsenceEnd(at fabric.Instant) fabric.Instant {
	end := c.table.getEntryEnd(c.entries, findEntry(c.entries, at))
	if c.router.isReflector {
		logged := c.router.listLoggedEntries(c.vmIndex, c.vm)
		for index := findEntry(logged, end-1); logged[index].rack != fabric.NoRack && logged[index].start > at; index-- {
			end = logged[index].start
		}
	}
	return end
}

// findCreation returns the index of the first stay since the last deletion before at.
func (v *vm) findCreation(at fabric.Instant) int {
	index := v.findStay(at)
	for index > 0 && v.stays[index-1].rack != fabric.NoRack {
		index--
	}
	return index
}

// findAcknowledgedStay returns the index of the last stay that was acknowledged before at, or 0.
func (v *vm) findAcknowledgedStay(at fabric.Instant) int {
	index := v.findStay(at)
	for index > 0 && v.stays[index].acknowledgedAt >= at {
		index--
	}
	return index
}

// isTimedOut reports whether the VM's rack has withdrawn the address after being unattached for the
// address timeout, and no reflector has acknowledged it again by at.
func (c *routerCheck) isTimedOut(at fabric.Instant) bool {
	current := c.vm.stays[c.vm.findStay(at)]
	return slices.ContainsFunc(c.vm.advertisements, func(sent routeMessage) bool {
		isPermitted := func(span interval) bool {
			return span.extend(failoverDeadline).contains(sent.Time) && min(sent.Time, span.end).Sub(span.start) >= c.truth.AddressTimeout
		}
		return sent.Flag != 0 && sent.Rack == current.rack && interval{current.start, at}.contains(sent.Time) &&
			slices.ContainsFunc(c.racks[sent.Rack].getDetachments(), isPermitted) &&
			!slices.ContainsFunc(c.vm.acknowledgements, func(later routeMessage) bool { return interval{sent.Time, at}.contains(later.Time) })
	})
}

// checkReimport verifies that a switch killed at killedAt imports the tenant segment of a VM in its
// own rack again when it next serves.
func (c *routerCheck) checkReimport(killedAt fabric.Instant, own fabric.RackID, known knowledge) {
	for _, process := range c.router.incarnations {
		if at := process.getServingStart(); process.start >= killedAt && at < c.table.end {
			if c.entries[findEntry(c.entries, at)].period == nil && c.vm.findStay(at) == known.stay && c.vm.getRackAt(at) == own {
				c.checkAbsence(at, known, own)
			}
			return
		}
	}
}

// isDurable reports whether a router that knew the given stay must still have the address at at.
func (c *routerCheck) isDurable(at fabric.Instant, known int) bool {
	if c.vm.findNextStay(known, fabric.NoRack, at) >= 0 || c.mayHaveTimedOut(at, known) || c.hasLaterStayTimedOut(at, known) {
		return false
	}
	for index := c.vm.findStay(at); index >= 0 && c.vm.stays[index].rack != fabric.NoRack; index-- {
		if c.vm.stays[index].acknowledgedAt <= at {
			return true
		}
	}
	return false
}

// hasLaterStayTimedOut reports whether a switch has withdrawn a stay after the known one, and was entitled to.
func (c *routerCheck) hasLaterStayTimedOut(at fabric.Instant, known int) bool {
	for index := known + 1; index <= c.vm.findStay(at); index++ {
		isTimeout := func(sent routeMessage) bool {
			return sent.Flag != 0 && sent.Rack == c.vm.stays[index].rack && interval{c.vm.stays[index].start, at}.contains(sent.Time) &&
				(c.mayReachReflector(sent) || c.mayPassBeforeDetection(sent)) && c.mayHaveTimedOut(sent.Time, index)
		}
		if slices.ContainsFunc(c.vm.advertisements, isTimeout) && c.mayHaveTimedOut(at, index) {
			return true
		}
	}
	return false
}

// mayHaveTimedOut reports whether, by at, the VM has been away from the rack of the known stay, or
// that rack unattached, for the address timeout.
func (c *routerCheck) mayHaveTimedOut(at fabric.Instant, known int) bool {
	id, silentSince := c.vm.stays[known].rack, fabric.Never
	if c.truth.AddressTimeout > at.Sub(c.run.LoadStart) {
		return false
	}
	// A silence ends at once when the VM returns, but a link that returns has failoverDeadline to come up.
	type silence struct {
		interval
		answeredAt fabric.Instant
	}
	var silences []silence
	for index := known; index < len(c.vm.stays) && c.vm.stays[index].start <= at; index++ {
		if current := c.vm.stays[index]; current.rack != id {
			silentSince = min(silentSince, current.start)
			silences = append(silences, silence{interval{silentSince, c.vm.getStayEnd(index)}, c.vm.getStayEnd(index)})
		} else {
			silentSince = fabric.Never
		}
	}
	for _, detachment := range c.racks[id].getDetachments() {
		span := silence{detachment, detachment.extend(failoverDeadline).end}
		// A VM that leaves an unattached rack, or returns to one, stays silent there.
		for _, other := range silences {
			if other.start <= span.end && span.start <= other.end {
				span = silence{interval{min(span.start, other.start), max(span.end, other.end)}, max(span.answeredAt, other.answeredAt)}
			}
		}
		silences = append(silences, span)
	}
	return slices.ContainsFunc(silences, func(span silence) bool {
		// The withdrawal is obsolete once the VM has answered again and the router is reachable.
		return min(span.end, at).Sub(span.start) >= c.truth.AddressTimeout &&
			(c.truth.HasScaledTimers || c.due.move.findFirst(interval{addSaturating(span.answeredAt, moveDeadline), at}, func(state *network, now fabric.Instant) bool {
				return c.vm.getRackAt(now) == id && state.isReachable(c.router, &c.racks[id])
			}) == fabric.Never)
	})
}
