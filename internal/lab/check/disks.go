package check

import (
	"slices"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/lab/history"
)

// This file decides which records a reflector's disk certainly holds.

// hasStoredCopy reports whether the restarted incarnation index of source certainly read a copy from its disk that is usable at at.
func (c *routerCheck) hasStoredCopy(source *router, index int, at fabric.Instant, isCopy copyFilter) bool {
	process := source.incarnations[index]
	if !source.isReflector {
		return false
	}
	if c.hasOldDisk(source, process) {
		// By excuse 7, the disk counts as lost once a tombstone may have been collected.
		return at.Sub(c.run.LoadStart) < c.truth.TombstoneRetention && c.hasLoadedAddress(source, index, at) && c.isDurable(at, 0) &&
			isCopy(heldRecord{source: source, rack: c.vm.stays[0].rack}) && !slices.ContainsFunc(c.reflectors, func(peer *router) bool {
			return c.hasStoredTimeout(peer, c.vm.stays[0].rack, interval{c.run.LoadStart, at}) &&
				c.mayHaveReached(peer, source, interval{c.findLastRemoval(peer, at), at}, true)
		})
	}
	return c.hasKeptCopy(source, source.incarnations[index-1].end, process.start, isCopy)
}

// findLastRemoval returns when reflector last removed the address from a table before at.
func (c *routerCheck) findLastRemoval(reflector *router, at fabric.Instant) (removedAt fabric.Instant) {
	for _, current := range reflector.getTable().appendEntries(nil, c.vmIndex, c.vm) {
		if current.start < at && current.cause == causeChange && current.rack == fabric.NoRack {
			removedAt = current.start
		}
	}
	return removedAt
}

// mayHaveReached reports whether a record that the reflector first holds from the start of span may have reached the reflector second within
// span, directly or through nodes that kept it in between. With isKept, second must not have lost it since.
func (c *routerCheck) mayHaveReached(first, second *router, span interval, isKept bool) bool {
	heldSince := map[*router]fabric.Instant{first: span.start}
	isHolder := func(r *router, now fabric.Instant) bool {
		since, hasHeld := heldSince[r]
		if r.isReflector {
			return hasHeld && !c.hasErasedDisk(r, interval{since, now + 1})
		}
		return hasHeld && slices.ContainsFunc(r.incarnations, func(process *incarnation) bool { return process.start <= since && now < process.end })
	}
	routers := slices.Concat(c.reflectors, c.switches)
	c.physical.current.findFirst(span, func(state *network, now fabric.Instant) bool {
		senders := slices.DeleteFunc(slices.Clone(routers), func(r *router) bool { return !isHolder(r, now) })
		for index := 0; index < len(senders); index++ {
			for _, other := range routers {
				from := senders[index]
				isSession := from.isReflector && other.isReflector || slices.Contains(from.reflectors, other) || slices.Contains(other.reflectors, from)
				if isSession && !slices.Contains(senders, other) && !state.hasFlags(from, flagStopped) && !state.hasFlags(other, flagStopped) &&
					!c.isPartitionBlocking(from, other, now) && (other.isReflector || len(other.getTable().imports[c.vm.segment.index]) > 0) {
					senders, heldSince[other] = append(senders, other), now
				}
			}
		}
		return false
	})
	_, hasHeld := heldSince[second]
	return hasHeld && (!isKept || isHolder(second, span.end-1))
}

// hasKeptCopy reports whether the disk of the reflector source, which was killed at killedAt, has a copy at at:
// a location that it acknowledged, or held for the commit delay.
func (c *routerCheck) hasKeptCopy(source *router, killedAt, at fabric.Instant, isCopy copyFilter) bool {
	if slices.ContainsFunc(c.listAcknowledgements(at), func(sent routeMessage) bool {
		return sent.sender == source && !c.hasErasedDisk(source, interval{sent.Time, at + 1}) && isCopy(heldRecord{source: source, rack: sent.Rack, acknowledgedAt: sent.Time})
	}) {
		return true
	}
	// A later change may have replaced the location on the disk.
	commit, held := interval{killedAt.Add(-c.getCommitDelay()), at}, c.getHeldEntry(source, c.vmIndex, killedAt-1)
	return held.rack != fabric.NoRack && held.start <= commit.start && !c.mayHaveLostWrite(source, commit) && isCopy(heldRecord{source: source, rack: held.rack, knownAt: killedAt - 1})
}

