package replica

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/replication/table"
)

// recordChange puts added into the log, or makes its tenant segment due for an Offer. The mesh still gets a
// switch's route by the log, because it has no other source.
func (s *Server) recordChange(now fabric.Instant, segment *serverSegment, added change, rack fabric.RackID, isNew, isBulk bool) (isLogged bool) {
	// The peers have what a recovering reflector pulls, or pull it too.
	if isNew && !added.origin.isReplaying() && (isBulk && !s.Tracker.HasRecovered() || !s.admitCreation(now, segment, rack, isBulk)) {
		s.recordUnlogged(now, segment, isBulk)
		if added.isMeshOnly = true; s.isOverloaded(now) {
			// The mesh carries a burst of the whole fabric, so that needs large batches too.
			s.log.rate.Add(now, 1)
		}
		if added.origin != nil || isBulk {
			s.recordMeshOmission(segment, &added)
			segment.omittedAt = s.log.count
			return false
		}
	}
	if added.origin == nil && added.binding == nil {
		added.serial = serial{incarnation: s.incarnation, number: s.ownCount}
		s.ownCount++
	}
	if !added.isMeshOnly {
		s.log.rate.Add(now, 1)
	}
	if !added.isMeshOnly && added.binding == nil {
		added.mayAddRack, added.filterGroups = segment.MayBeAloneInRack(&added.address), s.filteredKeys.findGroups(&added.address)
	}
	added.appliedAt = s.host.ReadClock(now)
	s.trimLog(added.appliedAt)
	s.log.add(segment, added)
	s.recipients.markRecipients(&s.log)
	return true
}

// MergeAddress applies a record that this reflector originates.
func (s *Server) MergeAddress(now fabric.Instant, record *fabric.Address) {
	s.mergeAddress(now, s.getOrCreate(record.VNI), record, nil, serial{}, &pull{})
}

func (s *Server) mergeAddress(now fabric.Instant, segment *serverSegment, record *fabric.Address, origin *Peer, number serial, answered *pull) (isApplied bool) {
	isBulk := answered.sent != noRequest
	if record.IsCollectable(s.retention.watermark) {
		// It may withdraw a record that other replicas hold too, so it must outlive the next collection.
		if current, _ := segment.Get(record.MAC); current.Location() != fabric.NoRack {
			record.Withdraw(s.GetWithdrawalTime(now), record.IsTimeout())
		}
	}
	digest := segment.GetDigest()
	previous, isApplied := segment.Merge(record)
	if !isApplied {
		if origin != nil {
			origin.recordLoser(&segment.Segment, record)
		}
		return false
	}
	s.host.RecordAddress(now, &segment.Segment, record, previous, answered.isLoad && previous == fabric.NoRack)
	if !isBulk && s.unverifiedRecords.byKey[unverifiedKey{Key: record.Key}] != nil {
		s.racks.postpone(now, record.Rack)
	}
	isNew := previous == fabric.NoRack && (isBulk || !record.IsWithdrawn())
	added := change{address: *record, origin: origin, serial: number, digestDelta: segment.GetDigest() - digest}
	if s.recordChange(now, segment, added, record.Rack, isNew, isBulk) {
		s.applied.Add(now, record)
	}
	return true
}

// observeMerge must follow each merge of a record from p.
func (p *Peer) observeMerge(now fabric.Instant, record *fabric.Address, isRoute, isApplied bool) {
	if !isApplied {
		return
	}
	source := node.SourceSwitchCopy
	if p.isReflector {
		source = node.SourceMesh
	} else if isRoute {
		source = node.SourceRoute
	}
	p.server.config.Observer.ObserveAcceptance(now, record, p.id, source)
}

func (p *Peer) getOrigin() *Peer {
	if p.isReflector {
		return p
	}
	return nil
}

// ipPrefetchDistance is the number of merges that hide the latency of the memory.
const ipPrefetchDistance = 8

// prefetchIP precedes the merge of record. likely saves the lookup if it is its tenant segment, and may be nil.
func (s *Server) prefetchIP(likely *serverSegment, record *fabric.Address) {
	if likely == nil || likely.VNI() != record.VNI {
		likely = s.segments.Get(record.VNI)
	}
	if likely != nil {
		likely.PrefetchIP(record.IP)
	}
}

