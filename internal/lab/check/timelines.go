package check

import (
	"slices"
	"sync"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
)

// view is what works under one set of conditions and limits. Prolonging every condition by a deadline gives the
// network that has worked without interruption for that long, which restarts the deadline when a path returns.
type view struct {
	// current is what works at an instant.
	current timeline
	// failover and move are what has worked for failoverDeadline and moveDeadline.
	failover, move timeline
}

// timelines holds views of the same faults. Only due, relaying and sampling apply exemption 6.
type timelines struct {
	// due decides the deadlines.
	due *view
	// dueWithCPU is due without CPU starvation, which exempts no wrong answer.
	dueWithCPU *view
	// relaying is due for withdrawals and for moves that need no join: a restarted reflector counts after relayDeadline.
	relaying *view
	// sampling is due, except that a restarted router counts as soon as it serves, so that its
	// restartDeadline hides no latency.
	sampling *view
	// physical is sampling with every hop that passes some packets.
	physical *view
	// lasting is what has worked for moveDeadline, with restarts taking only the time to connect.
	lasting timeline
	// getChains returns what the faults alone leave of the configured sessions, for exemption 1.
	getChains func() timeline
	// getWorkingLinks returns due.current without CPU starvation, for exemption 3.
	getWorkingLinks func() timeline
}

func (m *model) buildView(conditions []condition, limits hopLimits) *view {
	return &view{
		m.buildTimeline(conditions, limits),
		m.buildTimeline(extendConditions(conditions, failoverDeadline), limits), m.buildTimeline(extendConditions(conditions, moveDeadline), limits),
	}
}

func (c *checker) buildTimelines(results *findings) {
	var faults, lasting, certain, starvation []condition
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
		lasting = append(lasting, entry)
	}
	for _, period := range c.run.Starvation {
		starvation = append(starvation, condition{interval: interval{period.Start, period.End}, isExemption: true})
	}
	c.lasting = c.buildTimeline(append(lasting, c.listConnectionConditions()...), deadlineLimits)
	c.getChains = sync.OnceValue(func() timeline {
		return c.buildTimeline(faults, hopLimits{c.oracle.RecoveryTimeout, physicalLimits.maxLoss})
	})

	// A switch's time to catch up runs only while it has a reflector that must serve it.
	injected := slices.Concat(faults, starvation)
	due := slices.Concat(injected, c.listRestartConditions(c.reflectors, injected, joinDeadline, results), c.listImpairedRecoveries())
	switchRestarts := c.listRestartConditions(c.switches, due, restartDeadline, results)
	due = append(due, switchRestarts...)
	c.due = c.buildView(due, deadlineLimits)
	c.dueWithCPU, c.sampling = c.due, c.due
	if nonexempt := removeExemptions(due); len(nonexempt) < len(due) {
		c.dueWithCPU = c.buildView(nonexempt, deadlineLimits)
	}
	c.relaying = c.due
	if reflectorRestarts := c.listRestartConditions(c.reflectors, injected, relayDeadline, results); len(reflectorRestarts) > 0 {
		c.relaying = c.buildView(slices.Concat(injected, reflectorRestarts, switchRestarts), deadlineLimits)
	}
	served := slices.DeleteFunc(slices.Clone(due), func(entry condition) bool { return entry.phase == flagCatchingUp })
	if len(served) < len(due) {
		c.sampling = c.buildView(served, deadlineLimits)
	}
	c.physical = c.sampling
	if len(starvation) > 0 || slices.ContainsFunc(c.faults, func(f *fault) bool { return f.Action == history.ActionImpair }) {
		c.physical = c.buildView(removeExemptions(served), physicalLimits)
	}
	c.getWorkingLinks = sync.OnceValue(func() timeline { return c.buildTimeline(removeExemptions(served), deadlineLimits) })

	certainTimeline := c.buildTimeline(certain, physicalLimits)
	for _, current := range c.switches {
		current.isolations = listIsolations(certainTimeline, current)
	}
	// A VM is silent on a link whose round trip exceeds the address timeout.
	getAttachments := sync.OnceValue(func() timeline {
		return c.buildTimeline(faults, hopLimits{c.oracle.AddressTimeout / 2, physicalLimits.maxLoss})
	})
	for index := range c.racks {
		c.racks[index].getDetachments = sync.OnceValue(func() []interval { return listDetachments(getAttachments(), c.racks[index].links) })
	}
}

