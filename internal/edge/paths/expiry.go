package paths

import (
	"iter"
	"maps"
	"slices"

	"bilvane.example/evpn/api/fabric"
)

// listLinks returns what decides the expiry of rack. own, unless it is nil, replaces the member with its switch.
func (rack *Rack) listLinks(own *fabric.Attachment) iter.Seq[fabric.Attachment] {
	return func(yield func(fabric.Attachment) bool) {
		for index := range rack.members {
			m := &rack.members[index]
			link := fabric.Attachment{Sequence: m.sequence, State: m.state, IsExpired: m.isExpired}
			if own != nil && own.Switch == m.id {
				link = *own
			}
			if !yield(link) {
				return
			}
		}
	}
}

func (topology *topology) updateExpiry(now fabric.Instant, rack *Rack) {
	mayBeExpired := topology.expired.Contains(rack.ID) || slices.ContainsFunc(rack.members, func(m member) bool { return m.isExpired })
	if mayBeExpired && topology.expired.Update(rack.ID, rack.listLinks(nil)) {
		topology.expiryVersion++
		topology.selector.Observer.ObserveExpiry(now, rack.ID, topology.expired.Contains(rack.ID))
	}
}

// IsExpiredWith implements links.Topology.
func (s *Selector) IsExpiredWith(own *fabric.Attachment) bool {
	expiredAt, _ := fabric.FindExpiryTime(s.topology.getOrCreateRack(own.Rack).listLinks(own))
	return expiredAt != 0
}

// GetExpiredRacks returns the racks that have expired. The result is valid until the next ApplyAttachment.
func (s *Selector) GetExpiredRacks() fabric.ExpiredRacks { return s.topology.expired }

// GetExpiryVersion returns a number that rises whenever a rack expires or returns.
func (s *Selector) GetExpiryVersion() uint32 { return s.topology.expiryVersion }

// ListExpiredAttachments returns the marked links of the expired racks.
func (s *Selector) ListExpiredAttachments() (records []fabric.Attachment) {
	for _, id := range slices.Sorted(maps.Keys(s.topology.expired)) {
		for _, m := range s.topology.getOrCreateRack(id).members {
			if m.isExpired {
				records = append(records, fabric.Attachment{Rack: id, Switch: m.id, Sequence: m.sequence, Endpoint: m.remote.Endpoint, State: m.state, IsExpired: true})
			}
		}
	}
	return records
}
