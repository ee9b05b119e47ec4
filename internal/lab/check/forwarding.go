package check

import (
	"slices"
	"sort"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/lab/history"
)

// forwardingLog is the part of a router's history that only its own check needs.
type forwardingLog struct {
	// nextHops is indexed by link.
	nextHops [][]nextHopChange
	// unknownNextHops holds the changes that name no attachment of the fabric.
	unknownNextHops []history.Record
	// packetRecords holds loops, drops while cut off, and sends to attachments that fail at some time.
	packetRecords []history.Record
	// initial and final are nil if the checkpoint is missing.
	initial, final *checkpoint
}

type nextHopChange struct {
	at     fabric.Instant
	isUsed bool
}

type checkpoint struct {
	at       fabric.Instant
	segments map[fabric.VNI]history.Digest
	nextHops history.Digest
}

func (reader *logReader) parseForwardingLog(r *router) *forwardingLog {
	result := &forwardingLog{nextHops: make([][]nextHopChange, len(reader.checker.links))}
	// Reading a fresh page before writing it costs two page faults and a TLB shootdown.
	clear(result.nextHops)
	for _, process := range r.incarnations {
		digests := map[fabric.VNI]history.Digest{}
		reader.visitCheckedRecords(process, func(record *history.Record) {
			switch record.Kind {
			case history.KindAddress:
				result.predateDrops(record)
			case history.KindNextHop:
				result.addNextHop(reader.checker.findLink(record.Rack, record.Node), record)
			case history.KindSegmentDigest:
				digests[record.Key.VNI] = record.Digest
			case history.KindCheckpoint:
				current := &checkpoint{at: record.Time, segments: digests, nextHops: record.Digest}
				if digests = map[fabric.VNI]history.Digest{}; result.initial == nil {
					result.initial = current
				} else if reader.hasFinalCheckpoint(process) {
					result.final = current
				}
			case history.KindUnicast, history.KindDrop, history.KindLoop:
				if reader.isPacketRecordNeeded(r, record) {
					result.packetRecords = append(result.packetRecords, *record)
				}
			}
		})
		if process.end != fabric.Never && !r.isReflector {
			for index := range result.nextHops {
				result.nextHops[index] = append(result.nextHops[index], nextHopChange{at: process.end})
			}
		}
	}
	return result
}

// addNextHop appends the change in record of target, which is nil for an unknown attachment.
func (f *forwardingLog) addNextHop(target *link, record *history.Record) {
	if target == nil {
		f.unknownNextHops = append(f.unknownNextHops, *record)
	} else {
		f.nextHops[target.index] = append(f.nextHops[target.index], nextHopChange{record.Time, record.Flag != 0})
	}
}

// predateDrops moves the drops that precede the address record in the log, but have its time, before it. The previous entry decided them.
func (f *forwardingLog) predateDrops(record *history.Record) {
	for index := len(f.packetRecords) - 1; index >= 0 && f.packetRecords[index].Time >= record.Time-1; index-- {
		if earlier := &f.packetRecords[index]; earlier.Kind == history.KindDrop && earlier.Key == record.Key {
			earlier.Time = record.Time - 1
		}
	}
}

func (reader *logReader) isPacketRecordNeeded(r *router, record *history.Record) bool {
	switch record.Kind {
	case history.KindUnicast:
		target := reader.checker.findLink(record.Rack, record.Node)
		return target != nil && slices.ContainsFunc(target.failures, func(f *failure) bool { return f.getOverdueInterval().contains(record.Time) })
	case history.KindDrop:
		_, isIsolated := r.findIsolation(record.Time)
		return isIsolated || node.DropReason(record.Flag) == node.DropUnknownAddress
	}
	return true
}

// isNextHopUsed relies on the initial checkpoint, which must contain every attachment.
func (f *forwardingLog) isNextHopUsed(l *link, at fabric.Instant) bool {
	changes := f.nextHops[l.index]
	count := sort.Search(len(changes), func(index int) bool { return changes[index].at > at })
	return count == 0 || changes[count-1].isUsed
}

// visitUsage calls visit for each interval that overlaps span and in which l is a next hop.
func (f *forwardingLog) visitUsage(l *link, span interval, visit func(used interval)) {
	start := fabric.Instant(0)
	for _, current := range f.nextHops[l.index] {
		if current.isUsed {
			start = min(start, current.at)
			continue
		}
		if start < span.end && current.at > span.start {
			visit(interval{start, current.at})
		}
		start = fabric.Never
	}
	if start < span.end {
		visit(interval{start, fabric.Never})
	}
}