// removeExemptions returns conditions without CPU starvation and impaired recoveries.
func removeExemptions(conditions []condition) []condition {
	return slices.DeleteFunc(slices.Clone(conditions), func(entry condition) bool { return entry.isExemption })
}

// listDetachments returns the intervals in which none of links works. A link that works for less than
// failoverDeadline between two of them has not attached its rack.
func listDetachments(networks timeline, links []*link) (detachments []interval) {
	for _, span := range networks.listIntervals(func(state *network) bool {
		return !slices.ContainsFunc(links, func(l *link) bool { return state.isLinkWorking(l, 0) })
	}) {
		if last := len(detachments) - 1; last >= 0 && span.start.Sub(detachments[last].end) < failoverDeadline {
			detachments[last].end = span.end
		} else {
			detachments = append(detachments, span)
		}
	}
	return detachments
}

// connectionGracePeriod is how long, besides its round trips, a session with a new process may take to open.
const connectionGracePeriod = 200 * time.Millisecond

// listConnectionConditions returns the start of each restart of a reflector, in which nobody, or no other region, can have reached it.
func (c *checker) listConnectionConditions() (conditions []condition) {
	for _, current := range c.reflectors {
		for _, process := range current.incarnations[1:] {
			addPhase := func(phase routerFlags, roundTrip time.Duration) {
				connectedAt := min(process.start.Add(connectionGracePeriod+3*roundTrip), process.getServingStart(), process.end)
				conditions = append(conditions, condition{interval: interval{process.start, connectedAt}, router: current, phase: phase})
			}
			addPhase(flagUnsynchronized, c.oracle.SiteRTT)
			addPhase(flagConnectingRegions, c.oracle.getLongestRTT())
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
// was not synchronized after grace period with a reflector.
func (c *checker) listRestartConditions(routers []*router, faults []condition, gracePeriod time.Duration, results *findings) (conditions []condition) {
	getTimeline := sync.OnceValue(func() timeline { return c.buildTimeline(faults, deadlineLimits) })
	getPhysicalTimeline := sync.OnceValue(func() timeline { return c.buildTimeline(removeExemptions(faults), physicalLimits) })
	for _, current := range routers {
		for _, process := range current.incarnations[1:] {
			servingAt, deadline := process.getServingStart(), process.start.Add(gracePeriod)
			if servingAt > deadline {
				deadline = findRestartDeadline(getTimeline(), current, process.start, gracePeriod)
			}
			switch waiting := (interval{process.start, min(servingAt, process.end, c.end)}); {
			case current.isReflector || waiting.end.Sub(waiting.start) <= gracePeriod:
			case deadline < waiting.end:
				results.addViolation(report.LateMoves, finding{at: deadline, router: current, vm: noVM},
					"had no table %v after its restart", deadline.Sub(process.start))
			case findRestartDeadline(getPhysicalTimeline(), current, process.start, gracePeriod) < waiting.end:
				results.addExemption(report.LateMoves, c.nameResourceExemption(waiting))
			}
			synchronizedAt := min(servingAt, deadline, process.end)
			caughtUpAt := min(max(synchronizedAt, process.start.Add(gracePeriod)), process.end)
			conditions = append(conditions,
				condition{interval: interval{process.start, synchronizedAt}, router: current, phase: flagUnsynchronized | flagCatchingUp},
				condition{interval: interval{process.start, caughtUpAt}, router: current, phase: flagCatchingUp})
		}
	}
	return conditions
}

// listImpairedRecoveries applies exemption 6 to the recoveries of reflectors. Exemption 1 lets them skip no source behind a heavily
// impaired hop, so joinDeadline counts from the end of that impairment. It ends by restartDeadline in any case.
func (c *checker) listImpairedRecoveries() (conditions []condition) {
	for _, reflector := range c.reflectors {
		for _, process := range reflector.incarnations[1:] {
			recovering := interval{process.start, min(process.getServingStart(), process.end, process.start.Add(restartDeadline))}
			// Each impairment must begin before the time that the earlier ones leave has ended.
			deadline := process.start.Add(joinDeadline)
			for previous := fabric.Instant(0); previous != deadline; {
				previous = deadline
				for _, f := range c.faults {
					window := interval{recovering.start, min(recovering.end, deadline)}
					if c.interruptsSource(f, reflector, window) {
						// The deadline of a join starts again when a path returns.
						deadline = max(deadline, f.possible.extend(joinDeadline).end)
					} else if f.impairsSource(reflector, window) {
						deadline = max(deadline, f.possible.extend(joinDeadline).end)
						span := interval{recovering.start, min(recovering.end, deadline)}
						conditions = append(conditions, condition{interval: span, router: reflector, phase: flagUnsynchronized | flagCatchingUp, isExemption: true})
					}
				}
			}
		}
	}
	return conditions
}

// isSourceOf reports whether the recovery of reflector may await r during span: r is a reflector, or a switch of one that is itself restarting.
func (r *router) isSourceOf(reflector *router, span interval) bool {
	isRestarting := func(other *router) bool {
		return other == reflector || slices.ContainsFunc(other.incarnations[1:], func(process *incarnation) bool {
			return span.overlaps(interval{process.start, min(process.getServingStart(), process.end)})
		})
	}
	return r.isReflector || slices.ContainsFunc(r.reflectors, isRestarting)
}

// interruptsSource reports whether f stops a source of reflector during span, or separates one from a reflector with which it has a session.
func (c *checker) interruptsSource(f *fault, reflector *router, span interval) bool {
	if !f.stopsRouters() && f.Action != history.ActionPartition || !f.possible.overlaps(span) {
		return false
	}
	return slices.ContainsFunc(slices.Concat(c.reflectors, c.switches), func(source *router) bool {
		peers, isInterrupted := source.reflectors, f.isTarget[source.index]
		if source.isReflector {
			peers = c.reflectors
		}
		if f.Action == history.ActionPartition {
			isInterrupted = slices.ContainsFunc(peers, func(peer *router) bool { return f.separates(source, peer) })
		}
		return isInterrupted && source.isSourceOf(reflector, span)
	})
}

// impairsSource reports whether f heavily impairs, during span, a running node that the recovery of reflector may await.
func (f *fault) impairsSource(reflector *router, span interval) bool {
	isHeavy := f.Loss < 1 && (f.Loss > maxHopLoss || f.Delay+f.Jitter > maxHopDelay)
	if f.Action != history.ActionImpair || !isHeavy || !f.possible.overlaps(span) {
		return false
	}
	impaired := interval{max(span.start, f.possible.start), min(span.end, f.possible.end)}
	return slices.ContainsFunc(f.routers, func(source *router) bool {
		return source.isSourceOf(reflector, span) &&
			slices.ContainsFunc(source.incarnations, func(process *incarnation) bool { return process.overlaps(impaired) })
	})
}

// findRestartDeadline returns when r has had a session for grace period, counting from start.
func findRestartDeadline(networks timeline, r *router, start fabric.Instant, gracePeriod time.Duration) fabric.Instant {
	for _, span := range networks.listIntervals(func(state *network) bool { return state.hasSession(r) }) {
		if deadline := max(span.start, start).Add(gracePeriod); deadline < span.end {
			return deadline
		}
	}
	return fabric.Never
}
