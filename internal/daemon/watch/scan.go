package watch

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/replication/table"
)

// scanBudget is the number of records that one step of a Scan reads, in about 30 µs of the event loop.
const scanBudget = 2048

// Tables is the part of a switch or a reflector that a Scan reads.
type Tables interface {
	VisitSegments(visit func(fabric.VNI, node.SegmentState))
	GetTable(vni fabric.VNI) *table.Segment
}

// Scan reads address tables in steps, between which they may change. Its methods run on the event loop.
type Scan struct {
	tables Tables
	// remaining starts with the tenant segment that position is in.
	remaining []fabric.VNI
	position  table.Difference
	records   []fabric.Address
}

// NewScan returns a scan of vni, or of every tenant segment if that is zero. It starts behind after, unless that is zero.
func NewScan(tables Tables, vni fabric.VNI, after fabric.Key) *Scan {
	scan := &Scan{tables: tables}
	addSegment := func(vni fabric.VNI, _ node.SegmentState) {
		if vni >= after.VNI {
			scan.remaining = append(scan.remaining, vni)
		}
		if vni == after.VNI {
			scan.position = table.NewDifferenceAfter(after.MAC)
		}
	}
	if vni == 0 {
		tables.VisitSegments(addSegment)
	} else {
		addSegment(vni, node.SegmentComplete)
	}
	return scan
}

// ReadNext calls visit for the next records of each tenant segment in this step, and reports whether the scan has ended.
func (scan *Scan) ReadNext(visit func(*table.Segment, []fabric.Address)) (isDone bool) {
	for budget := scanBudget; budget > 0 && len(scan.remaining) > 0; budget-- {
		isSegmentDone := true
		if segment := scan.tables.GetTable(scan.remaining[0]); segment != nil {
			scan.records, isSegmentDone = scan.position.AppendNext(segment, scan.records[:0], budget)
			budget -= len(scan.records)
			visit(segment, scan.records)
		}
		if isSegmentDone {
			scan.remaining, scan.position = scan.remaining[1:], table.Difference{}
		}
	}
	return len(scan.remaining) == 0
}
