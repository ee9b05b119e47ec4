package reflector

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
)

func TestRunningClockStepsOnlyToTheTimeOfMostSwitches(t *testing.T) {
	f := newFixture(t)
	f.attachSecondRack()
	getAge := func(earlier fabric.Timestamp) time.Duration {
		return time.Duration(f.reflector.GetStatus(f.Now).FabricTime - earlier)
	}
	start := f.reflector.GetStatus(f.Now).FabricTime
	if f.send(f.first, &wire.ClockReply{SentAt: fabric.Never, Time: start.Add(100 * time.Hour)}); getAge(start) > time.Second {
		t.Fatalf("one of two switches has advanced the clock by %v", getAge(start))
	}
	if f.send(f.second, &wire.ClockReply{SentAt: fabric.Never, Time: start.Add(time.Hour)}); getAge(start).Round(time.Minute) != time.Hour {
		t.Errorf("the clock has advanced by %v, expected the hour that both switches hold", getAge(start))
	}
}
