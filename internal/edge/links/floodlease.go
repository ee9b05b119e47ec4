package links

import (
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
)

// A third-party switch sends each switch of a rack its own copy of a broadcast, and names no rack. An election
// from the attachment records would yield two forwarders whenever the switches' tables differ. So the rack
// leases the right to deliver these copies to one switch at a time (journal/third-party-broadcasts.md).

const (
	floodLeaseRenewalInterval = packet.FloodLeaseDuration / 6
	// FloodGuardInterval is how long a new holder discards copies, which the previous holder may have delivered.
	// It is the largest tolerated difference between the delays from one third-party switch to two of ours.
	FloodGuardInterval = 200 * time.Millisecond
)

// floodLease is a switch's side of the lease of one rack.
type floodLease struct{ startsAt, expiresAt fabric.Instant }

func (lease *floodLease) isValid(now fabric.Instant) bool {
	return lease.startsAt <= now && now < lease.expiresAt
}

// applyGrant handles the rack's reply to the request that was sent at requestedAt.
func (lease *floodLease) applyGrant(now, requestedAt fabric.Instant) {
	if requestedAt > now {
		return // The reply is for a process with another monotonic clock.
	}
	if now >= lease.expiresAt {
		lease.startsAt = now.Add(FloodGuardInterval)
	}
	lease.expiresAt = max(lease.expiresAt, requestedAt.Add(packet.FloodLeaseDuration))
}

// RequestFloodLeases returns its next deadline. A switch that a partition separates from every gateway gets no
// copies, so it leaves the leases to its siblings. So does one whose damped link the gateways still know as down.
func (s *Set) RequestFloodLeases(now fabric.Instant) fabric.Instant {
	if !s.Config.HasVXLAN {
		return fabric.Never
	}
	if now < s.nextLeaseRequestAt {
		return s.nextLeaseRequestAt
	}
	s.nextLeaseRequestAt = now.Add(floodLeaseRenewalInterval)
	hasThirdParty := s.topology.ReachesThirdParty()
	for _, l := range s.list {
		if hasThirdParty && l.IsWorking() && (l.damping.sentState != fabric.LinkDown || !s.topology.HasSibling(l.Rack, l.attachment.State)) {
			s.SendPacket(node.DataChannel, l.Address, &packet.Packet{Kind: packet.KindFloodLease, Rack: l.Rack, RequestedAt: now})
		}
	}
	return s.nextLeaseRequestAt
}

// HasFloodLease reports whether this switch may deliver a third-party switch's broadcasts into the rack of l.
func (l *Link) HasFloodLease(now fabric.Instant) bool { return l.floodLease.isValid(now) }
