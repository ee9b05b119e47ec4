package chaos

import (
	"math"
	"math/rand/v2"

	"bilvane.example/evpn/internal/lab/scenario"
)

// timerDecades is how many powers of ten a drawn timer or bound may be from its default.
const timerDecades = 3

// adjustForTimers has its own random stream, so a seed has the same faults as in the general distribution.
func (*generator) adjustForTimers(drawn *scenario.Scenario) {
	source := &generator{Rand: rand.New(rand.NewPCG(drawn.Seed, timerStream))}
	// With every value far from its default, little happens at all. So most seeds keep some defaults, or stay closer.
	share, decades := drawChoice(source, 0.15, 0.5, 1), drawChoice(source, 1.0, 2, timerDecades, timerDecades)
	for len(drawn.Timers) == 0 {
		for _, name := range scenario.ListTimerNames() {
			if source.drawBool(share) {
				factor := math.Pow(10, decades*(2*source.Float64()-1))
				drawn.Timers = append(drawn.Timers, scenario.Timer{Name: name, Factor: math.Round(factor*1e5) / 1e5})
			}
		}
	}
}
