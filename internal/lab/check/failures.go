package check

import (
	"cmp"
	"slices"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
	"bilvane.example/evpn/internal/node"
)

// failure is one link or one switch that a fault stopped.
type failure struct {
	index    int
	fault    *fault
	owner    *router
	links    []*link
	isSwitch bool
	// detectedAt is the first detection by any node, or Never.
	detectedAt fabric.Instant
}

// getOverdueInterval returns when no reachable switch may use the failed attachments. A failure
// that nobody detects is timed as if detection had taken detectionAllowance.
func (f *failure) getOverdueInterval() interval {
	start := f.detectedAt
	if start == fabric.Never {
		start = f.fault.certain.start.Add(detectionAllowance)
	}
	return interval{start.Add(failoverDeadline), f.fault.certain.end}
}

// reaches reports whether target is reachable from the origin of f: the switch of a failed link, or
// any reflector of a failed switch.
func (f *failure) reaches(state *network, target *router) bool {
	switch {
	case state.isStarved || state.hasFlags(target, flagStopped|flagUnsynchronized):
		return false
	case f.isSwitch:
		return slices.ContainsFunc(f.owner.reflectors, func(origin *router) bool { return state.areJoined(origin, target) })
	}
	return target == f.owner || !state.hasFlags(f.owner, flagUnsynchronized) && state.areJoined(f.owner, target)
}

func (c *checker) listFailures() {
	addFailure := func(created *failure) {
		created.index, created.detectedAt = len(c.failures), fabric.Never
		c.failures = append(c.failures, created)
		for _, l := range created.links {
			l.failures = append(l.failures, created)
		}
	}
	for _, current := range c.faults {
		for _, l := range current.links {
			if current.stopsLinks() {
				addFailure(&failure{fault: current, owner: l.owner, links: []*link{l}})
			}
		}
		for _, target := range current.routers {
			if current.stopsRouters() && len(target.links) > 0 {
				addFailure(&failure{fault: current, owner: target, links: target.links, isSwitch: true})
			}
		}
	}
}

// matchDetections dates each failure and counts the detections that no fault explains.
func (c *checker) matchDetections(results *findings) {
	for _, process := range c.processes {
		observer := c.routersByID[process.log.Node]
		if process.log.Role == history.RoleRack {
			observer = nil
		}
		for _, record := range process.detections {
			peer := c.routersByID[record.Node]
			if peer == nil || record.Time < c.run.LoadStart || record.Time > c.run.SettledAt {
				continue
			}
			failedLink := c.findLink(record.Rack, record.Node)
			dateFailures(peer, failedLink, record.Time)
			if !slices.ContainsFunc(c.faults, func(f *fault) bool { return f.explainsDetection(observer, peer, failedLink, record.Time) }) {
				results.addViolation(report.FalseDetection, finding{at: record.Time, vm: noVM}, "%s", c.formatDetection(process, &record))
			}
		}
	}
}

func dateFailures(peer *router, failedLink *link, at fabric.Instant) {
	for _, l := range peer.links {
		for _, current := range l.failures {
			if (current.isSwitch || l == failedLink) && current.fault.possible.extend(detectionAllowance).contains(at) {
				current.detectedAt = min(current.detectedAt, at)
			}
		}
	}
}

// explainsDetection reports whether f touched the link or either end of the session or tunnel.
// observer is nil for a rack process, and failedLink for a session or tunnel.
func (f *fault) explainsDetection(observer, peer *router, failedLink *link, at fabric.Instant) bool {
	switch {
	case !f.affectsForwarding() || !f.possible.extend(moveDeadline+f.Delay+f.Jitter).contains(at):
		return false
	case f.Action == history.ActionPartition:
		return failedLink == nil && (f.isTarget[peer.index] || observer != nil && f.isTarget[observer.index])
	}
	return f.isTarget[peer.index] || observer != nil && f.isTarget[observer.index] || slices.Contains(f.links, failedLink)
}

func (c *checker) formatDetection(process *incarnation, record *history.Record) string {
	observer, subject := process.log.Name, "its tunnel to "
	if process.log.Role != history.RoleRack {
		observer = c.formatRouter(process.log.Node)
	}
	switch node.DetectionKind(record.Flag) {
	case node.LinkFailure:
		subject = "the link from " + formatRack(record.Rack) + " to "
	case node.SessionFailure:
		subject = "its session to "
	}
	return observer + " declared " + subject + c.formatRouter(record.Node) + " down"
}

// checkWithdrawals times each failure on one switch.
func (c *routerCheck) checkWithdrawals() {
	for _, current := range c.failures {
		if !current.isSwitch || current.owner != c.router {
			c.checkWithdrawal(current)
		}
	}
}

