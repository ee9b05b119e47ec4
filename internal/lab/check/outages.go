package check

import (
	"slices"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
)

// This file measures how long each fault delays moves and forwarding. Nothing is exempt, and nothing is a violation.

// findArrival returns when the switch first points to the given stay or a later one, starting from the entry firstEntry.
// It is earlier if the switch stops needing the tenant segment, or the VM is deleted.
func (c *routerCheck) findArrival(index, firstEntry int) fabric.Instant {
	limit := c.table.end
	if deletion := c.vm.findNextStay(index, fabric.NoRack, limit); deletion >= 0 {
		limit = c.vm.stays[deletion].start
	}
	for position := firstEntry; position < len(c.entries); position++ {
		current := c.entries[position]
		start, end := max(current.start, c.vm.stays[index].start), c.table.getEntryEnd(c.entries, position)
		at := fabric.Never
		if current.period == nil {
			at = c.findImportEnd(c.vm.segment, start)
		} else if match := c.vm.findNextStay(index, current.rack, end); match >= 0 {
			at = max(start, c.vm.stays[match].start)
		}
		if at < end {
			return min(at, limit)
		}
	}
	return limit
}

// findImportEnd returns until when the switch must import s for the VMs that its racks host at at, or at if there are none.
func (c *routerCheck) findImportEnd(s *segment, at fabric.Instant) fabric.Instant {
	if c.importsAll(c.router) {
		return fabric.Never
	}
	end := at
	for _, l := range c.router.links {
		for _, host := range c.racks[l.rack].findHostings(s) {
			if host.contains(at) {
				end = max(end, host.end)
			}
		}
	}
	return end
}

// reportRecovery attributes each move that took over moveDeadline to the faults that were active meanwhile, or still recovering.
func (c *checker) reportRecovery(results *findings, output *report.Report) {
	hasMove := false
	for event, result := range results.moveOutcomes {
		vm, position := c.findEventStay(event)
		if vm.stays[position].rack == fabric.NoRack || vm.stays[position-1].rack == fabric.NoRack {
			continue
		}
		delay := interval{vm.stays[position].start, result.reachedAt}
		if hasMove = true; delay.end.Sub(delay.start) <= moveDeadline {
			continue
		}
		for _, f := range c.faults {
			if f.possible.overlaps(delay) || c.isRecovering(f, delay) {
				f.recoveredAt = max(f.recoveredAt, delay.end)
			}
		}
	}
	for _, f := range c.faults {
		if hasMove && f.UndoneAt != 0 {
			raiseFigure(&output.Faults[f.index].Recovery, convertToMilliseconds(max(0, f.recoveredAt.Sub(f.UndoneAt)))/1000)
		}
	}
}

// getRecoveryWindow returns the interval in which f may still delay a move or lose a packet.
func (f *fault) getRecoveryWindow() interval {
	return interval{f.possible.start, max(f.getGapWindow().end, f.recoveredAt)}
}

// isRecovering reports whether delay starts in the recovery window of f, and no fault that began after the undo of f explains it.
func (c *checker) isRecovering(f *fault, delay interval) bool {
	return f.getRecoveryWindow().contains(delay.start) && !slices.ContainsFunc(c.faults, func(later *fault) bool {
		return later.affectsForwarding() && interval{f.possible.end, delay.end}.contains(later.possible.start)
	})
}

// forwardingStart is when a process first passed a delivered unicast packet into a rack and out of one.
type forwardingStart struct {
	inbound, outbound fabric.Instant
	// probedUntil is when the restart flows of the process end. Only then does other traffic count.
	probedUntil fabric.Instant
}

// reportForwarding times the restarted switches that have restart flows. One that passes no packet counts until its next kill or the end.
func (c *checker) reportForwarding(output *report.Report) {
	starts := map[*incarnation]*forwardingStart{}
	for index := range c.packets {
		sent := &c.packets[index]
		owner := c.routersByID[c.truth.RestartFlows[sent.id.Flow]]
		if owner == nil || owner.isMissing {
			continue
		}
		// A flow may outlast the process that it was planned for.
		process := owner.findLastStart(sent.sentAt)
		if sent.id.Index == 0 && starts[process] == nil {
			starts[process] = &forwardingStart{inbound: min(process.end, c.end), outbound: min(process.end, c.end)}
		}
		if start := starts[process]; start != nil {
			start.probedUntil = max(start.probedUntil, sent.sentAt)
		}
	}
	if len(starts) == 0 {
		return
	}
	for id := range c.racks {
		target := &c.racks[id]
		for _, arrival := range target.receipts {
			sent := &c.packets[arrival.packet]
			ingress := c.routersByID[sent.ingress]
			if !arrival.isDelivered || arrival.link < 0 || sent.isBroadcast() || ingress == nil {
				continue
			}
			isProbe := sent.isProbe || c.truth.RestartFlows[sent.id.Flow] != 0
			// A process that was running when the packet was sent cannot be mistaken for its predecessor.
			if start := starts[target.links[arrival.link].owner.findLastStart(sent.sentAt)]; start != nil && (isProbe || sent.sentAt > start.probedUntil) {
				start.inbound = min(start.inbound, arrival.at)
			}
			if start := starts[ingress.findLastStart(sent.sentAt)]; start != nil && (isProbe || sent.sentAt > start.probedUntil) {
				start.outbound = min(start.outbound, arrival.at)
			}
		}
	}
	for _, f := range c.faults {
		for _, target := range f.routers {
			if process := target.findLastStart(f.UndoneAt); f.Action == history.ActionKill && process.start == f.UndoneAt && f.UndoneAt != 0 && starts[process] != nil {
				forwardsAt := max(starts[process].inbound, starts[process].outbound)
				f.recoveredAt = max(f.recoveredAt, forwardsAt)
				raiseFigure(&output.Faults[f.index].Forwarding, convertToMilliseconds(forwardsAt.Sub(f.UndoneAt))/1000)
			}
		}
	}
}

