package bugs

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/sim"
)

const (
	openDirectory  = "journal/open"
	largeDirectory = "internal/lab/sim/testdata/large"
	// openStreamCount is high enough that a shift of timing hides no failure of one run in five.
	openStreamCount sim.TimingStream = 30
)

// listScenarios returns paths that are relative to repositoryRoot.
func listScenarios(t *testing.T) (paths []string) {
	t.Helper()
	for _, directory := range []string{largeDirectory, openDirectory} {
		matches, err := filepath.Glob(filepath.Join(repositoryRoot, directory, "*.yaml"))
		if err != nil || len(matches) == 0 {
			t.Fatalf("%s has %d scenarios: %v", directory, len(matches), err)
		}
		for _, match := range matches {
			paths = append(paths, filepath.Join(directory, filepath.Base(match)))
		}
	}
	return paths
}

func TestScenarios(t *testing.T) {
	requireEnabled(t)
	failures := readExpectedFailures(t)
	for _, path := range listScenarios(t) {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".yaml"), func(t *testing.T) {
			t.Parallel()
			streamCount := openStreamCount
			if filepath.Dir(path) == largeDirectory {
				streamCount = 1
			}
			var failedRuns []string
			failedStreamCount := 0
			for stream := range streamCount {
				source, err := scenario.LoadFile(filepath.Join(repositoryRoot, path))
				if err != nil {
					t.Fatal(err)
				}
				result := sim.RunWithTiming(source, stream, nil)
				if result.Err != nil {
					t.Fatalf("timing stream %d: %v", stream, result.Err)
				}
				violations := result.ListFailures()
				failedStreamCount += min(len(violations), 1)
				for _, violation := range violations {
					count, maxCount := result.Report.Violations[violation], failures[path].maxCounts[violation]
					failedRuns = append(failedRuns, fmt.Sprintf("%d: %s=%d", stream, violation, count))
					if count > maxCount {
						t.Errorf("timing stream %d has %s=%d, expected at most %d", stream, violation, count, maxCount)
					}
				}
			}
			if failure, isListed := failures[path]; isListed && failedStreamCount > failure.maxFailedStreams {
				t.Errorf("%d timing streams fail, expected at most %d", failedStreamCount, failure.maxFailedStreams)
			}
			checkOutcome(t, failures, path, len(failedRuns) > 0, "timing streams "+strings.Join(failedRuns, ", "))
		})
	}
}
