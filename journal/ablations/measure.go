//go:build ignore

// Command measure runs simulator seeds, and prints one line of totals.
//
//	go run journal/ablations/measure.go SEED_COUNT [SCENARIO]
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"runtime"
	"strconv"

	"bilvane.example/evpn/internal/lab/chaos"
	"bilvane.example/evpn/internal/lab/report"
	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/sim"
)

func getScenario(seed uint64) (*scenario.Scenario, error) {
	if len(os.Args) < 3 {
		return sim.DrawScenario(seed, chaos.Size{})
	}
	source, err := scenario.LoadFile(os.Args[2])
	if err == nil {
		source.Seed = seed
	}
	return source, err
}

func main() {
	seedCount, err := strconv.ParseUint(os.Args[1], 10, 64)
	if err != nil {
		log.Fatal(err)
	}
	var failedCount, missingCount, expectedCount int
	var moves, withdrawals, gaps []float64
	seedsByViolation := map[report.Violation]int{}
	batch := sim.Batch{FirstSeed: 1, Count: seedCount, WorkerCount: runtime.GOMAXPROCS(0), GetScenario: getScenario}
	err = batch.Run(context.Background(), func(result *sim.Result) error {
		failures := result.ListFailures()
		failedCount += min(1, len(failures))
		for _, failure := range failures {
			seedsByViolation[failure]++
		}
		if r := result.Report; r != nil {
			missingCount += r.Packets.BroadcastExpected - r.Packets.BroadcastDelivered
			expectedCount += r.Packets.BroadcastExpected
			moves, withdrawals, gaps = append(moves, r.Move.Max), append(withdrawals, r.Withdrawal.Max), append(gaps, r.BroadcastGap.Max)
		}
		return nil
	})
	if err != nil {
		log.Fatal(err)
	}
	formatMaxima := func(maxima []float64) string {
		distribution := report.NewDistribution(maxima)
		return fmt.Sprintf("%.0f/%.0f", distribution.P50, distribution.Max)
	}
	fmt.Printf("failed=%d/%d %v missing_broadcasts=%d/%d move_ms=%s withdrawal_ms=%s broadcast_gap_ms=%s\n", failedCount, seedCount,
		seedsByViolation, missingCount, expectedCount, formatMaxima(moves), formatMaxima(withdrawals), formatMaxima(gaps))
}
