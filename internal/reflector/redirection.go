package reflector

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
)

// A VM gets no packet until the switches of its old rack know its new one and redirect. So their feeds do not
// wait for the pause between two flushes, and neither does the mesh on the way to them (journal/migration.md).

const (
	// Beyond redirectionRate moves per second after redirectionBurst, the old racks learn with the other switches.
	// Each costs a few wake-ups, which the pauses exist to save.
	redirectionRate, redirectionBurst = 200, 32
	// maxFormerRacks bounds the work of one Advance during a resynchronization.
	maxFormerRacks = 64
)

// redirection is the state of the flushes towards the racks that addresses have left.
type redirection struct {
	formerRacks []fabric.RackID
	budget      fabric.TokenBucket
	// peers is reused for each rack.
	peers []*peer
}

func (d *redirection) addFormerRack(rack fabric.RackID) {
	if len(d.formerRacks) < maxFormerRacks && !slices.Contains(d.formerRacks, rack) {
		d.formerRacks = append(d.formerRacks, rack)
	}
}

// flushFormerRacks sends the pending changes towards the former racks, whatever the pauses.
func (f *feed) flushFormerRacks(now fabric.Instant) {
	d := &f.redirection
	if f.reflector.server.GetChangeRate(now) >= batchedChangeRate {
		// The budget would cover too few of the moves to be worth its wake-ups.
		d.formerRacks = d.formerRacks[:0]
	}
	for _, rack := range d.formerRacks {
		remainder, hasToken := d.budget.Take(now, redirectionRate, redirectionBurst)
		if !hasToken {
			break
		}
		d.peers = f.appendWaitingPeers(d.peers[:0], f.reflector.attachments.byRack[rack])
		for _, p := range d.peers {
			if d.budget = remainder; f.canAcceptChanges(now, p) {
				f.flushPeer(now, p)
			}
		}
		clear(d.peers)
	}
	d.formerRacks = d.formerRacks[:0]
}

// appendWaitingPeers appends the active feeds of the switches of links, and the reflectors that hear one of
// those switches, if they have unsent changes. A reflector has some only at the origin of a move.
func (f *feed) appendWaitingPeers(peers []*peer, links []fabric.Attachment) []*peer {
	r := f.reflector
	for index := range links {
		if p := r.byEndpoint[links[index].Endpoint]; p != nil && p.isActive && p.replica.CountUnsent() > 0 {
			peers = append(peers, p)
		}
	}
	for _, p := range r.mesh {
		if p.isClosed || p.replica.CountUnsent() == 0 {
			continue
		}
		if adjacency := r.topology.GetAdjacency(p.id); adjacency != nil && slices.ContainsFunc(links, func(link fabric.Attachment) bool {
			return fabric.ContainsSorted(adjacency.Switches, link.Switch)
		}) {
			peers = append(peers, p)
		}
	}
	return peers
}
