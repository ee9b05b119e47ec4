package main

import (
	"slices"
	"time"
)

// heldEntry is the checker's state for one address on one node.
type heldEntry struct {
	Entry
	locationIndex int    // the earliest true location that explains the node's rows so far
	lastSequence  uint64 // of the last row that the node served
	lastPID       int    // of the process that served it
	changedAt     time.Duration
	liveSince     time.Duration
	isUnchecked   bool // the row has changed, and the node has not served since
}

// observedTimeout is the tombstone of a timeout that some node had at a read.
type observedTimeout struct {
	at       time.Duration
	sequence uint64
}

// tableChecker replays the samples of all nodes in time order.
type tableChecker struct {
	*checker
	tables           [firstRack][]heldEntry
	servingPIDs      [firstRack]int // the last process that reported serving
	sampledAt        [firstRack]time.Duration
	acknowledgements map[int][]Acknowledgement
	everyCopyLostAt  map[int]time.Duration
	servingSince     [firstRack]time.Duration  // the first sample of servingPIDs
	timeouts         map[int][]observedTimeout // by VM index
}

func (check *checker) checkTables() {
	replay := tableChecker{checker: check, acknowledgements: map[int][]Acknowledgement{}, everyCopyLostAt: map[int]time.Duration{}}
	for _, acknowledgement := range check.Acknowledgements {
		replay.acknowledgements[acknowledgement.VM] = append(replay.acknowledgements[acknowledgement.VM], acknowledgement)
	}
	for _, read := range check.StateReads {
		if read.State == "durable" && read.Expected == "durable" {
			replay.acknowledgements[read.VM] = append(replay.acknowledgements[read.VM], Acknowledgement{read.End, read.VM, check.VMs[read.VM].Locations[read.Location].Sequence})
		}
	}
	for index, vm := range check.VMs {
		if check.counts["vm_changes"] += len(vm.Locations) - 1; vm.Role == roleDetached && len(replay.acknowledgements[index]) > 0 {
			check.counts["detached_addresses_acknowledged"]++
		}
	}
	for node := range replay.tables {
		replay.tables[node] = make([]heldEntry, len(check.VMs))
	}
	replay.indexTimeouts()
	for index := range check.Samples {
		replay.checkSample(&check.Samples[index])
	}
	for node, at := range replay.sampledAt {
		if at < check.convergedAt {
			check.reportViolation(violationKey{"final_mismatches", node, -1, 0}, at, "no served table after the convergence deadline")
		}
	}
}

func (check *tableChecker) findStaticRow() int {
	return slices.IndexFunc(check.VMs, func(vm VM) bool { return vm.VNI == staticVNI })
}

func (check *tableChecker) indexTimeouts() {
	check.timeouts = map[int][]observedTimeout{}
	staticRow := check.findStaticRow()
	for _, sample := range check.Samples {
		for _, entry := range sample.Changes {
			if isTimeout(entry.WithdrawnAt) {
				check.timeouts[entry.VM] = append(check.timeouts[entry.VM], observedTimeout{sample.End, entry.Sequence})
			}
		}
		if sample.HasStaticTimeout {
			check.timeouts[staticRow] = append(check.timeouts[staticRow], observedTimeout{sample.End, check.VMs[staticRow].Locations[0].Sequence})
		}
	}
}

// hasTimeoutTombstone reports whether the tombstone of a timeout explains the missing row held. If the sampled node has none,
// another must have had one that is no older than the node's last row, and the node may have collected it or restarted since.
func (check *tableChecker) hasTimeoutTombstone(sample *Sample, vmIndex int, held heldEntry, createdAt time.Duration) bool {
	return isTimeout(held.WithdrawnAt) || slices.ContainsFunc(check.timeouts[vmIndex], func(timeout observedTimeout) bool {
		return timeout.at > createdAt && timeout.at < sample.End+3*pollInterval && timeout.sequence >= held.lastSequence
	})
}

