package check

import (
	"slices"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
	"bilvane.example/evpn/internal/node"
)

type route struct {
	vm   int32
	rack fabric.RackID
}

// isolation is an interval in which a running switch was certainly cut off from all reflectors.
type isolation struct {
	interval
	// detectedAt is when the switch had declared every session down, and at most detectionAllowance after start.
	detectedAt fabric.Instant
}

func listIsolations(networks timeline, r *router) (isolations []isolation) {
	for _, span := range networks.listIntervals(func(state *network) bool { return !state.hasFlags(r, flagStopped) && !state.hasSession(r) }) {
		detectedAt := span.start
		for _, reflector := range r.reflectors {
			outages := networks.listIntervals(func(state *network) bool { return !state.canExchange(r, reflector) })
			outage := outages[slices.IndexFunc(outages, span.overlaps)]
			detectedAt = max(detectedAt, r.findSessionDetection(reflector, outage.start))
		}
		isolations = append(isolations, isolation{span, min(detectedAt, span.start.Add(detectionAllowance))})
	}
	return isolations
}

// findSessionDetection returns the first instant after since by which r had declared its session to reflector down, or Never.
func (r *router) findSessionDetection(reflector *router, since fabric.Instant) fabric.Instant {
	for _, process := range r.incarnations {
		for _, record := range process.detections {
			if record.Node == reflector.ID && record.Time >= since {
				return record.Time + 1
			}
		}
	}
	return fabric.Never
}

// findIsolation returns the isolation of r that contains at.
func (r *router) findIsolation(at fabric.Instant) (isolation, bool) {
	for _, span := range r.isolations {
		if span.contains(at) {
			return span, true
		}
	}
	return isolation{}, false
}

// findDetectableIsolation is findIsolation, for isolations that the switch has detected, or should have.
func (r *router) findDetectableIsolation(at fabric.Instant) (isolation, bool) {
	span, isIsolated := r.findIsolation(at)
	return span, isIsolated && span.detectedAt <= span.end
}

func (c *routerCheck) checkIsolatedAdvertisements() {
	if len(c.router.isolations) == 0 {
		return
	}
	for _, process := range c.router.incarnations {
		confirmedAt := map[route]fabric.Instant{}
		for index := range process.routes {
			record := &process.routes[index]
			id := route{record.vm, record.Rack}
			switch record.Kind {
			case history.KindConfirmation:
				confirmedAt[id] = record.Time
			case history.KindAdvertisement:
				c.vmIndex, c.vm = record.vm, &c.vms[record.vm]
				c.checkAdvertisement(record, confirmedAt[id])
				delete(confirmedAt, id)
				if _, isIsolated := c.router.findDetectableIsolation(record.Time); isIsolated {
					confirmedAt[id] = record.Time
				}
			}
		}
	}
}

// checkAdvertisement handles a route that was last confirmed, or originated while cut off, at confirmedAt.
func (c *routerCheck) checkAdvertisement(record *routeRecord, confirmedAt fabric.Instant) {
	if span, isIsolated := c.router.findDetectableIsolation(record.Time); isIsolated {
		if at := c.findAppearance(record, span); at != fabric.Never {
			c.addViolation(report.IsolatedAdvertisements, c.newAddressFinding(at),
				"originated a route to rack %d at %s s while cut off, and it reached a reflector", record.Rack, c.formatTime(record.Time))
		}
		return
	}
	if _, isIsolated := c.router.findIsolation(record.Time); isIsolated {
		c.exempted[excuseUndetectedRoute]++
		return
	}
	span, wasIsolated := c.router.findDetectableIsolation(confirmedAt)
	// Aging has no confirmation: its check is the silence of a whole address timeout.
	isAged := record.Flag != 0 && record.Time.Sub(span.end) >= c.truth.AddressTimeout
	if wasIsolated && !isAged && record.Time >= span.end {
		c.addViolation(report.IsolatedAdvertisements, c.newAddressFinding(record.Time),
			"advertised rack %d after reconnection, with no confirmation since %s s, when it was cut off", record.Rack, c.formatTime(confirmedAt))
	}
}

