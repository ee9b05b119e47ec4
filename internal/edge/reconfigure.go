package edge

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/edge/links"
	"bilvane.example/evpn/internal/edge/tenants"
)

// Reconfigure replaces the settings by a result of config.Switch.MergeReloadable. It closes only the
// sessions and links that settings lacks. After an error nothing has changed.
func (s *Switch) Reconfigure(now fabric.Instant, settings config.Switch) error {
	removed := s.listRemovedLinks(&settings)
	for _, l := range removed {
		if err := s.checkRemoval(l); err != nil {
			return err
		}
	}
	if change := settings.AddressTimeout - s.device.Config.AddressTimeout; change != 0 {
		s.learner.RescheduleAging(now, change)
	}
	s.tenants.RescheduleIdle(settings.SegmentHoldDown - s.device.Config.SegmentHoldDown)
	if settings.Limits != s.device.Config.Limits {
		s.tenants.RefillBuckets()
	}
	s.device.Config = settings
	for _, l := range removed {
		s.removeLink(now, l)
	}
	for _, configured := range settings.Links {
		if l := s.links.Find(configured.Rack); l != nil {
			s.tenants.ReconfigureLink(l, configured, func(tenant *tenants.Segment, key fabric.Key) {
				record, _ := tenant.Get(key.MAC)
				s.learner.StartReclaim(now, l, tenant, key, record.IP)
			})
			continue
		}
		s.tenants.CountLocalAddresses(now, s.addLink(now, configured, true), 1)
	}
	s.tenants.ReviewDenied(now)
	s.feeds.Reconfigure(now)
	return nil
}

func (s *Switch) addLink(now fabric.Instant, configured config.Link, isPending bool) *links.Link {
	l := s.links.Add(now, configured, s.paths.GetFirstSequence(configured.Rack), isPending)
	s.learner.WatchRack(l)
	s.paths.AttachLink(now, l)
	return l
}

func (s *Switch) removeLink(now fabric.Instant, l *links.Link) {
	s.links.Remove(now, l)
	s.learner.ForgetRack(l)
	s.paths.DetachLink(l)
	s.tenants.CountLocalAddresses(now, l, -1)
	s.feeds.AdvertiseRemoval(now, l.GetAttachment())
}
