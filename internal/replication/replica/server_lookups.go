package replica

import (
	"iter"
	"maps"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/replication/table"
)

// A switch gets a large tenant segment in parts: first the hosting racks and the records of its own racks, then each key
// that it looks up, and last, unless it imports on demand, a fill. docs/protocol/lookups.md has the rules.

const (
	// maxSelectedCount bounds the keys in the unanswered selections of one switch.
	maxSelectedCount = 1 << 24
	// vacancyInterval batches the racks that have lost their last address. Until then they get needless broadcasts.
	vacancyInterval = 2 * time.Second
	// The fills of a switch are spread over fillTime, which is half of their deadline, at between tuning.Parameters.FillRate
	// and that over maxFillSlowdown. A fill that has had to wait makes up for at most fillBurstTime.
	fillTime, maxFillSlowdown, fillBurstTime = 5 * time.Second, 4, 500 * time.Millisecond
	// Urgent fills share urgentFillFactor times FillRate, and have at least FillRate each. So one restarted switch is
	// limited by its own speed, and those of a restarted site get no more than serving ones.
	urgentFillFactor = 40
)

// partialSession is the part of a switch's session that serves its partial tables.
type partialSession struct {
	peer   *Peer
	policy wire.LookupPolicy
	// selections qualifies the outstanding requests, and has selectedCount keys.
	selections    map[fabric.VNI]*wire.Selection
	selectedCount int
	// filters outlives the session.
	filters table.Index[fabric.VNI, keyFilter]
	// fills holds the paced requests, which have asked for fillSize records since there was last none. The next chunk is due at nextFillAt.
	fills      []transfer
	fillSize   int
	nextFillAt fabric.Instant
	// areFillsUrgent is wire.Selection.IsUrgent of the last fill.
	areFillsUrgent bool
}

// vacancies lists the tenant segments that some switch has imported on demand, whose vacated racks are sent at dueAt.
type vacancies struct {
	vnis  map[fabric.VNI]bool
	dueAt fabric.Instant
}

func (v *vacancies) add(vni fabric.VNI) {
	if v.vnis == nil {
		v.vnis = map[fabric.VNI]bool{}
	}
	v.vnis[vni] = true
}

// handleLookupMessage reports whether message is about partial tables.
func (partial *partialSession) handleLookupMessage(message wire.Message) (isHandled bool, err error) {
	switch message := message.(type) {
	case *wire.LookupPolicy:
		partial.policy = *message
	case *wire.Selection:
		return true, partial.addSelection(message)
	case *wire.Lookup:
		if !partial.peer.isIntroduced {
			return true, ErrNotIntroduced
		}
		partial.answerLookup(&message.Keys)
	default:
		return false, nil
	}
	return true, nil
}

func (partial *partialSession) getOrCreateSelection(vni fabric.VNI) *wire.Selection {
	if partial.selections == nil {
		partial.selections = map[fabric.VNI]*wire.Selection{}
	}
	if partial.selections[vni] == nil {
		partial.selections[vni] = &wire.Selection{Keys: wire.Keys{VNI: vni}}
		// The selection lists the keys of the earlier lookups, and the filter collects those of the later ones.
		partial.resetFilter(vni)
	}
	return partial.selections[vni]
}

func (partial *partialSession) addSelection(part *wire.Selection) error {
	selection := partial.getOrCreateSelection(part.VNI)
	partial.addToFilter(&part.Keys, &foundRecords{})
	selection.MACs, selection.IPs = append(selection.MACs, part.MACs...), append(selection.IPs, part.IPs...)
	selection.IsFill, selection.IsUrgent = part.IsFill, part.IsUrgent
	partial.selectedCount += len(part.MACs) + len(part.IPs)
	if partial.selectedCount > maxSelectedCount || len(partial.selections) > maxOutstandingCount {
		return ErrOutstanding
	}
	return nil
}

