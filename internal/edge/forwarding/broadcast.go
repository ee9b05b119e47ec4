package forwarding

import (
	"slices"

	"bilvane.example/evpn/internal/edge/paths"
	"bilvane.example/evpn/internal/edge/tenants"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/packet"
)

// Two copies of one broadcast can reach an old and a new designated forwarder arbitrarily far apart
// in time, so no timer makes an election safe. Instead the ingress, which sees the broadcast once,
// names each destination rack in exactly one copy, and a switch either delivers to a rack that its
// copy names or passes that name on. Disagreement can lose a broadcast but cannot duplicate it.

// floodScratch collects the tunnel copies of the broadcast being forwarded.
type floodScratch struct {
	copies []broadcastCopy
	queue  []flood
}

const (
	copyBudget      = 64
	maxQueuedFloods = 256
)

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

// FloodFrame is the ingress's side. It never names the source rack, which is the split horizon.
func (f *Forwarder) FloodFrame(now fabric.Instant, tenant *tenants.Segment, p *packet.Packet) {
	f.Counters.Flooded++
	for _, rack := range f.tenants.ListHostingRacks(tenant) {
		if rack.IsThirdParty() {
			f.floodToThirdParty(tenant, rack, p)
		} else if rack.ID != p.SourceRack {
			f.routeBroadcast(now, p, rack, now)
		}
	}
	f.sendCopies(now, p)
}

// ReceiveBroadcast is the egress's side. If its own election disagrees with the ingress's, it passes
// the rack on to its own choice, unless the copy has been redirected or its own view is not current.
func (f *Forwarder) ReceiveBroadcast(now fabric.Instant, sender *paths.Remote, p *packet.Packet) {
	f.Observer.ObserveFrame(now, p.Frame)
	for _, id := range p.Racks {
		f.paths.ReportBadLink(now, sender, id)
		rack := f.paths.FindRack(id)
		switch {
		case rack == nil || id == p.SourceRack || rack.IsThirdParty():
		case p.IsForced && rack.Link.IsGood() || p.IsRedirected && f.links.GetQuality(now, rack.Link) != packet.LinkUnusable:
			f.nameRack(now, p, rack, f.paths.SteerFrame(now, rack, p, f.paths.GetSelf()), false)
		case p.IsRedirected:
			f.Counters.BroadcastsLost++
		default:
			f.routeBroadcast(now, p, rack, now)
		}
	}
	f.sendCopies(now, p)
}

// routeBroadcast names rack for its designated forwarder, or if that is in doubt, for the best path.
func (f *Forwarder) routeBroadcast(now fabric.Instant, p *packet.Packet, rack *paths.Rack, arrivedAt fabric.Instant) {
	if !f.IsServing && rack.Link.IsGood() {
		// The election may be out of date, and a forwarder cannot pass the rack back to its ingress.
		f.nameRack(now, p, rack, f.paths.SteerFrame(now, rack, p, f.paths.GetSelf()), true)
		return
	}
	excluded := p.Ingress
	if excluded == f.Config.RouterID {
		excluded = 0
	}
	elected := rack.Elect(p.VNI, excluded)
	selected := f.paths.SelectPath(now, rack, p, elected, arrivedAt != now)
	if selected.Via != elected {
		f.paths.RetestTunnels(now, rack, p, selected.Via == nil, paths.BackgroundIntervals*f.Config.BFDInterval)
	}
	switch {
	case selected.Via != nil:
	case f.paths.IsSearching(rack):
		if f.holdPacket(now, p, rack, arrivedAt) {
			return
		}
	case elected != nil && elected != f.paths.GetSelf() && !elected.HasFailed():
		// The budget of requests is spent.
		selected.Via = elected
	}
	if selected.IsRelay {
		f.Counters.Detours++
	} else if selected.Via != nil {
		selected.Via = f.paths.SteerFrame(now, rack, p, selected.Via)
	}
	f.nameRack(now, p, rack, selected.Via, selected.Via != elected && !selected.IsRelay)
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

// sendCopies tunnels the copies that nameRack has collected. Each wakes a process, so more than
// copyBudget of them would hold up BFD and unicast, and wait for Advance instead.
func (f *Forwarder) sendCopies(now fabric.Instant, p *packet.Packet) {
	for index := range f.flood.copies {
		f.flood.copies[index].to.CopyIndex = 0
	}
	current := flood{header: packet.Packet{Kind: packet.KindBroadcast, VNI: p.VNI, Ingress: p.Ingress, SourceRack: p.SourceRack, Frame: p.Frame}, copies: f.flood.copies}
	switch {
	case len(f.flood.copies) <= copyBudget:
		f.tunnelCopies(now, &current)
		f.flood.copies = f.flood.copies[:0]
		return
	case len(f.flood.queue) == maxQueuedFloods:
		f.Drops[node.DropRateLimit]++
	default:
		current.header.Frame = slices.Clone(p.Frame)
		f.flood.queue = append(f.flood.queue, current)
	}
	f.flood.copies = nil
}

func (f *Forwarder) tunnelCopies(now fabric.Instant, current *flood) {
	count := min(len(current.copies), copyBudget)
	for index := range current.copies[:count] {
		next := &current.copies[index]
		current.header.Racks, current.header.IsForced = next.racks[:next.rackCount], next.isForced
		f.paths.TunnelFrame(now, next.to, &current.header)
	}
	current.copies = current.copies[count:]
}

// ContinueFloods sends the next copies of the queued broadcasts, and returns the next deadline.
func (f *Forwarder) ContinueFloods(now fabric.Instant) fabric.Instant {
	if len(f.flood.queue) == 0 {
		return fabric.Never
	}
	if f.tunnelCopies(now, &f.flood.queue[0]); len(f.flood.queue[0].copies) == 0 {
		f.flood.queue = slices.Delete(f.flood.queue, 0, 1)
	}
	return now
}
