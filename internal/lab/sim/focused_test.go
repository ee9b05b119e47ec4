package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/testtier"
	"bilvane.example/evpn/internal/lab/report"
	"bilvane.example/evpn/internal/lab/scenario"
)

var (
	focusedFirstSeed       = flag.Uint64("focused-seed", 1, "first seed of each focused generator")
	focusedSeedCount       = flag.Uint64("focused-count", 4, "number of seeds of each focused generator")
	focusedOutputDirectory = flag.String("focused-save", "", "directory for the failing focused scenarios")
)

// focusedDraw replaces the faults of a random scenario by a combination that random faults rarely form.
type focusedDraw struct {
	*rand.Rand
	*scenario.Scenario
}

var allReflectors = scenario.Target{Role: scenario.RoleReflector}

func (draw focusedDraw) drawMilliseconds(minimum, maximum int) time.Duration {
	return time.Duration(minimum+draw.IntN(maximum-minimum+1)) * time.Millisecond
}

func (draw focusedDraw) drawSite() scenario.Target {
	return scenario.Target{Role: scenario.RoleAny, Site: new(draw.IntN(draw.Topology.Sites))}
}

func (draw focusedDraw) drawReflectors() scenario.Target {
	return scenario.Target{Role: scenario.RoleReflector, Count: draw.IntN(1 + draw.Topology.Sites*draw.Topology.ReflectorsPerSite)}
}

func (draw focusedDraw) addFault(action scenario.Action, target scenario.Target, at, duration time.Duration) *scenario.Fault {
	draw.Faults = append(draw.Faults, scenario.Fault{Action: action, Target: target, At: at, For: duration})
	return &draw.Faults[len(draw.Faults)-1]
}

// addPartitionDuringPause leaves routes in connections that the reflectors have not seen fail.
func (draw focusedDraw) addPartitionDuringPause() {
	draw.Load.Duration, draw.Load.MovesPerSecond = 2*time.Second, 60
	at, duration := draw.drawMilliseconds(200, 400), draw.drawMilliseconds(500, 1200)
	draw.addFault(scenario.ActionPartition, allReflectors, at, duration).Plane = scenario.PlaneControl
	draw.addFault(scenario.ActionPause, allReflectors, at+draw.drawMilliseconds(-100, 100), duration+draw.drawMilliseconds(-250, 150))
	if draw.IntN(2) == 0 {
		draw.addFault(scenario.ActionPause, scenario.Target{Role: scenario.RoleSwitch, Count: 2}, at+draw.drawMilliseconds(20, 100), duration)
	}
}

// addRacingMoves races unmanaged VMs between sites whose clocks have just started.
func (draw focusedDraw) addRacingMoves() {
	draw.Topology.Sites, draw.Topology.UnmanagedVMs, draw.Topology.SiteRTT = 2, 1, draw.drawMilliseconds(20, 80)
	draw.Load.Duration, draw.Load.MovesPerSecond, draw.Load.RacingMoves, draw.Load.CrossSiteMoves = time.Second, 200, 0.5, 0.5
}

// addRestartDuringPartition races unmanaged VMs while one side has only its own wall clocks.
func (draw focusedDraw) addRestartDuringPartition() {
	draw.addRacingMoves()
	draw.Load.Duration, draw.Load.MovesPerSecond = 4*time.Second, 100
	site := draw.drawSite()
	draw.addFault(scenario.ActionPartition, site, 100*time.Millisecond, 3700*time.Millisecond)
	draw.addFault(scenario.ActionKill, site, 200*time.Millisecond, 100*time.Millisecond)
}

