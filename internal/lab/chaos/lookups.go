package chaos

import (
	"math/rand/v2"

	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/lab/scenario"
)

// lookupStream keeps the other values of a seed those of its base distribution.
const lookupStream = 210

// lookupBases lists the distributions to which FocusFills and FocusOnDemand apply, one per seed.
var lookupBases = [...]Focus{"", FocusDense, FocusRecovery, FocusAging, FocusSplit, FocusLoss}

// getBias returns how focus changes the general distribution for seed.
func (focus Focus) getBias(seed uint64) bias {
	policy, hasLookups := map[Focus]config.Import{FocusFills: config.ImportLocal, FocusOnDemand: config.ImportOnDemand}[focus]
	if !hasLookups {
		return biases[focus]
	}
	base := biases[lookupBases[seed%uint64(len(lookupBases))]]
	adjustBase := base.adjustScenario
	base.adjustScenario = func(source *generator, drawn *scenario.Scenario) {
		if adjustBase != nil {
			adjustBase(source, drawn)
		}
		own := &generator{Rand: rand.New(rand.NewPCG(seed, lookupStream))}
		drawn.Topology.Import, drawn.Topology.LookupThreshold = policy, drawChoice(own, 1, 1, 4, 16, 64)
	}
	return base
}
