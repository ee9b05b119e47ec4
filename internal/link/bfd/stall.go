package bfd

import (
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
)

const (
	// smoothingWindows is the time constant of the mean lateness, in intervals.
	smoothingWindows = 8
	// slackFactor converts the mean lateness in excess of what is tolerated into detection time.
	slackFactor = 12
	// A detection that is due is put off by deferralPerThread for each runnable thread per core beyond the first.
	deferralPerThread = 20 * time.Millisecond
	overloadDepth     = 8
	maxDeferral       = 5 * time.Second
	// A deferral is reviewed after reviewDelayPerThread for each such thread. The reviews of all processes
	// of a host would otherwise lengthen the run queue that they wait for.
	reviewDelayPerThread           = 3 * time.Millisecond
	minReviewDelay, maxReviewDelay = 10 * time.Millisecond, 50 * time.Millisecond
)

// GracePeriod is the extra time that peers get because the local host is slow.
type GracePeriod struct {
	// Until postpones every detection after a stall, during which the peers may have stalled too.
	Until fabric.Instant
	// Slack lengthens the detection time, at both ends, while the host is overloaded. Without it a
	// false detection causes a resynchronization, whose load causes more false detections.
	Slack time.Duration
	// Requested is the least that the peer is asked to add to its detection time. The local one is unaffected.
	Requested time.Duration
	host      node.Host
}

// ShouldDefer reports whether to wait longer for a peer that was due at dueAt. A peer on the same host
// may only be waiting for a core, and the run queue tells for how long that is plausible.
func (gracePeriod GracePeriod) ShouldDefer(now, dueAt fabric.Instant) bool {
	return gracePeriod.host != nil && now < getDeferralEnd(dueAt, gracePeriod.host.GetRunQueueDepth(now))
}

func getDeferralEnd(dueAt fabric.Instant, depth int) fabric.Instant {
	// Past overloadDepth no deadline holds anyway, and only avoiding false detections ends the overload.
	excess := max(0, depth-overloadDepth)
	return dueAt.Add(min(time.Duration(depth-1+excess*excess)*deferralPerThread, maxDeferral))
}

// GetReviewAt returns when to call ShouldDefer again.
func (gracePeriod GracePeriod) GetReviewAt(now, dueAt fabric.Instant) fabric.Instant {
	var delay time.Duration
	if gracePeriod.host != nil {
		depth := gracePeriod.host.GetRunQueueDepth(now)
		delay = min(time.Duration(depth-1)*reviewDelayPerThread, getDeferralEnd(dueAt, depth).Sub(now))
	}
	return now.Add(min(max(delay, minReviewDelay), maxReviewDelay))
}

// HasExpired reports whether a timeout that was due at dueAt has expired after every grace period.
func (gracePeriod GracePeriod) HasExpired(now, dueAt fabric.Instant) bool {
	dueAt = dueAt.Add(gracePeriod.Slack)
	return now >= dueAt && now > gracePeriod.Until && !gracePeriod.ShouldDefer(now, dueAt)
}

// HasUnreadInput reports whether a silent stream may only be waiting for this process to read it.
func (gracePeriod GracePeriod) HasUnreadInput() bool {
	return gracePeriod.host != nil && gracePeriod.host.HasUnreadInput()
}

// StallDetector measures how long a process ran past its own deadline, because it was paused or
// not scheduled. The zero value is ready for use.
type StallDetector struct {
	// Host may be nil.
	Host       node.Host
	expectedAt fabric.Instant
	// meanLateness averages the worst lateness of each interval. worstLateness is this interval's.
	windowEnd                   fabric.Instant
	meanLateness, worstLateness time.Duration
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

// HasElapsed reports whether now is past dueAt and past the deferral that the host's run queue adds to it.
func (detector *StallDetector) HasElapsed(now, dueAt fabric.Instant) bool {
	return now >= dueAt && !GracePeriod{host: detector.Host}.ShouldDefer(now, dueAt)
}

// Measure returns the grace period at the start of an Advance, for sessions with this interval.
// One stall, however long, gives no slack; only lateness that recurs on a saturated host does.
func (detector *StallDetector) Measure(now fabric.Instant, interval time.Duration) (gracePeriod GracePeriod) {
	lateness := min(detector.GetLateness(now), DetectMultiplier*interval)
	if lateness > max(detector.worstLateness, interval/4) && node.IsSaturated(detector.Host, now) {
		detector.worstLateness = lateness
	}
	if now >= detector.windowEnd {
		detector.meanLateness += (detector.worstLateness - detector.meanLateness) / smoothingWindows
		detector.windowEnd, detector.worstLateness = now.Add(interval*3/4), 0
	}
	if lateness >= interval/2 {
		gracePeriod.Until = now.Add(lateness)
	}
	gracePeriod.host = detector.Host
	gracePeriod.Slack = slackFactor * max(0, detector.meanLateness-DetectMultiplier*interval/smoothingWindows)
	return gracePeriod
}
