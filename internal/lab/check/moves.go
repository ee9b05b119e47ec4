package check

import (
	"cmp"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/report"
)

// checkMoves times each move and creation of one VM on one switch.
func (c *routerCheck) checkMoves() {
	first := 0
	for index := 1; index < len(c.vm.locationEpochs); index++ {
		current := &c.vm.locationEpochs[index]
		for first+1 < len(c.entries) && c.entries[first+1].start <= current.start {
			first++
		}
		if current.rack != fabric.NoRack {
			c.checkMove(index, first)
			c.moveOutcomes[current.event].merge(outcome{reachedAt: c.findArrival(index, first)})
		}
	}
}

// checkMove finds the intervals in which the switch points neither to the given location epoch nor to a later
// one, starting from the entry firstEntry. The next location epoch takes over at its own deadline.
func (c *routerCheck) checkMove(index, firstEntry int) {
	move, locationEpochEnd := &c.vm.locationEpochs[index], c.vm.getLocationEpochEnd(index)
	deadline, nextDeadline := move.start.Add(moveDeadline), addSaturating(locationEpochEnd, moveDeadline)
	isOwnRack := c.router.hasRack(move.rack)
	convergedAt, lateAt := fabric.Instant(0), fabric.Never
	// reason explains delay, the longest interval beyond the deadline that is no violation.
	reason, delay := "", time.Duration(0)
	for position := firstEntry; position < len(c.entries); position++ {
		current := c.entries[position]
		wrong := interval{max(current.start, move.start), c.table.getEntryEnd(c.entries, position)}
		if wrong.start >= nextDeadline && wrong.start > convergedAt {
			break
		}
		// The switch is concerned while it imports the tenant segment or its rack hosts the VM. A partial table imports only
		// its resolved keys, and during a fill the moves that follow its subscription.
		concernedAt := move.start
		if current.period == nil || current.isUnresolved() && !current.period.isFillingAt(move.start) {
			if !isOwnRack || wrong.start >= locationEpochEnd {
				continue
			}
			wrong.end = min(wrong.end, locationEpochEnd)
		} else if !isOwnRack || wrong.start >= locationEpochEnd {
			concernedAt = max(concernedAt, current.period.start)
		}
		if match := c.vm.findNextLocationEpoch(index, current.rack, wrong.end); match >= 0 {
			wrong.end = c.vm.locationEpochs[match].start
		}
		if concernedAt == move.start && (wrong.start < deadline || wrong.start == convergedAt) {
			if convergedAt = max(convergedAt, move.start); wrong.start < wrong.end {
				convergedAt = wrong.end
			}
		}
		overdue := interval{max(wrong.start, concernedAt.Add(moveDeadline)), min(wrong.end, nextDeadline)}
		if overdue.start >= overdue.end {
			continue
		}
		if lateAt = min(lateAt, c.findFirstDue(c.selectMoveView(move, current), overdue, index, true)); lateAt == fabric.Never && wrong.end.Sub(concernedAt) > delay {
			if explanation := c.explainDelay(overdue, func(networks *view, hasLAGLimits bool) bool {
				return c.findFirstDue(networks, overdue, index, hasLAGLimits) != fabric.Never
			}); explanation != "" {
				reason, delay = explanation, wrong.end.Sub(concernedAt)
			}
		}
	}
	c.recordMove(index, convergedAt, lateAt, reason, delay)
}

// selectMoveView returns the view that decides whether the switch, which holds current, must know move. Both the
// VM's rack and the switch must have had the tenant segment for the move to need no join.
func (c *routerCheck) selectMoveView(move *locationEpoch, current entry) *view {
	if move.isJoin || current.period == nil || current.period.completeAt > move.start {
		return c.due
	}
	return c.relaying
}

// recordMove adds the result of checkMove to the outcome of the given location epoch. convergedAt is 0 if the switch is not concerned.
func (c *routerCheck) recordMove(index int, convergedAt, lateAt fabric.Instant, reason string, delay time.Duration) {
	result, deadline := &c.moveOutcomes[c.vm.locationEpochs[index].event], c.vm.locationEpochs[index].start.Add(moveDeadline)
	if lateAt != fabric.Never {
		result.merge(outcome{late: c.router, lateAt: lateAt, lateCount: 1})
	} else if hasPhysicalPath(reason) {
		result.merge(outcome{exempt: c.router, exemptDelay: delay})
		c.addExemption(report.LateMoves, reason)
		return
	}
	if convergedAt == 0 {
		return
	}
	hasPath := func(at fabric.Instant) bool {
		return c.findMoveExemption(c.physical.move.getNetwork(at), index, at, false) == ""
	}
	exemption := c.findMoveExemption(c.sampling.move.getNetwork(deadline), index, deadline, true)
	if exemption == "" || lateAt < convergedAt || convergedAt <= deadline && (hasPath(deadline) || hasPath(convergedAt)) {
		result.merge(outcome{last: c.router, lastAt: convergedAt})
	} else {
		c.exempted[cmp.Or(reason, exemption)]++
	}
}

// findMoveExemption returns why the switch need not know the given location epoch at at, or "".
func (c *routerCheck) findMoveExemption(state *network, index int, at fabric.Instant, hasLAGLimits bool) string {
	isUnreachable := func(current *locationEpoch) bool {
		return !state.isReachable(c.router, &c.racks[current.rack]) || hasLAGLimits && c.paths.isAnnouncementMissed(state, current, c.router, at)
	}
	move := &c.vm.locationEpochs[index]
	if isUnreachable(move) {
		return exemptMoveUnreachable
	}
	for position := index + 1; position < len(c.vm.locationEpochs); position++ {
		later := &c.vm.locationEpochs[position]
		if later.start > at {
			break
		}
		if isUnreachable(later) {
			if move.acknowledgedAt <= at && !c.mayHaveTimedOut(at, index) && !c.vm.isUnadvertisedReturn(index, at) {
				return ""
			}
			return exemptMoveSuperseded
		}
	}
	return ""
}

// isUnadvertisedReturn reports whether the given location epoch is in an earlier location epoch's rack, and no switch has
// advertised that rack from its start until at. Any acknowledgement is then of the earlier location epoch.
func (v *vm) isUnadvertisedReturn(index int, at fabric.Instant) bool {
	move := &v.locationEpochs[index]
	return slices.ContainsFunc(v.locationEpochs[1:index], func(earlier locationEpoch) bool { return earlier.rack == move.rack }) &&
		!slices.ContainsFunc(v.advertisements, func(sent routeMessage) bool {
			return sent.Rack == move.rack && sent.Flag == 0 && interval{move.start, at}.contains(sent.Time)
		})
}

// findFirstDue returns the first instant of overdue at which the switch must know the given location epoch, or Never. The
// deadline starts again when the announcement can no longer be missed, as it does when a path returns.
func (c *routerCheck) findFirstDue(networks *view, overdue interval, index int, hasLAGLimits bool) fabric.Instant {
	move := &c.vm.locationEpochs[index]
	for {
		at := networks.move.findFirst(overdue, func(state *network, at fabric.Instant) bool {
			return c.findMoveExemption(state, index, at, hasLAGLimits) == ""
		})
		if at == fabric.Never || !hasLAGLimits {
			return at
		}
		missedAt := networks.current.findFirst(interval{max(move.start, at.Add(-moveDeadline)), at}, func(state *network, _ fabric.Instant) bool {
			return c.paths.isAnnouncementMissed(state, move, c.router, at)
		})
		if missedAt == fabric.Never {
			return at
		}
		overdue.start = addSaturating(networks.current.getNetwork(missedAt).end, moveDeadline)
	}
}
