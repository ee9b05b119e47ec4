package operatorcmd

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/ops/operator"
)

// The EVPN route types of RFC 7432 that a node stores.
const (
	routeTypeAutoDiscovery   = 1
	routeTypeMACIP           = 2
	routeTypeMulticast       = 3
	routeTypeEthernetSegment = 4
)

// macEntry is an address with the attachments that carry its traffic.
type macEntry struct {
	fabric.Address
	ESI     string            `json:"esi"`
	IsLocal bool              `json:"local"`
	VTEPs   []fabric.RouterID `json:"vteps"`
}

// routeEntry is a record in the notation of FRR's "show bgp l2vpn evpn route".
type routeEntry struct {
	Type     int               `json:"type"`
	Network  string            `json:"network"`
	VNI      fabric.VNI        `json:"vni,omitempty"`
	NextHops []fabric.RouterID `json:"next_hops"`
	ESI      string            `json:"esi"`
	Sequence fabric.Sequence   `json:"sequence"`
	// Route is set for type 5.
	Route *api.Route `json:"route,omitempty"`
}

func addAddressFlags(command *cobra.Command, filter *api.AddressFilter) {
	addVNIFlag(command, &filter.VNI)
	addRackFlag(command, &filter.Rack, "only this ")
	command.Flags().IntVar(&filter.Limit, "limit", 1000, "list at most `N` addresses per node")
}

func reportTruncation(command *cobra.Command, count, limit int) {
	if count > 0 && count == limit {
		command.PrintErrf("evpn: stopped at --limit %d\n", limit)
	}
}

// listMACEntries also returns the node's racks, and reports on stderr if filter.Limit may have cut the list.
func listMACEntries(
	ctx context.Context, command *cobra.Command, nodeClient *client.Client, filter api.AddressFilter,
) (entries []macEntry, segments []api.EthernetSegmentInfo, err error) {
	if segments, err = selectRack(filter.Rack)(nodeClient, ctx); err != nil {
		return nil, nil, err
	}
	records, err := client.Bind(api.ListAddresses, filter)(nodeClient, ctx)
	reportTruncation(command, len(records), filter.Limit)
	byRack := map[fabric.RackID]macEntry{}
	for _, segment := range segments {
		byRack[segment.Rack] = macEntry{ESI: segment.ESI, IsLocal: segment.IsLocal, VTEPs: listVTEPs(segment.Members)}
	}
	for _, record := range records {
		if entry := byRack[record.Rack]; !record.IsWithdrawn() {
			entry.Address = record
			entries = append(entries, entry)
		}
	}
	return entries, segments, err
}

func listVTEPs(members []api.MemberInfo) (vteps []fabric.RouterID) {
	for _, member := range members {
		if member.State != fabric.LinkDown.String() && member.IsReachable {
			vteps = append(vteps, member.Switch)
		}
	}
	return vteps
}

func newShowMACCommand(options *queryOptions) *cobra.Command {
	var filter api.AddressFilter
	command := options.withRouters(&cobra.Command{
		Use:     "mac [ADDRESS]",
		Short:   "Show a node's MAC table, or where each node has one address",
		Example: "  evpn show mac --vni 1 --node switch-0\n  evpn show mac 02:00:00:00:00:01\n  evpn show mac 0200.0000.000a --vni 100 --admin switch.sock",
		Args: cobra.MatchAll(cobra.MaximumNArgs(1), func(_ *cobra.Command, arguments []string) (err error) {
			if len(arguments) > 0 {
				filter.MAC, err = fabric.ParseMAC(arguments[0])
			}
			return err
		}),
	}, func(command *cobra.Command, nodes *operator.Fabric, arguments []string) error {
		if len(arguments) > 0 {
			return showAddress(command, options, nodes, fabric.Key{VNI: filter.VNI, MAC: filter.MAC})
		}
		targets, err := options.selectTable(command.Context(), nodes)
		if err != nil {
			return err
		}
		return showRows(command, nodes, targets, func(nodeClient *client.Client, ctx context.Context) ([]macEntry, error) {
			entries, _, err := listMACEntries(ctx, command, nodeClient, filter)
			return entries, err
		}, formatMACEntry, errors.New("no address matches"))
	})
	addAddressFlags(command, &filter)
	return command
}

func showAddress(command *cobra.Command, options *queryOptions, nodes *operator.Fabric, key fabric.Key) error {
	targets, err := options.selectTargets(nodes, api.RoleReflector, api.RoleSwitch)
	if err != nil {
		return err
	}
	if key.VNI == 0 {
		record, err := nodes.FindAddress(command.Context(), key.MAC.String())
		if err != nil {
			return err
		}
		key = record.Key
	}
	return showRows(command, nodes, targets, func(nodeClient *client.Client, ctx context.Context) ([]api.AddressInfo, error) {
		info, err := nodeClient.GetAddress(ctx, key)
		if info == nil {
			return nil, err
		}
		return []api.AddressInfo{*info}, err
	}, formatAddress, fmt.Errorf("no node has %v in tenant segment %d", key.MAC, key.VNI))
}

func newShowVNICommand(options *queryOptions) *cobra.Command {
	var filter api.TenantSegmentFilter
	command := options.withRouters(&cobra.Command{
		Use:     "vni",
		Short:   "Show tenant segments: all of them, or those that a switch imports",
		Example: "  evpn show vni\n  evpn show vni --node switch-0",
		Args:    cobra.NoArgs,
	}, func(command *cobra.Command, nodes *operator.Fabric, _ []string) error {
		targets, err := options.selectTable(command.Context(), nodes)
		if err != nil {
			return err
		}
		return showRows(command, nodes, targets, client.Bind(api.ListTenantSegments, filter), formatTenantSegment, errors.New("no tenant segment matches"))
	})
	addVNIFlag(command, &filter.VNI)
	return command
}

