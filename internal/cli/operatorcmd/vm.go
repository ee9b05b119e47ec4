package operatorcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
	"bilvane.example/evpn/internal/cli/result"
	"bilvane.example/evpn/internal/ops/operator"
)

const vmCallTimeout = 10 * time.Second

// vmOptions holds the flags that name a VM and its rack process.
type vmOptions struct {
	inventoryOptions
	socketPath string
	vm         api.VM
	// shouldAskAll is that of operator.PortSearch.
	shouldAskAll bool
	// findsOpenMigration lets --name select a VM that has left in an open migration, unless a hosted one has that name.
	findsOpenMigration bool
	// nodes is nil without --inventory. client is that of the process of vm.Rack.
	nodes  *operator.Fabric
	client *client.Client
}

func newVMCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "vm", Short: "Attach, update, list, migrate and detach the VMs of a rack process",
		Example: "  evpn vm attach --admin rack.sock --rack 1 --vni 100 --mac 02:00:00:00:00:14 --ip 192.168.0.20",
		Args:    cobra.NoArgs, RunE: result.ShowHelp,
	}
	command.AddCommand(newAttachCommand(), newUpdateCommand(), newVMListCommand(), newWaitCommand(), newPrepareCommand(), newPauseCommand(), newActivateCommand(), newMigrateCommand(), newDetachCommand())
	return command
}

// openClient sets nodes and client. With an inventory, only a command that needs no rack has no client.
func (options *vmOptions) openClient(command *cobra.Command, _ []string) (err error) {
	if !command.Flags().Changed("inventory") {
		options.client = client.NewUnix(options.socketPath)
		return nil
	}
	options.isPartial = true
	options.nodes, err = options.openInventory(operator.Timeouts{Timeout: vmCallTimeout, StragglerTimeout: stragglerTimeout})
	if err == nil && command.Flags().Changed("rack") {
		var host *operator.Node
		if host, err = options.findHost(options.vm.Rack); err == nil {
			options.client = host.Client
		}
	}
	return err
}

func (options *vmOptions) findHost(rack fabric.RackID) (*operator.Node, error) {
	hosts, err := options.nodes.FindRackProcesses(rack)
	if len(hosts) == 0 {
		return nil, cmp.Or(err, fmt.Errorf("rack %d is not in %s", rack, options.inventoryPath))
	}
	return hosts[0], nil
}

func (options *vmOptions) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&options.socketPath, "admin", "", "admin `socket` of the rack process")
	flags.Uint32Var((*uint32)(&options.vm.Rack), "rack", 0, "rack `ID`")
	flags.Uint32Var((*uint32)(&options.vm.VNI), "vni", 0, "`VNI` of the tenant segment")
	flags.TextVar(&options.vm.MAC, "mac", fabric.MAC(0), "MAC `address` of the VM")
	flags.Lookup("mac").DefValue = ""
	flags.StringVar((*string)(&options.vm.PortName), "name", "", "`name` of the VM's port, which is unique in its rack")
	options.registerInventory(command)
	command.MarkFlagsOneRequired("admin", "inventory")
	command.PreRunE = options.openClient
}

// newCommand returns a command that prints the VM that run returns, after outcome.
func (options *vmOptions) newCommand(name, summary, outcome string, run func(context.Context) (api.VM, error)) *cobra.Command {
	command := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error {
		ctx, cancel := context.WithTimeout(command.Context(), vmCallTimeout)
		defer cancel()
		vm, err := run(ctx)
		if err != nil {
			return err
		}
		return result.Write(command, vm, result.FormatLine("VM %v of VNI %d %s rack %d", vm.MAC, vm.VNI, outcome, vm.Rack))
	}}
	options.addFlags(command)
	return command
}

// requireExistingVM makes command take either --rack, --vni and --mac, or --name.
func (options *vmOptions) requireExistingVM(command *cobra.Command) {
	run := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := options.resolvePortName(command); err != nil {
			return err
		}
		return run(command, arguments)
	}
}

