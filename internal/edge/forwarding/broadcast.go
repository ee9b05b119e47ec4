package forwarding

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/edge/paths"
	"bilvane.example/evpn/internal/edge/tenants"
)

// Two copies of one broadcast can reach an old and a new designated forwarder arbitrarily far apart
// in time, so no timer makes an election safe. Instead the ingress, which sees the broadcast once,
// names each destination rack in exactly one copy, and a switch either delivers to a rack that its
// copy names or passes that name on. Disagreement can lose a broadcast but cannot duplicate it.

// floodScratch collects the tunnel copies of the broadcast being forwarded.
type floodScratch struct {
	copies []broadcastCopy
	// waiting holds the racks that have no path yet.
	waiting []fabric.RackID
}

// flood is a broadcast with copies left to send.
type flood struct {
	header packet.Packet
	copies []broadcastCopy
}

type broadcastCopy struct {
	to        *paths.Remote
	racks     [packet.MaxBroadcastRacks]fabric.RackID
	rackCount int
	isForced  bool
}

// routeFlood is the ingress's side. It never names the source rack, which is the split horizon.
func (f *Forwarder) routeFlood(now fabric.Instant, tenant *tenants.Segment, p *packet.Packet) {
	for _, rack := range f.tenants.ListHostingRacks(tenant) {
		if rack.IsThirdParty() {
			f.floodToThirdParty(tenant, rack, p)
		} else if rack.ID != p.SourceRack {
			f.routeBroadcast(now, p, rack)
		}
	}
	f.holdWaitingRacks(now, p, now)
}

// ReceiveBroadcast is the egress's side. If its own election disagrees with the ingress's, it passes
// the rack on to its own choice, unless the copy has been redirected or its own view is not current.
func (f *Forwarder) ReceiveBroadcast(now fabric.Instant, sender *paths.Remote, p *packet.Packet) {
	if f.Observer.ObserveFrame(now, p.Frame); f.DropOutdatedFrame(now, p.SendTime) {
		return
	}
	for _, id := range p.Racks {
		f.paths.ReportBadLink(now, sender, id, p)
		rack := f.paths.FindRack(id)
		switch {
		case rack == nil || id == p.SourceRack || rack.IsThirdParty():
		case p.IsForced && rack.Link.IsGood() || p.IsRedirected && f.links.GetQuality(now, rack.Link) != packet.LinkUnusable:
			f.nameRack(now, p, rack, f.paths.SteerFrame(now, rack, p, f.paths.GetSelf()), false)
		case p.IsRedirected:
			f.Counters.BroadcastsLost++
		default:
			f.routeBroadcast(now, p, rack)
		}
	}
	f.holdWaitingRacks(now, p, now)
	f.sendCopies(now, p)
}

// routeBroadcast names rack for its designated forwarder, or if that is in doubt, for the best path.
// Without one it may leave rack to holdWaitingRacks.
func (f *Forwarder) routeBroadcast(now fabric.Instant, p *packet.Packet, rack *paths.Rack) {
	if !f.IsServing && rack.Link.IsGood() {
		// The election may be out of date, and a forwarder cannot pass the rack back to its ingress.
		f.nameRack(now, p, rack, f.paths.SteerFrame(now, rack, p, f.paths.GetSelf()), true)
		return
	}
	elected := f.electForwarder(rack, p)
	selected := f.paths.SelectPath(now, rack, p, elected)
	if selected.Via != elected {
		f.paths.RetestTunnels(now, rack, p, selected.Via == nil, paths.BackgroundIntervals*f.Config.BFDInterval)
	}
	if selected.Via == nil && !f.paths.HasSearchFailed(now, rack) {
		f.flood.waiting = append(f.flood.waiting, rack.ID)
		return
	}
	switch {
	case selected.Via == nil:
		selected.Via = f.selectLastKnownForwarder(now, rack, p)
	case selected.IsRelay:
		f.Counters.Detours++
	default:
		selected.Via = f.paths.SteerFrame(now, rack, p, selected.Via)
	}
	f.nameRack(now, p, rack, selected.Via, selected.Via != elected && !selected.IsRelay)
}

