package operatorcmd

import (
	"errors"
	"fmt"
	"io"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/internal/cli/result"

	"github.com/spf13/cobra"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/ops/operator"
)

func newDrainCommand(isDrained bool) *cobra.Command {
	var options queryOptions
	request := api.DrainRequest{IsDrained: isDrained}
	command, outcome := &cobra.Command{
		Use:     "undrain NODE",
		Short:   "Return a drained node or link to service",
		Example: "  evpn undrain switch-0\n  evpn undrain switch-0 --rack 3",
	}, "is no longer drained"
	if isDrained {
		command, outcome = &cobra.Command{
			Use:   "drain NODE",
			Short: "Move traffic off a node or a link for maintenance",
			Long: `Move traffic off a switch, or off its link to one rack. It keeps forwarding what still reaches it,
so no unicast packet is lost. Draining a reflector moves its switches to their other reflectors.
The command returns once the fabric has followed. A drain lasts until undrain, also across restarts.

Exit codes: 0 once drained; 1 if that would take a rack's last active link or a switch's last
reflector; 2 after any other error.`,
			Example: "  evpn drain switch-0\n  evpn drain switch-0 --rack 3",
		}, "is drained"
		command.Flags().BoolVar(&request.IsForced, "force", false, "drain even a rack's last active link or a switch's last reflector")
	}
	command.Args, command.ValidArgsFunction = cobra.ExactArgs(1), options.completeNodes(api.RoleReflector, api.RoleSwitch)
	options.register(command)
	addRackFlag(command, &request.Rack, "only the link to this ")
	return options.withFabric(command, func(command *cobra.Command, nodes *operator.Fabric, arguments []string) error {
		target, err := nodes.FindNode(arguments[0])
		if err != nil {
			return err
		}
		subject := target.Name
		if request.Rack != fabric.NoRack {
			subject = fmt.Sprintf("The link of %s to rack %d", target.Name, request.Rack)
		}
		drained, err := nodes.Drain(command.Context(), target, request, nodes.Timeout)
		if err != nil {
			return err
		}
		if drained.SaveError != "" {
			command.PrintErrf("evpn: warning: a restart of %s undoes this, because it could not save the change: %s\n", target.Name, drained.SaveError)
		}
		return result.Write(command, nodeAnswer[api.DrainRequest]{Node: target.Name, Result: request}, result.FormatLine("%s %s.", subject, outcome))
	})
}

func newDuplicatesCommand() *cobra.Command {
	var options queryOptions
	command := options.withFabric(&cobra.Command{
		Use:   "duplicates",
		Short: "List, freeze and clear MAC addresses that are alive in two racks",
		Long: `List the MAC addresses that are alive in two racks, and those that are frozen.

Exit codes: 0 if there is none; 1 if there is one, or a switch did not answer; 2 after any other error.`,
		Example: "  evpn duplicates\n  evpn duplicates freeze 02:00:00:00:00:01 --rack 3\n  evpn duplicates clear 02:00:00:00:00:01",
		Args:    cobra.NoArgs,
	}, func(command *cobra.Command, nodes *operator.Fabric, _ []string) error {
		if len(nodes.ListNodes(api.RoleSwitch)) == 0 {
			return errors.New("--admin names no switch, and only switches detect duplicates")
		}
		duplicates, queryErr := nodes.ListDuplicates(command.Context())
		if duplicates == nil {
			return queryErr
		}
		err := result.Write(command, duplicates, func(output io.Writer) error {
			if len(duplicates) == 0 {
				return describeNothingFound("No duplicate address", queryErr != nil)(output)
			}
			var rows [][]field
			for _, duplicate := range duplicates {
				rows = append(rows, []field{
					{"vni", duplicate.VNI}, {"mac", duplicate.MAC}, {"racks", joinValues(duplicate.Racks)}, {"reclaims", duplicate.ReclaimCount},
					{"frozen_at_rack", duplicate.KeptRack}, {"reported_by", abbreviateNames(duplicate.Switches)},
				})
			}
			return writeTable(output, rows)
		})
		if err == nil && (queryErr != nil || len(duplicates) > 0) {
			return result.NewNegative(queryErr)
		}
		return err
	})
	options.register(command)

	var keptRack fabric.RackID
	freeze := newFreezeCommand(&options, &keptRack, &cobra.Command{
		Use:     "freeze MAC --rack ID",
		Short:   "Keep a duplicate in one rack, and stop the other racks from claiming it",
		Example: "  evpn duplicates freeze 02:00:00:00:00:01 --rack 3",
	})
	addRackFlag(freeze, &keptRack, "keep the address in this ")
	requireFlags(freeze, "rack")
	command.AddCommand(freeze, newFreezeCommand(&options, &keptRack, &cobra.Command{
		Use:     "clear MAC",
		Short:   "Unfreeze a duplicate, and restart its detection",
		Example: "  evpn duplicates clear 02:00:00:00:00:01",
	}))
	return command
}

func newFreezeCommand(options *queryOptions, keptRack *fabric.RackID, command *cobra.Command) *cobra.Command {
	var key fabric.Key
	command.Args = cobra.ExactArgs(1)
	addVNIFlag(command, &key.VNI)
	return options.withFabric(command, func(command *cobra.Command, nodes *operator.Fabric, arguments []string) (err error) {
		if key.MAC, err = fabric.ParseMAC(arguments[0]); err != nil {
			return err
		}
		outcome := "cleared"
		if *keptRack != fabric.NoRack {
			outcome = fmt.Sprint("frozen at rack ", *keptRack)
		}
		duplicate, err := nodes.FreezeDuplicate(command.Context(), key, *keptRack)
		if err != nil {
			return err
		}
		return result.Write(command, duplicate, result.FormatLine("%v (VNI %d) is %s.", duplicate.MAC, duplicate.VNI, outcome))
	})
}
