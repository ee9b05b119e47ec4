package edge

import (
	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

// SetCarrier reports the physical state of the link to rack.
func (s *Switch) SetCarrier(now fabric.Instant, rack fabric.RackID, isUp bool) {
	s.links.SetCarrier(now, rack, isUp)
}

// ListLinkPeers returns the IP address of the far end of each link.
func (s *Switch) ListLinkPeers() []fabric.IPv4 { return s.links.ListPeers() }

// SetPeerCarriers calls SetCarrier for each link whose far end is in hasCarrier.
func (s *Switch) SetPeerCarriers(now fabric.Instant, hasCarrier map[fabric.IPv4]bool) {
	s.links.SetPeerCarriers(now, hasCarrier)
}

// SetDrained starts or ends planned maintenance of the whole switch.
func (s *Switch) SetDrained(_ fabric.Instant, isDrained bool) { s.links.SetDrained(isDrained) }

// SetLinkDrained is SetDrained for the link to rack alone.
func (s *Switch) SetLinkDrained(rack fabric.RackID, isDrained bool) error {
	return s.links.SetLinkDrained(rack, isDrained)
}

// ListDrainedLinks returns the racks whose link SetLinkDrained has drained.
func (s *Switch) ListDrainedLinks() []fabric.RackID { return s.links.ListDrained() }

// GetLinkSessions describes the BFD session of each rack link.
func (s *Switch) GetLinkSessions() []api.BFDSessionInfo { return s.links.DescribeSessions() }

// EndCapture ends a capture, as links.Set.EndCapture describes.
func (s *Switch) EndCapture(readerID uint64, rack fabric.RackID) { s.links.EndCapture(readerID, rack) }

// ReadCapture starts or renews a capture, as links.Set.ReadCapture describes.
func (s *Switch) ReadCapture(readClock func() fabric.Instant, readerID uint64, rack fabric.RackID, vni fabric.VNI) (api.Capture, error) {
	return s.links.ReadCapture(readClock, readerID, rack, vni)
}

// FreezeAddress is that of learning.Learner.
func (s *Switch) FreezeAddress(now fabric.Instant, key fabric.Key, racks []fabric.RackID, keptRack fabric.RackID) error {
	return s.learner.Duplicates.FreezeAddress(now, key, racks, keptRack)
}
