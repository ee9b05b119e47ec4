// Package chaos draws random scenarios: a fabric, a load and overlapping faults.
package chaos

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/lab/scenario"
)

const (
	// MinSwitches and MinDuration are the lower limits of a Size.
	MinSwitches = 4
	MinDuration = time.Second

	// The reference fabric. A smaller one has proportionally less of everything.
	referenceSwitches     = 1500
	referenceSites        = 12
	referenceVMsPerSwitch = 1200
	// maxImportedEntries bounds the sum of all tables under import: all.
	maxImportedEntries = 200_000_000
	// chaosStream separates this package's random numbers from those of the topology and the plan.
	chaosStream       = 200
	durationStream    = 201
	timerStream       = 202
	preparationStream = 203
	routingStream     = 250
	ipReuseRate       = 8
)

// Size fixes the two dimensions that decide the cost of a run, and the distribution of the rest.
type Size struct {
	Switches int
	// Duration is the length of the load.
	Duration time.Duration
	Focus    Focus
	// HasRouting adds networks and routed traffic to the scenario that the seed has without it.
	HasRouting bool
	// HasIPReuse adds VMs that pass IPs to each other.
	HasIPReuse bool
}

// Draw returns a valid scenario. Equal arguments give equal scenarios.
func Draw(seed uint64, size Size) (*scenario.Scenario, error) {
	if size.Switches < MinSwitches || size.Duration < MinDuration {
		return nil, fmt.Errorf("%d switches for %v is too small: expected at least %d switches and %v",
			size.Switches, size.Duration, MinSwitches, MinDuration)
	}
	drawn := &scenario.Scenario{Seed: seed}
	source := newGenerator(drawn, size)
	drawn.Topology = source.drawTopology(size.Switches)
	drawn.Load = source.drawLoad()
	drawn.Load.PreparedMoves = [...]float64{0, 0.5, 1}[rand.New(rand.NewPCG(seed, preparationStream)).IntN(3)]
	if source.adjustScenario != nil {
		source.adjustScenario(source, drawn)
	}
	if size.HasRouting {
		addRouting(drawn)
	}
	return source.completeScenario(drawn)
}

// DrawFaults returns the topology and the rates of base with random faults. It ignores size.Switches.
func DrawFaults(seed uint64, base scenario.Scenario, size Size) (*scenario.Scenario, error) {
	if size.Duration < MinDuration {
		return nil, fmt.Errorf("duration %v is too short: expected at least %v", size.Duration, MinDuration)
	}
	base.Seed, base.Load.Duration = seed, size.Duration
	if size.HasRouting && base.Topology.SegmentsPerNetwork == nil {
		addRouting(&base)
	}
	return newGenerator(&base, size).completeScenario(&base)
}

func addRouting(drawn *scenario.Scenario) {
	source := &generator{Rand: rand.New(rand.NewPCG(drawn.Seed, routingStream))}
	drawn.Topology.SegmentsPerNetwork = drawChoice(source, []int{1, 8}, []int{1, 8}, []int{2, 2}, []int{8, 8})
	drawn.Load.RoutedUnicast = drawChoice(source, 0.5, 0.5, 1)
	drawn.Load.CrossNetworkPPS = drawChoice(source, 5.0, 20)
}

func newGenerator(drawn *scenario.Scenario, size Size) *generator {
	return &generator{Rand: rand.New(rand.NewPCG(drawn.Seed, chaosStream)), topology: &drawn.Topology, duration: size.Duration, hasIPReuse: size.HasIPReuse, bias: size.Focus.getBias(drawn.Seed)}
}

func (source *generator) completeScenario(drawn *scenario.Scenario) (*scenario.Scenario, error) {
	if source.hasIPReuse {
		drawn.Load.IPReusesPerSecond = ipReuseRate
	}
	drawn.Faults = source.drawFaults()
	drawn.ApplyDefaults()
	if err := drawn.Validate(); err != nil {
		return nil, err
	}
	return drawn, nil
}

type generator struct {
	*rand.Rand
	bias
	topology   *scenario.Topology
	duration   time.Duration
	hasIPReuse bool
}

func drawChoice[Value any](source *generator, values ...Value) Value {
	return values[source.IntN(len(values))]
}

func (source *generator) drawBool(probability float64) bool { return source.Float64() < probability }

