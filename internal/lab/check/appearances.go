package check

import (
	"slices"

	"bilvane.example/evpn/internal/fabric"
)

// This file decides whether a change at a reflector shows a route that a cut-off switch sent.

// findAppearance returns when the route that the switch originated during isolation first reached
// a reflector, or Never. A route that a connected switch also advertised does not count.
func (c *routerCheck) findAppearance(record *routeRecord, isolation isolation) fabric.Instant {
	location, at := record.Rack, fabric.Never
	if record.Flag != 0 {
		location = fabric.NoRack
	}
	isHeld := c.getHeldEntry(c.router, c.vmIndex, record.Time).rack == location
	if isHeld && c.vm.hasStayed(location, interval{isolation.start, record.Time}) {
		// The switch had this very stay from a reflector, so its appearance shows nothing new.
		return fabric.Never
	}
	// An empty disk lacks every address, and an old disk may hold the location that the switch holds
	// or the initial one.
	needsChange, reloadedAt := isHeld || location == fabric.NoRack, fabric.Never
	// firstAt also counts a reflector that may have the location from an earlier route.
	firstAt := fabric.Never
	// recoveringAt is the first arrival at a reflector that does not serve, which may pass it on and never serve it.
	recoveringAt := fabric.Never
	for _, reflector := range c.reflectors {
		entries := reflector.getTable().appendEntries(nil, c.vmIndex, c.vm)
		first := findEntry(entries, record.Time)
		logged := reflector.listLoggedEntries(c.vmIndex, c.vm)
		reloadedAt = min(reloadedAt, c.findReload(reflector, logged, record.Time, location))
		for index, current := range entries[first:] {
			if current.period != nil && current.rack == location && current.start >= current.period.completeAt &&
				(!needsChange || current.cause == causeChange && current.start > current.period.start || current.start <= record.Time) {
				// A recovering reflector accepts and relays routes before its table takes effect.
				arrivedAt := current.findArrival(c.vmIndex, c.vm)
				if record.Time < current.start && (arrivedAt <= record.Time || c.mayBeEarlierWithdrawal(record, reflector, entries[:first+index+1])) {
					continue
				}
				if firstAt = min(firstAt, arrivedAt); current.start <= record.Time ||
					!c.mayBeEarlierRoute(record, reflector, current.start) && !c.mayBeFromOldDisk(entries[first:first+index+1], record.Time) {
					at = min(at, arrivedAt)
				}
				break
			}
		}
		at, recoveringAt = min(at, c.findLoggedStay(logged, record)), min(recoveringAt, c.findUnservedChange(reflector, location, record.Time))
	}
	if at <= record.Time || at >= reloadedAt || c.hasConnectedAdvertisement(record, at) {
		return fabric.Never
	}
	// Before it can detect the isolation, a switch's message may still pass a one-way partition.
	// The appearance may also be that of the same route in a later isolation.
	mayHavePassed := func(other routeMessage) bool {
		span, isIsolated := other.sender.findDetectableIsolation(other.Time)
		passage := interval{other.Time, max(span.end, span.start.Add(detectionAllowance))}
		// A reflector's removal names no rack.
		return (other.Rack == record.Rack || record.Flag != 0) && other.Flag == record.Flag && record.Time <= other.Time && other.Time <= at &&
			isIsolated && other.Time < span.detectedAt &&
			(passage.contains(at) || passage.contains(recoveringAt) || other.Time <= firstAt && firstAt < span.detectedAt ||
				c.isBuffered(other.sender, other.Time, span) || c.mayHaveArrivedUnlogged(other, at))
	}
	if slices.ContainsFunc(c.vm.advertisements, mayHavePassed) || c.isBuffered(c.router, record.Time, isolation) {
		c.exempted[excuseUndetectedRoute]++
		return fabric.Never
	}
	return at
}

// hasStayed reports whether one stay of v in the rack id covers span, and its end.
func (v *vm) hasStayed(id fabric.RackID, span interval) bool {
	current := v.stays[v.findStay(span.end)]
	return id != fabric.NoRack && current.rack == id && current.start < span.start
}

