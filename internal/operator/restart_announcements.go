package operator

import (
	"context"
	"slices"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
)

// omitBlockedAnnouncements removes from remaining the pending announcements of the rack process target that no switch can
// accept before a repair: those of a rack without an active link, and those of frozen addresses. reasons holds all that target reports.
func (plan *RollingRestart) omitBlockedAnnouncements(ctx context.Context, target *Node, reasons, remaining node.Reasons) node.Reasons {
	return slices.DeleteFunc(remaining, func(reason node.Reason) bool {
		return reason.Kind == node.ReasonAnnouncementsPending &&
			(plan.lacksActiveLink(ctx, target, reasons, reason.Rack) || reason.Count <= plan.countFrozenAddresses(ctx, target, reason.Rack))
	})
}

func (plan *RollingRestart) lacksActiveLink(ctx context.Context, target *Node, reasons node.Reasons, rack fabric.RackID) bool {
	return slices.Contains(reasons, node.Reason{Kind: node.ReasonRackUnattached, Rack: rack}) || plan.hasOnlyStandbyLinks(ctx, target, reasons, rack)
}

// hasOnlyStandbyLinks reports whether rack in target has a standby link, and none that is up.
func (plan *RollingRestart) hasOnlyStandbyLinks(ctx context.Context, target *Node, reasons node.Reasons, rack fabric.RackID) bool {
	if !slices.ContainsFunc(reasons, func(reason node.Reason) bool { return reason.Kind == node.ReasonLinkStandby && reason.Rack == rack }) {
		return false
	}
	links, err := AskNode(ctx, plan.nodes, target, (*admin.Client).GetLinks)
	for _, link := range links {
		if link.Rack == rack && link.State == fabric.LinkUp.String() {
			return false
		}
	}
	return err == nil
}

// updateFrozenKeys asks the switches for their frozen addresses. It must not overlap the restart of a node.
func (plan *RollingRestart) updateFrozenKeys(ctx context.Context) {
	nodes := plan.survey.withoutSilent(plan.nodes)
	// Without the answer of a switch, the restart waits for the announcements of its frozen addresses.
	answers, _ := AskNodes(ctx, nodes, nodes.ListNodes(admin.RoleSwitch), admin.ListDuplicates.Bind(admin.Empty{}))
	plan.frozenKeys = map[fabric.RackID][]fabric.Key{}
	for _, answer := range answers {
		for _, duplicate := range answer.Result {
			if keys := plan.frozenKeys[duplicate.Rack]; duplicate.IsFrozen && !slices.Contains(keys, duplicate.Key) {
				plan.frozenKeys[duplicate.Rack] = append(keys, duplicate.Key)
			}
		}
	}
}

// countFrozenAddresses counts only those that an active VM of rack in target may announce, since a freeze outlasts its VM.
func (plan *RollingRestart) countFrozenAddresses(ctx context.Context, target *Node, rack fabric.RackID) (frozenCount int) {
	if len(plan.frozenKeys[rack]) == 0 {
		return 0
	}
	// After an error the count is zero, so the caller goes on waiting.
	vms, _ := AskNode(ctx, plan.nodes, target, admin.ListVMs.Bind(admin.VMFilter{Rack: rack}))
	for _, key := range plan.frozenKeys[rack] {
		if slices.ContainsFunc(vms, func(vm admin.VMStatus) bool {
			return vm.VNI == key.VNI && (vm.MAC == key.MAC || slices.Contains(vm.MACs, key.MAC)) && (vm.State == node.VMPending || vm.State == node.VMDurable)
		}) {
			frozenCount++
		}
	}
	return frozenCount
}
