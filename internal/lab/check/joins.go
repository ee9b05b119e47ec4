package check

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/report"
)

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
	c.countDelay(report.LateMoves, interval{period.start, min(period.completeAt, period.partialAt, period.end)}, func(networks *view, _ bool) bool {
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
	return networks.move.findFirst(interval{start.Add(moveDeadline), min(period.completeAt, period.partialAt, period.end, c.table.end)}, func(state *network, _ fabric.Instant) bool {
		return state.hasSession(c.router) && !state.hasFlags(c.router, flagUnsynchronized) && (origin == nil || state.isReachable(c.router, origin))
	})
}
