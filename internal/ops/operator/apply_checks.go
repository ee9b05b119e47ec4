package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/ops/deploy"
)

// CheckRemovals refuses an inventory that lacks a working switch, or would disconnect a VM. It changes nothing,
// and needs no reflector. Run calls it unless the caller has.
func (rollout *Rollout) CheckRemovals(ctx context.Context) error {
	if rollout.isChecked || len(rollout.Differences) == 0 {
		return nil
	}
	if err := rollout.checkSealing(); err != nil {
		return err
	}
	if rollout.changedRacks = rollout.listChangedRacks("switches["); rollout.survey.source != nil {
		if err := rollout.checkAttachments(ctx); err != nil {
			return err
		}
	}
	if err := rollout.checkReusedRacks(); err != nil {
		return err
	}
	if err := rollout.checkRemovedReflectors(ctx); err != nil {
		return err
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
		if link.reporter.Role == api.RoleRack && link.isWorking && !slices.Contains(link.reporter.Racks, link.Rack) {
			departingRacks[link.Rack] = true
		}
	}
	for index := 0; err == nil && index < len(links); index++ {
		if link := links[index]; link.reporter.Role == api.RoleRack {
			err = rollout.checkRackLink(ctx, link)
		} else {
			changes := differences[link.reporter].Changes
			if err = rollout.checkSwitchLink(ctx, link, changes, departingRacks[link.Rack]); err == nil && link.isWorking && !departingRacks[link.Rack] {
				err = rollout.checkFormerHost(ctx, link.Rack, changes)
			}
		}
	}
	if err == nil {
		err = rollout.checkEndpoints(ctx, links)
	}
	rollout.links, rollout.isChecked = links, err == nil
	return err
}

// checkReusedRacks refuses a link of a rack with a retired ID if either end is skipped. A process may still have the retired rack's VMs, and
// a switch its link to those.
func (rollout *Rollout) checkReusedRacks() error {
	if len(rollout.Skipped) == 0 || rollout.inventory == nil {
		return nil
	}
	for _, rack := range rollout.inventory.ListRetiredRacks() {
		for _, member := range rollout.nodes.Nodes {
			if !slices.Contains(member.Racks, rack) || !slices.ContainsFunc(rollout.Skipped, func(skip Skip) bool { return skip.Node == member.Name }) {
				continue
			}
			if member.Role == api.RoleRack && rollout.addsLink(rack) || member.Role == api.RoleSwitch && rollout.addsPermission(fmt.Sprintf("switches[%v]", member.RouterID), rack) {
				return fmt.Errorf("%w: rack %d has a retired ID, and %s, whose file may still connect the retired rack's VMs, does not answer; "+
					"start it with its rendered file first, or delete the entry of retired_racks if every node has already run with that", ErrRefused, rack, member.Name)
			}
		}
	}
	return nil
}

// addsLink reports whether a switch gains a link to rack or changes its address, or a reflector permits one. A new switch starts with its links.
func (rollout *Rollout) addsLink(rack fabric.RackID) bool {
	return rollout.addsPermission("switches[", rack) ||
		slices.ContainsFunc(rollout.Differences, func(difference *Difference) bool { return findLinkChange(difference.Changes, rack).To != "" })
}

// addsPermission reports whether a reflector adds rack to a switch, under a key with keyPrefix.
func (rollout *Rollout) addsPermission(keyPrefix string, rack fabric.RackID) bool {
	return slices.ContainsFunc(rollout.Differences, func(difference *Difference) bool {
		return slices.ContainsFunc(difference.Changes, func(change api.ConfigChange) bool {
			return isRackListKey(change.Key, keyPrefix) && slices.Contains(parseRackList(change.To), rack) && !slices.Contains(parseRackList(change.From), rack)
		})
	})
}

// findChange returns the zero Change if changes has none with key.
func findChange(changes []api.ConfigChange, key string) api.ConfigChange {
	if index := slices.IndexFunc(changes, func(change api.ConfigChange) bool { return change.Key == key }); index >= 0 {
		return changes[index]
	}
	return api.ConfigChange{}
}

// findLinkChange is findChange for the endpoint of the process of rack, in the changes of a switch.
func findLinkChange(changes []api.ConfigChange, rack fabric.RackID) api.ConfigChange {
	return findChange(changes, fmt.Sprintf("links[%d].address", rack))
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
			if isRackListKey(change.Key, keyPrefix) {
				racks = append(racks, parseRackList(change.From)...)
			}
		}
	}
	return racks
}

func isRackListKey(key, keyPrefix string) bool {
	return strings.HasPrefix(key, keyPrefix) && strings.HasSuffix(key, "].racks")
}

