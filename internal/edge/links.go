package edge

import (
	"bilvane.example/evpn/internal/bfd"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/packet"
	"bilvane.example/evpn/internal/steering"
	"bilvane.example/evpn/internal/wire"
)

// flappingIntervals is how long a link that has failed with carrier still carries the frames that have
// no other path. A rise in its delay fails BFD too, which then needs a round trip to come up.
const flappingIntervals = 5

const maxScannedLinks = 12

// link is this switch's end of the cable to one rack.
type link struct {
	config.Link
	rack          *ethernetSegment
	bfd           bfd.Session
	delay         delayMonitor
	monitor       steering.LinkMonitor
	holdover      holdover
	floodLease    floodLease
	flappingSince fabric.Instant
	hasCarrier    bool
	// attachment is the record that this switch advertises, and isUnsent whether it has changed.
	attachment fabric.Attachment
	isUnsent   bool
	damping    damping
	// isAnnounced is false while the link has never been up and no record says otherwise.
	isAnnounced bool
	// disabledAt is the last instant at which BFD was held in AdminDown.
	disabledAt fabric.Instant
	verdicts   []packet.Verdict
	// unattachedAt is since when every link of the rack is known to be down.
	unattachedAt fabric.Instant
	// hasSeenAllClaims permits timeouts. updateSeenClaims sets it.
	hasSeenAllClaims bool
	probePath        probePath
	// echoRequestedAt is when the rack was last sent a token.
	echoRequestedAt fabric.Instant
	limits          linkLimits
	isDrained       bool
	// isPending keeps a link that was added at run time out of use until advanceRacks clears it.
	isPending bool
	// capture is nil unless an operator is capturing the link.
	capture *capture
}

func (l *link) isWorking() bool { return l.attachment.State != fabric.LinkDown }

// isGood is false for a nil link.
func (l *link) isGood() bool { return l != nil && l.isWorking() && l.delay.isUsable }

// getLinkQuality returns packet.LinkUnusable for a nil link.
func (s *Switch) getLinkQuality(now fabric.Instant, l *link) packet.LinkQuality {
	switch {
	case l == nil:
	case l.isGood():
		return packet.LinkGood
	case l.isWorking() && l.delay.isLate:
		return packet.LinkSlow
	case l.isWorking():
		return packet.LinkUnmeasured
	case l.hasCarrier && l.flappingSince != 0 && now.Sub(l.flappingSince) < flappingIntervals*s.device.Config.BFDInterval:
		return packet.LinkFlapping
	}
	return packet.LinkUnusable
}

func (s *Switch) addLink(now fabric.Instant, configured config.Link) {
	l := &link{
		Link: configured, rack: s.topology.getOrCreateRack(configured.Rack), hasCarrier: true,
		bfd:        bfd.NewSession(bfd.MakeSwitchDiscriminator(configured.Rack, uint8(packet.Mix(uint64(s.device.Clock.Read(now))))), s.device.Config.BFDInterval),
		attachment: fabric.Attachment{Rack: configured.Rack, Switch: s.device.Config.RouterID, Endpoint: s.device.Config.Listen, IsUntested: true},
	}
	if sequence, isRemoved := s.topology.removed[attachmentKey{l.Rack, s.device.Config.RouterID}]; isRemoved {
		l.attachment.Sequence = sequence + 1
	}
	l.bfd.SetAdminDown(true)
	l.rack.link = l
	s.links = append(s.links, l)
	s.localRacks.Add(l.Rack)
	s.applyAttachment(now, &l.attachment)
}

func (s *Switch) findLink(rack fabric.RackID) *link {
	if !s.localRacks.MayContain(rack) {
		return nil
	}
	// Each Advance visits the links, so a few of them are in the cache, and the racks are not.
	for _, l := range s.links[:min(len(s.links), maxScannedLinks)] {
		if l.Rack == rack {
			return l
		}
	}
	if !s.localRacks.Contains(rack) {
		return nil
	}
	return s.topology.racks.Get(rack).link
}

// SetCarrier reports the physical state of the link to rack.
func (s *Switch) SetCarrier(now fabric.Instant, rack fabric.RackID, isUp bool) {
	if l := s.findLink(rack); l != nil {
		if l.hasCarrier = isUp; !isUp {
			s.applyTransition(now, l, l.bfd.Reset())
		}
	}
}

