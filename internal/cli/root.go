// Package cli implements the commands of the evpn binary.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// The exit codes of every command.
const (
	exitSuccess = 0
	// exitFailure means that the command ran and its result is negative: a promise is violated,
	// an address is unknown or a node is unhealthy.
	exitFailure = 1
	// exitCouldNotRun is the code of every error that is not an exitError.
	exitCouldNotRun = 2
)

// exitError selects the exit code of a command. Nothing is printed if err is nil.
type exitError struct {
	code int
	err  error
}

func (failure *exitError) Error() string {
	if failure.err == nil {
		return ""
	}
	return failure.err.Error()
}

func (failure *exitError) Unwrap() error { return failure.err }

// Run executes one command line and returns its exit code. The first SIGINT or SIGTERM cancels the
// command's context; a second one terminates the process.
func Run(arguments []string, stdout, stderr io.Writer) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)

	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(stdout)
	root.SetErr(stderr)
	err := root.ExecuteContext(ctx)
	if err == nil {
		return exitSuccess
	}
	if message := err.Error(); message != "" {
		fmt.Fprintln(stderr, "evpn:", message)
	}
	if failure, isExitError := errors.AsType[*exitError](err); isExitError {
		return failure.code
	}
	return exitCouldNotRun
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "evpn",
		Short: "An EVPN control plane: route reflectors, edge switches, and a lab that tests them",
		Example: `  evpn lab up          # start a small fabric on this machine
  evpn show status     # inspect it
  evpn lab down        # stop it`,
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see '%s --help'", err, command.CommandPath())
	})
	root.AddCommand(newReflectorCommand(), newSwitchCommand(), newRackCommand(), newCertCommand(), newVMCommand(), newDeployCommand(), newLabCommand(), newShowCommand())
	root.AddCommand(
		newLocateCommand(), newTraceCommand(), newCaptureCommand(), newDrainCommand(true), newDrainCommand(false),
		newDuplicatesCommand(), newWebCommand(), newConfigCommand(), newRestartCommand(), newVersionCommand(),
	)
	return root
}
