package operatorcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"bilvane.example/evpn/internal/cli/result"

	"github.com/spf13/cobra"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/fabric"
)

const vmCallTimeout = 10 * time.Second

// vmOptions holds the flags that name a VM and its rack process.
type vmOptions struct {
	socketPath string
	vm         admin.VM
}

func newVMCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "vm", Short: "Attach, migrate and detach the VMs and TAP devices of a rack process",
		Example: "  evpn vm attach --admin rack.sock --rack 1 --vni 100 --mac 02:00:00:00:00:14 --ip 192.168.0.20",
		Args:    cobra.NoArgs, RunE: result.ShowHelp,
	}
	command.AddCommand(newAttachCommand(), newMigrateCommand(), newDetachCommand())
	return command
}

// newCommand returns a command that prints the VM that run returns, after outcome.
func (options *vmOptions) newCommand(name, summary, outcome string, run func(context.Context) (admin.VM, error)) *cobra.Command {
	command := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error {
		ctx, cancel := context.WithTimeout(command.Context(), vmCallTimeout)
		defer cancel()
		vm, err := run(ctx)
		if err != nil {
			return err
		}
		return result.Write(command, vm, result.FormatLine("VM %v of VNI %d %s rack %d", vm.MAC, vm.VNI, outcome, vm.Rack))
	}}
	flags := command.Flags()
	flags.StringVar(&options.socketPath, "admin", "", "admin `socket` of the rack process")
	flags.Uint32Var((*uint32)(&options.vm.Rack), "rack", 0, "rack `ID`")
	flags.Uint32Var((*uint32)(&options.vm.VNI), "vni", 0, "`VNI` of the tenant segment")
	flags.TextVar(&options.vm.MAC, "mac", fabric.MAC(0), "MAC `address` of the VM")
	flags.Lookup("mac").DefValue = ""
	requireFlags(command, "admin", "rack", "vni")
	return command
}

func (options *vmOptions) detachVM(ctx context.Context, isMigration bool) (admin.VM, error) {
	vm := &options.vm
	return admin.NewClient(options.socketPath).DetachVM(ctx, admin.DetachRequest{Rack: vm.Rack, VNI: vm.VNI, MAC: vm.MAC, IsMigration: isMigration})
}

func newAttachCommand() *cobra.Command {
	var options vmOptions
	vm := &options.vm
	command := options.newCommand("attach", "Attach a VM to a tenant segment", "attached to", func(ctx context.Context) (admin.VM, error) {
		if vm.Namespace != "" && !strings.HasPrefix(vm.Namespace, "/") {
			vm.Namespace = filepath.Join("/run/netns", vm.Namespace)
		}
		return admin.NewClient(options.socketPath).AttachVM(ctx, *vm)
	})
	command.Example = "  evpn vm attach --admin rack.sock --rack 1 --vni 100 --tap eth0 --netns guest --ip 192.168.0.20"
	flags := command.Flags()
	flags.StringVar(&vm.TAP, "tap", "", "existing TAP `device`, whose address is the default of --mac")
	flags.StringVar(&vm.Namespace, "netns", "", "`name` or absolute path of the device's network namespace")
	flags.TextVar(&vm.IP, "ip", fabric.IPv4(0), "IPv4 `address` of the VM")
	flags.Lookup("ip").DefValue = ""
	flags.BoolVar(&vm.IsManaged, "managed", false, "announce a sequence number instead of RARP and gratuitous ARP")
	return command
}

func newDetachCommand() *cobra.Command {
	var options vmOptions
	command := options.newCommand("detach", "Delete a VM and release its TAP device", "detached from", func(ctx context.Context) (admin.VM, error) {
		return options.detachVM(ctx, false)
	})
	command.Example = "  evpn vm detach --admin rack.sock --rack 1 --vni 100 --mac 02:00:00:00:00:14"
	requireFlags(command, "mac")
	return command
}

func newMigrateCommand() *cobra.Command {
	var options vmOptions
	var destinationRack uint32
	var destinationSocket string
	command := options.newCommand("migrate", "Move a VM to another rack", "migrated to", func(ctx context.Context) (admin.VM, error) {
		departed, err := options.detachVM(ctx, true)
		if err != nil {
			return departed, err
		}
		vm := departed
		vm.Rack = fabric.RackID(destinationRack)
		if vm, err = admin.NewClient(cmp.Or(destinationSocket, options.socketPath)).AttachVM(ctx, vm); err == nil {
			return vm, nil
		}
		if ctx.Err() != nil {
			// The destination may still attach the VM, so a rollback could leave it in both racks.
			return vm, fmt.Errorf("the VM left rack %d, and rack %d did not confirm it: %w", departed.Rack, destinationRack, err)
		}
		if _, rollbackErr := admin.NewClient(options.socketPath).AttachVM(ctx, departed); rollbackErr != nil {
			return vm, fmt.Errorf("the VM is in no rack: %w", errors.Join(err, rollbackErr))
		}
		return vm, fmt.Errorf("the VM stays in rack %d: %w", departed.Rack, err)
	})
	command.Example = "  evpn vm migrate --admin rack.sock --rack 1 --vni 100 --mac 02:00:00:00:00:14 --to-rack 2"
	command.Flags().Uint32Var(&destinationRack, "to-rack", 0, "`ID` of the destination rack")
	command.Flags().StringVar(&destinationSocket, "to-admin", "", "admin `socket` of the destination's process, if it is another")
	requireFlags(command, "mac", "to-rack")
	return command
}
