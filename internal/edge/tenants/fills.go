package tenants

import (
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/replication/table"
)

// A filled table takes effect at once. One pass over it then counts the hosting racks and tells the observer. That pass
// runs in steps, because it takes 50 ms per million addresses, and frames and moves must not wait for it.

// The steps of the passes visit about scanStepCount records each, and are scanInterval apart.
const scanStepCount, scanInterval = 1 << 13, 2 * time.Millisecond

// fillScan is the state of that pass.
type fillScan struct {
	cursor table.Difference
	// racks includes the hosting racks of the addresses that cursor has not passed.
	racks []fabric.RackID
}

// fillScans holds the tenant segments whose pass is unfinished. The next step is due at nextAt.
type fillScans struct {
	tenants []*Segment
	nextAt  fabric.Instant
}

// CompleteFill follows the replacement of resolved, whose hosting racks were racks, by the whole table of tenant.
// It calls onClaim for each new address in this switch's racks.
func (s *Set) CompleteFill(now fabric.Instant, tenant *Segment, resolved *table.Segment, racks []fabric.RackID, onClaim func(fabric.RackID)) {
	var resolvedRacks table.RackSet
	resolved.VisitLive(func(_ fabric.MAC, rack fabric.RackID) { resolvedRacks.Add(rack) })
	tenant.state, tenant.expired.version = node.SegmentComplete, 0
	tenant.hosting = &hostingIndex{scan: &fillScan{racks: append(racks, resolvedRacks.List()...)}}
	liveCount := s.liveCount + tenant.CountLive() - resolved.CountLive()
	// The whole table has every record of resolved, and usually no other in this switch's racks.
	if tenant.CountTracked() > resolved.CountTracked() {
		for _, record := range tenant.AppendTracked(nil) {
			if known, _ := resolved.GetLocation(record.MAC); known == fabric.NoRack && !record.IsWithdrawn() {
				s.countLocation(now, tenant, record.Key, fabric.NoRack, record.Rack)
				onClaim(record.Rack)
			}
		}
	}
	s.liveCount, s.scans.tenants = liveCount, append(s.scans.tenants, tenant)
}

// isScanning reports whether the pass after a fill is unfinished.
func (tenant *Segment) isScanning() bool { return tenant.hosting != nil && tenant.hosting.scan != nil }

// deferChange reports whether the pass has yet to reach key, which has moved from previous to current. It will count only current.
func (s *Set) deferChange(now fabric.Instant, tenant *Segment, key fabric.Key, previous, current fabric.RackID) bool {
	if !tenant.isScanning() || tenant.hosting.scan.cursor.HasPassed(key.MAC) {
		return false
	}
	if previous != fabric.NoRack {
		// The observer is told of every location that the switch has used.
		s.Observer.ObserveAddress(now, key, previous)
	}
	if index := tenant.hosting; current != fabric.NoRack {
		index.scan.racks, index.racks = append(index.scan.racks, current), nil
	}
	return true
}

// AdvanceScans runs one step of the passes, and returns the next deadline. It calls onRecords with the records of that step.
func (s *Set) AdvanceScans(now fabric.Instant, onRecords func([]fabric.Address)) fabric.Instant {
	scans := &s.scans
	if len(scans.tenants) == 0 {
		return fabric.Never
	}
	if now < scans.nextAt {
		return scans.nextAt
	}
	var records []fabric.Address
	for budget := scanStepCount; budget > 0 && len(scans.tenants) > 0; budget -= len(records) {
		var isDone bool
		tenant := scans.tenants[0]
		index := tenant.hosting
		records, isDone = index.scan.cursor.AppendNext(&tenant.Segment, records[:0], scanStepCount/16)
		for position := range records {
			if record := &records[position]; !record.IsWithdrawn() {
				index.addToCount(record.Rack, 1)
				s.Observer.ObserveAddress(now, record.Key, record.Rack)
			}
		}
		if onRecords(records); isDone {
			index.scan, index.racks, scans.tenants = nil, nil, slices.Delete(scans.tenants, 0, 1)
			s.ConfirmJoin(now, tenant)
		}
	}
	if len(scans.tenants) == 0 {
		return fabric.Never
	}
	scans.nextAt = now.Add(scanInterval)
	return scans.nextAt
}

// GetObservedState is GetState as the observer has been told it.
func (tenant *Segment) GetObservedState() node.SegmentState {
	if tenant.isScanning() || tenant.IsProvisional() && tenant.IsComplete() {
		return node.SegmentFilling
	}
	return tenant.state
}
