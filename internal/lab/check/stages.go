package check

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/report"
)

// This file splits the latency of a move into stages. Nothing is a violation.

// moveStageNames lists the stages in order. Each ends when its node has the move.
var moveStageNames = [...]string{"origin_switch", "first_reflector", "last_reflector", "last_switch"}

// moveStages holds the samples of each stage, in milliseconds.
type moveStages [len(moveStageNames)][]float64

// timeReflectorMoves records when the checked reflector first points to each location of the checked VM, if the move can reach it.
// A reflector that recovers relays changes, so its log counts although it does not serve. This replaces c.entries.
func (c *routerCheck) timeReflectorMoves() {
	if len(c.vm.locationEpochs) == 1 {
		return
	}
	c.entries = c.router.listLoggedEntries(c.vmIndex, c.vm)
	for index := 1; index < len(c.vm.locationEpochs); index++ {
		move := &c.vm.locationEpochs[index]
		if move.rack == fabric.NoRack || c.vm.locationEpochs[index-1].rack == fabric.NoRack {
			continue
		}
		at := c.findArrival(index, findEntry(c.entries, move.start))
		if state := c.sampling.move.getNetwork(at); state.hasFlags(c.router, flagUnsynchronized) || state.isReachable(c.router, &c.racks[move.rack]) {
			c.moveOutcomes[move.event].merge(outcome{firstReflectorAt: at, lastReflectorAt: at})
		}
	}
}

// add splits the move of v with the given result. A stage ends no earlier than the previous one and no later than the move, so they add up to it.
func (stages *moveStages) add(v *vm, move *locationEpoch, result *outcome) {
	advertisedAt := fabric.Never
	for _, sent := range v.advertisements {
		if sent.Rack == move.rack && sent.Flag == 0 && sent.Time >= move.start {
			advertisedAt = min(advertisedAt, sent.Time)
		}
	}
	start := move.start
	for index, end := range [...]fabric.Instant{min(advertisedAt, result.firstReflectorAt), result.firstReflectorAt, result.lastReflectorAt, result.lastAt} {
		end = min(max(end, start), result.lastAt)
		stages[index], start = append(stages[index], convertToMilliseconds(end.Sub(start))), end
	}
}

func (stages *moveStages) summarizeSamples() (figures []report.Stage) {
	for index, samples := range stages {
		if len(samples) > 0 {
			figures = append(figures, report.Stage{Name: moveStageNames[index], Distribution: report.NewDistribution(samples)})
		}
	}
	return figures
}
