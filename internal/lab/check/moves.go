package check

import (
	"cmp"
	"slices"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
)

// outcome is the convergence of one move or failure over the switches checked so far.
type outcome struct {
	// last converged at lastAt, after every other reachable switch. It is nil without a sample.
	last   *router
	lastAt fabric.Instant
	// late missed the deadline at lateAt, no later than the other lateCount-1 switches.
	late      *router
	lateAt    fabric.Instant
	lateCount int
	// excused is the switch with the longest delay that excuse 5 or 6 covers, or nil.
	excused      *router
	excusedDelay time.Duration
	// reachedAt is when a move had reached every running switch, with no exemption.
	reachedAt fabric.Instant
}

func (o *outcome) merge(other outcome) {
	if other.last != nil && (o.last == nil || other.lastAt > o.lastAt || other.lastAt == o.lastAt && other.last.index < o.last.index) {
		o.last, o.lastAt = other.last, other.lastAt
	}
	if other.late != nil && (o.late == nil || other.lateAt < o.lateAt || other.lateAt == o.lateAt && other.late.index < o.late.index) {
		o.late, o.lateAt = other.late, other.lateAt
	}
	o.lateCount, o.reachedAt = o.lateCount+other.lateCount, max(o.reachedAt, other.reachedAt)
	if other.excused != nil && (o.excused == nil || other.excusedDelay > o.excusedDelay || other.excusedDelay == o.excusedDelay && other.excused.index < o.excused.index) {
		o.excused, o.excusedDelay = other.excused, other.excusedDelay
	}
}

// checkMoves times each move and creation of one VM on one switch.
func (c *routerCheck) checkMoves() {
	first := 0
	for index := 1; index < len(c.vm.stays); index++ {
		current := &c.vm.stays[index]
		for first+1 < len(c.entries) && c.entries[first+1].start <= current.start {
			first++
		}
		if current.rack != fabric.NoRack {
			c.checkMove(index, first)
			c.moveOutcomes[current.event].merge(outcome{reachedAt: c.findArrival(index, first)})
		}
	}
}

