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
	departed, placeholders, err := plan.listDepartedVMs(ctx, target)
	for index := 0; err == nil && index < len(departed); index++ {
		err = plan.attachPlaceholder(ctx, target, departed[index])
		placeholders = append(placeholders, departed[index])
	}
	if err == nil {
		err = plan.replaceProcess(ctx, target, isTolerated)
	}
	for _, name := range placeholders {
		err = errors.Join(err, plan.detachPlaceholder(context.WithoutCancel(ctx), target, name))
	}
	return err
}

// listDepartedVMs returns each VM that the inventory configures in target and that runs in another rack, if target runs
// the previous release. It also returns the placeholders that an interrupted restart has left in target.
func (plan *RollingRestart) listDepartedVMs(ctx context.Context, target *Node) (departed, placeholders []admin.VMName, _ error) {
	if plan.nodes.Inventory == nil {
		return nil, nil, nil
	}
	configured := plan.nodes.Inventory.ListConfiguredVMs(target.Name)
	if len(configured) == 0 {
		return nil, nil, nil
	}
	hosted, err := AskNode(ctx, plan.nodes, target, admin.ListVMs.Bind(admin.VMFilter{}))
	if err != nil {
		return nil, nil, err
	}
	isHosted := map[admin.VMName]bool{}
	for _, vm := range hosted {
		isHosted[vm.GetName()] = true
		if vm.IsPlaceholder() {
			placeholders = append(placeholders, vm.GetName())
		}
	}
	if len(plan.nodes.listOutdatedNodes(ctx, []*Node{target})) == 0 {
		return nil, placeholders, nil
	}
	for _, vm := range slices.DeleteFunc(configured, func(vm admin.VM) bool { return isHosted[vm.GetName()] }) {
		if plan.survey.source == nil {
			return nil, nil, plan.survey.sourceErr
		}
		// A VM without an address may have been added to the configuration since the start of target.
		address, err := AskNode(ctx, plan.nodes, plan.survey.source, admin.GetAddress.Bind(fabric.Key{VNI: vm.VNI, MAC: vm.MAC}))
		if err != nil {
			return nil, nil, err
		}
		if address != nil && address.Location() != fabric.NoRack && address.Location() != vm.Rack {
			departed = append(departed, vm.GetName())
		}
	}
	return departed, placeholders, nil
}

// attachPlaceholder succeeds without a change if the VM has got a port in target meanwhile.
func (plan *RollingRestart) attachPlaceholder(ctx context.Context, target *Node, name admin.VMName) error {
	_, err := AskNode(ctx, plan.nodes, target, admin.AttachVM.Bind(admin.NewPlaceholder(name)))
	if admin.IsRefusal(err) {
		if list, _ := AskNode(ctx, plan.nodes, target, admin.ListVMs.Bind(admin.VMFilter(name))); len(list) == 1 {
			return nil
		}
	}
	return err
}

// detachPlaceholder leaves a port that has replaced the placeholder meanwhile.
func (plan *RollingRestart) detachPlaceholder(ctx context.Context, target *Node, name admin.VMName) error {
	list, err := AskNode(ctx, plan.nodes, target, admin.ListVMs.Bind(admin.VMFilter(name)))
	if err == nil && len(list) == 1 && list[0].IsPlaceholder() {
		_, err = AskNode(ctx, plan.nodes, target, admin.DetachVM.Bind(admin.DetachRequest{VMName: name, IsMigration: true}))
	}
	if err != nil {
		return fmt.Errorf("rack %d may keep an inactive port of VM %v of VNI %d, so detach that: %w", name.Rack, name.MAC, name.VNI, err)
	}
	return nil
}
