package operatorcmd

import (
	"context"
	"errors"
	"fmt"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/client"
	"bilvane.example/evpn/internal/cli/result"

	"github.com/spf13/cobra"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/ops/operator"
)

func newShowCommand() *cobra.Command {
	options := &queryOptions{}
	command := &cobra.Command{
		Use:   "show",
		Short: "Inspect the running lab, or nodes by their sockets",
		Long: `Inspect the nodes of the running lab, some of them (--node), or any nodes by their sockets (--admin).
--json prints a list with one {node, result or error} per node.

Exit codes: 0 on success; 1 if some nodes did not answer, a node is not serving (status), or
nothing matched; 2 if no node answered or the command line is invalid.`,
		Example: `  evpn show status
  evpn show peers --node switch-0
  evpn show es --rack 1
  evpn show mac 02:00:00:00:00:01
  evpn show status --admin /run/evpn/reflector.sock --json`,
		Args: cobra.NoArgs,
		RunE: result.ShowHelp,
	}
	options.register(command)
	command.PersistentFlags().StringSliceVar(&options.nodeNames, "node", nil, "`name` or router ID of a node, such as switch-3; may be repeated")
	cobra.CheckErr(command.RegisterFlagCompletionFunc("node", options.completeNodes(api.RoleReflector, api.RoleSwitch, api.RoleRack)))
	command.AddCommand(
		newShowStatusCommand(options), newShowSegmentsCommand(options), newShowForwardersCommand(options),
		newShowMACCommand(options), newShowIPCommand(options), newShowVNICommand(options), newShowRoutesCommand(options),
		newShowListCommand(options, "peers", "BGP sessions", (*client.Client).GetPeers, formatPeer, api.RoleReflector, api.RoleSwitch),
		newShowListCommand(options, "bfd", "BFD sessions", client.Bind(api.ListBFDSessions, api.Empty{}), formatBFDSession, api.RoleReflector, api.RoleSwitch),
		newShowListCommand(options, "links", "links as their racks see them", (*client.Client).GetLinks, formatLink, api.RoleRack),
	)
	command.PersistentPreRun = func(*cobra.Command, []string) { options.isPartial = len(options.nodeNames) > 0 }
	return command
}

func newShowStatusCommand(options *queryOptions) *cobra.Command {
	return options.withFabric(&cobra.Command{
		Use:     "status",
		Short:   "Show the health of each node, or all counters of one",
		Example: "  evpn show status\n  evpn show status --node reflector-0",
		Args:    cobra.NoArgs,
	}, func(command *cobra.Command, nodes *operator.Fabric, _ []string) error {
		targets, err := options.selectTargets(nodes, api.RoleReflector, api.RoleSwitch, api.RoleRack)
		if err != nil {
			return err
		}
		return runQuery(command, nodes, targets, (*client.Client).GetStatus, func(answers []nodeAnswer[api.Status]) error {
			if len(targets) == 1 {
				return writeStatusDetail(command.OutOrStdout(), answers[0].Result)
			}
			return writeStatusTable(command.OutOrStdout(), answers, nodes.GetName)
		}, requireServing)
	})
}

func requireServing(answers []nodeAnswer[api.Status]) error {
	var names []string
	for _, answer := range answers {
		if !answer.Result.IsServing {
			names = append(names, answer.Node)
		}
	}
	if len(names) > 0 {
		return fmt.Errorf("not serving: %s", abbreviateNames(names))
	}
	return nil
}

// newShowListCommand returns a command without flags of its own that asks the nodes of roles.
func newShowListCommand[Row any](
	options *queryOptions, name, subject string, query operator.Query[[]Row], format func(Row) []field, roles ...api.Role,
) *cobra.Command {
	return options.withFabric(&cobra.Command{
		Use: name, Short: "Show " + subject, Example: "  evpn show " + name, Args: cobra.NoArgs,
	}, func(command *cobra.Command, nodes *operator.Fabric, _ []string) error {
		targets, err := options.selectTargets(nodes, roles...)
		if err != nil {
			return err
		}
		return showRows(command, nodes, targets, query, format, errors.New("no "+name))
	})
}

