package links

import (
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
)

// refusalLogInterval bounds the log per link and reason.
const refusalLogInterval = 10 * time.Second

// Refusal is a reason to refuse a rack's input.
type Refusal uint8

const (
	RefusedSegment Refusal = iota
	RefusedAddress
	RefusedLearning
	RefusedBroadcast
	RefusedBinding
	RefusedStickyAddress
	refusalCount
)

// RateBuckets belongs to a link or a tenant segment.
type RateBuckets struct {
	Learning fabric.TokenBucket
	// Broadcast has the bucket of data, and that of the guests' control protocols.
	Broadcast [2]fabric.TokenBucket
}

// Usage is what a rack has used of its limits.
type Usage struct {
	RateBuckets
	// ReservationCount counts the addresses of prepared migrations into the rack.
	AddressCount, ReservationCount int
	nextLogAt                      [refusalCount]fabric.Instant
}

// CountAddress adds delta to Usage.AddressCount, unless mac is that of a static tenant segment's entry, which stands for no VM.
func (l *Link) CountAddress(mac fabric.MAC, delta int) {
	if mac != packet.GetRackMAC(l.Rack) {
		l.Usage.AddressCount += delta
	}
}

// Refuse counts a drop, and logs it with details.
func (s *Set) Refuse(now fabric.Instant, l *Link, vni fabric.VNI, reason Refusal, details ...any) {
	s.Drops[[...]node.DropReason{node.DropSegmentDenied, node.DropAddressLimit, node.DropRateLimit, node.DropRateLimit, node.DropAddressLimit, node.DropStickyAddress}[reason]]++
	if now >= l.Usage.nextLogAt[reason] {
		l.Usage.nextLogAt[reason] = now.Add(refusalLogInterval)
		s.Logger.Warn([...]string{
			"refused a tenant segment that is not in the link's segments",
			"refused an address: the rack is at limits.addresses_per_rack",
			"refused an address: limits.learning_rate is exceeded",
			"refused a broadcast: limits.broadcast_rate is exceeded",
			"refused a binding: a MAC is at its limit of further IP addresses, and requests for this one are flooded",
			"refused an address: a third-party switch advertises the MAC as sticky",
		}[reason], append([]any{"rack", l.Rack, "vni", vni}, details...)...)
	}
}

// AdmitSegment reports whether the rack of l may send and receive in vni.
func (s *Set) AdmitSegment(now fabric.Instant, l *Link, vni fabric.VNI) bool {
	if l.IsPermitted(vni) {
		return true
	}
	s.Refuse(now, l, vni, RefusedSegment)
	return false
}

// IsPermitted reports whether the configuration lets the rack of l use vni.
func (l *Link) IsPermitted(vni fabric.VNI) bool {
	return l.Segments == nil || l.Segments.Contains(vni)
}
