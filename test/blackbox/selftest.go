package main

import (
	"fmt"
	"slices"
	"time"
)

type corruption struct {
	counter, name string
	corrupt       func()
}

// runSelfTest corrupts a fault-free record in one way at a time, and expects the named counter to fire.
// If the record has optional workloads, it tests their checks instead of the basic ones.
func runSelfTest(recordPath string) (isPassed bool) {
	record := loadRecord(recordPath)
	baseline := checkRecord(loadRecord(recordPath), promisedRestartGrace).violations
	isPassed = true
	corruptions := listOptionalCorruptions(record)
	if len(corruptions) == 0 {
		corruptions = append(listCorruptions(record), listVMCorruptions(record)...)
	}
	for _, test := range corruptions {
		*record = *loadRecord(recordPath)
		test.corrupt()
		violationCount := 0
		for key := range checkRecord(record, promisedRestartGrace).violations {
			if key.counter == test.counter && baseline[key] == nil {
				violationCount++
			}
		}
		fmt.Printf("self-test %s (%s): %d new violations, expected at least 1\n", test.counter, test.name, violationCount)
		isPassed = isPassed && violationCount > 0
	}
	return isPassed
}

// listCorruptions returns changes to record, which must be fault-free before each.
func listCorruptions(record *Record) []corruption {
	at, frameID := record.LoadStart+3*time.Second, slices.IndexFunc(record.Frames, func(frame Frame) bool { return frame.Flow == 1 && frame.At > record.LoadStart+4*time.Second })
	path := slices.DeleteFunc(slices.Clone(record.Hops), func(hop Hop) bool { return hop.Frame != frameID })
	first, last := path[0], path[len(path)-1]
	addHop := func(from, to int) {
		record.Hops = append(record.Hops, Hop{last.At + 1, frameID, firstVNI, from, to, 0, false})
	}
	addFault := func(from, to NodeSet) {
		record.Faults = append(record.Faults, Fault{Action: actionImpair, From: from, To: to, Loss: 1, Start: at, End: at + 3*time.Second})
	}
	dropFlow := func(flow int, duration time.Duration) {
		record.Hops = slices.DeleteFunc(record.Hops, func(hop Hop) bool {
			return record.Frames[hop.Frame].Flow == flow && hop.To >= firstRack && hop.At > at && hop.At < at+duration
		})
	}
	findSample := func(node int, offset time.Duration) *Sample {
		return &record.Samples[slices.IndexFunc(record.Samples, func(sample Sample) bool { return sample.Node == node && sample.Start > at+offset })]
	}
	// VM 1 is an unmanaged guest outside largeRack.
	setRow := func(node int, offset time.Duration, rack int) {
		findSample(node, offset).Changes = append(findSample(node, offset).Changes, Entry{VM: 1, Rack: rack})
	}
	moveVM := func() {
		record.VMs[1].Locations = append(record.VMs[1].Locations, Location{largeRack, at + time.Second, at + time.Second, 0})
	}
	originalRack, finalOffset := record.VMs[1].Locations[0].Rack, record.End-at-time.Second
	return []corruption{
		{"loops", "frame returns to its ingress", func() { addHop(last.From, first.To) }},
		{"duplicates", "second copy on a link", func() { addHop(last.From, last.To) }},
		{"duplicates", "second copy at a guest", func() { record.Receipts = append(record.Receipts, record.Receipts[0]) }},
		{"echoes", "frame returns to its rack", func() { addHop(first.To, first.From) }},
		{"late_broadcasts", "gap of 1.2 s", func() { dropFlow(0, 1200*time.Millisecond) }},
		{"late_failovers", "gap of 520 ms", func() { dropFlow(1, 520*time.Millisecond) }},
		{"late_withdrawals", "failed link stays a next hop", func() { addFault(makeSet(last.From), makeSet(last.To)); record.Hops = nil }},
		{"late_withdrawals", "failed link gets frames", func() { addFault(makeSet(last.From), makeSet(last.To)); record.Samples = nil }},
		{"late_moves", "no switch follows a move", moveVM},
		{"stale_overrides", "older rack returns", func() { moveVM(); setRow(8, time.Second, largeRack); setRow(8, 1200*time.Millisecond, originalRack) }},
		{"lost_addresses", "row absent for 400 ms", func() { setRow(0, 0, 0); setRow(0, 400*time.Millisecond, originalRack) }},
		{"stale_overrides", "managed number falls in one rack", func() {
			stay := record.VMs[2].Locations[0]
			findSample(8, 0).Changes = append(findSample(8, 0).Changes, Entry{VM: 2, Rack: stay.Rack, Sequence: stay.Sequence - 1})
		}},
		{"lost_addresses", "row absent without a timeout while its rack has no link", func() {
			addFault(makeSet(originalRack), allSwitches)
			record.Faults[0].End += time.Second
			setRow(0, 3400*time.Millisecond, 0)
			setRow(0, 4400*time.Millisecond, originalRack)
		}},
		{"isolated_drops", "cut-off switch removes a row during loss elsewhere", func() {
			addFault(makeSet(9), makeSet(10))
			record.Faults[0].Loss = 0.3
			addFault(makeSet(8), allReflectors)
			setRow(8, time.Second, 0)
		}},
		{"duplicates", "second copy of a migrant's frame on a link", func() {
			record.Hops = append(record.Hops, record.Hops[slices.IndexFunc(record.Hops, func(hop Hop) bool {
				target := record.Frames[hop.Frame].Target
				return target >= 0 && record.VMs[target].Role == roleMigrant && hop.To >= firstRack
			})])
		}},
		{"lost_addresses", "one static address absent", func() { findSample(0, 0).StaticCount = record.Options.StaticCount + staticGuestCount - 1 }},
		{"isolated_advertisements", "route from a cut-off rack", func() { addFault(record.Links[largeRack], allReflectors); moveVM(); setRow(0, time.Second, largeRack) }},
		{"isolated_drops", "cut-off switch removes a row", func() { addFault(makeSet(8), allReflectors); setRow(8, time.Second, 0) }},
		{"isolated_drops", "cut-off switch drops frames", func() { addFault(makeSet(last.From), allReflectors); dropFlow(1, time.Second); record.Samples = nil }},
		{"isolated_drops", "cut-off switch drops frames while deadlines are waived", func() {
			addFault(makeSet(last.From), allReflectors)
			dropFlow(1, time.Second)
			record.Samples, record.Options.IgnoresDeadlines, record.FinalReadStart = nil, true, record.End
		}},
		{"lost_addresses", "restarted reflector lacks a row of which no copy is read, while deadlines are waived", func() {
			record.Samples = slices.DeleteFunc(record.Samples, func(sample Sample) bool { return sample.Node != 0 })
			for index := range record.Samples {
				if sample := &record.Samples[index]; sample.Start > at {
					sample.PID++
				}
			}
			setRow(0, 0, 0)
			setRow(0, 400*time.Millisecond, originalRack)
			record.Options.IgnoresDeadlines, record.FinalReadStart = true, record.End
		}},
		{"tenant_leaks", "guest of another VNI gets a frame", func() {
			record.Receipts = append(record.Receipts, Receipt{frameID, record.Flows[len(record.Flows)-1].Source, 0, false, at})
		}},
		{"wrong_states", "VM is durable in a cut-off rack", func() {
			addFault(record.Links[largeRack], allReflectors)
			moveVM()
			record.StateReads = []StateRead{{1, 1, largeRack, at + time.Second, at + 2*time.Second, "durable", "durable", false}}
		}},
		{"early_timeouts", "live VM times out", func() { findSample(8, 0).Changes = append(findSample(8, 0).Changes, Entry{VM: 1, WithdrawnAt: 2}) }},
		{"final_mismatches", "wrong row", func() { setRow(0, finalOffset, largeRack) }},
		{"final_mismatches", "missing next hop", func() { findSample(8, finalOffset).NextHops[largeRack] = 0 }},
	}
}