// findLoggedStay returns when the logged entries of a reflector get the stay that record advertises, or Never. That is certain only for
// the VM's first stay in that rack, which no disk or copy can hold from an earlier one, and for a move that is logged before record.
func (c *routerCheck) findLoggedStay(logged []entry, record *routeRecord) fabric.Instant {
	stay := c.vm.findStay(record.Time)
	if record.Flag != 0 || stay == 0 || c.vm.stays[stay].rack != record.Rack {
		return fabric.Never
	}
	if c.vm.findNextStay(0, record.Rack, record.Time) == stay {
		if index := slices.IndexFunc(logged, func(held entry) bool { return held.rack == record.Rack }); index >= 0 {
			return logged[index].start
		}
	} else if index := findEntry(logged, record.Time); logged[index].rack == record.Rack && logged[index].start >= c.vm.stays[stay].start && logged[index-1].rack != fabric.NoRack {
		return logged[index].start
	}
	return fabric.Never
}

// mayHaveArrivedUnlogged reports whether sent is a withdrawal that passed a one-way partition into a running reflector without the address,
// which then logs no change, and that reflector may have passed it on by at.
func (c *routerCheck) mayHaveArrivedUnlogged(sent routeMessage, at fabric.Instant) bool {
	state := c.physical.current.getNetwork(sent.Time)
	return sent.Flag != 0 && state.routers[sent.sender.index].loss < 1 && slices.ContainsFunc(sent.sender.reflectors, func(reflector *router) bool {
		logged := reflector.listLoggedEntries(c.vmIndex, c.vm)
		return state.isPartitioned(sent.sender, reflector) && !c.isPartitionBlocking(sent.sender, reflector, sent.Time) &&
			!state.hasFlags(reflector, flagStopped) && logged[findEntry(logged, sent.Time)].rack == fabric.NoRack &&
			c.mayHavePassedOn(reflector, interval{sent.Time, at + 1})
	})
}

// mayHavePassedOn reports whether reflector has kept its disk throughout span, or what it held may have reached another.
func (c *routerCheck) mayHavePassedOn(reflector *router, span interval) bool {
	return !c.hasErasedDisk(reflector, span) ||
		slices.ContainsFunc(c.reflectors, func(other *router) bool { return other != reflector && c.mayHaveReached(reflector, other, span, false) })
}

// findUnservedChange returns when reflector first logs location after sentAt while it does not serve, or Never.
func (c *routerCheck) findUnservedChange(reflector *router, location fabric.RackID, sentAt fabric.Instant) fabric.Instant {
	for _, period := range reflector.getTable().imports[c.vm.segment.index] {
		for _, logged := range period.findChanges(c.vmIndex, c.vm, nil) {
			if logged.isDeferred && logged.rack == location && logged.loggedAt > sentAt {
				return logged.loggedAt
			}
		}
	}
	return fabric.Never
}

// mayBeEarlierWithdrawal reports whether the last of entries is a removal at reflector that ends a stay before that of record, which
// a connected switch has withdrawn since the reflector's previous removal.
func (c *routerCheck) mayBeEarlierWithdrawal(record *routeRecord, reflector *router, entries []entry) bool {
	if record.Flag == 0 {
		return false
	}
	last := len(entries) - 1
	earliest := c.findEarliestStay(reflector, entries[last].start-1)
	held := c.vm.stays[earliest]
	if entries[last-1].rack != held.rack || held.rack == fabric.NoRack || held.rack == record.Rack {
		return false
	}
	span := interval{held.start, record.Time}
	for index := 1; index < last; index++ {
		if entries[index].cause == causeChange && entries[index].rack == fabric.NoRack {
			span.start = max(span.start, entries[index].start)
		}
	}
	return c.hasAdvertisement(record, held.rack, span)
}

