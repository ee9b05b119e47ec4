package operatorcmd

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/internal/cli/result"
	"bilvane.example/evpn/internal/daemon"

	"github.com/spf13/cobra"

	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/ops/operator"
)

func newConfigCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "config",
		Short:   "Validate a configuration file, compare it with a running node, or apply it",
		Example: "  evpn config validate switch switch.yaml\n  evpn config apply switch.yaml --admin switch.sock",
		Args:    cobra.NoArgs,
		RunE:    result.ShowHelp,
	}
	command.AddCommand(newConfigValidateCommand(), newConfigLoadCommand(false, &cobra.Command{
		Use:     "diff {[NODE] FILE | --inventory FILE}",
		Short:   "Show how a file differs from a node's running configuration",
		Long:    "Show how FILE differs from the running configuration of NODE, or how each node differs from the inventory.\n\nExit codes: 0 if they are equal; 1 if they differ; 2 if FILE is invalid.",
		Example: "  evpn config diff switch-0 switch-0.yaml\n  evpn config diff --inventory inventory.yaml",
	}), newConfigLoadCommand(true, &cobra.Command{
		Use:   "apply {[NODE] FILE | --inventory FILE}",
		Short: "Apply a file to a running node, or an inventory to all, without resetting a session",
		Long: `Apply FILE to NODE. Only the sessions and links that FILE removes are closed.
Either every change applies or none does. FILE is a path on the node's machine.

Without FILE, bring every node to the inventory, and replace the file that it starts with. All nodes
first gain their new peers and links, and then lose the others. The first failure stops the command.

Exit codes: 0 once applied; 1 if a change needs a restart or would cut off a rack, or a node does not
answer; 2 if FILE is invalid.`,
		Example: "  evpn config apply switch-0 switch-0.yaml\n  evpn config apply --inventory inventory.yaml",
	}))
	return command
}

// completeFirstArgument completes a file name after the first argument.
func completeFirstArgument(complete cobra.CompletionFunc) cobra.CompletionFunc {
	return func(command *cobra.Command, arguments []string, prefix string) ([]string, cobra.ShellCompDirective) {
		if len(arguments) > 0 {
			return nil, cobra.ShellCompDirectiveDefault
		}
		return complete(command, arguments, prefix)
	}
}

func newConfigValidateCommand() *cobra.Command {
	return &cobra.Command{
		Use:               "validate ROLE FILE",
		Short:             "Check the file of a switch, reflector or rack process",
		Long:              "Check FILE as a node of ROLE (switch, reflector or rack) would at start, with the certificates and keys that it names.\n\nExit codes: 0 if it is valid; 1 if not; 2 if ROLE is unknown.",
		Example:           "  evpn config validate switch switch.yaml",
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: completeFirstArgument(cobra.FixedCompletions([]string{"switch", "reflector", "rack"}, cobra.ShellCompDirectiveNoFileComp)),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			var settings any
			switch path := arguments[1]; api.Role(arguments[0]) {
			case api.RoleSwitch:
				settings, err = config.LoadSwitch(path)
			case api.RoleReflector:
				settings, err = config.LoadReflector(path)
			case api.RoleRack:
				settings, err = config.LoadRackHost(path)
			default:
				return fmt.Errorf("unknown role %q: expected switch, reflector or rack", arguments[0])
			}
			if err == nil {
				err = errors.Join(daemon.CheckFiles(settings), daemon.CheckParent(command.Context(), settings))
			}
			if err == nil {
				return result.Write(command, map[string]any{"valid": true}, result.FormatLine("%s is valid.", arguments[1]))
			}
			if result.IsJSON(command) {
				err = result.Write(command, map[string]any{"valid": false, "error": err.Error()}, result.WriteNothing)
			}
			return result.NewNegative(err)
		},
	}
}

func newConfigLoadCommand(shouldApply bool, command *cobra.Command) *cobra.Command {
	var options rolloutOptions
	if options.register(command); shouldApply {
		options.registerPacing(command)
		command.Flags().BoolVar(&options.shouldSkipUnreachable, "skip-unreachable", false, "apply the inventory although some nodes do not answer")
	}
	command.Args, command.ValidArgsFunction = cobra.RangeArgs(0, 2), completeFirstArgument(options.completeNodes(api.RoleReflector, api.RoleSwitch, api.RoleRack))
	return options.withFabric(command, func(command *cobra.Command, nodes *operator.Fabric, arguments []string) error {
		switch {
		case len(arguments) == 0 && nodes.Inventory == nil:
			return errors.New("expected FILE or --inventory")
		case len(arguments) == 0 && shouldApply:
			return options.applyInventory(command, nodes)
		case len(arguments) == 0:
			return compareInventory(command, nodes)
		case len(arguments) == 1 && len(nodes.Nodes) > 1:
			return errors.New("NODE is required unless --admin names one socket")
		case len(arguments) == 1:
			arguments = []string{nodes.Nodes[0].Name, arguments[0]}
		}
		target, findErr := nodes.FindNode(arguments[0])
		path, pathErr := filepath.Abs(arguments[1])
		if err := errors.Join(findErr, pathErr); err != nil {
			return err
		}
		loadFile := nodes.CompareFile
		if shouldApply {
			loadFile = nodes.ApplyFile
		}
		outcome, err := loadFile(command.Context(), target, path)
		if err != nil {
			return err
		}
		err = result.Write(command, outcome, func(output io.Writer) error {
			if len(outcome.Changes) == 0 {
				return result.FormatLine("No change.")(output)
			}
			var rows [][]field
			for _, change := range outcome.Changes {
				rows = append(rows, append(formatChange(change), field{"applied", outcome.IsApplied}))
			}
			return writeTable(output, rows)
		})
		switch {
		case err != nil || outcome.IsApplied || len(outcome.Changes) == 0:
			return err
		case shouldApply:
			return fmt.Errorf("%w, and nothing was applied: %s", operator.ErrRefused, outcome.Refusal)
		}
		return result.NewNegative(nil)
	})
}

func formatChange(change api.ConfigChange) []field {
	return []field{{"key", change.Key}, {"from", change.From}, {"to", change.To}, {"needs_restart", change.NeedsRestart}}
}
