package chaos

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/lab/scenario"
)

// Focus names a distribution of scenarios. The zero value is the general one, and each other makes
// one kind of situation frequent. It implements pflag.Value.
type Focus string

const (
	// FocusAging deletes unmanaged VMs while faults change their racks' designated forwarders.
	FocusAging Focus = "aging"
	// FocusRecovery destroys many copies at once, across tombstone collections and clock skews.
	FocusRecovery Focus = "recovery"
	// FocusExtreme draws topology and load keys from the ends of their ranges.
	FocusExtreme Focus = "extreme"
	// FocusLoss stops switches and moves VMs while routers lose or delay packets.
	FocusLoss Focus = "loss"
	// FocusSplit moves unmanaged VMs while a partition separates the switches of their racks.
	FocusSplit Focus = "split"
	// FocusSaturation adds periods in which the host is saturated.
	FocusSaturation Focus = "saturation"
	// FocusPaths starts and ends failures around the start and the end of an impairment, with few moves.
	FocusPaths Focus = "paths"
	// FocusDense runs three general fault lists at once.
	FocusDense Focus = "dense"
	// FocusLarge has 4,000 to 50,000 VMs, up to 2,000 moves a second, and racks of up to 20,000 VMs.
	FocusLarge Focus = "large"
	// FocusTimers scales the nodes' internal timers and bounds, under the general faults.
	FocusTimers Focus = "timers"
	// FocusRegions groups small sites into distant regions, and cuts one region off in half of the scenarios.
	FocusRegions Focus = "regions"
	// FocusFills and FocusOnDemand make tables of a few addresses partial, under the faults of several other distributions.
	FocusFills    Focus = "fills"
	FocusOnDemand Focus = "on_demand"
)

// bias is how a Focus changes the general distribution.
type bias struct {
	actions        []scenario.Action
	adjustScenario func(*generator, *scenario.Scenario)
	// drawLongFaults, if set, returns faults that the others are added to.
	drawLongFaults func(*generator) []scenario.Fault
	// wideTargetShare is the share of kills and clock skews that hit a whole site, role or fabric.
	wideTargetShare float64
	// extraListCount is the number of fault lists that overlap the first.
	extraListCount int
}

var biases = map[Focus]bias{
	"": {actions: actions},
	FocusAging: {
		actions: []scenario.Action{
			scenario.ActionPartition, scenario.ActionPartition, scenario.ActionPartition, scenario.ActionDrain, scenario.ActionDrain,
			scenario.ActionImpair, scenario.ActionImpair, scenario.ActionPause, scenario.ActionKill, scenario.ActionLinkBlackhole,
		},
		adjustScenario: (*generator).adjustForAging,
	},
	FocusRecovery: {
		actions: []scenario.Action{
			scenario.ActionKill, scenario.ActionKill, scenario.ActionKill, scenario.ActionKill, scenario.ActionPartition, scenario.ActionPartition,
			scenario.ActionPause, scenario.ActionClockSkew, scenario.ActionLinkDown, scenario.ActionSlowDisk,
		},
		adjustScenario: (*generator).adjustForRecovery, wideTargetShare: 0.5,
	},
	FocusSaturation: {actions: actions, adjustScenario: (*generator).adjustForSaturation},
	FocusExtreme:    {actions: actions, adjustScenario: (*generator).adjustForExtremes, wideTargetShare: 0.1},
	FocusLoss:       {actions: actions, adjustScenario: (*generator).adjustForMoves, drawLongFaults: (*generator).drawLossFaults},
	FocusSplit:      {actions: actions, adjustScenario: (*generator).adjustForMoves, drawLongFaults: (*generator).drawSplitFaults},
	FocusPaths:      {actions: pathActions, adjustScenario: (*generator).adjustForPaths, drawLongFaults: (*generator).drawPathFaults},
	FocusFills:      {},
	FocusOnDemand:   {},
	FocusDense:      {actions: actions, extraListCount: 2},
	FocusLarge:      {actions: actions, adjustScenario: (*generator).adjustForSize},
	FocusTimers:     {actions: actions, adjustScenario: (*generator).adjustForTimers},
	FocusRegions:    {actions: actions, adjustScenario: (*generator).adjustForRegions, drawLongFaults: (*generator).drawRegionFaults, wideTargetShare: 0.1},
}

var pathActions = []scenario.Action{
	scenario.ActionImpair, scenario.ActionPartition, scenario.ActionPartition, scenario.ActionLinkDown, scenario.ActionLinkBlackhole,
	scenario.ActionKill, scenario.ActionPause,
}

