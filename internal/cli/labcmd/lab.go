// Package labcmd implements 'evpn lab'.
package labcmd

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"

	"bilvane.example/evpn/internal/cli/result"

	"github.com/spf13/cobra"

	"bilvane.example/evpn/internal/lab/chaos"
	"bilvane.example/evpn/internal/lab/control"
	"bilvane.example/evpn/internal/lab/report"
	"bilvane.example/evpn/internal/lab/runner"
	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/ops/web"
)

// NewCommand returns 'evpn lab'.
func NewCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "lab",
		Short: "Run a whole fabric on this machine, inject faults and check the promises",
		Example: `  evpn lab run                        # the built-in scenario, with a verdict per promise
  evpn lab run scenarios/bilvane.yaml --report report.json
  evpn lab up && evpn lab ping 0 && evpn lab down`,
		Args: cobra.NoArgs,
		RunE: result.ShowHelp,
	}
	command.AddCommand(newRunCommand(), newChaosCommand(), newSimCommand(), newCheckCommand(), newUpCommand(), newSuperviseCommand(),
		newDownCommand(), newFaultCommand(), newMoveCommand(), newPingCommand())
	return command
}

// loadScenario returns the scenario at the first of arguments, or the built-in one.
func loadScenario(arguments []string) (*scenario.Scenario, error) {
	if len(arguments) == 0 {
		return scenario.NewBuiltIn(), nil
	}
	return scenario.LoadFile(arguments[0])
}

// labRunFlags holds the flags of the commands that run a scenario.
type labRunFlags struct {
	reportPath, loadCommand string
	options                 runner.Options
}

func (flags *labRunFlags) register(command *cobra.Command) {
	command.Flags().StringVar(&flags.reportPath, "report", "", "write the JSON report to `FILE`, and for NAME.json also NAME.html")
	command.Flags().StringVar(&flags.options.HistoryDirectory, "history", "", "save the history and the nodes' logs in `DIR`, for 'evpn lab check'")
	command.Flags().StringVar(&flags.options.ProfileDirectory, "profile", "", "write CPU profiles of a few nodes during the load to `DIR`")
	command.Flags().BoolVar(&flags.options.KeepDirectories, "keep", false, "keep the run directory and the reflectors' stores")
}

func (flags *labRunFlags) runScenario(command *cobra.Command, source *scenario.Scenario) error {
	if err := checkWritable(flags.reportPath); err != nil {
		return fmt.Errorf("--report: %w", err)
	}
	if flags.options.Progress = command.ErrOrStderr(); flags.loadCommand != "" {
		child := exec.Command("sh", "-c", flags.loadCommand)
		// With a pipe, Wait would also wait for what the command leaves in the background.
		child.Stdout, child.Stderr = os.Stderr, os.Stderr
		flags.options.LoadCommand = child
	}
	verdict, err := runner.Run(command.Context(), source, flags.options)
	if err != nil {
		return err
	}
	return printVerdict(command, verdict, flags.reportPath)
}

// checkWritable fails before a long run instead of after it. It leaves path as it is.
func checkWritable(path string) error {
	if path == "" {
		return nil
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err == nil {
		return errors.Join(file.Close(), os.Remove(path))
	}
	if errors.Is(err, os.ErrExist) {
		if file, err = os.OpenFile(path, os.O_WRONLY, 0); err == nil {
			return file.Close()
		}
	}
	return err
}

func printVerdict(command *cobra.Command, verdict *report.Report, reportPath string) error {
	if err := result.Write(command, verdict, result.FormatLine("\n%s", strings.TrimSpace(verdict.FormatVerdict()))); err != nil {
		return err
	}
	if reportPath != "" {
		if err := verdict.WriteFile(reportPath); err != nil {
			return err
		}
		if stem, isJSONFile := strings.CutSuffix(reportPath, ".json"); isJSONFile {
			if err := web.WriteReport(stem+".html", verdict); err != nil {
				return err
			}
		}
	}
	if verdict.CountViolations() > 0 {
		return result.NewNegative(nil)
	}
	if verdict.MissingHistories > 0 {
		return fmt.Errorf("the history of %d processes is missing", verdict.MissingHistories)
	}
	return nil
}

func newRunCommand() *cobra.Command {
	var flags labRunFlags
	var hostFlags labHostFlags
	command := &cobra.Command{
		Use:   "run [SCENARIO]",
		Short: "Start a fabric, run its load and faults, check every promise, and stop",
		Long: `Start a fabric, run its load and faults, check every promise, and stop.
Without SCENARIO a small built-in one runs.

The exit code is 0 if every promise was kept, 1 after a violation, and 2 if the run failed.

With --hosts, the same command on each machine runs that machine's share of the fabric, and saves
its history in --history. 'evpn lab check' then merges the histories and gives the verdict.`,
		Example: "  evpn lab run\n  evpn lab run scenarios/partitions.yaml --report report.json\n  evpn lab run scenarios/maintenance.yaml --during 'evpn restart --all'",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			source, err := loadScenario(arguments)
			if err != nil {
				return err
			}
			if hostFlags.isSet(command) {
				return hostFlags.runHost(command, source, &flags)
			}
			return flags.runScenario(command, source)
		},
	}
	flags.register(command)
	hostFlags.register(command)
	command.Flags().StringVar(&flags.loadCommand, "during", "", "run the shell `COMMAND` on this lab during the load, such as 'evpn restart --all'")
	command.MarkFlagsMutuallyExclusive("during", "hosts")
	return command
}

