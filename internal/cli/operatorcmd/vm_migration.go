package operatorcmd

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
	"bilvane.example/evpn/internal/ops/operator"
)

// vmDestination holds the flags that name the rack to which a VM moves.
type vmDestination struct {
	rack       fabric.RackID
	socketPath string
	client     *client.Client
}

func (destination *vmDestination) addFlags(command *cobra.Command, source *vmOptions) {
	command.Flags().Uint32Var((*uint32)(&destination.rack), "to-rack", 0, "`ID` of the destination rack")
	command.Flags().StringVar(&destination.socketPath, "to-admin", "", "admin `socket` of the destination's process, if it is another")
	requireFlags(command, "to-rack")
	source.requireExistingVM(command)
	command.MarkFlagsMutuallyExclusive("to-admin", "inventory")
	command.PreRunE = func(command *cobra.Command, arguments []string) (err error) {
		destination.client = client.NewUnix(cmp.Or(destination.socketPath, source.socketPath))
		if err = source.openClient(command, arguments); err == nil && source.nodes != nil && command.Flags().Changed("to-rack") {
			var host *operator.Node
			if host, err = source.findHost(destination.rack); err == nil {
				destination.client = host.Client
			}
		}
		return err
	}
}

func (destination *vmDestination) newMigration(source *vmOptions) client.Migration {
	return client.Migration{VM: source.vm.GetName(), Source: source.client, TargetRack: destination.rack, Destination: destination.client}
}

func newMigrateCommand() *cobra.Command {
	var options vmOptions
	var destination vmDestination
	command := options.newCommand("migrate", "Move a VM and its device to another rack", "migrated to", func(ctx context.Context) (api.VM, error) {
		return destination.newMigration(&options).Move(ctx)
	})
	command.Long = `Move a running VM and its device to another rack. If that refuses, the VM stays in its rack. An interrupted
command can be repeated.`
	command.Example = "  evpn vm migrate --admin rack.sock --rack 1 --vni 100 --mac 02:00:00:00:00:14 --to-rack 2"
	options.findsOpenMigration = true
	destination.addFlags(command, &options)
	return command
}

func newPrepareCommand() *cobra.Command {
	var options vmOptions
	var destination vmDestination
	var device api.VM
	command := options.newCommand("prepare", "Attach the destination of a live migration, inactive", "prepared in", func(ctx context.Context) (api.VM, error) {
		return destination.newMigration(&options).Prepare(ctx, api.Device{TAP: device.TAP, Interface: device.Interface, Namespace: getNamespacePath(device.Namespace)})
	})
	command.Long = `Copy a VM's settings to an inactive port in another rack. Its traffic stays in its rack until the guest
sends RARP from that port, or until 'evpn vm activate'. The device's name and namespace default to the source's.

Within one rack the VM only changes its device, and the source needs no detach.`
	command.Example = "  evpn vm prepare --admin rack.sock --rack 1 --vni 100 --mac 02:00:00:00:00:14 --to-rack 2 --to-interface vm2"
	destination.addFlags(command, &options)
	addDeviceFlags(command, &device, "to-")
	return command
}

func newPauseCommand() *cobra.Command {
	var options vmOptions
	command := options.newCommand("pause", "Queue a prepared VM's frames at its destination", "paused in", func(ctx context.Context) (api.VM, error) {
		return api.PauseVM.Call(ctx, options.client, options.vm.GetName())
	})
	command.Long = `Stop the delivery of unicast frames to the source of a prepared migration, just before its guest stops.
They wait at the destination until its activation. After 5 s, or 'evpn vm activate' at the source, the source gets frames again.`
	command.Example = "  evpn vm pause --admin rack.sock --rack 1 --vni 100 --mac 02:00:00:00:00:14"
	options.requireExistingVM(command)
	return command
}

func newActivateCommand() *cobra.Command {
	var options vmOptions
	var shouldCommitDevice bool
	command := options.newCommand("activate", "Move a VM's address to its inactive port", "activated in", func(ctx context.Context) (api.VM, error) {
		if shouldCommitDevice {
			return api.CommitDevice.Call(ctx, options.client, options.vm.GetName())
		}
		return api.ActivateVM.Call(ctx, options.client, options.vm.GetName())
	})
	command.Flags().BoolVar(&shouldCommitDevice, "next-device", false, "complete a migration within the rack, instead of canceling it")
	command.Example = "  evpn vm activate --admin rack.sock --rack 2 --vni 100 --mac 02:00:00:00:00:14"
	options.requireExistingVM(command)
	return command
}
