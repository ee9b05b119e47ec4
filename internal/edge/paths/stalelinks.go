package paths

import (
	"cmp"
	"slices"

	"bilvane.example/evpn/api/fabric"
)

// LinkID names the link between a rack and a switch.
type LinkID struct {
	Rack   fabric.RackID
	Switch fabric.RouterID
}

// ListDifferingLinks returns the links of the fabric's other switches in the groups for which difference is nonzero.
func (s *Selector) ListDifferingLinks(difference fabric.AttachmentDigests) (links []LinkID) {
	for _, r := range s.topology.remoteList {
		for _, rack := range r.racks {
			if difference.Get(rack.ID) != 0 && !r.Endpoint.IsThirdParty() {
				links = append(links, LinkID{rack.ID, r.ID})
			}
		}
	}
	return links
}

// ForgetLinks drops the records of links, which it sorts. Unlike a removal, any record of such a link restores it.
func (s *Selector) ForgetLinks(now fabric.Instant, links []LinkID) {
	slices.SortFunc(links, func(left, right LinkID) int {
		return cmp.Or(cmp.Compare(left.Rack, right.Rack), cmp.Compare(left.Switch, right.Switch))
	})
	for _, link := range links {
		rack := s.topology.racks.Get(link.Rack)
		if index := slices.IndexFunc(rack.members, func(m member) bool { return m.id == link.Switch }); index >= 0 {
			s.topology.digest.Replace(link.Rack, link.Switch, rack.members[index].sequence, 0)
			s.topology.deleteMember(now, rack, index)
		}
	}
}
