package check

import (
	"cmp"
	"slices"
	"sort"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/node"
)

// table is the history of one router's tables over all its incarnations, up to its final
// checkpoint. A change made while the table is not in effect is dated when it takes effect.
type table struct {
	// imports holds each tenant segment's periods in order, and is indexed by segment.
	imports  [][]*importPeriod
	nextHops map[*link][]nextHopChange
	// initial and final are nil if the checkpoint is missing.
	initial, final *checkpoint
	// end is the time of the final checkpoint.
	end        fabric.Instant
	isInEffect bool
	// unknown holds the changes that name no VM or attachment of the fabric.
	unknown []history.Record
	// packetRecords holds loops, drops while cut off, and sends to attachments that fail at some time.
	packetRecords []history.Record
}

type checkpoint struct {
	at       fabric.Instant
	segments map[fabric.VNI]history.Digest
	nextHops history.Digest
}

// importPeriod is an interval in which one process imports a tenant segment.
type importPeriod struct {
	interval
	completeAt  fabric.Instant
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

type nextHopChange struct {
	at     fabric.Instant
	isUsed bool
}

// tableParser is the state of the second pass over one incarnation's log.
type tableParser struct {
	*checker
	table       *table
	router      *router
	process     *incarnation
	incarnation int32
	// servingCount is the number of process.servingStarts that have passed.
	servingCount, checkpointCount    int
	isServing, isFinished, isDiskOld bool
	digests                          map[fabric.VNI]history.Digest
}

func (c *checker) parseTable(r *router) *table {
	result := &table{imports: make([][]*importPeriod, len(c.segments)), nextHops: map[*link][]nextHopChange{}, end: c.end}
	for index, process := range r.incarnations {
		parser := tableParser{
			checker: c, table: result, router: r, process: process, incarnation: int32(index),
			digests: map[fabric.VNI]history.Digest{}, isDiskOld: r.isReflector && c.hasOldDisk(r, process),
		}
		if index > 0 && c.importsAll(r) {
			parser.importAllSegments(process.getServingStart())
		}
		_ = process.log.Visit(parser.parseRecord) // scanLogs has validated the log.
		result.isInEffect = parser.getEffectiveTime(0) == 0
		if process.end != fabric.Never {
			parser.clearTables()
		}
	}
	for _, periods := range result.imports {
		for _, period := range periods {
			period.changes = slices.Clone(period.changes)
			slices.SortFunc(period.changes, func(a, b change) int { return cmp.Or(cmp.Compare(a.vm, b.vm), cmp.Compare(a.order, b.order)) })
		}
	}
	return result
}

func (m *model) importsAll(r *router) bool { return r.isReflector || m.truth.IsImportAll }

// getEffectiveTime returns when a change made at now takes effect. A switch keeps forwarding after
// it has lost its reflectors, while a reflector that is catching up again answers nobody.
func (p *tableParser) getEffectiveTime(now fabric.Instant) fabric.Instant {
	switch {
	case p.isServing, !p.router.isReflector && p.servingCount > 0:
		return now
	case p.servingCount < len(p.process.servingStarts):
		return p.process.servingStarts[p.servingCount]
	}
	return fabric.Never
}

func (p *tableParser) parseRecord(record *history.Record) {
	if p.isFinished && record.Kind != history.KindLoop {
		return
	}
	switch record.Kind {
	case history.KindAddress:
		p.parseAddress(record)
	case history.KindSegment:
		p.parseSegment(record)
	case history.KindServing:
		if record.Flag != 0 && !p.isServing {
			p.servingCount++
		}
		p.isServing = record.Flag != 0
	case history.KindNextHop:
		if target := p.findLink(record.Rack, record.Node); target == nil {
			p.table.unknown = append(p.table.unknown, *record)
		} else {
			p.table.nextHops[target] = append(p.table.nextHops[target], nextHopChange{record.Time, record.Flag != 0})
		}
	case history.KindSegmentDigest:
		p.digests[record.Key.VNI] = record.Digest
	case history.KindCheckpoint:
		p.parseCheckpoint(record)
	case history.KindUnicast, history.KindDrop, history.KindLoop:
		if p.isPacketRecordNeeded(record) {
			p.table.packetRecords = append(p.table.packetRecords, *record)
		}
	}
}

func (p *tableParser) isPacketRecordNeeded(record *history.Record) bool {
	switch record.Kind {
	case history.KindUnicast:
		target := p.findLink(record.Rack, record.Node)
		return target != nil && slices.ContainsFunc(target.failures, func(f *failure) bool { return f.getOverdueInterval().contains(record.Time) })
	case history.KindDrop:
		_, isIsolated := p.router.findIsolation(record.Time)
		return isIsolated
	}
	return true
}

func (p *tableParser) parseAddress(record *history.Record) {
	index, isKnown := p.vmsByKey[record.Key]
	if !isKnown {
		if record.Rack != fabric.NoRack {
			p.table.unknown = append(p.table.unknown, *record)
		}
		return
	}
	// A drop that the log has before this change, with the same time, was decided by the previous entry.
	for position := len(p.table.packetRecords) - 1; position >= 0 && p.table.packetRecords[position].Time >= record.Time-1; position-- {
		if earlier := &p.table.packetRecords[position]; earlier.Kind == history.KindDrop && earlier.Key == record.Key {
			earlier.Time = record.Time - 1
		}
	}
	at, segment := p.getEffectiveTime(record.Time), p.vms[index].segment
	if record.Rack == fabric.NoRack && p.table.findOpenPeriod(segment) == nil {
		return
	}
	period := p.openPeriod(segment, at)
	if v := &p.vms[index]; len(v.stays) == 1 {
		needsArrivalTime := p.isDiskOld && v.mayBeNewRoute(p.process, record.Time)
		if !period.hasStaticChange && !period.isInitial && record.Rack == v.stays[0].rack && at <= period.completeAt && !needsArrivalTime {
			if period.loaded == nil {
				period.loaded = make(bitSet, (len(segment.vms)+63)/64)
			}
			period.loaded.add(v.position)
			period.loadedAt, period.loadLoggedAt = at, record.Time
			return
		}
		period.hasStaticChange = true
	}
	period.changes = append(period.changes, change{
		at: at, loggedAt: record.Time, vm: index, rack: record.Rack, order: uint32(len(period.changes)), isDeferred: p.getEffectiveTime(0) != 0,
	})
}

// mayBeNewRoute reports whether the record of v that process logs at loggedAt may be a route from after its start.
func (v *vm) mayBeNewRoute(process *incarnation, loggedAt fabric.Instant) bool {
	return slices.ContainsFunc(v.advertisements, func(sent routeMessage) bool { return process.start <= sent.Time && sent.Time <= loggedAt })
}

func (p *tableParser) parseSegment(record *history.Record) {
	segment, at := p.segmentsByVNI[record.Key.VNI], p.getEffectiveTime(record.Time)
	if segment == nil {
		return
	}
	if state := node.SegmentState(record.Flag); state != node.SegmentLeft {
		if period := p.openPeriod(segment, at); state == node.SegmentComplete {
			period.completeAt = min(period.completeAt, at)
		}
	} else if period := p.table.findOpenPeriod(segment); period != nil {
		// A period must end before Never to be closed.
		period.end, period.isLeft = min(at, fabric.Never-1), true
	}
}

func (t *table) findOpenPeriod(s *segment) *importPeriod {
	if periods := t.imports[s.index]; len(periods) > 0 && periods[len(periods)-1].end == fabric.Never {
		return periods[len(periods)-1]
	}
	return nil
}

func (p *tableParser) openPeriod(s *segment, at fabric.Instant) *importPeriod {
	period := p.table.findOpenPeriod(s)
	if period == nil {
		period = &importPeriod{interval: interval{at, fabric.Never}, completeAt: fabric.Never, incarnation: p.incarnation}
		if at == 0 {
			period.completeAt, period.isInitial = 0, true
		}
		p.table.imports[s.index] = append(p.table.imports[s.index], period)
	}
	return period
}

func (p *tableParser) importAllSegments(at fabric.Instant) {
	for _, current := range p.segments {
		p.openPeriod(current, at).completeAt = at
	}
}

func (p *tableParser) parseCheckpoint(record *history.Record) {
	current := &checkpoint{at: record.Time, segments: p.digests, nextHops: record.Digest}
	p.digests = map[fabric.VNI]history.Digest{}
	p.checkpointCount++
	switch {
	case p.table.initial == nil:
		p.table.initial = current
		if p.importsAll(p.router) {
			p.importAllSegments(0)
		}
		for vni := range current.segments {
			if known := p.segmentsByVNI[vni]; known != nil {
				p.openPeriod(known, 0)
			}
		}
	case p.checkpointCount == p.process.checkpointCount && record.Time >= p.run.SettledAt && p.process.end == fabric.Never:
		p.table.final, p.table.end, p.isFinished = current, record.Time, true
	}
}

// clearTables applies the kill of the process.
func (p *tableParser) clearTables() {
	for _, current := range p.segments {
		if period := p.table.findOpenPeriod(current); period != nil {
			period.end = p.process.end
		}
	}
	if !p.router.isReflector {
		for _, current := range p.links {
			p.table.nextHops[current] = append(p.table.nextHops[current], nextHopChange{at: p.process.end})
		}
	}
}

// isNextHopUsed relies on the initial checkpoint, which must contain every attachment.
func (t *table) isNextHopUsed(l *link, at fabric.Instant) bool {
	changes := t.nextHops[l]
	count := sort.Search(len(changes), func(index int) bool { return changes[index].at > at })
	return count == 0 || changes[count-1].isUsed
}

// entryCause tells why an entry begins.
type entryCause uint8

const (
	causeJoin entryCause = iota
	causeChange
	causeComplete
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
			current.rack = v.stays[0].rack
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
			current = entry{next.at, period, next.rack, causeChange}
			entries = append(entries, current)
		}
		if !isComplete && period.completeAt < period.end && period.completeAt <= t.end {
			entries = append(entries, entry{period.completeAt, period, current.rack, causeComplete})
		}
		if period.isLeft {
			entries = append(entries, entry{start: period.end, cause: causeLeave})
		} else if period.end != fabric.Never {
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
		return append(append(buffer, change{at: period.loadedAt, loggedAt: period.loadLoggedAt, vm: index, rack: v.stays[0].rack, isDeferred: true}), changes[:count]...)
	}
	return changes[:count]
}

// listLoggedEntries returns the history of one address in the reflector r, dated by its log. Unlike appendEntries, it
// includes what r held while it did not serve.
func (r *router) listLoggedEntries(index int32, v *vm) []entry {
	entries := []entry{{cause: causeKill}}
	for _, period := range r.getTable().imports[v.segment.index] {
		process := r.incarnations[period.incarnation]
		if period.isInitial {
			entries = append(entries, entry{period: period, rack: v.stays[0].rack})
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

// findArrival returns when the router logged the change that led to current, an entry of v, whose index is given.
func (current entry) findArrival(index int32, v *vm) fabric.Instant {
	arrivedAt := current.start
	for _, logged := range current.period.findChanges(index, v, nil) {
		if logged.isDeferred && logged.at == current.start {
			arrivedAt = logged.loggedAt
		}
	}
	return arrivedAt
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
	entries := r.getTable().appendEntries(make([]entry, 0, 8), index, &m.vms[index])
	return entries[findEntry(entries, at)]
}
