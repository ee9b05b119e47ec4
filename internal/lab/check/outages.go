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

// reportRecovery attributes each move that took over moveDeadline to the faults that were active meanwhile. One that
// met no fault belongs to those that were undone last, while they are still recovering.
func (c *checker) reportRecovery(results *findings, output *report.Report) {
	recoveredAt, hasMove := make([]fabric.Instant, len(c.faults)), false
	for event, result := range results.moveOutcomes {
		vm, position := c.findEventStay(event)
		if vm.stays[position].rack == fabric.NoRack || vm.stays[position-1].rack == fabric.NoRack {
			continue
		}
		delay := interval{vm.stays[position].start, result.reachedAt}
		if hasMove = true; delay.end.Sub(delay.start) <= moveDeadline {
			continue
		}
		isActive, lastUndo := false, fabric.Instant(0)
		for _, f := range c.faults {
			if isActive = isActive || f.possible.overlaps(delay); f.possible.end <= delay.start {
				lastUndo = max(lastUndo, f.possible.end)
			}
		}
		for _, f := range c.faults {
			isRecovering := delay.start < recoveredAt[f.index] || f.getGapWindow().contains(delay.start)
			if f.possible.overlaps(delay) || !isActive && f.possible.end == lastUndo && isRecovering {
				recoveredAt[f.index] = max(recoveredAt[f.index], delay.end)
			}
		}
	}
	for _, f := range c.faults {
		if hasMove && f.UndoneAt != 0 {
			raiseFigure(&output.Faults[f.index].Recovery, convertToMilliseconds(max(0, recoveredAt[f.index].Sub(f.UndoneAt)))/1000)
		}
	}
}

// forwardingStart is when a process first passed a delivered unicast packet into a rack and out of one.
type forwardingStart struct{ inbound, outbound fabric.Instant }

// reportForwarding times the restarted switches that have restart flows. One that passes no packet counts until its next kill or the end.
func (c *checker) reportForwarding(output *report.Report) {
	starts := map[*incarnation]*forwardingStart{}
	for index := range c.packets {
		if owner := c.routersByID[c.truth.RestartFlows[c.packets[index].id.Flow]]; owner != nil && !owner.isMissing && c.packets[index].id.Index == 0 {
			process := owner.findLastStart(c.packets[index].sentAt)
			starts[process] = &forwardingStart{min(process.end, c.end), min(process.end, c.end)}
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
			// A process that was running when the packet was sent cannot be mistaken for its predecessor.
			if start := starts[target.links[arrival.link].owner.findLastStart(sent.sentAt)]; start != nil {
				start.inbound = min(start.inbound, arrival.at)
			}
			if start := starts[ingress.findLastStart(sent.sentAt)]; start != nil {
				start.outbound = min(start.outbound, arrival.at)
			}
		}
	}
	for _, f := range c.faults {
		for _, target := range f.routers {
			if process := target.findLastStart(f.UndoneAt); f.Action == history.ActionKill && process.start == f.UndoneAt && f.UndoneAt != 0 && starts[process] != nil {
				raiseFigure(&output.Faults[f.index].Forwarding, convertToMilliseconds(max(starts[process].inbound, starts[process].outbound).Sub(f.UndoneAt))/1000)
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
		if c.truth.MoveFlows[id] {
			blackouts = append(blackouts, c.measureBlackout(first, end, results))
		} else if c.truth.RestartFlows[id] == 0 {
			c.countUnicast(first, end, results, output)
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

// countUnicast counts the packets first to below end, which have one flow ID. Each background packet is a flow of its own.
func (c *checker) countUnicast(first, end int, results *findings, output *report.Report) {
	lastDelivery := fabric.Instant(0)
	for index := first; index < end; index++ {
		sent, at := &c.packets[index], fabric.Instant(c.deliveries[index].Load())
		if sent.isBroadcast() {
			continue
		}
		if output.Packets.UnicastSent++; at == 0 {
			c.attributeLoss(sent, results, output)
			continue
		}
		if output.Packets.UnicastDelivered++; sent.isProbe && at < lastDelivery {
			output.Packets.UnicastReordered++
		}
		lastDelivery = max(lastDelivery, at)
	}
}

// attributeLoss counts sent for each fault that touches one of its racks at that time. A partition or a fault of
// reflectors can touch any packet, except one that a move explains which met its deadline.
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
	isTimelyMove := false
	for _, move := range vm.stays[max(1, vm.findStay(sent.sentAt.Add(-moveDeadline))) : vm.findStay(flight.end)+1] {
		reachedAt := results.moveOutcomes[move.event].reachedAt
		isTimelyMove = isTimelyMove || sent.sentAt <= reachedAt && reachedAt.Sub(move.start) <= moveDeadline
	}
	for _, f := range c.faults {
		if !f.affectsForwarding() || !f.getGapWindow().overlaps(flight) {
			continue
		}
		if f.isWide() && !isTimelyMove || slices.Contains(c.racks[sent.source].faults, f) || slices.Contains(c.racks[destination].faults, f) {
			output.Faults[f.index].LostPackets++
		}
	}
}

// isWide reports whether f can touch a packet between any two racks.
func (f *fault) isWide() bool {
	return f.Action == history.ActionPartition || slices.ContainsFunc(f.routers, func(r *router) bool { return r.isReflector })
}
