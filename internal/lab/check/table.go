package check

import (
	"sort"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/history"
)

// table is the history of one router's addresses over all its incarnations, up to its final
// checkpoint. A change made while the table is not in effect is dated when it takes effect.
type table struct {
	// imports holds each tenant segment's periods in order, by the segment's index.
	imports map[int][]*importPeriod
	// end is the time of the final checkpoint.
	end        fabric.Instant
	isInEffect bool
	// unknown holds the changes that name no VM of the fabric.
	unknown []history.Record
	// acceptances holds those of a reflector by VM, in order of time.
	acceptances map[int32][]acceptance
	// disks holds what each incarnation of a reflector has loaded.
	disks []diskContent
}

// importPeriod is an interval in which one process imports a tenant segment.
type importPeriod struct {
	interval
	completeAt fabric.Instant
	// partialAt is when the switch began to forward by the resolved keys, or Never. With isOnDemand no fill follows.
	partialAt  fabric.Instant
	isOnDemand bool
	// isReduced means that the switch ended the period by a reduction to resolved keys, which begins the next.
	isReduced   bool
	incarnation int32
	// isInitial means that the period starts with the addresses of the initial checkpoint.
	isInitial bool
	// isLeft means that the switch ended the period itself.
	isLeft bool
	// changes is ordered by VM, then by order in the log.
	changes []change
	// loaded stands for the first change of each VM that never moves, if that brought its rack by completeAt.
	// It is indexed by vm.position. A restart of all reflectors has 43 million such changes.
	loaded bitSet
	// loadedAt is when the last of those took effect, and loadLoggedAt when it was logged.
	loadedAt, loadLoggedAt fabric.Instant
	// hasStaticChange means that changes has one of a VM that never moves, so no later change can be the first for certain.
	hasStaticChange bool
}

// bitSet is a set of small integers.
type bitSet []uint64

func (set bitSet) contains(value int32) bool {
	return int(value/64) < len(set) && set[value/64]>>(value%64)&1 != 0
}

func (set bitSet) add(value int32) { set[value/64] |= 1 << (value % 64) }

type change struct {
	// at is when the change takes effect, which is after loggedAt if it is deferred.
	at, loggedAt fabric.Instant
	vm           int32
	rack         fabric.RackID
	order        uint32
	isDeferred   bool
}

func (t *table) findOpenPeriod(s *segment) *importPeriod {
	if periods := t.imports[s.index]; len(periods) > 0 && periods[len(periods)-1].end == fabric.Never {
		return periods[len(periods)-1]
	}
	return nil
}

// entryCause tells why an entry begins.
type entryCause uint8

const (
	causeJoin entryCause = iota
	causeChange
	// causeComplete is the end of a join or fill, or the first answer to a lookup if that is "absent".
	causeComplete
	causeReduction
	causeLeave
	causeKill
)

// entry is what a router holds for one address, from start until the next entry.
type entry struct {
	start fabric.Instant
	// period is nil while the tenant segment is not imported.
	period *importPeriod
	rack   fabric.RackID
	cause  entryCause
}

// isUnresolved reports whether the entry is of a partial table that has had no answer for the address.
func (current entry) isUnresolved() bool {
	return current.cause == causeJoin && current.period != nil && current.period.partialAt != fabric.Never
}

// appendEntries appends the history of one address to entries. The first starts at 0.
func (t *table) appendEntries(entries []entry, index int32, v *vm) []entry {
	var buffer [1]change
	entries = append(entries, entry{cause: causeKill})
	for _, period := range t.imports[v.segment.index] {
		if period.start >= period.end {
			continue
		}
		current, isComplete := entry{start: period.start, period: period}, period.isInitial
		if period.isInitial {
			current.rack = v.locationEpochs[0].rack
		}
		entries = append(entries, current)
		changes := period.findChanges(index, v, buffer[:0])
		for position, next := range changes {
			isOverwritten := position+1 < len(changes) && changes[position+1].isDeferred && changes[position+1].at == next.at
			if next.at > min(period.end, t.end) || next.isDeferred && isOverwritten {
				continue
			}
			if !isComplete && next.at > period.completeAt {
				entries, isComplete = append(entries, entry{period.completeAt, period, current.rack, causeComplete}), true
			}
			cause := causeChange
			if current.isUnresolved() && next.rack == fabric.NoRack && next.at < period.completeAt {
				cause = causeComplete
			}
			current = entry{next.at, period, next.rack, cause}
			entries = append(entries, current)
		}
		if !isComplete && period.completeAt < period.end && period.completeAt <= t.end {
			entries = append(entries, entry{period.completeAt, period, current.rack, causeComplete})
		}
		switch {
		case period.isReduced:
			entries = append(entries, entry{start: period.end, cause: causeReduction})
		case period.isLeft:
			entries = append(entries, entry{start: period.end, cause: causeLeave})
		case period.end != fabric.Never:
			entries = append(entries, entry{start: period.end, cause: causeKill})
		}
	}
	return entries
}

// findChanges returns the changes of v, whose index is given. It may use buffer.
func (period *importPeriod) findChanges(index int32, v *vm, buffer []change) []change {
	changes := period.changes[sort.Search(len(period.changes), func(position int) bool { return period.changes[position].vm >= index }):]
	count := 0
	for count < len(changes) && changes[count].vm == index {
		count++
	}
	if period.loaded.contains(v.position) {
		return append(append(buffer, change{at: period.loadedAt, loggedAt: period.loadLoggedAt, vm: index, rack: v.locationEpochs[0].rack, isDeferred: true}), changes[:count]...)
	}
	return changes[:count]
}

// listLoggedEntries returns the history of one address in the reflector r, dated by its log. Unlike appendEntries, it
// includes what r held while it did not serve.
func (r *router) listLoggedEntries(index int32, v *vm) []entry {
	entries := []entry{{cause: causeKill}}
	for _, period := range r.getTable(index).imports[v.segment.index] {
		process := r.incarnations[period.incarnation]
		if period.isInitial {
			entries = append(entries, entry{period: period, rack: v.locationEpochs[0].rack})
		} else {
			entries = append(entries, entry{start: process.start, period: period})
		}
		for _, logged := range period.findChanges(index, v, nil) {
			entries = append(entries, entry{logged.loggedAt, period, logged.rack, causeChange})
		}
		if process.end != fabric.Never {
			entries = append(entries, entry{start: process.end, cause: causeKill})
		}
	}
	return entries
}

// findEntry returns the index of the entry in effect at at.
func findEntry(entries []entry, at fabric.Instant) int {
	return sort.Search(len(entries)-1, func(index int) bool { return entries[index+1].start > at })
}

func (t *table) getEntryEnd(entries []entry, index int) fabric.Instant {
	if index+1 == len(entries) {
		return t.end + 1
	}
	return min(entries[index+1].start, t.end+1)
}

// getHeldEntry returns what r held for a VM at at.
func (m *model) getHeldEntry(r *router, index int32, at fabric.Instant) entry {
	entries := r.getTable(index).appendEntries(make([]entry, 0, 8), index, &m.vms[index])
	return entries[findEntry(entries, at)]
}

func (current entry) getIncarnation() int32 {
	if current.period == nil {
		return 0
	}
	return current.period.incarnation
}