// reportDeliveries counts the unicast packets, and measures the move flows.
func (c *checker) reportDeliveries(results *findings, output *report.Report) {
	var blackouts []float64
	for first, end := 0, 0; first < len(c.packets); first = end {
		id := c.packets[first].id.Flow
		for end < len(c.packets) && c.packets[end].id.Flow == id {
			end++
		}
		isMoveFlow, isRestartFlow := c.truth.MoveFlows[id], c.truth.RestartFlows[id] != 0
		if isMoveFlow {
			blackouts = append(blackouts, c.measureBlackout(first, end, results))
		} else if !isRestartFlow {
			c.countUnicast(first, end, results, output)
		}
		// Each background packet is a flow of its own.
		if isMoveFlow || isRestartFlow || c.packets[first].isProbe {
			output.Packets.UnicastReordered += c.countReordered(first, end)
		}
	}
	output.MoveBlackout = report.NewDistribution(blackouts)
	c.reportPreparedMoves(output)
}

// measureBlackout returns the longest time without a delivery of the packets first to below end, in milliseconds.
func (c *checker) measureBlackout(first, end int, results *findings) float64 {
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
	c.addBlackoutSample(&c.packets[first], longest, results)
	return convertToMilliseconds(longest.getDuration())
}

// addBlackoutSample describes the longest gap of the move flow that starts with sent.
func (c *checker) addBlackoutSample(sent *packet, longest gap, results *findings) {
	index, _ := c.findVM(sent.destination)
	vm := &c.vms[index]
	if before := vm.findStay(sent.sentAt); before+1 < len(vm.stays) {
		move := vm.stays[before+1]
		results.addSlowSample("move_blackout_ms", longest.getDuration(), finding{at: longest.end, vm: index},
			"no packet from rack %d for %v, from %v after the move from rack %d to rack %d (prepared: %v, join: %v)", sent.source, longest.getDuration(),
			longest.start.Sub(move.start), vm.stays[before].rack, move.rack, c.truth.Events[move.event].IsPrepared, move.isJoin)
	}
}

// countReordered returns how many of the packets first to below end were delivered before an earlier one.
func (c *checker) countReordered(first, end int) (count int) {
	lastDelivery := int64(0)
	for index := first; index < end; index++ {
		at := c.deliveries[index].Load()
		if at != 0 && at < lastDelivery {
			count++
		}
		lastDelivery = max(lastDelivery, at)
	}
	return count
}

// countUnicast counts the packets first to below end.
func (c *checker) countUnicast(first, end int, results *findings, output *report.Report) {
	for index := first; index < end; index++ {
		sent := &c.packets[index]
		if sent.isBroadcast() {
			continue
		}
		if output.Packets.UnicastSent++; c.deliveries[index].Load() != 0 {
			output.Packets.UnicastDelivered++
		} else {
			c.attributeLoss(sent, results, output)
		}
	}
}

// attributeLoss counts sent for each fault that touches one of its racks at that time, or evacuates its VM. A partition or
// a fault of reflectors can touch any packet, except one that a move explains which met its deadline.
func (c *checker) attributeLoss(sent *packet, results *findings, output *report.Report) {
	index, isKnown := c.findVM(sent.destination)
	if !isKnown {
		return
	}
	vm, flight := &c.vms[index], interval{sent.sentAt, sent.sentAt.Add(flightAllowance + c.truth.SiteRTT)}
	destination := vm.getRackAt(sent.sentAt)
	if c.isRackMissing(destination) {
		return
	}
	// pending holds the moves that had not reached every switch when sent left.
	var pending []stay
	isTimelyMove := false
	for position := vm.findStay(flight.end); position > 0; position-- {
		move := vm.stays[position]
		if reachedAt := results.moveOutcomes[move.event].reachedAt; sent.sentAt <= reachedAt {
			pending, isTimelyMove = append(pending, move), isTimelyMove || reachedAt.Sub(move.start) <= moveDeadline
		}
	}
	touchesRack := func(f *fault, id fabric.RackID) bool {
		return slices.ContainsFunc(c.racks[id].links, func(l *link) bool { return f.isTarget[l.owner.index] || slices.Contains(f.links, l) })
	}
	for _, f := range c.faults {
		isEvacuation := func(move stay) bool {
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
