package operatorcmd

import (
	"github.com/spf13/cobra"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/internal/cli/result"
	"bilvane.example/evpn/internal/ops/operator"
)

// NewCheckHalvesCommand returns 'evpn deploy check-halves'.
func NewCheckHalvesCommand() *cobra.Command {
	var options queryOptions
	command := options.withFabric(&cobra.Command{
		Use:   "check-halves NODE...",
		Short: "Check the division of the nodes for an upgrade in two halves",
		Long: `Check that the named switches and reflectors, and the others, can each carry all traffic: each rack needs
a working link in each half, each switch a reflector in its own, and each third-party switch a gateway in each.
In a fabric with networks, each speaker's gateway with the lowest router ID must be in the second half.

Exit codes: 0 if they can; 1 if not; 2 if a switch or reflector does not answer.`,
		Example:           "  evpn deploy check-halves rr-1 leaf-1 leaf-3 --inventory inventory.yaml",
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: options.completeNodes(api.RoleReflector, api.RoleSwitch),
	}, func(command *cobra.Command, nodes *operator.Fabric, names []string) error {
		firstHalf, err := (&queryOptions{nodeNames: names}).selectTargets(nodes)
		if err == nil {
			err = nodes.CheckHalves(command.Context(), firstHalf)
		}
		if err != nil {
			return err
		}
		return result.Write(command, map[string]bool{"valid": true}, result.FormatLine("Each half can carry all traffic."))
	})
	options.register(command)
	return command
}
