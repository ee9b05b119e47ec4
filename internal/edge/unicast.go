package edge

import (
	"slices"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/packet"
)

const (
	maxHeldPackets = 1024
	maxHoldTime    = 500 * time.Millisecond
	// heldPollInterval is how often the liveness socket is read while packets wait for an echo.
	heldPollInterval = 5 * time.Millisecond
)

// heldPacket waits for the first echo of a switch that no reflector hears.
type heldPacket struct {
	packet packet.Packet
	heldAt fabric.Instant
}

// receiveFrame handles a frame from a rack.
func (s *Switch) receiveFrame(now fabric.Instant, l *link, p *packet.Packet) {
	if l.capture != nil {
		s.captureFrame(l, p.VNI, p.Frame)
	}
	source, destination := fabric.Key{VNI: p.VNI, MAC: packet.GetSource(p.Frame)}, packet.GetDestination(p.Frame)
	if !packet.IsValidKey(source) {
		s.drops[node.DropMalformed]++
		return
	}
	if _, isProbeReply := packet.DecodeProbeMAC(destination); isProbeReply {
		s.receiveProbeReply(now, l, p, true)
		return
	}
	s.observer.ObserveFrame(now, p.Frame)
	arp, isARP := packet.DecodeARP(p.Frame)
	tenant := s.learnSource(now, l, source, p, &arp)
	mayHaveMoved := s.snoopFrame(now, l, tenant, p, &arp)
	p.Ingress, p.SourceRack = s.config.RouterID, l.Rack
	if isARP && arp.IsGratuitous() {
		if s.relayAnnouncement(l, p); !mayHaveMoved {
			return
		}
	}
	switch {
	case destination.IsMulticast():
		if !s.answerRequest(l, tenant, p.Frame, &arp) && s.admitBroadcast(now, l, tenant) {
			s.floodFrame(now, tenant, p)
		}
	default:
		s.routeUnicast(now, tenant, p)
	}
}

// routeUnicast is the ingress's lookup of the destination rack.
func (s *Switch) routeUnicast(now fabric.Instant, tenant *segment, p *packet.Packet) {
	record, _ := tenant.Get(packet.GetDestination(p.Frame))
	if p.Kind, p.Rack, p.Sequence = packet.KindUnicast, record.Location(), record.Sequence; p.Rack == fabric.NoRack {
		s.dropUnicast(now, p, node.DropUnknownAddress)
		return
	}
	s.forwardUnicast(now, p, now)
}

// receiveUnicast handles a tunneled frame. A newer record than the sender's overrides its rack.
func (s *Switch) receiveUnicast(now fabric.Instant, sender *remote, p *packet.Packet) {
	s.observer.ObserveFrame(now, p.Frame)
	s.reportLinkDown(sender, p.Rack)
	if tenant := s.addresses.segments[p.VNI]; tenant != nil && s.hasTable {
		if record, _ := tenant.Get(packet.GetDestination(p.Frame)); record.Sequence > p.Sequence && !record.IsWithdrawn() {
			p.Rack, p.Sequence = record.Rack, record.Sequence
		}
	}
	s.forwardUnicast(now, p, now)
}

// forwardUnicast delivers p into p.Rack, or tunnels it there. A packet is tunneled by its ingress
// and redirected at most once, never back to the ingress, so no path visits a switch twice.
func (s *Switch) forwardUnicast(now fabric.Instant, p *packet.Packet, arrivedAt fabric.Instant) {
	rack := s.topology.racks[p.Rack]
	switch {
	case p.Rack == p.SourceRack:
		s.dropUnicast(now, p, node.DropSplitHorizon)
		return
	case rack == nil:
		s.dropUnicast(now, p, node.DropNoNextHop)
		return
	case rack.getWorkingLink() != nil:
		s.deliverUnicast(now, rack.link, p)
		return
	case p.IsRedirected:
		s.dropUnicast(now, p, node.DropAlreadyRedirected)
		return
	}
	nextHop, isAwaitingEcho := s.selectNextHop(now, rack, p)
	if nextHop != nil {
		s.observer.ObserveUnicast(now, p.Frame, p.Rack, nextHop.id)
		nextHop.tunnel.rack = rack
	} else if isAwaitingEcho && len(s.held) < maxHeldPackets && now.Sub(arrivedAt) < maxHoldTime {
		held := heldPacket{heldAt: arrivedAt, packet: packet.Packet{
			Kind: p.Kind, VNI: p.VNI, Rack: p.Rack, SourceRack: p.SourceRack, Ingress: p.Ingress, Sequence: p.Sequence, Frame: slices.Clone(p.Frame),
		}}
		s.held = append(s.held, held)
		return
	} else if nextHop = s.selectDetour(p, rack); nextHop == nil {
		if rack.link.mayBeFlapping(now, s.config.BFDInterval) {
			s.deliverUnicast(now, rack.link, p)
		} else {
			s.dropUnicast(now, p, node.DropNoNextHop)
		}
		return
	}
	s.tunnelFrame(now, nextHop, p, s.config.BFDInterval)
}

