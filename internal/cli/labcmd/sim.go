package labcmd

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"time"

	"bilvane.example/evpn/internal/cli/result"

	"github.com/spf13/cobra"

	"bilvane.example/evpn/internal/lab/chaos"
	"bilvane.example/evpn/internal/lab/report"
	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/sim"
)

const (
	// simGCPercent trades memory for CPU: the live heap of a batch is a few megabytes per worker.
	simGCPercent = 800
	// maxDetailedFailures is the number of failing seeds of a batch that get their timelines printed.
	maxDetailedFailures = 3
	ipReuseUsage        = "add VMs that pass IPs to each other to each random scenario"
	routingUsage        = "add networks and routed traffic to each random scenario"
	focusUsage          = "draw random scenarios from the distribution `NAME`: aging, dense, fills, large, on_demand, recovery, regions, extreme, loss, paths, split, or (simulator only) saturation or timers"
)

type simFlags struct {
	batch                 sim.Batch
	size                  chaos.Size
	outputDirectory       string
	showsLogs, showsTrace bool
}

func newSimCommand() *cobra.Command {
	var flags simFlags
	command := &cobra.Command{
		Use:   "sim [SCENARIO]",
		Short: "Run scenarios in the deterministic simulator",
		Long: `Run the nodes' state machines in simulated time, and check every promise. Each seed draws a
random scenario, or replaces the seed of SCENARIO. A seed always gives the same run.

The exit code is 0 if every seed passed, and 1 otherwise.`,
		Example: `  evpn lab sim --count 10000
  evpn lab sim --seed 42 --shrink --save failures
  evpn lab sim failures/seed-42.yaml --logs --trace`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := flags.prepareBatch(command, arguments); err != nil {
				return err
			}
			debug.SetGCPercent(simGCPercent)
			return flags.runBatch(command)
		},
	}
	set := command.Flags()
	set.Uint64Var(&flags.batch.FirstSeed, "seed", 1, "start at seed `N`; with SCENARIO the default is its own seed")
	set.Uint64Var(&flags.batch.Count, "count", 1, "run `K` consecutive seeds")
	set.IntVar(&flags.batch.WorkerCount, "jobs", runtime.GOMAXPROCS(0), "number of parallel runs")
	set.IntVar(&flags.size.Switches, "switches", 0, "number of switches of a random scenario (default 4 to 8)")
	set.DurationVar(&flags.size.Duration, "duration", 0, "duration of a random scenario's load (default 3s to 6s, or 6s to 40s with --focus dense)")
	set.Var(&flags.size.Focus, "focus", focusUsage)
	set.BoolVar(&flags.size.HasRouting, "routing", false, routingUsage)
	set.BoolVar(&flags.size.HasIPReuse, "ip-reuse", false, ipReuseUsage)
	set.StringVar(&flags.outputDirectory, "save", "", "write each failing scenario, or that of a single seed, to `DIR`/seed-N.yaml")
	set.BoolVar(&flags.batch.ShouldShrink, "shrink", false, "drop faults and load from each failing scenario while it still fails")
	set.BoolVar(&flags.showsLogs, "logs", false, "print the nodes' logs of a single seed")
	set.BoolVar(&flags.showsTrace, "trace", false, "print the history of a single seed")
	return command
}

func (flags *simFlags) prepareBatch(command *cobra.Command, arguments []string) error {
	switch {
	case flags.batch.Count == 0 || flags.batch.WorkerCount < 1:
		return fmt.Errorf("--count (%d) and --jobs (%d) must be positive", flags.batch.Count, flags.batch.WorkerCount)
	case flags.batch.Count > 1 && (flags.showsLogs || flags.showsTrace):
		return errors.New("--logs and --trace need a single seed: omit --count")
	case len(arguments) > 0 && flags.size != chaos.Size{}:
		return errors.New("--routing, --ip-reuse, --switches, --duration and --focus apply only to random scenarios: omit SCENARIO")
	}
	flags.batch.GetScenario = func(seed uint64) (*scenario.Scenario, error) { return sim.DrawScenario(seed, flags.size) }
	if len(arguments) > 0 {
		source, err := scenario.LoadFile(arguments[0])
		if err != nil {
			return err
		}
		if !command.Flags().Changed("seed") {
			flags.batch.FirstSeed = source.Seed
		}
		flags.batch.GetScenario = func(seed uint64) (*scenario.Scenario, error) {
			reseeded := *source
			reseeded.Seed = seed
			return &reseeded, nil
		}
	}
	if flags.outputDirectory == "" {
		return nil
	}
	return os.MkdirAll(flags.outputDirectory, 0o750)
}

func (flags *simFlags) runBatch(command *cobra.Command) error {
	output, startedAt := command.OutOrStdout(), time.Now()
	if result.IsJSON(command) {
		output = command.ErrOrStderr()
	}
	summary := simSummary{FailedSeeds: map[report.Violation][]uint64{}, WrongAnswerSeeds: []uint64{}, MissedDeadlineSeeds: []uint64{}}
	err := flags.batch.Run(command.Context(), func(run *sim.Result) error {
		summary.addResult(run)
		if failures := run.ListFailures(); len(failures) > 0 {
			fmt.Fprintf(output, "seed %d failed: %v\n", run.Scenario.Seed, failures)
		} else if flags.batch.Count > 1 {
			return nil
		}
		if summary.FailedCount <= maxDetailedFailures {
			if err := flags.printDetails(output, run); err != nil {
				return err
			}
		}
		if flags.outputDirectory == "" {
			return nil
		}
		return run.Scenario.WriteFile(filepath.Join(flags.outputDirectory, fmt.Sprintf("seed-%d.yaml", run.Scenario.Seed)))
	})
	summary.sortSeeds()
	summary.writeText(output, time.Since(startedAt))
	if err = errors.Join(err, result.Write(command, summary, result.WriteNothing)); err == nil && summary.FailedCount > 0 {
		return result.NewNegative(nil)
	}
	return err
}

func (flags *simFlags) printDetails(output io.Writer, run *sim.Result) error {
	if flags.showsLogs {
		run = sim.Run(run.Scenario, output)
	}
	if flags.showsTrace {
		if err := run.WriteTrace(output); err != nil {
			return err
		}
	}
	if run.Err != nil {
		fmt.Fprintf(output, "%v\n\n", run.Err)
	} else {
		fmt.Fprintln(output, run.Report.FormatVerdict())
	}
	return nil
}