func (check *tableChecker) checkSample(sample *Sample) {
	node, table, isFinal := sample.Node, check.tables[sample.Node], sample.Start > check.convergedAt
	check.applyChanges(sample)
	if sample.IsServing {
		check.recordServing(sample)
	} else if node < firstSwitch || check.servingPIDs[node] != sample.PID {
		if check.counts["exempt_table_read_before_serving"]++; node >= firstSwitch && check.getNetwork(sample.Start-promisedRestartGrace, sample.End, 0).joined[node] != 0 {
			check.reportViolation(violationKey{"late_moves", node, -1, sample.PID}, sample.Start, "no table although it has had a reflector for 10 s")
		}
		return
	}
	check.counts["table_reads"]++
	imports := check.listRequiredImports(sample)
	for index := range check.VMs {
		vm, held := &check.VMs[index], &table[index]
		if vm.VNI == lookupVNI || vm.VNI == staticVNI && (vm.Number > 1 || sample.StaticCount < 0) {
			continue
		}
		if held.isUnchecked {
			check.checkOrder(sample, vm, held)
		}
		isMissing, truth := held.Rack == 0 && imports[vm.VNI], vm.Locations[vm.findLocation(sample.End)]
		if isMissing && truth.Rack != 0 {
			check.checkDurability(sample, index)
		}
		if vm.Role == roleDetached || held.Rack == 0 && !isMissing {
			continue
		}
		if node >= firstSwitch && held.Rack != truth.Rack {
			check.checkMoveDeadline(node, index, held.Rack, sample.Start, sample.End)
		}
		if truth.Rack == 0 && held.Rack != 0 {
			check.checkDeletionDeadline(sample, index)
		}
		if isFinal && held.Rack != truth.Rack && (truth.Rack != 0 || vm.IsManaged || sample.Start > check.agedAt) {
			check.reportViolation(violationKey{"final_mismatches", node, index, 0}, sample.Start, "has %+v, %s", held.Entry, vm.describeHistory(sample.End))
		}
	}
	if isFinal && node >= firstSwitch && sample.NextHops != check.Links {
		check.reportViolation(violationKey{"final_mismatches", node, -2, 0}, sample.Start, "next hops %v", sample.NextHops[firstRack:])
	}
	check.sampledAt[node] = sample.Start
}

// recordServing notes the first sample in which a process serves.
func (check *tableChecker) recordServing(sample *Sample) {
	node := sample.Node
	if node < firstSwitch && check.servingPIDs[node] != sample.PID {
		check.markLossOfEveryCopy(sample)
	}
	if check.servingPIDs[node] != sample.PID {
		check.servingPIDs[node], check.servingSince[node] = sample.PID, sample.Start
	}
}

// applyChanges updates the node's table by sample, and checks each removal.
func (check *tableChecker) applyChanges(sample *Sample) {
	node, table := sample.Node, check.tables[sample.Node]
	isCutOff := node >= firstSwitch && check.servingPIDs[node] == sample.PID && check.areCutOff(makeSet(node), check.sampledAt[node]-isolationDetectionTime, sample.End)
	if isCutOff {
		check.counts["table_reads_while_cut_off"]++
	}
	for _, entry := range append(check.summarizeStaticAddresses(sample), sample.Changes...) {
		if table[entry.VM].Rack == 0 {
			table[entry.VM].liveSince = sample.End
		}
		if isCutOff && entry.Rack == 0 && table[entry.VM].Rack != 0 {
			check.reportViolation(violationKey{"isolated_drops", node, entry.VM, -1}, sample.End, "removed an address while cut off: %+v, %s", entry, check.VMs[entry.VM].describeHistory(sample.End))
		}
		if isTimeout(entry.WithdrawnAt) && table[entry.VM].Rack != 0 {
			check.checkTimeout(sample, entry.VM, table[entry.VM])
		}
		table[entry.VM].Entry, table[entry.VM].changedAt, table[entry.VM].isUnchecked = entry, sample.End, true
	}
}

