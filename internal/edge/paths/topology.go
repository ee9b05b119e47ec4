package paths

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/edge/links"
	"bilvane.example/evpn/internal/replication/table"
)

// topology holds every rack and switch of the fabric. An address points to a rack, and the rack to
// its attachments, so one attachment record redirects all of a rack's addresses.
type topology struct {
	selector *Selector
	racks    table.Index[fabric.RackID, Rack]
	remotes  table.Index[fabric.RouterID, Remote]
	// remoteList holds the other switches in the order in which they became known.
	remoteList []*Remote
	self       *Remote
	// heard is the sorted list of the switches that the reflectors heard at the last time of hasView.
	heard   []fabric.RouterID
	hasView bool
	// unsettled has at least each switch whose IsReachable disagrees with heard.
	unsettled []fabric.RouterID
	// removalsDueAt is zero unless switches that are not heard still count as reachable.
	removalsDueAt fabric.Instant
	// returns holds the withdrawn switches that are heard again, and do not count yet.
	returns []heldReturn
	digest  fabric.AttachmentDigests
	// removed holds the version of each link whose latest record is a removal.
	removed map[LinkID]fabric.Sequence
	// expiryVersion rises at each change of expired.
	expired       fabric.ExpiredRacks
	expiryVersion uint32
}

// Rack is one Ethernet segment. Other packages only read its fields.
type Rack struct {
	ID fabric.RackID
	// Version rises with each selection of the next hops.
	Version uint32
	// Link is nil unless the rack is attached to this switch.
	Link *links.Link
	// hasSpareMember means that some attachment isSpare. It spares most frames a read of members.
	hasSpareMember bool
	// hasLossyMember means that some member may have hasLossyLink, and lossReports has the rack.
	hasLossyMember bool
	// members is sorted by router ID.
	members []member
	// inlineMembers backs members for the usual rack, which saves a cache miss per lookup.
	inlineMembers [4]member
}

type member struct {
	remote   *Remote
	sequence fabric.Sequence
	// usedUntil is when isNextHop was last cleared, or zero.
	usedUntil fabric.Instant
	// id repeats remote.id, because most records are repeats that need nothing else of remote.
	id         fabric.RouterID
	state      fabric.LinkState
	isNextHop  bool
	isUntested bool
	isExpired  bool
	// hasLossyLink means that the latest PathReply of the switch since its record has called the link lossy or unusable.
	hasLossyLink bool
	// isOutdated means that sequence is from before a jump back of fabric time, and orders no later record.
	isOutdated bool
}

// Remote is a switch, which may be this one. Other packages write only its CopyIndex.
type Remote struct {
	ID       fabric.RouterID
	Endpoint fabric.Endpoint
	// endpointSequence is the version of the attachment record that endpoint is from.
	endpointSequence fabric.Sequence
	racks            []*Rack
	reachability     reachability
	// CopyIndex is scratch space for the forwarding of one broadcast, and zero otherwise.
	CopyIndex int32
	tunnel    tunnel
}

// HasLinks is false once each attachment of r has been removed.
func (r *Remote) HasLinks() bool { return len(r.racks) > 0 }

// reachability is what the reflectors have said about a switch.
type reachability uint8

const (
	neverHeard reachability = iota
	reachable
	withdrawn
)

// IsReachable reports whether some reflector hears r.
func (r *Remote) IsReachable() bool { return r.reachability == reachable }

// HasFailed reports whether the tunnel to r has missed three echoes.
func (r *Remote) HasFailed() bool { return r.tunnel.hasFailed() }

// rank orders the attachments of a rack. Only those of the highest rank present are used.
type rank uint8

const (
	rankUnusable rank = iota
	// rankUnreachable is an attachment whose switch no reflector hears: dead, or only cut off.
	rankUnreachable
	rankStandby
	rankUp
)

func (m *member) getRank() rank {
	switch {
	case m.state == fabric.LinkDown:
		return rankUnusable
	case !m.remote.IsReachable():
		return rankUnreachable
	case m.state == fabric.LinkStandby:
		return rankStandby
	}
	return rankUp
}

// getUnicastRank also requires that the tunnel works, and for an unreachable switch, proof of that.
func (m *member) getUnicastRank() rank {
	if t := &m.remote.tunnel; t.hasFailed() && !t.isIdle || !m.remote.IsReachable() && !t.isVerified {
		return rankUnusable
	}
	return m.getRank()
}

// isSpare reports whether m is not down, and an answer could make frames take it.
func (m *member) isSpare() bool {
	return m.state != fabric.LinkDown && (!m.isNextHop || m.remote.tunnel.isIdle)
}

func newTopology(selector *Selector, id fabric.RouterID, endpoint fabric.Endpoint) topology {
	return topology{selector: selector, self: &Remote{ID: id, Endpoint: endpoint, reachability: reachable}}
}

func (topology *topology) getOrCreateRack(id fabric.RackID) *Rack {
	rack := topology.racks.Get(id)
	if rack == nil {
		rack = &Rack{ID: id}
		rack.members = rack.inlineMembers[:0]
		topology.racks.Set(id, rack)
	}
	return rack
}

func (topology *topology) getOrCreateRemote(id fabric.RouterID) *Remote {
	if id == topology.self.ID {
		return topology.self
	}
	r := topology.remotes.Get(id)
	if r == nil {
		r = &Remote{ID: id, reachability: neverHeard}
		topology.remotes.Set(id, r)
		topology.remoteList = append(topology.remoteList, r)
	}
	return r
}
