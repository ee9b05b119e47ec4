package steering

import (
	"testing"
	"time"

	"bilvane.example/evpn/internal/codec/packet"
)

func TestPathThatLosesLargeFramesStaysLossy(t *testing.T) {
	for _, period := range []time.Duration{2 * time.Millisecond, 200 * time.Millisecond, 5 * time.Second} {
		p, maxSize := newTestPath(time.Millisecond), testFrameSize-1
		// countLostFrames offers a frame per period, which takes the link only while that is healthy.
		countLostFrames := func(duration time.Duration) (lostCount int) {
			for elapsed := time.Duration(0); elapsed < duration; elapsed += time.Millisecond {
				p.now = p.now.Add(time.Millisecond)
				stamp, size := packet.Stamp(0), testFrameSize
				if elapsed%period == 0 && p.GetHealth(p.now) == Healthy {
					if stamp = p.TakeStamp(p.now, size); size > maxSize {
						lostCount++
					}
				} else if elapsed%(50*time.Millisecond) == 0 {
					stamp, size = p.TakeProbeStamp(p.now)
				}
				if stamp != 0 && size <= maxSize {
					p.Acknowledge(p.now.Add(p.roundTrip), stamp)
				}
			}
			return lostCount
		}
		countLostFrames(time.Second)
		if lostCount := countLostFrames(time.Minute); lostCount > 0 {
			t.Errorf("period %v: %d frames took the path after its first second, expected none", period, lostCount)
		}
		maxSize = testFrameSize
		if countLostFrames(3 * time.Second); p.GetHealth(p.now) != Healthy {
			t.Errorf("period %v: the health is %d after the repair, expected %d", period, p.GetHealth(p.now), Healthy)
		}
	}
}
