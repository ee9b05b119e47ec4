package tenants

import (
	"maps"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/edge/links"
)

// A rack keeps its addresses in a tenant segment that has been removed from its link. They cause no import, until
// the rack deletes one of them.

func (s *Set) isPermitted(vni fabric.VNI) bool {
	return s.Config.Import == config.ImportAll || slices.ContainsFunc(s.links.List(), func(l *links.Link) bool { return l.IsPermitted(vni) })
}

// JoinIfPermitted is Join for a tenant segment in which a reflector has an address of this switch's racks. It returns nil
// if vni is not imported and no link permits it.
func (s *Set) JoinIfPermitted(now fabric.Instant, vni fabric.VNI) *Segment {
	if s.isPermitted(vni) || s.segments.Get(vni) != nil {
		return s.Join(now, vni)
	}
	if s.denied == nil {
		s.denied = map[fabric.VNI]bool{}
	}
	s.denied[vni] = true
	return nil
}

// ReviewDenied follows a change of the links.
func (s *Set) ReviewDenied(now fabric.Instant) {
	for _, vni := range slices.Sorted(maps.Keys(s.denied)) {
		if s.isPermitted(vni) {
			s.Join(now, vni)
		}
	}
}

// AdmitAnnouncement reports whether the learner may act on announcement, and otherwise tells the rack of a refusal. Outside the
// segments of l, that is only the deletion of a record of its own rack, under no higher number.
func (s *Set) AdmitAnnouncement(now fabric.Instant, l *links.Link, announcement *packet.Announcement) bool {
	if vni := announcement.VNI; announcement.IsDeleted && !l.IsPermitted(vni) && (s.denied[vni] || s.segments.Get(vni) != nil) {
		tenant := s.segments.Get(vni)
		if tenant == nil {
			tenant = s.Join(now, vni)
		}
		if !s.LookUpAddress(now, tenant, announcement.MAC) {
			// The rack repeats the deletion.
			return false
		}
		if record, _ := tenant.Get(announcement.MAC); record.Rack == l.Rack && announcement.Sequence <= record.Sequence {
			return true
		}
	}
	isAdmitted := s.links.AdmitSegment(now, l, announcement.VNI)
	if !isAdmitted {
		s.ReportRefusal(l, announcement.Key)
	}
	return isAdmitted
}
