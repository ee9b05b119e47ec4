// Mutants builds evpn with each defect of mutants.yaml, and shows that random simulation, the explorer or a test catches it.
// Run it in the module's root:
//
//	go run ./cmd/mutants [flags] [NAME...]
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"bilvane.example/evpn/internal/lab/report"
)

// firstBatchSize is the number of seeds of the first batch. Each further batch doubles the total.
const firstBatchSize = 25

var errSurvivor = errors.New("a mutant survived")

type runner struct {
	listPath                string
	firstSeed, maxSeedCount uint64
	workerCount             int
	batchTimeout            time.Duration
	memoryLimitMiB          uint64
	isUpdate                bool
	directory               string
	// originalFailures caches the results of the unchanged program, by its arguments.
	originalFailures map[string]failedSeeds
}

type failedSeeds map[report.Violation][]uint64

func main() {
	r := runner{originalFailures: map[string]failedSeeds{}}
	flag.StringVar(&r.listPath, "file", "cmd/mutants/mutants.yaml", "the list of mutants")
	flag.Uint64Var(&r.firstSeed, "seed", 1, "the first seed")
	flag.Uint64Var(&r.maxSeedCount, "count", 6400, "the most seeds per mutant")
	flag.IntVar(&r.workerCount, "jobs", runtime.GOMAXPROCS(0), "number of parallel runs")
	flag.DurationVar(&r.batchTimeout, "timeout", 20*time.Minute, "the longest time of one batch of seeds, in case a mutant never terminates")
	flag.Uint64Var(&r.memoryLimitMiB, "memory", 8192, "the most memory of one process in MiB, in case a mutant allocates without end")
	flag.BoolVar(&r.isUpdate, "update", false, "run nothing, but rewrite the list after files have moved or identifiers were renamed, and compile each mutant")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := r.runMutants(ctx, flag.Args())
	if stop(); err == nil {
		return
	}
	if fmt.Fprintln(os.Stderr, "mutants:", err); errors.Is(err, errSurvivor) {
		os.Exit(1)
	}
	os.Exit(2)
}

// runMutants runs those in names, or all if it is empty.
func (r *runner) runMutants(ctx context.Context, names []string) (err error) {
	mutants, err := loadMutants(r.listPath)
	if err != nil {
		return err
	}
	for _, name := range names {
		if !slices.ContainsFunc(mutants, func(m mutant) bool { return m.Name == name }) {
			return fmt.Errorf("%s has no mutant %q", r.listPath, name)
		}
	}
	mutants = slices.DeleteFunc(mutants, func(m mutant) bool { return len(names) > 0 && !slices.Contains(names, m.Name) })
	if r.directory, err = os.MkdirTemp("", "evpn-mutants-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(r.directory)) }()
	if r.isUpdate {
		return r.updateMutants(ctx, mutants)
	}
	if err := r.buildProgram(ctx, "original", ""); err != nil {
		return err
	}
	caughtCount := 0
	for index := range mutants {
		isCaught, err := r.runMutant(ctx, &mutants[index])
		if errors.Is(err, errOutOfMemory) {
			fmt.Printf("%-8s %-44s %v\n", "ABORTED", mutants[index].Name, err)
		} else if err != nil {
			return err
		}
		if isCaught {
			caughtCount++
		}
	}
	if fmt.Printf("%d of %d mutants were caught\n", caughtCount, len(mutants)); caughtCount < len(mutants) {
		return errSurvivor
	}
	return nil
}

func (r *runner) runMutant(ctx context.Context, m *mutant) (isCaught bool, err error) {
	overlayPath, err := m.writeOverlay(r.directory)
	if err != nil {
		return false, err
	}
	if m.Test != "" {
		return r.testMutant(ctx, m, overlayPath)
	}
	if m.Explore != "" {
		return r.exploreMutant(ctx, m, overlayPath)
	}
	if err := r.buildProgram(ctx, "mutant", overlayPath); err != nil {
		return false, fmt.Errorf("mutant %s: %w", m.Name, err)
	}
	var seedCount uint64
	mutated, originalCount := failedSeeds{}, 0
	for !isCaught && seedCount < r.maxSeedCount {
		batchSize := min(max(seedCount, firstBatchSize), r.maxSeedCount-seedCount)
		arguments := append(m.listScenarioArguments(), "--seed", strconv.FormatUint(r.firstSeed+seedCount, 10), "--count", strconv.FormatUint(batchSize, 10))
		failures, err := r.simulateBatch(ctx, "mutant", arguments)
		if err != nil {
			return false, fmt.Errorf("mutant %s: %w", m.Name, err)
		}
		for violation, seeds := range failures {
			mutated[violation] = append(mutated[violation], seeds...)
		}
		key := strings.Join(arguments, " ")
		if r.originalFailures[key] == nil {
			if r.originalFailures[key], err = r.simulateBatch(ctx, "original", arguments); err != nil {
				return false, err
			}
		}
		seedCount, originalCount = seedCount+batchSize, originalCount+len(r.originalFailures[key][m.Violation])
		isCaught = isSignificant(len(mutated[m.Violation]), originalCount)
	}
	fmt.Printf("%-8s %-44s %s in %d of %d seeds, and %d without it", map[bool]string{true: "caught", false: "SURVIVED"}[isCaught],
		m.Name, m.Violation, len(mutated[m.Violation]), seedCount, originalCount)
	for _, violation := range slices.Sorted(maps.Keys(mutated)) {
		if !isCaught && violation != m.Violation {
			fmt.Printf("; %s in %d", violation, len(mutated[violation]))
		}
	}
	fmt.Println()
	return isCaught, nil
}

// isSignificant compares counts of failed seeds. A mutant changes every later random draw of a run, so one
// failure may be a defect of the original that other seeds would show too.
func isSignificant(mutatedCount, originalCount int) bool { return mutatedCount >= 2+3*originalCount }

func (r *runner) buildProgram(ctx context.Context, name, overlayPath string) error {
	output, err := exec.CommandContext(ctx, "go", "build", "-overlay="+overlayPath, "-o", filepath.Join(r.directory, name), "./cmd/evpn").CombinedOutput()
	if err != nil {
		return fmt.Errorf("build: %w\n%s", err, output)
	}
	return nil
}

func (r *runner) simulateBatch(ctx context.Context, name string, arguments []string) (failedSeeds, error) {
	arguments = append([]string{"lab", "sim", "--json", "--jobs", strconv.Itoa(r.workerCount)}, arguments...)
	ctx, cancel := context.WithTimeout(ctx, r.batchTimeout)
	defer cancel()
	output, errorOutput, err := r.runLimited(ctx, filepath.Join(r.directory, name), arguments...)
	if ctx.Err() != nil {
		return nil, fmt.Errorf("%s %v, with -timeout %v: %w", name, arguments, r.batchTimeout, ctx.Err())
	}
	// Exit status 1 means that a seed failed.
	if exit, isExit := errors.AsType[*exec.ExitError](err); isExit && exit.ExitCode() != 1 {
		return nil, fmt.Errorf("%s %v: %w\n%s", name, arguments, err, errorOutput)
	} else if err != nil && !isExit {
		return nil, err
	}
	var summary struct {
		FailedSeeds failedSeeds `json:"failed_seeds"`
	}
	if err := json.Unmarshal(output, &summary); err != nil {
		return nil, fmt.Errorf("parse the summary of %s %v: %w", name, arguments, err)
	}
	return summary.FailedSeeds, nil
}
