package forwarding

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/edge/links"
	"bilvane.example/evpn/internal/edge/paths"
	"bilvane.example/evpn/internal/link/mtu"
)

// A rack limits the frames of its own VMs. An oversize frame therefore comes from a third-party switch, or from
// a node with a higher underlay_mtu. The ICMP error returns the way that the frame came.

// IsOversize reports whether frame does not fit the underlay.
func (f *Forwarder) IsOversize(frame []byte) bool {
	return len(frame) > mtu.GetMaxFrameSize(f.Config.UnderlayMTU)
}

// dropOversize returns the ICMP error for the sender of p, which may be empty.
func (f *Forwarder) dropOversize(now fabric.Instant, p *packet.Packet) []byte {
	f.Drops[node.DropOversize]++
	return f.oversize.ReportOversize(now, f.Logger, f.Config.UnderlayMTU, p.VNI, p.Frame)
}

// RejectLinkFrame drops an oversize frame from the rack of l.
func (f *Forwarder) RejectLinkFrame(now fabric.Instant, l *links.Link, p *packet.Packet) {
	if reply := f.dropOversize(now, p); len(reply) > 0 {
		f.links.Deliver(l, p.VNI, reply)
	}
}

// RejectTunnelFrame drops an oversize frame from another switch.
func (f *Forwarder) RejectTunnelFrame(now fabric.Instant, p *packet.Packet) {
	if reply := f.dropOversize(now, p); len(reply) > 0 && p.Kind == packet.KindUnicast {
		f.ForwardUnicast(now, &packet.Packet{Kind: packet.KindUnicast, VNI: p.VNI, Ingress: f.Config.RouterID, SourceRack: p.Rack, Rack: p.SourceRack, Frame: reply}, now)
	}
}

func (f *Forwarder) rejectVXLANFrame(now fabric.Instant, vtep *paths.Remote, p *packet.Packet) {
	if reply := f.dropOversize(now, p); len(reply) > 0 {
		f.sendVXLAN(vtep, &packet.Packet{VNI: p.VNI, Frame: reply})
	}
}
