package check

import (
	"slices"
	"sync"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
)

// A partial table is checked for the keys that it has resolved: each answer is a change of the table. It must have those
// of its own racks, each move that follows its subscription if it is being filled, and each destination of a packet.

// A fill ends within fillDeadline, or within that time for each fillUnit addresses of the switch's concurrent fills.
const fillDeadline, fillUnit = 10 * time.Second, 1_000_000

// lookupHoldTime is how long a packet must wait for the lookup of its destination at a switch with a reflector.
const lookupHoldTime = 500 * time.Millisecond

// rackResidents lists, by rack, the VMs of one tenant segment that are there at some time.
type rackResidents struct {
	once   sync.Once
	byRack map[fabric.RackID][]int32
}

// listResidents returns the VMs of s that are in a rack of r at some time, with repeats.
func (m *model) listResidents(r *router, s *segment) (indexes []int32) {
	s.residents.once.Do(func() {
		s.residents.byRack = map[fabric.RackID][]int32{}
		for _, index := range s.vms {
			for _, epoch := range m.vms[index].locationEpochs {
				s.residents.byRack[epoch.rack] = append(s.residents.byRack[epoch.rack], index)
			}
		}
	})
	for _, l := range r.links {
		indexes = append(indexes, s.residents.byRack[l.rack]...)
	}
	return indexes
}

// isOnDemand reports whether a switch may hold only the resolved keys of s. The threshold counts bindings too:
// at most one for each reused IP, and one for the IP of each VM, which a routed packet or a query for a reused IP can cause.
func (m *model) isOnDemand(s *segment) bool {
	maxRecordCount := len(s.vms) + s.reusedIPCount
	if len(m.oracle.Networks[s.vni]) > 0 || s.reusedIPCount > 0 {
		maxRecordCount += len(s.vms)
	}
	return m.oracle.OnDemandThreshold != 0 && maxRecordCount > m.oracle.OnDemandThreshold
}

// startPartialPeriod ends an open period that is past its join. Unless s is imported on demand, that counts as leaving it.
func (p *tableParser) startPartialPeriod(s *segment, at fabric.Instant, state node.SegmentState) {
	if previous := p.table.findOpenPeriod(s); previous != nil && min(previous.completeAt, previous.partialAt) != fabric.Never {
		previous.end, previous.isLeft, previous.isReduced = min(at, fabric.Never-1), true, p.isOnDemand(s)
	}
	period := p.openPeriod(s, at)
	period.partialAt, period.completeAt, period.isInitial = at, fabric.Never, false
	// Only the scenario can excuse a switch from the fill.
	period.isOnDemand = state == node.SegmentOnDemand && p.isOnDemand(s)
}

// isLookupAnswer reports whether the time of a change to rack matters although its VM never moves.
func (p *tableParser) isLookupAnswer(period *importPeriod, rack fabric.RackID) bool {
	return period.partialAt != fabric.Never && (period.isOnDemand || p.router.hasRack(rack))
}

// isFillingAt reports whether a move at at must reach the table without a lookup.
func (period *importPeriod) isFillingAt(at fabric.Instant) bool {
	return !period.isOnDemand && period.partialAt <= at
}