// findAppearance returns when the route that the switch originated during isolation first reached
// a reflector, or Never. A route that a connected switch also advertised does not count.
func (c *routerCheck) findAppearance(record *routeRecord, isolation isolation) fabric.Instant {
	location, at := record.Rack, fabric.Never
	if record.Flag != 0 {
		location = fabric.NoRack
	}
	isHeld := c.getHeldEntry(c.router, c.vmIndex, record.Time).rack == location
	if isHeld && c.vm.hasStayed(location, interval{isolation.start, record.Time}) {
		// The switch had this very stay from a reflector, so its appearance shows nothing new.
		return fabric.Never
	}
	// An empty disk lacks every address, and an old disk may hold the location that the switch holds
	// or the initial one.
	needsChange, reloadedAt := isHeld || location == fabric.NoRack, fabric.Never
	// firstAt also counts a reflector that may have the location from an earlier route.
	firstAt := fabric.Never
	// recoveringAt is the first arrival at a reflector that does not serve, which may pass it on and never serve it.
	recoveringAt := fabric.Never
	for _, reflector := range c.reflectors {
		entries := reflector.getTable().appendEntries(nil, c.vmIndex, c.vm)
		first := findEntry(entries, record.Time)
		logged := reflector.listLoggedEntries(c.vmIndex, c.vm)
		reloadedAt = min(reloadedAt, c.findReload(reflector, logged, record.Time, location))
		for index, current := range entries[first:] {
			if current.period != nil && current.rack == location && current.start >= current.period.completeAt &&
				(!needsChange || current.cause == causeChange && current.start > current.period.start || current.start <= record.Time) {
				// A recovering reflector accepts and relays routes before its table takes effect.
				arrivedAt := current.findArrival(c.vmIndex, c.vm)
				if record.Time < current.start && (arrivedAt <= record.Time || c.mayBeEarlierWithdrawal(record, reflector, entries[:first+index+1])) {
					continue
				}
				if firstAt = min(firstAt, arrivedAt); current.start <= record.Time ||
					!c.mayBeEarlierRoute(record, reflector, current.start) && !c.mayBeFromOldDisk(entries[first:first+index+1], record.Time) {
					at = min(at, arrivedAt)
				}
				break
			}
		}
		at, recoveringAt = min(at, c.findFirstVisit(logged, record)), min(recoveringAt, c.findUnservedChange(reflector, location, record.Time))
	}
	if at <= record.Time || at >= reloadedAt || c.hasConnectedAdvertisement(record, at) {
		return fabric.Never
	}
	// Before it can detect the isolation, a switch's message may still pass a one-way partition.
	// The appearance may also be that of the same route in a later isolation.
	mayHavePassed := func(other routeMessage) bool {
		span, isIsolated := other.sender.findDetectableIsolation(other.Time)
		passage := interval{other.Time, max(span.end, span.start.Add(detectionAllowance))}
		return other.Rack == record.Rack && other.Flag == record.Flag && record.Time <= other.Time && other.Time <= at &&
			isIsolated && other.Time < span.detectedAt &&
			(passage.contains(at) || passage.contains(recoveringAt) || other.Time <= firstAt && firstAt < span.detectedAt || c.isBuffered(other.sender, other.Time, span))
	}
	if slices.ContainsFunc(c.vm.advertisements, mayHavePassed) || c.isBuffered(c.router, record.Time, isolation) {
		c.exempted[excuseUndetectedRoute]++
		return fabric.Never
	}
	return at
}

// hasStayed reports whether one stay of v in the rack id covers span, and its end.
func (v *vm) hasStayed(id fabric.RackID, span interval) bool {
	current := v.stays[v.findStay(span.end)]
	return id != fabric.NoRack && current.rack == id && current.start < span.start
}

// findFirstVisit returns when the logged entries of a reflector first have the location of record, or Never.
// It applies only to the VM's first stay in that rack, which no disk or copy can hold from an earlier stay.
func (c *routerCheck) findFirstVisit(logged []entry, record *routeRecord) fabric.Instant {
	if stay := c.vm.findStay(record.Time); record.Flag != 0 || stay == 0 || c.vm.findNextStay(0, record.Rack, record.Time) != stay {
		return fabric.Never
	}
	if index := slices.IndexFunc(logged, func(held entry) bool { return held.rack == record.Rack }); index >= 0 {
		return logged[index].start
	}
	return fabric.Never
}