// DrawDuration returns the duration of the load that focus prescribes for seed, or else fallback.
func (focus Focus) DrawDuration(seed uint64, fallback time.Duration) time.Duration {
	if focus != FocusDense {
		return fallback
	}
	return time.Duration(6+rand.New(rand.NewPCG(seed, durationStream)).IntN(35)) * time.Second
}

func (focus Focus) String() string { return string(focus) }

// Type implements pflag.Value.
func (Focus) Type() string { return "string" }

// Set implements pflag.Value.
func (focus *Focus) Set(name string) error {
	if _, isKnown := biases[Focus(name)]; !isKnown {
		return fmt.Errorf("unknown focus %q: expected one of %v", name, slices.Sorted(maps.Keys(biases))[1:])
	}
	*focus = Focus(name)
	return nil
}

func (source *generator) adjustForAging(drawn *scenario.Scenario) {
	// An address that is deleted early is then due between the last fault and the final check.
	drawn.Topology.AddressTimeout = source.drawDuration(source.duration/2+time.Second, source.duration+2*time.Second)
	drawn.Topology.UnmanagedVMs = drawChoice(source, 0.5, 1)
	drawn.Load.ChurnPerSecond *= 8
}

func (source *generator) adjustForRecovery(drawn *scenario.Scenario) {
	if source.drawBool(0.5) {
		drawn.Topology.AddressTimeout = source.drawShortTimeout(drawn.Topology.VMs)
	}
	if source.drawBool(0.6) {
		drawn.Topology.TombstoneRetention = source.drawDuration(time.Second, 3*time.Second)
	}
	drawn.Load.ChurnPerSecond *= 4
}

func (source *generator) adjustForExtremes(drawn *scenario.Scenario) {
	size, load := &drawn.Topology, &drawn.Load
	size.Sites = drawChoice(source, 1, size.Sites, size.Sites, min(size.Switches, referenceSites))
	size.ReflectorsPerSite = drawChoice(source, 1, 1, 2, 4)
	maxLinks := min(4, size.Switches/size.Sites)
	size.LinksPerRack = drawChoice(source, []int{1, 1}, []int{1, maxLinks}, []int{maxLinks, maxLinks})
	size.Racks = drawChoice(source, max(2, size.Sites, size.LargeRacks.Count+1), max(size.Racks, size.Sites), 4*size.Switches)
	size.Segments = drawChoice(source, 1, size.Segments, size.VMs)
	size.SegmentSizeZipf = drawChoice(source, 0, 0.8, 2)
	size.UnmanagedVMs = drawChoice(source, 0, 0.5, 1, 1)
	size.SiteRTT = time.Duration(drawChoice(source, 0, 20, 100, 150)) * time.Millisecond
	if size.VMs*size.Switches <= maxImportedEntries && source.drawBool(0.25) {
		size.Import = config.ImportAll
	}
	load.MovesPerSecond *= drawChoice(source, 0, 1, 1, 4.0)
	load.MoveZipf = drawChoice(source, 0, 0.8, 2)
	load.CrossSiteMoves = drawChoice(source, 0, 0.1, 1)
	load.RacingMoves = drawChoice(source, 0, 0.05, 1)
	load.ChurnPerSecond *= drawChoice(source, 0, 1, 10.0)
}

func (source *generator) adjustForRegions(drawn *scenario.Scenario) {
	size := &drawn.Topology
	size.Sites = min(size.Switches/2, referenceSites)
	size.Regions = source.drawInt(2, max(2, size.Sites/2))
	size.ReflectorsPerSite = drawChoice(source, 1, 2)
	size.Racks = max(size.Racks, size.Sites)
	size.SiteRTT = time.Duration(drawChoice(source, 0, 2, 2, 10)) * time.Millisecond
	size.RegionRTT = time.Duration(drawChoice(source, 20, 80, 150, 150)) * time.Millisecond
}

func (source *generator) drawRegionFaults() []scenario.Fault {
	if source.drawBool(0.5) {
		return nil
	}
	region := scenario.Target{Role: scenario.RoleAny, Region: new(source.IntN(source.topology.Regions))}
	return []scenario.Fault{source.drawLongFault(scenario.ActionPartition, region)}
}

func (source *generator) adjustForSize(drawn *scenario.Scenario) {
	size, load := &drawn.Topology, &drawn.Load
	size.VMs = source.drawScale(4_000, 50_000)
	size.Segments = drawChoice(source, size.Segments, size.Segments, size.VMs/200)
	if size.LargeRacks = (scenario.LargeRacks{}); source.drawBool(0.6) {
		size.LargeRacks = scenario.LargeRacks{Count: 1, VMs: min(int(float64(size.VMs)*drawChoice(source, 0.25, 0.5, 0.8)), 20_000)}
	}
	if size.AddressTimeout != 0 {
		size.AddressTimeout = source.drawShortTimeout(size.VMs)
	}
	load.MovesPerSecond = float64(drawChoice(source, 2_000, source.drawScale(100, 2_000), source.drawScale(100, 2_000)))
	load.ChurnPerSecond = float64(source.drawScale(5, 250))
}

