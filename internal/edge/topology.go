package edge

import (
	"slices"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/table"
)

// topology holds every rack and switch of the fabric. An address points to a rack, and the rack to
// its attachments, so one attachment record redirects all of a rack's addresses.
type topology struct {
	racks   table.Index[fabric.RackID, ethernetSegment]
	remotes table.Index[fabric.RouterID, remote]
	// remoteList holds the other switches in the order in which they became known.
	remoteList []*remote
	self       *remote
	// viewMask has the bits of the feeds whose reachable sets count. While it is zero the last
	// known reachability stays.
	viewMask uint64
	// reachable is the sorted list of the switches with isReachable. It is replaced rather than modified.
	reachable []fabric.RouterID
	// removalsDueAt is zero unless switches that are not heard still count as reachable.
	removalsDueAt fabric.Instant
	// returns holds the withdrawn switches that are heard again, and do not count yet.
	returns []heldReturn
	digest  fabric.AttachmentDigests
	// removed holds the version of each link whose latest record is a removal.
	removed map[attachmentKey]fabric.Sequence
}

type attachmentKey struct {
	rack     fabric.RackID
	switchID fabric.RouterID
}

// ethernetSegment is one rack.
type ethernetSegment struct {
	id fabric.RackID
	// version rises with each selection of the next hops.
	version uint32
	// link is nil unless the rack is attached to this switch.
	link *link
	// hasSpareMember means that some attachment is neither down nor a next hop. It spares most frames a read of members.
	hasSpareMember bool
	// members is sorted by router ID.
	members []member
	// inlineMembers backs members for the usual rack, which saves a cache miss per lookup.
	inlineMembers [4]member
}

type member struct {
	remote   *remote
	sequence fabric.Sequence
	// usedUntil is when isNextHop was last cleared, or zero.
	usedUntil fabric.Instant
	// id repeats remote.id, because most records are repeats that need nothing else of remote.
	id         fabric.RouterID
	state      fabric.LinkState
	isNextHop  bool
	isUntested bool
}

// remote is a switch. topology.self is this one.
type remote struct {
	id       fabric.RouterID
	endpoint fabric.Endpoint
	// endpointSequence is the version of the attachment record that endpoint is from.
	endpointSequence fabric.Sequence
	racks            []*ethernetSegment
	isReachable      bool
	// wasWithdrawn tells an unreachable switch from one that has never been heard.
	wasWithdrawn bool
	// copyIndex is 1 + the index in floodScratch.copies of the copy being filled for the switch.
	copyIndex int32
	tunnel    tunnel
}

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
	case !m.remote.isReachable:
		return rankUnreachable
	case m.state == fabric.LinkStandby:
		return rankStandby
	}
	return rankUp
}

// getUnicastRank also requires that the tunnel works, and for an unreachable switch, proof of that.
func (m *member) getUnicastRank() rank {
	if t := &m.remote.tunnel; t.isFailed || !m.remote.isReachable && !t.isVerified {
		return rankUnusable
	}
	return m.getRank()
}

func newTopology(id fabric.RouterID, endpoint fabric.Endpoint) topology {
	return topology{self: &remote{id: id, endpoint: endpoint, isReachable: true}}
}

func (t *topology) getOrCreateRack(id fabric.RackID) *ethernetSegment {
	rack := t.racks.Get(id)
	if rack == nil {
		rack = &ethernetSegment{id: id}
		rack.members = rack.inlineMembers[:0]
		t.racks.Set(id, rack)
	}
	return rack
}

func (t *topology) getOrCreateRemote(id fabric.RouterID) *remote {
	if id == t.self.id {
		return t.self
	}
	r := t.remotes.Get(id)
	if r == nil {
		r = &remote{id: id}
		t.remotes.Set(id, r)
		t.remoteList = append(t.remoteList, r)
	}
	return r
}

func (rack *ethernetSegment) findMember(r *remote) *member {
	for index := range rack.members {
		if rack.members[index].remote == r {
			return &rack.members[index]
		}
	}
	return nil
}

func (rack *ethernetSegment) getWorkingLink() *link {
	if rack.link == nil || !rack.link.isWorking() {
		return nil
	}
	return rack.link
}

