package check

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
)

// This file measures how long each fault delays moves and forwarding. Nothing is exempt, and nothing is a violation.

// findArrival returns when the switch first points to the given location epoch or a later one, starting from the entry firstEntry.
// It is earlier if the switch stops needing the tenant segment, or the VM is deleted.
func (c *routerCheck) findArrival(index, firstEntry int) fabric.Instant {
	limit := c.table.end
	if deletion := c.vm.findNextLocationEpoch(index, fabric.NoRack, limit); deletion >= 0 {
		limit = c.vm.locationEpochs[deletion].start
	}
	for position := firstEntry; position < len(c.entries); position++ {
		current := c.entries[position]
		start, end := max(current.start, c.vm.locationEpochs[index].start), c.table.getEntryEnd(c.entries, position)
		at := fabric.Never
		if current.period == nil {
			at = c.findImportEnd(c.vm.segment, start)
		} else if move := &c.vm.locationEpochs[index]; current.isUnresolved() && !current.period.isFillingAt(move.start) {
			at = max(start, current.period.partialAt)
			if c.router.hasRack(move.rack) {
				at = max(at, c.vm.getLocationEpochEnd(index))
			}
		} else if match := c.vm.findNextLocationEpoch(index, current.rack, end); match >= 0 {
			at = max(start, c.vm.locationEpochs[match].start)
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
		vm, position := c.findEventLocationEpoch(event)
		if vm.locationEpochs[position].rack == fabric.NoRack || vm.locationEpochs[position-1].rack == fabric.NoRack {
			continue
		}
		delay := interval{vm.locationEpochs[position].start, result.reachedAt}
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
		owner := c.routersByID[c.oracle.RestartFlows[sent.id.Flow]]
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
			isProbe := sent.isProbe || c.oracle.RestartFlows[sent.id.Flow] != 0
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
