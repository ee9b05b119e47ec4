// Package operatorcmd implements the commands that inspect and change a running fabric.
package operatorcmd

import (
	"github.com/spf13/cobra"

	"bilvane.example/evpn/internal/fabric"
)

// NewCommands returns the top-level commands of this package.
func NewCommands() []*cobra.Command {
	return []*cobra.Command{
		newShowCommand(), newLocateCommand(), newTraceCommand(), newCaptureCommand(), newDrainCommand(true), newDrainCommand(false),
		newRestartCommand(), newConfigCommand(), newDuplicatesCommand(), newWebCommand(), newVMCommand(),
	}
}

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

func addVNIFlag(command *cobra.Command, vni *fabric.VNI) {
	command.Flags().Uint32Var((*uint32)(vni), "vni", 0, "only the tenant segment with this `number`")
}
