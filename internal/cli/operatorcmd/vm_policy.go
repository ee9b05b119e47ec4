package operatorcmd

import (
	"context"
	"encoding"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
)

// portFlags holds the address lists of the flags that set what a port may send.
type portFlags struct {
	macs, ips, prefixes []string
	egressRate          string
}

func (port *portFlags) addFlags(command *cobra.Command, vm *api.VM) {
	flags := command.Flags()
	flags.StringSliceVar(&port.macs, "macs", nil, "further MAC `addresses` that the VM may send from")
	flags.StringSliceVar(&port.ips, "ips", nil, "the only IPv4 and IPv6 `addresses` that the VM may use, besides its link-local one")
	flags.StringSliceVar(&port.prefixes, "prefixes", nil, "the `prefixes` that the network of the VM's subnet routes to it, and that it may send from")
	flags.StringVar(&port.egressRate, "egress-rate", "0", "highest `rate` at which the VM may send, such as 100Mbit, or 0 for no limit")
	flags.BoolVar(&vm.AllowsDHCPServer, "allow-dhcp-server", false, "let a VM with --ips be a DHCP server or relay")
	flags.BoolVar(&vm.AllowsRouterAdvertisements, "allow-router-advertisements", false, "let a VM with --ips send router advertisements and IPv6 redirects")
}

func (port *portFlags) parseInto(vm *api.VM) error {
	var macsErr, ipsErr, prefixesErr error
	vm.MACs, macsErr = parseAddresses[fabric.MAC]("--macs", port.macs)
	vm.IPs, ipsErr = parseAddresses[fabric.IP]("--ips", port.ips)
	vm.Prefixes, prefixesErr = parseAddresses[netip.Prefix]("--prefixes", port.prefixes)
	rate, rateErr := api.ParseBitRate(port.egressRate)
	if vm.EgressRate = rate; rateErr != nil {
		rateErr = fmt.Errorf("--egress-rate: %w", rateErr)
	}
	return errors.Join(macsErr, ipsErr, prefixesErr, rateErr)
}

func parseAddresses[Address any, Pointer interface {
	*Address
	encoding.TextUnmarshaler
}](flagName string, texts []string) ([]Address, error) {
	addresses := make([]Address, len(texts))
	for index, text := range texts {
		if err := Pointer(&addresses[index]).UnmarshalText([]byte(strings.TrimSpace(text))); err != nil {
			return nil, fmt.Errorf("%s: %w", flagName, err)
		}
	}
	return addresses, nil
}

func newUpdateCommand() *cobra.Command {
	var options vmOptions
	var port portFlags
	var destinationPath string
	var command *cobra.Command
	command = options.newCommand("update", "Change the addresses and the rate that a running VM may use", "updated in", func(ctx context.Context) (api.VM, error) {
		vm, flags := &options.vm, command.Flags()
		if err := port.parseInto(vm); err != nil {
			return *vm, err
		}
		return options.updateVM(ctx, command, destinationPath, api.UpdateRequest{
			VMName: vm.GetName(), IPs: selectIfChanged(flags, "ips", &vm.IPs), MACs: selectIfChanged(flags, "macs", &vm.MACs),
			Prefixes:                   selectIfChanged(flags, "prefixes", &vm.Prefixes),
			EgressRate:                 selectIfChanged(flags, "egress-rate", &vm.EgressRate),
			AllowsDHCPServer:           selectIfChanged(flags, "allow-dhcp-server", &vm.AllowsDHCPServer),
			AllowsRouterAdvertisements: selectIfChanged(flags, "allow-router-advertisements", &vm.AllowsRouterAdvertisements),
		})
	})
	command.Long = `Change the addresses and the rate that a running VM may use. Each flag replaces its setting, and the others stay. --ips "" lets
the VM use any IP again. The VM's inactive and superseded ports change too, in each process that the command knows.`
	command.Example = "  evpn vm update --admin rack.sock --rack 1 --vni 100 --mac 02:00:00:00:00:14 --ips 192.168.0.20,192.168.0.21"
	port.addFlags(command, &options.vm)
	options.addSearchFlag(command)
	command.Flags().StringVar(&destinationPath, "to-admin", "", "admin `socket` of the destination of a prepared migration, if it is another process")
	command.MarkFlagsMutuallyExclusive("to-admin", "inventory")
	command.MarkFlagsOneRequired("ips", "prefixes", "macs", "egress-rate", "allow-dhcp-server", "allow-router-advertisements")
	options.requireExistingVM(command)
	return command
}

func selectIfChanged[Value any](flags *pflag.FlagSet, name string, value *Value) *Value {
	if flags.Changed(name) {
		return value
	}
	return nil
}

// updateVM first updates the other ports at which the guest can arrive. If it misses the target of a prepared migration, the VM's rack refuses.
func (options *vmOptions) updateVM(ctx context.Context, command *cobra.Command, destinationPath string, request api.UpdateRequest) (api.VM, error) {
	if current, err := options.client.FindVM(ctx, request.VMName); err != nil {
		return api.VM{}, err
	} else if current != nil && current.State.IsActive() {
		ports, err := options.listPorts(ctx, command, destinationPath)
		if err != nil {
			return api.VM{}, err
		}
		// A search of every rack process can outlast the timeout of ctx.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(command.Context(), vmCallTimeout)
		defer cancel()
		for _, port := range ports {
			if port.State != api.VMInactive && port.State != api.VMSuperseded {
				continue
			}
			other := request
			other.Rack = port.Rack
			if _, err := api.UpdateVM.Call(ctx, port.client, other); err != nil {
				return api.VM{}, err
			}
			request.UpdatedRacks = append(request.UpdatedRacks, port.Rack)
		}
	}
	return api.UpdateVM.Call(ctx, options.client, request)
}

// hostedVM is a VM with the client of its rack process.
type hostedVM struct {
	api.VMStatus
	client *client.Client
}

// listPorts returns the ports of options.vm in any rack. It omits the processes of an inventory that do not answer.
func (options *vmOptions) listPorts(ctx context.Context, command *cobra.Command, destinationPath string) (ports []hostedVM, _ error) {
	filter := api.VMFilter{VNI: options.vm.VNI, MAC: options.vm.MAC}
	addPorts := func(client *client.Client, list []api.VMStatus) {
		for _, status := range list {
			ports = append(ports, hostedVM{status, client})
		}
	}
	if options.nodes != nil {
		found, err := options.searchPorts(command, filter)
		for index, answer := range found.Answers {
			addPorts(found.Hosts[index].Client, answer.Result)
		}
		return ports, err
	}
	clients := []*client.Client{options.client}
	if destinationPath != "" {
		clients = append(clients, client.NewUnix(destinationPath))
	}
	for _, client := range clients {
		list, err := client.ListVMs(ctx, filter)
		if err != nil {
			return nil, err
		}
		addPorts(client, list)
	}
	return ports, nil
}

func formatDrops(drops api.PortDrops) string {
	var counts []string
	for _, reason := range slices.Sorted(maps.Keys(drops)) {
		counts = append(counts, fmt.Sprintf("%s=%d", reason, drops[reason]))
	}
	return strings.Join(counts, ",")
}
