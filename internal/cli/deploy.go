package cli

import (
	"errors"
	"fmt"
	"io"

	"bilvane.example/evpn/internal/cli/result"

	"github.com/spf13/cobra"

	"bilvane.example/evpn/internal/cli/operatorcmd"
	"bilvane.example/evpn/internal/ops/deploy"
)

func newDeployCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "deploy",
		Short:   "Render the nodes' files from an inventory, and check their readiness",
		Example: "  evpn deploy render inventory.yaml --output rendered",
		Args:    cobra.NoArgs,
		RunE:    result.ShowHelp,
	}
	command.AddCommand(newDeployRenderCommand(), operatorcmd.NewReadyCommand(), operatorcmd.NewCheckHalvesCommand())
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
