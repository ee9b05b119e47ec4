package links

import (
	"bilvane.example/evpn/internal/fabric"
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
		l.attachment.Sequence, l.damping.endsAt = record.Sequence, 0
		s.setLinkState(now, l, l.attachment.State)
	}
}

// RepeatAttachment advertises the state of l under a new version, unless a record is about to be sent anyway.
func (s *Set) RepeatAttachment(now fabric.Instant, l *Link) {
	if l.isAnnounced && !l.isUnsent {
		s.setLinkState(now, l, l.attachment.State)
	}
}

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
	l.attachment.State, l.isUnsent, l.isAnnounced = state, true, true
	l.attachment.IsUntested = l.attachment.IsUntested && state == fabric.LinkDown
	if l.attachment.Sequence++; s.Clock.IsEstablished() {
		l.attachment.Sequence = max(l.attachment.Sequence, fabric.Sequence(s.Clock.Read(now)))
	}
	s.topology.ApplyAttachment(now, &l.attachment)
}
