package paths

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
)

// IsThirdParty reports whether rack is behind third-party switches.
func (rack *Rack) IsThirdParty() bool {
	return len(rack.members) > 0 && rack.members[0].remote.Endpoint.IsThirdParty()
}

// HasLinkTo reports whether vtep has advertised its link to rack, which may be nil.
func (rack *Rack) HasLinkTo(vtep *Remote) bool {
	if rack == nil {
		return false
	}
	m := rack.findMember(vtep)
	return m != nil && m.state != fabric.LinkDown
}

// ReachesThirdParty implements links.Topology.
func (s *Selector) ReachesThirdParty() bool {
	return slices.ContainsFunc(s.topology.remoteList, func(r *Remote) bool { return r.IsReachable() && r.Endpoint.IsThirdParty() })
}

// SelectVTEP returns the first next hop of a third-party rack, or else its first member.
func (rack *Rack) SelectVTEP() (vtep *Remote, isNextHop bool) {
	m := &rack.members[max(0, slices.IndexFunc(rack.members, func(m member) bool { return m.isNextHop }))]
	return m.remote, m.isNextHop
}

// FindRackFunc returns a rack of r for which isMatch holds, or nil. The next search for it ends at its first step.
func (r *Remote) FindRackFunc(isMatch func(*Rack) bool) *Rack {
	index := slices.IndexFunc(r.racks, isMatch)
	if index < 0 {
		return nil
	}
	r.racks[0], r.racks[index] = r.racks[index], r.racks[0]
	return r.racks[0]
}

// ListThirdPartyAttachments returns the records of the links of all third-party switches.
func (s *Selector) ListThirdPartyAttachments() (records []fabric.Attachment) {
	for _, vtep := range s.topology.remoteList {
		for index := 0; vtep.Endpoint.IsThirdParty() && index < len(vtep.racks); index++ {
			if m := vtep.racks[index].findMember(vtep); m != nil {
				records = append(records, fabric.Attachment{Rack: vtep.racks[index].ID, Switch: vtep.ID, Sequence: m.sequence, Endpoint: vtep.Endpoint, State: m.state})
			}
		}
	}
	return records
}
