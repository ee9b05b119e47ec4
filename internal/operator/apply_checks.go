package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/fabric"
)

// CheckRemovals refuses an inventory that lacks a working switch, or would disconnect a VM. It changes nothing,
// and needs no reflector. Run calls it unless the caller has.
func (rollout *Rollout) CheckRemovals(ctx context.Context) error {
	if rollout.isChecked || len(rollout.Differences) == 0 {
		return nil
	}
	if rollout.changedRacks = rollout.listChangedRacks("switches["); rollout.survey.source != nil {
		if err := rollout.checkAttachments(ctx); err != nil {
			return err
		}
	}
	var targets []*Node
	differences := map[*Node]*Difference{}
	for _, difference := range rollout.Differences {
		targets, differences[difference.target] = append(targets, difference.target), difference
	}
	links, err := rollout.nodes.listLinks(ctx, targets)
	// checkRackLink asks the rack process about each rack that leaves it. Its answer is exact, whereas the address of a
	// detached VM stays until its timeout.
	departingRacks := map[fabric.RackID]bool{}
	for _, link := range links {
		if link.reporter.Role == admin.RoleRack && link.isWorking && !slices.Contains(link.reporter.Racks, link.Rack) {
			departingRacks[link.Rack] = true
		}
	}
	for index := 0; err == nil && index < len(links); index++ {
		if link := links[index]; link.reporter.Role == admin.RoleRack {
			err = rollout.checkRackLink(ctx, link)
		} else {
			err = rollout.checkSwitchLink(ctx, link, differences[link.reporter].Changes, departingRacks[link.Rack])
		}
	}
	rollout.links, rollout.isChecked = links, err == nil
	return err
}

func newUnlistedSwitchError(id fabric.RouterID, rack fabric.RackID) error {
	return fmt.Errorf("%w: switch %v has a link to rack %d, but is not in the inventory; drain it, stop it and use 'evpn retire'", ErrRefused, id, rack)
}

// checkAttachments checks what the reflectors know.
func (rollout *Rollout) checkAttachments(ctx context.Context) (refusal error) {
	if rollout.segments, refusal = rollout.survey.listAttachments(ctx, rollout.nodes); refusal != nil {
		return refusal
	}
	racks := slices.Clone(rollout.changedRacks)
	for _, segment := range rollout.segments {
		if isThirdParty(segment.Members) {
			continue
		}
		for _, member := range segment.Members {
			if member.IsReachable && rollout.nodes.FindRouter(member.Switch) == nil {
				return newUnlistedSwitchError(member.Switch, segment.Rack)
			}
		}
		racks = append(racks, segment.Rack)
	}
	for _, rack := range slices.Compact(slices.Sorted(slices.Values(racks))) {
		refusal = errors.Join(refusal, rollout.checkUnlistedRack(ctx, rollout.survey.source, rack))
	}
	return refusal
}

// listChangedRacks returns the racks of each switch whose entry in a reflector changes, under a key with keyPrefix.
// A reflector that has restarted has no attachment of a dead switch, but still has the addresses of its racks.
func (rollout *Rollout) listChangedRacks(keyPrefix string) (racks []fabric.RackID) {
	for _, difference := range rollout.Differences {
		for _, change := range difference.Changes {
			if !strings.HasPrefix(change.Key, keyPrefix) || !strings.HasSuffix(change.Key, "].racks") {
				continue
			}
			for text := range strings.SplitSeq(change.From, ",") {
				if id, err := config.ParseUnsigned(text); err == nil {
					racks = append(racks, fabric.RackID(id))
				}
			}
		}
	}
	return racks
}

// checkUnlistedRack refuses the removal of rack while the table of source has addresses in it.
func (rollout *Rollout) checkUnlistedRack(ctx context.Context, source *Node, rack fabric.RackID) error {
	if len(rollout.nodes.ListRackProcesses(rack)) > 0 || slices.Contains(rollout.RetiredRacks, rack) {
		return nil
	}
	return rollout.requireNoAddress(ctx, source, rack, fmt.Sprintf("is not in the inventory; migrate its VMs, or use 'evpn retire --rack %d'", rack))
}

func (rollout *Rollout) requireNoAddress(ctx context.Context, source *Node, rack fabric.RackID, problem string) error {
	records, err := AskNode(ctx, rollout.nodes, source, admin.ListAddresses.Bind(admin.AddressFilter{Rack: rack, Limit: 1}))
	if err == nil && len(records) > 0 {
		err = fmt.Errorf("%w: rack %d has addresses, but %s", ErrRefused, rack, problem)
	}
	return err
}

// checkSwitchLink takes the changes of the link's switch. A link has one address, so a new one cannot be added beside the old.
func (rollout *Rollout) checkSwitchLink(ctx context.Context, link linkReport, changes []config.Change, isHostChecked bool) error {
	addressKey := fmt.Sprintf("links[%d].address", link.Rack)
	if link.isWorking && !isHostChecked && slices.ContainsFunc(changes, func(change config.Change) bool { return change.Key == addressKey && change.To != "" }) {
		return rollout.requireNoAddress(ctx, link.reporter, link.Rack, fmt.Sprintf(
			"the inventory moves it to another rack process; migrate or detach its VMs, and wait until 'evpn show mac --rack %d' is empty", link.Rack))
	}
	if rollout.survey.source == nil && slices.Contains(rollout.changedRacks, link.Rack) {
		err := rollout.checkUnlistedRack(ctx, link.reporter, link.Rack)
		if admin.IsRefusal(err) {
			return fmt.Errorf("%w: rack %d is not in the inventory, and may have addresses; if it is dead, put it back and use 'evpn retire --rack %[2]d': %w", ErrRefused, link.Rack, err)
		}
		return err
	}
	if link.isWorking {
		// The source may be on another side of a partition. A switch without a table has nothing to add to it.
		if err := rollout.checkUnlistedRack(ctx, link.reporter, link.Rack); !admin.IsRefusal(err) {
			return err
		}
	}
	return nil
}

// checkRackLink finds the VMs that a rack process would drop, and those for which it would refuse its file after the switches have changed.
func (rollout *Rollout) checkRackLink(ctx context.Context, link linkReport) error {
	if link.isWorking && rollout.nodes.FindRouter(link.Switch) == nil {
		return newUnlistedSwitchError(link.Switch, link.Rack)
	}
	if slices.Contains(link.reporter.Racks, link.Rack) {
		return nil
	}
	vms, err := AskNode(ctx, rollout.nodes, link.reporter, admin.ListVMs.Bind(admin.VMFilter{Rack: link.Rack}))
	switch {
	case slices.ContainsFunc(vms, func(vm admin.VMStatus) bool { return vm.TAP != "" || vm.Interface != "" }):
		return fmt.Errorf("%w: rack %d has VMs with TAP devices in %s: detach them first", ErrRefused, link.Rack, link.reporter.Name)
	case len(vms) > 0 && len(rollout.nodes.ListRackProcesses(link.Rack)) > 0:
		return fmt.Errorf("%w: rack %d has VMs in %s, but the inventory moves it to another rack process; migrate or detach them first", ErrRefused, link.Rack, link.reporter.Name)
	}
	return err
}