// listVMCorruptions is listCorruptions for migrations, calls and deleted VMs.
func listVMCorruptions(record *Record) []corruption {
	at, originalRack := record.LoadStart+3*time.Second, record.VMs[1].Locations[0].Rack
	dropMigrantFrame := func() {
		index := slices.IndexFunc(record.Receipts, func(receipt Receipt) bool {
			return record.VMs[receipt.VM].Role == roleMigrant && record.Frames[receipt.Frame].Target >= 0 && record.Frames[receipt.Frame].At > at+time.Second
		})
		record.Receipts = slices.Delete(record.Receipts, index, index+1)
	}
	return []corruption{
		{"migration_losses", "migrant misses a frame", dropMigrantFrame},
		{"migration_losses", "migrant misses a frame while one reflector is killed", func() {
			record.Faults = []Fault{{Action: actionKill, From: makeSet(0), Start: at, End: record.LoadEnd}}
			dropMigrantFrame()
		}},
		{"wrong_states", "VM is pending at the end", func() { record.StateReads[len(record.StateReads)-1].State = "pending" }},
		{"late_states", "VM is pending after 3 s", func() {
			record.StateReads = []StateRead{{1, 0, originalRack, at, at + stateDeadline, "pending", "durable", false}}
		}},
		{"wrong_lookups", "locate has the opposite exit code", func() { record.Lookups[0].ExitCode ^= 1 }},
		{"late_calls", "a call fails with storage_failed", func() { record.StorageFailures = []StorageFailure{{at, originalRack, "storage_failed"}} }},
		{"late_deletions", "deleted managed VM stays", func() { record.VMs[2].Locations = append(record.VMs[2].Locations, Location{0, at, at, 0}) }},
		{"late_deletions", "deleted unmanaged VM stays", func() { record.VMs[1].Locations = append(record.VMs[1].Locations, Location{0, at, at, 0}) }},
	}
}
