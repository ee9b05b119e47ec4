package links

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
)

func TestOnlyUninterruptedReportsOfAPromptLinkCount(t *testing.T) {
	const interval, detectionTime = 50 * time.Millisecond, 150 * time.Millisecond
	for name, step := range map[string]struct {
		gap                      time.Duration
		isDelayShort, isDetected bool
	}{"prompt": {0, true, true}, "slow": {0, false, false}, "interrupted": {detectionTime, true, false}} {
		var detector oneWayDetector
		now := fabric.Instant(1)
		detector.recordHeard(now, step.isDelayShort)
		for now = now.Add(step.gap); now < fabric.Instant(3*time.Second); {
			now = now.Add(interval)
			detector.recordUnheard(now, detectionTime)
		}
		if detector.isDetected() != step.isDetected {
			t.Errorf("%s: isDetected() = %t, expected %t", name, detector.isDetected(), step.isDetected)
		}
	}
}

func TestReportsAfterAnOutageCountOnceTheyOutlastAnyDelay(t *testing.T) {
	const interval, detectionTime = 50 * time.Millisecond, 150 * time.Millisecond
	var detector oneWayDetector
	now := fabric.Instant(1)
	detector.recordHeard(now, true)
	now = now.Add(time.Second)
	for count := 1; count <= 2*maxUnmeasuredUnheardCount; count++ {
		now = now.Add(interval)
		if detector.recordUnheard(now, detectionTime); detector.isDetected() != (count >= maxUnmeasuredUnheardCount) {
			t.Fatalf("isDetected() = %t after %d reports", detector.isDetected(), count)
		}
	}
}
