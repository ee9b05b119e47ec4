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

	"bilvane.example/evpn/internal/core/testtier"
	"bilvane.example/evpn/internal/lab/report"
	"bilvane.example/evpn/internal/lab/scenario"
)

var (
	pathFirstSeed       = flag.Uint64("path-first-seed", 1, "first seed of each class of path faults")
	pathSeedCount       = flag.Uint64("path-seed-count", 12, "number of seeds of each class of path faults")
	pathOutputDirectory = flag.String("path-output-directory", "", "directory for the failed scenarios of path faults")
)

const pathLoadDuration = 3 * time.Second

// pathGenerator draws the faults that the random scenarios combine only rarely.
type pathGenerator struct {
	*rand.Rand
	topology scenario.Topology
}

func (g pathGenerator) drawMilliseconds(minimum, maximum int) time.Duration {
	return time.Duration(minimum+g.IntN(maximum-minimum+1)) * time.Millisecond
}

// drawFault returns a fault that starts between earliest and latest, in ms, and lasts at least minDuration ms.
func (g pathGenerator) drawFault(action scenario.Action, target scenario.Target, earliest, latest, minDuration int) scenario.Fault {
	return scenario.Fault{Action: action, Target: target, At: g.drawMilliseconds(earliest, latest), For: g.drawMilliseconds(minDuration, 2*minDuration)}
}

func (g pathGenerator) drawSwitches(maxCount int) scenario.Target {
	return scenario.Target{Role: scenario.RoleSwitch, Index: g.Perm(g.topology.Switches)[:1+g.IntN(maxCount)]}
}

// drawLinks returns one link of the first rack, or all of them.
func (g pathGenerator) drawLinks() scenario.Target {
	return scenario.Target{Role: scenario.RoleLink, Rack: new(0), Count: g.IntN(2)}
}

// drawReflectorOutage lasts until the end of the load.
func (g pathGenerator) drawReflectorOutage(earliest, latest int) scenario.Fault {
	action := []scenario.Action{scenario.ActionKill, scenario.ActionPause, scenario.ActionPartition}[g.IntN(3)]
	return g.drawFault(action, scenario.Target{Role: scenario.RoleReflector}, earliest, latest, 2500)
}

func (g pathGenerator) drawPartialPartition() []scenario.Fault {
	order, split := g.Perm(g.topology.Switches), 1+g.IntN(2)
	fault := g.drawFault(scenario.ActionPartition, scenario.Target{Role: scenario.RoleSwitch, Index: order[:split]}, 300, 800, 1300)
	fault.From = &scenario.Target{Role: scenario.RoleSwitch, Index: order[split : split+1+g.IntN(g.topology.Switches-split-1)]}
	fault.Plane, fault.IsOneWay = scenario.PlaneData, g.IntN(3) == 0
	return []scenario.Fault{fault, g.drawFault(scenario.ActionLinkDown, g.drawLinks(), 200, 1500, 700)}
}

func (g pathGenerator) drawSlowLink() []scenario.Fault {
	links := g.drawLinks()
	links.Count = 1
	fault := g.drawFault(scenario.ActionImpair, links, 100, 300, 2600)
	fault.Delay = g.drawMilliseconds(130, 600)
	action := []scenario.Action{scenario.ActionDrain, scenario.ActionKill, scenario.ActionPause}[g.IntN(3)]
	return []scenario.Fault{fault, g.drawFault(action, g.drawSwitches(2), 200, 2000, 400)}
}

func (g pathGenerator) drawDelayStep() []scenario.Fault {
	target := []scenario.Target{g.drawLinks(), {Role: scenario.RoleLink}, g.drawSwitches(3), {Role: scenario.RoleSwitch}}[g.IntN(4)]
	fault := g.drawFault(scenario.ActionImpair, target, 700, 1000, 1000)
	fault.Delay, fault.Loss = g.drawMilliseconds(50, 124), []float64{0, 0, 0.05}[g.IntN(3)]
	return []scenario.Fault{fault, g.drawReflectorOutage(100, 1300)}
}

func (g pathGenerator) drawStaleRecords() []scenario.Fault {
	action := []scenario.Action{scenario.ActionLinkDown, scenario.ActionLinkBlackhole}[g.IntN(2)]
	return []scenario.Fault{
		g.drawFault(action, scenario.Target{Role: scenario.RoleLink, Count: g.topology.Racks}, 100, 900, 600),
		g.drawReflectorOutage(300, 800), g.drawFault(scenario.ActionLinkDown, g.drawLinks(), 900, 2000, 700),
	}
}