// addClockFaults races unmanaged VMs while routers restart, and take their clock samples over one-way delays.
func (draw focusedDraw) addClockFaults() {
	draw.addRacingMoves()
	draw.Load.Duration, draw.Load.MovesPerSecond, draw.Load.ChurnPerSecond = 4*time.Second, 100, 0
	drawTarget := func() scenario.Target {
		return []scenario.Target{draw.drawReflectors(), draw.drawReflectors(), draw.drawSite(), {Role: scenario.RoleSwitch, Count: 2}}[draw.IntN(4)]
	}
	for range 1 + draw.IntN(2) {
		impairment := draw.addFault(scenario.ActionImpair, drawTarget(), draw.drawMilliseconds(0, 1500), draw.drawMilliseconds(300, 3000))
		impairment.Delay, impairment.Jitter = draw.drawMilliseconds(5, 50<<draw.IntN(4)), draw.drawMilliseconds(0, 1<<draw.IntN(6))
	}
	if draw.IntN(2) == 0 {
		draw.addFault(scenario.ActionClockSkew, drawTarget(), 0, 0).Offset = time.Duration(1-2*draw.IntN(2)) * draw.drawMilliseconds(10, 20<<draw.IntN(12))
	}
	for range 1 + draw.IntN(2) {
		draw.addFault(scenario.ActionKill, drawTarget(), draw.drawMilliseconds(100, 1500), draw.drawMilliseconds(20, 600))
	}
	if draw.IntN(2) == 0 {
		draw.addFault(scenario.ActionPartition, drawTarget(), draw.drawMilliseconds(0, 2000), draw.drawMilliseconds(300, 2000))
	}
}

// addTimeoutsDuringPartition times addresses out on one side while VMs return to the other.
func (draw focusedDraw) addTimeoutsDuringPartition() {
	draw.Topology.AddressTimeout = draw.drawMilliseconds(1000, 1300)
	draw.Load.Duration, draw.Load.MovesPerSecond, draw.Load.RacingMoves, draw.Load.ChurnPerSecond = 4*time.Second, 60, 0.3, 10
	target := draw.drawSite()
	if draw.IntN(2) == 0 {
		target = scenario.Target{Role: scenario.RoleSwitch, Rack: new(0)}
	}
	draw.addFault(scenario.ActionPartition, target, draw.drawMilliseconds(100, 800), draw.drawMilliseconds(2200, 3200)).Plane = scenario.PlaneControl
	if draw.IntN(2) == 0 {
		draw.addFault(scenario.ActionPause, draw.drawReflectors(), draw.drawMilliseconds(100, 1500), draw.drawMilliseconds(2000, 3000))
	}
}

// addDiskLoss restarts reflectors with old or empty disks while the nodes that hold copies fail.
func (draw focusedDraw) addDiskLoss() {
	draw.Load.Duration = 5 * time.Second
	draw.Topology.Import, draw.Topology.SegmentHoldDown = config.ImportLocal, draw.drawMilliseconds(10, 800)
	if draw.IntN(2) == 0 {
		draw.Topology.TombstoneRetention = time.Second
	}
	at, duration := draw.drawMilliseconds(1500, 3500), draw.drawMilliseconds(20, 1000)
	draw.addFault(scenario.ActionKill, draw.drawReflectors(), at, duration).Disk = []scenario.Disk{scenario.DiskOld, scenario.DiskEmpty}[draw.IntN(2)]
	if draw.IntN(2) == 0 {
		draw.addFault(scenario.ActionKill, scenario.Target{Role: scenario.RoleSwitch, Rack: new(0)}, at+draw.drawMilliseconds(-300, 300), draw.drawMilliseconds(20, 2000))
	}
	action := []scenario.Action{scenario.ActionPause, scenario.ActionPartition}[draw.IntN(2)]
	draw.addFault(action, draw.drawReflectors(), min(at+duration+draw.drawMilliseconds(-1200, 300), 4900*time.Millisecond), draw.drawMilliseconds(300, 3000))
}

// addDiskLossDuringMeshPartition restarts every reflector, a few twice, while switches bridge the mesh.
func (draw focusedDraw) addDiskLossDuringMeshPartition() {
	draw.Load.Duration, draw.Load.CrossSiteMoves = 5*time.Second, 0.5
	draw.Topology.Sites, draw.Topology.Import, draw.Topology.SegmentHoldDown = 2, config.ImportLocal, draw.drawMilliseconds(10, 800)
	side := scenario.Target{Role: []scenario.Role{scenario.RoleReflector, scenario.RoleAny}[draw.IntN(2)], Site: new(0)}
	partition := draw.addFault(scenario.ActionPartition, side, draw.drawMilliseconds(100, 1500), 0)
	partition.From = &scenario.Target{Role: scenario.RoleReflector, Site: new(1)}
	at, disks := draw.drawMilliseconds(1000, 2000), []scenario.Disk{scenario.DiskOld, scenario.DiskEmpty}
	draw.addFault(scenario.ActionKill, allReflectors, at, draw.drawMilliseconds(20, 300)).Disk = disks[draw.IntN(2)]
	draw.addFault(scenario.ActionKill, draw.drawReflectors(), at+draw.drawMilliseconds(400, 1200), draw.drawMilliseconds(20, 300)).Disk = disks[draw.IntN(2)]
}

