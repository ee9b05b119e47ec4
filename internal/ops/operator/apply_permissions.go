package operator

import (
	"fmt"
	"slices"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

// A reflector refuses the session of a switch that has a rack outside its entry, and a switch needs a session to drop
// a rack that has addresses. So each reflector of a switch permits the old racks until the switch has dropped them.

// listOldRacks returns, by switch, the racks that it has and that the inventory takes from it. A switch's own report
// grants it nothing: a rack process, a reflector or the inventory before a retirement must have the link too.
func (rollout *Rollout) listOldRacks() map[fabric.RouterID][]fabric.RackID {
	isConfirmed := listMemberLinks(rollout.segments)
	for _, link := range rollout.links {
		if link.reporter.Role == api.RoleRack {
			isConfirmed[link.LinkID] = true
		}
	}
	for _, link := range rollout.nodes.retiredLinks {
		isConfirmed[link] = true
	}
	oldRacks := map[fabric.RouterID][]fabric.RackID{}
	for _, link := range rollout.links {
		if link.reporter.Role != api.RoleSwitch || slices.Contains(link.reporter.Racks, link.Rack) {
			continue
		}
		if isConfirmed[link.LinkID] || slices.Contains(rollout.listChangedRacks(fmt.Sprintf("switches[%v]", link.Switch)), link.Rack) {
			oldRacks[link.Switch] = append(oldRacks[link.Switch], link.Rack)
		}
	}
	return oldRacks
}

// planOldRacks sets the content of api.PhaseAdd for each reflector of a switch in oldRacks. It adds a difference for
// one that already has its final file.
func (rollout *Rollout) planOldRacks() error {
	rollout.oldRacks = rollout.listOldRacks()
	contents, err := rollout.inventory.RenderWithExtraRacks(rollout.oldRacks)
	reflectors, _ := rollout.survey.splitNodes(rollout.nodes.ListNodes(api.RoleReflector))
	for _, target := range reflectors {
		content, hasOldRacks := contents[target.Name]
		if !hasOldRacks {
			continue
		}
		index := slices.IndexFunc(rollout.Differences, func(difference *Difference) bool { return difference.target == target })
		if index < 0 {
			index = len(rollout.Differences)
			rollout.Differences = append(rollout.Differences, &Difference{Node: target.Name, target: target, file: rollout.files[target.Name]})
		}
		rollout.Differences[index].additionContent = content
	}
	return err
}
