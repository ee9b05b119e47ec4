package check

import (
	"slices"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/lab/history"
)

const (
	// transitAllowance is how long, besides the round trip between sites, a copy may be on its way.
	transitAllowance = 50 * time.Millisecond
	// commitAllowance is how long a reflector may take to write a change to a disk without a fault.
	commitAllowance = time.Second
)

// canLearnStay reports whether a reachable router held the given stay or a later one at at.
func (c *routerCheck) canLearnStay(first int, at fabric.Instant) bool {
	transitTime := c.getMinCopyAge(at)
	return c.findReachableCopy(c.recovery.getNetwork(at), at, transitTime, func(held fabric.RackID, source *router) bool {
		// Only a reflector's lack of an address means deletion: a switch may not import it.
		return (held != fabric.NoRack || source.isReflector) && c.vm.findNextStay(first, held, at) >= 0 && (first == 0 || !c.isReadingOldDisk(source, at)) &&
			(held != fabric.NoRack && c.vm.findNextStay(0, held, at) >= first || c.findEarliestStay(source, at.Add(-transitTime)) >= first)
	}) != nil
}

// getMinCopyAge returns how long before at a copy must have existed. A route that was advertised after the
// checked router's restart, and may need retransmissions, has moveDeadline to arrive. Until then only the
// copies from before it count.
func (c *routerCheck) getMinCopyAge(at fabric.Instant) time.Duration {
	minAge, state := c.getTransitTime(at), c.recovery.getNetwork(at)
	hasLoss := func(r *router) bool { return state.routers[r.index].loss > 0 && state.areJoined(c.router, r) }
	for _, process := range c.router.incarnations[1:] {
		recent := interval{max(process.start, at.Add(-moveDeadline)), at}
		for _, route := range c.vm.advertisements {
			if process.contains(at) && recent.contains(route.Time) && (hasLoss(route.sender) || hasLoss(c.router) || slices.ContainsFunc(c.reflectors, hasLoss)) {
				minAge = max(minAge, at.Sub(route.Time))
			}
		}
	}
	return minAge
}

// getTransitTime returns how long a copy may be on its way at at: through one reflector to another,
// and from there to the checked router.
func (c *routerCheck) getTransitTime(at fabric.Instant) time.Duration {
	state := c.recovery.getNetwork(at)
	delay := state.routers[c.router.index].delay
	for _, reflector := range c.reflectors {
		if state.areJoined(c.router, reflector) {
			delay = max(delay, state.routers[reflector.index].delay)
		}
	}
	return transitAllowance + c.truth.SiteRTT + 2*min(delay, maxHopDelay)
}

// findReachableCopy returns a router that state joins to the checked one, and for whose table or disk
// isCopy held minAge before at. It returns nil if there is none.
func (c *routerCheck) findReachableCopy(state *network, at fabric.Instant, minAge time.Duration, isCopy func(held fabric.RackID, source *router) bool) *router {
	for _, source := range c.routers {
		if source != c.router && !state.areJoined(c.router, source) {
			continue
		}
		if source.isReflector {
			if stored := c.findStoredRack(source, at); stored != fabric.NoRack && isCopy(stored, source) {
				return source
			}
		}
		if source == c.router {
			continue
		}
		if !source.isReflector {
			c.loadSwitchTables()
		}
		if held := c.getHeldEntry(source, c.vmIndex, at.Add(-minAge)); held.period != nil && held.period.end >= at && isCopy(held.rack, source) &&
			(held.rack == fabric.NoRack || c.getHeldEntry(source, c.vmIndex, at).rack != fabric.NoRack || isCopy(fabric.NoRack, source)) &&
			(source.hasRack(held.rack) || !c.mayHaveMissedCollection(source, at.Add(-minAge))) {
			return source
		}
	}
	return nil
}

// mayHaveMissedCollection reports whether the switch source has not been served since an absence of at
// least the tombstone retention. As on an old disk, nothing tells its live addresses from its deleted ones.
func (c *routerCheck) mayHaveMissedCollection(source *router, at fabric.Instant) bool {
	index := slices.IndexFunc(source.incarnations, func(process *incarnation) bool { return process.contains(at) })
	if source.isReflector || index < 0 || at.Sub(c.run.LoadStart) < c.truth.TombstoneRetention {
		return false
	}
	absences := c.current.listIntervals(func(state *network) bool { return !state.hasSession(source) })
	return slices.ContainsFunc(absences, func(absence interval) bool {
		isServedSince := slices.ContainsFunc(source.incarnations[index].servingStarts, interval{absence.start, at}.contains)
		return !isServedSince && absence.extend(restartDeadline).contains(at) && min(absence.end, at).Sub(absence.start) >= c.truth.TombstoneRetention
	})
}