// ListLinkPeers returns the IP address of the far end of each link.
func (s *Switch) ListLinkPeers() (peers []fabric.IPv4) {
	for _, l := range s.links {
		peers = append(peers, l.Address.IP)
	}
	return peers
}

// SetPeerCarriers calls SetCarrier for each link whose far end is in hasCarrier.
func (s *Switch) SetPeerCarriers(now fabric.Instant, hasCarrier map[fabric.IPv4]bool) {
	for _, l := range s.links {
		if isUp, isKnown := hasCarrier[l.Address.IP]; isKnown && isUp != l.hasCarrier {
			s.SetCarrier(now, l.Rack, isUp)
		}
	}
}

// SetDrained starts or ends planned maintenance. A drained switch forwards what still reaches it,
// while racks and other switches prefer any other attachment.
func (s *Switch) SetDrained(_ fabric.Instant, isDrained bool) {
	if s.isDrained && !isDrained {
		for _, l := range s.links {
			l.damping.clear()
		}
	}
	s.isDrained = isDrained
}

func (s *Switch) applyTransition(now fabric.Instant, l *link, transition bfd.Transition) {
	if transition == bfd.Failed {
		if l.flappingSince = now; !l.delay.isUsable {
			// Delayed packets can bring up a link that has since been cut.
			l.flappingSince = l.delay.firstRequestedAt
		}
		l.delay = delayMonitor{}
		l.bfd.RenewDiscriminator()
		s.device.Logger.Info("link down", "rack", l.Rack, "carrier", l.hasCarrier)
		s.device.Observer.ObserveDetection(now, node.Detection{Kind: node.LinkFailure, Peer: s.device.Config.RouterID, Rack: l.Rack})
	}
	s.updateLinkState(now, l)
}

// getLinkDiagnostic returns the worst reason for standby, by which a rack ranks its standby links.
func (s *Switch) getLinkDiagnostic() bfd.Diagnostic {
	reach := s.survey.reach
	if len(s.topology.remoteList) == 0 && !s.device.IsMeshComplete() {
		// The table is from a reflector that is cut off too, and there is no witness to ask.
		reach = reachNone
	}
	switch {
	case !s.device.IsServing && reach == reachNone:
		return bfd.EchoFunctionFailed
	case reach == reachNone:
		return bfd.DetectionTimeExpired
	case !s.device.IsServing && reach != reachTwoThirds:
		return bfd.PathDown
	case reach == reachSome:
		return bfd.ReverseConcatenatedPathDown
	case !s.device.IsServing:
		return bfd.ConcatenatedPathDown
	case reach == reachThird:
		return bfd.NeighborSignaledDown
	case s.isDrained:
		return bfd.AdministrativelyDown
	}
	return bfd.NoDiagnostic
}

// isStandby does not include the loss of the reflectors, which other switches learn as unreachability.
// Otherwise a restart of all reflectors would change every attachment of the fabric twice.
func (s *Switch) isStandby() bool { return s.survey.isMinority() || s.isDrained }

func (s *Switch) updateLinkState(now fabric.Instant, l *link) {
	state := fabric.LinkUp
	if !l.bfd.IsUp() {
		state = fabric.LinkDown
	} else if l.isDrained || s.isStandby() || l.delay.isLate {
		state = fabric.LinkStandby
	}
	if state != l.attachment.State {
		s.setLinkState(now, l, state)
	}
}

func (s *Switch) setLinkState(now fabric.Instant, l *link, state fabric.LinkState) {
	if !l.isWorking() && state != fabric.LinkDown {
		s.resumeTasks(now)
	}
	l.damping.recordChange(now, l.attachment.State, state)
	l.attachment.State, l.isUnsent, l.isAnnounced = state, true, true
	l.attachment.IsUntested = l.attachment.IsUntested && state == fabric.LinkDown
	if l.attachment.Sequence++; s.device.Clock.IsEstablished() {
		l.attachment.Sequence = max(l.attachment.Sequence, fabric.Sequence(s.device.Clock.Read(now)))
	}
	s.applyAttachment(now, &l.attachment)
}

