package sim

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/internal/core/testtier"
	"bilvane.example/evpn/internal/lab/chaos"
	"bilvane.example/evpn/internal/lab/scenario"
)

const quickSeedCount = 60

func drawDefaultScenario(seed uint64) (*scenario.Scenario, error) {
	return DrawScenario(seed, chaos.Size{})
}

func checkResult(t *testing.T, result *Result) {
	t.Helper()
	if result.Err != nil {
		t.Errorf("seed %d: %v", result.Scenario.Seed, result.Err)
	} else if len(result.ListFailures()) > 0 {
		t.Errorf("seed %d:\n%s", result.Scenario.Seed, result.Report.FormatVerdict())
	}
}

func TestRandomScenariosKeepEveryPromise(t *testing.T) {
	testtier.SkipIfShort(t)
	t.Parallel()
	var moveCount, withdrawalCount, deliveredCount int
	batch := Batch{FirstSeed: 1, Count: quickSeedCount, WorkerCount: runtime.GOMAXPROCS(0), GetScenario: drawDefaultScenario}
	err := batch.Run(t.Context(), func(result *Result) error {
		if checkResult(t, result); result.Err == nil {
			moveCount += result.Report.Move.Count
			withdrawalCount += result.Report.Withdrawal.Count
			deliveredCount += result.Report.Packets.UnicastDelivered
		}
		return nil
	})
	if err != nil || min(moveCount, withdrawalCount, deliveredCount) < quickSeedCount {
		t.Errorf("error %v, with %d moves, %d withdrawals and %d deliveries checked", err, moveCount, withdrawalCount, deliveredCount)
	}
}

// Each file in testdata once violated a promise. Its first line names the defect.
func TestSavedScenariosKeepEveryPromise(t *testing.T) {
	testtier.SkipIfShort(t)
	t.Parallel()
	paths, err := filepath.Glob("testdata/*.yaml")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d scenarios: %v", len(paths), err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			source, err := scenario.LoadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			checkResult(t, Run(source, nil))
		})
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	testtier.SkipIfShort(t)
	t.Parallel()
	computeHash := func(seed uint64) string {
		source, err := drawDefaultScenario(seed)
		if err != nil {
			t.Fatal(err)
		}
		hash := sha256.New()
		if err := Run(source, hash).WriteTrace(hash); err != nil {
			t.Fatal(err)
		}
		return hex.EncodeToString(hash.Sum(nil))
	}
	var hashes []string
	for seed := range uint64(6) {
		hash := computeHash(seed)
		if replayed := computeHash(seed); replayed != hash || slices.Contains(hashes, hash) {
			t.Errorf("seed %d has hashes %s and %s; earlier seeds have %v", seed, hash, replayed, hashes)
		}
		hashes = append(hashes, hash)
	}
}

func TestShrinkKeepsOnlyWhatTheFailureNeeds(t *testing.T) {
	testtier.SkipIfShort(t)
	t.Parallel()
	source, err := drawDefaultScenario(1)
	if err != nil {
		t.Fatal(err)
	}
	// No session between sites can open at this round trip, so the startup fails without any fault.
	source.Topology.Sites, source.Topology.SiteRTT = 2, 5*time.Second
	source.Faults = source.Faults[:1]
	failed := Run(source, nil)
	if len(source.Faults) == 0 || !slices.Contains(failed.ListFailures(), RunError) {
		t.Fatalf("%d faults gave the failures %v", len(source.Faults), failed.ListFailures())
	}
	canceled, cancel := context.WithCancel(t.Context())
	if cancel(); shrinkScenario(canceled, failed) != failed {
		t.Error("shrinking continued after its context was canceled")
	}
	shrunk := shrinkScenario(t.Context(), failed)
	if shrunk.Err == nil || len(shrunk.Scenario.Faults) > 0 || shrunk.Scenario.Load.MovesPerSecond > 0 {
		t.Errorf("shrunk to %+v, with error %v", shrunk.Scenario, shrunk.Err)
	}
}

func BenchmarkSeed(b *testing.B) {
	for seed := uint64(1); b.Loop(); seed++ {
		source, err := drawDefaultScenario(seed)
		if err != nil {
			b.Fatal(err)
		}
		Run(source, nil)
	}
}
