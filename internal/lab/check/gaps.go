package check

import (
	"cmp"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
)

// gapRule holds what differs between unicast and broadcast flows.
type gapRule struct {
	violation report.Violation
	deadline  time.Duration
	// figure is the report's key for the samples, and exemption that for a gap without a path.
	figure, exemption string
	// longest is indexed by fault.
	longest []gap
}

// selectTimeline returns what has worked for the rule's deadline.
func (rule gapRule) selectTimeline(networks *view) timeline {
	if rule.deadline == failoverDeadline {
		return networks.failover
	}
	return networks.move
}

func (w *worker) checkUnicastFlow(probes *flow) {
	index, isKnown := w.findVM(probes.first.destination)
	if !isKnown {
		return
	}
	vm := &w.vms[index]
	rule := gapRule{report.LateFailovers, failoverDeadline, "outage_ms", exemptUnicastGap, w.unicastGaps}
	for position, current := range vm.locationEpochs {
		span := interval{max(probes.start, current.start), min(probes.end, vm.getLocationEpochEnd(position))}
		if span.start < span.end && current.rack != fabric.NoRack && current.rack != probes.first.source && !w.isRackMissing(current.rack) {
			route := path{probes.first.source, current.rack, current.start, current.start, vm.getLocationEpochEnd(0), nil}
			if position > 0 {
				route = w.paths.postponeArrival(route, &current)
			}
			w.checkGaps(probes, span, route, rule)
		}
	}
}

func (w *worker) checkBroadcastFlow(probes *flow, destination fabric.RackID, host *hosting) {
	span := interval{max(probes.start, host.start), min(probes.end, host.end)}
	if span.start < span.end && destination != probes.first.source {
		rule := gapRule{report.LateBroadcasts, broadcastDeadline, "broadcast_gap_ms", exemptBroadcastGap, w.broadcastGaps}
		w.checkGaps(probes, span, w.paths.newBroadcastPath(probes.first, destination, host), rule)
	}
}

// checkGaps examines the intervals of span between the deliveries of a flow to one rack.
func (w *worker) checkGaps(probes *flow, span interval, route path, rule gapRule) {
	arrivals := w.arrivals[:0]
	for _, current := range w.racks[route.destination].findReceipts(probes.firstIndex, probes.lastIndex) {
		if span.contains(current.at) && (current.isDelivered || probes.first.isBroadcast()) {
			arrivals = append(arrivals, current.at)
		}
	}
	arrivals = append(arrivals, span.end)
	w.arrivals = arrivals
	slices.Sort(w.arrivals)
	faults := slices.DeleteFunc(slices.Concat(w.racks[route.source].faults, w.racks[route.destination].faults), func(f *fault) bool {
		return !f.getGapWindow().overlaps(span)
	})
	start := span.start
	for index, end := range w.arrivals {
		current := gap{interval{start, end}, probes, route.destination}
		start = end
		isLate, isExempt := false, false
		if current.getDuration() > rule.deadline {
			isLate, isExempt = w.checkLongGap(current, route, rule)
		}
		// The wait for the first delivery includes the transit time, so it is a gap only after a loss.
		if isExempt || index == 0 && !isLate && len(w.racks[route.destination].findReceipts(probes.firstIndex, probes.firstIndex)) > 0 {
			continue
		}
		for _, f := range faults {
			longest := &rule.longest[f.index]
			if current.getDuration() >= longest.getDuration() && f.getGapWindow().overlaps(current.interval) && (isLate || w.hasPathThroughout(route, current.interval)) {
				longest.merge(current)
			}
		}
	}
}

// getGapWindow includes the return of the attachments, which can also interrupt traffic.
func (f *fault) getGapWindow() interval {
	if f.Action == history.ActionKill {
		return f.possible.extend(restartDeadline)
	}
	return f.possible.extend(moveDeadline)
}

// hasPathThroughout reports whether a gap is a sample: some path worked at every instant of it, and
// had not only just returned.
func (c *checker) hasPathThroughout(route path, span interval) bool {
	return c.paths.hasAnyPath(c.physical.failover, route, span.start) && c.physical.current.findFirst(span, func(_ *network, at fabric.Instant) bool {
		return !c.paths.hasAnyPath(c.physical.current, route, at)
	}) == fabric.Never
}