// hasStoredTimeout reports whether reflector has served a withdrawal of the rack id during span, and has kept its table and
// that tombstone until the end. checkRemoval judges the removal.
func (c *routerCheck) hasStoredTimeout(reflector *router, id fabric.RackID, span interval) bool {
	entries := reflector.getTable().appendEntries(nil, c.vmIndex, c.vm)
	for _, current := range slices.Backward(entries[:findEntry(entries, span.end-1)+1]) {
		if current.rack != fabric.NoRack {
			break
		}
		if current.cause == causeChange && current.start > current.period.completeAt {
			kept := interval{current.start, span.end}
			isReplacement := func(sent routeMessage) bool { return sent.sender == reflector && kept.contains(sent.Time) }
			return !c.hasErasedDisk(reflector, kept) && !slices.ContainsFunc(c.vm.acknowledgements, isReplacement) &&
				c.hasAdvertisement(&routeRecord{Flag: 1}, id, interval{span.start, current.start + 1})
		}
	}
	return false
}

// listAcknowledgements returns those of the checked address before at, since its last creation.
func (c *routerCheck) listAcknowledgements(at fabric.Instant) []routeMessage {
	span := interval{c.vm.stays[c.vm.findCreation(at)].start, at}
	return slices.DeleteFunc(slices.Clone(c.vm.acknowledgements), func(sent routeMessage) bool { return !span.contains(sent.Time) })
}

// hasErasedDisk reports whether a kill during span replaced or damaged the disk of source.
func (c *checker) hasErasedDisk(source *router, span interval) bool {
	return slices.ContainsFunc(c.faults, func(f *fault) bool { return f.isTarget[source.index] && f.erasesDisk() && f.possible.overlaps(span) })
}

// hasLoadedAddress reports whether the given incarnation of source had the address during its startup, other than
// by a new route after at. An old disk lacks the initial addresses that were not committed when it was copied.
func (c *routerCheck) hasLoadedAddress(source *router, incarnation int, at fabric.Instant) bool {
	return slices.ContainsFunc(source.getTable().imports[c.vm.segment.index], func(period *importPeriod) bool {
		changes := period.findChanges(c.vmIndex, c.vm, nil)
		return int(period.incarnation) == incarnation && len(changes) > 0 && changes[0].isDeferred && changes[0].rack != fabric.NoRack &&
			(changes[0].loggedAt <= at || period.loaded.contains(c.vm.position) || !c.vm.mayBeNewRoute(source.incarnations[incarnation], changes[0].loggedAt))
	})
}

// hasOldDisk reports whether process, an incarnation of source, started with the disk from before the load.
func (c *checker) hasOldDisk(source *router, process *incarnation) bool {
	return slices.ContainsFunc(c.faults, func(f *fault) bool { return f.isTarget[source.index] && f.Disk == "old" && f.UndoneAt == process.start })
}

// mayHaveLostWrite reports whether a fault of source can keep a write before commit from reaching its next process.
func (c *checker) mayHaveLostWrite(source *router, commit interval) bool {
	return slices.ContainsFunc(c.faults, func(f *fault) bool {
		return f.Action == history.ActionKill && f.isTarget[source.index] && f.erasesDisk() && f.possible.overlaps(commit) || f.delaysWrites(source, commit)
	})
}

// delaysWrites reports whether f is a pause or a disk fault of source during commit.
func (f *fault) delaysWrites(source *router, commit interval) bool {
	isDelay := f.Action == history.ActionPause || f.Action == history.ActionSlowDisk || f.Action == history.ActionFullDisk
	return isDelay && f.isTarget[source.index] && f.possible.extend(f.Delay).overlaps(commit)
}

// erasesDisk reports whether the kill f replaces or damages a reflector's disk.
func (f *fault) erasesDisk() bool { return f.Disk != "" && f.Disk != "keep" }