func (c *routerCheck) checkWithdrawal(current *failure) {
	overdue := current.getOverdueInterval()
	overdue.end = min(overdue.end, c.table.end)
	isDue := func(state *network, _ fabric.Instant) bool { return current.reaches(state, c.router) }
	stoppedAt, lateAt := current.fault.StartedAt, fabric.Never
	// reason explains the last use beyond the deadline that is no violation, which ends at excusedUntil.
	reason, excusedUntil := "", fabric.Instant(0)
	for _, l := range current.links {
		c.forwarding.visitUsage(l, interval{current.fault.StartedAt, overdue.end}, func(used interval) {
			late := interval{max(used.start, overdue.start), min(used.end, overdue.end)}
			if used.start < overdue.start {
				stoppedAt = max(stoppedAt, late.end)
			}
			if lateAt = min(lateAt, c.relaying.failover.findFirst(late, isDue)); lateAt == fabric.Never && late.end > excusedUntil {
				if explanation := c.explainDelay(late, func(networks *view, _ bool) bool {
					return networks.failover.findFirst(late, isDue) != fabric.Never
				}); explanation != "" {
					reason, excusedUntil = explanation, late.end
				}
			}
		})
	}
	result := &c.failureOutcomes[current.index]
	if lateAt != fabric.Never {
		result.merge(outcome{late: c.router, lateAt: lateAt, lateCount: 1})
	}
	hasPath := func(networks *view, at fabric.Instant) bool { return isDue(networks.failover.getNetwork(at), at) }
	switch {
	case lateAt == fabric.Never && stoppedAt == overdue.end && overdue.end <= overdue.start:
		c.exempted[exemptFailureUndone]++
	case lateAt == fabric.Never && hasPhysicalPath(reason):
		result.merge(outcome{excused: c.router, excusedDelay: excusedUntil.Sub(overdue.start) + failoverDeadline})
		c.addExemption(report.LateWithdrawals, reason)
	case lateAt < stoppedAt, hasPath(c.sampling, overdue.start), stoppedAt < overdue.start && (hasPath(c.physical, overdue.start) || hasPath(c.physical, stoppedAt)):
		result.merge(outcome{last: c.router, lastAt: stoppedAt})
	default:
		c.exempted[cmp.Or(reason, exemptWithdrawalUnreachable)]++
	}
}

// checkUnicast handles a packet sent to an attachment that has failed.
func (c *routerCheck) checkUnicast(record *history.Record) {
	target := c.findLink(record.Rack, record.Node)
	for _, current := range target.failures {
		// While the attachment is a next hop, checkWithdrawals has counted the violation.
		if !current.getOverdueInterval().contains(record.Time) || c.forwarding.isNextHopUsed(target, record.Time) {
			continue
		}
		if c.isOnlyPathOfCutOffSwitch(current, record) {
			c.exempted[exemptSendWithoutPath]++
			continue
		}
		isOverdue := func(networks *view, _ bool) bool {
			return current.reaches(networks.failover.getNetwork(record.Time), c.router)
		}
		if isOverdue(c.relaying, true) {
			c.addViolation(report.LateWithdrawals, c.newLinkFinding(record.Time, target), "sent %s to the failed attachment %s",
				formatPacket(record.Packet, record.Key, record.SourceRack), formatLink(target))
			return
		}
		c.countDelay(report.LateWithdrawals, interval{record.Time, record.Time + 1}, isOverdue)
	}
}

// isOnlyPathOfCutOffSwitch reports whether the packet of record had no path at all: failed is a blackhole on a link of the
// checked switch, which has had no reflector since the deadline, and no other next hop of the rack can take the packet.
// The link may as well be slow, and promise 5, which outranks promise 2, then requires the switch to send on it.
func (c *routerCheck) isOnlyPathOfCutOffSwitch(failed *failure, record *history.Record) bool {
	sent := c.findPacket(record.Packet)
	if failed.owner != c.router || failed.fault.Action != history.ActionLinkBlackhole || sent < 0 {
		return false
	}
	state := c.physical.failover.getNetwork(record.Time)
	isAlternative := func(l *link) bool {
		return l.owner.ID != c.packets[sent].ingress && c.forwarding.isNextHopUsed(l, record.Time) &&
			state.isLinkWorking(l, flagUnsynchronized) && state.canExchange(c.router, l.owner)
	}
	hasSession := func(past *network, _ fabric.Instant) bool { return past.hasSession(c.router) }
	return !slices.ContainsFunc(c.racks[record.Rack].links, isAlternative) &&
		c.physical.failover.findFirst(interval{failed.getOverdueInterval().start, record.Time + 1}, hasSession) == fabric.Never
}

func (c *checker) reportFailures(results *findings, output *report.Report) {
	var samples, excused []float64
	for index, result := range results.failureOutcomes {
		current, subject := c.failures[index], c.failures[index].owner.Name
		if !current.isSwitch {
			subject = formatLink(current.links[0])
		}
		location, figures := finding{vm: noVM, links: current.links}, &output.Faults[current.fault.index]
		if result.late != nil {
			location.at, location.router = result.lateAt, result.late
			results.addViolation(report.LateWithdrawals, location, "still uses %s, %v after its %s (late switches: %d)",
				subject, result.lateAt.Sub(current.fault.StartedAt), current.fault.Action, result.lateCount)
		}
		if result.excused != nil {
			location.at, location.router = current.getOverdueInterval().start.Add(result.excusedDelay-failoverDeadline), result.excused
			results.addSlowSample("excused_withdrawal_ms", result.excusedDelay, location, "used %s for %v after the first detection", subject, result.excusedDelay)
			excused = append(excused, convertToMilliseconds(result.excusedDelay))
		}
		if current.detectedAt == fabric.Never {
			results.exempted[exemptFailureUndetected]++
			continue
		}
		raiseFigure(&figures.Detection, convertToMilliseconds(current.detectedAt.Sub(current.fault.StartedAt)))
		if result.last != nil {
			latency := max(0, result.lastAt.Sub(current.detectedAt))
			location.at, location.router = result.lastAt, result.last
			results.addSlowSample("withdrawal_ms", latency, location, "was last to stop using %s, %v after the first detection", subject, latency)
			samples = append(samples, convertToMilliseconds(latency))
			raiseFigure(&figures.Withdrawal, convertToMilliseconds(latency))
		}
	}
	output.Withdrawal = report.NewFigure(samples, excused)
}

func raiseFigure(figure **float64, value float64) {
	if *figure == nil || value > **figure {
		*figure = &value
	}
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1000
}
