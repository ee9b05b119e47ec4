package operatorcmd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/internal/cli/result"

	"github.com/spf13/cobra"

	"bilvane.example/evpn/internal/lab/control"
	"bilvane.example/evpn/internal/ops/operator"
)

const (
	defaultQueryTimeout = 3 * time.Second
	// stragglerTimeout keeps a command within 1 s while a node is paused.
	stragglerTimeout = 600 * time.Millisecond
)

// queryOptions holds the flags that select nodes.
type queryOptions struct {
	inventoryOptions
	socketPaths []string
	nodeNames   []string
	timeout     time.Duration
}

// nodeAnswer is one element of the JSON output of 'evpn show'.
type nodeAnswer[Result any] = operator.Answer[Result]

func (options *queryOptions) register(command *cobra.Command) {
	flags := command.PersistentFlags()
	flags.StringSliceVar(&options.socketPaths, "admin", nil, "`paths` of the nodes' admin sockets, or of directories that hold them, instead of the running lab; may be repeated")
	options.registerInventory(command)
	flags.DurationVar(&options.timeout, "timeout", defaultQueryTimeout, "how long to wait for each node; without this flag, 600ms for one that is unreachable or slower than most")
}

// openFabric returns the nodes of --inventory or --admin, or else those of the running lab.
func (options *queryOptions) openFabric(command *cobra.Command) (*operator.Fabric, error) {
	if options.timeout <= 0 {
		return nil, fmt.Errorf("--timeout must be positive, got %v", options.timeout)
	}
	timeouts := operator.Timeouts{Timeout: options.timeout}
	if !command.Flags().Changed("timeout") {
		timeouts.StragglerTimeout = stragglerTimeout
	}
	if command.Flags().Changed("inventory") {
		return options.openNamedNodes(timeouts)
	}
	if len(options.socketPaths) > 0 {
		return operator.OpenSockets(command.Context(), options.socketPaths, timeouts)
	}
	opened, err := operator.OpenLab(timeouts)
	if errors.Is(err, control.ErrNotRunning) {
		err = fmt.Errorf("%w, or name the nodes with --inventory or --admin", err)
	}
	return opened, err
}

// openNamedNodes reads only the reflectors and switches of a large inventory, if --node names no other node.
func (options *queryOptions) openNamedNodes(timeouts operator.Timeouts) (*operator.Fabric, error) {
	nodes, err := options.openInventory(timeouts)
	if err == nil && nodes.Inventory.IsPartial() {
		if _, findErr := options.selectTargets(nodes); findErr != nil {
			options.isPartial = false
			return options.openInventory(timeouts)
		}
	}
	return nodes, err
}

// fabricAction is the body of a command that works on a fabric.
type fabricAction func(command *cobra.Command, nodes *operator.Fabric, arguments []string) error

// withFabric completes command with action. A lookup that matches nothing and a refused change exit with result.ExitNegative.
func (options *queryOptions) withFabric(command *cobra.Command, action fabricAction) *cobra.Command {
	if command.ValidArgsFunction == nil {
		command.ValidArgsFunction = cobra.NoFileCompletions
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		nodes, err := options.openFabric(command)
		if err == nil {
			err = action(command, nodes, arguments)
		}
		if errors.Is(err, operator.ErrNotFound) || errors.Is(err, operator.ErrRefused) {
			return result.NewNegative(err)
		}
		return err
	}
	return command
}

// withRouters is withFabric for an action that needs no rack process but those of --node and of Fabric.FindRackProcesses.
func (options *queryOptions) withRouters(command *cobra.Command, action fabricAction) *cobra.Command {
	command.PreRun = func(*cobra.Command, []string) { options.isPartial = true }
	return options.withFabric(command, action)
}

// completeNodes completes the names of the nodes that have one of roles.
func (options *queryOptions) completeNodes(roles ...api.Role) cobra.CompletionFunc {
	return func(command *cobra.Command, _ []string, _ string) (names []string, _ cobra.ShellCompDirective) {
		if nodes, err := options.openFabric(command); err == nil {
			for _, member := range nodes.ListNodes(roles...) {
				names = append(names, member.Name)
			}
		}
		return names, cobra.ShellCompDirectiveNoFileComp
	}
}

// selectTargets returns the nodes that --node names, or else those that have one of defaultRoles.
// A socket that did not answer, or the only one, is always included, so that its error is reported.
func (options *queryOptions) selectTargets(nodes *operator.Fabric, defaultRoles ...api.Role) (targets []*operator.Node, err error) {
	for _, name := range options.nodeNames {
		target, err := nodes.FindNode(name)
		if err != nil {
			return nil, err
		}
		targets = append(targets, target)
	}
	if len(targets) == 0 {
		targets = nodes.ListNodes(append(defaultRoles, "")...)
	}
	if len(targets) == 0 {
		targets = nodes.Nodes
	}
	return targets, nil
}

// selectTable returns the nodes that --node names, or else one serving reflector.
func (options *queryOptions) selectTable(ctx context.Context, nodes *operator.Fabric) ([]*operator.Node, error) {
	if len(options.nodeNames) > 0 || len(nodes.Nodes) == 1 {
		return options.selectTargets(nodes)
	}
	source, err := nodes.SelectSource(ctx)
	return []*operator.Node{source}, err
}

// runQuery asks every target, and prints the answers as JSON or else passes those without an error
// to writeText. The exit code is result.ExitCouldNotRun if no node answers, and result.ExitNegative if only some
// do or judge returns an error.
func runQuery[Result any](
	command *cobra.Command, nodes *operator.Fabric, targets []*operator.Node, query operator.Query[Result],
	writeText func([]nodeAnswer[Result]) error,
	judge func([]nodeAnswer[Result]) error,
) error {
	answers, firstError := operator.AskNodes(command.Context(), nodes, targets, query)
	answered := slices.DeleteFunc(slices.Clone(answers), func(answer nodeAnswer[Result]) bool { return answer.Error != "" })
	if len(answers) == 1 && firstError != nil {
		return firstError
	} else if err := operator.RequireAnyAnswer(answers); err != nil {
		return err
	}
	err := result.Write(command, answers, func(io.Writer) error { return writeText(answered) })
	if err != nil {
		return err
	}
	if err = errors.Join(operator.DescribeUnanswered(answers), judge(answered)); err != nil {
		return result.NewNegative(err)
	}
	return nil
}

// showRows runs query, and fails with errNoRows if no node returns a row, or with the error of a check.
func showRows[Row any](
	command *cobra.Command, nodes *operator.Fabric, targets []*operator.Node,
	query operator.Query[[]Row], format func(Row) []field, errNoRows error, checks ...func([]nodeAnswer[[]Row]) error,
) error {
	return runQuery(command, nodes, targets, query, func(answers []nodeAnswer[[]Row]) error {
		return writeTable(command.OutOrStdout(), groupRows(answers, format, len(nodes.Nodes) > 1))
	}, func(answers []nodeAnswer[[]Row]) error {
		for _, check := range checks {
			if err := check(answers); err != nil {
				return err
			}
		}
		if slices.ContainsFunc(answers, func(answer nodeAnswer[[]Row]) bool { return len(answer.Result) > 0 }) {
			return nil
		}
		return errNoRows
	})
}

func abbreviateNames(names []string) string {
	switch len(names) {
	case 1:
		return names[0]
	case 2:
		return names[0] + " and " + names[1]
	default:
		return fmt.Sprintf("%s and %d others", names[0], len(names)-1)
	}
}
