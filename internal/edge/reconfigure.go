package edge

import (
	"fmt"
	"maps"
	"math/bits"
	"slices"

	"bilvane.example/evpn/internal/bgp"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/packet"
	"bilvane.example/evpn/internal/table"
	"bilvane.example/evpn/internal/wire"
)

// Reconfigure replaces the settings by a result of config.Switch.MergeReloadable. It closes only the
// sessions and links that settings lacks. After an error nothing has changed.
func (s *Switch) Reconfigure(now fabric.Instant, settings config.Switch) error {
	removed := slices.DeleteFunc(slices.Clone(s.links), func(l *link) bool {
		return slices.ContainsFunc(settings.Links, func(configured config.Link) bool { return configured.Rack == l.Rack })
	})
	for _, l := range removed {
		// Only a switch of the rack can withdraw its addresses.
		if count := l.limits.addressCount; count > 0 && (len(l.rack.members) == 1 || slices.Contains(s.ListLastLinks(), l.Rack)) {
			return fmt.Errorf("rack %d has %d addresses and no other link: move or delete its VMs first", l.Rack, count)
		}
	}
	s.device.Config = settings
	for _, l := range removed {
		s.removeLink(now, l)
	}
	for _, configured := range settings.Links {
		if l := s.findLink(configured.Rack); l != nil {
			s.reconfigureLink(l, configured)
			continue
		}
		s.addLink(now, configured)
		l := s.findLink(configured.Rack)
		l.isPending = true
		s.countLocalAddresses(now, l, 1)
	}
	s.replaceFeeds(now)
	return nil
}

// reconfigureLink tells the rack of l about each of its addresses whose tenant segment configured permits or forbids anew.
func (s *Switch) reconfigureLink(l *link, configured config.Link) {
	previous := link{Link: l.Link}
	l.Link = configured
	for _, tenant := range s.addresses.listSegmentsFunc(func(tenant *segment) bool { return l.isPermitted(tenant.VNI()) != previous.isPermitted(tenant.VNI()) }) {
		tenant.VisitLive(func(mac fabric.MAC, rack fabric.RackID) {
			if key := (fabric.Key{VNI: tenant.VNI(), MAC: mac}); rack == l.Rack {
				s.queueVerdict(l, packet.Verdict{Key: key, Refusal: s.getRefusal(l, key)})
			}
		})
	}
	s.flushVerdicts(l)
}

func (s *Switch) removeLink(now fabric.Instant, l *link) {
	// AdminDown makes the rack stop using the link without waiting for a detection.
	l.bfd.SetAdminDown(true)
	s.output = l.bfd.AppendPacket(now, s.output[:0])
	s.device.Network.Send(node.LivenessChannel, l.Address, s.output)
	for _, t := range s.learner.tasks {
		if t.link == l {
			s.endTask(t)
		}
	}
	maps.DeleteFunc(s.frozen, func(key localKey, _ frozenAddress) bool { return key.rack == l.Rack })
	maps.DeleteFunc(s.learner.conflicts, func(key localKey, _ conflict) bool { return key.rack == l.Rack })
	s.links, l.rack.link, s.localRacks = slices.DeleteFunc(s.links, func(other *link) bool { return other == l }), nil, table.RackSet{}
	for _, other := range s.links {
		s.localRacks.Add(other.Rack)
	}
	s.countLocalAddresses(now, l, -1)
	s.advertiseRemoval(now, l.attachment)
}

// countLocalAddresses adds the addresses in the rack of l to the local counts, or with a sign of -1 subtracts them.
func (s *Switch) countLocalAddresses(now fabric.Instant, l *link, sign int32) {
	for _, tenant := range s.addresses.listSegments() {
		tenant.TrackRacks(&s.localRacks)
		previousCount := tenant.localCount
		tenant.VisitLive(func(_ fabric.MAC, rack fabric.RackID) {
			if rack == l.Rack {
				tenant.localCount += sign
				l.limits.addressCount += int(sign)
			}
		})
		if tenant.failedLink == l {
			tenant.failedLink = nil
		}
		if previousCount > 0 && tenant.localCount == 0 {
			tenant.usedAt = now
			s.queueIdle(now, tenant)
		}
	}
}

// advertiseRemoval supersedes stale, this switch's record of a link that it no longer has.
func (s *Switch) advertiseRemoval(now fabric.Instant, stale fabric.Attachment) {
	removal := stale
	if !stale.IsRemoved {
		removal.Sequence = max(stale.Sequence+1, s.topology.removed[attachmentKey{stale.Rack, stale.Switch}])
		removal.State, removal.IsRemoved = fabric.LinkDown, true
		for _, f := range s.feeds {
			if f.connection != nil && f.connection.IsStarted() {
				f.connection.Send(&wire.Attachments{Records: []fabric.Attachment{removal}})
			}
		}
	}
	s.applyAttachment(now, &removal)
}

// applyRemoval takes the link of record out of its rack, so that no other code has to skip it.
func (s *Switch) applyRemoval(now fabric.Instant, record *fabric.Attachment) {
	t, key := &s.topology, attachmentKey{record.Rack, record.Switch}
	rack, previous := t.getOrCreateRack(record.Rack), t.removed[key]
	index := slices.IndexFunc(rack.members, func(m member) bool { return m.id == record.Switch })
	if index >= 0 {
		previous = rack.members[index].sequence
	}
	if record.Sequence <= previous {
		return
	}
	if t.removed == nil {
		t.removed = map[attachmentKey]fabric.Sequence{}
	}
	t.removed[key] = record.Sequence
	t.digest.Replace(record.Rack, record.Switch, previous, record.Sequence)
	if index < 0 {
		return
	}
	m := &rack.members[index]
	m.state, m.remote.racks = fabric.LinkDown, slices.DeleteFunc(m.remote.racks, func(other *ethernetSegment) bool { return other == rack })
	s.updateNextHops(now, rack)
	rack.members = slices.Delete(rack.members, index, index+1)
}

// forgetRemoval reports whether record, of a link that is no member of its rack, supersedes any removal of that link.
func (t *topology) forgetRemoval(record *fabric.Attachment) bool {
	key := attachmentKey{record.Rack, record.Switch}
	sequence, isRemoved := t.removed[key]
	if isRemoved && record.Sequence <= sequence {
		return false
	}
	t.digest.Replace(record.Rack, record.Switch, sequence, 0)
	delete(t.removed, key)
	return true
}

// listConfirmedRacks returns the racks for the first Hello of a session. A reflector refuses a session
// whose first Hello has a rack that it does not permit.
func (s *Switch) listConfirmedRacks() []fabric.RackID {
	return slices.DeleteFunc(slices.Clone(s.localRacks.List()), func(rack fabric.RackID) bool { return s.findLink(rack).isPending })
}

// advanceRacks tells the reflectors of changed racks. A pending link comes into use once each connected
// reflector has permitted it, and the tenant segments of its rack are complete.
func (s *Switch) advanceRacks() {
	for _, f := range s.feeds {
		if f.status.IsServing && !slices.Equal(f.racks, s.localRacks.List()) {
			f.racks, f.awaitsRackSegments = slices.Clone(s.localRacks.List()), true
			s.sendHello(f)
		}
	}
	isBehind := func(f *feed) bool {
		return f.connection != nil && (f.awaitsRackSegments || f.describeState() != "synchronized" || !s.addresses.replica.IsComplete())
	}
	for _, l := range s.links {
		l.isPending = l.isPending && (!s.device.IsServing || slices.ContainsFunc(s.feeds, isBehind))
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