// summarizeStaticAddresses returns a row for the first guest of staticVNI, which is live only if no static address is missing.
func (check *tableChecker) summarizeStaticAddresses(sample *Sample) []Entry {
	entry, expectedCount := Entry{VM: check.findStaticRow()}, check.Options.getLargeRackSize()
	if importsAll(sample.Node) {
		expectedCount = check.Options.StaticCount
	}
	if sample.StaticCount < 0 {
		return nil
	} else if sample.StaticCount == expectedCount+staticGuestCount {
		entry.Rack, entry.Sequence = largeRack, check.VMs[entry.VM].Locations[0].Sequence
	}
	return []Entry{entry}
}

// markLossOfEveryCopy runs when a reflector starts to serve. If every reflector has just lost its disk, it marks
// the addresses that neither this one nor a surviving switch has.
func (check *tableChecker) markLossOfEveryCopy(sample *Sample) {
	survivors, firstLossAt := allReflectors, sample.Start
	for _, fault := range check.Faults {
		if (fault.Disk == "old" || fault.Disk == "empty") && fault.Start < sample.Start && fault.End > sample.Start-promisedRestartGrace {
			survivors, firstLossAt = survivors&^fault.From, min(firstLossAt, fault.Start)
		}
	}
	holders := (allSwitches&^check.getNetwork(firstLossAt, sample.End, 0).killed | makeSet(sample.Node)).listNodes()
	for index := range check.VMs {
		if survivors == 0 && !slices.ContainsFunc(holders, func(node int) bool { return check.tables[node][index].Rack != 0 }) {
			check.everyCopyLostAt[index] = sample.End
		}
	}
}

// listRequiredImports marks each VNI with a guest in a rack of the node, or a mobile VM that has been reachable there for 1 s.
func (check *tableChecker) listRequiredImports(sample *Sample) (imports [staticVNI + 1]bool) {
	racks, state := check.getRacks(sample.Node), check.getNetwork(sample.Start-moveDeadline, sample.End, check.restartGrace)
	for index := range check.VMs {
		if vm := &check.VMs[index]; !imports[vm.VNI] {
			location := vm.Locations[vm.findLocation(sample.End)]
			imports[vm.VNI] = importsAll(sample.Node) || racks.contains(location.Rack) && (vm.Role == roleGuest ||
				vm.Role == roleMobile && !check.isDeadlineWaived(sample.Start) && location.Attached < sample.Start-moveDeadline && check.findMoveExemption(state, sample.Node, vm, location.Rack) == "")
		}
	}
	for vni := range imports {
		imports[vni] = imports[vni] && !check.Options.isPartial(sample.Node, vni)
	}
	return imports
}

func (check *checker) findMoveExemption(state *network, node int, vm *VM, rack int) string {
	if !state.joined[rack].contains(node) {
		return "exempt_move_read_unreachable"
	}
	// docs/checker.md: the announcement takes one link, whose switch may have no tunnel to a sibling that is joined to node.
	links := check.getWorkingLinks(state, rack)
	if !vm.IsManaged && slices.ContainsFunc(links.listNodes(), func(sibling int) bool {
		return state.neighbors[sibling]&allRouters != makeSet(sibling) && state.neighbors[sibling]&links&state.joined[node] == 0
	}) {
		return "exempt_move_read_unmanaged_in_split_rack"
	}
	return ""
}

// checkMoveDeadline checks that rack, which node used for the VM between start and end, was true in the last 1 s.
func (check *checker) checkMoveDeadline(node, vmIndex, rack int, start, end time.Duration) {
	vm := &check.VMs[vmIndex]
	first := vm.findLocation(start - moveDeadline)
	if vm.Locations[first].Attached > start-moveDeadline {
		first = max(0, first-1)
	}
	recent := vm.Locations[first : vm.findLocation(end)+1]
	if first == 0 || slices.ContainsFunc(recent, func(location Location) bool { return location.Rack == rack || location.Rack == 0 }) {
		return
	}
	for _, location := range recent {
		if exemption := check.findMoveExemption(check.getNetwork(start-moveDeadline, end, check.restartGrace), node, vm, location.Rack); exemption != "" {
			check.counts[exemption]++
			return
		}
	}
	check.reportViolation(violationKey{"late_moves", node, vmIndex, first}, start, "points to rack %d, %s", rack, vm.describeHistory(end))
}

