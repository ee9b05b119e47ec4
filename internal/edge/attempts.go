package edge

import (
	"slices"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/packet"
)

// A task starts again at each announcement, at a link failure, and at an answer that confirms no number. On a
// slow path these are closer together than the round trip, so the answers to its earlier probes still count.

const (
	maxAttempts = 16
	// minSlowRoundTrip is the age from which the number of an invalidated attempt may be advertised. On a faster
	// path the next attempt costs little, and its number is above those of the racks that the VM visited meanwhile.
	minSlowRoundTrip = 80 * time.Millisecond
	maxSaturatedLag  = 20 * time.Second
)

// attempt is one round of probes of a learning or reclaiming task.
type attempt struct {
	sentAt   fabric.Instant
	sequence fabric.Sequence
	// nonce is that of the round's first probe.
	nonce uint32
	// isClaim means that a frame of the VM preceded sequence. Any other answer only shows that the VM is here.
	isClaim bool
	// isInvalidated means that an announcement, which may be a return from another rack, followed sequence.
	isInvalidated bool
}

// canClaim reports whether an answer to the next round of t would confirm its number. The first retry repeats
// the number, because the rack may not send another answer on this link.
func (t *task) canClaim() bool {
	return t.isObserved && (t.round == 0 || t.round == 1 && t.purpose == purposeLearn)
}

func (t *task) getRoundNonce() uint32 { return t.nonce | uint32(t.round%nonceRounds*probesPerRound) }

// recordAttempt precedes the probes of t.round.
func (t *task) recordAttempt(now fabric.Instant) {
	t.attempts = append(t.attempts[max(0, len(t.attempts)+1-maxAttempts):],
		attempt{sentAt: now, sequence: t.sequence, nonce: t.getRoundNonce(), isClaim: t.canClaim(), isInvalidated: t.isInvalidated})
}

func (t *task) inheritAttempts(replaced *task) {
	if t.hasLostReplies = replaced.hasLostReplies; t.purpose == replaced.purpose && t.ip == replaced.ip {
		t.attempts = replaced.attempts
	}
}

func (t *task) invalidateAttempts() {
	t.isInvalidated = true
	for index := range t.attempts {
		t.attempts[index].isInvalidated = true
	}
}

// findAttempt returns the attempt that probe belongs to, or nil. One from before the last start of t
// expires, because its answer may have waited in a socket for longer than a tombstone is kept.
func (t *task) findAttempt(now fabric.Instant, probe packet.Probe) *attempt {
	index := slices.IndexFunc(t.attempts, func(a attempt) bool { return a.nonce == probe.Nonce&^(probesPerRound-1) })
	if index < 0 || probe.Nonce&nonceBaseMask != t.nonce && now.Sub(t.attempts[index].sentAt) > announcementPeriod {
		return nil
	}
	return &t.attempts[index]
}

func (s *Switch) getAge(now fabric.Instant, sequence fabric.Sequence) time.Duration {
	return time.Duration(s.clock.Read(now) - fabric.Timestamp(sequence))
}

// isConfirmed reports whether an answer to a entitles the switch to advertise its number over record. The frame
// before that number can have been as slow as the answer after it. If another rack has claimed the VM in that
// time, the number may date from the VM's absence.
func (s *Switch) isConfirmed(now fabric.Instant, t *task, a *attempt, record *fabric.Address) bool {
	age := s.getAge(now, a.sequence)
	mayHaveLeft := record.Rack != t.rack && s.getAge(now, record.Sequence) < 2*age
	return a.isClaim && record.Sequence < a.sequence && !mayHaveLeft && (!a.isInvalidated || age >= minSlowRoundTrip && !s.mayLackMoves(now, record))
}

// mayLackMoves reports whether the VM of record moves so often that claims of other racks may be missing from the
// table. On a saturated host they can wait in the mesh for seconds.
func (s *Switch) mayLackMoves(now fabric.Instant, record *fabric.Address) bool {
	return s.getAge(now, record.Sequence) < maxSaturatedLag && node.IsSaturated(s.stall.Host, now)
}

// receiveAnswer advertises the number of a, or else uses the answer as the frame before the next number.
func (s *Switch) receiveAnswer(now fabric.Instant, t *task, a *attempt, p *packet.Packet) {
	s.observer.ObserveConfirmation(now, t.Key, t.rack)
	record, _ := t.segment.Get(t.MAC)
	if packet.GetSourceIP(p.Frame) != t.ip {
		// An answer at another IP does not confirm t.ip.
		t.ip = record.IP
	}
	isLatest := a.nonce&nonceBaseMask == t.nonce
	switch {
	case record.Location() == t.rack && (t.purpose == purposeReclaim || record.Sequence >= a.sequence):
		if isLatest {
			s.endTask(t)
		}
	case s.isConfirmed(now, t, a, &record):
		if t.purpose == purposeReclaim || s.learner.conflicts[t.localKey].count > 0 {
			s.countConflict(now, t.localKey, &record)
		}
		s.advertise(now, t.link, t.segment, &fabric.Address{Key: t.Key, Sequence: a.sequence, Rack: t.rack, IP: t.ip}, false)
	case isLatest || !t.isObserved || t.isInvalidated || t.round > 0 && now.Sub(t.startedAt) >= minRestartAge:
		next := s.startTask(t.link, t.segment, t.Key, t.purpose, t.ip)
		next.inheritAttempts(t)
		next.isObserved, next.hasLostReplies = true, t.hasLostReplies || !s.isBacklogged(now)
		if next.observationAge = minStayDuration; p.Kind == packet.KindProbeRelay {
			// The probe bounds the age of its answer, whatever the sibling's clock says.
			next.observationAge += max(0, min(time.Duration(s.clock.Read(now)-p.ReceivedAt), now.Sub(a.sentAt)))
		}
		s.startProbing(now, next)
	}
}
