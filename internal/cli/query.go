package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/lab/runner"
	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/topology"
)

const maxConcurrentQueries = 64

// queryOptions holds the flags that select nodes and the output format.
type queryOptions struct {
	socketPath string
	nodeNames  []string
	timeout    time.Duration
	isJSON     bool
}

// queryTarget is one node to ask.
type queryTarget struct {
	name   string
	client *admin.Client
}

// nodeAnswer is one element of the JSON output.
type nodeAnswer[Result any] struct {
	Node   string `json:"node"`
	Result Result `json:"result,omitzero"`
	Error  string `json:"error,omitempty"`
}

// selectTargets returns the nodes that the flags name, or else the running lab's nodes of
// defaultRoles. The topology is nil with --admin.
func (options *queryOptions) selectTargets(defaultRoles ...scenario.Role) ([]queryTarget, *topology.Topology, error) {
	if options.timeout <= 0 {
		return nil, nil, fmt.Errorf("--timeout must be positive, got %v", options.timeout)
	}
	if options.socketPath != "" {
		return []queryTarget{{options.socketPath, admin.NewClient(options.socketPath)}}, nil, nil
	}
	directory, err := runner.OpenCurrent()
	if errors.Is(err, runner.ErrNotRunning) {
		return nil, nil, fmt.Errorf("%w, or name a node's socket with --admin", err)
	} else if err != nil {
		return nil, nil, err
	}
	layout := directory.Topology
	for _, name := range options.nodeNames {
		if layout.FindName(name) == topology.NoNode {
			return nil, nil, fmt.Errorf("--node: unknown node %q: expected reflector-0 to reflector-%d, switch-0 to switch-%d or rackhost-0 to rackhost-%d",
				name, len(layout.Reflectors)-1, len(layout.Switches)-1, len(layout.RackHosts)-1)
		}
	}
	var targets []queryTarget
	for _, node := range layout.Nodes {
		if slices.Contains(options.nodeNames, node.Name) || len(options.nodeNames) == 0 && slices.Contains(defaultRoles, node.Role) {
			targets = append(targets, queryTarget{node.Name, directory.NewClient(node.ID)})
		}
	}
	return targets, layout, nil
}

// runQuery asks every target, and prints the answers as JSON or else passes those without an error
// to writeText. The exit code is exitCouldNotRun if no node answers, and exitFailure if only some
// do or judge returns an error.
func runQuery[Result any](
	command *cobra.Command, options *queryOptions, targets []queryTarget,
	query func(*admin.Client, context.Context) (Result, error),
	writeText func([]nodeAnswer[Result]) error,
	judge func([]nodeAnswer[Result]) error,
) error {
	answers := make([]nodeAnswer[Result], len(targets))
	var group errgroup.Group
	group.SetLimit(maxConcurrentQueries)
	for index, target := range targets {
		group.Go(func() (err error) {
			ctx, cancel := context.WithTimeout(command.Context(), options.timeout)
			defer cancel()
			answers[index].Node = target.name
			if answers[index].Result, err = query(target.client, ctx); err != nil {
				answers[index].Error = err.Error()
				return fmt.Errorf("%s: %w", target.name, err)
			}
			return nil
		})
	}
	firstError := group.Wait()
	answered := slices.DeleteFunc(slices.Clone(answers), func(answer nodeAnswer[Result]) bool { return answer.Error != "" })
	if len(answered) == 0 && firstError != nil {
		return firstError
	}

	var err error
	if options.isJSON {
		encoder := json.NewEncoder(command.OutOrStdout())
		encoder.SetIndent("", "  ")
		err = encoder.Encode(answers)
	} else {
		err = writeText(answered)
	}
	if err != nil {
		return err
	}
	var silentNames []string
	for _, answer := range answers {
		if answer.Error != "" {
			silentNames = append(silentNames, answer.Node)
		}
	}
	if firstError != nil {
		err = fmt.Errorf("no answer from %s (%w)", abbreviateNames(silentNames), firstError)
	}
	if err = errors.Join(err, judge(answered)); err != nil {
		return &exitError{code: exitFailure, err: err}
	}
	return nil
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