// checkOrder checks that a changed row continues a subsequence of the true locations. An odd WithdrawnAt is a deletion.
func (check *tableChecker) checkOrder(sample *Sample, vm *VM, held *heldEntry) {
	if held.isUnchecked = false; held.Rack == 0 && held.WithdrawnAt%2 == 0 {
		// After the timeout of a deleted VM's last stay, that stay is an older location.
		if next := held.locationIndex + 1; held.WithdrawnAt != 0 && next <= vm.findLocation(sample.End) && vm.Locations[next].Rack == 0 && sample.End-vm.Locations[next].Start >= check.Options.AddressTimeout {
			held.locationIndex, held.lastSequence, held.lastPID = next, held.Sequence, sample.PID
		}
		return
	}
	node, locations, previous := sample.Node, vm.Locations[:vm.findLocation(sample.End)+1], *held
	isMatch := func(location Location) bool { return location.Rack == held.Rack }
	held.lastSequence, held.lastPID = held.Sequence, sample.PID
	// The client numbers the locations of a managed VM, so a lower number is older even if the VM has returned to that rack.
	if offset := slices.IndexFunc(locations[held.locationIndex:], isMatch); offset >= 0 && (!vm.IsManaged || held.Sequence >= previous.lastSequence) {
		held.locationIndex += offset
		location := locations[held.locationIndex]
		if offset > 0 && node >= firstSwitch && vm.VNI == firstVNI && !check.Options.isPartial(node, vm.VNI) && held.Rack != 0 && held.locationIndex == len(locations)-1 &&
			check.findMoveExemption(check.getNetwork(location.Start, sample.End, check.restartGrace), node, vm, held.Rack) == "" {
			check.latencies["move_to_switch_ms"] = append(check.latencies["move_to_switch_ms"], sample.End-location.Start)
		}
	} else {
		held.locationIndex = max(0, slices.IndexFunc(locations, isMatch))
		switch {
		case held.Rack == 0:
		case previous.lastPID != sample.PID && !check.hasReachableCopy(sample, held.VM, func(other heldEntry) bool {
			return other.Sequence >= previous.lastSequence && other.changedAt < sample.Start-check.Options.SiteRoundTrip-pollInterval
		}):
			check.counts["exempt_restarted_node_without_source"]++
		default:
			check.reportViolation(violationKey{"stale_overrides", node, held.VM, previous.locationIndex}, sample.End, "rack %d (sequence %d) replaced rack %d (sequence %d), restarted=%t, %s",
				held.Rack, held.Sequence, locations[previous.locationIndex].Rack, previous.lastSequence, previous.lastPID != sample.PID, vm.describeHistory(sample.End))
		}
	}
	if held.Rack == 0 || check.Links[held.Rack].contains(node) {
		return
	}
	for index := held.locationIndex; index < len(locations); index++ {
		leftAt := sample.End
		if index+1 < len(locations) {
			leftAt = locations[index+1].Attached
		}
		if isMatch(locations[index]) && !check.areCutOff(check.Links[held.Rack], locations[index].Start-isolationDetectionTime, leftAt) {
			return
		}
	}
	if previous.lastPID == sample.PID {
		check.reportViolation(violationKey{"isolated_advertisements", held.Rack, held.VM, held.locationIndex}, sample.End, "its switches were cut off, but node %d has %+v, %s", node, held.Entry, vm.describeHistory(sample.End))
	}
}

