package operatorcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
	"bilvane.example/evpn/internal/cli/result"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/ops/operator"
)

func newNetworkCommand() *cobra.Command {
	options := &queryOptions{}
	command := &cobra.Command{
		Use:   "network",
		Short: "Route between the tenant segments of a tenant",
		Long: `A network is one tenant's set of subnets. Every switch routes between them, and is their gateway.
Each change returns once it is durable, and can be repeated. A removal succeeds only once every switch and reflector has it.

Exit codes: 0 on success; 1 if a change is refused, nothing matched, or a listed network is in a conflict; 2 on any other error.`,
		Example: `  evpn network create blue --vni 50001 -i inventory.yaml
  evpn network add-subnet blue --vni 101 --gateway 10.0.1.1/24,fd00:1::1/64 --dhcp -i inventory.yaml
  evpn network list -i inventory.yaml`,
		Args: cobra.NoArgs,
		RunE: result.ShowHelp,
	}
	options.register(command)
	command.PersistentFlags().StringSliceVar(&options.nodeNames, "node", nil, "`name` or router ID of the node to ask")
	command.AddCommand(
		newCreateNetworkCommand(options), newAddSubnetCommand(options), newRemoveSubnetCommand(options), newDeleteNetworkCommand(options), newListNetworksCommand(options),
	)
	return command
}

// changeNetwork runs change on a reflector, and prints its response or summary.
func changeNetwork[Response any](command *cobra.Command, options *queryOptions, nodes *operator.Fabric, name string, change operator.Query[Response], summary string) error {
	// JSON would replace the bytes of a name that is not UTF-8.
	if err := vrf.ValidateName(name); err != nil {
		return err
	}
	targets, err := options.selectVoter(command.Context(), nodes)
	if err != nil {
		return err
	}
	if targets[0].Role == api.RoleSwitch || targets[0].Role == api.RoleRack {
		return fmt.Errorf("%s is a %s, expected a serving reflector", targets[0].Name, targets[0].Role)
	}
	timeout := nodes.Timeout
	if !command.Flags().Changed("timeout") {
		timeout += api.NetworkChangeTimeout
	}
	ctx, cancel := context.WithTimeout(command.Context(), timeout)
	defer cancel()
	response, err := change(targets[0].Client, ctx)
	switch code := api.GetErrorCode(err); {
	case code == api.CodeConflict || code == api.CodeNotFound:
		return result.NewNegative(err)
	case err != nil:
		return fmt.Errorf("%s: %w", targets[0].Name, err)
	}
	return result.Write(command, response, result.FormatLine("%s", summary))
}

func (options *queryOptions) selectVoter(ctx context.Context, nodes *operator.Fabric) ([]*operator.Node, error) {
	if len(options.nodeNames) > 0 || len(nodes.Nodes) == 1 {
		return options.selectTargets(nodes)
	}
	voter, err := nodes.SelectVoter(ctx)
	return []*operator.Node{voter}, err
}

func addRequiredVNIFlag(command *cobra.Command, vni *fabric.VNI, usage string) {
	command.Flags().Uint32Var((*uint32)(vni), "vni", 0, usage)
	requireFlags(command, "vni")
}

func addForceFlag(command *cobra.Command, isForced *bool) {
	command.Flags().BoolVar(isForced, "force", false, "succeed although an unreachable switch or reflector lacks the removal of the VNI, and may route it in its former network")
}

func newCreateNetworkCommand(options *queryOptions) *cobra.Command {
	var request api.CreateNetworkRequest
	command := options.withRouters(&cobra.Command{
		Use: "create NAME --vni NUMBER", Short: "Create a network without subnets", Args: cobra.ExactArgs(1),
		Example: "  evpn network create blue --vni 50001 -i inventory.yaml",
	}, func(command *cobra.Command, nodes *operator.Fabric, arguments []string) error {
		request.Name = arguments[0]
		return changeNetwork(command, options, nodes, request.Name, client.Bind(api.CreateNetwork, request), fmt.Sprintf("Network %s has the L3 VNI %d.", request.Name, request.VNI))
	})
	addRequiredVNIFlag(command, &request.VNI, "the L3 VNI: a `number` that no tenant segment has")
	addForceFlag(command, &request.IsForced)
	return command
}

func newAddSubnetCommand(options *queryOptions) *cobra.Command {
	var request api.AddSubnetRequest
	var gateways, servers []string
	command := options.withRouters(&cobra.Command{
		Use: "add-subnet NETWORK --vni NUMBER --gateway ADDRESSES", Short: "Route a tenant segment in a network, or change its settings there", Args: cobra.ExactArgs(1),
		Example: "  evpn network add-subnet blue --vni 101 --gateway 10.0.1.1/24,fd00:1::1/64 --dhcp --dns 10.0.0.2 -i inventory.yaml",
	}, func(command *cobra.Command, nodes *operator.Fabric, arguments []string) error {
		var gatewayErr, dnsErr error
		request.Network = arguments[0]
		request.Gateways, gatewayErr = parseAddresses[netip.Prefix]("--gateway", gateways)
		request.DNS, dnsErr = parseAddresses[netip.Addr]("--dns", servers)
		if err := errors.Join(gatewayErr, dnsErr); err != nil {
			return err
		}
		summary := fmt.Sprintf("Network %s has the subnet %d, with the gateway %s.", request.Network, request.VNI, joinValues(request.Gateways))
		return changeNetwork(command, options, nodes, request.Network, client.Bind(api.AddSubnet, request), summary)
	})
	addRequiredVNIFlag(command, &request.VNI, "the `number` of the tenant segment")
	flags := command.Flags()
	flags.StringSliceVar(&gateways, "gateway", nil, "the gateway's IPv4 and IPv6 `addresses`, each with the length of its prefix")
	flags.BoolVar(&request.HasDHCP, "dhcp", false, "lease each VM its --ips, and send router advertisements")
	flags.StringSliceVar(&servers, "dns", nil, "the `addresses` of the DNS servers in a lease")
	addForceFlag(command, &request.IsForced)
	requireFlags(command, "gateway")
	return command
}