// findReload returns the first start of reflector after sentAt with a kept disk that was written before sentAt
// and may hold location, or Never. entries is the logged history of the reflector's table.
func (c *routerCheck) findReload(reflector *router, entries []entry, sentAt fabric.Instant, location fabric.RackID) fabric.Instant {
	sent := findEntry(entries, sentAt)
	kill := sent + slices.IndexFunc(entries[sent:], func(current entry) bool { return current.cause == causeKill })
	if kill < max(sent, 1) || kill+1 == len(entries) {
		return fabric.Never
	}
	killed := entries[kill-1].getIncarnation()
	// The last changes before the kill need not have been committed.
	committedAt := entries[kill].start.Add(-c.getCommitDelay())
	if loaded := entries[min(kill+2, len(entries)-1)]; loaded.cause == causeChange && loaded.rack == location {
		committedAt = c.findLastCommit(reflector, entries[kill].start)
	}
	stored := entries[findEntry(entries, max(committedAt, 0)):kill]
	if slices.ContainsFunc(stored, func(held entry) bool { return held.period != nil && held.rack == location && held.start <= sentAt }) &&
		!c.hasLostTable(reflector, killed, entries[kill+1].getIncarnation()) {
		return reflector.incarnations[killed+1].start
	}
	return fabric.Never
}

// findLastCommit returns the latest instant before killedAt whose table reflector has certainly written to its disk.
func (c *checker) findLastCommit(reflector *router, killedAt fabric.Instant) fabric.Instant {
	commit := interval{killedAt.Add(-c.getCommitDelay()), killedAt}
	for {
		index := slices.IndexFunc(c.faults, func(f *fault) bool { return f.delaysWrites(reflector, commit) && f.possible.start < commit.end })
		if index < 0 {
			return commit.start
		}
		blockedAt := c.faults[index].possible.start
		commit = interval{blockedAt.Add(-c.getCommitDelay()), blockedAt}
	}
}

// mayBeFromOldDisk reports whether the last of entries, which cover the time since sentAt, may come from an old disk.
// That location is the earliest, so it can replace no other in a served table.
func (c *routerCheck) mayBeFromOldDisk(entries []entry, sentAt fabric.Instant) bool {
	last := len(entries) - 1
	current := entries[last]
	isReplacement := last > 0 && current.start > current.period.start && entries[last-1].rack != fabric.NoRack
	return !isReplacement && current.rack == c.vm.stays[0].rack && c.hasOldDiskStart(interval{sentAt, current.start + 1})
}

// hasOldDiskStart reports whether a reflector started with the disk from before the load during span.
func (c *checker) hasOldDiskStart(span interval) bool {
	return slices.ContainsFunc(c.reflectors, func(reflector *router) bool {
		return slices.ContainsFunc(reflector.incarnations[1:], func(process *incarnation) bool {
			return span.contains(process.start) && c.hasOldDisk(reflector, process)
		})
	})
}

// mayBeEarlierRoute reports whether reflector, which gets the location of record at at, was still behind
// an earlier stay in that rack which a connected switch had advertised.
func (c *routerCheck) mayBeEarlierRoute(record *routeRecord, reflector *router, at fabric.Instant) bool {
	if record.Flag != 0 {
		return false
	}
	earliest := c.findEarliestStay(reflector, at-1)
	if c.mayBeRestoredCopy(record, reflector, at) {
		if earliest = 0; c.vm.stays[0].rack == record.Rack {
			// The initial stay needs no advertisement during the load.
			return true
		}
	} else if earliest == 0 && c.vm.stays[0].rack == record.Rack {
		return c.getHeldEntry(reflector, c.vmIndex, at-1).rack == fabric.NoRack
	}
	return c.hasAdvertisement(record, record.Rack, interval{c.vm.getStayEnd(earliest), record.Time})
}

// mayBeRestoredCopy reports whether reflector has its first table after the loss of its disk at at, and
// some switch held an earlier stay in the rack of record when that process started. The table may then be behind the lost one.
func (c *routerCheck) mayBeRestoredCopy(record *routeRecord, reflector *router, at fabric.Instant) bool {
	entries := reflector.getTable().appendEntries(nil, c.vmIndex, c.vm)
	index, incarnation := findEntry(entries, at-1), entries[findEntry(entries, at)].getIncarnation()
	return index > 0 && entries[index].cause == causeKill && c.hasLostTable(reflector, entries[index-1].getIncarnation(), incarnation) &&
		slices.ContainsFunc(c.switches, func(source *router) bool {
			startedAt := reflector.incarnations[incarnation].start
			return c.getHeldEntry(source, c.vmIndex, startedAt).rack == record.Rack &&
				c.findEarliestStay(source, startedAt) < c.vm.findStay(record.Time)
		})
}
