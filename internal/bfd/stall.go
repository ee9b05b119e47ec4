package bfd

import (
	"time"

	"bilvane.example/evpn/internal/fabric"
)

// StallDetector measures how long a process ran past its own deadline, because it was paused or
// not scheduled. The zero value is ready for use.
type StallDetector struct {
	expectedAt fabric.Instant
}

// RecordDeadline stores the deadline that the Advance at now returns, and returns it.
func (detector *StallDetector) RecordDeadline(now, deadline fabric.Instant) fabric.Instant {
	detector.expectedAt = max(now, deadline)
	return deadline
}

// GetLateness returns the time by which now is past the recorded deadline, or zero.
func (detector *StallDetector) GetLateness(now fabric.Instant) time.Duration {
	if detector.expectedAt == 0 {
		return 0
	}
	return max(now.Sub(detector.expectedAt), 0)
}

// GetExtension returns the argument for Session.Extend at now, for sessions with this interval.
// It is zero, which extends nothing, unless the lateness reaches half an interval. The peers may
// have been stalled too, so they get the same time again, up to one detection time.
func (detector *StallDetector) GetExtension(now fabric.Instant, interval time.Duration) fabric.Instant {
	lateness := detector.GetLateness(now)
	if lateness < interval/2 {
		return 0
	}
	return now.Add(min(lateness, DetectMultiplier*interval))
}