// hasReachableCopy reports whether a serving node that is joined to the sampled one, even by a degraded path, and has run for 1 s, has a matching row.
func (check *tableChecker) hasReachableCopy(sample *Sample, vmIndex int, isMatch func(heldEntry) bool) bool {
	from := sample.Start - time.Second
	running := check.getNetwork(from, sample.End, 0).running
	for _, fault := range check.Faults {
		if fault.Action == actionKill && fault.From.contains(sample.Node) && fault.End < sample.End {
			from = max(from, fault.End)
		}
	}
	return slices.ContainsFunc((check.getSafetyNetwork(from, sample.End).joined[sample.Node] & running).listNodes(), func(other int) bool {
		return check.sampledAt[other] > sample.Start-time.Second && isMatch(check.tables[other][vmIndex])
	})
}

// checkDurability checks a served table that lacks the address of an existing VM.
func (check *tableChecker) checkDurability(sample *Sample, vmIndex int) {
	vm, held := &check.VMs[vmIndex], check.tables[sample.Node][vmIndex]
	creationIndex := vm.findLocation(sample.End)
	for creationIndex > 0 && vm.Locations[creationIndex-1].Rack != 0 {
		creationIndex--
	}
	creation := vm.Locations[creationIndex]
	// The number of an unmanaged VM is a fabric time, which may be maxClockLead ahead of the wall clock.
	firstSequence := creation.Sequence
	if !vm.IsManaged {
		firstSequence = uint64(check.WallClock + int64(creation.Start+maxClockLead))
	}
	wasHeld := held.lastPID != 0 && (held.lastSequence >= firstSequence || held.locationIndex >= creationIndex)
	isAcknowledgedBy := func(at time.Duration) bool {
		return creationIndex == 0 || slices.ContainsFunc(check.acknowledgements[vmIndex], func(acknowledgement Acknowledgement) bool {
			return acknowledgement.Sequence >= creation.Sequence && acknowledgement.At > creation.Start && acknowledgement.At < at
		})
	}
	hasCopy := func() bool {
		return check.hasReachableCopy(sample, vmIndex, func(other heldEntry) bool {
			return other.Rack != 0 && (other.Sequence >= firstSequence || other.locationIndex >= creationIndex) && other.liveSince < sample.Start-moveDeadline
		})
	}
	isDropped, isOverdue := wasHeld && held.lastPID == sample.PID, isAcknowledgedBy(sample.Start-moveDeadline)
	// A process that already served at the acknowledgement and never had the row has only missed a deadline.
	mustHaveRecovered := wasHeld || isAcknowledgedBy(check.servingSince[sample.Node]-moveDeadline)
	isDue := isAcknowledgedBy(sample.Start) && (sample.Start > check.convergedAt || check.getNetwork(sample.Start-time.Second, sample.End, check.restartGrace).isFaultFree)
	switch lostAt := check.everyCopyLostAt[vmIndex]; {
	case !wasHeld && !isOverdue, vm.Role == roleDetached && sample.End > creation.Start+check.Options.AddressTimeout && check.hasTimeoutTombstone(sample, vmIndex, held, creation.Start):
	case sample.Start < check.convergedAt && check.hasTimeoutTombstone(sample, vmIndex, held, creation.Start) && check.mayRowHaveTimedOut(vm, sample.End):
		check.counts["exempt_address_read_after_timeout"]++
	case lostAt > creation.Start && held.lastPID != sample.PID && (vm.Role == roleDetached || sample.Start < min(check.convergedAt, lostAt+promisedRestartGrace)):
		check.counts["exempt_address_read_after_loss_of_every_copy"]++
	case isDue && !mustHaveRecovered && check.isDeadlineWaived(sample.Start):
		check.reportViolation(violationKey{"late_moves", sample.Node, vmIndex, creationIndex}, sample.Start, "lacks an acknowledged address, %s", vm.describeHistory(sample.End))
	case isDropped, isDue, mustHaveRecovered && hasCopy():
		check.reportViolation(violationKey{"lost_addresses", sample.Node, vmIndex, sample.PID}, sample.Start, "has %+v, static_count=%d was_held=%t restarted=%t, %s",
			held.Entry, sample.StaticCount, wasHeld, held.lastPID != sample.PID, vm.describeHistory(sample.End))
	default:
		check.counts["exempt_address_read_without_reachable_copy"]++
	}
}
