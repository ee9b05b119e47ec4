package operatorcmd

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"bilvane.example/evpn/internal/cli/result"

	"github.com/spf13/cobra"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/lab/control"
	"bilvane.example/evpn/internal/operator"
)

func newRestartCommand() *cobra.Command {
	var options queryOptions
	var restart operator.Restart
	var shellCommand, binaryPath string
	var batchSize int
	var isDryRun, isAll bool
	command := options.withFabric(&cobra.Command{
		Use:   "restart {NODE... | --all}",
		Short: "Drain and restart nodes in turn, never two switches of one rack at once",
		Long: `Drain and restart reflectors one at a time, and then switches in batches that share no rack.
Each batch must be settled again before the next starts. The first failure stops the command.

Outside a lab, --exec restarts or upgrades one node. It runs in sh with the variables EVPN_NODE
(its name), EVPN_ROLE and EVPN_ROUTER_ID.

Exit codes: 0 once every node is back; 1 if a drain is refused; 2 after any other error.`,
		Example:           "  evpn restart --all\n  evpn restart --all --admin /run/evpn --exec 'systemctl restart evpn-$EVPN_NODE'",
		ValidArgsFunction: options.completeNodes(admin.RoleReflector, admin.RoleSwitch),
	}, func(command *cobra.Command, nodes *operator.Fabric, arguments []string) error {
		if err := resolveBinary(command.Context(), &binaryPath); err != nil {
			return fmt.Errorf("--binary: %w", err)
		}
		restart.RestartNode = func(ctx context.Context, target *operator.Node) error {
			return nodes.Lab.RestartNode(ctx, control.Restart{Node: target.Name, Binary: binaryPath})
		}
		switch {
		case isAll == (len(arguments) > 0):
			return errors.New("expected either node names or --all")
		case batchSize < 1 || restart.SettleTimeout <= 0:
			return fmt.Errorf("--parallel (%d) and --settle-timeout (%v) must be positive", batchSize, restart.SettleTimeout)
		case shellCommand != "":
			restart.RestartNode = func(ctx context.Context, target *operator.Node) error {
				return runRestartCommand(ctx, shellCommand, target)
			}
		case nodes.Lab == nil && !isDryRun:
			return errors.New("--exec is required with --admin")
		}
		options.nodeNames = arguments
		targets, err := options.selectTargets(nodes, admin.RoleReflector, admin.RoleSwitch)
		if err != nil {
			return err
		}
		batches, err := nodes.PlanRestart(command.Context(), targets, batchSize)
		finished := [][]string{}
		for index := 0; err == nil && index < len(batches); index++ {
			var names []string
			for _, target := range batches[index] {
				names = append(names, target.Name)
			}
			if !result.IsJSON(command) {
				fmt.Fprintf(command.OutOrStdout(), "batch %d of %d: %s\n", index+1, len(batches), strings.Join(names, " "))
			}
			if !isDryRun {
				err = nodes.RestartBatch(command.Context(), batches[index], restart)
			}
			if err == nil {
				finished = append(finished, names)
			}
		}
		return errors.Join(err, result.Write(command, finished, result.WriteNothing))
	})
	options.register(command)
	flags := command.Flags()
	flags.BoolVar(&isAll, "all", false, "restart every reflector and switch")
	flags.BoolVar(&isDryRun, "dry-run", false, "only print the batches")
	flags.BoolVar(&restart.IsForced, "force", false, "restart even a switch that has a rack's last link")
	flags.IntVar(&batchSize, "parallel", 8, "restart at most `N` switches at once")
	flags.StringVar(&shellCommand, "exec", "", "shell `command` that restarts one node")
	flags.StringVar(&binaryPath, "binary", "", "in a lab, upgrade the nodes to the evpn binary at `PATH`")
	command.MarkFlagsMutuallyExclusive("exec", "binary")
	flags.DurationVar(&restart.SettleTimeout, "settle-timeout", time.Minute, "how long to wait for a node to be settled")
	return command
}

// resolveBinary makes a non-empty path absolute, and checks that it runs: a node that exits by itself stops the lab.
func resolveBinary(ctx context.Context, path *string) (err error) {
	if *path == "" {
		return nil
	}
	if *path, err = filepath.Abs(*path); err != nil {
		return err
	}
	output, err := exec.CommandContext(ctx, *path, "version").Output()
	if err == nil && !bytes.HasPrefix(output, []byte("evpn ")) {
		err = fmt.Errorf("%s is not an evpn binary", *path)
	}
	return err
}

func runRestartCommand(ctx context.Context, shellCommand string, target *operator.Node) error {
	child := exec.CommandContext(ctx, "sh", "-c", shellCommand)
	child.Env = append(os.Environ(), "EVPN_NODE="+target.Name, "EVPN_ROLE="+string(target.Role), "EVPN_ROUTER_ID="+target.RouterID.String())
	// With a pipe, Run would wait for a node that the command leaves in the background.
	child.Stdout, child.Stderr = os.Stderr, os.Stderr
	if err := child.Run(); err != nil {
		return fmt.Errorf("--exec for %s: %w", target.Name, err)
	}
	return nil
}
