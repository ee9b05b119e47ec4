package check

import (
	"slices"
	"sync"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
)

// timelines holds views of the same faults. Prolonging every fault by a deadline gives the network
// that has worked without interruption for that long, which restarts the deadline when a path returns.
type timelines struct {
	// current is what works at an instant.
	current timeline
	// failover and move are what has worked for failoverDeadline and moveDeadline.
	failover, move timeline
	// The sampling timelines select the samples of the figures. A restarted router counts
	// in them as soon as it serves, so that its restartDeadline hides no latency.
	currentSampling, failoverSampling, moveSampling timeline
	// recovery is what a restarting router can reach: move, but with restarts taking only the time to connect.
	recovery timeline
}

func (c *checker) buildTimelines(results *findings) {
	var faults, recovery, certain []condition
	for _, current := range c.faults {
		if !current.affectsForwarding() || current.Action == history.ActionDrain {
			continue
		}
		entry := condition{interval: current.possible, fault: current}
		faults = append(faults, entry)
		if current.Action != history.ActionImpair || current.Loss >= 1 {
			certain = append(certain, condition{interval: current.certain, fault: current})
		}
		if current.Action != history.ActionKill {
			entry.interval = entry.extend(moveDeadline)
		}
		recovery = append(recovery, entry)
	}
	c.recovery = c.buildTimeline(append(recovery, c.listConnectionConditions()...))
	// A switch's time to catch up runs only while it has a reflector that must serve it.
	faults = append(faults, c.listRestartConditions(c.reflectors, faults, results)...)
	faults = append(faults, c.listRestartConditions(c.switches, faults, results)...)
	c.current = c.buildTimeline(faults)
	c.failover = c.buildTimeline(extendConditions(faults, failoverDeadline))
	c.move = c.buildTimeline(extendConditions(faults, moveDeadline))
	c.currentSampling, c.failoverSampling, c.moveSampling = c.current, c.failover, c.move
	if served := slices.DeleteFunc(slices.Clone(faults), func(entry condition) bool { return entry.phase == flagCatchingUp }); len(served) < len(faults) {
		c.currentSampling = c.buildTimeline(served)
		c.failoverSampling = c.buildTimeline(extendConditions(served, failoverDeadline))
		c.moveSampling = c.buildTimeline(extendConditions(served, moveDeadline))
	}

	certainTimeline := c.buildTimeline(certain)
	for _, current := range c.switches {
		current.isolations = listIsolations(certainTimeline, current)
	}
	for index := range c.racks {
		links := c.racks[index].links
		c.racks[index].getDetachments = sync.OnceValue(func() []interval {
			return c.failover.listIntervals(func(state *network) bool {
				return !slices.ContainsFunc(links, func(l *link) bool { return state.isLinkWorking(l, flagUnsynchronized) })
			})
		})
	}
}

// connectionAllowance is how long, besides three round trips between sites, a session with a new process may take to open.
const connectionAllowance = 200 * time.Millisecond

// listConnectionConditions returns the start of each restart of a reflector, in which nobody can have reached it.
func (c *checker) listConnectionConditions() (conditions []condition) {
	for _, current := range c.reflectors {
		for _, process := range current.incarnations[1:] {
			connectedAt := min(process.start.Add(connectionAllowance+3*c.truth.SiteRTT), process.getServingStart(), process.end)
			conditions = append(conditions, condition{interval: interval{process.start, connectedAt}, router: current, phase: flagUnsynchronized})
		}
	}
	return conditions
}

func extendConditions(conditions []condition, duration time.Duration) []condition {
	extended := slices.Clone(conditions)
	for index := range extended {
		extended[index].interval = extended[index].extend(duration)
	}
	return extended
}

// listRestartConditions returns the phases of each restart of routers, and reports each switch that
// was not synchronized after restartDeadline with a reflector.
func (c *checker) listRestartConditions(routers []*router, faults []condition, results *findings) (conditions []condition) {
	getTimeline := sync.OnceValue(func() timeline { return c.buildTimeline(faults) })
	for _, current := range routers {
		for _, process := range current.incarnations[1:] {
			servingAt, deadline := process.getServingStart(), process.start.Add(restartDeadline)
			if servingAt > deadline {
				deadline = findRestartDeadline(getTimeline(), current, process.start)
			}
			if !current.isReflector && deadline < min(servingAt, process.end, c.end) {
				results.addViolation(report.LateMoves, finding{at: deadline, router: current, vm: noVM},
					"had no table %v after its restart", deadline.Sub(process.start))
			}
			synchronizedAt := min(servingAt, deadline, process.end)
			caughtUpAt := min(max(synchronizedAt, process.start.Add(restartDeadline)), process.end)
			conditions = append(conditions,
				condition{interval: interval{process.start, synchronizedAt}, router: current, phase: flagUnsynchronized | flagCatchingUp},
				condition{interval: interval{process.start, caughtUpAt}, router: current, phase: flagCatchingUp})
		}
	}
	return conditions
}

// findRestartDeadline returns when r has had a session for restartDeadline, counting from start.
func findRestartDeadline(networks timeline, r *router, start fabric.Instant) fabric.Instant {
	for _, span := range networks.listIntervals(func(state *network) bool { return state.hasSession(r) }) {
		if deadline := max(span.start, start).Add(restartDeadline); deadline < span.end {
			return deadline
		}
	}
	return fabric.Never
}
