package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"bilvane.example/evpn/internal/cli/result"

	"github.com/spf13/cobra"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/deploy"
)

func newDeployCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "deploy",
		Short:   "Render the nodes' files from an inventory, and check their readiness",
		Example: "  evpn deploy render inventory.yaml --output rendered",
		Args:    cobra.NoArgs,
		RunE:    result.ShowHelp,
	}
	command.AddCommand(newDeployRenderCommand(), newDeployReadyCommand())
	return command
}

func newDeployRenderCommand() *cobra.Command {
	var outputDirectory string
	command := &cobra.Command{
		Use:   "render INVENTORY --output DIR",
		Short: "Write each node's configuration file and systemd unit",
		Long: `Write each node's configuration file and systemd unit to DIR/ADDRESS, one directory per machine.
It prints each file that it created, updated or removed since the previous run.`,
		Example: "  evpn deploy render inventory.yaml --output rendered",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if outputDirectory == "" {
				return errors.New("--output is required")
			}
			changes, err := deploy.Render(arguments[0], outputDirectory)
			if err != nil && changes == nil {
				return err
			}
			return errors.Join(err, result.Write(command, append([]deploy.Change{}, changes...), func(output io.Writer) error {
				for _, change := range changes {
					fmt.Fprintln(output, change.Action, change.Path)
				}
				return nil
			}))
		},
	}
	command.Flags().StringVar(&outputDirectory, "output", "", "write the files to `DIR`")
	return command
}

func newDeployReadyCommand() *cobra.Command {
	var socketPath string
	var timeout time.Duration
	var mustSettle bool
	command := &cobra.Command{
		Use:   "ready --admin SOCKET",
		Short: "Wait until a node is serving",
		Long: `Wait until a node is serving: a reflector has caught up, a switch has its table, or each rack of
a rack process has a link. The exit code is 0 once it is, and 1 after --timeout.`,
		Example: "  evpn deploy ready --admin /run/evpn/leaf-1/admin.sock --settled",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if socketPath == "" || timeout <= 0 {
				return errors.New("--admin is required, and --timeout must be positive")
			}
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			reason := admin.NewClient(socketPath).WaitUntilReady(ctx, admin.Readiness{MustSettle: mustSettle})
			if err := result.Write(command, map[string]bool{"ready": reason == nil}, result.WriteNothing); err != nil || reason == nil {
				return err
			}
			return result.NewNegative(fmt.Errorf("%s is not ready after %v: %w", socketPath, timeout, reason))
		},
	}
	command.Flags().StringVar(&socketPath, "admin", "", "`path` of the node's admin socket")
	command.Flags().DurationVar(&timeout, "timeout", time.Minute, "how long to wait")
	command.Flags().BoolVar(&mustSettle, "settled", false, "also wait until every session and link is up, and nothing is pending")
	return command
}
