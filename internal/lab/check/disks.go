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
				c.mayHaveMet(peer, source, interval{process.start, at})
		})
	}
	return c.hasKeptCopy(source, source.incarnations[index-1].end, process.start, isCopy)
}

// mayHaveMet reports whether two reflectors both ran, with a path between them or through others, at some time in span.
func (c *checker) mayHaveMet(first, second *router, span interval) bool {
	return c.physical.current.findFirst(span, func(state *network, _ fabric.Instant) bool {
		met := []*router{first}
		for index := 0; index < len(met); index++ {
			for _, other := range slices.Concat(c.reflectors, c.switches) {
				isSession := met[index].isReflector && other.isReflector || slices.Contains(met[index].reflectors, other) || slices.Contains(other.reflectors, met[index])
				if isSession && !slices.Contains(met, other) && state.mayExchange(met[index], other) {
					met = append(met, other)
				}
			}
		}
		return slices.Contains(met, second)
	}) != fabric.Never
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