// findUnservedChange returns when reflector first logs location after sentAt while it does not serve, or Never.
func (c *routerCheck) findUnservedChange(reflector *router, location fabric.RackID, sentAt fabric.Instant) fabric.Instant {
	for _, period := range reflector.getTable().imports[c.vm.segment.index] {
		for _, logged := range period.findChanges(c.vmIndex, c.vm, nil) {
			if logged.isDeferred && logged.rack == location && logged.loggedAt > sentAt {
				return logged.loggedAt
			}
		}
	}
	return fabric.Never
}

// mayBeEarlierWithdrawal reports whether the last of entries is a removal at reflector that ends a stay before that of record, which
// a connected switch has withdrawn since the reflector's previous removal.
func (c *routerCheck) mayBeEarlierWithdrawal(record *routeRecord, reflector *router, entries []entry) bool {
	if record.Flag == 0 {
		return false
	}
	last := len(entries) - 1
	earliest := c.findEarliestStay(reflector, entries[last].start-1)
	held := c.vm.stays[earliest]
	if entries[last-1].rack != held.rack || held.rack == fabric.NoRack || held.rack == record.Rack {
		return false
	}
	span := interval{held.start, record.Time}
	for index := 1; index < last; index++ {
		if entries[index].cause == causeChange && entries[index].rack == fabric.NoRack {
			span.start = max(span.start, entries[index].start)
		}
	}
	return c.hasAdvertisement(record, held.rack, span)
}

// findReload returns the first start of reflector after sentAt with a kept disk that was written before sentAt
// and may hold location, or Never. entries is the logged history of the reflector's table.
func (c *routerCheck) findReload(reflector *router, entries []entry, sentAt fabric.Instant, location fabric.RackID) fabric.Instant {
	sent := findEntry(entries, sentAt)
	kill := sent + slices.IndexFunc(entries[sent:], func(current entry) bool { return current.cause == causeKill })
	if kill < max(sent, 1) || kill+1 == len(entries) {
		return fabric.Never
	}
	killed := entries[kill-1].getIncarnation()
	// The last changes before the kill need not have been committed.
	committedAt := entries[kill].start.Add(-c.getCommitDelay())
	if loaded := entries[min(kill+2, len(entries)-1)]; loaded.cause == causeChange && loaded.rack == location {
		committedAt = c.findLastCommit(reflector, entries[kill].start)
	}
	stored := entries[findEntry(entries, max(committedAt, 0)):kill]
	if slices.ContainsFunc(stored, func(held entry) bool { return held.period != nil && held.rack == location && held.start <= sentAt }) &&
		!c.hasLostTable(reflector, killed, entries[kill+1].getIncarnation()) {
		return reflector.incarnations[killed+1].start
	}
	return fabric.Never
}

// findLastCommit returns the latest instant before killedAt whose table reflector has certainly written to its disk.
func (c *checker) findLastCommit(reflector *router, killedAt fabric.Instant) fabric.Instant {
	commit := interval{killedAt.Add(-c.getCommitDelay()), killedAt}
	for {
		index := slices.IndexFunc(c.faults, func(f *fault) bool { return f.delaysWrites(reflector, commit) && f.possible.start < commit.end })
		if index < 0 {
			return commit.start
		}
		blockedAt := c.faults[index].possible.start
		commit = interval{blockedAt.Add(-c.getCommitDelay()), blockedAt}
	}
}

// mayBeFromOldDisk reports whether the last of entries, which cover the time since sentAt, may come from an old disk.
// That location is the earliest, so it can replace no other in a served table.
func (c *routerCheck) mayBeFromOldDisk(entries []entry, sentAt fabric.Instant) bool {
	last := len(entries) - 1
	current := entries[last]
	isReplacement := last > 0 && current.start > current.period.start && entries[last-1].rack != fabric.NoRack
	return !isReplacement && current.rack == c.vm.stays[0].rack && c.hasOldDiskStart(interval{sentAt, current.start + 1})
}

// hasOldDiskStart reports whether a reflector started with the disk from before the load during span.
func (c *checker) hasOldDiskStart(span interval) bool {
	return slices.ContainsFunc(c.reflectors, func(reflector *router) bool {
		return slices.ContainsFunc(reflector.incarnations[1:], func(process *incarnation) bool {
			return span.contains(process.start) && c.hasOldDisk(reflector, process)
		})
	})
}