// listResolvedVMs is listAffectedVMs for a tenant segment that the switch has imported only on demand.
func (c *routerCheck) listResolvedVMs(s *segment) []int32 {
	indexes := c.listResidents(c.router, s)
	for _, period := range c.table.imports[s.index] {
		for _, current := range period.changes {
			indexes = append(indexes, current.vm)
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

// expectInitialPartialTables sets the digest of each to that of the true locations of the VMs that it lists, and of those in the switch's racks.
func (c *routerCheck) expectInitialPartialTables(expected map[fabric.VNI]history.Digest) {
	for _, s := range c.segments {
		periods := c.table.imports[s.index]
		if len(periods) == 0 || periods[0].partialAt != 0 || !periods[0].isOnDemand {
			continue
		}
		indexes := slices.DeleteFunc(c.listResidents(c.router, s), func(index int32) bool { return !c.router.hasRack(c.oracle.VMs[index].Rack) })
		for _, listed := range periods[0].changes {
			if listed.at == 0 {
				indexes = append(indexes, listed.vm)
			}
		}
		slices.Sort(indexes)
		var digest history.Digest
		for _, index := range slices.Compact(indexes) {
			digest.Add(uint64(c.oracle.VMs[index].Key.MAC), c.oracle.VMs[index].Rack)
		}
		expected[s.vni] = digest
	}
}

// checkFill verifies that the whole table has followed a partial one. Its deadline starts again when a reflector returns.
func (c *routerCheck) checkFill(s *segment, period *importPeriod) {
	if period.partialAt == fabric.Never || period.isOnDemand {
		return
	}
	filling := interval{period.partialAt, min(period.completeAt, period.end, c.table.end)}
	if filling.end == c.table.end && c.forwarding.final != nil {
		c.addConvergenceViolation(c.newFinding(filling.end), "is still filling tenant segment %d at its final checkpoint", s.vni)
	}
	if filling.end.Sub(filling.start) <= fillDeadline {
		return
	}
	deadline := max(fillDeadline, fillDeadline*time.Duration(c.countFilledAddresses(filling))/fillUnit)
	findOverdue := func(networks *view) fabric.Instant {
		for _, served := range networks.current.listIntervals(c.router.isServed) {
			if at := max(served.start, filling.start).Add(deadline); at < min(served.end, filling.end) {
				return at
			}
		}
		return fabric.Never
	}
	if at := findOverdue(c.due); at != fabric.Never {
		c.addViolation(report.LateMoves, c.newFinding(at), "has not filled tenant segment %d within %v", s.vni, deadline)
		return
	}
	c.countDelay(report.LateMoves, filling, func(networks *view, _ bool) bool { return findOverdue(networks) != fabric.Never })
}

// countFilledAddresses returns the size of the tenant segments that the switch fills at some time of span.
func (c *routerCheck) countFilledAddresses(span interval) (count int) {
	isFilling := func(period *importPeriod) bool {
		return period.isFillingAt(span.end) && span.overlaps(interval{period.partialAt, min(period.completeAt, period.end)})
	}
	for _, s := range c.segments {
		if slices.ContainsFunc(c.table.imports[s.index], isFilling) {
			count += len(s.vms)
		}
	}
	return count
}

// isServed reports whether the switch r has a reflector that must answer its joins and lookups.
func (r *router) isServed(state *network) bool {
	return state.hasSession(r) && !state.hasFlags(r, flagUnsynchronized)
}

// checkUnresolvedDrop handles a packet that the switch has dropped for lack of its destination.
func (c *routerCheck) checkUnresolvedDrop(record *history.Record) {
	index, isKnown := c.findVM(record.Key)
	if !isKnown || node.DropReason(record.Flag) != node.DropUnknownAddress {
		return
	}
	c.vmIndex, c.vm = index, &c.vms[index]
	c.entries = c.table.appendEntries(c.entries[:0], index, c.vm)
	position, dueAt := findEntry(c.entries, record.Time), record.Time.Add(moveDeadline-lookupHoldTime)
	held := c.entries[position]
	if !held.isUnresolved() || held.period.partialAt > record.Time || c.vm.getRackAt(record.Time) == fabric.NoRack {
		return
	}
	isEarly := c.isDroppedEarly(record)
	isOverdue := func(networks *view, _ bool) bool {
		return isEarly && c.router.isServed(networks.failover.getNetwork(record.Time)) ||
			c.table.getEntryEnd(c.entries, position) > dueAt && c.router.isServed(networks.move.getNetwork(dueAt))
	}
	if isOverdue(c.due, true) {
		c.addViolation(report.LateMoves, c.newAddressFinding(record.Time), "dropped %s without %s its lookup",
			formatPacket(record.Packet, record.Key, record.SourceRack), map[bool]string{true: "awaiting", false: "an answer to"}[isEarly])
		return
	}
	c.exempted[exemptLookupUnanswered]++
	c.countDelay(report.LateMoves, interval{record.Time, record.Time + 1}, isOverdue)
}

// isDroppedEarly reports whether the packet of record was sent less than lookupHoldTime before its drop.
func (c *checker) isDroppedEarly(record *history.Record) bool {
	index := c.findPacket(record.Packet)
	// predateDrops may have moved the drop by 1 ns.
	return index >= 0 && record.Time+1 < c.packets[index].sentAt.Add(lookupHoldTime)
}

// listAnswerableSpans returns the parts of a gap, with the rack's choices in it, in which the ingress could know the destination.
// Under import: on_demand it needs a reflector for that, unless its process has delivered the flow before.
func (c *checker) listAnswerableSpans(current gap, choices []choice) (spans []interval) {
	probes, start := current.flow, current.start
	if probes.first.isBroadcast() || !c.isOnDemand(c.segmentsByVNI[probes.first.destination.VNI]) {
		return []interval{current.interval}
	}
	for _, chosen := range choices {
		ingress := c.routersByID[chosen.ingress]
		if ingress == nil || chosen.start >= chosen.end || ingress.hasRack(current.destination) || c.hasDelivered(ingress, current, chosen.start) {
			continue
		}
		for _, unserved := range c.due.failover.listIntervals(func(state *network) bool { return !ingress.isServed(state) }) {
			if unserved.overlaps(chosen.interval) {
				spans = append(spans, interval{start, max(start, unserved.start, chosen.start)})
				start = min(unserved.end, chosen.end)
			}
		}
	}
	return append(spans, interval{start, current.end})
}

// hasDelivered reports whether the process that ingress has at at has forwarded an earlier packet of the flow of current to its rack.
func (c *checker) hasDelivered(ingress *router, current gap, at fabric.Instant) bool {
	running := interval{ingress.findLastStart(at).start, at}
	return slices.ContainsFunc(c.racks[current.destination].findReceipts(current.flow.firstIndex, current.flow.lastIndex), func(received receipt) bool {
		sent := &c.packets[received.packet]
		return sent.ingress == ingress.ID && running.contains(sent.sentAt)
	})
}