func newRemoveSubnetCommand(options *queryOptions) *cobra.Command {
	var request api.RemoveSubnetRequest
	command := options.withRouters(&cobra.Command{
		Use: "remove-subnet NETWORK --vni NUMBER", Short: "Stop routing a tenant segment; its VMs stay", Args: cobra.ExactArgs(1),
		Example: "  evpn network remove-subnet blue --vni 101 -i inventory.yaml",
	}, func(command *cobra.Command, nodes *operator.Fabric, arguments []string) error {
		request.Network = arguments[0]
		return changeNetwork(command, options, nodes, request.Network, client.Bind(api.RemoveSubnet, request), fmt.Sprintf("Network %s has no subnet %d.", request.Network, request.VNI))
	})
	addRequiredVNIFlag(command, &request.VNI, "the `number` of the tenant segment")
	addForceFlag(command, &request.IsForced)
	return command
}

func newDeleteNetworkCommand(options *queryOptions) *cobra.Command {
	var request api.NetworkName
	command := options.withRouters(&cobra.Command{
		Use: "delete NETWORK", Short: "Delete a network with its subnets; their VMs stay", Args: cobra.ExactArgs(1),
		Example: "  evpn network delete blue -i inventory.yaml",
	}, func(command *cobra.Command, nodes *operator.Fabric, arguments []string) error {
		request.Network = arguments[0]
		return changeNetwork(command, options, nodes, request.Network, client.Bind(api.DeleteNetwork, request), fmt.Sprintf("Network %s does not exist any more.", request.Network))
	})
	addForceFlag(command, &request.IsForced)
	return command
}

func newListNetworksCommand(options *queryOptions) *cobra.Command {
	var filter api.NetworkFilter
	command := options.withRouters(&cobra.Command{
		Use: "list [NETWORK]", Short: "Show the networks, their subnets and any conflict", Args: cobra.MaximumNArgs(1),
		Example: "  evpn network list -i inventory.yaml\n  evpn network list --vni 101 --node leaf-1 -i inventory.yaml",
	}, func(command *cobra.Command, nodes *operator.Fabric, arguments []string) error {
		filter.Network = strings.Join(arguments, "")
		targets, err := options.selectTable(command.Context(), nodes)
		if err != nil {
			return err
		}
		return runQuery(command, nodes, targets, client.Bind(api.ListNetworks, filter), func(answers []nodeAnswer[[]api.Network]) error {
			rows := make([]nodeAnswer[[][]field], len(answers))
			for index, answer := range answers {
				rows[index] = nodeAnswer[[][]field]{Node: answer.Node, Result: formatNetworks(answer.Result)}
			}
			return writeTable(command.OutOrStdout(), groupRows(rows, func(row []field) []field { return row }, len(targets) > 1))
		}, func(answers []nodeAnswer[[]api.Network]) error {
			isTruncated := func(answer nodeAnswer[[]api.Network]) bool {
				return filter.Limit > 0 && len(answer.Result) == filter.Limit
			}
			if !slices.ContainsFunc(answers, isTruncated) {
				return checkNetworks(answers, filter)
			}
			reportTruncation(command, filter.Limit, filter.Limit)
			conflictFilter := api.NetworkFilter{Network: filter.Network, VNI: filter.VNI, HasConflict: true, Limit: 1}
			conflicting, err := operator.AskNodes(command.Context(), nodes, targets, client.Bind(api.ListNetworks, conflictFilter))
			return cmp.Or(checkNetworks(append(conflicting, answers...), filter), err)
		})
	})
	command.Flags().Uint32Var((*uint32)(&filter.VNI), "vni", 0, "only the networks with this subnet or L3 VNI `number`")
	command.Flags().IntVar(&filter.Limit, "limit", 1000, "list at most `N` networks, or all with 0")
	return command
}

// checkNetworks returns an error for a conflict, and if a filter has matched nothing.
func checkNetworks(answers []nodeAnswer[[]api.Network], filter api.NetworkFilter) error {
	isMatched := filter.Network == "" && filter.VNI == 0
	for _, answer := range answers {
		for _, network := range answer.Result {
			isMatched = true
			conflict := network.Conflict
			for _, subnet := range network.Subnets {
				conflict = max(conflict, subnet.Conflict)
			}
			if conflict != "" {
				return fmt.Errorf("network %s (%s) is in a conflict: %s; remove one of the two", network.Name, network.ID, conflict)
			}
		}
	}
	if !isMatched {
		return errors.New("no network matches")
	}
	return nil
}

// formatNetworks returns one row per subnet, and one for a network without any.
func formatNetworks(networks []api.Network) (rows [][]field) {
	for _, network := range networks {
		subnets := network.Subnets
		if len(subnets) == 0 {
			subnets = []api.SubnetStatus{{}}
		}
		for _, subnet := range subnets {
			dhcp := ""
			if subnet.HasDHCP {
				dhcp = "yes"
			}
			rows = append(rows, []field{
				{"network", network.Name}, {"id", network.ID}, {"l3_vni", network.VNI}, {"subnet", subnet.VNI}, {"gateway", joinValues(subnet.Gateways)},
				{"dhcp", dhcp}, {"dns", joinValues(subnet.DNS)}, {"conflict", strings.Trim(network.Conflict+"; "+subnet.Conflict, "; ")},
			})
		}
	}
	return rows
}
