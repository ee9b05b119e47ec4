package plan

import (
	"math/rand/v2"
	"time"

	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/topology"
)

const (
	settleTime        = 5 * time.Second
	restartSettleTime = 10 * time.Second
)

// Each part has its own random stream, so a change of one rate leaves the other parts as they are.
const (
	faultStream = iota + 100
	probeStream
	eventStream
	trafficStream
	packetStream
)

func newRandom(source *scenario.Scenario, stream uint64) *rand.Rand {
	return rand.New(rand.NewPCG(source.Seed, stream))
}

// Build derives the plan of layout's scenario. It does not depend on layout's base port.
func Build(layout *topology.Topology) *Plan {
	source := layout.Scenario
	plan := &Plan{Topology: layout, LoadEnd: source.Load.Duration}
	plan.traffic.sources = newZipfSampler(newRandom(source, trafficStream), len(layout.VMs), trafficZipf)
	return plan
}
