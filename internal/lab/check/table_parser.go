package check

import (
	"cmp"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/lab/history"
)

// tableParser is the state of the second pass over one incarnation's log.
type tableParser struct {
	*checker
	table       *table
	router      *router
	process     *incarnation
	incarnation int32
	// servingCount is the number of process.servingStarts that have passed.
	servingCount int
	isServing    bool
	// isInitial holds until the end of the router's initial checkpoint.
	isInitial bool
	// segment is that of the last address, or nil.
	segment *segment
}

func (reader *logReader) parseTable(r *router) *table {
	return reader.replayTable(r, (*tableParser).parseRecord)
}

// replayTable returns the table that results from calling parse for each checked record of r.
func (reader *logReader) replayTable(r *router, parse func(*tableParser, *history.Record)) *table {
	c := reader.checker
	result := &table{imports: map[int][]*importPeriod{}, end: c.end, disks: make([]diskContent, len(r.incarnations))}
	for index, process := range r.incarnations {
		parser := tableParser{
			checker: c, table: result, router: r, process: process, incarnation: int32(index),
			isInitial: index == 0,
		}
		if index > 0 && c.importsAll(r) {
			parser.importAllSegments(process.getServingStart())
		}
		reader.visitCheckedRecords(process, func(record *history.Record) { parse(&parser, record) })
		result.isInEffect = parser.getEffectiveTime(0) == 0
		if process.end != fabric.Never {
			parser.closePeriods()
		} else if reader.hasFinalCheckpoint(process) {
			result.end = process.lastCheckpoint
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

func (m *model) importsAll(r *router) bool { return r.isReflector || m.oracle.IsImportAll }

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
	switch record.Kind {
	case history.KindAddress:
		p.parseAddress(record)
	case history.KindAcceptance:
		p.parseAcceptance(record)
	case history.KindLoad:
		p.parseLoad(record)
	case history.KindSegment:
		p.parseSegment(record)
	case history.KindServing:
		if record.Flag != 0 && !p.isServing {
			p.servingCount++
		}
		p.isServing = record.Flag != 0
	case history.KindSegmentDigest:
		if known := p.segmentsByVNI[record.Key.VNI]; p.isInitial && known != nil && node.SegmentState(record.Flag).IsPartial() {
			p.startPartialPeriod(known, 0, node.SegmentState(record.Flag))
		} else if p.isInitial && known != nil {
			p.openPeriod(known, 0)
		}
	case history.KindCheckpoint:
		if p.isInitial && p.importsAll(p.router) {
			p.importAllSegments(0)
		}
		p.isInitial = false
	}
}

func (p *tableParser) parseAddress(record *history.Record) {
	index, isKnown := p.findVM(record.Key)
	if !isKnown {
		if record.Rack != fabric.NoRack {
			p.table.unknown = append(p.table.unknown, *record)
		}
		return
	}
	if p.segment == nil || p.segment.vni != record.Key.VNI {
		p.segment = p.segmentsByVNI[record.Key.VNI]
	}
	at, segment := p.getEffectiveTime(record.Time), p.segment
	if p.isInitial {
		// The initial checkpoint lists the addresses of a partial table.
		at = 0
	}
	if record.Rack == fabric.NoRack && p.table.findOpenPeriod(segment) == nil {
		return
	}
	period := p.openPeriod(segment, at)
	if v := &p.summaries[index]; !v.isMobile {
		if !period.hasStaticChange && !period.isInitial && record.Rack == v.initialRack && at <= period.completeAt && !p.isLookupAnswer(period, record.Rack) {
			if period.loaded == nil {
				period.loaded = make(bitSet, (len(segment.vms)+63)/64)
			}
			period.loaded.add(v.position)
			period.loadedAt, period.loadLoggedAt = at, record.Time
			return
		}
		period.hasStaticChange = period.hasStaticChange || record.Rack != v.initialRack || period.partialAt == fabric.Never
	}
	period.changes = append(period.changes, change{
		at: at, loggedAt: record.Time, vm: index, rack: record.Rack, order: uint32(len(period.changes)), isDeferred: p.getEffectiveTime(0) != 0,
	})
}

func (p *tableParser) parseSegment(record *history.Record) {
	segment, at := p.segmentsByVNI[record.Key.VNI], p.getEffectiveTime(record.Time)
	if segment == nil {
		return
	}
	if state := node.SegmentState(record.Flag); state.IsPartial() {
		p.startPartialPeriod(segment, at, state)
	} else if state != node.SegmentLeft {
		if period := p.openPeriod(segment, at); state == node.SegmentComplete {
			period.completeAt = min(period.completeAt, at)
		}
	} else if period := p.table.findOpenPeriod(segment); period != nil {
		// A period must end before Never to be closed.
		period.end, period.isLeft = min(at, fabric.Never-1), true
	}
}

func (p *tableParser) openPeriod(s *segment, at fabric.Instant) *importPeriod {
	period := p.table.findOpenPeriod(s)
	if period == nil {
		period = &importPeriod{interval: interval{at, fabric.Never}, completeAt: fabric.Never, partialAt: fabric.Never, incarnation: p.incarnation}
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

// closePeriods applies the kill of the process.
func (p *tableParser) closePeriods() {
	for index := range p.table.imports {
		if period := p.table.findOpenPeriod(p.segments[index]); period != nil {
			period.end = p.process.end
		}
	}
}