func (source *generator) adjustForMoves(drawn *scenario.Scenario) {
	drawn.Topology.UnmanagedVMs = drawChoice(source, 0.5, 1)
	drawn.Load.MovesPerSecond *= 2
}

func (source *generator) adjustForPaths(drawn *scenario.Scenario) {
	drawn.Load.MovesPerSecond, drawn.Load.ChurnPerSecond = drawChoice(source, 0, 2.0), 0
}

// drawLongFault returns a fault that starts in the first quarter of the load and lasts for half of it.
func (source *generator) drawLongFault(action scenario.Action, target scenario.Target) scenario.Fault {
	at := time.Duration(source.Int64N(int64(source.duration / 4))).Truncate(time.Millisecond)
	return scenario.Fault{Action: action, Target: target, At: at, For: source.duration / 2}
}

func (source *generator) drawLossFaults() []scenario.Fault {
	rack := source.IntN(source.topology.Racks)
	role := drawChoice(source, scenario.RoleReflector, scenario.RoleReflector, scenario.RoleSwitch, scenario.RoleAny)
	impairment := source.drawLongFault(scenario.ActionImpair, source.drawTarget(role, rack))
	if source.drawImpairment(&impairment); source.drawBool(0.75) {
		impairment.Loss = drawChoice(source, 0.05, 0.2, 0.5, 0.5)
	} else {
		impairment.Delay = source.drawDuration(50*time.Millisecond, 500*time.Millisecond)
	}
	stop := source.drawLongFault(drawChoice(source, scenario.ActionKill, scenario.ActionPause), source.drawTarget(scenario.RoleSwitch, rack))
	stop.At += impairment.At
	return []scenario.Fault{impairment, stop}
}

func (source *generator) drawSplitFaults() []scenario.Fault {
	size := source.topology
	role, count := scenario.RoleSwitch, size.Switches
	if source.drawBool(0.5) {
		role, count = scenario.RoleAny, min(size.Switches, size.Sites*size.ReflectorsPerSite)
	}
	partition := source.drawLongFault(scenario.ActionPartition, scenario.Target{Role: role, Index: source.Perm(count)[:source.drawInt(1, max(1, count-1))]})
	partition.Plane, partition.IsOneWay = drawChoice(source, scenario.PlaneAll, scenario.PlaneAll, scenario.PlaneControl), source.drawBool(0.3)
	return []scenario.Fault{partition}
}

func (source *generator) drawPathFaults() []scenario.Fault {
	rack := source.IntN(source.topology.Racks)
	role := drawChoice(source, scenario.RoleReflector, scenario.RoleSwitch, scenario.RoleSwitch, scenario.RoleAny, scenario.RoleLink)
	impairment := source.drawLongFault(scenario.ActionImpair, source.drawTarget(role, rack))
	impairment.At, impairment.For = impairment.At+source.duration/4, source.drawDuration(source.duration/10, source.duration/2)
	if source.drawImpairment(&impairment); source.drawBool(0.7) {
		impairment.Delay = source.drawDuration(40*time.Millisecond, 600*time.Millisecond)
	}
	faults := []scenario.Fault{impairment}
	for range source.drawInt(1, 2) {
		fault := source.drawAction(rack)
		offset := time.Duration(source.drawInt(-200, 500)) * time.Millisecond
		boundary := min(max(impairment.At+drawChoice(source, 0, impairment.For)+offset, time.Millisecond), source.duration-time.Millisecond)
		if fault.At, fault.For = boundary, source.duration/4; source.drawBool(0.3) {
			fault.For = min(fault.For, boundary)
			fault.At = boundary - fault.For
		}
		faults = append(faults, fault)
	}
	return faults
}

// drawWideTarget returns every node of one site, of one role or of the fabric.
func (source *generator) drawWideTarget() scenario.Target {
	return drawChoice(source,
		scenario.Target{Role: scenario.RoleAny, Site: new(source.IntN(source.topology.Sites))},
		scenario.Target{Role: scenario.RoleReflector}, scenario.Target{Role: scenario.RoleReflector},
		scenario.Target{Role: scenario.RoleSwitch}, scenario.Target{Role: scenario.RoleAny})
}
