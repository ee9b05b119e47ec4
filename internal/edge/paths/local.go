package paths

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/edge/links"
)

// GetFirstSequence returns the version of the first record of a new link to rack, which follows any removal of an earlier one.
func (s *Selector) GetFirstSequence(rack fabric.RackID) fabric.Sequence {
	if sequence, isRemoved := s.topology.removed[LinkID{rack, s.Config.RouterID}]; isRemoved {
		return sequence + 1
	}
	return 0
}

// AttachLink makes this switch a member of the rack of l.
func (s *Selector) AttachLink(now fabric.Instant, l *links.Link) {
	s.topology.getOrCreateRack(l.Rack).Link = l
	record := l.GetAttachment()
	s.ApplyAttachment(now, &record)
}

// DetachLink precedes the record that removes l.
func (s *Selector) DetachLink(l *links.Link) { s.topology.racks.Get(l.Rack).Link = nil }

// HasSibling implements links.Topology.
func (s *Selector) HasSibling(rack fabric.RackID, state fabric.LinkState) bool {
	return slices.ContainsFunc(s.topology.racks.Get(rack).members, func(m member) bool {
		return m.remote != s.topology.self && m.remote.IsReachable() && m.state >= state
	})
}

// GetReach implements links.Topology.
func (s *Selector) GetReach() links.Reach { return s.isolationCheck.reach }

// KnowsOtherSwitch implements links.Topology.
func (s *Selector) KnowsOtherSwitch() bool { return len(s.topology.remoteList) > 0 }
