package forwarding

import (
	"cmp"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/edge/paths"
	"bilvane.example/evpn/internal/edge/tenants"
)

// RouteUnicast is the ingress's lookup of the destination rack.
func (f *Forwarder) RouteUnicast(now fabric.Instant, tenant *tenants.Segment, p *packet.Packet, arrivedAt fabric.Instant) {
	record, _ := tenant.Get(packet.GetDestination(p.Frame))
	if p.Kind, p.Rack, p.Sequence = packet.KindUnicast, f.getDestinationRack(&record), record.Sequence; p.Rack == fabric.NoRack {
		if !f.held.holdForJoin(now, tenant, p, arrivedAt) && !f.held.holdForAddress(now, p, arrivedAt) {
			f.dropUnicast(now, p, node.DropUnknownAddress)
		}
		return
	}
	// A rack without attachment records may still be reachable through a relay that has them.
	f.forwardOnRoute(now, p, &route{rack: f.paths.GetOrCreateRack(p.Rack)}, now)
}

// getDestinationRack is the record's location, or the rack in which it has timed out. That VM may only have been
// silent or detached, and its flows then resume before it is learned again.
func (f *Forwarder) getDestinationRack(record *fabric.Address) fabric.RackID {
	if record.IsTimeout() {
		if rack := f.paths.FindRack(record.Rack); rack != nil && !rack.IsThirdParty() {
			return record.Rack
		}
	}
	return record.Location()
}

// ResolveUnicast updates the destination of a tunneled frame. It reports false if it has dropped p, or returned it to the holder of its copy.
func (f *Forwarder) ResolveUnicast(now fabric.Instant, sender *paths.Remote, p *packet.Packet) bool {
	if p.SendTime != 0 && f.DropOutdatedFrame(now, p.SendTime) {
		return false
	}
	f.Observer.ObserveFrame(now, p.Frame)
	f.paths.ReportBadLink(now, sender, p.Rack, p)
	previousRack := p.Rack
	f.updateDestination(p)
	switch {
	case p.CopyID.Switch == 0:
		return true
	case f.migrations.isOnlyPathThroughIngress(p):
		f.RouteNack(now, 0, p.CopyID, p.Rack, p.SourceRack)
	case p.IsRedirected && p.Rack != previousRack && p.Rack != p.SourceRack && f.links.Find(p.Rack) == nil:
		// p may take no further tunnel, but its copy may.
		f.RouteNack(now, 0, p.CopyID, p.Rack, previousRack)
	default:
		return true
	}
	return false
}

// updateDestination overrides the rack of p if this switch has a newer record.
func (f *Forwarder) updateDestination(p *packet.Packet) {
	key := flowKey{destination: packet.GetDestination(p.Frame), vni: p.VNI}
	if cached := f.flows.FindSlot(key.computeHash()); cached.isCurrent(key) && cached.sequence <= p.Sequence || !f.HasTable {
		return
	}
	if tenant := f.tenants.Find(p.VNI); tenant != nil {
		if location, sequence := tenant.GetLocation(key.destination); sequence > p.Sequence && location != fabric.NoRack && location != p.ExcludedRack && !wouldDropCopy(p, location) {
			p.Rack, p.Sequence = location, sequence
		}
	}
}

// ForwardUnicast delivers p into p.Rack, or tunnels it there. A packet is tunneled by its ingress
// and redirected at most once, never back to the ingress, so no path visits a switch twice.
func (f *Forwarder) ForwardUnicast(now fabric.Instant, p *packet.Packet, arrivedAt fabric.Instant) {
	f.forwardOnRoute(now, p, &route{rack: f.paths.FindRack(p.Rack)}, arrivedAt)
}

