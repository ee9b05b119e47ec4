package reflector

import (
	"slices"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/wire"
)

// The first revision ends the sessions of the switches of the previous release. While that would disconnect a rack,
// the upgraded switches refuse revisions instead.

// upgradeState decides whether revisions are forbidden.
type upgradeState struct {
	// hasRevision means that the table has had a revision, after which a refusal would protect no session.
	hasRevision bool
	// hasOutdatedRack is the result of Reflector.hasOutdatedRack. isStale means that a session or an attachment has changed since.
	hasOutdatedRack, isStale bool
	// isForbiddenLocally is what the mesh is told, and isForbidden what the switches are told.
	isForbiddenLocally, isForbidden bool
}

func (r *Reflector) updateUpgradeState() {
	state := &r.upgrade
	if state.isStale {
		state.hasOutdatedRack, state.isStale = !state.hasRevision && r.hasOutdatedRack(), false
	}
	isForbiddenLocally := state.hasOutdatedRack && !state.hasRevision
	isForbidden := isForbiddenLocally || slices.ContainsFunc(r.mesh, func(p *peer) bool { return p.forbidsRevisions && !p.isClosed && !p.isAbsent })
	if isForbiddenLocally != state.isForbiddenLocally || isForbidden != state.isForbidden {
		state.isForbiddenLocally, state.isForbidden = isForbiddenLocally, isForbidden
		r.announceStatus()
	}
}

// hasOutdatedRack reports whether a rack of a connected switch without revisions has no link that is up to one with them.
// A rack that has an upgraded switch does not count while its links to the others are down, because it would lose no link.
func (r *Reflector) hasOutdatedRack() bool {
	var racks []fabric.RackID
	for _, p := range r.clients {
		if !p.isClosed && !p.isAbsent && !p.Peer().HasRevisions {
			racks = append(racks, p.requestedRacks...)
		}
	}
	if len(racks) == 0 {
		return false
	}
	isUpgraded, hasUpgradedSwitch, hasOutdatedLink := map[fabric.RouterID]bool{}, map[fabric.RackID]bool{}, map[fabric.RackID]bool{}
	for _, p := range r.clients {
		if p.isClosed || p.isAbsent {
			continue
		}
		isUpgraded[p.id] = p.Peer().HasRevisions
		isDown := func(link fabric.Attachment) bool { return link.Switch == p.id && link.State == fabric.LinkDown }
		for _, rack := range p.requestedRacks {
			if isUpgraded[p.id] {
				hasUpgradedSwitch[rack] = true
			} else if !slices.ContainsFunc(r.attachments[rack], isDown) {
				hasOutdatedLink[rack] = true
			}
		}
	}
	return slices.ContainsFunc(racks, func(rack fabric.RackID) bool {
		return (hasOutdatedLink[rack] || !hasUpgradedSwitch[rack]) &&
			!slices.ContainsFunc(r.attachments[rack], func(link fabric.Attachment) bool { return link.State == fabric.LinkUp && isUpgraded[link.Switch] })
	})
}

// sendRevisionSignal precedes each Status, so a switch has it before it uses the session.
func (r *Reflector) sendRevisionSignal(p *peer) {
	isForbidden := r.upgrade.isForbiddenLocally || r.upgrade.isForbidden && p.neighbor == nil
	if isForbidden == p.isRevisionForbidden || !p.Peer().HasRevisions {
		return
	}
	if p.isRevisionForbidden = isForbidden; isForbidden {
		p.SendSignal(wire.RevisionsForbidden)
	} else {
		p.SendSignal(wire.RevisionsPermitted)
	}
}
