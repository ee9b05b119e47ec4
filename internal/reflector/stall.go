package reflector

import (
	"time"

	"bilvane.example/evpn/internal/bfd"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
)

// After a stall of this process, its sessions may be with peers that have failed meanwhile. They would appear
// reachable again until BFD has tested them.

// longStallIntervals is the stall, in BFD intervals, after which the peers have suspended their sessions.
const longStallIntervals = 8

// stalls holds the last time that this process ran again after a stall, and the start of that stall, or of
// the first of several in close succession.
type stalls struct{ endedAt, startedAt fabric.Instant }

func (s *stalls) recordLateness(now fabric.Instant, lateness, bfdInterval time.Duration) {
	if lateness >= (bfd.DetectMultiplier-1)*bfdInterval {
		if startedAt := now.Add(-lateness); startedAt.Sub(s.endedAt) > bfd.DetectMultiplier*bfdInterval {
			s.startedAt = startedAt
		}
		s.endedAt = now
	}
}

// holdAfterStall withholds the topology from a new or resumed session.
func (r *Reflector) holdAfterStall(now fabric.Instant, p *peer) {
	s := &r.stalls
	s.recordLateness(now, r.stall.GetLateness(now)-r.feed.slack, r.config.BFDInterval)
	if until := s.endedAt.Add((bfd.DetectMultiplier + 1) * r.config.BFDInterval); r.recovery.hasView && s.endedAt != 0 && now < until {
		p.heldUntil = until
	}
}

// holdStalledSessions neither lists nor feeds the switches from before a long stall.
func (r *Reflector) holdStalledSessions(now fabric.Instant) {
	s, interval := &r.stalls, r.config.BFDInterval
	if s.endedAt != now || now.Sub(s.startedAt) < longStallIntervals*interval || node.IsSaturated(r.stall.Host, now) {
		return
	}
	for _, p := range r.clients {
		if p.EstablishedAt < now {
			p.heldUntil, r.topology.isLocalStale = now.Add((bfd.DetectMultiplier+1)*interval), true
		}
	}
}
