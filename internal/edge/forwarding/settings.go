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
		p.Rack = f.getDestinationRack(&record)
		if body, isAnswered := f.answerSettingsRequest(now, p.Rack); isAnswered && !f.IsOnline {
			return
		} else if isAnswered {
			p.Rack, p.Target, p.Body = l.Rack, l.Rack, body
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

// answerSettingsRequest returns the switch's own answer for an address in the rack id, which may be fabric.NoRack.
func (f *Forwarder) answerSettingsRequest(now fabric.Instant, id fabric.RackID) (body []byte, isAnswered bool) {
	switch {
	case id == fabric.NoRack:
		return nil, true
	case f.paths.GetOrCreateRack(id).IsThirdParty():
		return []byte{packet.SettingsThirdParty}, true
	}
	return []byte{packet.SettingsUnreachable}, !f.MayReachRack(now, id)
}

// MayReachRack reports whether a unicast from a local rack may arrive in the rack id. It tests the paths of one that is not heard.
func (f *Forwarder) MayReachRack(now fabric.Instant, id fabric.RackID) bool {
	p := packet.Packet{Kind: packet.KindUnicast, Rack: id, Ingress: f.Config.RouterID, Frame: make([]byte, packet.EthernetHeaderSize)}
	return f.links.Find(id).IsGood() || f.paths.MayReachRack(now, f.paths.GetOrCreateRack(id), &p)
}

// DeliverSettings sends a packet.KindSettings on the link to p.Rack, if that may use its tenant segment.
func (f *Forwarder) DeliverSettings(p *packet.Packet) {
	if l := f.links.Find(p.Rack); l != nil && l.IsPermitted(p.Key.VNI) {
		p.Sender = 0
		f.SendPacket(node.DataChannel, l.Address, p)
	}
}