func (p *Peer) receiveAddresses(now fabric.Instant, message *wire.Addresses) {
	s, isRoute := p.server, !p.isReflector && !message.IsBulk
	records, serials := p.relays.takeSerials(message)
	if message.IsBulk {
		s.Counters.BulkRecordsReceived += uint64(len(records))
		s.window.mergedCost += len(records)
	}
	var segment *serverSegment
	var answered pull
	unknownWatermark := p.getUnknownWatermark(now, !isRoute)
	for index := 0; index < len(records) && p.session != nil; index++ {
		if !answered.isLoad {
			// A load is in hash order, and appends to its buckets.
			s.PrefetchBatch(index, len(records), func(index int) fabric.Key { return records[index].Key })
		}
		if next := index + ipPrefetchDistance; next < len(records) {
			s.prefetchIP(segment, &records[next])
		}
		record := &records[index]
		if !p.beginInput(record.Key, !message.IsBulk) || !p.isReflector && !p.session.AdmitAddress(now, record, isRoute) {
			continue
		}
		if segment == nil || segment.VNI() != record.VNI {
			if segment = s.getOrCreate(record.VNI); message.IsBulk {
				segment.Reserve(records[index:])
				// A copy that no request has caused is a change that crosses a partition.
				answered = p.pulls[record.VNI]
				// A short message may hold just the wide rows of the next.
				answered.isLoad = answered.isLoad && len(records) > wire.MaxAddressCount/minRowsPerWideRow
			}
		}
		if isRoute && s.isLateDeletion(&segment.Segment, record) || isOldAddress(record, unknownWatermark) && p.postponeCopy(&unverifiedAddress{*record}) {
			continue
		}
		if isRoute {
			s.retention.recordRoute(now, record)
		} else if message.IsBulk && !s.Tracker.HasRecovered() {
			s.retention.recordCopy(&segment.Segment, record)
		}
		if isRoute || p.admitAddress(&segment.Segment, record, s.retention.watermark) {
			isApplied := s.mergeAddress(now, segment, record, p.getOrigin(), serials.get(index), &answered)
			if p.observeMerge(now, record, isRoute, isApplied); isRoute {
				p.recordRouteSource(now, record.Rack)
			}
		} else if p.merged.First = p.merged.End; !record.IsWithdrawn() {
			p.hasDropped, s.hasRequests = true, true
		}
	}
}

// isLateDeletion reports whether route is from a rack that has had no link, and would withdraw a later VM. The switch
// gets the winning record with the acknowledgement.
func (s *Server) isLateDeletion(segment *table.Segment, route *fabric.Address) bool {
	if !route.IsWithdrawn() {
		return false
	}
	current, _ := segment.Get(route.MAC)
	return isEarlierWithdrawal(route, &current, s.retention.watermark)
}

func (p *Peer) receiveBindings(now fabric.Instant, message *wire.Bindings) {
	s, isRoute := p.server, !p.isReflector && !message.IsBulk
	unknownWatermark := p.getUnknownWatermark(now, !isRoute)
	for _, record := range message.Records {
		if !p.beginInput(fabric.Key{VNI: record.VNI, MAC: record.MAC}, false) {
			continue
		}
		if !p.isReflector && !p.session.AdmitBinding(&record, isRoute) || isOldBinding(&record, unknownWatermark) && p.postponeCopy(&unverifiedBinding{record}) {
			continue
		}
		segment := s.getOrCreate(record.VNI)
		if !isRoute && !p.admitBinding(&segment.Segment, &record, s.retention.watermark) {
			s.hasRequests = true
			continue
		}
		s.mergeBinding(now, segment, &record, p.getOrigin(), message.IsBulk)
	}
}

// MergeBinding applies a record that this reflector originates.
func (s *Server) MergeBinding(now fabric.Instant, record *fabric.Binding) {
	s.mergeBinding(now, s.getOrCreate(record.VNI), record, nil, false)
}

func (s *Server) mergeBinding(now fabric.Instant, segment *serverSegment, record *fabric.Binding, origin *Peer, isBulk bool) {
	previous, isApplied := segment.MergeBinding(record)
	if !isApplied {
		return
	}
	isNew := previous.Rack == fabric.NoRack
	if isNew {
		s.host.RecordBinding(nil, record)
	} else {
		s.host.RecordBinding(&previous, record)
	}
	s.recordChange(now, segment, change{binding: new(*record), origin: origin}, record.Rack, isNew, isBulk)
}
