package links

import "bilvane.example/evpn/api/fabric"

// SetDrained starts or ends planned maintenance. A drained switch forwards what still reaches it,
// while racks and other switches prefer any other attachment.
func (s *Set) SetDrained(isDrained bool) {
	if s.isDrained && !isDrained {
		for _, l := range s.list {
			l.damping.clear()
		}
	}
	s.isDrained = isDrained
}

// SetLinkDrained is SetDrained for the link to rack alone.
func (s *Set) SetLinkDrained(rack fabric.RackID, isDrained bool) error {
	l, err := s.Get(rack)
	if err != nil {
		return err
	}
	if l.isDrained && !isDrained {
		l.damping.clear()
	}
	l.isDrained = isDrained
	return nil
}

// ListDrained returns the racks whose link SetLinkDrained has drained.
func (s *Set) ListDrained() (racks []fabric.RackID) {
	for _, l := range s.list {
		if l.isDrained {
			racks = append(racks, l.Rack)
		}
	}
	return racks
}

// IsDrained reports the state that SetDrained has set.
func (s *Set) IsDrained() bool { return s.isDrained }

// IsLinkDrained reports whether l is drained, alone or with the switch.
func (s *Set) IsLinkDrained(l *Link) bool { return s.isDrained || l.isDrained }
