package peering

import (
	"cmp"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/tuning"
)

const (
	// slowPathIntervals is the shortest round trip, in BFD intervals, of a slow path.
	slowPathIntervals = 3
	// After pollTimeoutIntervals a Poll counts as lost.
	pollTimeoutIntervals = 7
)

// pathTimer measures the current round trip by one BFD Poll at a time, which works while the stream is stalled.
// A Final has no identifier, but taking a late one for the answer to the next Poll only shortens the result.
type pathTimer struct {
	// polledAt is zero while no Poll is outstanding.
	polledAt, nextPollAt, slowUntil fabric.Instant
	// roundTrip is the shortest of the session, or zero. The OPEN exchange gives the first sample, because
	// on a long path the first Final arrives after stallIntervals.
	roundTrip time.Duration
	// isAmbiguous means that a Poll has timed out, so a Final may answer an earlier Poll than the last.
	isAmbiguous bool
}

func (t *pathTimer) recordRoundTrip(sample time.Duration) {
	// A sample above tuning.MaxRoundTrip includes a retransmission or a pause, or is from an unsupported path.
	if sample <= cmp.Or(t.roundTrip, tuning.MaxRoundTrip) {
		t.roundTrip = max(sample, 1)
	}
}

// startExchange reports whether to send a Poll.
func (t *pathTimer) startExchange(now fabric.Instant, interval time.Duration) bool {
	if now < t.nextPollAt {
		return false
	}
	t.isAmbiguous = t.isAmbiguous || t.polledAt != 0
	t.polledAt, t.nextPollAt = now, now.Add(pollTimeoutIntervals*interval)
	return true
}

func (t *pathTimer) finishExchange(now fabric.Instant, interval time.Duration) {
	if t.polledAt == 0 {
		return
	}
	if !t.isAmbiguous {
		t.recordRoundTrip(now.Sub(t.polledAt))
	}
	if now.Sub(t.polledAt) >= slowPathIntervals*interval {
		t.nextPollAt, t.slowUntil = now, now.Add(tuning.PathHoldDown)
	} else {
		t.slowUntil = 0
	}
	t.polledAt = 0
}

func (t *pathTimer) isSlow(now fabric.Instant) bool { return now < t.slowUntil }