func (partial *partialSession) deleteSelection(vni fabric.VNI) {
	if selection := partial.selections[vni]; selection != nil {
		partial.selectedCount -= len(selection.MACs) + len(selection.IPs)
		delete(partial.selections, vni)
	}
}

// queueFills returns subscriptions without those that it has queued as fills. It overwrites subscriptions.
func (partial *partialSession) queueFills(now fabric.Instant, subscriptions []wire.Subscription) []wire.Subscription {
	return slices.DeleteFunc(subscriptions, func(subscription wire.Subscription) bool {
		selection := partial.selections[subscription.VNI]
		if selection == nil {
			// The switch may have lost the partial answer that the filter is from, and may now get a whole one.
			partial.deleteFilter(subscription.VNI)
		}
		if selection == nil || !selection.IsFill {
			return false
		}
		partial.deleteSelection(subscription.VNI)
		if len(partial.fills) == 0 {
			partial.fillSize, partial.nextFillAt = 0, now
		}
		partial.fills, partial.fillSize = append(partial.fills, transfer{vni: subscription.VNI}), partial.fillSize+partial.peer.server.getOrCreate(subscription.VNI).CountRecords()
		partial.areFillsUrgent = selection.IsUrgent
		return true
	})
}

// HasFills reports whether some fill is unfinished.
func (p *Peer) HasFills() bool { return len(p.partial.fills) > 0 }

// SendFill sends about one UPDATE of a fill, unless that would exceed the rate. It returns the cost in records.
func (p *Peer) SendFill(now fabric.Instant) (cost int) {
	if len(p.partial.fills) == 0 || now < p.partial.nextFillAt || !p.readiness.IsComplete && !p.readiness.IsProvisional {
		return 0
	}
	rate := p.partial.getFillRate()
	cost = p.sendAnswerChunk(&p.partial.fills)
	p.partial.nextFillAt = max(p.partial.nextFillAt, now.Add(-fillBurstTime)).Add(time.Duration(cost) * time.Second / time.Duration(rate))
	return cost
}

// getFillRate returns records per second.
func (partial *partialSession) getFillRate() int {
	p := partial.peer
	rate := p.parameters.FillRate
	if !partial.areFillsUrgent {
		return max(1, rate/maxFillSlowdown, min(rate, partial.fillSize/int(fillTime/time.Second)))
	}
	urgentCount := 0
	for _, other := range p.server.peers {
		if other.HasFills() && other.partial.areFillsUrgent {
			urgentCount++
		}
	}
	return max(rate, urgentFillFactor*rate/urgentCount)
}

// isComparisonPremature reports whether the switch imports on demand, and its next answer would be a comparison with a table that is still loading.
// Such an answer costs a lookup per key, and the offers after the load repeat it.
func (partial *partialSession) isComparisonPremature() bool {
	return partial.policy.IsOnDemand && partial.peer.server.isLoading() && !partial.peer.HasJoins()
}

// needsPartialAnswer is false for a join in a scoped round, because a lookup could not follow before the recovery ends.
func (partial *partialSession) needsPartialAnswer(request *transfer, isJoin bool) bool {
	if partial.selections[request.vni] != nil {
		return true
	}
	if request.isStarted || !partial.policy.IsOnDemand && (!isJoin || !partial.peer.readiness.IsComplete) {
		return false
	}
	segment := partial.peer.server.GetTable(request.vni)
	return segment != nil && segment.CountRecords() > int(partial.policy.Threshold)
}

// rackIndexBudget is the number of records that one step adds to the index of the first partial answer. Eight cost as much as one that is sent.
const rackIndexBudget = 1 << 15

// subsetStepCount steps of a partial answer use up tuning.Parameters.BulkBudget.
const subsetStepCount = 4