// resolvePortName completes the rack, the VNI and the MAC of the VM with --name, and without it requires their flags.
func (options *vmOptions) resolvePortName(command *cobra.Command) error {
	if options.vm.PortName == "" {
		missing := slices.DeleteFunc([]string{"mac", "rack", "vni"}, command.Flags().Changed)
		if len(missing) > 0 {
			return fmt.Errorf(`required flag(s) "%s" not set, nor --name`, strings.Join(missing, `", "`))
		}
		return nil
	}
	if options.client == nil {
		return errors.New("--name with --inventory needs --rack: 'evpn locate --name' finds it")
	}
	ctx, cancel := context.WithTimeout(command.Context(), vmCallTimeout)
	defer cancel()
	list, err := options.listNamedVMs(ctx)
	switch {
	case err != nil:
		return err
	case len(list) == 0:
		return api.Errorf(api.CodeNotFound, "no VM has the name %q", options.vm.PortName)
	case len(list) > 1:
		return fmt.Errorf("racks %d and %d have a VM with the name %q: give --rack", list[0].Rack, list[1].Rack, options.vm.PortName)
	}
	options.vm.Rack, options.vm.VNI, options.vm.MAC = list[0].Rack, list[0].VNI, list[0].MAC
	return nil
}

func (options *vmOptions) listNamedVMs(ctx context.Context) (names []api.VMName, err error) {
	// The VM may leave or return between two calls, so a hosted one is listed last too.
	var departures []api.DepartureRequest
	hosted, err := options.client.ListVMs(ctx, options.getFilter())
	if err == nil && len(hosted) == 0 && options.findsOpenMigration {
		if departures, err = api.ListOpenMigrations.Call(ctx, options.client, options.getFilter()); err == nil && len(departures) == 0 {
			hosted, err = options.client.ListVMs(ctx, options.getFilter())
		}
	}
	for _, vm := range hosted {
		names = append(names, vm.GetName())
	}
	for _, departure := range departures {
		names = append(names, departure.VMName)
	}
	return names, err
}

func (options *vmOptions) getFilter() api.VMFilter {
	filter := options.vm.GetName().GetFilter()
	filter.PortName = options.vm.PortName
	return filter
}

func getNamespacePath(nameOrPath string) string {
	if nameOrPath == "" || strings.HasPrefix(nameOrPath, "/") {
		return nameOrPath
	}
	return filepath.Join("/run/netns", nameOrPath)
}

func addDeviceFlags(command *cobra.Command, vm *api.VM, prefix string) {
	flags := command.Flags()
	flags.StringVar(&vm.TAP, prefix+"tap", "", "existing TAP `device` whose interface is the VM")
	flags.StringVar(&vm.Interface, prefix+"interface", "", "the host's `device` of the VM, such as a TAP device that QEMU has open")
	flags.StringVar(&vm.Namespace, prefix+"netns", "", "`name` or absolute path of the device's network namespace")
}

func newAttachCommand() *cobra.Command {
	var options vmOptions
	var port portFlags
	vm := &options.vm
	command := options.newCommand("attach", "Attach a VM to a tenant segment", "attached to", func(ctx context.Context) (api.VM, error) {
		if err := port.parseInto(vm); err != nil {
			return *vm, err
		}
		if port.ips != nil && len(vm.IPs) == 0 {
			return *vm, errors.New("--ips is empty, expected at least one address")
		}
		if vm.IsInactive {
			vm.ReservedMACs = api.SelectVirtualMACs(vm.MACs)
		}
		vm.Namespace = getNamespacePath(vm.Namespace)
		return options.client.AttachVM(ctx, *vm)
	})
	command.Long = "Attach a VM to a tenant segment. Repeating the command changes nothing. With --tap, --mac defaults to the device's address."
	command.Example = `  evpn vm attach --admin rack.sock --rack 1 --vni 100 --tap eth0 --netns guest --ip 192.168.0.20
  evpn vm attach --admin rack.sock --rack 1 --vni 100 --interface vm1 --mac 02:00:00:00:00:14 --managed --ips 192.168.0.20,fd00::20`
	requireFlags(command, "rack", "vni")
	addDeviceFlags(command, vm, "")
	flags := command.Flags()
	flags.TextVar(&vm.IP, "ip", fabric.IPv4(0), "IPv4 `address` of the VM")
	flags.Lookup("ip").DefValue = ""
	port.addFlags(command, vm)
	flags.BoolVar(&vm.IsManaged, "managed", false, "announce a sequence number instead of RARP and gratuitous ARP")
	flags.Uint64Var((*uint64)(&vm.Sequence), "sequence", 0, "`number` of a managed VM, above that of its previous location (default: the wall clock)")
	flags.BoolVar(&vm.IsInactive, "inactive", false, "leave the address where it is until the guest's first RARP, or 'evpn vm activate'")
	return command
}

