// Package cli implements the commands of the evpn binary.
package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"bilvane.example/evpn/internal/cli/labcmd"
	"bilvane.example/evpn/internal/cli/operatorcmd"
	"bilvane.example/evpn/internal/cli/result"

	"github.com/spf13/cobra"
)

// watchSignals returns a context that the first SIGINT, SIGTERM or SIGHUP cancels. A further SIGINT or SIGTERM
// terminates the process. A further SIGHUP does not, because a terminal that closes may cause two.
func watchSignals() (ctx context.Context, stop func()) {
	ctx, stopHangups := context.Background(), func() {}
	// Subscribing would undo nohup.
	if !signal.Ignored(syscall.SIGHUP) {
		ctx, stopHangups = signal.NotifyContext(ctx, syscall.SIGHUP)
	}
	ctx, stopInterrupts := signal.NotifyContext(ctx, os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stopInterrupts)
	return ctx, func() {
		stopInterrupts()
		stopHangups()
	}
}

// Run executes one command line and returns its exit code.
func Run(arguments []string, stdout, stderr io.Writer) int {
	ctx, stop := watchSignals()
	defer stop()

	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(stdout)
	root.SetErr(stderr)
	err := root.ExecuteContext(ctx)
	if err != nil && err.Error() != "" {
		fmt.Fprintln(stderr, "evpn:", err)
	}
	return result.GetExitCode(err)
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
	result.AddJSONFlag(root)
	for _, group := range []struct {
		title    string
		commands []*cobra.Command
	}{
		{"Test a fabric on this machine:", []*cobra.Command{labcmd.NewCommand()}},
		{"Operate a fabric:", operatorcmd.NewCommands()},
		{"Deploy and run nodes:", []*cobra.Command{newReflectorCommand(), newSwitchCommand(), newRackCommand(), newCertCommand(), newDeployCommand()}},
	} {
		root.AddGroup(&cobra.Group{ID: group.title, Title: group.title})
		for _, command := range group.commands {
			command.GroupID = group.title
			root.AddCommand(command)
		}
	}
	root.AddCommand(newVersionCommand())
	addUsageToArgumentErrors(root)
	wrapIntegerFlags(root)
	return root
}

func addUsageToArgumentErrors(command *cobra.Command) {
	if validate := command.Args; validate != nil {
		command.Args = func(command *cobra.Command, arguments []string) error {
			if err := validate(command, arguments); err != nil {
				return fmt.Errorf("%w; usage: %s; see --help", err, command.UseLine())
			}
			return nil
		}
	}
	for _, child := range command.Commands() {
		addUsageToArgumentErrors(child)
	}
}
