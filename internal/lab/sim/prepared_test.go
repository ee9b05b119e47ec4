package sim

import (
	"flag"
	"runtime"
	"testing"

	"bilvane.example/evpn/internal/core/testtier"
	"bilvane.example/evpn/internal/lab/scenario"
)

var preparedSeedCount = flag.Uint64("prepared-seed-count", 30, "number of seeds of TestPreparedMovesLoseNothing")

// drawPreparedScenario has so few racks and switches that senders and ingresses often belong to a move's two racks.
func drawPreparedScenario(seed uint64) (*scenario.Scenario, error) {
	drawn, err := drawDefaultScenario(seed)
	if err == nil {
		drawn.Faults, drawn.Topology.UnmanagedVMs = nil, 0
		drawn.Load.PreparedMoves, drawn.Load.UnicastPPS = 1, 5000
	}
	return drawn, err
}

func TestPreparedMovesLoseNothing(t *testing.T) {
	testtier.SkipIfShort(t)
	t.Parallel()
	moveCount, packetCount := 0, 0
	batch := Batch{FirstSeed: 1, Count: *preparedSeedCount, WorkerCount: runtime.GOMAXPROCS(0), GetScenario: drawPreparedScenario}
	err := batch.Run(t.Context(), func(result *Result) error {
		// A network that loses datagrams loses those of a prepared move too.
		if checkResult(t, result); result.Report == nil || result.Report.PreparedMoves == nil || newJitter(result.Scenario.Seed).lossPeriod > 0 {
			return nil
		}
		moves := result.Report.PreparedMoves
		if moveCount, packetCount = moveCount+moves.Count, packetCount+moves.Packets; moves.Lost > 0 {
			t.Errorf("seed %d: %+v", result.Scenario.Seed, *moves)
		}
		return nil
	})
	if t.Logf("%d prepared moves, %d packets", moveCount, packetCount); err != nil || uint64(moveCount) < *preparedSeedCount || packetCount < moveCount {
		t.Errorf("error %v, or too few prepared moves", err)
	}
}