// sendPartialAnswers answers those of the requests at the front of queue that need a partial answer, and returns their cost.
// If that is zero, one chunk reaches none.
func (partial *partialSession) sendPartialAnswers(queue *[]transfer) (cost int) {
	if partial.policy.Threshold == 0 {
		return 0
	}
	isJoin := queue != &partial.peer.transfers[repairPriority]
	for index := 0; index < min(len(*queue), chunkSize/segmentCost+1) && cost < chunkSize; {
		if request := &(*queue)[index]; partial.needsPartialAnswer(request, isJoin) {
			if segment := partial.peer.server.GetTable(request.vni); segment != nil && !segment.ContinueRackIndex(rackIndexBudget) {
				return cost + max(chunkSize, rackIndexBudget/8)
			}
			stepCost, isSent := partial.continuePartialAnswer(request)
			if cost += stepCost; !isSent {
				return cost
			}
			copy((*queue)[1:], (*queue)[:index])
			(*queue)[0], *queue = transfer{}, (*queue)[1:]
		} else {
			request.builder = nil
			index++
		}
	}
	return cost
}

// continuePartialAnswer runs one step of copying the records of request. The last step sends the whole answer, as of that
// step, because the switch ignores a change that precedes the record of its key.
func (partial *partialSession) continuePartialAnswer(request *transfer) (cost int, isSent bool) {
	p := partial.peer
	segment := &p.server.getOrCreate(request.vni).Segment
	keys := &wire.Keys{VNI: request.vni}
	// On demand the filter is incomplete from here on. The selection keeps the answer partial if the table shrinks meanwhile.
	if partial.policy.IsOnDemand || partial.selections[request.vni] != nil {
		keys = &partial.getOrCreateSelection(request.vni).Keys
	}
	if request.builder == nil || !request.builder.HasRacks(&p.Racks) {
		request.builder = table.NewSubsetBuilder(segment, &p.Racks, keys.MACs, keys.IPs)
	}
	var hashes []keyHash
	subset, cost := request.builder.Continue(segment, max(1, p.parameters.BulkBudget/subsetStepCount), func(mac fabric.MAC, ip fabric.IPv4) {
		hashes = appendRecordKeys(hashes, request.vni, mac, ip)
	})
	if partial.addHashesToFilter(request.vni, hashes); subset == nil {
		return cost, false
	}
	partial.deleteSelection(request.vni)
	return cost + partial.sendPartialAnswer(request, segment, &Table{Segment: *subset}, keys.IPs), true
}

// sendPartialAnswer adds the bindings of ips and of the addresses of selected, and sends that table. It returns the cost.
func (partial *partialSession) sendPartialAnswer(request *transfer, segment *table.Segment, selected *Table, ips []fabric.IP) (cost int) {
	p := partial.peer
	s := p.server
	var found foundRecords
	found.addBindings(segment, ips, selected.All())
	for index := range found.owners {
		selected.Merge(&found.owners[index])
	}
	for index := range found.bindings {
		selected.MergeBinding(&found.bindings[index])
	}
	p.stream.flush(false)
	partial.addToFilter(&wire.Keys{VNI: request.vni}, &found)
	racks := segment.ListHostingRacks()
	p.transport.Send(&wire.HostingRacks{VNI: request.vni, Racks: racks})
	for queue := []transfer{*request}; len(queue) > 0; {
		addressCount, _ := p.sendChunk(&queue, &s.chunk, func(fabric.VNI) answerSource { return answerSource{segment: selected} })
		s.Counters.BulkRecordsSent += uint64(addressCount)
		cost += addressCount
	}
	if partial.policy.IsOnDemand {
		s.vacancies.add(request.vni)
	}
	return cost + segmentCost + len(found.bindings) + len(racks)/segmentCost
}

// foundRecords is in the order of an answer: each record's key follows from the request or from an earlier record.
type foundRecords struct {
	addresses []fabric.Address
	bindings  []fabric.Binding
	// owners holds the addresses that bindings name.
	owners []fabric.Address
}

