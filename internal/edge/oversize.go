package edge

import (
	"bilvane.example/evpn/internal/edge/links"
	"bilvane.example/evpn/internal/edge/paths"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/mtu"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/packet"
)

// A rack limits the frames of its own VMs. An oversize frame therefore comes from a third-party switch, or from
// a node with a higher underlay_mtu. The ICMP error returns the way that the frame came.

func (s *Switch) isOversize(frame []byte) bool {
	return len(frame) > mtu.GetMaxFrameSize(s.device.Config.UnderlayMTU)
}

// dropOversize returns the ICMP error for the sender of p, which may be empty.
func (s *Switch) dropOversize(now fabric.Instant, p *packet.Packet) []byte {
	s.device.Drops[node.DropOversize]++
	return s.oversize.ReportOversize(now, s.device.Logger, s.device.Config.UnderlayMTU, p.VNI, p.Frame)
}

func (s *Switch) rejectLinkFrame(now fabric.Instant, l *links.Link, p *packet.Packet) {
	if reply := s.dropOversize(now, p); len(reply) > 0 {
		s.links.Deliver(l, p.VNI, reply)
	}
}

func (s *Switch) rejectTunnelFrame(now fabric.Instant, p *packet.Packet) {
	if reply := s.dropOversize(now, p); len(reply) > 0 && p.Kind == packet.KindUnicast {
		s.forwardUnicast(now, &packet.Packet{Kind: packet.KindUnicast, VNI: p.VNI, Ingress: s.device.Config.RouterID, SourceRack: p.Rack, Rack: p.SourceRack, Frame: reply}, now)
	}
}

func (s *Switch) rejectVXLANFrame(now fabric.Instant, vtep *paths.Remote, p *packet.Packet) {
	if reply := s.dropOversize(now, p); len(reply) > 0 {
		s.sendVXLAN(vtep, &packet.Packet{VNI: p.VNI, Frame: reply})
	}
}