func (s *Switch) deliverUnicast(now fabric.Instant, l *link, p *packet.Packet) {
	s.observer.ObserveUnicast(now, p.Frame, p.Rack, s.config.RouterID)
	s.counters.Delivered++
	s.deliver(l, p.VNI, p.Frame)
}

// selectNextHop spreads flows over the rack's next hops by rendezvous hashing, so that the loss of
// one moves no other flow. It also tests the tunnels that could become better next hops.
func (s *Switch) selectNextHop(now fabric.Instant, rack *ethernetSegment, p *packet.Packet) (nextHop *remote, isAwaitingEcho bool) {
	flow, bestWeight := packet.HashFlow(p.Frame), uint64(0)
	for index := range rack.members {
		m := &rack.members[index]
		weight := packet.Mix(flow^uint64(m.remote.id)) | 1
		if s.isAvoided(now, rack, m.remote) {
			weight = 0
		}
		if m.isNextHop && m.remote.id != p.Ingress && weight >= bestWeight {
			nextHop, bestWeight = m.remote, weight
		}
	}
	needsUnreachable := nextHop == nil || !nextHop.isReachable
	for index := range rack.members {
		m := &rack.members[index]
		if r := m.remote; !m.isNextHop && m.state != fabric.LinkDown && r.id != p.Ingress && (needsUnreachable || r.isReachable && r.tunnel.isFailed) {
			r.tunnel.usedAt = now
			s.requestEcho(now, r)
			isAwaitingEcho = isAwaitingEcho || !r.tunnel.isFailed && !r.isReachable
		}
	}
	return nextHop, isAwaitingEcho
}

// selectDetour returns another switch of the source rack for an ingress that has no next hop, and so
// uses the packet's one redirection. That switch may have the path or the knowledge that this one
// lacks. Nothing tells which one does, so they take turns.
func (s *Switch) selectDetour(p *packet.Packet, destination *ethernetSegment) *remote {
	if p.Ingress != s.config.RouterID || s.isServing && destination.elect(p.VNI, 0, false) == nil {
		return nil
	}
	members := s.topology.racks[p.SourceRack].members
	s.counters.Detours++
	for index := range members {
		r := members[(index+int(s.counters.Detours%uint64(len(members))))%len(members)].remote
		if r != s.topology.self && !r.tunnel.isFailed && destination.findMember(r) == nil {
			return r
		}
	}
	if witness := s.drawWitness(false); witness != nil && !witness.tunnel.isFailed && destination.findMember(witness) == nil {
		return witness
	}
	return nil
}

// tunnelFrame sends p to r, with an echo request if none was sent within echoInterval.
func (s *Switch) tunnelFrame(now fabric.Instant, r *remote, p *packet.Packet, echoInterval time.Duration) {
	r.tunnel.usedAt = now
	p.Sender, p.IsRedirected, p.IsManaged = s.config.RouterID, p.Ingress != s.config.RouterID, false
	if p.EchoToken = s.takeEchoToken(now, r, echoInterval); p.IsRedirected {
		s.counters.Redirected++
	}
	s.counters.Tunneled++
	s.send(node.DataChannel, r.endpoint, p)
}

func (s *Switch) dropUnicast(now fabric.Instant, p *packet.Packet, reason node.DropReason) {
	s.drops[reason]++
	s.observer.ObserveDrop(now, p.Frame, reason)
}

func (s *Switch) releaseHeld(now fabric.Instant) fabric.Instant {
	held := s.held
	s.held = nil
	for index := range held {
		s.forwardUnicast(now, &held[index].packet, held[index].heldAt)
	}
	if len(s.held) == 0 {
		return fabric.Never
	}
	return now.Add(heldPollInterval)
}
