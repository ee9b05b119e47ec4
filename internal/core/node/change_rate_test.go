package node

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
)

func TestRateMeterFollowsASustainedRateAndDecays(t *testing.T) {
	var meter RateMeter
	now := fabric.Instant(time.Hour)
	for range 3000 {
		now = now.Add(time.Millisecond)
		meter.Add(now, 2)
	}
	if rate := meter.GetRate(now); rate < 1950 || rate > 2000 {
		t.Errorf("the rate is %d after 3 s of 2,000 events a second", rate)
	}
	for _, idleTime := range []time.Duration{3 * time.Second, time.Hour} {
		if rate := meter.GetRate(now.Add(idleTime)); rate != 0 {
			t.Errorf("the rate is %d after %v without an event, expected 0", rate, idleTime)
		}
	}
}
