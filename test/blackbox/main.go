// Command blackbox runs evpn processes under injected faults, and checks the promises from outside.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// Options holds the flags that define a run.
type Options struct {
	Binary, OutputDirectory, FaultKinds                  string
	Seed                                                 int64
	StaticCount, MaxOverlap, MigrantCount                int
	HasTLS, HasClockOffsets                              bool
	HasRouting, HasLookups, HasSealing, HasWatchers      bool
	IgnoresDeadlines, IsHostSaturated, IsNegativeControl bool
	OverloadDuration                                     time.Duration
	MoveRate                                             float64
	Duration, SiteRoundTrip                              time.Duration
	AddressTimeout, TombstoneRetention, SegmentHoldDown  time.Duration
}

func (options Options) getLargeRackSize() int { return min(options.StaticCount, maxLargeRackSize) }

// getAgingDeadline returns the time in which the address of a deleted unmanaged VM must age out.
func (options Options) getAgingDeadline() time.Duration {
	return options.AddressTimeout*5/4 + 2*time.Second
}

// hasAging reports whether address_timeout is short enough for the run to delete unmanaged VMs.
func (options Options) hasAging() bool { return options.AddressTimeout <= 15*time.Second }

func main() {
	var options Options
	flag.StringVar(&options.Binary, "binary", "", "path of the evpn binary")
	flag.StringVar(&options.OutputDirectory, "output", "", "new directory for configurations, logs and record.gob (default: a temporary one)")
	flag.StringVar(&options.FaultKinds, "faults", allFaultKinds, "fault kinds to draw from, or none; also "+extraFaultKinds)
	flag.Int64Var(&options.Seed, "seed", 1, "seed of the topology, the load and the faults")
	flag.IntVar(&options.StaticCount, "static-count", maxLargeRackSize, "number of stationary addresses; use about 200 with a short --address-timeout")
	flag.IntVar(&options.MigrantCount, "migrant-count", 6, "number of TAP guests that repeat prepared migrations")
	flag.IntVar(&options.MaxOverlap, "max-overlap", 3, "maximum number of faults in a group")
	flag.Float64Var(&options.MoveRate, "move-rate", 400, "moves per second")
	flag.DurationVar(&options.Duration, "duration", time.Minute, "duration of the moves and faults")
	flag.DurationVar(&options.SiteRoundTrip, "site-rtt", 10*time.Millisecond, "round trip between sites")
	flag.DurationVar(&options.AddressTimeout, "address-timeout", 300*time.Second, "address_timeout of the switches")
	flag.DurationVar(&options.TombstoneRetention, "tombstone-retention", 10*time.Minute, "tombstone_retention of the reflectors")
	flag.DurationVar(&options.SegmentHoldDown, "segment-hold-down", 2*time.Second, "segment_hold_down of the switches")
	flag.BoolVar(&options.HasTLS, "tls", false, "run the fabric sessions over mutual TLS")
	flag.BoolVar(&options.HasClockOffsets, "clock-offsets", false, "give each process its own monotonic clock, as after a reboot or just before a 32-bit millisecond count wraps")
	flag.BoolVar(&options.HasRouting, "routing", false, "add two routed networks with equal CIDRs, whose guests have declared IPs and also send forged packets")
	flag.BoolVar(&options.HasLookups, "lookups", false, "add joins of a large tenant segment and address queries, and let half of the switches import on demand")
	flag.BoolVar(&options.HasSealing, "sealing", false, "require sealed datagrams, search the underlay for cleartext and replay datagrams; implies --tls, and hides the hops")
	flag.BoolVar(&options.HasWatchers, "watch", false, "record three runs of evpn watch --list")
	flag.DurationVar(&options.OverloadDuration, "overload", 0, "create and move further VMs without a pause for this long")
	flag.BoolVar(&options.IgnoresDeadlines, "no-deadlines", false, "for a loaded host: only count missed deadlines, and end as soon as the fabric has converged")
	flag.BoolVar(&options.IsHostSaturated, "saturated-host", false, "with --no-deadlines: wait 2 minutes longer for convergence, and only print migrant_duplicates, a known issue of such hosts")
	flag.BoolVar(&options.IsNegativeControl, "negative-control", false, "configure neither sealing nor declared IPs, so that the checks of --sealing and --routing fail")
	recordPath := flag.String("check", "", "check this record.gob instead of running a fabric")
	restartGrace := flag.Duration("restart-grace", promisedRestartGrace, "time for which a restarted node is exempt from deadlines")
	isSelfTest := flag.Bool("self-test", false, "run without faults, then corrupt the record once per counter")
	fatalCounters := flag.String("counters", strings.Join(counterNames, ","), "the counters whose violations give exit code 1")
	timelineVM := flag.String("timeline", "", "print the record of the VM with this VNI/MAC instead of the report")
	exampleCount := flag.Int("examples", 3, "examples to print per counter")
	if flag.Parse(); *isSelfTest {
		options.FaultKinds, options.Duration, options.StaticCount, options.AddressTimeout = "none", 8*time.Second, 200, 3*time.Second
		if options.HasRouting || options.HasLookups || options.HasWatchers || options.OverloadDuration > 0 {
			options.AddressTimeout = 300 * time.Second
		}
	}
	options.HasTLS = options.HasTLS || options.HasSealing
	for name := range strings.SplitSeq(*fatalCounters, ",") {
		if !slices.Contains(counterNames, name) {
			requireSuccess(fmt.Errorf("--counters: unknown counter %q, expected any of %v", name, counterNames))
		}
	}
	if *recordPath == "" {
		if options.Binary == "" || options.StaticCount < 1 || options.MaxOverlap < 1 || options.MoveRate <= 0 {
			requireSuccess(errors.New("expected --binary PATH, and a positive --static-count, --max-overlap and --move-rate"))
		}
		if options.HasLookups && options.hasAging() || options.OverloadDuration > options.Duration/2 {
			requireSuccess(errors.New("expected an --address-timeout above 15s with --lookups, and an --overload of at most half of --duration"))
		}
		if options.OutputDirectory == "" {
			options.OutputDirectory = requireValue(os.MkdirTemp("", "blackbox"))
		}
		requireSuccess(os.MkdirAll(options.OutputDirectory, 0o755))
		*recordPath = filepath.Join(options.OutputDirectory, "record.gob")
		requireSuccess(saveRecord(*recordPath, runFabric(options)))
	}
	if *timelineVM != "" {
		printTimeline(loadRecord(*recordPath), *timelineVM)
		return
	}
	isPassed := !*isSelfTest || runSelfTest(*recordPath)
	result := checkRecord(loadRecord(*recordPath), *restartGrace)
	result.printReport(*exampleCount)
	for key := range result.violations {
		isPassed = isPassed && (options.IsHostSaturated && key.counter == "migrant_duplicates" || !slices.Contains(strings.Split(*fatalCounters, ","), key.counter))
	}
	if !isPassed {
		os.Exit(1)
	}
}

// requireSuccess exits with status 2 on an error. The kernel then kills the nodes.
func requireSuccess(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, "blackbox:", err)
		os.Exit(2)
	}
}

func requireValue[T any](value T, err error) T {
	requireSuccess(err)
	return value
}