// mayBeEarlierRoute reports whether reflector, which gets the location of record at at, was still behind
// an earlier stay in that rack which a connected switch had advertised.
func (c *routerCheck) mayBeEarlierRoute(record *routeRecord, reflector *router, at fabric.Instant) bool {
	if record.Flag != 0 {
		return false
	}
	earliest := c.findEarliestStay(reflector, at-1)
	if c.mayBeRestoredCopy(record, reflector, at) {
		if earliest = 0; c.vm.stays[0].rack == record.Rack {
			// The initial stay needs no advertisement during the load.
			return true
		}
	} else if earliest == 0 && c.vm.stays[0].rack == record.Rack {
		return c.getHeldEntry(reflector, c.vmIndex, at-1).rack == fabric.NoRack
	}
	return c.hasAdvertisement(record, record.Rack, interval{c.vm.getStayEnd(earliest), record.Time})
}

// mayBeRestoredCopy reports whether reflector has its first table after the loss of its disk at at, and
// some switch held an earlier stay in the rack of record when that process started. The table may then be behind the lost one.
func (c *routerCheck) mayBeRestoredCopy(record *routeRecord, reflector *router, at fabric.Instant) bool {
	entries := reflector.getTable().appendEntries(nil, c.vmIndex, c.vm)
	index, incarnation := findEntry(entries, at-1), entries[findEntry(entries, at)].getIncarnation()
	return index > 0 && entries[index].cause == causeKill && c.hasLostTable(reflector, entries[index-1].getIncarnation(), incarnation) &&
		slices.ContainsFunc(c.switches, func(source *router) bool {
			startedAt := reflector.incarnations[incarnation].start
			return c.getHeldEntry(source, c.vmIndex, startedAt).rack == record.Rack &&
				c.findEarliestStay(source, startedAt) < c.vm.findStay(record.Time)
		})
}

// isBuffered reports whether a message that sender sent at sentAt, before it could detect isolation,
// may wait in the socket of a paused reflector.
func (c *routerCheck) isBuffered(sender *router, sentAt fabric.Instant, isolation isolation) bool {
	undetected := interval{sentAt, isolation.start.Add(detectionAllowance)}
	return sentAt < isolation.detectedAt && slices.ContainsFunc(sender.reflectors, func(reflector *router) bool {
		isPause := func(f *fault) bool {
			return f.Action == history.ActionPause && f.isTarget[reflector.index] && f.possible.overlaps(undetected)
		}
		return slices.ContainsFunc(c.faults, isPause) && !c.isPartitionBlocking(sender, reflector, sentAt)
	})
}

// hasConnectedAdvertisement reports whether a switch advertised the same route as record by until,
// during the same stay of the VM or later, while it was not cut off or its message could be buffered.
func (c *routerCheck) hasConnectedAdvertisement(record *routeRecord, until fabric.Instant) bool {
	index := c.vm.findStay(record.Time)
	for index > 0 && c.vm.stays[index].rack != record.Rack {
		index--
	}
	if c.hasAdvertisement(record, record.Rack, interval{c.vm.stays[index].start, until + 1}) {
		return true
	}
	// A reflector's removal names no rack, so the withdrawal of any later stay explains it, and so does
	// a later withdrawal of an earlier stay.
	return record.Flag != 0 && (slices.ContainsFunc(c.vm.stays[index+1:], func(later stay) bool {
		return later.start <= until && c.hasAdvertisement(record, later.rack, interval{later.start, until + 1})
	}) || slices.ContainsFunc(c.vm.stays[:index], func(earlier stay) bool {
		return c.hasAdvertisement(record, earlier.rack, interval{record.Time, until + 1})
	}))
}

// hasAdvertisement reports whether a connected or buffered switch sent the route of record for the rack
// id during span.
func (c *routerCheck) hasAdvertisement(record *routeRecord, id fabric.RackID, span interval) bool {
	return slices.ContainsFunc(c.vm.advertisements, func(other routeMessage) bool {
		return other.Rack == id && other.Flag == record.Flag && span.contains(other.Time) && c.mayReachReflector(other)
	})
}

// mayReachReflector reports whether the sender of sent was connected, or is another switch whose message could be buffered.
func (c *routerCheck) mayReachReflector(sent routeMessage) bool {
	isolation, isIsolated := sent.sender.findDetectableIsolation(sent.Time)
	return !isIsolated || sent.sender != c.router && c.isBuffered(sent.sender, sent.Time, isolation)
}

