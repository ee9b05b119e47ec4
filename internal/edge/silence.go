package edge

import (
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/packet"
)

// No time is long enough to show that a VM is silent: its probes may wait in a busy rack's socket, or have been
// dropped there. So a PathRequest follows each round whose silence would count. The rack returns it after the VM's
// replies, and tells whether it sent on this link then. A reply on another link needs a relay, which may be lost.

const (
	// A retry waits for a saturated host for at most maxProbeDeferral, or the address timeout divided by
	// probeDeferralDivisor if that is less. The wait postpones aging.
	maxProbeDeferral     = 3 * time.Second
	probeDeferralDivisor = 16
	// Within those bounds it waits as long as a detection would, or probeDeferralPerTask for each task.
	probeDeferralPerTask = 5 * time.Millisecond
)

const echoSlotDuration = 64 * time.Millisecond

// linkEchoes holds the times of the last request to a rack, and of those that it has returned.
type linkEchoes struct {
	requestedAt, latestAt fabric.Instant
	// slots has bit n for the slot of echoSlotDuration that is n before that of latestAt.
	slots uint64
}

func (e *linkEchoes) countSlotsSince(at fabric.Instant) int64 {
	return int64(e.latestAt)/int64(echoSlotDuration) - int64(at)/int64(echoSlotDuration)
}

func (e *linkEchoes) addReply(requestedAt fabric.Instant) {
	if requestedAt > e.latestAt {
		e.slots, e.latestAt = e.slots<<-e.countSlotsSince(requestedAt), requestedAt
	}
	e.slots |= 1 << e.countSlotsSince(requestedAt)
}

// hasReply reports whether a request of about the time requestedAt has returned. A later one does not show
// that the rack's socket had room then.
func (e *linkEchoes) hasReply(requestedAt fabric.Instant) bool {
	return requestedAt <= e.latestAt && e.slots>>e.countSlotsSince(requestedAt)&1 != 0
}

// sendLinkEcho also gives the rack the token by which it dates its datagrams.
func (s *Switch) sendLinkEcho(now fabric.Instant, l *link) {
	l.echoes.requestedAt = now
	s.send(node.DataChannel, l.Address, &packet.Packet{Kind: packet.KindPathRequest, Rack: l.Rack, RequestedAt: now, Presence: packet.Presence{Epoch: s.epoch}})
}

func (s *Switch) receiveLinkEcho(now fabric.Instant, l *link, reply *packet.Packet) {
	if reply.RequestedAt > 0 && reply.RequestedAt <= now {
		if l.echoes.addReply(reply.RequestedAt); reply.Quality == packet.LinkGood {
			l.distributedEchoes.addReply(reply.RequestedAt)
		}
	}
	l.delay.receiveReply(now, reply.RequestedAt, s.config.BFDInterval)
}

// isRoundDecisive reports whether the silence after the next round of t ends the task or counts towards a timeout.
func (t *task) isRoundDecisive() bool {
	return t.purpose == purposeAge && t.round > 0 || t.purpose == purposeLearn && t.round == len(roundIntervals)-1
}

// shouldDeferRetry reports whether the answer to the round at probedAt is probably waiting for a core.
// More probes would make it wait longer.
func (s *Switch) shouldDeferRetry(now, probedAt fabric.Instant) bool {
	wait := now.Sub(probedAt)
	return wait < min(maxProbeDeferral, s.config.AddressTimeout/probeDeferralDivisor) && s.isBacklogged(now) &&
		(wait < time.Duration(len(s.learner.tasks))*probeDeferralPerTask || !s.stall.HasElapsed(now, probedAt))
}
