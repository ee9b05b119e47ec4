package operatorcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/spf13/cobra"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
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
	requireFlags(command, "mac", "to-rack")
	command.MarkFlagsMutuallyExclusive("to-admin", "inventory")
	command.PreRunE = func(command *cobra.Command, arguments []string) (err error) {
		destination.client = client.NewUnix(cmp.Or(destination.socketPath, source.socketPath))
		if err = source.openClient(command, arguments); err == nil && source.nodes != nil && command.Flags().Changed("to-rack") {
			destination.client, err = source.findClient(destination.rack)
		}
		return err
	}
}

// callUninterrupted ignores the end of ctx, such as by a signal: once a VM has left its rack, it must reach another or return.
func callUninterrupted[Request, Response any](ctx context.Context, operation api.Operation[Request, Response], client *client.Client, request Request) (Response, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), vmCallTimeout)
	defer cancel()
	return operation.Call(ctx, client, request)
}

func (destination *vmDestination) migrateVM(ctx context.Context, source *client.Client, name api.VMName) (api.VM, error) {
	destinationName := api.VMName{Rack: destination.rack, VNI: name.VNI, MAC: name.MAC}
	previous, err := findVM(ctx, destination.client, destinationName)
	if err != nil {
		return api.VM{}, fmt.Errorf("the VM has not moved: %w", err)
	}
	request := api.DepartureRequest{VMName: name, TargetRack: destination.rack}
	targets, err := api.ListProbeTargets.Call(ctx, source, name)
	if err != nil {
		return api.VM{}, fmt.Errorf("the VM has not moved: %w", err)
	}
	offer, err := callUninterrupted(ctx, api.BeginMigration, source, request)
	switch {
	case client.IsRefusal(err) || isDialError(err):
		return offer, err
	case err != nil:
		return offer, fmt.Errorf("the VM may have left rack %d, so repeat the command: %w", name.Rack, err)
	}
	offer.ProbeTargets = targets
	vm, err := callUninterrupted(ctx, api.AttachVM, destination.client, offer)
	if err == nil {
		if err := destination.activateRepeatedVM(ctx, &vm, previous); err != nil {
			return vm, fmt.Errorf("rack %d did not activate the VM, so repeat the command: %w", destination.rack, err)
		}
		if _, err := callUninterrupted(ctx, api.CommitMigration, source, request); err != nil {
			return vm, fmt.Errorf("the VM is in rack %d, but rack %d did not confirm its departure, so repeat the command: %w", vm.Rack, name.Rack, err)
		}
		return vm, nil
	}
	if !canReturnToSource(&offer, err) {
		return vm, fmt.Errorf("rack %d did not confirm the VM, so repeat the command: %w", destination.rack, err)
	}
	request.IsRefused = client.IsRefusal(err) || isDialError(err)
	if _, abortErr := callUninterrupted(ctx, api.AbortMigration, source, request); abortErr != nil {
		return vm, fmt.Errorf("rack %d did not confirm the VM, and it did not return to rack %d, so repeat the command: %w", destination.rack, name.Rack, errors.Join(err, abortErr))
	}
	if !request.IsRefused {
		err = errors.Join(err, destination.detachAbortedOffer(ctx, &offer))
	}
	return vm, fmt.Errorf("the VM stays in rack %d: %w", name.Rack, err)
}

// detachAbortedOffer follows the abort of offer, whose attach had no response. A destination that restarts after the
// abort yields to the source. One that has restarted before it competes for the address, unless a device excludes that.
func (destination *vmDestination) detachAbortedOffer(ctx context.Context, offer *api.VM) error {
	if offer.TAP != "" || offer.Interface != "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), vmCallTimeout)
	defer cancel()
	restored, err := findVM(ctx, destination.client, offer.GetName())
	if restored != nil && restored.State.IsActive() && restored.Sequence == offer.Sequence {
		_, err = destination.client.DetachVM(ctx, api.DetachRequest{VMName: offer.GetName(), IsMigration: true})
	}
	if err != nil && !isDialError(err) {
		return fmt.Errorf("if the VM is active in rack %d too, detach it there with --migration: %w", offer.Rack, err)
	}
	return nil
}

// activateRepeatedVM follows the attach of vm, whose port at the destination was previous.
func (destination *vmDestination) activateRepeatedVM(ctx context.Context, vm *api.VM, previous *api.VMStatus) (err error) {
	if !vm.IsManaged && previous != nil && (previous.State == api.VMSuperseded || previous.State == api.VMInactive) {
		// Without a sequence number, the attach may have counted as a repetition.
		_, err = callUninterrupted(ctx, api.ActivateVM, destination.client, vm.GetName())
	}
	return err
}

// canReturnToSource reports whether the source may host offer again after its attach has failed with attachErr.
func canReturnToSource(offer *api.VM, attachErr error) bool {
	// Without an answer, the destination may have the VM. A device cannot be open in both racks, and a destination
	// that restarts yields to a higher sequence number. One that was only slow does not.
	isExcluded := offer.TAP != "" || offer.Interface != "" || offer.IsManaged && !errors.Is(attachErr, context.DeadlineExceeded)
	return client.IsRefusal(attachErr) || isDialError(attachErr) || isExcluded
}

