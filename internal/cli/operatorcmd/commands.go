// Package operatorcmd implements the commands that inspect and change a running fabric.
package operatorcmd

import (
	"fmt"

	"github.com/spf13/cobra"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
)

// NewCommands returns the top-level commands of this package.
func NewCommands() []*cobra.Command {
	return []*cobra.Command{
		newShowCommand(), newLocateCommand(), newWatchCommand(), newTraceCommand(), newCaptureCommand(), newDrainCommand(true), newDrainCommand(false),
		newRestartCommand(), newRetireCommand(), newForgetCommand(), newBackupCommand(), newRestoreCommand(),
		newConfigCommand(), newDuplicatesCommand(), newWebCommand(), newVMCommand(), newNetworkCommand(),
	}
}

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

// rackFlag is a rack ID that refuses zero, which would select every rack.
type rackFlag fabric.RackID

func (rack *rackFlag) Type() string   { return "ID" }
func (rack *rackFlag) String() string { return fmt.Sprint(*rack) }

func (rack *rackFlag) Set(text string) error {
	number, err := config.ParseUnsigned(text)
	if *rack = rackFlag(number); err != nil || number == 0 || number > uint64(fabric.MaxRackID) {
		return fmt.Errorf("expected a rack ID from 1 to %d; a scenario's rack r has the ID r+1", fabric.MaxRackID)
	}
	return nil
}

func addRackFlag(command *cobra.Command, rack *fabric.RackID, usage string) {
	command.Flags().Var((*rackFlag)(rack), "rack", usage+"rack `ID`; a scenario's rack r has the ID r+1")
}

func addVNIFlag(command *cobra.Command, vni *fabric.VNI) {
	command.Flags().Uint32Var((*uint32)(vni), "vni", 0, "only the tenant segment with this `number`")
}
