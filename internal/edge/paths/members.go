package paths

import (
	"iter"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/edge/links"
	"bilvane.example/evpn/internal/replication/table"
)

func (rack *Rack) findMember(r *Remote) *member {
	for index := range rack.members {
		if rack.members[index].remote == r {
			return &rack.members[index]
		}
	}
	return nil
}

// IsKnownUnattached requires every switch's own word. One that is not heard may still serve the rack, and one that is starting may soon.
func (rack *Rack) IsKnownUnattached() bool {
	for index := range rack.members {
		if m := &rack.members[index]; m.state != fabric.LinkDown || m.isUntested || !m.remote.IsReachable() {
			return false
		}
	}
	return true
}

// HasCutOffMember reports whether the rack may send replies to a switch that cannot relay them.
func (rack *Rack) HasCutOffMember() bool {
	return slices.ContainsFunc(rack.members, func(m member) bool {
		return m.state != fabric.LinkDown && (!m.remote.IsReachable() || m.remote.tunnel.hasFailed())
	})
}

// GetWorkingLink returns the link to rack, or nil unless it works.
func (rack *Rack) GetWorkingLink() *links.Link {
	if rack.Link == nil || !rack.Link.IsWorking() {
		return nil
	}
	return rack.Link
}

// Elect returns the designated forwarder of vni on rack by HRW among the attachments of the highest
// rank, or nil. It passes over excluded.
func (rack *Rack) Elect(vni fabric.VNI, excluded fabric.RouterID) (winner *Remote) {
	digest, best := fabric.ComputeElectionDigest(vni, rack.ID.ESI()), rankUnusable
	for index := range rack.members {
		m := &rack.members[index]
		candidate := m.getRank()
		if candidate == rankUnusable || m.id == excluded {
			continue
		}
		if candidate > best || candidate == best && digest.Prefers(m.id, winner.ID) {
			winner, best = m.remote, candidate
		}
	}
	return winner
}

// HasMember reports whether r has a link to rack.
func (rack *Rack) HasMember(r *Remote) bool { return rack.findMember(r) != nil }

// CountMembers returns the number of links of rack, in any state.
func (rack *Rack) CountMembers() int { return len(rack.members) }

// GetFirstMember returns the switch of rack with the lowest router ID. It requires that there is one.
func (rack *Rack) GetFirstMember() *Remote { return rack.members[0].remote }

// HasUnreachableMember reports whether no reflector hears some switch of rack.
func (rack *Rack) HasUnreachableMember() bool {
	return slices.ContainsFunc(rack.members, func(m member) bool { return !m.remote.IsReachable() })
}

// PrefetchMembers starts to load what the selection of a next hop reads.
func (rack *Rack) PrefetchMembers() {
	for index := range rack.members {
		table.Prefetch(rack.members[index].remote)
	}
}

// ListSiblings returns the other switches of the rack with id, which must be known.
func (s *Selector) ListSiblings(id fabric.RackID) iter.Seq[*Remote] {
	return func(yield func(*Remote) bool) {
		members := s.topology.racks.Get(id).members
		for index := range members {
			if r := members[index].remote; r != s.topology.self && !yield(r) {
				return
			}
		}
	}
}

// CountHeardSiblings returns the number of those switches that have a working link, and that some reflector hears.
func (s *Selector) CountHeardSiblings(id fabric.RackID) (count uint8) {
	for _, m := range s.topology.racks.Get(id).members {
		if m.remote != s.topology.self && m.state != fabric.LinkDown && m.remote.IsReachable() {
			count++
		}
	}
	return count
}
