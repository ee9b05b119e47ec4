// Package paths decides through which switch a frame enters a rack. It holds the attachment records and the
// reachability of all switches, tests the tunnels to them, searches for paths where the records fail, and elects forwarders.
package paths

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/edge/device"
	"bilvane.example/evpn/internal/edge/links"
)

// Selector implements links.Topology.
type Selector struct {
	*device.Device
	links             *links.Set
	onLocalAttachment AttachmentHandler

	topology       topology
	echo           echoState
	isolationCheck isolationCheck
	notices        failureNotices
	search         pathState
	losses         lossReports
	// hasNewPath is the next result of TakeNewPath.
	hasNewPath bool
}

// AttachmentHandler is called for each applied record of a rack that has a link to this switch.
type AttachmentHandler func(rack fabric.RackID)

// InitSelector makes s a selector that knows only this switch.
func InitSelector(s *Selector, d *device.Device, localLinks *links.Set, onLocalAttachment AttachmentHandler) {
	*s = Selector{
		Device: d, links: localLinks, onLocalAttachment: onLocalAttachment, topology: newTopology(s, d.Config.RouterID, d.Config.Listen),
		echo: echoState{selector: s}, isolationCheck: isolationCheck{selector: s}, notices: failureNotices{selector: s},
		search: pathState{selector: s}, losses: lossReports{selector: s},
	}
}

// FindRack returns the rack with id, or nil.
func (s *Selector) FindRack(id fabric.RackID) *Rack { return s.topology.racks.Get(id) }

// GetOrCreateRack returns the rack with id, which has no members if it was not known.
func (s *Selector) GetOrCreateRack(id fabric.RackID) *Rack { return s.topology.getOrCreateRack(id) }

// FindRemote returns the other switch with id, or nil.
func (s *Selector) FindRemote(id fabric.RouterID) *Remote { return s.topology.remotes.Get(id) }

// PrefetchRemoteKey starts to load what FindRemote reads.
func (s *Selector) PrefetchRemoteKey(id fabric.RouterID) { s.topology.remotes.PrefetchKey(id) }

// GetSelf returns this switch. As a path it stands for the local link.
func (s *Selector) GetSelf() *Remote { return s.topology.self }

// IsSearching reports whether traffic for rack has recently met a failure.
func (s *Selector) IsSearching(rack *Rack) bool { return s.search.searches[rack.ID] != nil }

// HasSearchFailed reports whether rack has been without a path for MaxHoldTime.
func (s *Selector) HasSearchFailed(now fabric.Instant, rack *Rack) bool {
	search := s.search.searches[rack.ID]
	return search != nil && search.hasFailed(now)
}

// TakeNewPath reports whether some rack has gained a path since the last call.
func (s *Selector) TakeNewPath() bool {
	hasNewPath := s.hasNewPath
	s.hasNewPath = false
	return hasNewPath
}

// ReceiveControl handles the packets of isolation checks, path searches and failure notices, and ignores any other.
func (s *Selector) ReceiveControl(now fabric.Instant, sender *Remote, p *packet.Packet) {
	switch p.Kind {
	case packet.KindEchoRequest:
		if p.IsAlert {
			s.isolationCheck.requestIsolationCheck(now)
		}
	case packet.KindPathRequest:
		s.search.receivePathRequest(now, sender, p)
	case packet.KindPathReply:
		s.search.receivePathReply(now, sender, p)
	case packet.KindFailureNotice:
		s.notices.receiveFailureNotice(now, p.Suspect)
	default:
	}
}
