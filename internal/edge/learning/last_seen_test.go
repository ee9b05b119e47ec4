package learning

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/link/clock"
)

func TestRelayOfAnUnknownSiblingIsDatedBackByTheLastStepBack(t *testing.T) {
	const start, fabricTime, step = fabric.Instant(time.Hour), fabric.Timestamp(1_800_000_000 * time.Second), 200 * time.Millisecond
	own := clock.New(start, fabricTime)
	followTime := func(peerTime fabric.Timestamp) {
		var estimate clock.Estimate
		estimate.Add(clock.Sample{SentAt: start, ReceivedAt: start, PeerTime: peerTime})
		own.Follow(&estimate)
	}
	followTime(fabricTime)
	if lead := getSiblingLead(start, &own, nil); lead != 0 {
		t.Errorf("the lead is %v before any step, expected 0", lead)
	}
	own.MarkUnsampled(start)
	followTime(fabricTime.Add(-step))
	if lead := getSiblingLead(start.Add(time.Minute), &own, nil); lead != step {
		t.Errorf("the lead is %v after a step back, expected %v", lead, step)
	}
}
