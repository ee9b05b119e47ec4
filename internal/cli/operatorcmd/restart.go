package operatorcmd

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/internal/cli/result"

	"github.com/spf13/cobra"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/daemon"
	"bilvane.example/evpn/internal/lab/control"
	"bilvane.example/evpn/internal/ops/operator"
)

// restartOptions holds the flags of 'evpn restart'.
type restartOptions struct {
	queryOptions
	operator.Restart
	shellCommand, binaryPath string
	isDryRun, isAll          bool
}

func newRestartCommand() *cobra.Command {
	var options restartOptions
	command := options.withFabric(&cobra.Command{
		Use:   "restart {NODE... | --all}",
		Short: "Drain and restart nodes in turn, never two switches of one rack at once",
		Long: `Drain and restart reflectors one at a time, then switches in batches that share no rack, and then
rack processes. Each batch must be as healthy as before when the next starts. A node that does not
answer, or cannot be drained safely, is skipped. The first failure stops the command.

A node executes the binary that is now at its path, so an upgrade only has to install it first.
An upgrade of a switch or reflector to another session version is refused, also with --force:
docs/operations.md has its steps.
--exec restarts a node in another way. It runs in sh with the variables EVPN_NODE (its name),
EVPN_ROLE, EVPN_ROUTER_ID and, with --inventory, EVPN_HOST.

--force can lose traffic, and leave a node unable to start. It restarts a node:
  - that is not settled, or has a rack's last link or a switch's last session;
  - whose certificate, or that of a peer, is expired or invalid;
  - whose drain has not been followed by every switch.
It also goes on to the next node before the standard speakers have synchronized again.

Exit codes: 0 once every node is back; 1 if some were skipped; 2 after any other error.`,
		Example: "  evpn restart --all\n  evpn restart --all --inventory inventory.yaml\n" +
			"  evpn restart --all --admin /run/evpn --exec 'systemctl restart evpn-$EVPN_NODE'",
		ValidArgsFunction: options.completeNodes(api.RoleReflector, api.RoleSwitch, api.RoleRack),
	}, options.restartNodes)
	options.register(command)
	flags := command.Flags()
	flags.BoolVar(&options.isAll, "all", false, "restart every node, except the rack processes of a lab")
	flags.BoolVar(&options.isDryRun, "dry-run", false, "only print the batches")
	flags.BoolVar(&options.IsForced, "force", false, "skip the safety checks that are listed above")
	flags.IntVar(&options.BatchSize, "parallel", defaultBatchSize, "restart at most `N` switches or rack processes at once")
	flags.StringVar(&options.shellCommand, "exec", "", "shell `command` that restarts one node")
	flags.StringVar(&options.binaryPath, "binary", "", "in a lab, upgrade the nodes to the evpn binary at `PATH`")
	command.MarkFlagsMutuallyExclusive("exec", "binary")
	flags.DurationVar(&options.SettleTimeout, "settle-timeout", defaultSettleTimeout, "how long to wait for a node to be settled")
	return command
}

// selectMethod sets RestartNode, and returns the roles that it can restart.
func (options *restartOptions) selectMethod(ctx context.Context, nodes *operator.Fabric) ([]api.Role, error) {
	if err := resolveBinary(ctx, &options.binaryPath); err != nil {
		return nil, fmt.Errorf("--binary: %w", err)
	}
	switch {
	case options.shellCommand != "":
		options.RestartNode = func(ctx context.Context, target *operator.Node) error {
			return runRestartCommand(ctx, options.shellCommand, target)
		}
	case nodes.Lab != nil:
		options.RestartNode = func(ctx context.Context, target *operator.Node) error {
			return nodes.Lab.RestartNode(ctx, control.Restart{Node: target.Name, Binary: options.binaryPath})
		}
	case options.binaryPath != "":
		return nil, errors.New("--binary applies only to a lab: install the binary on each machine instead")
	}
	if nodes.Lab != nil {
		// Its rack processes hold the workload, which is the checker's ground truth.
		return []api.Role{api.RoleReflector, api.RoleSwitch}, nil
	}
	return []api.Role{api.RoleReflector, api.RoleSwitch, api.RoleRack}, nil
}

func (options *restartOptions) planRestart(ctx context.Context, nodes *operator.Fabric, names []string) (*operator.RollingRestart, error) {
	if options.isAll == (len(names) > 0) {
		return nil, errors.New("expected either node names or --all")
	}
	if err := validatePacing(options.BatchSize, options.SettleTimeout); err != nil {
		return nil, err
	}
	roles, err := options.selectMethod(ctx, nodes)
	if err != nil {
		return nil, err
	}
	options.nodeNames = names
	targets, err := options.selectTargets(nodes, roles...)
	if err != nil {
		return nil, err
	}
	for _, target := range targets {
		if target.Role != "" && !slices.Contains(roles, target.Role) {
			return nil, fmt.Errorf("%s is not a switch or reflector, which are all that a lab restarts", target.Name)
		}
	}
	return nodes.PlanRestart(ctx, targets, options.Restart)
}

func (options *restartOptions) restartNodes(command *cobra.Command, nodes *operator.Fabric, arguments []string) error {
	plan, err := options.planRestart(command.Context(), nodes, arguments)
	if err != nil {
		return err
	}
	catchBrokenPipe()
	if !options.isDryRun {
		err = plan.EndInterruptedDrains(command.Context())
	}
	finished := [][]string{}
	for index := 0; err == nil && index < len(plan.Batches); index++ {
		var names []string
		for _, target := range plan.Batches[index] {
			names = append(names, target.Name)
		}
		if !result.IsJSON(command) {
			fmt.Fprintf(command.OutOrStdout(), "batch %d of %d: %s\n", index+1, len(plan.Batches), strings.Join(names, " "))
		}
		if !options.isDryRun {
			names, err = plan.RunBatch(command.Context(), plan.Batches[index])
		}
		if len(names) > 0 {
			finished = append(finished, names)
		}
	}
	warnOfDrains(command, plan.StillDrained)
	return joinSkipped(errors.Join(err, result.Write(command, finished, result.WriteNothing)), plan.Skipped)
}

// resolveBinary makes a non-empty path absolute, and checks that it runs: a node that exits by itself stops the lab.
func resolveBinary(ctx context.Context, path *string) (err error) {
	if *path == "" {
		return nil
	}
	if *path, err = filepath.Abs(*path); err != nil {
		return err
	}
	next, err := daemon.ReadSessionVersion(ctx, *path)
	if err != nil {
		return err
	}
	return admin.CurrentSessionVersion.CheckRestart("the lab", next)
}

func runRestartCommand(ctx context.Context, shellCommand string, target *operator.Node) error {
	child := exec.CommandContext(ctx, "sh", "-c", shellCommand)
	child.Env = append(os.Environ(), "EVPN_NODE="+target.Name, "EVPN_ROLE="+string(target.Role), "EVPN_ROUTER_ID="+target.RouterID.String())
	if target.Host != 0 {
		child.Env = append(child.Env, "EVPN_HOST="+target.Host.String())
	}
	// With a pipe, Run would wait for a node that the command leaves in the background.
	child.Stdout, child.Stderr = os.Stderr, os.Stderr
	if err := child.Run(); err != nil {
		return fmt.Errorf("--exec for %s: %w", target.Name, err)
	}
	return nil
}
