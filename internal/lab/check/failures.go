package check

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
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
// that nobody detects is timed as if detection had taken detectionGracePeriod.
func (f *failure) getOverdueInterval() interval {
	start := f.detectedAt
	if start == fabric.Never {
		start = f.fault.certain.start.Add(detectionGracePeriod)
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
			if (current.isSwitch || l == failedLink) && current.fault.possible.extend(detectionGracePeriod).contains(at) {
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