func parseRackList(list string) (racks []fabric.RackID) {
	for text := range strings.SplitSeq(list, ",") {
		if id, err := config.ParseUnsigned(text); err == nil {
			racks = append(racks, fabric.RackID(id))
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

// countAddresses counts the addresses of rack in the table of source, up to api.MaxListedAddresses, without the entries of static_segments.
func (f *Fabric) countAddresses(ctx context.Context, source *Node, rack fabric.RackID) (int, error) {
	records, err := AskNode(ctx, f, source, client.Bind(api.ListAddresses, api.AddressFilter{Rack: rack, Limit: api.MaxListedAddresses}))
	return len(slices.DeleteFunc(records, func(record fabric.Address) bool { return record.MAC == packet.GetRackMAC(rack) })), err
}

func (rollout *Rollout) requireNoAddress(ctx context.Context, source *Node, rack fabric.RackID, problem string) error {
	addressCount, err := rollout.nodes.countAddresses(ctx, source, rack)
	if err == nil && addressCount > 0 {
		err = fmt.Errorf("%w: rack %d has addresses, but %s", ErrRefused, rack, problem)
	}
	return err
}

// checkSwitchLink takes the changes of the link's switch. A link has one address, so a new one cannot be added beside the old.
func (rollout *Rollout) checkSwitchLink(ctx context.Context, link linkReport, changes []api.ConfigChange, isHostChecked bool) error {
	if link.isWorking && !isHostChecked && findLinkChange(changes, link.Rack).To != "" {
		return rollout.requireNoAddress(ctx, link.reporter, link.Rack, fmt.Sprintf(
			"the inventory moves it to another rack process; migrate or detach its VMs, and wait until 'evpn show mac --rack %d' is empty", link.Rack))
	}
	if rollout.survey.source == nil && slices.Contains(rollout.changedRacks, link.Rack) {
		err := rollout.checkUnlistedRack(ctx, link.reporter, link.Rack)
		if client.IsRefusal(err) {
			return fmt.Errorf("%w: rack %d is not in the inventory, and may have addresses; if it is dead, put it back and use 'evpn retire --rack %[2]d': %w", ErrRefused, link.Rack, err)
		}
		return err
	}
	if link.isWorking {
		// The source may be on another side of a partition. A switch without a table has nothing to add to it.
		if err := rollout.checkUnlistedRack(ctx, link.reporter, link.Rack); !client.IsRefusal(err) {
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
	return rollout.checkDepartingRack(ctx, link.reporter, link.Rack)
}

// checkFormerHost takes the changes of a switch with a working link to rack. If rack leaves the process at the other end, it
// asks that process, which may have left the inventory too. An inactive guest has no address, so no other node knows of it.
func (rollout *Rollout) checkFormerHost(ctx context.Context, rack fabric.RackID, changes []api.ConfigChange) error {
	endpoint := findLinkChange(changes, rack).From
	if endpoint == "" {
		return nil
	}
	member := deploy.Member{Name: "the rack process at " + endpoint, Role: api.RoleRack}
	if err := member.Listen.UnmarshalText([]byte(endpoint)); err != nil {
		return err
	}
	if slices.ContainsFunc(rollout.nodes.ListRackProcesses(rack), func(host *Node) bool { return host.listen == member.Listen }) {
		return nil
	}
	err := rollout.checkDepartingRack(ctx, openMember(member, rollout.nodes.credentials), rack)
	if err != nil && !errors.Is(err, ErrRefused) {
		return fmt.Errorf("%w: rack %d has a working link, and may have VMs with TAP devices; stop its rack process first: %w", ErrRefused, rack, err)
	}
	return err
}

// checkDepartingRack asks the rack process host for the VMs that it would lose with rack.
func (rollout *Rollout) checkDepartingRack(ctx context.Context, host *Node, rack fabric.RackID) error {
	vms, err := AskNode(ctx, rollout.nodes, host, client.Bind(api.ListVMs, api.VMFilter{Rack: rack}))
	switch {
	case slices.ContainsFunc(vms, func(vm api.VMStatus) bool { return vm.TAP != "" || vm.Interface != "" }):
		return fmt.Errorf("%w: rack %d has VMs with TAP devices in %s: detach them first", ErrRefused, rack, host.Name)
	case len(vms) > 0 && len(rollout.nodes.ListRackProcesses(rack)) > 0:
		return fmt.Errorf("%w: rack %d has VMs in %s, but the inventory moves it to another rack process; migrate or detach them first", ErrRefused, rack, host.Name)
	}
	return err
}
