package paths

import (
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
)

// hasTimeRegressed reports whether only the held version is from the future. Fabric time goes back if
// every connected node restarts with a wall clock in the past, and no switch then goes above held.
func (topology *topology) hasTimeRegressed(now fabric.Instant, held, received fabric.Sequence) bool {
	limit := fabric.Sequence(topology.selector.Clock.Read(now).Add(time.Second))
	return topology.selector.HasTable && held > limit && received <= limit
}

// OutdateAttachments follows a jump back of fabric time. The next other version of each remote link replaces the held one.
func (s *Selector) OutdateAttachments() {
	for _, r := range s.topology.remoteList {
		for _, rack := range r.racks {
			for index := range rack.members {
				rack.members[index].isOutdated = rack.members[index].remote != s.topology.self
			}
		}
	}
}

// ApplyAttachment merges record by its version, and selects the next hops of its rack again.
func (s *Selector) ApplyAttachment(now fabric.Instant, record *fabric.Attachment) {
	if record.IsRemoved {
		s.topology.applyRemoval(now, record)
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
		rack.members, r.racks = slices.Insert(rack.members, index, member{remote: r, id: r.ID}), append(r.racks, rack)
	}
	m := &rack.members[index]
	if record.Sequence < m.sequence && !m.isOutdated && !s.topology.hasTimeRegressed(now, m.sequence, record.Sequence) || record.Sequence == m.sequence && record.State >= m.state && m.sequence != 0 {
		return
	}
	r := m.remote
	s.topology.digest.Replace(rack.ID, m.id, m.sequence, record.Sequence)
	// The record of a switch that was cut off, or one that this switch missed while it was, measures that outage.
	if record.State < m.state && r != s.topology.self && s.HasTable && s.IsServing && r.IsReachable() {
		s.WithdrawalLatency.AddReplacement(s.Clock.Read(now), m.sequence, record.Sequence)
	}
	if rack.Link != nil {
		s.onLocalAttachment(rack.ID)
	}
	m.sequence, m.state, m.isUntested, m.isExpired, m.isOutdated = record.Sequence, record.State, record.IsUntested, record.IsExpired, false
	s.topology.updateExpiry(now, rack)
	if record.Sequence >= r.endpointSequence {
		r.Endpoint, r.endpointSequence = record.Endpoint, record.Sequence
	}
	if record.State != fabric.LinkDown && s.Sealing != nil {
		// Each process of a switch announces its links anew.
		s.Sealing.ReportPossibleRestart(r.Endpoint)
	}
	m.hasLossyLink = false
	s.forgetAnswer(rack, r)
	s.topology.updateNextHops(now, rack)
}

// applyRemoval takes the link of record out of its rack, so that no other code has to skip it.
func (topology *topology) applyRemoval(now fabric.Instant, record *fabric.Attachment) {
	key := LinkID{record.Rack, record.Switch}
	rack, previous := topology.getOrCreateRack(record.Rack), topology.removed[key]
	index := slices.IndexFunc(rack.members, func(m member) bool { return m.id == record.Switch })
	if index >= 0 {
		previous = rack.members[index].sequence
	}
	if record.Sequence <= previous {
		return
	}
	if topology.removed == nil {
		topology.removed = map[LinkID]fabric.Sequence{}
	}
	topology.removed[key] = record.Sequence
	topology.digest.Replace(record.Rack, record.Switch, previous, record.Sequence)
	if index >= 0 {
		topology.deleteMember(now, rack, index)
	}
}

func (topology *topology) deleteMember(now fabric.Instant, rack *Rack, index int) {
	m := &rack.members[index]
	m.state, m.remote.racks = fabric.LinkDown, slices.DeleteFunc(m.remote.racks, func(other *Rack) bool { return other == rack })
	topology.updateNextHops(now, rack)
	rack.members = slices.Delete(rack.members, index, index+1)
	topology.updateExpiry(now, rack)
}

// forgetRemoval reports whether record, of a link that is no member of its rack, supersedes any removal of that link.
func (topology *topology) forgetRemoval(record *fabric.Attachment) bool {
	key := LinkID{record.Rack, record.Switch}
	sequence, isRemoved := topology.removed[key]
	if isRemoved && record.Sequence <= sequence {
		return false
	}
	topology.digest.Replace(record.Rack, record.Switch, sequence, 0)
	delete(topology.removed, key)
	return true
}

// MakeRemoval returns the record that removes the link of stale, above every version that this switch knows.
func (s *Selector) MakeRemoval(stale fabric.Attachment) fabric.Attachment {
	stale.Sequence = max(stale.Sequence+1, s.topology.removed[LinkID{stale.Rack, stale.Switch}])
	stale.State, stale.IsRemoved = fabric.LinkDown, true
	return stale
}

// GetDigests returns the digests of all attachment records. They are valid until the next ApplyAttachment.
func (s *Selector) GetDigests() fabric.AttachmentDigests { return s.topology.digest }
