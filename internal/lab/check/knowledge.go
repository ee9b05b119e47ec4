package check

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
)

// A rack can match several location epochs of a VM. After a restart, the location from an old disk can therefore
// look like a later visit to that rack, of which no node has heard.

// findEarliestLocationEpoch returns the earliest location epoch that explains what source has held up to at, since it last
// lost its memory or, for a reflector, its disk.
func (c *routerCheck) findEarliestLocationEpoch(source *router, at fabric.Instant) (earliest int) {
	var previous entry
	entries := source.getTable(c.vmIndex).appendEntries(nil, c.vmIndex, c.vm)
	held := slices.DeleteFunc(slices.Clone(entries[:findEntry(entries, at)+1]), func(current entry) bool {
		return current.period == nil || current.rack == fabric.NoRack && current.cause == causeJoin
	})
	if len(held) == 0 {
		return 0
	}
	last := held[len(held)-1].getIncarnation()
	start := slices.IndexFunc(held, func(current entry) bool { return current.getIncarnation() == last })
	if start > 0 && source.isReflector {
		// A kept disk lacks the changes that were not committed yet.
		commit := interval{source.incarnations[held[start-1].getIncarnation()].end.Add(-c.getCommitDelay()), source.incarnations[last].start}
		if !c.mayHaveLostWrite(source, commit) {
			earliest, previous = c.findEarliestLocationEpoch(source, commit.start), entries[findEntry(entries, commit.start)]
		}
	}
	for _, current := range held[start:] {
		match := c.vm.findNextLocationEpoch(earliest, current.rack, current.start)
		if current.rack == fabric.NoRack && (previous.rack == fabric.NoRack || c.isEarlierTimeout(previous, current.start, match)) {
			match = earliest
		} else if current.rack != fabric.NoRack && match < 0 {
			match = c.vm.findNextLocationEpoch(0, current.rack, current.start)
		}
		if previous = current; match >= 0 {
			earliest = match
		}
	}
	return earliest
}

// isEarlierTimeout reports whether held ends at removedAt by the withdrawal of its own rack, which is not the one that
// the VM left at the given deletion.
func (c *routerCheck) isEarlierTimeout(held entry, removedAt fabric.Instant, deletion int) bool {
	return deletion > 0 && c.vm.locationEpochs[deletion-1].rack != held.rack && c.hasWithdrawal(held.rack, interval{held.start, removedAt + 1})
}

// followRestart reports whether current is explained by a location epoch before known.stay, in a restarted router
// that no reachable node can tell about that one. The new process must still keep its own order.
func (c *routerCheck) followRestart(current entry, known *knowledge) bool {
	if incarnation := current.period.incarnation; incarnation != known.processIncarnation {
		known.processLocationEpoch, known.processIncarnation = 0, incarnation
	}
	match := c.vm.findNextLocationEpoch(known.processLocationEpoch, current.rack, current.start)
	known.processLocationEpoch = max(known.processLocationEpoch, match)
	known.isExempt = match >= 0 && match < known.locationEpoch && known.processIncarnation > known.locationEpochIncarnation && !c.copies.canLearnLocationEpoch(known.locationEpoch, current.start)
	return known.isExempt
}