// findRecords returns the addresses of keys, the bindings of keys and of all those addresses, and their owners.
func findRecords(segment *table.Segment, keys *wire.Keys) (found foundRecords) {
	found.addresses = segment.AppendRecords(make([]fabric.Address, 0, len(keys.MACs)), keys.MACs)
	for _, ip := range keys.IPs {
		found.addresses = segment.AppendOwners(found.addresses, ip.ToIPv4())
	}
	found.addBindings(segment, keys.IPs, func(yield func(*fabric.Address) bool) {
		for index := 0; index < len(found.addresses) && yield(&found.addresses[index]); index++ {
		}
	})
	return found
}

// addBindings adds the bindings of ips and of addresses, and their owners.
func (found *foundRecords) addBindings(segment *table.Segment, ips []fabric.IP, addresses iter.Seq[*fabric.Address]) {
	if segment.Bindings == nil {
		return
	}
	addBinding := func(ip fabric.IP) {
		if binding, isBound := segment.Bindings.Get(ip); isBound {
			found.bindings = append(found.bindings, binding)
			if owner, isKnown := segment.Get(binding.MAC); isKnown {
				found.owners = append(found.owners, owner)
			}
		}
	}
	for _, ip := range ips {
		addBinding(ip)
	}
	for address := range addresses {
		addBinding(address.IP.ToIP())
		for _, ip := range segment.Bindings.ListByMAC(address.MAC) {
			addBinding(ip)
		}
	}
}

// answerLookup answers from the table as it is, ahead of the unsent changes. The switch knows from the last Readiness what that covers.
func (partial *partialSession) answerLookup(keys *wire.Keys) {
	p := partial.peer
	s := p.server
	s.Counters.Lookups += uint64(len(keys.MACs) + len(keys.IPs))
	p.stream.stateWatermark()
	var found foundRecords
	if segment := s.GetTable(keys.VNI); segment != nil {
		found = findRecords(segment, keys)
	}
	partial.addToFilter(keys, &found)
	for _, batch := range [...]changeBatch{
		{addresses: wire.Addresses{Records: found.addresses}, bindings: wire.Bindings{Records: found.bindings}}, {addresses: wire.Addresses{Records: found.owners}},
	} {
		batch.send(p.transport)
	}
	p.transport.Send(&wire.LookupComplete{Keys: *keys})
}

// sendVacatedRacks tells the switches that import on demand which racks need its broadcasts no longer.
func (s *Server) sendVacatedRacks(now fabric.Instant) {
	v := &s.vacancies
	if len(v.vnis) == 0 || now < v.dueAt {
		return
	}
	v.dueAt = now.Add(vacancyInterval)
	for _, vni := range slices.Sorted(maps.Keys(v.vnis)) {
		segment := s.segments.Get(vni)
		if segment == nil {
			delete(v.vnis, vni)
			continue
		}
		vacated := segment.TakeVacatedRacks()
		for _, p := range s.peers {
			if filter := p.partial.filters.Get(vni); filter != nil {
				p.partial.sendVacatedRacks(&segment.Segment, filter, vacated)
			}
		}
	}
}

// sendVacatedRacks sends racks and those of filter.missedRacks that are still vacant. Without a working session it adds racks to those.
func (partial *partialSession) sendVacatedRacks(segment *table.Segment, filter *keyFilter, racks []fabric.RackID) {
	p := partial.peer
	if len(filter.missedRacks) > 0 {
		racks = slices.DeleteFunc(append(filter.missedRacks, racks...), func(rack fabric.RackID) bool {
			_, isHosting := slices.BinarySearch(segment.ListHostingRacks(), rack)
			return isHosting
		})
		slices.Sort(racks)
		racks, filter.missedRacks = slices.Compact(racks), nil
	}
	if !p.isIntroduced || p.isSuspended {
		filter.missedRacks = slices.Clone(racks)
	} else if len(racks) > 0 {
		p.stream.flush(false)
		p.transport.Send(&wire.HostingRacks{VNI: segment.VNI(), IsVacated: true, Racks: racks})
	}
}
