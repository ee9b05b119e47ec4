package check

import (
	"cmp"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
)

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
	// reason explains the last use beyond the deadline that is no violation, which ends at exemptUntil.
	reason, exemptUntil := "", fabric.Instant(0)
	for _, l := range current.links {
		c.forwarding.visitUsage(l, interval{current.fault.StartedAt, overdue.end}, func(used interval) {
			late := interval{max(used.start, overdue.start), min(used.end, overdue.end)}
			if used.start < overdue.start {
				stoppedAt = max(stoppedAt, late.end)
			}
			if lateAt = min(lateAt, c.relaying.failover.findFirst(late, isDue)); lateAt == fabric.Never && late.end > exemptUntil {
				if explanation := c.explainDelay(late, func(networks *view, _ bool) bool {
					return networks.failover.findFirst(late, isDue) != fabric.Never
				}); explanation != "" {
					reason, exemptUntil = explanation, late.end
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
		result.merge(outcome{exempt: c.router, exemptDelay: exemptUntil.Sub(overdue.start) + failoverDeadline})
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
// checked switch, which has had no reflector since the deadline, and no other link of the rack can take the packet.
// The link may as well be slow, and promise 5, which outranks promise 2, then requires the switch to send on it.
func (c *routerCheck) isOnlyPathOfCutOffSwitch(failed *failure, record *history.Record) bool {
	sent := c.findPacket(record.Packet)
	if failed.owner != c.router || failed.fault.Action != history.ActionLinkBlackhole || sent < 0 {
		return false
	}
	state := c.physical.failover.getNetwork(record.Time)
	isAlternative := func(l *link) bool {
		return l.owner.ID != c.packets[sent].ingress && state.isLinkWorking(l, flagUnsynchronized) && state.canExchange(c.router, l.owner)
	}
	hasSession := func(past *network, _ fabric.Instant) bool { return past.hasSession(c.router) }
	return !slices.ContainsFunc(c.racks[record.Rack].links, isAlternative) &&
		c.physical.failover.findFirst(interval{failed.getOverdueInterval().start, record.Time + 1}, hasSession) == fabric.Never
}