func newShowRoutesCommand(options *queryOptions) *cobra.Command {
	var filter api.AddressFilter
	var routeTypes []int
	var network string
	command := options.withRouters(&cobra.Command{
		Use:     "routes",
		Short:   "Show EVPN routes of types 1 to 5",
		Example: "  evpn show routes --rack 1\n  evpn show routes --vni 3 --node switch-0\n  evpn show routes --type 1,4\n  evpn show routes --network blue",
		Args:    cobra.NoArgs,
	}, func(command *cobra.Command, nodes *operator.Fabric, _ []string) error {
		for _, routeType := range routeTypes {
			if routeType < routeTypeAutoDiscovery || routeType > routeTypePrefix {
				return fmt.Errorf("--type: %d is not stored: expected 1 to 5", routeType)
			}
		}
		targets, err := options.selectTable(command.Context(), nodes)
		if err != nil {
			return err
		}
		return showRows(command, nodes, targets, func(nodeClient *client.Client, ctx context.Context) (routes []routeEntry, err error) {
			if slices.Contains(routeTypes, routeTypePrefix) {
				routes, err = listPrefixRoutes(ctx, nodeClient, filter, network)
				if reportTruncation(command, len(routes), filter.Limit); err != nil || network != "" {
					return routes, err
				}
			}
			var entries []macEntry
			var segments []api.EthernetSegmentInfo
			if slices.Contains(routeTypes, routeTypeMACIP) || slices.Contains(routeTypes, routeTypeMulticast) {
				entries, segments, err = listMACEntries(ctx, command, nodeClient, filter)
			} else {
				segments, err = selectRack(filter.Rack)(nodeClient, ctx)
			}
			if filter.VNI != 0 {
				segments = nil
			}
			return slices.DeleteFunc(append(listRoutes(entries, segments), routes...), func(route routeEntry) bool { return !slices.Contains(routeTypes, route.Type) }), err
		}, formatRoute, errors.New("no route matches"))
	})
	addAddressFlags(command, &filter)
	command.Flags().IntSliceVar(&routeTypes, "type", []int{routeTypeAutoDiscovery, routeTypeMACIP, routeTypeMulticast, routeTypeEthernetSegment, routeTypePrefix}, "route `types` to list")
	command.Flags().StringVar(&network, "network", "", "only the type 5 routes of the network with this `name` or ID")
	command.MarkFlagsMutuallyExclusive("network", "type")
	return command
}

func listRoutes(entries []macEntry, segments []api.EthernetSegmentInfo) (routes []routeEntry) {
	for _, segment := range segments {
		for _, member := range segment.Members {
			// The single-homed hosts of a third-party switch have no Ethernet segment.
			if member.State == fabric.LinkDown.String() || segment.ESI == (fabric.ESI{}).String() {
				continue
			}
			route := routeEntry{NextHops: []fabric.RouterID{member.Switch}, ESI: segment.ESI, Sequence: member.Sequence}
			route.Type, route.Network = routeTypeAutoDiscovery, fmt.Sprintf("[1]:[4294967295]:[%s]:[32]:[%v]", segment.ESI, member.Switch)
			if routes = append(routes, route); member.IsThirdParty {
				continue
			}
			route.Type, route.Network = routeTypeEthernetSegment, fmt.Sprintf("[4]:[%s]:[32]:[%v]", segment.ESI, member.Switch)
			routes = append(routes, route)
		}
	}
	for _, entry := range entries {
		if entry.MAC == packet.GetRackMAC(entry.Rack) {
			for _, vtep := range entry.VTEPs {
				routes = append(routes, routeEntry{
					Type: routeTypeMulticast, Network: fmt.Sprintf("[3]:[0]:[32]:[%v]", vtep), VNI: entry.VNI, NextHops: []fabric.RouterID{vtep}, Sequence: entry.Sequence,
				})
			}
			continue
		}
		network := fmt.Sprintf("[2]:[0]:[48]:[%v]", entry.MAC)
		if entry.IP != 0 {
			network += fmt.Sprintf(":[32]:[%v]", entry.IP)
		}
		routes = append(routes, routeEntry{
			Type: routeTypeMACIP, Network: network, VNI: entry.VNI, NextHops: entry.VTEPs, ESI: entry.ESI, Sequence: entry.Sequence,
		})
	}
	return routes
}

func formatMACEntry(entry macEntry) []field {
	return []field{
		{"vni", entry.VNI}, {"mac", entry.MAC}, {"ip", entry.IP}, {"type", formatLocality(entry.IsLocal)},
		{"rack", entry.Rack}, {"es", entry.ESI}, {"vteps", joinValues(entry.VTEPs)}, {"seq", fabric.FormatMobility(entry.Mobility)},
	}
}

func formatRoute(route routeEntry) []field {
	if route.Route != nil {
		return []field{{"network", route.Network}, {"vni", route.VNI}, {"next_hop", describeRoute(route.Route) + " of " + route.Route.Network}, {"esi", ""}, {"sequence", ""}}
	}
	return []field{{"network", route.Network}, {"vni", route.VNI}, {"next_hop", joinValues(route.NextHops)}, {"esi", route.ESI}, {"sequence", route.Sequence}}
}

func formatTenantSegment(segment api.TenantSegment) []field {
	return []field{
		{"vni", segment.VNI}, {"type", "L2"}, {"macs", segment.MACCount}, {"arps", segment.IPCount},
		{"racks", segment.RackCount}, {"withdrawn", segment.TombstoneCount},
	}
}
