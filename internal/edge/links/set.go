// Package links runs a switch's links to its racks: BFD, the measurement of their delay, the records that
// advertise them, and the datagrams that they carry.
package links

import (
	"fmt"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/edge/device"
	"bilvane.example/evpn/internal/link/bfd"
	"bilvane.example/evpn/internal/replication/table"
)

// Topology is what the links need to know of the fabric.
type Topology interface {
	// ApplyAttachment takes each new record of a link, before any reflector has it.
	ApplyAttachment(now fabric.Instant, record *fabric.Attachment)
	// HasSibling reports whether another reachable switch has a link to rack in state or a better one.
	HasSibling(rack fabric.RackID, state fabric.LinkState) bool
	// IsExpiredWith reports whether the rack of own is expired if own is the record of this switch's link.
	IsExpiredWith(own *fabric.Attachment) bool
	// GetReach returns the result of the latest isolation check.
	GetReach() Reach
	// KnowsOtherSwitch reports whether an isolation check could have a witness.
	KnowsOtherSwitch() bool
	// ReachesThirdParty reports whether some third-party switch is reachable.
	ReachesThirdParty() bool
}

// Set holds the links of one switch.
type Set struct {
	*device.Device
	topology Topology
	onLinkUp func(now fabric.Instant)

	list  []*Link
	racks table.RackSet
	// unscanned holds the links of list from maxScannedLinks on.
	unscanned map[fabric.RackID]*Link
	isDrained bool
	// epoch is packet.LastSeen.Epoch.
	epoch uint32
	// nextLeaseRequestAt is when the flood leases of all links are next requested.
	nextLeaseRequestAt fabric.Instant
	bfdOutput          []byte
}

// MakeSet returns a set without links. It calls onLinkUp before a link that was down starts to work.
func MakeSet(d *device.Device, startedAt fabric.Timestamp, topology Topology, onLinkUp func(now fabric.Instant)) Set {
	return Set{Device: d, topology: topology, onLinkUp: onLinkUp, epoch: uint32(packet.Mix(uint64(startedAt))) | 1}
}

// maxScannedLinks is the number of links that Find compares one by one. Each Advance visits the links, so a few of them are in the cache.
const maxScannedLinks = 12

// List returns the links in the order of their creation. The caller must not modify it.
func (s *Set) List() []*Link { return s.list }

// GetRacks returns the racks of the links. The pointer stays valid, and the set follows Add and Remove.
func (s *Set) GetRacks() *table.RackSet { return &s.racks }

// Find returns the link to rack, or nil.
func (s *Set) Find(rack fabric.RackID) *Link {
	if !s.racks.MayContain(rack) {
		return nil
	}
	for _, l := range s.list[:min(len(s.list), maxScannedLinks)] {
		if l.Rack == rack {
			return l
		}
	}
	return s.unscanned[rack]
}

// Add adds a link that is down, and whose record has sequence. With isPending it stays down until ConfirmPending.
func (s *Set) Add(now fabric.Instant, configured config.Link, sequence fabric.Sequence, isPending bool) *Link {
	l := &Link{
		Link: configured, hasCarrier: true, isPending: isPending,
		bfd:        bfd.NewSession(bfd.MakeSwitchDiscriminator(configured.Rack, uint8(packet.Mix(uint64(s.Clock.Read(now))))), s.Config.BFDInterval),
		attachment: fabric.Attachment{Rack: configured.Rack, Switch: s.Config.RouterID, Sequence: sequence, Endpoint: s.Config.Listen, IsUntested: true},
	}
	l.bfd.SetAdminDown(true)
	s.appendLink(l)
	return l
}

func (s *Set) appendLink(l *Link) {
	if len(s.list) >= maxScannedLinks {
		if s.unscanned == nil {
			s.unscanned = map[fabric.RackID]*Link{}
		}
		s.unscanned[l.Rack] = l
	}
	s.list = append(s.list, l)
	s.racks.Add(l.Rack)
}

// Remove sends AdminDown, which makes the rack stop using l without waiting for a detection.
func (s *Set) Remove(now fabric.Instant, l *Link) {
	l.bfd.SetAdminDown(true)
	s.bfdOutput = l.bfd.AppendPacket(now, s.bfdOutput[:0])
	s.Network.Send(node.LivenessChannel, l.Address, s.bfdOutput)
	previous := s.list
	s.list, s.unscanned, s.racks = nil, nil, table.RackSet{}
	for _, other := range previous {
		if other != l {
			s.appendLink(other)
		}
	}
}

// ConfirmPending lets the links that were added at run time come up.
func (s *Set) ConfirmPending() {
	for _, l := range s.list {
		l.isPending = false
	}
}

// HasPending reports whether some link waits for ConfirmPending.
func (s *Set) HasPending() bool {
	return slices.ContainsFunc(s.list, func(l *Link) bool { return l.isPending })
}

// Get is Find for an operator's request, with an error instead of nil.
func (s *Set) Get(rack fabric.RackID) (*Link, error) {
	if l := s.Find(rack); l != nil {
		return l, nil
	}
	return nil, fmt.Errorf("switch %v has no link to rack %d; its racks are %v", s.Config.RouterID, rack, s.racks.List())
}

// ListConfirmedRacks returns the racks for the first Hello of a session. A reflector refuses a session
// whose first Hello has a rack that it does not permit.
func (s *Set) ListConfirmedRacks() []fabric.RackID {
	return slices.DeleteFunc(slices.Clone(s.racks.List()), func(rack fabric.RackID) bool { return s.Find(rack).isPending })
}
