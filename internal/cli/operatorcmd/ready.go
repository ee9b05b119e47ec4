package operatorcmd

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"bilvane.example/evpn/client"
	"bilvane.example/evpn/internal/cli/result"
	"bilvane.example/evpn/internal/ops/operator"
)

const exitPollInterval = 100 * time.Millisecond

// readyOptions holds the flags of 'evpn deploy ready'.
type readyOptions struct {
	inventoryOptions
	client.Readiness
	socketPath string
	timeout    time.Duration
	pid        int
}

// NewReadyCommand returns 'evpn deploy ready'.
func NewReadyCommand() *cobra.Command {
	var options readyOptions
	command := &cobra.Command{
		Use:   "ready {--admin SOCKET | --inventory FILE [NODE...]}",
		Short: "Wait until a node, or each node of an inventory, is serving",
		Long: `Wait until a node is serving: a reflector has caught up, a switch has its table, or each rack of
a rack process has a link. The exit code is 0 once it is, and 1 after --timeout.`,
		Example: "  evpn deploy ready --admin /run/evpn/leaf-1/admin.sock --settled\n  evpn deploy ready --inventory inventory.yaml --settled",
		Args:    cobra.ArbitraryArgs,
		RunE: func(command *cobra.Command, arguments []string) error {
			wait, err := options.selectWait(arguments)
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(command.Context(), options.timeout)
			defer cancel()
			if options.pid > 0 {
				go cancelAtExit(ctx, options.pid, cancel)
			}
			reason := wait(ctx)
			if err := result.Write(command, map[string]bool{"ready": reason == nil}, result.WriteNothing); err != nil || reason == nil {
				return err
			}
			if options.pid > 0 && hasProcessExited(options.pid) {
				return result.NewNegative(fmt.Errorf("process %d has exited before it was ready: %w", options.pid, reason))
			}
			return result.NewNegative(fmt.Errorf("%s is not ready after %v: %w", options.socketPath+options.inventoryPath, options.timeout, reason))
		},
	}
	command.Flags().StringVar(&options.socketPath, "admin", "", "`path` of the node's admin socket")
	options.registerInventory(command)
	command.Flags().DurationVar(&options.timeout, "timeout", time.Minute, "how long to wait")
	command.Flags().IntVar(&options.pid, "pid", 0, "stop waiting when the process with this `ID` exits")
	command.Flags().BoolVar(&options.MustSettle, "settled", false, "also wait until every session and link is up, and nothing is pending")
	return command
}

// selectWait returns a function that, once its context has ended, returns why the nodes were not ready.
func (options *readyOptions) selectWait(names []string) (func(context.Context) error, error) {
	switch {
	case options.socketPath+options.inventoryPath == "" || options.timeout <= 0:
		return nil, errors.New("--admin or --inventory is required, and --timeout must be positive")
	case options.socketPath != "" && len(names) > 0:
		return nil, errors.New("node names need --inventory")
	case options.socketPath != "":
		return func(ctx context.Context) error {
			return client.NewUnix(options.socketPath).WaitUntilReady(ctx, options.Readiness)
		}, nil
	}
	nodes, err := options.openInventory(operator.Timeouts{Timeout: defaultQueryTimeout})
	if err != nil {
		return nil, err
	}
	targets, err := (&queryOptions{nodeNames: names}).selectTargets(nodes)
	return func(ctx context.Context) error { return nodes.WaitUntilReady(ctx, targets, options.Readiness) }, err
}

func hasProcessExited(pid int) bool { return errors.Is(syscall.Kill(pid, 0), syscall.ESRCH) }

func cancelAtExit(ctx context.Context, pid int, cancel context.CancelFunc) {
	for ctx.Err() == nil && !hasProcessExited(pid) {
		time.Sleep(exitPollInterval)
	}
	cancel()
}
