package edge

import (
	"fmt"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/edge/links"
)

// A switch's record of a rack's other link does not show that this is being removed too. The rack does know: it stops
// sending on a drained link only while it has a better one. So of two switches that drain, at most one has its consent.

// listRemovedLinks returns the links that settings lacks.
func (s *Switch) listRemovedLinks(settings *config.Switch) []*links.Link {
	return slices.DeleteFunc(slices.Clone(s.links.List()), func(l *links.Link) bool {
		return slices.ContainsFunc(settings.Links, func(configured config.Link) bool { return configured.Rack == l.Rack })
	})
}

// isNeeded reports whether the rack of l has addresses that only one of its switches can withdraw. A switch whose link the
// reflectors reject may not do that, and gets no withdrawal while it has the link.
func (s *Switch) isNeeded(l *links.Link) bool {
	if s.paths.GetExpiredRacks().Contains(l.Rack) {
		// The reflectors withdraw its addresses after the removal of its last link.
		return false
	}
	return l.Usage.AddressCount > 0 && (l.IsWorking() || !s.feeds.IsRackRejected(l.Rack))
}

func newLastLinkError(l *links.Link, condition string) error {
	return fmt.Errorf("rack %d has %d addresses and no other link%s: move or delete its VMs first", l.Rack, l.Usage.AddressCount, condition)
}

// checkRemoval returns an error if this switch's table shows that the rack of l cannot do without it.
func (s *Switch) checkRemoval(l *links.Link) error {
	switch {
	case !s.isNeeded(l):
	case s.paths.FindRack(l.Rack).CountMembers() == 1 || slices.Contains(s.paths.ListLastLinks(), l.Rack):
		return newLastLinkError(l, "")
	case l.IsWorking() && !s.device.IsServing:
		// The record of the rack's other link may be out of date.
		return fmt.Errorf("rack %d has %d addresses, and no reflector confirms that it has another link", l.Rack, l.Usage.AddressCount)
	}
	return nil
}

// ListLinksToDrain returns the racks whose link must be drained before CheckConsent, or the error of Reconfigure.
func (s *Switch) ListLinksToDrain(settings config.Switch) (racks []fabric.RackID, _ error) {
	for _, l := range s.listRemovedLinks(&settings) {
		if err := s.checkRemoval(l); err != nil {
			return nil, err
		}
		if s.isNeeded(l) && l.IsWorking() {
			racks = append(racks, l.Rack)
		}
	}
	return racks, nil
}

// CheckConsent returns an error unless each rack with addresses whose link settings lacks uses another link.
func (s *Switch) CheckConsent(settings config.Switch) error {
	for _, l := range s.listRemovedLinks(&settings) {
		switch {
		case !s.isNeeded(l):
		case l.IsDistributing():
			return newLastLinkError(l, "")
		case !l.IsWorking() && !s.paths.HasOtherLinkUp(l.Rack):
			// The switch of a link that is up needs the rack's consent itself. One of a link that is down does not.
			return newLastLinkError(l, " that is up")
		}
	}
	return nil
}
