package edge

import (
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/peering"
	"bilvane.example/evpn/internal/wire"
)

// replayState is the progress of a replay that was requested before the synchronization began.
type replayState uint8

const (
	replayNone replayState = iota
	replayRequested
	replayComplete
)

// requestEarlyReplay asks for the missed changes together with the Hello, which saves a round trip. A
// switch that gets changes from any other feed waits for the Status, and so does one on a saturated host.
func (s *Switch) requestEarlyReplay(now fabric.Instant, f *feed) {
	if f.syncedUntil != 0 && !s.isServing && !node.IsSaturated(s.stall.Host, now) {
		f.earlyReplay = replayRequested
		s.requestReplay(now, f)
	}
}

func (s *Switch) requestReplay(now fabric.Instant, f *feed) {
	f.compareBy = now.Add(peering.UnfilteredPeriod/4 + time.Duration(s.random.Int64N(int64(peering.UnfilteredPeriod/2))))
	f.connection.Send(&wire.Replay{Since: f.syncedUntil})
}

func (s *Switch) finishReplay(now fabric.Instant, f *feed) {
	if s.shouldPostponeComparison(now, f) {
		f.phase, f.unsubscribed = phaseReplayed, s.addresses.listSegmentsFunc(func(tenant *segment) bool { return tenant.state == node.SegmentJoining })
	} else {
		s.subscribeAgain(now, f)
	}
}