// electForwarder passes over the ingress of p, unless that is this switch.
func (f *Forwarder) electForwarder(rack *paths.Rack, p *packet.Packet) *paths.Remote {
	if p.Ingress == f.Config.RouterID {
		return rack.Elect(p.VNI, 0)
	}
	return rack.Elect(p.VNI, p.Ingress)
}

// selectLastKnownForwarder returns the remote member that gets p although rack has no path, or nil. That is the designated
// forwarder, whose answer may only be late, unless its tunnel has failed.
func (f *Forwarder) selectLastKnownForwarder(now fabric.Instant, rack *paths.Rack, p *packet.Packet) *paths.Remote {
	if elected := f.electForwarder(rack, p); elected != nil && elected != f.paths.GetSelf() && !elected.HasFailed() {
		return elected
	}
	return f.paths.SelectLastKnown(now, rack, p)
}

// holdWaitingRacks holds p for the racks that routeBroadcast has not named. If it cannot, it names each for its last known forwarder.
func (f *Forwarder) holdWaitingRacks(now fabric.Instant, p *packet.Packet, arrivedAt fabric.Instant) {
	if len(f.flood.waiting) == 0 {
		return
	}
	for _, id := range f.held.holdBroadcast(now, p, f.flood.waiting, arrivedAt) {
		rack := f.paths.FindRack(id)
		forwarder := f.selectLastKnownForwarder(now, rack, p)
		f.nameRack(now, p, rack, forwarder, forwarder != f.electForwarder(rack, p))
	}
	f.flood.waiting = f.flood.waiting[:0]
}

// nameRack makes forwarder the one switch that may deliver p into rack.
func (f *Forwarder) nameRack(now fabric.Instant, p *packet.Packet, rack *paths.Rack, forwarder *paths.Remote, isForced bool) {
	switch forwarder {
	case nil:
		f.Counters.BroadcastsLost++
	case f.paths.GetSelf():
		f.links.ForwardToRack(now, rack.Link, p)
	default:
		copies := f.flood.copies
		if index := forwarder.CopyIndex - 1; index < 0 || copies[index].rackCount == packet.MaxBroadcastRacks || copies[index].isForced != isForced {
			copies = append(copies, broadcastCopy{to: forwarder, isForced: isForced})
			f.flood.copies, forwarder.CopyIndex = copies, int32(len(copies))
		}
		current := &copies[forwarder.CopyIndex-1]
		current.racks[current.rackCount] = rack.ID
		current.rackCount++
	}
}

// sendCopies tunnels all copies that nameRack has collected.
func (f *Forwarder) sendCopies(now fabric.Instant, p *packet.Packet) {
	current := f.takeCopies(p)
	f.tunnelCopies(now, &current, len(current.copies))
}

// takeCopies ends the routing of p. The result is valid until the next call of nameRack.
func (f *Forwarder) takeCopies(p *packet.Packet) flood {
	copies := f.flood.copies
	for index := range copies {
		copies[index].to.CopyIndex = 0
	}
	f.flood.copies = copies[:0]
	return flood{header: makeBroadcastHeader(p), copies: copies}
}

func makeBroadcastHeader(p *packet.Packet) packet.Packet {
	return packet.Packet{Kind: packet.KindBroadcast, VNI: p.VNI, Ingress: p.Ingress, SourceRack: p.SourceRack, SendTime: p.SendTime, Frame: p.Frame}
}

// tunnelCopies sends and removes up to maxCount copies of current.
func (f *Forwarder) tunnelCopies(now fabric.Instant, current *flood, maxCount int) {
	count := min(len(current.copies), maxCount)
	for index := range current.copies[:count] {
		next := &current.copies[index]
		current.header.Racks, current.header.IsForced = next.racks[:next.rackCount], next.isForced
		f.paths.TunnelFrame(now, next.to, &current.header)
	}
	current.copies = current.copies[count:]
}