// isDialError reports whether a call has failed before its request was sent.
func isDialError(err error) bool {
	networkErr, isNetworkErr := errors.AsType[*net.OpError](err)
	return isNetworkErr && networkErr.Op == "dial"
}

// findVM returns nil if the rack does not host the VM.
func findVM(ctx context.Context, client *client.Client, name api.VMName) (*api.VMStatus, error) {
	list, err := api.ListVMs.Call(ctx, client, api.VMFilter(name))
	// A zero in name selects more.
	if err != nil || len(list) != 1 || list[0].GetName() != name {
		return nil, err
	}
	return &list[0], nil
}

// attachInactiveVM makes vm an inactive port of the destination. It changes none that is active.
func (destination *vmDestination) attachInactiveVM(ctx context.Context, vm api.VM) (api.VM, error) {
	vm.Rack, vm.IsInactive = destination.rack, true
	switch previous, err := findVM(ctx, destination.client, vm.GetName()); {
	case err != nil:
		return vm, err
	case previous == nil:
	case previous.State.IsActive():
		return vm, fmt.Errorf("the VM is already %s in rack %d", previous.State, vm.Rack)
	case previous.State == api.VMSuperseded:
		// An attach could count as a repetition of the one that has made this port.
		if _, err := destination.client.DetachVM(ctx, api.DetachRequest{VMName: vm.GetName(), IsMigration: true}); err != nil {
			return vm, err
		}
	}
	return destination.client.AttachVM(ctx, vm)
}

func newMigrateCommand() *cobra.Command {
	var options vmOptions
	var destination vmDestination
	command := options.newCommand("migrate", "Move a VM and its device to another rack", "migrated to", func(ctx context.Context) (api.VM, error) {
		return destination.migrateVM(ctx, options.client, options.vm.GetName())
	})
	command.Long = `Move a running VM and its device to another rack. If that refuses, the VM stays in its rack. An interrupted
command can be repeated.`
	command.Example = "  evpn vm migrate --admin rack.sock --rack 1 --vni 100 --mac 02:00:00:00:00:14 --to-rack 2"
	destination.addFlags(command, &options)
	return command
}

func newPrepareCommand() *cobra.Command {
	var options vmOptions
	var destination vmDestination
	var device api.VM
	command := options.newCommand("prepare", "Attach the destination of a live migration, inactive", "prepared in", func(ctx context.Context) (api.VM, error) {
		name := options.vm.GetName()
		source, err := findVM(ctx, options.client, name)
		switch {
		case err != nil:
			return api.VM{}, err
		case source == nil:
			return api.VM{}, fmt.Errorf("rack %d does not host the VM %v of VNI %d", name.Rack, name.MAC, name.VNI)
		case !source.State.IsActive():
			return api.VM{}, fmt.Errorf("the VM is %s in rack %d, expected one that runs there", source.State, name.Rack)
		}
		vm := source.VM
		if vm.Sequence != 0 {
			vm.Sequence++
		}
		if vm.ProbeTargets, err = api.ListProbeTargets.Call(ctx, options.client, name); err != nil {
			return vm, err
		}
		if device.TAP != "" || device.Interface != "" {
			vm.TAP, vm.Interface = device.TAP, device.Interface
		}
		vm.Namespace = cmp.Or(getNamespacePath(device.Namespace), vm.Namespace)
		if vm, err = destination.attachInactiveVM(ctx, vm); err != nil {
			return vm, err
		}
		departing, err := api.PrepareDeparture.Call(ctx, options.client, api.DepartureRequest{VMName: name, TargetRack: vm.Rack})
		if err != nil {
			return vm, fmt.Errorf("the inactive port is in rack %d, but rack %d does not know of it: %w", vm.Rack, name.Rack, err)
		}
		departingMACs, _ := departing.SplitMACs()
		sourceMACs, _ := source.SplitMACs()
		// The source refuses an update of its own only from now on.
		if !api.IsEqualPolicy(&departing.Policy, &source.Policy) || !slices.Equal(departingMACs, sourceMACs) {
			return vm, fmt.Errorf("the VM was updated meanwhile, so its port in rack %d has the former settings: repeat the update, with --inventory or --to-admin", vm.Rack)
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
	command := options.newCommand("pause", "Queue a prepared VM's frames at its destination", "paused in", func(ctx context.Context) (api.VM, error) {
		return api.PauseVM.Call(ctx, options.client, options.vm.GetName())
	})
	command.Long = `Stop the delivery of unicast frames to the source of a prepared migration, just before its guest stops.
They wait at the destination until its activation. After 5 s, or 'evpn vm activate' at the source, the source gets frames again.`
	command.Example = "  evpn vm pause --admin rack.sock --rack 1 --vni 100 --mac 02:00:00:00:00:14"
	requireFlags(command, "mac")
	return command
}

func newActivateCommand() *cobra.Command {
	var options vmOptions
	command := options.newCommand("activate", "Move a VM's address to its inactive port", "activated in", func(ctx context.Context) (api.VM, error) {
		return api.ActivateVM.Call(ctx, options.client, options.vm.GetName())
	})
	command.Example = "  evpn vm activate --admin rack.sock --rack 2 --vni 100 --mac 02:00:00:00:00:14"
	requireFlags(command, "mac")
	return command
}
