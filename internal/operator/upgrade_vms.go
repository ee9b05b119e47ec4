package operator

import (
	"context"
	"slices"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
)

// A rack process of the previous release does not save that a VM of its configuration has left, so its successor would
// announce that VM again. It does save an inactive port, the placeholder, which its successor takes for a departure.

// replaceRackProcess is replaceProcess, after which the configured VMs that have migrated stay away from target, and its
// prepared migrations remain.
func (plan *RollingRestart) replaceRackProcess(ctx context.Context, target *Node, isTolerated func(node.Reason) bool) error {
	if len(plan.nodes.listOutdatedNodes(ctx, []*Node{target})) == 0 {
		return plan.replaceProcess(ctx, target, isTolerated)
	}
	departed, err := plan.listDepartedVMs(ctx, target)
	for index := 0; err == nil && index < len(departed); index++ {
		err = plan.attachPlaceholder(ctx, target, departed[index])
	}
	if err != nil {
		return err
	}
	return plan.preserveDepartures(ctx, target, func() error { return plan.replaceProcess(ctx, target, isTolerated) })
}

// listDepartedVMs returns each VM that the inventory configures in target and that runs in another rack.
func (plan *RollingRestart) listDepartedVMs(ctx context.Context, target *Node) (departed []admin.VMName, _ error) {
	if plan.nodes.Inventory == nil {
		return nil, nil
	}
	configured := plan.nodes.Inventory.ListConfiguredVMs(target.Name)
	if len(configured) == 0 {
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
			departed = append(departed, vm.GetName())
		}
	}
	return departed, nil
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