func newDetachCommand() *cobra.Command {
	var options vmOptions
	var request api.DetachRequest
	command := options.newCommand("detach", "Delete a VM and release its device", "detached from", func(ctx context.Context) (api.VM, error) {
		request.VMName, request.PortName = options.vm.GetName(), options.vm.PortName
		return options.client.DetachVM(ctx, request)
	})
	command.Example = "  evpn vm detach --admin rack.sock --rack 1 --vni 100 --mac 02:00:00:00:00:14"
	command.Flags().BoolVar(&request.IsMigration, "migration", false, "the VM has moved to another rack, so do not withdraw its address")
	command.Flags().BoolVar(&request.ShouldReturnToHost, "return-to-host", false, "leave the VM's --interface up, and let the host's own network stack get its frames")
	command.Flags().BoolVar(&request.IsMissingOK, "missing-ok", false, "succeed if the rack does not host the VM")
	options.findsOpenMigration = true
	options.requireExistingVM(command)
	run := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		err := run(command, arguments)
		if request.IsMissingOK && api.GetErrorCode(err) == api.CodeNotFound {
			return result.Write(command, options.vm, result.FormatLine("%v", err))
		}
		return err
	}
	return command
}

func writeVMs(list ...api.VMStatus) func(io.Writer) error {
	return func(output io.Writer) error {
		var rows [][]field
		for _, vm := range list {
			sequence, carrier, lastFrame, sentBytes, receivedBytes := "", "", "", "", ""
			if port := vm.Port; port != nil {
				carrier, sentBytes, receivedBytes = string(port.Carrier), fmt.Sprint(port.BytesSent), fmt.Sprint(port.BytesReceived)
				if lastFrame = "never"; port.LastFrameSeconds != nil {
					lastFrame = fmt.Sprintf("%.1fs", *port.LastFrameSeconds)
				}
			}
			if vm.Sequence != 0 {
				sequence = fmt.Sprint(uint64(vm.Sequence))
			}
			rows = append(rows, []field{
				{"rack", vm.Rack}, {"vni", vm.VNI}, {"mac", vm.MAC}, {"ip", vm.IP}, {"state", vm.State}, {"sequence", sequence},
				{"device", cmp.Or(vm.TAP, vm.Interface)}, {"macs", joinValues(vm.MACs)},
				{"ips", joinValues(vm.IPs)}, {"carrier", carrier}, {"last_frame", lastFrame}, {"bytes_sent", sentBytes}, {"bytes_received", receivedBytes},
				{"drops", formatDrops(vm.Drops)}, {"name", string(vm.PortName)}, {"cause", vm.Cause},
			})
		}
		return writeTable(output, rows)
	}
}

func newVMListCommand() *cobra.Command {
	var options vmOptions
	command := &cobra.Command{
		Use: "list", Short: "List the VMs of a rack process, with their states", Example: "  evpn vm list --admin rack.sock --vni 100", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.nodes != nil {
				return options.listFabricVMs(command)
			}
			ctx, cancel := context.WithTimeout(command.Context(), vmCallTimeout)
			defer cancel()
			list, err := options.client.ListPorts(ctx, options.getFilter())
			if err != nil {
				return err
			}
			return result.Write(command, list, writeVMs(list...))
		},
	}
	options.addFlags(command)
	options.addSearchFlag(command)
	return command
}

