package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
)

// A rack process of the previous release does not save that a VM of its configuration has left, so its successor would
// announce that VM again. It does save an inactive port, which replaces the configured VM at the next start.

// replaceRackProcess is replaceProcess, after which the configured VMs that have migrated stay away from target.
func (plan *RollingRestart) replaceRackProcess(ctx context.Context, target *Node, isTolerated func(node.Reason) bool) error {
	departed, err := plan.listDepartedVMs(ctx, target)
	var attached []admin.VMName
	for index := 0; err == nil && index < len(departed); index++ {
		_, err = AskNode(ctx, plan.nodes, target, admin.AttachVM.Bind(departed[index]))
		attached = append(attached, departed[index].GetName())
	}
	if err == nil {
		err = plan.replaceProcess(ctx, target, isTolerated)
	}
	for _, name := range attached {
		err = errors.Join(err, plan.detachInactiveVM(context.WithoutCancel(ctx), target, name))
	}
	return err
}

// listDepartedVMs returns an inactive port for each VM that the inventory configures in target and that runs in another
// rack, if target runs the previous release.
func (plan *RollingRestart) listDepartedVMs(ctx context.Context, target *Node) (departed []admin.VM, _ error) {
	if plan.nodes.Inventory == nil {
		return nil, nil
	}
	configured := plan.nodes.Inventory.ListConfiguredVMs(target.Name)
	if len(configured) == 0 || len(plan.nodes.listOutdatedNodes(ctx, []*Node{target})) == 0 {
		return nil, nil
	}
	hosted, err := AskNode(ctx, plan.nodes, target, admin.ListVMs.Bind(admin.VMFilter{}))
	if err != nil {
		return nil, err
	}
	isHosted := map[admin.VMName]bool{}
	for _, vm := range hosted {
		isHosted[vm.GetName()] = true
	}
	for _, vm := range slices.DeleteFunc(configured, func(vm admin.VM) bool { return isHosted[vm.GetName()] }) {
		if plan.survey.source == nil {
			return nil, plan.survey.sourceErr
		}
		// A VM without an address may have been added to the configuration since the start of target.
		address, err := AskNode(ctx, plan.nodes, plan.survey.source, admin.GetAddress.Bind(fabric.Key{VNI: vm.VNI, MAC: vm.MAC}))
		if err != nil {
			return nil, err
		}
		if address != nil && address.Location() != fabric.NoRack && address.Location() != vm.Rack {
			vm.IsInactive = true
			departed = append(departed, vm)
		}
	}
	return departed, nil
}

// detachInactiveVM leaves a VM that has returned to target meanwhile.
func (plan *RollingRestart) detachInactiveVM(ctx context.Context, target *Node, name admin.VMName) error {
	list, err := AskNode(ctx, plan.nodes, target, admin.ListVMs.Bind(admin.VMFilter(name)))
	if err == nil && len(list) == 1 && list[0].State == node.VMInactive {
		_, err = AskNode(ctx, plan.nodes, target, admin.DetachVM.Bind(admin.DetachRequest{VMName: name, IsMigration: true}))
	}
	if err != nil {
		return fmt.Errorf("rack %d may keep an inactive port of VM %v of VNI %d, so detach that: %w", name.Rack, name.MAC, name.VNI, err)
	}
	return nil
}
