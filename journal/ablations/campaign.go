//go:build ignore

// Command campaign runs groups of simulator seeds, and prints one line per group. A group is a focus ("default" for
// none), or a glob of scenario files, each of which runs under COUNT seeds.
//
//	go run journal/ablations/campaign.go FIRST_SEED GROUP:COUNT...
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"

	"bilvane.example/evpn/internal/lab/chaos"
	"bilvane.example/evpn/internal/lab/report"
	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/sim"
)

func makeBatch(firstSeed uint64, group string, count uint64) (sim.Batch, func(seed uint64) string) {
	batch := sim.Batch{FirstSeed: firstSeed, Count: count, WorkerCount: runtime.GOMAXPROCS(0)}
	files, _ := filepath.Glob(group + ".yaml")
	if len(files) == 0 {
		size := chaos.Size{Focus: chaos.Focus(strings.TrimPrefix(group, "default"))}
		batch.GetScenario = func(seed uint64) (*scenario.Scenario, error) { return sim.DrawScenario(seed, size) }
		return batch, func(seed uint64) string { return fmt.Sprint(seed) }
	}
	getFile := func(seed uint64) string { return files[(seed-firstSeed)/count] }
	batch.Count *= uint64(len(files))
	batch.GetScenario = func(seed uint64) (*scenario.Scenario, error) {
		source, err := scenario.LoadFile(getFile(seed))
		if err == nil {
			source.Seed = seed
		}
		return source, err
	}
	return batch, func(seed uint64) string { return fmt.Sprint(filepath.Base(getFile(seed)), "@", seed) }
}

func runGroup(firstSeed uint64, group string, count uint64) error {
	batch, getName := makeBatch(firstSeed, group, count)
	var failedCount int
	var moveSum, outageSum, gapSum float64
	seeds := map[report.Violation][]string{}
	err := batch.Run(context.Background(), func(result *sim.Result) error {
		failures := result.ListFailures()
		failedCount += min(1, len(failures))
		for _, failure := range failures {
			seeds[failure] = append(seeds[failure], getName(result.Scenario.Seed))
		}
		if r := result.Report; r != nil {
			moveSum, outageSum, gapSum = moveSum+r.Move.Max, outageSum+r.Outage.Max, gapSum+r.BroadcastGap.Max
		}
		return nil
	})
	total := float64(batch.Count)
	fmt.Printf("%s failed=%d/%d mean of maxima: move=%.1f outage=%.1f broadcast_gap=%.1f", filepath.Base(group), failedCount, batch.Count, moveSum/total, outageSum/total, gapSum/total)
	for violation, names := range seeds {
		fmt.Printf(" %s=%d%v", violation, len(names), names[:min(len(names), 4)])
	}
	fmt.Println()
	return err
}

func main() {
	firstSeed, err := strconv.ParseUint(os.Args[1], 10, 64)
	for _, argument := range os.Args[2:] {
		group, countText, _ := strings.Cut(argument, ":")
		var count uint64
		if err == nil {
			count, err = strconv.ParseUint(countText, 10, 64)
		}
		if err == nil {
			err = runGroup(firstSeed, group, count)
		}
	}
	if err != nil {
		log.Fatal(err)
	}
}
