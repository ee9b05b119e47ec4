package operatorcmd

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/internal/cli/result"

	"github.com/spf13/cobra"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/ops/operator"
)

func newLocateCommand() *cobra.Command {
	var options queryOptions
	var vni fabric.VNI
	var isExhaustive, isPortName bool
	command := options.withFabric(&cobra.Command{
		Use:   "locate ADDRESS",
		Short: "Find a VM by MAC or IP: its rack, its recent moves, and the nodes that disagree",
		Long: `Find a VM by MAC or IP address: its rack, its recent moves, and the nodes that disagree.

Exit codes: 0 if it is live and every node that was asked agrees; 1 if it is unknown or withdrawn,
a node disagrees or does not answer, or too many tenant segments match; 2 if no reflector answers.`,
		Example: "  evpn locate 10.0.0.1\n  evpn locate 0200.0000.0001 --all --json",
		Args:    cobra.ExactArgs(1),
	}, func(command *cobra.Command, nodes *operator.Fabric, arguments []string) error {
		address := arguments[0]
		if isPortName {
			key, err := nodes.FindPortName(command.Context(), api.PortName(address), vni)
			if err != nil {
				return err
			}
			address, vni = key.MAC.String(), key.VNI
		}
		locations, searchErr := nodes.Locate(command.Context(), address, vni, isExhaustive)
		if searchErr != nil && !errors.Is(searchErr, operator.ErrIncomplete) {
			return searchErr
		}
		err := result.Write(command, locations, func(output io.Writer) (err error) {
			for index := range locations {
				err = errors.Join(err, writeLocation(output, nodes, &locations[index]))
			}
			return err
		})
		isLive := slices.ContainsFunc(locations, func(location operator.Location) bool { return !location.IsWithdrawn() })
		if err == nil && (searchErr != nil || !isLive || slices.ContainsFunc(locations, func(location operator.Location) bool { return len(location.Disagreements) > 0 })) {
			return result.NewNegative(searchErr)
		}
		return err
	})
	command.PreRun = func(*cobra.Command, []string) { options.isPartial = !isPortName }
	options.register(command)
	addVNIFlag(command, &vni)
	command.Flags().BoolVar(&isPortName, "name", false, "ADDRESS is the name of a port, for which every rack process is asked")
	command.Flags().BoolVar(&isExhaustive, "all", false, fmt.Sprintf("ask every switch, not only %d that import the tenant segment", operator.SampleSize))
	return command
}

func describeLocation(record *fabric.Address) string {
	if record.IsWithdrawn() {
		return fmt.Sprintf("withdrawn from rack %d", record.Rack)
	}
	return fmt.Sprintf("in rack %d", record.Rack)
}

func writeLocation(output io.Writer, nodes *operator.Fabric, location *operator.Location) error {
	lines := []string{
		fmt.Sprintf("%v (IP %s, VNI %d) is %s", location.MAC, formatValue(location.IP), location.VNI, describeLocation(&location.Address)),
		fmt.Sprintf("  ESI       %s", formatValue(location.ESI)),
		fmt.Sprintf("  sequence  %d (MAC mobility %s)", location.Sequence, fabric.FormatMobility(location.Mobility)),
	}
	if membership := location.Membership; membership != nil {
		lines = append(lines, fmt.Sprintf("  network   %s, gateway %s", membership.Network, joinValues(membership.Subnet.Gateways)))
		if membership.Subnet.Conflict != "" {
			lines = append(lines, "  NOT ROUTED "+membership.Subnet.Conflict)
		}
	}
	if len(location.Prefixes) > 0 {
		lines = append(lines, "  prefixes  "+joinValues(location.Prefixes))
	}
	for _, member := range location.Members {
		line := "  switch    " + nodes.GetName(member.Switch) + ": " + formatMembers([]api.MemberInfo{member})
		if member.Switch == location.DesignatedForwarder {
			line += ", designated forwarder"
		}
		lines = append(lines, line)
	}
	for _, change := range location.Changes {
		lines = append(lines, fmt.Sprintf("  change    %s  %s", formatTime(change.AppliedAt), describeLocation(&change.Address)))
	}
	for _, answer := range location.Disagreements {
		text := "DISAGREES " + answer.Node + " has no record"
		switch {
		case answer.Error != "":
			text = "NO ANSWER " + answer.Error
		case answer.Result != nil && answer.Result.MAC != location.MAC:
			text = fmt.Sprintf("DISAGREES %s has the IP at %v, %s", answer.Node, answer.Result.MAC, describeLocation(&answer.Result.Address))
		case answer.Result != nil:
			text = fmt.Sprintf("DISAGREES %s has it %s, sequence %d", answer.Node, describeLocation(&answer.Result.Address), answer.Result.Sequence)
		}
		lines = append(lines, "  "+text)
	}
	lines = append(lines, fmt.Sprintf("  %d of %d nodes asked agree; %d hold the tenant segment",
		location.AskedCount-len(location.Disagreements), location.AskedCount, location.HolderCount))
	_, err := fmt.Fprintln(output, strings.Join(lines, "\n"))
	return err
}
