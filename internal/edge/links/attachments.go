package links

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/link/bfd"
)

// ListAnnounced returns the records that a reflector must be sent when its session starts or resumes.
func (s *Set) ListAnnounced() (records []fabric.Attachment) {
	for _, l := range s.list {
		if l.isAnnounced {
			records = append(records, l.attachment)
			l.damping.sentState = max(l.damping.sentState, l.attachment.State)
		}
	}
	return records
}

// SupersedeAttachment handles a reflector's record of l. A higher one is from before a restart, so the present state must go above it.
func (s *Set) SupersedeAttachment(now fabric.Instant, l *Link, record *fabric.Attachment) {
	if record.Supersedes(&l.attachment) {
		l.attachment.Sequence, l.attachment.IsExpired, l.damping.endsAt = record.Sequence, record.IsExpired, 0
		s.setLinkState(now, l, l.attachment.State)
	}
}

// SetExpired advertises l, which is down, with isExpired as its fabric.Attachment.IsExpired.
func (s *Set) SetExpired(now fabric.Instant, l *Link, isExpired bool) {
	l.attachment.IsExpired = isExpired
	s.renewAttachment(now, l)
}

// IsRackHeard reports whether BFD packets arrive on l, although it is down.
func (l *Link) IsRackHeard() bool { return l.bfd.GetState() == bfd.Init }

func (s *Set) updateLinkState(now fabric.Instant, l *Link) {
	l.signalAnnouncementRequest()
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

func (s *Set) setLinkState(now fabric.Instant, l *Link, state fabric.LinkState) {
	if !l.IsWorking() && state != fabric.LinkDown {
		s.onLinkUp(now)
	}
	l.damping.recordChange(now, l.attachment.State, state)
	l.attachment.State = state
	l.attachment.IsUntested = l.attachment.IsUntested && state == fabric.LinkDown
	// The new record is the rack's latest, which decides its expiry.
	l.attachment.IsExpired = s.topology.IsExpiredWith(&l.attachment)
	s.renewAttachment(now, l)
}

// renewAttachment gives the record of l a new version, and queues it for the reflectors.
func (s *Set) renewAttachment(now fabric.Instant, l *Link) {
	l.isUnsent, l.isAnnounced, l.isDated = true, true, s.Clock.IsEstablished()
	if l.attachment.Sequence++; l.isDated {
		l.attachment.Sequence = max(l.attachment.Sequence, fabric.Sequence(s.Clock.Read(now)))
	}
	s.topology.ApplyAttachment(now, &l.attachment)
}
