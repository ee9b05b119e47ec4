package main

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// faultAftermath is the time after a fault in which damping and steering may still lose a frame.
const faultAftermath = 4 * time.Second

// findMigration returns the last migration of vm that stopped its guest by at.
func (check *checker) findMigration(vm int, at time.Duration) Migration {
	for _, migration := range slices.Backward(check.migrations[vm]) {
		if migration.StoppedAt <= at {
			return migration
		}
	}
	return Migration{Device: -1}
}

// isReadByGuest reports whether the guest of vm reads a frame on device that was sent at sentAt.
// A frame that is in flight at the next pause reaches the same device in its next rack.
func (check *checker) isReadByGuest(vm, device int, sentAt time.Duration) bool {
	last := check.findMigration(vm, sentAt)
	return last.Device != device || check.findMigration(vm, sentAt+failoverDeadline) != last
}

// hasFaultOnPath reports whether a recent fault has hit a node that the frame for a migrant depends on, or a path between two of them:
// the racks of the sender and of the migrant, their switches, and the reflectors of those. A killed reflector counts only if the others do not join those switches.
func (check *checker) hasFaultOnPath(frame Frame) bool {
	from, to, migrant := frame.At-faultAftermath, frame.At+time.Second, &check.VMs[frame.Target]
	nodes := makeSet(check.VMs[frame.Source].Locations[0].Rack)
	for _, location := range migrant.Locations[migrant.findLocation(frame.At-time.Second):min(migrant.findLocation(to)+2, len(migrant.Locations))] {
		nodes |= makeSet(location.Rack)
	}
	for _, rack := range nodes.listNodes() {
		nodes |= check.Links[rack]
	}
	for _, node := range (nodes & allSwitches).listNodes() {
		if nodes |= getSessionPeers(node); nodes&allSwitches&^check.getNetwork(from, to, check.restartGrace).joined[node] != 0 {
			return true
		}
	}
	return slices.ContainsFunc(check.Faults, func(fault Fault) bool {
		if fault.Action == actionKill {
			fault.From, fault.End = fault.From&^allReflectors, fault.End+fault.getGrace(check.restartGrace)
		}
		return fault.Start <= to && fault.End > from && fault.From&nodes != 0 && (fault.Action != actionImpair || fault.To&nodes != 0)
	})
}

// checkMigrations checks H8: without a fault on its path, each unicast frame for a migrant reaches a device that its guest reads.
func (check *checker) checkMigrations() {
	isReceived := map[int]bool{}
	for _, receipt := range check.Receipts {
		if frame := check.Frames[receipt.Frame]; frame.Target == receipt.VM {
			isReceived[receipt.Frame] = isReceived[receipt.Frame] || check.isReadByGuest(receipt.VM, receipt.Device, frame.At)
		}
	}
	check.counts["prepared_migrations"] = len(check.Migrations)
	lostPaths := map[int][]Hop{}
	for id, frame := range check.Frames {
		switch {
		case frame.Target < 0 || check.VMs[frame.Target].Role != roleMigrant:
		case check.hasFaultOnPath(frame):
			check.counts["exempt_migrant_frame_during_fault"]++
		case isReceived[id]:
			check.counts["migrant_frames_received"]++
		default:
			lostPaths[id] = nil
		}
	}
	for _, hop := range check.Hops {
		if path, isLost := lostPaths[hop.Frame]; isLost {
			lostPaths[hop.Frame] = append(path, hop)
		}
	}
	for id, path := range lostPaths {
		frame := check.Frames[id]
		migration := check.findMigration(frame.Target, frame.At+50*time.Millisecond)
		check.counts["migrant_frames_lost"]++
		check.reportViolation(violationKey{"migration_losses", migration.To, frame.Target, int(migration.Start)}, frame.At, "frame from rack %d, migration %+v, path %v, %s",
			check.VMs[frame.Source].Locations[0].Rack, migration, path, check.VMs[frame.Target].describeHistory(frame.At))
	}
}

// checkStates checks H10 to H12 on the answers of vm/wait and vm/list.
func (check *checker) checkStates() {
	for _, read := range check.StateReads {
		vm := &check.VMs[read.VM]
		stay, current := vm.Locations[read.Location], vm.Locations[vm.findLocation(read.End)]
		state := check.getNetwork(read.End-stateDeadline, read.End, check.restartGrace)
		counter, isWrong := "wrong_states", false
		switch check.counts["state_reads_expecting_"+read.Expected]++; {
		case read.IsFinal:
			isWrong = read.State != read.Expected
		case read.State == "durable" && read.Expected == "durable":
			isWrong = check.areCutOff(check.Links[read.Rack], stay.Start-isolationDetectionTime, read.End)
		case read.State == read.Expected:
		case read.State != "pending" && read.State != "durable":
			isWrong = true
		case read.Expected == "durable" && !state.isFaultFree, state.joined[read.Rack]&state.joined[current.Rack] == 0:
			check.counts["exempt_state_read_during_fault"]++
		default:
			counter, isWrong = "late_states", true
		}
		if isWrong {
			check.reportViolation(violationKey{counter, read.Rack, read.VM, read.Location}, read.End, "%+v, %s", read, vm.describeHistory(read.End))
		}
	}
}