// addFaultsDuringFirstSync interrupts the synchronizations of restarted switches with short faults.
func (draw focusedDraw) addFaultsDuringFirstSync() {
	draw.Load.Duration, draw.Topology.Import = 2500*time.Millisecond, []config.Import{config.ImportLocal, config.ImportAll}[draw.IntN(2)]
	role := []scenario.Role{scenario.RoleSwitch, scenario.RoleAny}[draw.IntN(2)]
	draw.addFault(scenario.ActionKill, scenario.Target{Role: role}, 500*time.Millisecond, 100*time.Millisecond).Disk = []scenario.Disk{scenario.DiskKeep, scenario.DiskEmpty}[draw.IntN(2)]
	for range 1 + draw.IntN(2) {
		target := []scenario.Target{draw.drawReflectors(), {Role: scenario.RoleSwitch, Count: 2}}[draw.IntN(2)]
		action := []scenario.Action{scenario.ActionPause, scenario.ActionPartition, scenario.ActionPartition}[draw.IntN(3)]
		fault := draw.addFault(action, target, draw.drawMilliseconds(600, 1400), draw.drawMilliseconds(150, 1000))
		fault.IsOneWay = action == scenario.ActionPartition && draw.IntN(2) == 0
	}
}

// Each generator makes one cause of a wrong location, a lost address or an isolated advertisement frequent.
func TestFocusedScenariosKeepOrderDurabilityAndIsolation(t *testing.T) {
	testtier.SkipIfShort(t)
	t.Parallel()
	counters := []report.Violation{report.StaleOverrides, report.LostAddresses, report.IsolatedAdvertisements, report.FinalMismatches, RunError}
	generators := map[string]func(focusedDraw){
		"partition-during-pause":    focusedDraw.addPartitionDuringPause,
		"clock-faults":              focusedDraw.addClockFaults,
		"racing-moves":              focusedDraw.addRacingMoves,
		"timeouts-during-partition": focusedDraw.addTimeoutsDuringPartition,
		"mesh-partition-disk-loss":  focusedDraw.addDiskLossDuringMeshPartition,
		"faults-during-first-sync":  focusedDraw.addFaultsDuringFirstSync,
		"disk-loss":                 focusedDraw.addDiskLoss,
		"restart-during-partition":  focusedDraw.addRestartDuringPartition,
	}
	runFocusedScenarios(t, counters, generators)
}

// runFocusedScenarios requires that no scenario of generators violates any of counters.
func runFocusedScenarios(t *testing.T, counters []report.Violation, generators map[string]func(focusedDraw)) {
	t.Helper()
	for name, addFaults := range generators {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			batch := Batch{FirstSeed: *focusedFirstSeed, Count: *focusedSeedCount, WorkerCount: runtime.GOMAXPROCS(0)}
			batch.GetScenario = func(seed uint64) (*scenario.Scenario, error) {
				source, err := drawDefaultScenario(seed)
				if err != nil {
					return nil, err
				}
				source.Faults = nil
				addFaults(focusedDraw{rand.New(rand.NewPCG(seed, 0)), source})
				source.ApplyDefaults()
				return source, source.Validate()
			}
			err := batch.Run(t.Context(), func(result *Result) error {
				if !slices.ContainsFunc(result.ListFailures(), func(failure report.Violation) bool { return slices.Contains(counters, failure) }) {
					return nil
				}
				if checkResult(t, result); *focusedOutputDirectory == "" {
					return nil
				}
				return result.Scenario.WriteFile(filepath.Join(*focusedOutputDirectory, fmt.Sprintf("%s-%d.yaml", name, result.Scenario.Seed)))
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
}
