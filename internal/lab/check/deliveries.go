package check

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
)

// This file counts the unicast packets that were lost or reordered. Nothing is exempt, and nothing is a violation.

// deliveryReporter reports the loss, the reordering and the blackouts of unicast flows.
type deliveryReporter struct {
	checker *checker
}

// reportDeliveries counts the unicast packets, and measures the move flows.
func (reporter *deliveryReporter) reportDeliveries(results *findings, output *report.Report) {
	c := reporter.checker
	var blackouts []float64
	for first, end := 0, 0; first < len(c.packets); first = end {
		id := c.packets[first].id.Flow
		for end < len(c.packets) && c.packets[end].id.Flow == id {
			end++
		}
		isMoveFlow, isRestartFlow := c.oracle.MoveFlows[id], c.oracle.RestartFlows[id] != 0
		if isMoveFlow {
			blackouts = append(blackouts, reporter.measureBlackout(first, end, results))
		} else if !isRestartFlow {
			reporter.countUnicast(first, end, results, output)
		}
		// Each background packet is a flow of its own.
		if isMoveFlow || isRestartFlow || c.packets[first].isProbe {
			output.Packets.UnicastReordered += reporter.countReordered(first, end)
		}
	}
	output.MoveBlackout = report.NewDistribution(blackouts)
	reporter.reportPreparedMoves(output)
}

// measureBlackout returns the longest time without a delivery of the packets first to below end, in milliseconds.
func (reporter *deliveryReporter) measureBlackout(first, end int, results *findings) float64 {
	c := reporter.checker
	// The wait for the first delivery includes the transit time, so it is a gap only after a loss.
	var instants []fabric.Instant
	for index := first; index < end; index++ {
		if at := fabric.Instant(c.deliveries[index].Load()); at != 0 {
			instants = append(instants, at)
		} else if index == first || index == end-1 {
			instants = append(instants, c.packets[index].sentAt)
		}
	}
	slices.Sort(instants)
	var longest gap
	for index := 1; index < len(instants); index++ {
		if current := (gap{interval: interval{instants[index-1], instants[index]}}); current.getDuration() > longest.getDuration() {
			longest = current
		}
	}
	reporter.addBlackoutSample(&c.packets[first], longest, results)
	return convertToMilliseconds(longest.getDuration())
}

// addBlackoutSample describes the longest gap of the move flow that starts with sent.
func (reporter *deliveryReporter) addBlackoutSample(sent *packet, longest gap, results *findings) {
	c := reporter.checker
	index, _ := c.findVM(sent.destination)
	vm := &c.vms[index]
	if before := vm.findLocationEpoch(sent.sentAt); before+1 < len(vm.locationEpochs) {
		move := vm.locationEpochs[before+1]
		results.addSlowSample("move_blackout_ms", longest.getDuration(), finding{at: longest.end, vm: index},
			"no packet from rack %d for %v, from %v after the move from rack %d to rack %d (prepared: %v, join: %v)", sent.source, longest.getDuration(),
			longest.start.Sub(move.start), vm.locationEpochs[before].rack, move.rack, c.oracle.Events[move.event].IsPrepared, move.isJoin)
	}
}

// countReordered returns how many of the packets first to below end were delivered before an earlier one.
func (reporter *deliveryReporter) countReordered(first, end int) (count int) {
	lastDelivery := int64(0)
	for index := first; index < end; index++ {
		at := reporter.checker.deliveries[index].Load()
		if at != 0 && at < lastDelivery {
			count++
		}
		lastDelivery = max(lastDelivery, at)
	}
	return count
}

// countUnicast counts the packets first to below end.
func (reporter *deliveryReporter) countUnicast(first, end int, results *findings, output *report.Report) {
	for index := first; index < end; index++ {
		sent := &reporter.checker.packets[index]
		if _, isKnown := reporter.checker.findVM(sent.destination); sent.isBroadcast() || sent.isRouted && !isKnown {
			// A packet for a VM of another network names the sender's tenant segment, and must not arrive.
			continue
		}
		if output.Packets.UnicastSent++; reporter.checker.deliveries[index].Load() != 0 {
			output.Packets.UnicastDelivered++
		} else {
			reporter.attributeLoss(sent, results, output)
		}
	}
}

// attributeLoss counts sent for each fault that touches one of its racks at that time, or evacuates its VM. A partition or
// a fault of reflectors can touch any packet, except one that a move explains which met its deadline.
func (reporter *deliveryReporter) attributeLoss(sent *packet, results *findings, output *report.Report) {
	c := reporter.checker
	index, isKnown := c.findVM(sent.destination)
	if !isKnown {
		return
	}
	vm, flight := &c.vms[index], interval{sent.sentAt, sent.sentAt.Add(flightGracePeriod + c.oracle.getLongestRTT())}
	destination := vm.getRackAt(sent.sentAt)
	if c.isRackMissing(destination) {
		return
	}
	// pending holds the moves that had not reached every switch when sent left.
	var pending []locationEpoch
	isTimelyMove := false
	for position := vm.findLocationEpoch(flight.end); position > 0; position-- {
		move := vm.locationEpochs[position]
		if reachedAt := results.moveOutcomes[move.event].reachedAt; sent.sentAt <= reachedAt {
			pending, isTimelyMove = append(pending, move), isTimelyMove || reachedAt.Sub(move.start) <= moveDeadline
		}
	}
	touchesRack := func(f *fault, id fabric.RackID) bool {
		return slices.ContainsFunc(c.racks[id].links, func(l *link) bool { return f.isTarget[l.owner.index] || slices.Contains(f.links, l) })
	}
	for _, f := range c.faults {
		isEvacuation := func(move locationEpoch) bool {
			return f.Action == history.ActionEvacuate && move.start < f.possible.end && slices.Contains(f.Racks, vm.getRackAt(move.start-1))
		}
		if f.getRecoveryWindow().overlaps(flight) &&
			(f.isWide() && !isTimelyMove || touchesRack(f, sent.source) || touchesRack(f, destination) || slices.ContainsFunc(pending, isEvacuation)) {
			output.Faults[f.index].LostPackets++
		}
	}
}

// isWide reports whether f can touch a packet between any two racks.
func (f *fault) isWide() bool {
	return f.Action == history.ActionPartition || slices.ContainsFunc(f.routers, func(r *router) bool { return r.isReflector })
}
