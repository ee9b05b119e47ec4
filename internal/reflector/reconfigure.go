package reflector

import (
	"fmt"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
	"bilvane.example/evpn/internal/config"
)

// Reconfigure replaces the settings by a result of config.Reflector.MergeReloadable. It closes only the
// sessions that settings does not admit. After an error nothing has changed.
func (r *Reflector) Reconfigure(now fabric.Instant, settings config.Reflector) error {
	previous := r.config
	r.config = settings
	for _, p := range r.clients {
		if forbidden := p.listForbiddenRacks(p.replica.Racks.List()); len(forbidden) > 0 && !p.isClosed {
			r.config = previous
			return fmt.Errorf("switch %v still has a link to rack %d: remove it there first", p.id, forbidden[0])
		}
	}
	for _, p := range r.connections {
		isRemoved := p.neighbor != nil && !slices.Contains(settings.Mesh, p.neighbor.Peer)
		if !p.isClosed && (isRemoved || p.Peer().RouterID != 0 && !p.isAdmitted(p.Peer())) {
			r.closePeer(now, p, p.Fail(bgp.CeaseDeconfigured, "the peer was removed from the configuration"))
		}
	}
	r.standard.DeleteRetainedPaths(r.connector.isAllowed)
	r.replaceMembers(now)
	r.networks.vote.member.SetMembers(r.listReflectors())
	r.server.SetTombstoneRetention(settings.TombstoneRetention)
	for _, p := range r.clients {
		if !p.isClosed {
			p.grantRacks()
		}
	}
	r.timersDueAt = 0
	r.feed.announceStatus()
	return nil
}

// replaceMembers makes r.members and r.neighbors match r.config. The removed ones have no session.
func (r *Reflector) replaceMembers(now fabric.Instant) {
	isReflector := map[config.Peer]bool{}
	for _, client := range r.config.Switches {
		isReflector[client.Peer] = false
	}
	for _, configured := range r.config.Mesh {
		isReflector[configured] = true
	}
	r.members = slices.DeleteFunc(r.members, func(m *member) bool {
		isInMesh, isConfigured := isReflector[m.Peer]
		if isConfigured && isInMesh == (r.findNeighbor(m.RouterID) != nil) {
			return false
		}
		m.replica.Remove(now)
		delete(r.byAddress, m.Address)
		return true
	})
	r.neighbors = slices.DeleteFunc(r.neighbors, func(n *neighbor) bool {
		if slices.Contains(r.config.Mesh, n.Peer) {
			return false
		}
		n.dialer.Cancel(r.network)
		if last := r.topology.GetAdjacency(n.RouterID); last != nil {
			r.server.AwaitSwitchesOf(now, last)
		}
		r.topology.DeleteAdjacency(n.RouterID)
		isRemoved := func(id fabric.RouterID) bool { return id == n.RouterID }
		for _, p := range r.mesh {
			p.queue.adjacencies, p.queue.withheld = slices.DeleteFunc(p.queue.adjacencies, isRemoved), slices.DeleteFunc(p.queue.withheld, isRemoved)
		}
		return true
	})
	for _, configured := range r.config.Mesh {
		if r.findNeighbor(configured.RouterID) == nil {
			r.neighbors = append(r.neighbors, &neighbor{member: r.addMember(now, configured, true)})
		}
	}
	for _, client := range r.config.Switches {
		if r.byAddress[client.Address] == nil {
			r.addMember(now, client.Peer, false)
		}
	}
}

// listForbiddenRacks returns those of racks for which the switch p may not advertise.
func (p *peer) listForbiddenRacks(racks []fabric.RackID) (forbidden []fabric.RackID) {
	client := p.reflector.findSwitch(p.id)
	for _, rack := range racks {
		if client != nil && !slices.Contains(client.Racks, rack) {
			forbidden = append(forbidden, rack)
		}
	}
	return forbidden
}

// grantRacks gives the switch p those racks of its last Hello that are permitted. It confirms them by
// RackSegments once all are, so a new link stays out until this reflector's configuration has it too.
func (p *peer) grantRacks() {
	if slices.Equal(p.replica.Racks.List(), p.requestedRacks) && !p.isRackSegmentsPending {
		return
	}
	var granted []fabric.RackID
	for _, rack := range p.requestedRacks {
		if len(p.listForbiddenRacks([]fabric.RackID{rack})) == 0 {
			granted = append(granted, rack)
		} else {
			p.reflector.logger.Warn("rack is not among the racks of the switch", "switch", p.id, "rack", rack)
		}
	}
	p.replica.SetRacks(granted...)
	if p.isRackSegmentsPending = len(p.replica.Racks.List()) < len(p.requestedRacks); p.replica.IsServed() {
		p.SendRackSegments()
	}
}
