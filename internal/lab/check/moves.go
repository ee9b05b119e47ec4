package check

import (
	"slices"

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
}

func (o *outcome) merge(other outcome) {
	if other.last != nil && (o.last == nil || other.lastAt > o.lastAt || other.lastAt == o.lastAt && other.last.index < o.last.index) {
		o.last, o.lastAt = other.last, other.lastAt
	}
	if other.late != nil && (o.late == nil || other.lateAt < o.lateAt || other.lateAt == o.lateAt && other.late.index < o.late.index) {
		o.late, o.lateAt = other.late, other.lateAt
	}
	o.lateCount += other.lateCount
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
		}
	}
}

// checkMove finds the intervals in which the switch points neither to the given stay nor to a later
// one, starting from the entry firstEntry. The next stay takes over at its own deadline.
func (c *routerCheck) checkMove(index, firstEntry int) {
	move, stayEnd := &c.vm.stays[index], c.vm.getStayEnd(index)
	deadline, nextDeadline := move.start.Add(moveDeadline), addSaturating(stayEnd, moveDeadline)
	isOwnRack := c.router.hasRack(move.rack)
	isDue := func(state *network, at fabric.Instant) bool { return c.findMoveExemption(state, index, at) == "" }
	convergedAt, lateAt := fabric.Instant(0), fabric.Never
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
		lateAt = min(lateAt, c.findFirstDue(overdue, move, isDue))
	}
	result := &c.moveOutcomes[move.event]
	if lateAt != fabric.Never {
		result.merge(outcome{late: c.router, lateAt: lateAt, lateCount: 1})
	}
	if convergedAt == 0 {
		return
	}
	reason := c.findMoveExemption(c.moveSampling.getNetwork(deadline), index, deadline)
	if reason == "" || lateAt < convergedAt || convergedAt < deadline && isDue(c.moveSampling.getNetwork(convergedAt), convergedAt) {
		result.merge(outcome{last: c.router, lastAt: convergedAt})
	} else {
		c.exempted[reason]++
	}
}

// findMoveExemption returns why the switch need not know the given stay at at, or "".
func (c *routerCheck) findMoveExemption(state *network, index int, at fabric.Instant) string {
	move := &c.vm.stays[index]
	if !state.isReachable(c.router, &c.racks[move.rack]) || c.isAnnouncementMissed(state, move, c.router, at) {
		return exemptMoveUnreachable
	}
	for _, later := range c.vm.stays[index+1:] {
		if later.start > at {
			break
		}
		if !state.isReachable(c.router, &c.racks[later.rack]) || c.isAnnouncementMissed(state, &later, c.router, at) {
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
		!slices.ContainsFunc(v.advertisements, func(sent advertisement) bool {
			return sent.Rack == move.rack && sent.Flag == 0 && interval{move.start, at}.contains(sent.Time)
		})
}

// findFirstDue returns the first instant of overdue at which isDue holds, or Never. The deadline of
// move starts again when its announcement can no longer be missed, as it does when a path returns.
func (c *routerCheck) findFirstDue(overdue interval, move *stay, isDue func(*network, fabric.Instant) bool) fabric.Instant {
	for {
		at := c.move.findFirst(overdue, isDue)
		if at == fabric.Never {
			return at
		}
		missedAt := c.current.findFirst(interval{max(move.start, at.Add(-moveDeadline)), at}, func(state *network, _ fabric.Instant) bool {
			return c.isAnnouncementMissed(state, move, c.router, at)
		})
		if missedAt == fabric.Never {
			return at
		}
		overdue.start = addSaturating(c.current.getNetwork(missedAt).end, moveDeadline)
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
	window, key := interval{move.start, at.Add(-moveDeadline / 2)}, c.truth.VMs[c.truth.Events[move.event].VM].Key
	return slices.ContainsFunc(c.racks[move.rack].links, func(l *link) bool {
		isConfirmation := func(record history.Record) bool {
			if record.Kind != history.KindConfirmation || record.Key != key || record.Rack != move.rack || !window.contains(record.Time) {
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
	start, at := period.start, c.findIncompleteJoin(period, period.start, nil)
	for _, l := range c.router.links {
		hostings := c.racks[l.rack].hostings
		first, _ := slices.BinarySearchFunc(hostings, s.index, func(h hosting, index int) int { return h.segment.index - index })
		for ; first < len(hostings) && hostings[first].segment == s; first++ {
			if current := hostings[first]; current.contains(period.start) && period.start.Sub(current.start) < moveDeadline {
				if lateAt := c.findIncompleteJoin(period, current.start, &c.racks[l.rack]); lateAt < at {
					start, at = current.start, lateAt
				}
			}
		}
	}
	if at != fabric.Never {
		c.addViolation(report.LateMoves, c.newFinding(at), "has not completed tenant segment %d, which it needs since %s s", s.vni, c.formatTime(start))
	}
}

// findIncompleteJoin returns the first instant at which a join that is needed since start is overdue, or
// Never. The deadline of a move into origin applies only while the switch is reachable from there.
func (c *routerCheck) findIncompleteJoin(period *importPeriod, start fabric.Instant, origin *rack) fabric.Instant {
	return c.move.findFirst(interval{start.Add(moveDeadline), min(period.completeAt, period.end, c.table.end)}, func(state *network, _ fabric.Instant) bool {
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
	var all, duringResync, withJoin []float64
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
		if result.last == nil {
			results.exempted[exemptMoveWithoutSample]++
			continue
		}
		latency := result.lastAt.Sub(move.start)
		location.at, location.router = result.lastAt, result.last
		results.addSlowSample("move_ms", latency, location, "was last to point to rack %d, %v after the move (join: %t)", move.rack, latency, move.isJoin)
		all = append(all, convertToMilliseconds(latency))
		second := int(c.convertToSeconds(move.start))
		bySecond[second] = append(bySecond[second], convertToMilliseconds(latency))
		if move.isJoin {
			withJoin = append(withJoin, convertToMilliseconds(latency))
		}
		if slices.ContainsFunc(resyncs, func(span interval) bool { return span.contains(move.start) }) {
			duringResync = append(duringResync, convertToMilliseconds(latency))
		}
	}
	output.MoveTimeline = report.NewTimeline(bySecond)
	output.Move, output.MoveDuringResync, output.MoveWithJoin = report.NewDistribution(all), report.NewDistribution(duringResync), report.NewDistribution(withJoin)
}