func (g pathGenerator) drawRestartWithoutLink() []scenario.Fault {
	reflectors := g.drawFault(scenario.ActionKill, scenario.Target{Role: scenario.RoleReflector}, 200, 500, 200)
	return []scenario.Fault{
		reflectors, g.drawFault(scenario.ActionKill, scenario.Target{Role: scenario.RoleSwitch, Rack: new(0), Count: 1}, 200, 700, 300),
		g.drawFault(scenario.ActionLinkDown, scenario.Target{Role: scenario.RoleLink, Rack: new(0), Count: 1}, 300, 700, 2500),
		g.drawFault(scenario.ActionPartition, g.drawSwitches(1), 100, 2000, 1000),
	}
}

// drawSiblingPartition cuts off most switches of the first rack, whose flows then move among them.
func (g pathGenerator) drawSiblingPartition() []scenario.Fault {
	fault := g.drawFault(scenario.ActionPartition, scenario.Target{Role: scenario.RoleSwitch, Rack: new(0), Count: 1 + g.IntN(2)}, 300, 800, 1300)
	fault.Plane, fault.IsOneWay = []scenario.Plane{scenario.PlaneData, scenario.PlaneAll}[g.IntN(2)], g.IntN(3) == 0
	return []scenario.Fault{fault}
}

// drawTwoClasses overlaps the faults of two classes.
func (g pathGenerator) drawTwoClasses() []scenario.Fault {
	classes := []func() []scenario.Fault{
		g.drawPartialPartition, g.drawSlowLink, g.drawDelayStep, g.drawStaleRecords, g.drawRestartWithoutLink, g.drawSiblingPartition,
	}
	order := g.Perm(len(classes))
	return slices.Concat(classes[order[0]](), classes[order[1]]())
}

func drawPathScenario(seed uint64, drawFaults func(pathGenerator) []scenario.Fault) (*scenario.Scenario, error) {
	source, err := drawDefaultScenario(seed)
	if err != nil {
		return nil, err
	}
	source.Load.Duration, source.Load.MovesPerSecond, source.Load.ChurnPerSecond = pathLoadDuration, 0, 0
	source.Topology.AddressTimeout = 0
	source.Faults = drawFaults(pathGenerator{rand.New(rand.NewPCG(seed, 0)), source.Topology})
	source.ApplyDefaults()
	return source, source.Validate()
}

func TestPathFaultsKeepTheForwardingPromises(t *testing.T) {
	testtier.SkipIfShort(t)
	t.Parallel()
	violations := []report.Violation{
		RunError, report.Loops, report.Duplicates, report.Echoes, report.LateBroadcasts, report.LateFailovers, report.LateWithdrawals, report.IsolatedDrops,
	}
	for name, drawFaults := range map[string]func(pathGenerator) []scenario.Fault{
		"partial-partition": pathGenerator.drawPartialPartition, "slow-link": pathGenerator.drawSlowLink, "delay-step": pathGenerator.drawDelayStep,
		"stale-records": pathGenerator.drawStaleRecords, "restart-without-link": pathGenerator.drawRestartWithoutLink,
		"sibling-partition": pathGenerator.drawSiblingPartition, "two-classes": pathGenerator.drawTwoClasses,
	} {
		t.Run(name, func(t *testing.T) {
			batch := Batch{
				FirstSeed: *pathFirstSeed, Count: *pathSeedCount, WorkerCount: runtime.GOMAXPROCS(0),
				GetScenario: func(seed uint64) (*scenario.Scenario, error) { return drawPathScenario(seed, drawFaults) },
			}
			err := batch.Run(t.Context(), func(result *Result) error {
				failures := slices.DeleteFunc(result.ListFailures(), func(failure report.Violation) bool { return !slices.Contains(violations, failure) })
				if len(failures) == 0 {
					return nil
				}
				if t.Errorf("%s seed %d: %v", name, result.Scenario.Seed, failures); *pathOutputDirectory == "" {
					return nil
				}
				return result.Scenario.WriteFile(filepath.Join(*pathOutputDirectory, fmt.Sprintf("%s-%d.yaml", name, result.Scenario.Seed)))
			})
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}
