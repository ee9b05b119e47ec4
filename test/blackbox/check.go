package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"
)

const (
	failoverDeadline, isolationDetectionTime  = 500 * time.Millisecond, 500 * time.Millisecond
	moveDeadline, broadcastDeadline           = time.Second, time.Second
	convergenceDeadline, promisedRestartGrace = 5 * time.Second, 10 * time.Second
	// maxClockLead is the lead of a provisional fabric clock, 100 ms, and a margin.
	maxClockLead = 150 * time.Millisecond
	// undoMargin covers the time between applying or undoing a fault and recording that.
	undoMargin = 20 * time.Millisecond
)

var counterNames = []string{
	"loops", "duplicates", "echoes", "late_broadcasts", "late_withdrawals", "late_failovers", "late_moves", "stale_overrides",
	"lost_addresses", "isolated_advertisements", "isolated_drops", "tenant_leaks", "final_mismatches",
	"migration_losses", "migrant_duplicates", "wrong_states", "late_states", "late_calls", "late_deletions", "early_timeouts", "wrong_lookups",
	"network_leaks", "wrong_deliveries", "packet_losses", "forged_deliveries", "cleartext_packets", "watch_regressions", "watch_mismatches", "unexercised_checks",
}

// violationKey merges the repeated observations of one violation.
type violationKey struct {
	counter              string
	node, subject, event int
}

type violation struct {
	first, last time.Duration
	description string
}

type checker struct {
	*Record
	restartGrace, convergedAt time.Duration
	agedAt                    time.Duration // replaces convergedAt for a deleted unmanaged VM
	boundaries                []time.Duration
	networks                  map[networkKey]*network
	violations                map[violationKey]*violation
	counts                    map[string]int
	latencies                 map[string][]time.Duration
	vmIndexes                 map[[2]int]int      // by VNI and VM number
	migrations                map[int][]Migration // by VM index
	waivedViolations          map[violationKey]bool
	ingressDeliveries         map[[2]int][]time.Duration // by flow and ingress: the send times of the frames that reached a rack
}

func newChecker(record *Record, restartGrace time.Duration) *checker {
	check := &checker{record, restartGrace, getConvergenceDeadline(record, record.LoadEnd), getFinalAgingDeadline(record, record.LoadEnd), nil,
		map[networkKey]*network{}, map[violationKey]*violation{}, map[string]int{}, map[string][]time.Duration{}, indexVMs(record.VMs), map[int][]Migration{}, map[violationKey]bool{},
		map[[2]int][]time.Duration{}}
	if record.Options.IgnoresDeadlines {
		check.convergedAt = record.FinalReadStart
	}
	for _, migration := range record.Migrations {
		check.migrations[migration.VM] = append(check.migrations[migration.VM], migration)
	}
	for _, fault := range record.Faults {
		check.boundaries = append(check.boundaries, fault.Start, fault.End, fault.End+fault.getGrace(restartGrace))
		check.counts["faults_"+fault.Action]++
	}
	slices.Sort(check.boundaries)
	return check
}

func checkRecord(record *Record, restartGrace time.Duration) *checker {
	check := newChecker(record, restartGrace)
	slices.SortStableFunc(record.Hops, func(left, right Hop) int { return cmp.Compare(left.At, right.At) })
	slices.SortStableFunc(record.Samples, func(left, right Sample) int { return cmp.Compare(left.End, right.End) })
	check.checkFrames()
	check.checkWithdrawals()
	check.checkTables()
	check.checkMigrations()
	check.checkStates()
	check.checkStorageFailures()
	check.checkLookups()
	check.checkPackets()
	check.checkARP()
	check.checkAddressQueries()
	check.checkSealing()
	check.checkWatchers()
	check.checkOverload()
	check.checkCoverage()
	return check
}

func (check *checker) reportViolation(key violationKey, at time.Duration, format string, arguments ...any) {
	if isDeadlineCounter(key.counter) && check.isDeadlineWaived(at) {
		if !check.waivedViolations[key] {
			check.waivedViolations[key] = true
			check.counts["waived_"+key.counter]++
		}
		return
	}
	if check.violations[key] == nil {
		check.violations[key] = &violation{at, at, fmt.Sprintf("node %d: ", key.node) + fmt.Sprintf(format, arguments...)}
	}
	check.violations[key].last = max(at, check.violations[key].last)
}

// findLocation returns the index of the last location whose attach call began by at.
func (vm *VM) findLocation(at time.Duration) int {
	return max(0, sort.Search(len(vm.Locations), func(index int) bool { return vm.Locations[index].Start > at })-1)
}

func (vm *VM) describeHistory(at time.Duration) string {
	text, last := fmt.Sprintf("VNI %d MAC %s managed=%t role=%d, true racks", vm.VNI, makeMAC(vm.Number), vm.IsManaged, vm.Role), vm.findLocation(at)
	for _, location := range vm.Locations[max(0, last-5) : last+1] {
		text += fmt.Sprintf(" %d@%.4f", location.Rack, location.Start.Seconds())
	}
	return text
}

func (check *checker) printReport(exampleCount int) {
	fmt.Printf("options %+v\nlinks of racks %d to %d: %v\n", check.Options, firstRack, nodeCount-1, check.Links[firstRack:])
	for _, fault := range check.Faults {
		fmt.Println("fault", fault)
	}
	for _, burst := range check.Bursts {
		fmt.Printf("burst %+v\n", burst)
	}
	byCounter, summary := map[string][]*violation{}, ""
	for key, found := range check.violations {
		byCounter[key.counter] = append(byCounter[key.counter], found)
	}
	for _, counter := range counterNames {
		list := byCounter[counter]
		slices.SortFunc(list, func(left, right *violation) int {
			return cmp.Or(cmp.Compare(right.last-right.first, left.last-left.first), cmp.Compare(left.first, right.first))
		})
		for _, found := range list[:min(exampleCount, len(list))] {
			second := (found.first - failoverDeadline/2).Truncate(time.Second)
			fmt.Printf("VIOLATION %s %.3f-%.3fs runnable=%g idle_cores=%.1f %s\n", counter, found.first.Seconds(), found.last.Seconds(), check.MaxRunnableCounts[second], check.IdleCoreCounts[second], found.description)
		}
		summary += fmt.Sprintf(" %s=%d", counter, len(list))
	}
	fmt.Printf("host steal=%.2f%% max_load_average=%.1f stalls(at, duration)=%v\n", check.StealPercent, check.MaxLoadAverage, check.Stalls)
	if idle := slices.Sorted(maps.Values(check.IdleCoreCounts)); len(idle) > 0 {
		fmt.Printf("idle_cores min=%.1f median=%.1f\n", idle[0], idle[len(idle)/2])
	}
	for _, name := range slices.Sorted(maps.Keys(check.counts)) {
		fmt.Println("count", name, check.counts[name])
	}
	for _, name := range slices.Sorted(maps.Keys(check.latencies)) {
		list := slices.Sorted(slices.Values(check.latencies[name]))
		fmt.Printf("latency %s n=%d p50=%d p99=%d max=%d\n", name, len(list), list[len(list)/2].Milliseconds(), list[len(list)*99/100].Milliseconds(), list[len(list)-1].Milliseconds())
	}
	fmt.Printf("RESULT seed=%d violations=%d%s\n", check.Options.Seed, len(check.violations), summary)
}
