package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/topology"
	"bilvane.example/evpn/internal/node"
)

func newShowCommand() *cobra.Command {
	options := &queryOptions{}
	command := &cobra.Command{
		Use:   "show",
		Short: "Inspect the running lab, or one node",
		Long: `Inspect every node of the running lab, some of them (--node), or any node by its socket (--admin).

Exit codes: 0 on success; 1 if some nodes did not answer, a node is not serving (status), or
nothing matched; 2 if no node answered or the command line is invalid.`,
		Example: `  evpn show status
  evpn show peers --node switch-0
  evpn show es --rack 1
  evpn show mac 02:00:00:00:00:01
  evpn show status --admin /run/evpn/reflector.sock --json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	flags := command.PersistentFlags()
	flags.StringVar(&options.socketPath, "admin", "", "`path` of the admin socket of one node")
	flags.StringSliceVar(&options.nodeNames, "node", nil, "`name` of a node of the running lab, such as switch-3; may be repeated")
	flags.DurationVar(&options.timeout, "timeout", 3*time.Second, "how long to wait for each node")
	flags.BoolVar(&options.isJSON, "json", false, "print a JSON list with one {node, result or error} per node")
	command.MarkFlagsMutuallyExclusive("admin", "node")
	command.AddCommand(
		newShowStatusCommand(options), newShowPeersCommand(options), newShowLinksCommand(options),
		newShowSegmentsCommand(options), newShowMACCommand(options),
	)
	return command
}

func newShowStatusCommand(options *queryOptions) *cobra.Command {
	return &cobra.Command{
		Use:     "status",
		Short:   "Show the health of each node, or all counters of one",
		Example: "  evpn show status\n  evpn show status --node reflector-0",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			targets, _, err := options.selectTargets(scenario.RoleReflector, scenario.RoleSwitch, scenario.RoleRack)
			if err != nil {
				return err
			}
			return runQuery(command, options, targets, (*admin.Client).GetStatus, func(answers []nodeAnswer[admin.Status]) error {
				if len(targets) == 1 {
					return writeStatusDetail(command.OutOrStdout(), answers[0].Result)
				}
				return writeStatusTable(command.OutOrStdout(), answers)
			}, requireServing)
		},
	}
}

func requireServing(answers []nodeAnswer[admin.Status]) error {
	var names []string
	for _, answer := range answers {
		if !answer.Result.IsServing {
			names = append(names, answer.Result.Name)
		}
	}
	if len(names) > 0 {
		return fmt.Errorf("not serving: %s", abbreviateNames(names))
	}
	return nil
}

func newShowPeersCommand(options *queryOptions) *cobra.Command {
	return &cobra.Command{
		Use:     "peers",
		Short:   "Show BGP sessions",
		Example: "  evpn show peers\n  evpn show peers --node reflector-0",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			targets, _, err := options.selectTargets(scenario.RoleReflector, scenario.RoleSwitch)
			if err != nil {
				return err
			}
			return showRows(command, options, targets, (*admin.Client).GetPeers, formatPeer, errors.New("no peers"))
		},
	}
}

func newShowLinksCommand(options *queryOptions) *cobra.Command {
	return &cobra.Command{
		Use:     "links",
		Short:   "Show links as their racks see them",
		Example: "  evpn show links",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			targets, _, err := options.selectTargets(scenario.RoleRack)
			if err != nil {
				return err
			}
			return showRows(command, options, targets, (*admin.Client).GetLinks, formatLink, errors.New("no links"))
		},
	}
}

func newShowSegmentsCommand(options *queryOptions) *cobra.Command {
	var rack uint32
	command := &cobra.Command{
		Use:     "es",
		Short:   "Show Ethernet segments (racks) and the state of their attachments",
		Long:    "Show Ethernet segments. By default each switch of the lab reports on its own racks.",
		Example: "  evpn show es\n  evpn show es --rack 1 --node reflector-0",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			targets, _, err := options.selectTargets(scenario.RoleSwitch)
			if err != nil {
				return err
			}
			isWholeLab := options.socketPath == "" && len(options.nodeNames) == 0
			return showRows(command, options, targets, func(client *admin.Client, ctx context.Context) ([]node.EthernetSegmentInfo, error) {
				segments, err := client.GetEthernetSegments(ctx)
				return slices.DeleteFunc(segments, func(segment node.EthernetSegmentInfo) bool {
					if command.Flags().Changed("rack") {
						return segment.Rack != fabric.RackID(rack)
					}
					return isWholeLab && !segment.IsLocal
				}), err
			}, formatEthernetSegment, errors.New("no Ethernet segment matches"))
		},
	}
	command.Flags().Uint32Var(&rack, "rack", 0, "show only the rack with this `ID`; a scenario's rack r has the ID r+1")
	return command
}

func newShowMACCommand(options *queryOptions) *cobra.Command {
	var vni uint32
	command := &cobra.Command{
		Use:     "mac ADDRESS",
		Short:   "Show where each node has one VM address",
		Example: "  evpn show mac 02:00:00:00:00:01\n  evpn show mac 0200.0000.000a --vni 100 --admin switch.sock",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			mac, err := fabric.ParseMAC(arguments[0])
			if err != nil {
				return err
			}
			targets, layout, err := options.selectTargets(scenario.RoleReflector, scenario.RoleSwitch)
			if err != nil {
				return err
			}
			key := fabric.Key{VNI: fabric.VNI(vni), MAC: mac}
			if vm, isLabMAC := topology.FindVM(mac); !command.Flags().Changed("vni") && isLabMAC && layout != nil && int(vm) < len(layout.VMs) {
				key.VNI = layout.VMs[vm].VNI
			}
			if key.VNI == 0 || key.VNI > fabric.MaxVNI {
				return fmt.Errorf("--vni: expected the tenant segment of %v, from 1 to %d", mac, fabric.MaxVNI)
			}
			return showRows(command, options, targets, func(client *admin.Client, ctx context.Context) ([]node.AddressInfo, error) {
				info, err := client.GetAddress(ctx, key)
				if info == nil {
					return nil, err
				}
				return []node.AddressInfo{*info}, err
			}, formatAddress, fmt.Errorf("no node has %v in tenant segment %d", mac, key.VNI))
		},
	}
	command.Flags().Uint32Var(&vni, "vni", 0, "tenant segment `number`; optional for the initial VMs of a lab")
	return command
}

// showRows runs query, and fails with errNoRows if no node returns a row.
func showRows[Row any](
	command *cobra.Command, options *queryOptions, targets []queryTarget,
	query func(*admin.Client, context.Context) ([]Row, error), format func(Row) []field, errNoRows error,
) error {
	return runQuery(command, options, targets, query, func(answers []nodeAnswer[[]Row]) error {
		return writeTable(command.OutOrStdout(), groupRows(answers, format, options.socketPath == ""))
	}, func(answers []nodeAnswer[[]Row]) error {
		if slices.ContainsFunc(answers, func(answer nodeAnswer[[]Row]) bool { return len(answer.Result) > 0 }) {
			return nil
		}
		return errNoRows
	})
}
