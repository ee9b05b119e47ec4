package learning

import (
	"time"

	"bilvane.example/evpn/internal/fabric"
)

const (
	// The budget is one probe per probeInterval, after a burst of probeBurstTime.
	probeInterval, probeBurstTime = 2 * time.Millisecond, 8 * probesPerRound * probeInterval
	// maxProbeDelay bounds the wait for the budget. A longer backlog is spread over that time.
	maxProbeDelay = 500 * time.Millisecond
)

// guestProbeBudget limits the probes that no move waits for. The end of an outage makes all of them due at once, and
// they share their path with BFD (journal/probe-budget.md).
type guestProbeBudget struct{ fullAt fabric.Instant }

// takeRedundant reports whether there are tokens for count probes that only repeat another.
func (b *guestProbeBudget) takeRedundant(now fabric.Instant, count int) bool {
	fullAt := max(b.fullAt, now).Add(time.Duration(count) * probeInterval)
	if fullAt.Sub(now) > probeBurstTime {
		return false
	}
	b.fullAt = fullAt
	return true
}

// reserve returns when one probe that can wait is due.
func (b *guestProbeBudget) reserve(now fabric.Instant) fabric.Instant {
	if b.fullAt = max(b.fullAt, now).Add(probeInterval); b.fullAt.Sub(now) > probeBurstTime+maxProbeDelay {
		b.fullAt = b.fullAt.Add(-maxProbeDelay)
	}
	return max(now, b.fullAt.Add(-probeBurstTime))
}
