package reflector

import (
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/table"
	"bilvane.example/evpn/internal/wire"
)

// addressIndex counts the live addresses of the replica.
type addressIndex struct {
	byRack    table.Index[fabric.RackID, rackIndex]
	liveCount int
}

// replicaHost implements replica.ServerHost.
type replicaHost struct{ *Reflector }

// ReadClock implements replica.ServerHost.
func (host replicaHost) ReadClock(now fabric.Instant) fabric.Timestamp { return host.clock.Read(now) }

// RecordAddress implements replica.ServerHost.
func (host replicaHost) RecordAddress(now fabric.Instant, s *table.Segment, record *fabric.Address, previous fabric.RackID, isLoaded bool) {
	if host.recordLocation(now, record.Key, previous, record.Location()); isLoaded {
		host.disk.RecordCopy(record.Key)
	} else {
		host.disk.RecordChange(s, record.Key)
	}
}

// PrefetchRacks implements replica.ServerHost. It loads the end of each rack's index, where the next count goes.
func (host replicaHost) PrefetchRacks(records []fabric.Address) {
	indexes := make([]*rackIndex, 0, table.PrefetchBatchSize)
	for position := range records {
		if index := host.addresses.byRack.Get(records[position].Rack); index != nil {
			table.Prefetch(index)
			indexes = append(indexes, index)
		}
	}
	for _, index := range indexes {
		if count := len(index.counts); count > 0 {
			table.Prefetch(&index.counts[count-1])
		}
	}
}

// RecordDeletion implements replica.ServerHost.
func (host replicaHost) RecordDeletion(now fabric.Instant, record *fabric.Address, isMarked bool) {
	host.recordLocation(now, record.Key, record.Location(), fabric.NoRack)
	host.disk.RecordDeletion(record.Key, isMarked)
}

func (t *addressIndex) listRackSegments(racks []fabric.RackID) (vnis []fabric.VNI) {
	for _, rack := range racks {
		totals := t.getRack(rack).listCounts()
		hosted := make([]fabric.VNI, len(totals))
		for index := range totals {
			hosted[index] = totals[index].vni
		}
		vnis = fabric.MergeSorted(vnis, hosted)
	}
	return vnis
}

func (t *addressIndex) getRack(rack fabric.RackID) *rackIndex {
	index := t.byRack.Get(rack)
	if index == nil {
		index = &rackIndex{}
		t.byRack.Set(rack, index)
	}
	return index
}

func (t *addressIndex) addToCount(rack fabric.RackID, vni fabric.VNI, delta int32) {
	if rack != fabric.NoRack {
		t.liveCount += int(delta)
		t.getRack(rack).add(vni, delta)
	}
}

func (r *Reflector) recordLocation(now fabric.Instant, key fabric.Key, previous, current fabric.RackID) {
	if r.gateway != nil {
		r.gateway.NoteAddress(now, key, current)
	}
	if previous != current {
		if previous != fabric.NoRack && current != fabric.NoRack {
			r.feed.redirection.addFormerRack(previous)
		}
		r.addresses.addToCount(previous, key.VNI, -1)
		r.addresses.addToCount(current, key.VNI, 1)
		r.observer.ObserveAddress(now, key, current)
	}
}

// admitRoutes reports whether message, of the switch p, holds no routes or has a valid lease.
func (r *Reflector) admitRoutes(now fabric.Instant, p *peer, message wire.Message) bool {
	addresses, isAddresses := message.(*wire.Addresses)
	bindings, isBindings := message.(*wire.Bindings)
	if hasRoutes := isAddresses && !addresses.IsBulk || isBindings && !bindings.IsBulk; !hasRoutes || p.Lease.IsValid(now, r.config.TombstoneRetention) {
		return true
	}
	r.counters.ExpiredLeases++
	p.hasRefusedRoutes = p.hasRefusedRoutes || isAddresses && !p.areRoutesStandby
	return false
}

// AdmitAddress implements replica.Session.
func (p *peer) AdmitAddress(now fabric.Instant, record *fabric.Address, isRoute bool) bool {
	r := p.reflector
	if !p.replica.Racks.Contains(record.Rack) && (isRoute || !p.replica.AcceptsCopies(record.VNI)) {
		r.counters.RefusedRoutes++
		return false
	}
	if r.enforceRackLimit(now, p, record) {
		return false
	}
	if isRoute && !p.areRoutesStandby {
		p.addClaim(record)
	}
	return !isRoute || r.completeClaim(now, record)
}

// completeClaim fills in the fields of a switch's advertisement that the reflector owns, and reports
// whether the advertisement is newer than the current record.
func (r *Reflector) completeClaim(now fabric.Instant, claim *fabric.Address) bool {
	if claim.IsWithdrawn() {
		claim.Withdraw(r.server.GetWithdrawalTime(now), claim.IsTimeout())
	}
	current, isKnown := r.server.GetAddress(claim.Key)
	if claim.Mobility = current.Mobility; !isKnown {
		return true
	}
	if !claim.Supersedes(&current) {
		return false
	}
	claim.Mobility = current.GetMobilityAt(claim.Rack)
	return true
}

// SendRackSegments implements replica.Session.
func (p *peer) SendRackSegments() {
	p.Send(&wire.RackSegments{VNIs: p.reflector.addresses.listRackSegments(p.replica.Racks.List()), IsFinal: !p.isOwedRackSegments})
}