// mayPassBeforeDetection reports whether the sender of sent was cut off and did not have to know that yet, and sent can
// have reached the checked router as excuse 2 allows: through a one-way partition, or within detectionAllowance.
func (c *routerCheck) mayPassBeforeDetection(sent routeMessage) bool {
	span, isIsolated := sent.sender.findIsolation(sent.Time)
	isOpen := func(reflector *router) bool { return !c.isPartitionBlocking(sent.sender, reflector, sent.Time) }
	return isIsolated && sent.Time < span.detectedAt &&
		(sent.sender == c.router || span.end.Sub(span.start) < detectionAllowance || slices.ContainsFunc(sent.sender.reflectors, isOpen))
}

// isPartitionBlocking reports whether a partition certainly drops what sender sends to receiver at at.
func (c *checker) isPartitionBlocking(sender, receiver *router, at fabric.Instant) bool {
	return slices.ContainsFunc(c.faults, func(f *fault) bool {
		return f.Action == history.ActionPartition && f.certain.contains(at) && f.separates(sender, receiver) &&
			(!f.IsOneWay || f.isTarget[sender.index] && f.isFrom[receiver.index])
	})
}

// isRemovalForbidden reports whether the switch is cut off at at and can know it. It counts a removal
// that precedes the detection.
func (c *routerCheck) isRemovalForbidden(at fabric.Instant) bool {
	span, isIsolated := c.router.findIsolation(at)
	if isIsolated && at < span.detectedAt {
		c.exempted[excuseUndetectedRemoval]++
		return false
	}
	return isIsolated
}

func (c *routerCheck) checkIsolatedLeave(s *segment, period *importPeriod) {
	if period.isLeft && period.start < period.end && c.isRemovalForbidden(period.end) {
		c.addViolation(report.IsolatedDrops, c.newFinding(period.end), "left tenant segment %d while cut off from all reflectors", s.vni)
	}
}

// checkIsolatedDrop handles a packet that the switch dropped while it was cut off.
func (c *routerCheck) checkIsolatedDrop(record *history.Record) {
	index, isKnown := c.findVM(record.Key)
	sent := c.findPacket(record.Packet)
	if !isKnown || sent < 0 {
		return
	}
	c.vmIndex, c.vm = index, &c.vms[index]
	c.entries = c.table.appendEntries(c.entries[:0], index, c.vm)
	held, reason := c.entries[findEntry(c.entries, record.Time)].rack, node.DropReason(min(record.Flag, uint8(node.DropReasonCount-1)))
	if held == fabric.NoRack || held != c.vm.getRackAt(record.Time) || held == record.SourceRack {
		return
	}
	if len(c.racks[held].findReceipts(sent, sent)) > 0 {
		// The packet has taken its last known path. This is a further copy, which promise 1 keeps off that path.
		return
	}
	isolation, _ := c.router.findIsolation(record.Time)
	// A path that has failed counts as working again after failoverDeadline.
	past := c.physical.failover[:c.physical.failover.findIndex(record.Time)+1]
	state, ingress, isExcused := past[len(past)-1], c.packets[sent].ingress, false
	for _, l := range c.racks[held].links {
		isLocal := l.owner == c.router
		switch {
		case !c.forwarding.isNextHopUsed(l, isolation.start) || !state.isLinkWorking(l, flagUnsynchronized) || !state.canExchange(c.router, l.owner):
		case !isLocal && !c.forwarding.isNextHopUsed(l, record.Time) && !isLastKnownPath(past, c.router, l):
			// Only the failure of a remote link, which the switch has learned, ends a last known path.
		case !isLocal && l.owner.ID == ingress:
			// Promise 1 outranks: a packet never returns to its ingress.
		case !isLocal && reason == node.DropAlreadyRedirected && ingress != c.router.ID:
			isExcused = true
		default:
			location := c.newAddressFinding(record.Time)
			location.links = c.racks[held].links
			c.addViolation(c.selectTimedViolation(report.IsolatedDrops, report.LateFailovers), location, "dropped %s (%v) while cut off, although %s works",
				formatPacket(record.Packet, record.Key, record.SourceRack), reason, formatLink(l))
			return
		}
	}
	if isExcused {
		c.addExemption(report.IsolatedDrops, excuseRedirectedDrop)
	}
}