func (options *vmOptions) addSearchFlag(command *cobra.Command) {
	command.Flags().BoolVar(&options.shouldAskAll, "all-racks", false,
		fmt.Sprintf("ask every rack process of --inventory, also if it has more than %d", operator.MaxSearchedProcesses))
}

// searchPorts warns if it has not asked every rack process.
func (options *vmOptions) searchPorts(command *cobra.Command, filter api.VMFilter) (operator.PortAnswers, error) {
	ports, err := options.nodes.SearchPorts(command.Context(), operator.PortSearch{Filter: filter, KnownRacks: []fabric.RackID{options.vm.Rack}, ShouldAskAll: options.shouldAskAll})
	if err == nil && ports.IsPartial {
		command.PrintErrf("asked %d of %d rack processes, by the reflectors' records; --all-racks also finds a port that is not durable in another\n",
			len(ports.Hosts), options.nodes.Inventory.CountRackProcesses())
	}
	return ports, err
}

func (options *vmOptions) listFabricVMs(command *cobra.Command) error {
	ports, err := options.searchPorts(command, options.getFilter())
	if err != nil {
		return err
	}
	answers := ports.Answers
	if err := operator.RequireAnyAnswer(answers); err != nil {
		return err
	}
	list := []api.VMStatus{}
	for _, answer := range answers {
		list = append(list, answer.Result...)
	}
	err = result.Write(command, list, writeVMs(list...))
	if unanswered := operator.DescribeUnanswered(answers); err == nil && unanswered != nil {
		return result.NewNegative(unanswered)
	}
	return err
}

// waitForVM outlasts a restart of the rack process, but fails at once if that is not running at first.
func (options *vmOptions) waitForVM(ctx context.Context, timeout time.Duration) (vm api.VMStatus, err error) {
	deadline := time.Now().Add(timeout)
	ctx, cancel := context.WithDeadline(ctx, deadline.Add(vmCallTimeout))
	defer cancel()
	if _, err := options.client.GetStatus(ctx); err != nil && !client.IsRefusal(err) {
		return vm, err
	}
	err = options.client.RepeatAfterRestart(ctx, func() (err error) {
		// A timeout of zero would select the default.
		remaining := max(time.Until(deadline), time.Millisecond)
		vm, err = api.WaitForVM.Call(ctx, options.client, api.WaitRequest{VMName: options.vm.GetName(), TimeoutSeconds: remaining.Seconds()})
		return err
	})
	return vm, err
}

func newWaitCommand() *cobra.Command {
	var options vmOptions
	var timeout time.Duration
	command := &cobra.Command{
		Use: "wait", Short: "Wait until a VM's address is durable in its rack", Args: cobra.NoArgs,
		Long:    "Wait until a VM's address is durable in its rack. The exit code is 1 if the VM is refused, has failed, or is in another state at the timeout.",
		Example: "  evpn vm wait --admin rack.sock --rack 1 --vni 100 --mac 02:00:00:00:00:14 --timeout 30s",
		RunE: func(command *cobra.Command, _ []string) error {
			if timeout <= 0 {
				return fmt.Errorf("--timeout is %v, expected a positive duration", timeout)
			}
			vm, err := options.waitForVM(command.Context(), timeout)
			if err == nil {
				err = result.Write(command, vm, writeVMs(vm))
			}
			if err == nil && vm.NextDevice != nil {
				return result.NewNegative(fmt.Errorf("the VM has not moved to its prepared device %q", vm.NextDevice.TAP+vm.NextDevice.Interface))
			}
			if err == nil && vm.State != api.VMDurable {
				return result.NewNegative(fmt.Errorf("the VM is %s, not durable", vm.State))
			}
			return err
		},
	}
	options.addFlags(command)
	command.Flags().DurationVar(&timeout, "timeout", api.DefaultWaitSeconds*time.Second, "how long to wait")
	options.requireExistingVM(command)
	return command
}