// drawInt includes both limits.
func (source *generator) drawInt(minimum, maximum int) int {
	return minimum + source.IntN(maximum-minimum+1)
}

// drawDuration is log-uniform, in whole milliseconds.
func (source *generator) drawDuration(minimum, maximum time.Duration) time.Duration {
	factor := math.Pow(float64(maximum)/float64(minimum), source.Float64())
	return time.Duration(float64(minimum) * factor).Round(time.Millisecond)
}

// drawScale is log-uniform.
func (source *generator) drawScale(minimum, maximum int) int {
	return int(float64(minimum) * math.Pow(float64(maximum)/float64(minimum), source.Float64()))
}

// drawShortTimeout returns an address timeout that grows with vmCount, because aging probes each
// address a few times per timeout.
func (source *generator) drawShortTimeout(vmCount int) time.Duration {
	return source.drawDuration(time.Second, 5*time.Second) * time.Duration(1+vmCount/20_000)
}

func (source *generator) drawTopology(switchCount int) scenario.Topology {
	maxSites := min(switchCount/2, 3+switchCount/16, referenceSites)
	size := scenario.Topology{
		Sites:             source.drawInt(max(1, maxSites/3), maxSites),
		ReflectorsPerSite: drawChoice(source, 1, 2, 2, 2, 2, 3),
		Switches:          switchCount,
		Racks:             source.drawInt(switchCount*3/4, 2*switchCount),
		LinksPerRack:      drawChoice(source, []int{2, 4}, []int{2, 4}, []int{1, 4}, []int{2, 2}, []int{1, 2}),
		VMs:               switchCount * min(source.drawInt(2*switchCount, 4*switchCount), referenceVMsPerSwitch),
		SegmentSizeZipf:   drawChoice(source, 0, 0.8, 0.8, 1),
		SiteAffinity:      drawChoice(source, 0, 0.5, 0.8, 1),
		UnmanagedVMs:      drawChoice(source, 0, 0.5, 0.5, 0.5, 1),
		SiteRTT:           time.Duration(drawChoice(source, 0, 2, 20, 20, 40, 80)) * time.Millisecond,
	}
	size.Segments = max(1, min(source.drawInt(switchCount/2, 6*switchCount), size.VMs/4))
	if size.VMs*switchCount > maxImportedEntries {
		// Most switches import the largest tenant segments, so only the reference shape fits in memory.
		size.Sites, size.ReflectorsPerSite, size.Racks, size.Segments = maxSites, 2, 2*switchCount, 6*switchCount
		size.SegmentSizeZipf, size.SiteAffinity = min(size.SegmentSizeZipf, 0.8), max(size.SiteAffinity, 0.8)
	} else if source.drawBool(0.25) {
		size.Import = config.ImportAll
	}
	if source.drawBool(0.4) {
		size.LargeRacks = scenario.LargeRacks{Count: min(3, 1+switchCount/100), VMs: min(size.VMs/4, 20_000)}
	}
	if source.drawBool(0.35) {
		size.AddressTimeout = source.drawShortTimeout(size.VMs)
	}
	if source.drawBool(0.35) {
		size.TombstoneRetention = source.drawDuration(time.Second, 5*time.Second)
	}
	if source.drawBool(0.35) {
		size.SegmentHoldDown = source.drawDuration(10*time.Millisecond, 3*time.Second)
	}
	return size
}

func (source *generator) drawLoad() scenario.Load {
	// The square root gives a small fabric enough events to race with its faults.
	scale := math.Sqrt(float64(source.topology.Switches) / referenceSwitches)
	drawRate := func(reference float64) float64 { return math.Ceil(reference * scale * drawChoice(source, 0.25, 1, 1)) }
	return scenario.Load{
		Duration:       source.duration,
		MovesPerSecond: drawRate(400),
		MoveZipf:       drawChoice(source, 0, 0.8, 0.8, 1.2),
		CrossSiteMoves: drawChoice(source, 0, 0.1, 0.5),
		RacingMoves:    drawChoice(source, 0, 0.05, 0.3),
		ChurnPerSecond: drawRate(50),
		UnicastPPS:     drawRate(5000 * scale),
		BroadcastPPS:   drawChoice(source, 5.0, 20),
	}
}
