package recovery

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/tuning"
)

func (f *fixture) suspend(p *fakePeer) {
	p.failedAt, p.isBlocked = f.now, true
	f.SetSuspended(f.now, p.source, true)
}

// stall suspends p until it is silent, and resumes it for one step, in which it answers nothing.
func (f *fixture) stall(p *fakePeer) {
	f.suspend(p)
	f.runUntil(f.now.Sub(startedAt) + 2*silentAfter)
	f.SetSuspended(f.now, p.source, false)
	f.runUntil(f.now.Sub(startedAt) + stepDuration)
}

// newServingFixture has completed its first round, and its switch answers no further marker.
func newServingFixture(t *testing.T) *fixture {
	f := newFixture()
	f.connect(f.first, f.second, f.third, f.edge)
	f.expectCompletion(t, stepDuration)
	f.edge.isBlocked = true
	return f
}

func TestAttemptOutlastsRepeatedSuspensions(t *testing.T) {
	f := newServingFixture(t)
	f.stall(f.first)
	since := f.now
	f.Require(since)
	f.runUntil(f.now.Sub(startedAt) + stepDuration)
	markerCount := len(f.second.markers)
	for range 10 {
		f.stall(f.first)
	}
	if count := len(f.second.markers) - markerCount; count != 0 || f.IsComplete(since) {
		t.Fatalf("%d further attempts, and complete is %t without the answer; expected 0 and false", count, f.IsComplete(since))
	}
	f.suspend(f.first)
	f.first.isBlocked = false
	if f.runUntil(f.now.Sub(startedAt) + stepDuration); !f.IsComplete(since) {
		t.Error("the round has not ended with the answer of the suspended reflector")
	}
}

func TestSuspensionLongAfterAnotherInterruptsTheAttempt(t *testing.T) {
	f := newServingFixture(t)
	f.stall(f.first)
	f.runUntil(f.now.Sub(startedAt) + tuning.PathHoldDown)
	f.suspend(f.first)
	f.edge.isBlocked = false
	since := f.now
	f.Require(since)
	if f.runUntil(f.now.Sub(startedAt) + 2*silentAfter); !f.IsPartiallyComplete(since) {
		t.Error("the round has recorded no answers without the silent reflector")
	}
}

func TestRoundAwaitsNoSilentFlappingReflectorThatHasAnswered(t *testing.T) {
	f := newFixture()
	f.edge.isBlocked = true
	f.connect(f.first, f.second, f.third, f.edge)
	f.runUntil(3 * stepDuration)
	f.stall(f.first)
	f.suspend(f.first)
	// The end of another session starts a new attempt.
	f.disconnect(f.third)
	f.edge.isBlocked = false
	if f.runUntil(f.now.Sub(startedAt) + 2*silentAfter); !f.HasRecovered() {
		t.Error("the round waits for a second answer of the silent reflector")
	}
}

func TestSkipOfAFlappingReflectorNeedsTheSwitches(t *testing.T) {
	f := newServingFixture(t)
	f.stall(f.first)
	since := f.now
	f.Require(since)
	f.suspend(f.first)
	if f.runUntil(f.now.Sub(startedAt) + 2*skipTimeout); f.IsComplete(since) {
		t.Fatal("the round has ended without the switch, which may have records of the skipped reflector")
	}
	f.edge.isBlocked = false
	if f.runUntil(f.now.Sub(startedAt) + 3*stepDuration); !f.IsComplete(since) || !slices.Equal(f.ListUnreached(since), []fabric.RouterID{2}) {
		t.Errorf("complete is %t with the unreached reflectors %v, expected true with the skipped one", f.IsComplete(since), f.ListUnreached(since))
	}
}

func TestAnswerWaitsForTheSwitchesOnlyIfNobodyAsksTheSuspendedReflector(t *testing.T) {
	for name, test := range map[string]struct {
		asked       []fabric.RouterID
		answerCount int
	}{
		"asked":     {[]fabric.RouterID{1, 2, 3, 4}, 1},
		"not asked": {[]fabric.RouterID{1, 3, 4}, 0},
	} {
		f := newServingFixture(t)
		f.suspend(f.first)
		f.runUntil(f.now.Sub(startedAt) + 2*silentAfter)
		f.ReceiveMarker(f.now, f.second.source, &wire.Marker{ID: 7, Asked: test.asked})
		if f.runUntil(f.now.Sub(startedAt) + time.Second); len(f.second.answers) != test.answerCount {
			t.Errorf("%s: the answers are %+v, expected %d", name, f.second.answers, test.answerCount)
		}
	}
}
