package edge

import (
	"fmt"
	"maps"
	"math/bits"
	"slices"

	"bilvane.example/evpn/internal/bgp"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/edge/links"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/wire"
)

// Reconfigure replaces the settings by a result of config.Switch.MergeReloadable. It closes only the
// sessions and links that settings lacks. After an error nothing has changed.
func (s *Switch) Reconfigure(now fabric.Instant, settings config.Switch) error {
	removed := slices.DeleteFunc(slices.Clone(s.links.List()), func(l *links.Link) bool {
		return slices.ContainsFunc(settings.Links, func(configured config.Link) bool { return configured.Rack == l.Rack })
	})
	for _, l := range removed {
		// Only a switch of the rack can withdraw its addresses.
		if count := l.Usage.AddressCount; count > 0 && (s.paths.FindRack(l.Rack).CountMembers() == 1 || slices.Contains(s.paths.ListLastLinks(), l.Rack)) {
			return fmt.Errorf("rack %d has %d addresses and no other link: move or delete its VMs first", l.Rack, count)
		}
	}
	s.device.Config = settings
	for _, l := range removed {
		s.removeLink(now, l)
	}
	for _, configured := range settings.Links {
		if l := s.links.Find(configured.Rack); l != nil {
			s.tenants.ReconfigureLink(l, configured)
			continue
		}
		s.tenants.CountLocalAddresses(now, s.addLink(now, configured, true), 1)
	}
	s.replaceFeeds(now)
	return nil
}

func (s *Switch) addLink(now fabric.Instant, configured config.Link, isPending bool) *links.Link {
	l := s.links.Add(now, configured, s.paths.GetFirstSequence(configured.Rack), isPending)
	s.watchRack(l)
	s.paths.AttachLink(now, l)
	return l
}

func (s *Switch) removeLink(now fabric.Instant, l *links.Link) {
	s.links.Remove(now, l)
	s.forgetRack(l)
	s.paths.DetachLink(l)
	s.tenants.CountLocalAddresses(now, l, -1)
	s.advertiseRemoval(now, l.GetAttachment())
}

// forgetRack ends all work on the addresses in the rack of l, which has been removed.
func (s *Switch) forgetRack(l *links.Link) {
	for _, t := range s.learner.tasks {
		if t.link == l {
			s.endTask(t)
		}
	}
	maps.DeleteFunc(s.frozen, func(key localKey, _ frozenAddress) bool { return key.rack == l.Rack })
	maps.DeleteFunc(s.learner.conflicts, func(key localKey, _ conflict) bool { return key.rack == l.Rack })
	s.aging.watches = slices.DeleteFunc(s.aging.watches, func(w *rackWatch) bool { return w.link == l })
	s.aging.watchIndex.Delete(l.Rack)
}

// advertiseRemoval supersedes stale, this switch's record of a link that it no longer has.
func (s *Switch) advertiseRemoval(now fabric.Instant, stale fabric.Attachment) {
	removal := stale
	if !stale.IsRemoved {
		removal = s.paths.MakeRemoval(stale)
		for _, f := range s.feeds {
			if f.connection != nil && f.connection.IsStarted() {
				f.connection.Send(&wire.Attachments{Records: []fabric.Attachment{removal}})
			}
		}
	}
	s.paths.ApplyAttachment(now, &removal)
}

// advanceRacks tells the reflectors of changed racks. A pending link comes into use once each connected
// reflector has permitted it, and the tenant segments of its rack are complete.
func (s *Switch) advanceRacks() {
	for _, f := range s.feeds {
		if f.status.IsServing && !slices.Equal(f.racks, s.links.GetRacks().List()) {
			f.racks, f.awaitsRackSegments = slices.Clone(s.links.GetRacks().List()), true
			s.sendHello(f)
		}
	}
	isBehind := func(f *feed) bool {
		return f.connection != nil && (f.awaitsRackSegments || f.describeState() != "synchronized" || !s.client.IsComplete())
	}
	if s.links.HasPending() && s.device.IsServing && !slices.ContainsFunc(s.feeds, isBehind) {
		s.links.ConfirmPending()
	}
}

// replaceFeeds makes s.feeds match s.device.Config.Reflectors.
func (s *Switch) replaceFeeds(now fabric.Instant) {
	kept, usedBits := map[config.Peer]*feed{}, uint64(0)
	for _, f := range s.feeds {
		if slices.Contains(s.device.Config.Reflectors, f.Peer) {
			kept[f.Peer], usedBits = f, usedBits|f.bit
			continue
		}
		if f.dialer.Cancel(s.device.Network); f.connection != nil {
			s.closeFeed(now, f, f.connection.Fail(bgp.CeaseDeconfigured, "the reflector was removed from the configuration"))
		}
		f.replica.Remove()
	}
	s.feeds = nil
	for _, configured := range s.device.Config.Reflectors {
		f := kept[configured]
		if f == nil {
			f = s.newFeed(now, configured, 1<<bits.TrailingZeros64(^usedBits))
			usedBits |= f.bit
		}
		f.index, s.feeds = len(s.feeds), append(s.feeds, f)
	}
	s.selectFeeds(now)
}