// checkLongGap counts a gap above the deadline as a violation, as an exempted sample, or as neither.
func (w *worker) checkLongGap(current gap, route path, rule gapRule) (isLate, isExempt bool) {
	route.choices = w.paths.listChoices(current.flow, current.interval)
	spans := w.listAnswerableSpans(current, route.choices)
	for _, span := range spans {
		if at := w.findOverdueGap(w.due, span, route, rule, true); at < span.end {
			w.addViolation(rule.violation, w.newGapFinding(current, at), "%s, although a path works", w.formatGap(current))
			return true, false
		}
	}
	if len(spans) > 1 && w.findOverdueGap(w.due, current.interval, route, rule, true) != fabric.Never {
		// The gap is still a sample of outage_ms.
		w.exempted[exemptLookupGap]++
		return false, false
	}
	reason := w.explainDelay(current.interval, func(networks *view, hasLAGLimits bool) bool {
		return w.findOverdueGap(networks, current.interval, route, rule, hasLAGLimits) != fabric.Never
	})
	if reason == exemptionLAGChoice && rule.selectTimeline(w.sampling).findFirst(interval{current.start.Add(rule.deadline), current.end},
		func(state *network, _ fabric.Instant) bool { return w.paths.needsSeveralRelays(state, route) }) != fabric.Never {
		reason = exemptionMultipleRelays
	}
	w.addExemption(rule.violation, cmp.Or(reason, rule.exemption))
	if isExempt = hasPhysicalPath(reason); isExempt {
		w.exemptGaps[rule.figure] = append(w.exemptGaps[rule.figure], convertToMilliseconds(current.getDuration()))
		w.addSlowSample("excused_"+rule.figure, current.getDuration(), w.newGapFinding(current, current.end), "%s: %s", reason, w.formatGap(current))
	}
	return false, isExempt
}

// findOverdueGap returns the first instant of span at which route has worked for the rule's deadline, or Never.
func (c *checker) findOverdueGap(networks *view, span interval, route path, rule gapRule, hasLAGLimits bool) fabric.Instant {
	lasting := rule.selectTimeline(networks)
	getStart := func(arrivedAt fabric.Instant) fabric.Instant {
		if span.start < route.initialUntil {
			return span.start
		}
		return max(span.start, arrivedAt.Add(moveDeadline))
	}
	if !hasLAGLimits {
		return lasting.findFirst(interval{getStart(route.arrivedAt).Add(rule.deadline), span.end}, func(_ *network, at fabric.Instant) bool {
			return c.paths.hasAnyPath(lasting, route, at)
		})
	}
	// The deadline starts again when a dead end disappears, as it does when a path returns.
	start, at := getStart(route.announcedAt), fabric.Never
	for _, deadEnd := range append(c.paths.listDeadEnds(networks.current, route), interval{span.end, span.end}) {
		at = min(at, lasting.findFirst(interval{addSaturating(start, rule.deadline), deadEnd.start}, func(_ *network, at fabric.Instant) bool {
			return c.paths.hasSurvivingPath(lasting, route, interval{at.Add(-rule.deadline), at + 1})
		}))
		start = max(start, deadEnd.end)
	}
	return at
}

func (c *checker) reportGaps(results *findings, output *report.Report) {
	var outages, broadcastGaps []float64
	for index := range c.faults {
		if longest := results.unicastGaps[index]; longest.flow != nil {
			outages = append(outages, convertToMilliseconds(longest.getDuration()))
			raiseFigure(&output.Faults[index].Outage, convertToMilliseconds(longest.getDuration()))
			results.addSlowSample("outage_ms", longest.getDuration(), c.newGapFinding(longest, longest.end), "fault %d: %s", index, c.formatGap(longest))
		}
		if longest := results.broadcastGaps[index]; longest.flow != nil {
			broadcastGaps = append(broadcastGaps, convertToMilliseconds(longest.getDuration()))
			raiseFigure(&output.Faults[index].BroadcastGap, convertToMilliseconds(longest.getDuration()))
			results.addSlowSample("broadcast_gap_ms", longest.getDuration(), c.newGapFinding(longest, longest.end), "fault %d: %s", index, c.formatGap(longest))
		}
	}
	output.Outage = report.NewFigure(outages, results.exemptGaps["outage_ms"])
	output.BroadcastGap = report.NewFigure(broadcastGaps, results.exemptGaps["broadcast_gap_ms"])
}
