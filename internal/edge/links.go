package edge

import (
	"time"

	"bilvane.example/evpn/internal/bfd"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/packet"
	"bilvane.example/evpn/internal/wire"
)

// link is this switch's end of the cable to one rack.
type link struct {
	config.Link
	rack       *ethernetSegment
	bfd        bfd.Session
	delay      bfd.DelayMonitor
	failedAt   fabric.Instant
	hasCarrier bool
	// attachment is the record that this switch advertises, and isUnsent whether it has changed.
	attachment fabric.Attachment
	isUnsent   bool
	// isAnnounced is false while the link has never been up and no record says otherwise.
	isAnnounced bool
	verdicts    []packet.Verdict
	// unattachedAt is since when every link of the rack is known to be down.
	unattachedAt fabric.Instant
	probePath    probePath
	limits       linkLimits
	isDrained    bool
	// isPending keeps a link that was added at run time out of use until advanceRacks clears it.
	isPending bool
	// capture is nil unless an operator is capturing the link.
	capture *capture
}

func (l *link) isWorking() bool { return l.attachment.State != fabric.LinkDown }

// mayBeFlapping reports whether the link has just failed with carrier, as when delayed BFD packets
// arrive among current ones. A frame with no other path is then still sent on it.
func (l *link) mayBeFlapping(now fabric.Instant, interval time.Duration) bool {
	return l != nil && l.hasCarrier && l.failedAt != 0 && now.Sub(l.failedAt) < bfd.DetectMultiplier*interval
}

func (s *Switch) addLink(now fabric.Instant, configured config.Link) {
	l := &link{
		Link: configured, rack: s.topology.getOrCreateRack(configured.Rack), hasCarrier: true,
		bfd:        bfd.NewSession(bfd.MakeSwitchDiscriminator(configured.Rack), s.config.BFDInterval),
		attachment: fabric.Attachment{Rack: configured.Rack, Switch: s.config.RouterID, Endpoint: s.config.Listen},
	}
	if sequence, isRemoved := s.topology.removed[attachmentKey{l.Rack, s.config.RouterID}]; isRemoved {
		l.attachment.Sequence = sequence + 1
	}
	l.bfd.SetAdminDown(true)
	l.rack.link = l
	s.links = append(s.links, l)
	s.localRacks.Add(l.Rack)
	s.applyAttachment(now, &l.attachment)
}

func (s *Switch) findLink(rack fabric.RackID) *link {
	if !s.localRacks.Contains(rack) {
		return nil
	}
	return s.topology.racks[rack].link
}

// SetCarrier reports the physical state of the link to rack.
func (s *Switch) SetCarrier(now fabric.Instant, rack fabric.RackID, isUp bool) {
	if l := s.findLink(rack); l != nil {
		if l.hasCarrier = isUp; !isUp {
			s.applyTransition(now, l, l.bfd.Reset())
		}
	}
}

// SetDrained starts or ends planned maintenance. A drained switch forwards what still reaches it,
// while racks and other switches prefer any other attachment.
func (s *Switch) SetDrained(_ fabric.Instant, isDrained bool) { s.isDrained = isDrained }

func (s *Switch) applyTransition(now fabric.Instant, l *link, transition bfd.Transition) {
	if transition == bfd.Failed {
		l.failedAt = now
		l.delay.Restart()
		s.logger.Info("link down", "rack", l.Rack, "carrier", l.hasCarrier)
		s.observer.ObserveDetection(now, node.Detection{Kind: node.LinkFailure, Peer: s.config.RouterID, Rack: l.Rack})
	}
	s.updateLinkState(now, l)
}

// getLinkDiagnostic returns the worst reason for standby, by which a rack ranks its standby links.
func (s *Switch) getLinkDiagnostic() bfd.Diagnostic {
	switch {
	case s.survey.isIsolated:
		return bfd.EchoFunctionFailed
	case s.survey.isMinority && !s.isServing:
		return bfd.PathDown
	case s.survey.isMinority:
		return bfd.ReverseConcatenatedPathDown
	case !s.isServing:
		return bfd.ConcatenatedPathDown
	case s.isDrained:
		return bfd.AdministrativelyDown
	}
	return bfd.NoDiagnostic
}

func (s *Switch) isStandby() bool { return s.getLinkDiagnostic() != bfd.NoDiagnostic }

func (s *Switch) updateLinkState(now fabric.Instant, l *link) {
	state := fabric.LinkUp
	if !l.bfd.IsUp() {
		state = fabric.LinkDown
	} else if l.isDrained || s.isStandby() || l.delay.IsSlow() {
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
	l.attachment.State, l.isUnsent, l.isAnnounced = state, true, true
	if l.attachment.Sequence++; s.clock.IsEstablished() {
		l.attachment.Sequence = max(l.attachment.Sequence, fabric.Sequence(s.clock.Read(now)))
	}
	s.applyAttachment(now, &l.attachment)
}

// expireLinks runs link failure detection, and reports whether the links' periodic packets are due.
func (s *Switch) expireLinks(now fabric.Instant, allowance bfd.Allowance) (isInPhase bool) {
	for _, l := range s.links {
		l.bfd.Allow(now, allowance)
		s.applyTransition(now, l, l.bfd.Expire(now))
	}
	return len(s.links) == 0 || s.links[0].bfd.ShouldSend(now)
}

// signalLinks tells the racks, by BFD, and the reflectors the state of each link.
func (s *Switch) signalLinks(now fabric.Instant, allowance bfd.Allowance) fabric.Instant {
	deadline, diagnostic := fabric.Never, s.getLinkDiagnostic()
	var changed []fabric.Attachment
	for _, l := range s.links {
		l.bfd.SetAdminDown(!s.hasTable || l.isPending)
		switch l.delay.Advance(now, &l.bfd, allowance); {
		case l.delay.IsRunning() && !s.survey.isIsolated:
			// The rack avoids the link until it is proven fast. Other switches hear only of a slow one.
			l.bfd.SetDiagnostic(bfd.ForwardingPlaneReset)
		case l.isDrained && diagnostic == bfd.NoDiagnostic:
			l.bfd.SetDiagnostic(bfd.AdministrativelyDown)
		default:
			l.bfd.SetDiagnostic(diagnostic)
		}
		if s.updateLinkState(now, l); l.isUnsent {
			changed, l.isUnsent = append(changed, l.attachment), false
		}
		if l.bfd.ShouldSend(now) {
			if s.output = l.bfd.AppendPacket(now, s.output[:0]); l.hasCarrier {
				s.network.Send(node.LivenessChannel, l.Address, s.output)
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
	if !l.isPermitted(vni) {
		s.drops[node.DropSegmentDenied]++
		return
	}
	if l.capture != nil {
		s.captureFrame(l, vni, frame)
	}
	s.send(node.DataChannel, l.Address, &packet.Packet{Kind: packet.KindLinkFrame, Rack: l.Rack, VNI: vni, Frame: frame})
}

func (s *Switch) queueVerdict(l *link, verdict packet.Verdict) {
	if l.verdicts = append(l.verdicts, verdict); len(l.verdicts) == packet.MaxVerdicts {
		s.flushVerdicts(l)
	}
}

func (s *Switch) flushVerdicts(l *link) {
	if len(l.verdicts) > 0 {
		s.send(node.DataChannel, l.Address, &packet.Packet{Kind: packet.KindVerdicts, Rack: l.Rack, Verdicts: l.verdicts})
		l.verdicts = l.verdicts[:0]
	}
}