// classifyAbsence returns the exemption of an address that no reachable router has at at.
func (c *routerCheck) classifyAbsence(at fabric.Instant) string {
	for _, source := range c.routers {
		if !source.isReflector {
			c.loadSwitchTables()
		}
		if c.getHeldEntry(source, c.vmIndex, at).rack != fabric.NoRack {
			return exemptCopyUnreachable
		}
	}
	return exemptNoCopy
}

// findStoredRack returns the location that a reflector certainly read from its disk, if at is in the
// startup of a restart, and otherwise NoRack. Another router can use that copy after moveDeadline.
func (c *routerCheck) findStoredRack(source *router, at fabric.Instant) fabric.RackID {
	index := slices.IndexFunc(source.incarnations, func(process *incarnation) bool { return process.contains(at) })
	if index < 1 {
		return fabric.NoRack
	}
	process, killedAt := source.incarnations[index], source.incarnations[index-1].end
	if at > process.getServingStart() || source != c.router && at < process.start.Add(moveDeadline) {
		return fabric.NoRack
	}
	// Once a tombstone may have been collected, nothing tells an old disk's live addresses from its deleted ones.
	if at.Sub(c.run.LoadStart) < c.truth.TombstoneRetention && c.hasOldDisk(source, process) && c.hasLoadedAddress(source, index) && c.isDurable(at, 0) {
		return c.vm.stays[0].rack
	}
	commit := interval{killedAt.Add(-commitAllowance), process.start}
	if c.mayHaveLostWrite(source, commit) {
		return fabric.NoRack
	}
	// A later change may have replaced the location on the disk.
	held := c.getHeldEntry(source, c.vmIndex, killedAt-1)
	if held.start > commit.start {
		return fabric.NoRack
	}
	return held.rack
}

// hasLoadedAddress reports whether the given incarnation of source had the address at any time of its
// startup. An old disk lacks the initial addresses that were not committed when it was copied.
func (c *routerCheck) hasLoadedAddress(source *router, incarnation int) bool {
	return slices.ContainsFunc(source.getTable().imports[c.vm.segment.index], func(period *importPeriod) bool {
		changes := period.findChanges(c.vmIndex)
		return int(period.incarnation) == incarnation && len(changes) > 0 && changes[0].isDeferred && changes[0].rack != fabric.NoRack
	})
}

// hasOldDisk reports whether process, an incarnation of source, started with the disk from before the load.
func (c *checker) hasOldDisk(source *router, process *incarnation) bool {
	return slices.ContainsFunc(c.faults, func(f *fault) bool { return f.isTarget[source.index] && f.Disk == "old" && f.UndoneAt == process.start })
}

// isReadingOldDisk reports whether at is in the startup of a process of source that has the disk from before the load.
func (c *checker) isReadingOldDisk(source *router, at fabric.Instant) bool {
	return source.isReflector && slices.ContainsFunc(source.incarnations, func(process *incarnation) bool {
		return process.contains(at) && at <= process.getServingStart() && c.hasOldDisk(source, process)
	})
}

// mayHaveLostWrite reports whether a fault of source can keep a write before commit from reaching its next process.
func (c *checker) mayHaveLostWrite(source *router, commit interval) bool {
	return slices.ContainsFunc(c.faults, func(f *fault) bool {
		switch f.Action {
		case history.ActionKill:
			return f.isTarget[source.index] && f.erasesDisk() && f.possible.overlaps(commit)
		case history.ActionPause, history.ActionSlowDisk, history.ActionFullDisk:
			return f.isTarget[source.index] && f.possible.extend(f.Delay).overlaps(commit)
		}
		return false
	})
}

// erasesDisk reports whether the kill f replaces or damages a reflector's disk.
func (f *fault) erasesDisk() bool { return f.Disk != "" && f.Disk != "keep" }