func (s *Switch) receiveAttachments(now fabric.Instant, records []fabric.Attachment) {
	for index := range records {
		record := &records[index]
		if record.Switch != s.device.Config.RouterID {
			s.applyAttachment(now, record)
		} else if l := s.findLink(record.Rack); l == nil {
			s.advertiseRemoval(now, *record)
		} else if record.Supersedes(&l.attachment) {
			// The record is from before a restart, so the present state must go above it.
			l.attachment.Sequence, l.damping.endsAt = record.Sequence, 0
			s.setLinkState(now, l, l.attachment.State)
		}
	}
}

// hasTimeRegressed reports whether only the held version is from the future. Fabric time goes back if
// every connected node restarts with a wall clock in the past, and no switch then goes above held.
func (s *Switch) hasTimeRegressed(now fabric.Instant, held, received fabric.Sequence) bool {
	limit := fabric.Sequence(s.device.Clock.Read(now).Add(time.Second))
	return s.device.HasTable && held > limit && received <= limit
}

func (s *Switch) applyAttachment(now fabric.Instant, record *fabric.Attachment) {
	if record.IsRemoved {
		s.applyRemoval(now, record)
		return
	}
	rack := s.topology.getOrCreateRack(record.Rack)
	index := 0
	for index < len(rack.members) && rack.members[index].id < record.Switch {
		index++
	}
	if index == len(rack.members) || rack.members[index].id != record.Switch {
		if !s.topology.forgetRemoval(record) {
			return
		}
		r := s.topology.getOrCreateRemote(record.Switch)
		rack.members, r.racks = slices.Insert(rack.members, index, member{remote: r, id: r.id}), append(r.racks, rack)
	}
	m := &rack.members[index]
	if record.Sequence < m.sequence && !s.hasTimeRegressed(now, m.sequence, record.Sequence) || record.Sequence == m.sequence && record.State >= m.state && m.sequence != 0 {
		return
	}
	r := m.remote
	s.topology.digest.Replace(rack.id, m.id, m.sequence, record.Sequence)
	if record.State < m.state && r != s.topology.self && s.device.HasTable {
		s.device.WithdrawalLatency.AddReplacement(s.device.Clock.Read(now), m.sequence, record.Sequence)
	}
	if rack.link != nil && r != s.topology.self && m.sequence != 0 && record.State == m.state {
		// See reportAbandonedClaim.
		rack.link.probePath.memberUnheardAt = now
	}
	m.sequence, m.state, m.isUntested = record.Sequence, record.State, record.IsUntested
	if record.Sequence >= r.endpointSequence {
		r.endpoint, r.endpointSequence = record.Endpoint, record.Sequence
	}
	if rack.link != nil {
		rack.link.unattachedAt = 0
	}
	s.forgetAnswer(rack, r)
	s.updateNextHops(now, rack)
}

// updateNextHops selects the attachments of the highest rank, and this switch's own if it works.
func (s *Switch) updateNextHops(now fabric.Instant, rack *ethernetSegment) {
	rack.version, rack.hasSpareMember = rack.version+1, false
	best := rankUnreachable
	for index := range rack.members {
		best = max(best, rack.members[index].getUnicastRank())
	}
	for index := range rack.members {
		m := &rack.members[index]
		isNextHop := m.getUnicastRank() == best || m.remote == s.topology.self && m.state != fabric.LinkDown
		rack.hasSpareMember = rack.hasSpareMember || !isNextHop && m.state != fabric.LinkDown
		if isNextHop != m.isNextHop {
			if !isNextHop {
				m.usedUntil = now
			}
			m.isNextHop, s.held.hasNews = isNextHop, s.held.hasNews || isNextHop
			s.device.Observer.ObserveNextHop(now, rack.id, m.id, isNextHop)
		}
	}
}

func (s *Switch) updateRacksOf(now fabric.Instant, r *remote) {
	for _, rack := range r.racks {
		s.updateNextHops(now, rack)
	}
}

// elect returns the designated forwarder of vni on rack by HRW among the attachments of the highest
// rank, or nil. It passes over excluded.
func (rack *ethernetSegment) elect(vni fabric.VNI, excluded fabric.RouterID) (winner *remote) {
	digest, best := fabric.ComputeElectionDigest(vni, rack.id.ESI()), rankUnusable
	for index := range rack.members {
		m := &rack.members[index]
		candidate := m.getRank()
		if candidate == rankUnusable || m.id == excluded {
			continue
		}
		if candidate > best || candidate == best && digest.Prefers(m.id, winner.id) {
			winner, best = m.remote, candidate
		}
	}
	return winner
}
