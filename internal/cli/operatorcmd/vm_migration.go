package operatorcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/fabric"
)

// vmDestination holds the flags that name the rack to which a VM moves.
type vmDestination struct {
	rack       fabric.RackID
	socketPath string
	client     *admin.Client
}

func (destination *vmDestination) addFlags(command *cobra.Command, source *vmOptions) {
	command.Flags().Uint32Var((*uint32)(&destination.rack), "to-rack", 0, "`ID` of the destination rack")
	command.Flags().StringVar(&destination.socketPath, "to-admin", "", "admin `socket` of the destination's process, if it is another")
	requireFlags(command, "mac", "to-rack")
	command.MarkFlagsMutuallyExclusive("to-admin", "inventory")
	command.PreRunE = func(command *cobra.Command, arguments []string) (err error) {
		destination.client = admin.NewClient(cmp.Or(destination.socketPath, source.socketPath))
		if err = source.openClient(command, arguments); err == nil && source.nodes != nil && command.Flags().Changed("to-rack") {
			destination.client, err = source.findClient(destination.rack)
		}
		return err
	}
}

func (destination *vmDestination) attachVM(ctx context.Context, vm admin.VM) (admin.VM, error) {
	vm.Rack = destination.rack
	return destination.client.AttachVM(ctx, vm)
}

func newMigrateCommand() *cobra.Command {
	var options vmOptions
	var destination vmDestination
	command := options.newCommand("migrate", "Move a VM and its device to another rack", "migrated to", func(ctx context.Context) (admin.VM, error) {
		departed, err := options.detachVM(ctx, true)
		if err != nil {
			return departed, err
		}
		vm, err := destination.attachVM(ctx, departed)
		if err == nil {
			return vm, nil
		}
		if ctx.Err() != nil {
			// The destination may still attach the VM, so a rollback could leave it in both racks.
			return vm, fmt.Errorf("the VM left rack %d, and rack %d did not confirm it: %w", departed.Rack, destination.rack, err)
		}
		if _, rollbackErr := options.client.AttachVM(ctx, departed); rollbackErr != nil {
			return vm, fmt.Errorf("the VM is in no rack: %w", errors.Join(err, rollbackErr))
		}
		return vm, fmt.Errorf("the VM stays in rack %d: %w", departed.Rack, err)
	})
	command.Example = "  evpn vm migrate --admin rack.sock --rack 1 --vni 100 --mac 02:00:00:00:00:14 --to-rack 2"
	destination.addFlags(command, &options)
	return command
}

func newPrepareCommand() *cobra.Command {
	var options vmOptions
	var destination vmDestination
	var device admin.VM
	command := options.newCommand("prepare", "Attach the destination of a live migration, inactive", "prepared in", func(ctx context.Context) (admin.VM, error) {
		name := options.vm.GetName()
		list, err := admin.ListVMs.Call(ctx, options.client, admin.VMFilter(name))
		if err != nil {
			return admin.VM{}, err
		}
		if len(list) != 1 {
			return admin.VM{}, fmt.Errorf("rack %d does not host the VM %v of VNI %d", name.Rack, name.MAC, name.VNI)
		}
		vm := list[0].VM
		if vm.IsInactive = true; vm.Sequence != 0 {
			// The source's deletion would take the next number.
			vm.Sequence += 2
		}
		if device.TAP != "" || device.Interface != "" {
			vm.TAP, vm.Interface = device.TAP, device.Interface
		}
		vm.Namespace = cmp.Or(getNamespacePath(device.Namespace), vm.Namespace)
		if vm, err = destination.attachVM(ctx, vm); err != nil {
			return vm, err
		}
		if _, err := admin.PrepareDeparture.Call(ctx, options.client, admin.DepartureRequest{VMName: name, TargetRack: vm.Rack}); err != nil {
			return vm, fmt.Errorf("the inactive port is in rack %d, but rack %d does not know of it: %w", vm.Rack, name.Rack, err)
		}
		return vm, nil
	})
	command.Long = `Copy a VM's settings to an inactive port in another rack. Its traffic stays in its rack until the guest
sends RARP from that port, or until 'evpn vm activate'. The device's name and namespace default to the source's.`
	command.Example = "  evpn vm prepare --admin rack.sock --rack 1 --vni 100 --mac 02:00:00:00:00:14 --to-rack 2 --to-interface vm2"
	destination.addFlags(command, &options)
	addDeviceFlags(command, &device, "to-")
	return command
}

func newPauseCommand() *cobra.Command {
	var options vmOptions
	command := options.newCommand("pause", "Queue a prepared VM's frames at its destination", "paused in", func(ctx context.Context) (admin.VM, error) {
		return admin.PauseVM.Call(ctx, options.client, options.vm.GetName())
	})
	command.Long = `Stop the delivery of unicast frames to the source of a prepared migration, just before its guest stops.
They wait at the destination until its activation. After 5 s, or 'evpn vm activate' at the source, the source gets frames again.`
	command.Example = "  evpn vm pause --admin rack.sock --rack 1 --vni 100 --mac 02:00:00:00:00:14"
	requireFlags(command, "mac")
	return command
}

func newActivateCommand() *cobra.Command {
	var options vmOptions
	command := options.newCommand("activate", "Move a VM's address to its inactive port", "activated in", func(ctx context.Context) (admin.VM, error) {
		return admin.ActivateVM.Call(ctx, options.client, options.vm.GetName())
	})
	command.Example = "  evpn vm activate --admin rack.sock --rack 2 --vni 100 --mac 02:00:00:00:00:14"
	requireFlags(command, "mac")
	return command
}