func newChaosCommand() *cobra.Command {
	var flags labRunFlags
	var seed uint64
	var size chaos.Size
	var scenarioPath string
	command := &cobra.Command{
		Use:   "chaos [SCENARIO] --seed N",
		Short: "Run a random scenario of overlapping faults",
		Long: `Draw a fabric, a load and overlapping faults from a seed, save them as a scenario, and run it
as 'evpn lab run' does. Equal flags give equal scenarios.

With a SCENARIO, keep its topology and rates, and draw only the faults.`,
		Example: "  evpn lab chaos --seed 7 --switches 48 --duration 1m\n  evpn lab chaos scenarios/bilvane.yaml --seed 7",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) > 0 && command.Flags().Changed("switches") {
				return fmt.Errorf("--switches conflicts with the topology of %s", arguments[0])
			}
			if !command.Flags().Changed("duration") {
				size.Duration = size.Focus.DrawDuration(seed, size.Duration)
			}
			source, err := drawScenario(arguments, seed, size)
			if err != nil {
				return err
			}
			path := cmp.Or(scenarioPath, fmt.Sprintf("chaos-%d.yaml", seed))
			if err := source.WriteFile(path); err != nil {
				return fmt.Errorf("--save: %w", err)
			}
			fmt.Fprintf(command.ErrOrStderr(), "Saved the scenario. To repeat it: evpn lab run %s\n", path)
			return flags.runScenario(command, source)
		},
	}
	flags.register(command)
	command.Flags().Uint64Var(&seed, "seed", 1, "draw the scenario from seed `N`")
	command.Flags().IntVar(&size.Switches, "switches", 16, "number of switches; the other sizes follow from it")
	command.Flags().DurationVar(&size.Duration, "duration", 30*time.Second, "duration of the load; --focus dense draws its own unless this is given")
	command.Flags().Var(&size.Focus, "focus", focusUsage)
	command.Flags().BoolVar(&size.HasRouting, "routing", false, routingUsage)
	command.Flags().BoolVar(&size.HasIPReuse, "ip-reuse", false, ipReuseUsage)
	command.Flags().StringVar(&scenarioPath, "save", "", "write the scenario to `FILE` (default chaos-N.yaml)")
	return command
}

// drawScenario draws only the faults if arguments names a scenario file.
func drawScenario(arguments []string, seed uint64, size chaos.Size) (*scenario.Scenario, error) {
	if len(arguments) == 0 {
		return chaos.Draw(seed, size)
	}
	base, err := scenario.LoadFile(arguments[0])
	if err != nil {
		return nil, err
	}
	return chaos.DrawFaults(seed, *base, size)
}

func newCheckCommand() *cobra.Command {
	var reportPath, faultsPath string
	var hostFlags labHostFlags
	command := &cobra.Command{
		Use:   "check DIR...",
		Short: "Check a history that 'evpn lab run --history DIR' recorded",
		Long: `Check a history that 'evpn lab run --history DIR' recorded.
For a run with --hosts, merge the histories of all hosts, which may be anywhere below the DIRs.
With --hosts, the same command on each machine checks that machine's history in DIR instead, and the first
host gives the verdict.

The exit code is 0 if every promise was kept, 1 after a violation, and 2 if a history is missing.`,
		Example: "  evpn lab run --history history && evpn lab check history",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if hostFlags.isSet(command) {
				return hostFlags.checkHost(command, arguments, faultsPath, reportPath)
			}
			verdict, err := runner.CheckHistory(arguments, faultsPath)
			if err != nil {
				return err
			}
			return printVerdict(command, verdict, reportPath)
		},
	}
	hostFlags.registerIdentity(command, "check together with the other machines in `FILE`")
	command.Flags().StringVar(&faultsPath, "faults", "", "read the faults that were injected into whole machines from `FILE`")
	command.Flags().StringVar(&reportPath, "report", "", "write the JSON report to `FILE`, and for NAME.json also NAME.html")
	return command
}

func newUpCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "up [SCENARIO]",
		Short: "Start a fabric without load or faults, and return once it has converged",
		Long: `Start a fabric without load or faults, and return once it has converged.
Without SCENARIO a small built-in one starts. It runs until 'evpn lab down'.

To run several labs, give each its own path in the environment variable ` + control.CurrentLabVariable + `.`,
		Example: "  evpn lab up\n  evpn lab up scenarios/partitions.yaml",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			source, err := loadScenario(arguments)
			if err != nil {
				return err
			}
			if err := runner.StartSupervisor(command.Context(), source, []string{"lab", "supervise"}, command.ErrOrStderr()); err != nil {
				return err
			}
			directory, err := control.OpenCurrent()
			if err != nil {
				return err
			}
			return result.Write(command, map[string]string{"directory": directory.Path}, result.FormatLine(`The lab is up. Its configurations, logs and admin sockets are in %s. Try:
  evpn show status
  evpn lab ping 0
  evpn lab fault link_down --rack 0 --df --for 5s
  evpn lab down`, directory.Path))
		},
	}
}

func newSuperviseCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "supervise",
		Short:  "The process that 'evpn lab up' leaves running",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runner.SuperviseDetached(command.Context(), command.InOrStdin(), runner.Options{})
		},
	}
}

func newDownCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "down",
		Short:   "Stop every process of the running lab",
		Example: "  evpn lab down",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			directory, err := control.OpenCurrent()
			if errors.Is(err, control.ErrNotRunning) {
				return result.Write(command, map[string]bool{"stopped": false}, result.FormatLine("No lab is running."))
			}
			if err != nil {
				return err
			}
			if err := directory.Stop(command.Context()); err != nil {
				return err
			}
			return result.Write(command, map[string]bool{"stopped": true}, result.FormatLine("The lab is down."))
		},
	}
}
