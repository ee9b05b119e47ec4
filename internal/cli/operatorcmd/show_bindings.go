package operatorcmd

import (
	"context"
	"errors"
	"slices"

	"github.com/spf13/cobra"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
	"bilvane.example/evpn/internal/ops/operator"
)

func newShowIPCommand(options *queryOptions) *cobra.Command {
	var filter api.AddressFilter
	command := options.withRouters(&cobra.Command{
		Use:     "ip [ADDRESS]",
		Short:   "Show the IPv6 and further IPv4 addresses that a node binds to MACs",
		Example: "  evpn show ip --vni 100 --admin switch.sock\n  evpn show ip fd00::2 --admin switch.sock",
		Args: cobra.MatchAll(cobra.MaximumNArgs(1), func(_ *cobra.Command, arguments []string) error {
			if len(arguments) == 0 {
				return nil
			}
			return filter.IP.UnmarshalText([]byte(arguments[0]))
		}),
	}, func(command *cobra.Command, nodes *operator.Fabric, _ []string) error {
		targets, err := options.selectTable(command.Context(), nodes)
		if err != nil {
			return err
		}
		return showRows(command, nodes, targets, func(nodeClient *client.Client, ctx context.Context) ([]fabric.Binding, error) {
			records, err := client.Bind(api.ListBindings, filter)(nodeClient, ctx)
			reportTruncation(command, len(records), filter.Limit)
			return slices.DeleteFunc(records, func(record fabric.Binding) bool { return record.IsWithdrawn() }), err
		}, formatBinding, errors.New("no binding matches; 'evpn show mac' lists each MAC's first IPv4 address"))
	})
	addAddressFlags(command, &filter)
	return command
}

func formatBinding(binding fabric.Binding) []field {
	return []field{{"vni", binding.VNI}, {"ip", binding.IP}, {"mac", binding.MAC}, {"rack", binding.Rack}, {"router", binding.IsRouter}, {"rank", binding.Rank}}
}
