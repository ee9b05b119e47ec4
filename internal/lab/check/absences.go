package check

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/report"
)

// checkAbsence handles an address that is missing from a table that has just become complete. If own
// is not NoRack, the switch imports the tenant segment only for a copy that points there.
func (c *routerCheck) checkAbsence(at fabric.Instant, known knowledge, own fabric.RackID) {
	// A restarted router must also have what was acknowledged while it was down.
	restart, isRestarted := c.copies.findStartup(at)
	missed := -1
	if isRestarted {
		missed = c.vm.findAcknowledgedLocationEpoch(restart.start)
	}
	isKnown, isMissed := c.isDurable(at, known.locationEpoch), missed > known.locationEpoch && own == fabric.NoRack && c.isDurable(at, missed)
	if !isKnown && !isMissed {
		return
	}
	if c.isTimedOut(at) {
		c.exempted[exemptTimedOut]++
		return
	}
	isCopy := func(held heldRecord) bool {
		mayBeReplaced := held.acknowledgedAt != 0 && c.vm.findLocationEpoch(held.acknowledgedAt) < c.vm.findLocationEpoch(at)
		return held.rack != fabric.NoRack && (own == fabric.NoRack || held.rack == own && !mayBeReplaced) &&
			(held.acknowledgedAt == 0 || !c.copies.hasStoredTimeout(held.source, held.rack, interval{held.acknowledgedAt, at}))
	}
	// A location from before a deletion is no copy of the address that was created afterwards.
	created := c.vm.findCreation(at)
	isCurrentCopy := func(held heldRecord) bool {
		return isCopy(held) && c.vm.findNextLocationEpoch(created, held.rack, at) >= 0 && (own == fabric.NoRack || !c.isReplacedLocationEpoch(held, known.locationEpoch, at))
	}
	var source *router
	if isKnown {
		source = c.copies.findRequiredCopy(at, created, isCurrentCopy)
	}
	if source == nil && isMissed {
		isMissedLocationEpoch := c.copies.newLocationEpochFilter(missed, at)
		source = c.copies.findRecoveryCopy(restart, func(held heldRecord) bool { return isCopy(held) && isMissedLocationEpoch(held) })
	}
	if source != nil {
		c.addViolation(report.LostAddresses, c.newAddressFinding(at), "lacks the address in a table that it declared complete, although %s has a copy", source.Name)
		return
	}
	if c.copies.countCopyExemption(c.copies.classifyAbsence(at)); isKnown {
		c.copies.checkSlowCopy(at, isCurrentCopy)
	}
	for _, absence := range c.listAbsences(at) {
		c.copies.checkCopyDeadline(c.selectTimedViolation(report.LostAddresses, report.LateMoves), absence, isCopy, func(now fabric.Instant) bool {
			return isKnown && c.isDurable(now, known.locationEpoch) && (own == fabric.NoRack || c.vm.getRackAt(now) == own)
		})
	}
}

// isReplacedLocationEpoch reports whether held is the location of a location epoch before the given one, and its source has another rack at at.
func (c *routerCheck) isReplacedLocationEpoch(held heldRecord, locationEpoch int, at fabric.Instant) bool {
	if !held.source.isReflector || held.acknowledgedAt != 0 || c.findEarliestLocationEpoch(held.source, held.knownAt) >= locationEpoch {
		return false
	}
	logged := held.source.listLoggedEntries(c.vmIndex, c.vm)
	current := logged[findEntry(logged, at)].rack
	return current != fabric.NoRack && current != held.rack
}

// listAbsences returns the intervals in which the checked router goes on lacking the address that it lacks at at. A reflector
// that has stopped serving holds a record from when it logs it. A restarted switch lacks nothing until it serves.
func (c *routerCheck) listAbsences(at fabric.Instant) (absences []interval) {
	end := c.table.getEntryEnd(c.entries, findEntry(c.entries, at))
	addAbsence := func(span interval) {
		if span = (interval{max(span.start, at), min(span.end, end)}); span.start < span.end {
			absences = append(absences, span)
		}
	}
	if !c.router.isReflector {
		for _, process := range c.router.incarnations {
			addAbsence(interval{process.getServingStart(), process.end})
		}
		return absences
	}
	logged := c.router.listLoggedEntries(c.vmIndex, c.vm)
	for index, current := range logged {
		if current.rack == fabric.NoRack {
			addAbsence(interval{current.start, c.table.getEntryEnd(logged, index)})
		}
	}
	return absences
}

// findCreation returns the index of the first location epoch since the last deletion before at.
func (v *vm) findCreation(at fabric.Instant) int {
	index := v.findLocationEpoch(at)
	for index > 0 && v.locationEpochs[index-1].rack != fabric.NoRack {
		index--
	}
	return index
}

// findAcknowledgedLocationEpoch returns the index of the last location epoch that was acknowledged before at, or 0.
func (v *vm) findAcknowledgedLocationEpoch(at fabric.Instant) int {
	index := v.findLocationEpoch(at)
	for index > 0 && v.locationEpochs[index].acknowledgedAt >= at {
		index--
	}
	return index
}

// checkReimport verifies that a switch killed at killedAt imports the tenant segment of a VM in its
// own rack again whenever a later process serves, until one has held the address.
func (c *routerCheck) checkReimport(killedAt fabric.Instant, own fabric.RackID, known knowledge) {
	for _, process := range c.router.incarnations {
		at := process.getServingStart()
		if process.start < killedAt || at >= c.table.end {
			continue
		}
		index := findEntry(c.entries, at)
		if slices.ContainsFunc(c.entries[:index+1], func(held entry) bool { return held.start > killedAt && held.rack != fabric.NoRack }) {
			return
		}
		if c.entries[index].period == nil && c.vm.findLocationEpoch(at) == known.locationEpoch && c.vm.getRackAt(at) == own {
			c.checkAbsence(at, known, own)
		}
	}
}
