package forwarding

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/edge/links"
)

// ReceiveLinkSettings passes on a packet.KindSettings from the rack of l. The requester repeats whatever is lost.
func (f *Forwarder) ReceiveLinkSettings(now fabric.Instant, l *links.Link, p *packet.Packet) {
	if !f.links.AdmitSegment(now, l, p.Key.VNI) {
		return
	}
	if p.SourceRack, p.Rack = l.Rack, p.Target; p.Target == fabric.NoRack {
		tenant := f.tenants.Join(now, p.Key.VNI)
		if !f.tenants.LookUpAddress(now, tenant, p.Key.MAC) {
			return
		}
		record, _ := tenant.Get(p.Key.MAC)
		if p.Rack = f.getDestinationRack(&record); p.Rack == fabric.NoRack || f.paths.GetOrCreateRack(p.Rack).IsThirdParty() {
			if !f.IsOnline {
				return
			}
			p.Rack, p.Target, p.Body = l.Rack, l.Rack, nil
		}
	}
	if f.links.Find(p.Rack).IsGood() {
		f.DeliverSettings(p)
	} else if rack := f.paths.FindRack(p.Rack); rack != nil {
		// Each repetition of a request may take another next hop.
		if via := f.paths.SelectNextHop(rack, f.Config.RouterID, uint64(now)); via != nil && !via.Endpoint.IsThirdParty() {
			p.Sender = f.Config.RouterID
			f.SendPacket(node.DataChannel, via.Endpoint, p)
		} else {
			f.DeliverSettings(p)
		}
	}
}

// DeliverSettings sends a packet.KindSettings on the link to p.Rack, if that may use its tenant segment.
func (f *Forwarder) DeliverSettings(p *packet.Packet) {
	if l := f.links.Find(p.Rack); l != nil && l.IsPermitted(p.Key.VNI) {
		p.Sender = 0
		f.SendPacket(node.DataChannel, l.Address, p)
	}
}
