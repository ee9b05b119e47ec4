package operatorcmd

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/cli/result"
	"bilvane.example/evpn/internal/ops/operator"
)

// retireOptions holds the flags of 'evpn retire'.
type retireOptions struct {
	rolloutOptions
	racks    []fabric.RackID
	isDryRun bool
}

func newRetireCommand() *cobra.Command {
	var options retireOptions
	command := options.withFabric(&cobra.Command{
		Use:   "retire [NODE...] [--rack ID]",
		Short: "Remove destroyed racks, switches and reflectors from the fabric",
		Long: `Withdraw the addresses of destroyed racks, and remove the links of destroyed switches. A rack process
stands for its racks. With --inventory, also delete them and destroyed reflectors from that file,
and apply it to the nodes that answer. Nothing changes if one of them still works.

Exit codes: 0 once retired; 1 if one of them still works or is unknown, or another node does not
answer; 2 after any other error.`,
		Example:           "  evpn retire leaf-2 rr-1 --inventory inventory.yaml\n  evpn retire --rack 7 --inventory inventory.yaml --dry-run",
		ValidArgsFunction: options.completeNodes(api.RoleReflector, api.RoleSwitch, api.RoleRack),
	}, options.retireNodes)
	options.register(command)
	options.registerPacing(command)
	command.Flags().Func("rack", "`IDs` of destroyed racks; may be repeated", func(list string) error {
		for text := range strings.SplitSeq(list, ",") {
			var rack rackFlag
			if err := rack.Set(text); err != nil {
				return err
			}
			options.racks = append(options.racks, fabric.RackID(rack))
		}
		return nil
	})
	command.Flags().BoolVar(&options.isDryRun, "dry-run", false, "only check, and count the records")
	return command
}

func (options *retireOptions) retireNodes(command *cobra.Command, nodes *operator.Fabric, arguments []string) error {
	if len(arguments)+len(options.racks) == 0 {
		return errors.New("expected node names or --rack")
	}
	if err := validatePacing(options.BatchSize, options.SettleTimeout); err != nil {
		return err
	}
	plan, err := nodes.PlanRetirement(command.Context(), arguments, options.racks)
	// Without an inventory, an interrupted run may have removed every trace of one argument.
	if err == nil && (options.isDryRun || nodes.Inventory != nil) {
		err = plan.RequireKnown(command.Context())
	}
	if err != nil {
		return err
	}
	if options.isDryRun {
		if plan.NeedsRecovery() {
			command.PrintErrln("evpn: warning: no reflector is serving, so the records cannot be counted")
		}
		return result.Write(command, plan, describeRetirement("Would retire", plan))
	}
	var rollout *operator.Rollout
	if options.RetiredRacks = plan.Racks; plan.Remaining != nil {
		if rollout, err = options.planRollout(command, plan.Remaining); err == nil {
			err = rollout.CheckRemovals(command.Context())
		}
		if err != nil {
			return fmt.Errorf("nothing was retired: %w", err)
		}
	}
	if plan.NeedsRecovery() {
		if plan, rollout, err = options.recoverReflectors(command, nodes, arguments, plan); err != nil {
			return fmt.Errorf("no record is removed, and the inventory is unchanged, but the nodes may have dropped the retired peers and links: %w", err)
		}
	}
	if err := plan.RemoveRecords(command.Context()); err != nil {
		return err
	}
	if rollout == nil {
		return result.Write(command, plan, describeRetirement("Retired", plan))
	}
	if err := plan.SaveInventory(); err != nil {
		return fmt.Errorf("the records are removed, but the inventory is unchanged: %w", err)
	}
	if !result.IsJSON(command) {
		err = describeRetirement("Retired", plan)(command.OutOrStdout())
	}
	return finishRollout(command, rollout, errors.Join(err, rollout.Run(command.Context())), struct {
		*operator.Retirement
		*operator.Rollout
	}{plan, rollout})
}

// recoverReflectors ends the reflectors' wait for the nodes and racks of blocked, and plans the rest of the retirement again.
func (options *retireOptions) recoverReflectors(
	command *cobra.Command, nodes *operator.Fabric, arguments []string, blocked *operator.Retirement,
) (plan *operator.Retirement, rollout *operator.Rollout, err error) {
	ctx := command.Context()
	err = blocked.RecoverReflectors(ctx, options.SettleTimeout, func(intermediate *operator.Fabric) error {
		rollout, err := options.planRollout(command, intermediate)
		if err != nil {
			return err
		}
		return rollout.Run(ctx)
	})
	if err == nil {
		plan, err = nodes.PlanRetirement(ctx, arguments, options.racks)
	}
	if err != nil {
		return nil, nil, err
	}
	if plan.NeedsRecovery() {
		return nil, nil, errors.New("the reflectors have stopped serving again")
	}
	rollout, err = options.planRollout(command, plan.Remaining)
	return plan, rollout, err
}

func describeRetirement(verb string, plan *operator.Retirement) func(io.Writer) error {
	names := append([]string{}, plan.Nodes...)
	for _, rack := range plan.Racks {
		names = append(names, fmt.Sprint("rack ", rack))
	}
	return result.FormatLine("%s %s: %d addresses, and %d links of dead switches.", verb, operator.JoinNames(names), plan.AddressCount, plan.AttachmentCount)
}

func newForgetCommand() *cobra.Command {
	var options queryOptions
	var vni fabric.VNI
	command := options.withFabric(&cobra.Command{
		Use:   "forget ADDRESS",
		Short: "Withdraw the address of one VM, by MAC or IP",
		Long: `Withdraw the address of one VM from every node. A VM that still exists is learned again.

Exit codes: 0 once withdrawn; 1 if it is unknown or has just moved, or a reflector does not answer; 2 after any other error.`,
		Example: "  evpn forget 02:00:00:00:00:01 --vni 100",
		Args:    cobra.ExactArgs(1),
	}, func(command *cobra.Command, nodes *operator.Fabric, arguments []string) error {
		record, answers, err := nodes.ForgetAddress(command.Context(), arguments[0], vni)
		if err != nil {
			return err
		}
		err = result.Write(command, record, result.FormatLine("%v (VNI %d) is withdrawn from rack %d.", record.MAC, record.VNI, record.Rack))
		if unanswered := operator.DescribeUnanswered(answers); err == nil && unanswered != nil {
			return result.NewNegative(unanswered)
		}
		return err
	})
	options.register(command)
	addVNIFlag(command, &vni)
	return command
}