func (f *Forwarder) forwardOnRoute(now fabric.Instant, p *packet.Packet, r *route, arrivedAt fabric.Instant) {
	rack := r.rack
	switch {
	case (p.CopyID.Switch != 0 || len(f.migrations.byKey) > 0) && f.migrations.interceptMigratingFrame(now, p):
		return
	case p.Rack == p.SourceRack:
		f.revertDestination(now, p, node.DropSplitHorizon)
		return
	case rack == nil:
		f.revertDestination(now, p, node.DropNoNextHop)
		return
	case rack.Link.IsGood() || p.IsRedirected && f.links.GetQuality(now, rack.Link) != packet.LinkUnusable:
		f.forwardToMember(now, rack, p, f.paths.SteerFrame(now, rack, p, cmp.Or(f.paths.SelectDrainBypass(rack, p), f.paths.GetSelf())))
		return
	case p.IsRedirected:
		// No search can find another path for p, and a hold would move the last resort past the failover deadline.
		if rack.Link == nil || !rack.Link.HasCarrier() || f.isLinkLastResort(rack) || !f.held.holdPacket(now, p, rack, arrivedAt) {
			f.revertDestination(now, p, node.DropAlreadyRedirected)
		}
		return
	}
	nextHop := f.getNextHop(r, p)
	if nextHop != nil && nextHop.Endpoint.IsThirdParty() || nextHop == nil && rack.IsThirdParty() {
		f.forwardToThirdParty(now, nextHop, p)
		return
	}
	selected := f.paths.SelectPath(now, rack, p, nextHop)
	f.paths.RetestTunnels(now, rack, p, nextHop == nil || !nextHop.IsReachable(), f.Config.BFDInterval*3/4)
	switch {
	case selected.Via == nil:
		if !f.held.holdPacket(now, p, rack, arrivedAt) {
			f.forwardWithoutPath(now, rack, p)
		}
	case selected.IsRelay:
		f.Counters.Detours++
		f.tunnelUnicast(now, selected.Via, p)
	default:
		f.forwardToMember(now, rack, p, f.paths.SteerFrame(now, rack, p, selected.Via))
	}
}

// forwardToMember sends p to via, a member of rack, which may be this switch.
func (f *Forwarder) forwardToMember(now fabric.Instant, rack *paths.Rack, p *packet.Packet, via *paths.Remote) {
	if f.Observer.ObserveUnicast(now, p.Frame, p.Rack, via.ID); via == f.paths.GetSelf() {
		f.links.ForwardToRack(now, rack.Link, p)
	} else {
		f.tunnelUnicast(now, via, p)
	}
}

func (f *Forwarder) tunnelUnicast(now fabric.Instant, via *paths.Remote, p *packet.Packet) {
	if p.CopyID.Switch == f.Config.RouterID {
		f.migrations.copies.RecordHop(p.CopyID, via.ID)
	}
	f.paths.TunnelFrame(now, via, p)
}

// forwardWithoutPath sends p, for which echoes and path replies show no path, on a last known path.
func (f *Forwarder) forwardWithoutPath(now fabric.Instant, rack *paths.Rack, p *packet.Packet) {
	if via := f.paths.SelectLastKnown(now, rack, p); via != nil {
		f.forwardToMember(now, rack, p, via)
	} else {
		f.revertDestination(now, p, node.DropNoNextHop)
	}
}

// revertDestination drops p, unless the switch is cut off and its own record names another rack than the sender's
// newer one. That is its last known path, and the VM may have returned there.
func (f *Forwarder) revertDestination(now fabric.Instant, p *packet.Packet, reason node.DropReason) {
	if tenant := f.tenants.Find(p.VNI); tenant != nil && f.HasTable && !f.IsOnline {
		if record, _ := tenant.Get(packet.GetDestination(p.Frame)); record.Location() != fabric.NoRack && record.Rack != p.Rack && record.Rack != p.ExcludedRack {
			// The original of a released copy has followed the record with p.Sequence.
			isRackOfOriginal := p.Visited[0] != 0 && record.Sequence == p.Sequence
			if p.Rack, p.Sequence = record.Rack, record.Sequence; !isRackOfOriginal || !f.migrations.tunnelAroundOriginal(now, p) {
				f.ForwardUnicast(now, p, now)
			}
			return
		}
	}
	if rack := f.paths.FindRack(p.Rack); rack != nil && p.Rack != p.SourceRack && f.isLinkLastResort(rack) {
		f.forwardToMember(now, rack, p, f.paths.GetSelf())
		return
	}
	f.dropUnicast(now, p, reason)
}

// isLinkLastResort reports whether the switch is cut off, and so sends on its failed link to rack instead of dropping.
// A long delay fails BFD too, but the link still delivers.
func (f *Forwarder) isLinkLastResort(rack *paths.Rack) bool {
	return !f.IsOnline && !f.IsAnswered && rack.Link != nil && rack.Link.MayDeliver() && f.paths.IsLinkLastKnown(rack)
}

func (f *Forwarder) dropUnicast(now fabric.Instant, p *packet.Packet, reason node.DropReason) {
	f.Drops[reason]++
	f.Observer.ObserveDrop(now, p.Frame, reason)
}
