package check

import (
	"cmp"
	"slices"

	"bilvane.example/evpn/api/fabric"
)

// This file decides when an address may be removed.

// isDurable reports whether a router that knew the given location epoch must still have the address at at.
func (c *routerCheck) isDurable(at fabric.Instant, known int) bool {
	if c.vm.findNextLocationEpoch(known, fabric.NoRack, at) >= 0 || c.mayHaveTimedOut(at, known) || c.hasLaterLocationEpochTimedOut(at, known) {
		return false
	}
	for index := c.vm.findLocationEpoch(at); index >= 0 && c.vm.locationEpochs[index].rack != fabric.NoRack; index-- {
		if c.vm.locationEpochs[index].acknowledgedAt <= at {
			return true
		}
	}
	return false
}

// isTimedOut reports whether the VM's rack has withdrawn the address after being unattached for the
// address timeout, and no reflector has acknowledged it again by at.
func (c *routerCheck) isTimedOut(at fabric.Instant) bool {
	current := c.vm.locationEpochs[c.vm.findLocationEpoch(at)]
	return slices.ContainsFunc(c.vm.advertisements, func(sent routeMessage) bool {
		isPermitted := func(span interval) bool {
			return span.extend(failoverDeadline).contains(sent.Time) && min(sent.Time, span.end).Sub(span.start) >= c.oracle.AddressTimeout
		}
		return sent.Flag != 0 && sent.Rack == current.rack && interval{current.start, at}.contains(sent.Time) &&
			slices.ContainsFunc(c.racks[sent.Rack].getDetachments(), isPermitted) &&
			!slices.ContainsFunc(c.vm.acknowledgements, func(later routeMessage) bool { return interval{sent.Time, at}.contains(later.Time) })
	})
}

// hasLaterLocationEpochTimedOut reports whether a switch has withdrawn a location epoch after the known one, and was entitled to.
func (c *routerCheck) hasLaterLocationEpochTimedOut(at fabric.Instant, known int) bool {
	for index := known + 1; index <= c.vm.findLocationEpoch(at); index++ {
		isTimeout := func(sent routeMessage) bool {
			return sent.Flag != 0 && sent.Rack == c.vm.locationEpochs[index].rack && interval{c.vm.locationEpochs[index].start, at}.contains(sent.Time) &&
				(c.mayReachReflector(sent) || c.mayPassBeforeDetection(sent)) && c.mayHaveTimedOut(sent.Time, index)
		}
		if slices.ContainsFunc(c.vm.advertisements, isTimeout) && c.mayHaveTimedOut(at, index) {
			return true
		}
	}
	return false
}

// mayHaveTimedOut reports whether, by at, the VM has been away from the rack of the known location epoch, or
// that rack unattached, for the address timeout.
func (c *routerCheck) mayHaveTimedOut(at fabric.Instant, known int) bool {
	id, silentSince := c.vm.locationEpochs[known].rack, fabric.Never
	if c.oracle.AddressTimeout > at.Sub(c.run.LoadStart) {
		return false
	}
	// A silence ends at once when the VM returns, but a link that returns has failoverDeadline to come up.
	type idleTime struct {
		interval
		answeredAt fabric.Instant
	}
	var idleTimes []idleTime
	for index := known; index < len(c.vm.locationEpochs) && c.vm.locationEpochs[index].start <= at; index++ {
		if current := c.vm.locationEpochs[index]; current.rack != id {
			silentSince = min(silentSince, current.start)
			idleTimes = append(idleTimes, idleTime{interval{silentSince, c.vm.getLocationEpochEnd(index)}, c.vm.getLocationEpochEnd(index)})
		} else {
			silentSince = fabric.Never
		}
	}
	for _, detachment := range c.racks[id].getDetachments() {
		span := idleTime{detachment, detachment.extend(failoverDeadline).end}
		// A VM that leaves an unattached rack, or returns to one, stays silent there.
		for _, other := range idleTimes {
			if other.start <= span.end && span.start <= other.end {
				span = idleTime{interval{min(span.start, other.start), max(span.end, other.end)}, max(span.answeredAt, other.answeredAt)}
			}
		}
		idleTimes = append(idleTimes, span)
	}
	return slices.ContainsFunc(idleTimes, func(span idleTime) bool {
		// The withdrawal is obsolete once the VM has answered again and the router is reachable.
		isObsolete := func(networks *view) bool {
			return networks.move.findFirst(interval{addSaturating(span.answeredAt, moveDeadline), at}, func(state *network, now fabric.Instant) bool {
				return c.vm.getRackAt(now) == id && state.isReachable(c.router, &c.racks[id])
			}) != fabric.Never
		}
		if min(span.end, at).Sub(span.start) < c.oracle.AddressTimeout {
			return false
		}
		// A lack of CPU time, or a scaled timer, may delay a withdrawal. It does not make one out of nothing.
		return !isObsolete(c.dueWithCPU) || (c.oracle.HasScaledTimers || !isObsolete(c.due)) && c.hasUnappliedWithdrawal(id, interval{span.start, at})
	})
}

// hasUnappliedWithdrawal reports whether the switches of the rack id have sent more withdrawals during span than the
// checked router's present process has removed the address in it.
func (c *routerCheck) hasUnappliedWithdrawal(id fabric.RackID, span interval) bool {
	unappliedCount, isWithdrawn := 0, false
	sent := slices.DeleteFunc(slices.Clone(c.vm.advertisements), func(sent routeMessage) bool { return sent.Rack != id || !span.contains(sent.Time) })
	slices.SortStableFunc(sent, func(left, right routeMessage) int { return cmp.Compare(left.Time, right.Time) })
	for _, current := range sent {
		// Withdrawals without a route in between are one.
		if current.Flag != 0 && !isWithdrawn {
			unappliedCount++
		}
		isWithdrawn = current.Flag != 0
	}
	for index := findEntry(c.entries, span.end-1); index > 0 && c.entries[index].start >= span.start && c.entries[index].cause != causeKill; index-- {
		if current := c.entries[index]; current.cause == causeChange && current.rack == fabric.NoRack && c.entries[index-1].rack == id {
			unappliedCount--
		}
	}
	return unappliedCount > 0
}

// mayExemptLocationTimeOut reports whether the exempted location of a restarted router may time out at at.
// It stands for processLocationEpoch while nothing newer is reachable, and otherwise for a later location epoch in that rack.
func (c *routerCheck) mayExemptLocationTimeOut(at fabric.Instant, known *knowledge) bool {
	later := c.vm.findNextLocationEpoch(known.locationEpoch, c.vm.locationEpochs[known.processLocationEpoch].rack, at)
	return later >= 0 && c.mayHaveTimedOut(at, later) || c.mayHaveTimedOut(at, known.processLocationEpoch) && !c.copies.canLearnLocationEpoch(known.locationEpoch, at)
}

// wasWithdrawnDuringLocationEpoch reports whether a switch timed the address out during the given location epoch, after the
// router had got the location that it removes at at. That removal need not be the later deletion.
func (c *routerCheck) wasWithdrawnDuringLocationEpoch(index int, at fabric.Instant) bool {
	held := c.entries[findEntry(c.entries, at-1)]
	return c.hasWithdrawal(c.vm.locationEpochs[index].rack, interval{max(held.start, c.vm.locationEpochs[index].start), c.vm.getLocationEpochEnd(index)})
}
