package operatorcmd

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/internal/cli/result"
	"bilvane.example/evpn/internal/ops/operator"
)

const (
	defaultBatchSize     = 8
	defaultSettleTimeout = time.Minute
)

// rolloutOptions holds the flags of the commands that apply an inventory.
type rolloutOptions struct {
	queryOptions
	operator.Apply
	shouldSkipUnreachable bool
}

func (options *rolloutOptions) registerPacing(command *cobra.Command) {
	command.Flags().IntVar(&options.BatchSize, "parallel", defaultBatchSize, "change at most `N` switches or rack processes of the inventory at once")
	command.Flags().DurationVar(&options.SettleTimeout, "settle-timeout", defaultSettleTimeout, "how long to wait for a new session or link of the inventory")
}

func validatePacing(batchSize int, settleTimeout time.Duration) error {
	if batchSize < 1 || settleTimeout <= 0 {
		return fmt.Errorf("--parallel (%d) and --settle-timeout (%v) must be positive", batchSize, settleTimeout)
	}
	return nil
}

// joinSkipped adds one line per skipped node to err. Those alone are a negative result.
func joinSkipped(err error, skipped []operator.Skip) error {
	joined := err
	for _, skip := range skipped {
		joined = errors.Join(joined, fmt.Errorf("skipped %s: %s", skip.Node, skip.Reason))
	}
	if err == nil && joined != nil {
		return result.NewNegative(joined)
	}
	return joined
}

// describeNothingFound prints text, and does not claim it for nodes that did not answer.
func describeNothingFound(text string, isPartial bool) func(io.Writer) error {
	if isPartial {
		text += " on the nodes that answered"
	}
	return result.FormatLine("%s.", text)
}

// catchBrokenPipe keeps a closed standard output from ending the process between a drain and its end.
// Unlike an ignored signal, a caught one is not inherited by child processes.
func catchBrokenPipe() { signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) }

func compareInventory(command *cobra.Command, nodes *operator.Fabric) error {
	rollout, err := nodes.PlanRollout(command.Context(), nodes.SurveyForQuery(command.Context()), operator.Apply{SettleTimeout: defaultSettleTimeout, IsComparison: true})
	if err != nil {
		return err
	}
	err = result.Write(command, rollout, func(output io.Writer) error {
		if len(rollout.Differences) == 0 {
			return describeNothingFound("No change", len(rollout.Skipped) > 0)(output)
		}
		var answers []nodeAnswer[[]api.ConfigChange]
		for _, difference := range rollout.Differences {
			changes := difference.Changes
			if len(changes) == 0 {
				changes = []api.ConfigChange{{Key: "(only the node's file)"}}
			}
			answers = append(answers, nodeAnswer[[]api.ConfigChange]{Node: difference.Node, Result: changes})
		}
		return writeTable(output, groupRows(answers, formatChange, true))
	})
	if err = joinSkipped(err, rollout.Skipped); err == nil && len(rollout.Differences) > 0 {
		return result.NewNegative(nil)
	}
	return err
}

func (options *rolloutOptions) applyInventory(command *cobra.Command, nodes *operator.Fabric) error {
	if err := validatePacing(options.BatchSize, options.SettleTimeout); err != nil {
		return err
	}
	rollout, err := options.planRollout(command, nodes)
	if err != nil {
		return fmt.Errorf("nothing was applied: %w", err)
	}
	if len(rollout.Skipped) > 0 && !options.shouldSkipUnreachable {
		return fmt.Errorf("%w, and nothing was applied: start or retire these nodes, or add --skip-unreachable\n%w", operator.ErrRefused, joinSkipped(nil, rollout.Skipped))
	}
	return finishRollout(command, rollout, rollout.Run(command.Context()), rollout)
}

func (options *rolloutOptions) planRollout(command *cobra.Command, nodes *operator.Fabric) (*operator.Rollout, error) {
	catchBrokenPipe()
	options.ReportStep = func(name string, phase api.InstallPhase) {
		if !result.IsJSON(command) {
			fmt.Fprintf(command.OutOrStdout(), "%s: %s\n", name, map[api.InstallPhase]string{
				api.PhaseAdd: "additions applied", api.PhaseSeal: "sealing changed", api.PhaseDropReflectors: "old reflectors dropped", api.PhaseFinish: "applied and saved",
			}[phase])
		}
	}
	return nodes.PlanRollout(command.Context(), nodes.SurveyNodes(command.Context()), options.Apply)
}

// warnOfDrains names drains that the command neither started nor ended.
func warnOfDrains(command *cobra.Command, names []string) {
	if len(names) > 0 {
		command.PrintErrf("evpn: warning: an earlier drain stays until 'evpn undrain' on %s; 'evpn show status' lists it\n", operator.JoinNames(names))
	}
}

// finishRollout prints the outcome of rollout, whose Run returned runErr. With --json it prints value.
func finishRollout(command *cobra.Command, rollout *operator.Rollout, runErr error, value any) error {
	var appliedCount int
	var restartNames []string
	for _, difference := range rollout.Differences {
		if difference.IsApplied {
			if appliedCount++; difference.NeedsRestart() {
				restartNames = append(restartNames, difference.Node)
			}
		}
	}
	warnOfDrains(command, rollout.ListDrained(command.Context()))
	if runErr != nil {
		runErr = fmt.Errorf("%w; 'evpn config apply' continues once that is fixed", runErr)
	}
	err := errors.Join(runErr, result.Write(command, value, result.FormatLine("%d of %d nodes that differed from the inventory are changed.", appliedCount, len(rollout.Differences))))
	if err == nil && len(restartNames) > 0 {
		err = result.NewNegative(fmt.Errorf("some changes take effect only after 'evpn restart' of %s; 'evpn config diff' lists them", operator.JoinNames(restartNames)))
	}
	return joinSkipped(err, rollout.Skipped)
}