// expireLinks runs link failure detection, and reports whether the links' periodic packets are due.
func (s *Switch) expireLinks(now fabric.Instant, allowance bfd.Allowance) (isInPhase bool) {
	for _, l := range s.links {
		l.bfd.Allow(now, s.device.GetPeerAllowance(now, allowance, l.Address))
		s.applyTransition(now, l, l.bfd.Expire(now))
	}
	return len(s.links) == 0 || s.links[0].bfd.ShouldSend(now)
}

// enableLink lets BFD come up once the switch can forward. If it does not, the link is advertised as
// down: other switches may hold a record from before a restart, which the reflectors have lost.
func (s *Switch) enableLink(now fabric.Instant, l *link, allowance bfd.Allowance) {
	isDisabled := !s.device.HasTable || l.isPending
	if l.bfd.SetAdminDown(isDisabled); isDisabled {
		l.disabledAt = now
	} else if l.attachment.IsUntested && now.Sub(l.disabledAt) > flappingIntervals*s.device.Config.BFDInterval+allowance.Slack {
		l.attachment.IsUntested = false
		s.setLinkState(now, l, fabric.LinkDown)
	}
}

// signalLinks tells the racks, by BFD, and the reflectors the state of each link.
func (s *Switch) signalLinks(now fabric.Instant, allowance bfd.Allowance) fabric.Instant {
	deadline, diagnostic := fabric.Never, s.getLinkDiagnostic()
	var changed []fabric.Attachment
	for _, l := range s.links {
		s.enableLink(now, l, allowance)
		s.exchangeHoldover(now, l)
		s.probeLink(now, l)
		switch s.measureDelay(now, l, allowance); {
		case !l.delay.isUsable && !l.delay.isLate, l.delay.isLate && s.survey.isIsolated():
			// The lowest rank: even an isolated sibling serves its own racks in time.
			l.bfd.SetDiagnostic(bfd.MisconnectivityDefect)
		case !l.delay.isUsable:
			l.bfd.SetDiagnostic(bfd.ForwardingPlaneReset)
		case (l.isDrained || l.delay.isLate) && diagnostic == bfd.NoDiagnostic:
			l.bfd.SetDiagnostic(bfd.AdministrativelyDown)
		default:
			l.bfd.SetDiagnostic(diagnostic)
		}
		if s.updateLinkState(now, l); l.isUnsent && !s.isDamped(now, l) {
			l.damping.sentState = l.attachment.State
			changed, l.isUnsent = append(changed, l.attachment), false
		}
		if l.bfd.ShouldSend(now) {
			if s.output = l.bfd.AppendPacket(now, s.output[:0]); l.hasCarrier {
				s.device.Network.Send(node.LivenessChannel, l.Address, s.output)
			}
		}
		deadline = min(deadline, l.bfd.GetDeadline())
		s.flushVerdicts(l)
	}
	for _, f := range s.feeds {
		if len(changed) > 0 && f.hasStatus {
			f.connection.Send(&wire.Attachments{Records: changed})
		}
	}
	return deadline
}

// deliver sends a frame into the rack.
func (s *Switch) deliver(l *link, vni fabric.VNI, frame []byte) {
	s.sendLinkFrame(l, &packet.Packet{VNI: vni, Frame: frame})
}

// sendLinkFrame is deliver for a frame with further fields. It sets the kind and the rack of p.
func (s *Switch) sendLinkFrame(l *link, p *packet.Packet) {
	if !l.isPermitted(p.VNI) {
		s.device.Drops[node.DropSegmentDenied]++
		return
	}
	if l.capture != nil {
		s.captureFrame(l, p.VNI, p.Frame)
	}
	p.Kind, p.Rack = packet.KindLinkFrame, l.Rack
	s.device.SendPacket(node.DataChannel, l.Address, p)
}

func (s *Switch) queueVerdict(l *link, verdict packet.Verdict) {
	if l.verdicts = append(l.verdicts, verdict); len(l.verdicts) == packet.MaxVerdicts {
		s.flushVerdicts(l)
	}
}

func (s *Switch) flushVerdicts(l *link) {
	if len(l.verdicts) > 0 {
		s.device.SendPacket(node.DataChannel, l.Address, &packet.Packet{Kind: packet.KindVerdicts, Rack: l.Rack, Verdicts: l.verdicts})
		l.verdicts = l.verdicts[:0]
	}
}