// selectRackSwitches returns the nodes that --node names, or else the switches of rack.
func (options *queryOptions) selectRackSwitches(ctx context.Context, nodes *operator.Fabric, rack fabric.RackID) ([]*operator.Node, error) {
	targets, err := options.selectTable(ctx, nodes)
	if err != nil || len(options.nodeNames) > 0 || rack == fabric.NoRack {
		return targets, err
	}
	if switches, err := nodes.ListRackSwitches(ctx, targets[0], rack); err != nil || len(switches) > 0 {
		return switches, err
	}
	return targets, nil
}

func newShowSegmentsCommand(options *queryOptions) *cobra.Command {
	var rack fabric.RackID
	command := options.withRouters(&cobra.Command{
		Use:     "es",
		Short:   "Show Ethernet segments (racks) and the state of their attachments",
		Long:    "Show Ethernet segments as one reflector has them, or one rack as each of its switches has it.\nThe exit code is 1 if their settings for the rack differ.",
		Example: "  evpn show es\n  evpn show es --rack 1",
		Args:    cobra.NoArgs,
	}, func(command *cobra.Command, nodes *operator.Fabric, _ []string) error {
		targets, err := options.selectRackSwitches(command.Context(), nodes, rack)
		if err != nil {
			return err
		}
		return showRows(command, nodes, targets, selectRack(rack), formatEthernetSegment, errors.New("no Ethernet segment matches"), requireEqualSettings)
	})
	addRackFlag(command, &rack, "show only this ")
	return command
}

// selectRack returns the query for rack, or for all racks if it is fabric.NoRack.
func selectRack(rack fabric.RackID) operator.Query[[]api.EthernetSegmentInfo] {
	if rack == fabric.NoRack {
		return client.ListRacks()
	}
	return client.ListRacks(rack)
}

func requireEqualSettings(answers []nodeAnswer[[]api.EthernetSegmentInfo]) error {
	firstByRack := map[fabric.RackID]nodeAnswer[string]{}
	for _, answer := range answers {
		for _, segment := range answer.Result {
			switch first, isSeen := firstByRack[segment.Rack]; {
			case !segment.IsLocal:
			case !isSeen:
				firstByRack[segment.Rack] = nodeAnswer[string]{Node: answer.Node, Result: segment.Settings}
			case first.Result != segment.Settings:
				return fmt.Errorf("configuration mismatch on rack %d: %s has %s; %s has %s", segment.Rack, first.Node, first.Result, answer.Node, segment.Settings)
			}
		}
	}
	return nil
}

func newShowForwardersCommand(options *queryOptions) *cobra.Command {
	var filter api.ElectionFilter
	command := options.withRouters(&cobra.Command{
		Use:     "df --rack ID",
		Short:   "Show a rack's designated forwarder of each tenant segment, and why it won",
		Long:    "Ask each switch of a rack for its elections. A tenant segment on which they disagree has several rows.",
		Example: "  evpn show df --rack 1\n  evpn show df --rack 1 --vni 3",
		Args:    cobra.NoArgs,
	}, func(command *cobra.Command, nodes *operator.Fabric, _ []string) error {
		targets, err := options.selectRackSwitches(command.Context(), nodes, filter.Rack)
		if err != nil {
			return err
		}
		if targets[0].Role != api.RoleSwitch {
			return fmt.Errorf("switch of rack %d %w", filter.Rack, operator.ErrNotFound)
		}
		return showRows(command, nodes, targets, client.Bind(api.ListElections, filter), formatElection,
			fmt.Errorf("rack %d hosts no matching tenant segment", filter.Rack))
	})
	addRackFlag(command, &filter.Rack, "")
	addVNIFlag(command, &filter.VNI)
	requireFlags(command, "rack")
	return command
}