// checkStorageFailures reports each call that has failed with storage_failed. No fault touches a rack's disk, so a write has timed out.
func (check *checker) checkStorageFailures() {
	for index, failure := range check.StorageFailures {
		check.reportViolation(violationKey{"late_calls", failure.Rack, index, 0}, failure.At, "%s", failure.Message)
	}
}

// checkLookups checks O25 after convergence.
func (check *checker) checkLookups() {
	for _, lookup := range check.Lookups {
		vm := &check.VMs[lookup.VM]
		rack := vm.Locations[len(vm.Locations)-1].Rack
		if check.counts["lookups"]++; rack == 0 && lookup.ExitCode != 1 || rack != 0 && (lookup.ExitCode != 0 || !strings.Contains(lookup.Output, fmt.Sprint("rack ", rack))) {
			check.reportViolation(violationKey{"wrong_lookups", rack, lookup.VM, 0}, check.End, "exit code %d, output %q, %s", lookup.ExitCode, lookup.Output, vm.describeHistory(check.End))
		}
	}
}

// checkDeletionDeadline checks H13 and C33 on a node that has a live row for a deleted VM.
func (check *checker) checkDeletionDeadline(sample *Sample, vmIndex int) {
	vm := &check.VMs[vmIndex]
	index, deadline := vm.findLocation(sample.End), moveDeadline
	if !vm.IsManaged {
		deadline += check.Options.getAgingDeadline()
	}
	if index == 0 || sample.Start < vm.Locations[index].Attached+deadline {
		return
	}
	state := check.getNetwork(sample.Start-deadline, sample.End, check.restartGrace)
	if !state.isFaultFree && (!vm.IsManaged || !state.joined[vm.Locations[index-1].Rack].contains(sample.Node)) {
		check.counts["exempt_deletion_read_during_fault"]++
		return
	}
	check.reportViolation(violationKey{"late_deletions", sample.Node, vmIndex, index}, sample.Start, "the address is live, %s", vm.describeHistory(sample.End))
}

// checkTimeout checks C33 on a timeout that replaces the live row held: its stay must have ended address_timeout ago.
func (check *checker) checkTimeout(sample *Sample, vmIndex int, held heldEntry) {
	vm := &check.VMs[vmIndex]
	if check.counts["timeouts_read"]++; vm.Role != roleDetached && vm.Locations[held.locationIndex].Rack != 0 && !held.isUnchecked && held.lastPID == sample.PID &&
		held.locationIndex >= vm.findLocation(sample.End-check.Options.AddressTimeout) && !check.mayHaveTimedOut(vm, sample.End) {
		check.reportViolation(violationKey{"early_timeouts", sample.Node, vmIndex, held.locationIndex}, sample.End, "timeout replaced %+v, %s", held.Entry, vm.describeHistory(sample.End))
	}
}

// mayRowHaveTimedOut is mayHaveTimedOut for a row, which in staticVNI stands for every guest of that tenant segment.
func (check *checker) mayRowHaveTimedOut(vm *VM, at time.Duration) bool {
	if vm.VNI != staticVNI {
		return check.mayHaveTimedOut(vm, at)
	}
	return slices.ContainsFunc(check.VMs, func(guest VM) bool { return guest.VNI == staticVNI && check.mayHaveTimedOut(&guest, at) })
}

// mayHaveTimedOut reports whether, for about address_timeout and until at most 10 s before at, a rack of the VM had no
// working link, or no steady control path to the switches of its previous rack.
func (check *checker) mayHaveTimedOut(vm *VM, at time.Duration) bool {
	timeout := check.Options.AddressTimeout
	if !check.Options.hasAging() {
		return false
	}
	locations := vm.Locations[vm.findLocation(at-timeout-promisedRestartGrace) : vm.findLocation(at)+1]
	hasRecentFault := !check.getNetwork(at-moveDeadline, at, check.restartGrace).isFaultFree
	for index, location := range locations {
		if end := location.Start + timeout; index > 0 && end < at+undoMargin && hasRecentFault && location.Rack != 0 &&
			check.Links[locations[index-1].Rack]&^check.getNetwork(location.Start, end, check.restartGrace).joined[location.Rack] != 0 {
			return true
		}
		for end := at; location.Rack != 0 && end > at-promisedRestartGrace; end -= 250 * time.Millisecond {
			start := end
			for ; start > end-timeout && check.getWorkingLinks(check.getNetwork(start, start+undoMargin, time.Second), location.Rack) == 0; start -= 250 * time.Millisecond {
			}
			if start <= end-timeout {
				return true
			}
		}
	}
	return false
}