// checkMove finds the intervals in which the switch points neither to the given stay nor to a later
// one, starting from the entry firstEntry. The next stay takes over at its own deadline.
func (c *routerCheck) checkMove(index, firstEntry int) {
	move, stayEnd := &c.vm.stays[index], c.vm.getStayEnd(index)
	deadline, nextDeadline := move.start.Add(moveDeadline), addSaturating(stayEnd, moveDeadline)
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
		// The switch is concerned while it imports the tenant segment or its rack hosts the VM.
		concernedAt := move.start
		if current.period == nil {
			if !isOwnRack || wrong.start >= stayEnd {
				continue
			}
			wrong.end = min(wrong.end, stayEnd)
		} else if !isOwnRack || wrong.start >= stayEnd {
			concernedAt = max(concernedAt, current.period.start)
		}
		if match := c.vm.findNextStay(index, current.rack, wrong.end); match >= 0 {
			wrong.end = c.vm.stays[match].start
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
func (c *routerCheck) selectMoveView(move *stay, current entry) *view {
	if move.isJoin || current.period == nil || current.period.completeAt > move.start {
		return c.due
	}
	return c.relaying
}

// recordMove adds the result of checkMove to the outcome of the given stay. convergedAt is 0 if the switch is not concerned.
func (c *routerCheck) recordMove(index int, convergedAt, lateAt fabric.Instant, reason string, delay time.Duration) {
	result, deadline := &c.moveOutcomes[c.vm.stays[index].event], c.vm.stays[index].start.Add(moveDeadline)
	if lateAt != fabric.Never {
		result.merge(outcome{late: c.router, lateAt: lateAt, lateCount: 1})
	} else if hasPhysicalPath(reason) {
		result.merge(outcome{excused: c.router, excusedDelay: delay})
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

// findMoveExemption returns why the switch need not know the given stay at at, or "".
func (c *routerCheck) findMoveExemption(state *network, index int, at fabric.Instant, hasLAGLimits bool) string {
	isUnreachable := func(current *stay) bool {
		return !state.isReachable(c.router, &c.racks[current.rack]) || hasLAGLimits && c.isAnnouncementMissed(state, current, c.router, at)
	}
	move := &c.vm.stays[index]
	if isUnreachable(move) {
		return exemptMoveUnreachable
	}
	for position := index + 1; position < len(c.vm.stays); position++ {
		later := &c.vm.stays[position]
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

// isUnadvertisedReturn reports whether the given stay is in an earlier stay's rack, and no switch has
// advertised that rack from its start until at. Any acknowledgement is then of the earlier stay.
func (v *vm) isUnadvertisedReturn(index int, at fabric.Instant) bool {
	move := &v.stays[index]
	return slices.ContainsFunc(v.stays[1:index], func(earlier stay) bool { return earlier.rack == move.rack }) &&
		!slices.ContainsFunc(v.advertisements, func(sent routeMessage) bool {
			return sent.Rack == move.rack && sent.Flag == 0 && interval{move.start, at}.contains(sent.Time)
		})
}

// findFirstDue returns the first instant of overdue at which the switch must know the given stay, or Never. The
// deadline starts again when the announcement can no longer be missed, as it does when a path returns.
func (c *routerCheck) findFirstDue(networks *view, overdue interval, index int, hasLAGLimits bool) fabric.Instant {
	move := &c.vm.stays[index]
	for {
		at := networks.move.findFirst(overdue, func(state *network, at fabric.Instant) bool {
			return c.findMoveExemption(state, index, at, hasLAGLimits) == ""
		})
		if at == fabric.Never || !hasLAGLimits {
			return at
		}
		missedAt := networks.current.findFirst(interval{max(move.start, at.Add(-moveDeadline)), at}, func(state *network, _ fabric.Instant) bool {
			return c.isAnnouncementMissed(state, move, c.router, at)
		})
		if missedAt == fabric.Never {
			return at
		}
		overdue.start = addSaturating(networks.current.getNetwork(missedAt).end, moveDeadline)
	}
}

// isAnnouncementMissed reports whether an unmanaged move may be known only beyond a partition from target at at.
func (c *checker) isAnnouncementMissed(state *network, move *stay, target *router, at fabric.Instant) bool {
	return !c.truth.VMs[c.truth.Events[move.event].VM].IsManaged && c.mayMissAnnouncement(state, &c.racks[move.rack], target) &&
		!c.hasJoinedConfirmation(state, move, target, at)
}

// mayMissAnnouncement reports whether the LAG may hash an unmanaged VM's announcement to a switch that
// has neither a control path to target nor a tunnel to a sibling with one. The LAG can
// avoid a switch without reflectors, unless failover makes it prefer that one to each such sibling.
func (c *checker) mayMissAnnouncement(state *network, origin *rack, target *router) bool {
	return slices.ContainsFunc(origin.links, func(chosen *link) bool {
		// Loss on the chosen link does not oblige the rack to leave it: BFD may stay up.
		state := state.removeLoss(chosen)
		return state.isLinkWorking(chosen, flagUnsynchronized) && !state.areJoined(chosen.owner, target) &&
			!slices.ContainsFunc(origin.links, func(sibling *link) bool {
				return state.isLinkWorking(sibling, flagCatchingUp) && state.areJoined(sibling.owner, target) &&
					(state.canExchange(chosen.owner, sibling.owner) || state.areJoined(chosen.owner, sibling.owner) ||
						!state.mayHaveSession(chosen.owner) && !c.mayPreferLink(state, chosen, sibling))
			})
	})
}

// hasJoinedConfirmation reports whether a switch of the move's rack that is joined to target
// had confirmed the move half a deadline before at, and has not restarted since. Promise 5 forbids
// advertising what it confirmed while cut off.
func (c *checker) hasJoinedConfirmation(state *network, move *stay, target *router, at fabric.Instant) bool {
	window, index := interval{move.start, at.Add(-moveDeadline / 2)}, int32(c.truth.Events[move.event].VM)
	return slices.ContainsFunc(c.racks[move.rack].links, func(l *link) bool {
		isConfirmation := func(record routeRecord) bool {
			if record.Kind != history.KindConfirmation || record.vm != index || record.Rack != move.rack || !window.contains(record.Time) {
				return false
			}
			_, isIsolated := l.owner.findIsolation(record.Time)
			return !isIsolated
		}
		return state.isLinkWorking(l, flagCatchingUp) && state.areJoined(l.owner, target) &&
			slices.ContainsFunc(l.owner.incarnations, func(process *incarnation) bool {
				return process.end > at && slices.ContainsFunc(process.routes, isConfirmation)
			})
	})
}

// checkJoin verifies that a switch has all of a tenant segment within the deadline of the move that
// made it join. checkEntries then verifies the addresses.
func (c *routerCheck) checkJoin(s *segment, period *importPeriod) {
	if period.isInitial || period.start >= period.end {
		return
	}
	if start, at := c.findLateJoin(c.due, s, period); at != fabric.Never {
		c.addViolation(report.LateMoves, c.newFinding(at), "has not completed tenant segment %d, which it needs since %s s", s.vni, c.formatTime(start))
		return
	}
	c.countDelay(report.LateMoves, interval{period.start, min(period.completeAt, period.end)}, func(networks *view, _ bool) bool {
		_, at := c.findLateJoin(networks, s, period)
		return at != fabric.Never
	})
}

// findLateJoin returns the first instant at which the join of period is overdue, or Never, and since when it is needed.
func (c *routerCheck) findLateJoin(networks *view, s *segment, period *importPeriod) (start, at fabric.Instant) {
	start, at = period.start, c.findIncompleteJoin(networks, period, period.start, nil)
	for _, l := range c.router.links {
		for _, current := range c.racks[l.rack].findHostings(s) {
			if current.contains(period.start) && period.start.Sub(current.start) < moveDeadline {
				if lateAt := c.findIncompleteJoin(networks, period, current.start, &c.racks[l.rack]); lateAt < at {
					start, at = current.start, lateAt
				}
			}
		}
	}
	return start, at
}

// findIncompleteJoin returns the first instant at which a join that is needed since start is overdue, or
// Never. The deadline of a move into origin applies only while the switch is reachable from there.
func (c *routerCheck) findIncompleteJoin(networks *view, period *importPeriod, start fabric.Instant, origin *rack) fabric.Instant {
	return networks.move.findFirst(interval{start.Add(moveDeadline), min(period.completeAt, period.end, c.table.end)}, func(state *network, _ fabric.Instant) bool {
		return state.hasSession(c.router) && !state.hasFlags(c.router, flagUnsynchronized) && (origin == nil || state.isReachable(c.router, origin))
	})
}

// reportMoves turns the merged outcomes into violations and distributions.
func (c *checker) reportMoves(results *findings, output *report.Report) {
	var resyncs []interval
	for _, reflector := range c.reflectors {
		for _, process := range reflector.incarnations[1:] {
			resyncs = append(resyncs, interval{process.start, min(process.getServingStart(), process.end)})
		}
	}
	var samples, excused moveSamples
	bySecond := map[int][]float64{}
	for index, result := range results.moveOutcomes {
		vm, position := c.findEventStay(index)
		move, location := &vm.stays[position], finding{vm: int32(c.truth.Events[index].VM)}
		if result.late != nil {
			location.at, location.router = result.lateAt, result.late
			results.addViolation(report.LateMoves, location, "does not point to rack %d or a later location, %v after the move (late switches: %d)",
				move.rack, result.lateAt.Sub(move.start), result.lateCount)
		}
		if move.rack == fabric.NoRack || vm.stays[position-1].rack == fabric.NoRack {
			continue
		}
		isDuringResync := slices.ContainsFunc(resyncs, func(span interval) bool { return span.contains(move.start) })
		if result.excused != nil {
			location.at, location.router = move.start.Add(result.excusedDelay), result.excused
			results.addSlowSample("excused_move_ms", result.excusedDelay, location, "did not point to rack %d for %v", move.rack, result.excusedDelay)
			excused.add(result.excusedDelay, move.isJoin, isDuringResync)
		}
		if result.last == nil {
			if result.excused == nil {
				results.exempted[exemptMoveWithoutSample]++
			}
			continue
		}
		latency := result.lastAt.Sub(move.start)
		location.at, location.router = result.lastAt, result.last
		results.addSlowSample("move_ms", latency, location, "was last to point to rack %d, %v after the move (join: %t)", move.rack, latency, move.isJoin)
		samples.add(latency, move.isJoin, isDuringResync)
		second := int(c.convertToSeconds(move.start))
		bySecond[second] = append(bySecond[second], convertToMilliseconds(latency))
	}
	output.MoveTimeline = report.NewTimeline(bySecond)
	output.Move = report.NewFigure(samples.all, excused.all)
	output.MoveDuringResync = report.NewFigure(samples.duringResync, excused.duringResync)
	output.MoveWithJoin = report.NewFigure(samples.withJoin, excused.withJoin)
}

// moveSamples holds the samples of each figure of moves, in milliseconds.
type moveSamples struct{ all, duringResync, withJoin []float64 }

func (samples *moveSamples) add(latency time.Duration, isJoin, isDuringResync bool) {
	samples.all = append(samples.all, convertToMilliseconds(latency))
	if isJoin {
		samples.withJoin = append(samples.withJoin, convertToMilliseconds(latency))
	}
	if isDuringResync {
		samples.duringResync = append(samples.duringResync, convertToMilliseconds(latency))
	}
}
