package recovery

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
)

const (
	skipTimeout  = 3 * time.Second
	stepDuration = 50 * time.Millisecond
	silentAfter  = 5 * stepDuration
	startedAt    = fabric.Instant(time.Hour)
)

// fakePeer is a source that answers each marker in the next step, unless it is blocked.
type fakePeer struct {
	source *Source
	// omittedUntil is when the sources that its answers omit are skipped, or zero if they omit none.
	omittedUntil, failedAt fabric.Instant
	isBlocked              bool
	markers, unanswered    []wire.Marker
	answers                []wire.MarkerAck
	revocationCount        int
}

func (p *fakePeer) SendMarker(marker *wire.Marker) {
	p.markers, p.unanswered = append(p.markers, *marker), append(p.unanswered, *marker)
}

func (p *fakePeer) AcknowledgeMarker(acknowledgement *wire.MarkerAck, _ []fabric.VNI) {
	p.answers = append(p.answers, *acknowledgement)
}

func (*fakePeer) HasSpentOutputBudget() bool          { return false }
func (p *fakePeer) RevokeAnswers()                    { p.revocationCount++ }
func (*fakePeer) IsSegmentReconciled(fabric.VNI) bool { return true }
func (*fakePeer) IsReconciledUpTo(uint64) bool        { return true }

// fixture has three reflectors and a switch. None has a session at first.
type fixture struct {
	*Tracker
	now                        fabric.Instant
	first, second, third, edge *fakePeer
}

func newFixture() *fixture {
	f := &fixture{Tracker: NewTracker(1, startedAt, skipTimeout), now: startedAt}
	for index, peer := range []**fakePeer{&f.first, &f.second, &f.third, &f.edge} {
		*peer = &fakePeer{failedAt: startedAt}
		(*peer).source = f.AddSource(startedAt, fabric.RouterID(index+2), peer != &f.edge, *peer)
	}
	return f
}

func (f *fixture) connect(peers ...*fakePeer) {
	for _, p := range peers {
		f.OpenSession(f.now, p.source)
	}
}

func (f *fixture) disconnect(peers ...*fakePeer) {
	for _, p := range peers {
		p.failedAt, p.unanswered = f.now, nil
		f.CloseSession(f.now, p.source)
	}
}

// runUntil advances to the given time since the start.
func (f *fixture) runUntil(elapsed time.Duration) {
	for f.now < startedAt.Add(elapsed) {
		f.now = f.now.Add(stepDuration)
		for _, p := range []*fakePeer{f.first, f.second, f.third, f.edge} {
			idleTime := f.now.Sub(p.failedAt)
			f.SetAbsence(f.now, p.source, Absence{IsSilent: idleTime >= silentAfter, Wait: max(0, skipTimeout-idleTime)})
			for ; len(p.unanswered) > 0 && !p.isBlocked; p.unanswered = p.unanswered[1:] {
				answer := wire.MarkerAck{ID: p.unanswered[0].ID, IsPartial: p.omittedUntil != 0, Wait: max(0, p.omittedUntil.Sub(f.now))}
				f.ReceiveAcknowledgement(f.now, p.source, &answer, 1)
			}
		}
		f.Advance(f.now)
	}
}

// expectCompletion requires that the first round ends at the given time since the start, or up to four steps later.
func (f *fixture) expectCompletion(t *testing.T, elapsed time.Duration) {
	t.Helper()
	if f.runUntil(elapsed - stepDuration); f.HasRecovered() {
		t.Fatalf("the round has ended before %v", elapsed)
	}
	if f.runUntil(elapsed + 4*stepDuration); !f.IsComplete(startedAt) {
		t.Fatalf("the table is not complete at %v", elapsed+4*stepDuration)
	}
}

func TestReturningSwitchIsAskedAfterTheReturningReflectors(t *testing.T) {
	for name, test := range map[string]struct {
		doesMeshReturn, isReplayBlocked, hasRestarted bool
		expectedDelay                                 time.Duration
	}{
		"the mesh returns too": {doesMeshReturn: true, expectedDelay: 3 * stepDuration},
		"its replay is late":   {doesMeshReturn: true, isReplayBlocked: true, expectedDelay: stepDuration + replayTimeout},
		"it stays partitioned": {expectedDelay: contactDelay},
		"a round is open":      {hasRestarted: true, expectedDelay: stepDuration},
	} {
		f := newFixture()
		f.connect(f.first, f.second, f.third, f.edge)
		f.runUntil(time.Second)
		f.disconnect(f.first, f.edge)
		f.runUntil(2 * time.Second)
		returnedAt, markerCount := f.now, len(f.edge.markers)
		if f.connect(f.edge); test.hasRestarted {
			f.Require(f.now)
		}
		for len(f.edge.markers) == markerCount && f.now.Sub(returnedAt) < skipTimeout {
			if test.doesMeshReturn && f.now.Sub(returnedAt) == stepDuration {
				f.first.isBlocked = test.isReplayBlocked
				f.connect(f.first)
			}
			f.runUntil(f.now.Sub(startedAt) + stepDuration)
		}
		if delay := f.now.Sub(returnedAt); delay != test.expectedDelay {
			t.Errorf("%s: the switch got its marker after %v, expected %v", name, delay, test.expectedDelay)
		}
	}
}

func TestSourceThatFailsAfterItsFlushDelaysNoRound(t *testing.T) {
	f := newFixture()
	f.connect(f.first, f.second, f.edge)
	f.runUntil(2 * time.Second)
	f.disconnect(f.first, f.edge)
	f.expectCompletion(t, skipTimeout)
	if unreached := f.ListUnreached(startedAt); !slices.Equal(unreached, []fabric.RouterID{f.third.source.id}) {
		t.Errorf("the unreached reflectors are %v, expected only the one that never answered", unreached)
	}
	if last := f.second.markers[len(f.second.markers)-1]; !slices.Equal(last.Answered, []fabric.RouterID{f.first.source.id}) {
		t.Errorf("the last marker lists %v as answered, expected the failed reflector", last.Answered)
	}
}

func TestAnswerCountsOnlyWithTheOthersOfItsAttempt(t *testing.T) {
	f := newFixture()
	f.second.isBlocked = true
	f.connect(f.first, f.second, f.third, f.edge)
	f.runUntil(time.Second)
	f.disconnect(f.second)
	f.runUntil(time.Second + stepDuration)
	f.disconnect(f.first)
	f.expectCompletion(t, time.Second+stepDuration+skipTimeout)
}

func TestRoundWaitsForTheSourcesThatAnAnswerOmits(t *testing.T) {
	for name, step := range map[string]struct {
		isRevoked, hasFailed bool
		expected             time.Duration
	}{
		"connected":               {false, false, skipTimeout},
		"failed":                  {false, true, skipTimeout},
		"failed after revocation": {true, true, 2*time.Second + skipTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			f.first.omittedUntil = startedAt.Add(skipTimeout)
			f.connect(f.first, f.second, f.third, f.edge)
			if f.runUntil(2 * time.Second); step.isRevoked {
				f.ReceiveRevocation(f.first.source)
			}
			if step.hasFailed {
				f.disconnect(f.first)
			}
			f.expectCompletion(t, step.expected)
			if isUnreached := len(f.ListUnreached(startedAt)) > 0; isUnreached != step.hasFailed {
				t.Errorf("the reflector is unreached: %t, expected %t", isUnreached, step.hasFailed)
			}
		})
	}
}

func TestRestartedReflectorDoesNotStartTheTimeoutAgain(t *testing.T) {
	const restartedAt = 2500 * time.Millisecond
	for name, step := range map[string]struct{ heardAt, expected time.Duration }{
		"source never heard":        {restartedAt, restartedAt + skipTimeout/3},
		"source heard after return": {restartedAt + 500*time.Millisecond, restartedAt + 500*time.Millisecond + skipTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			f.connect(f.second, f.third, f.edge)
			f.runUntil(restartedAt)
			f.first.omittedUntil = startedAt.Add(step.heardAt + skipTimeout)
			f.connect(f.first)
			f.expectCompletion(t, step.expected)
		})
	}
}

// A switch that starts may have had a chain to the omitted source through that reflector.
func TestReturnBeforeTheRoundShortensNoTimeout(t *testing.T) {
	f := newFixture()
	f.connect(f.first, f.second, f.third, f.edge)
	f.runUntil(time.Second)
	f.disconnect(f.first)
	f.runUntil(3 * time.Second)
	f.first.omittedUntil = f.now.Add(skipTimeout)
	f.connect(f.first)
	since := f.now
	f.Require(since)
	if f.runUntil(3*time.Second + skipTimeout - stepDuration); f.IsComplete(since) {
		t.Error("the round has ended before the omitted source was skipped")
	}
}

func TestReturningReflectorIsFlushedWithoutTheOthers(t *testing.T) {
	f := newFixture()
	f.connect(f.first, f.second, f.edge)
	f.expectCompletion(t, skipTimeout)
	f.disconnect(f.first, f.edge)
	f.third.isBlocked, f.third.omittedUntil = true, f.now.Add(skipTimeout)
	f.connect(f.third)
	if f.runUntil(4 * time.Second); f.IsComplete(startedAt) {
		t.Fatal("the table is complete without the reflector that has returned")
	}
	f.third.isBlocked = false
	if f.runUntil(4*time.Second + stepDuration); !f.IsComplete(startedAt) || len(f.ListUnreached(startedAt)) > 0 {
		t.Error("the table waits for sources that it had flushed before they failed")
	}
}

func TestAnswerOmitsASilentSourceUntilItReturns(t *testing.T) {
	f := newFixture()
	f.connect(f.first, f.second, f.third)
	f.ReceiveMarker(f.now, f.first.source, &wire.Marker{ID: 7, Asked: []fabric.RouterID{1, 2, 3, 4}})
	if f.runUntil(silentAfter - stepDuration); len(f.first.answers) > 0 {
		t.Fatal("the marker is answered before the switch is silent")
	}
	expected := []wire.MarkerAck{{ID: 7, IsPartial: true, Wait: skipTimeout - silentAfter}}
	if f.runUntil(time.Second); !slices.Equal(f.first.answers, expected) || f.first.revocationCount != 0 {
		t.Fatalf("the answers are %+v with %d revocations, expected %+v with none", f.first.answers, f.first.revocationCount, expected)
	}
	if f.SetAbsence(f.now, f.edge.source, Absence{HasReplied: true, Wait: skipTimeout}); f.first.revocationCount != 1 {
		t.Errorf("%d revocations follow the switch's reply, expected 1", f.first.revocationCount)
	}
}

func TestAnswerUsesOnlyAFlushWithinTheMarkersAge(t *testing.T) {
	for age, isPartial := range map[time.Duration]bool{2 * time.Second: false, 500 * time.Millisecond: true} {
		f := newFixture()
		f.connect(f.first, f.second, f.edge)
		f.runUntil(time.Second)
		f.disconnect(f.edge)
		f.runUntil(2 * time.Second)
		f.ReceiveMarker(f.now, f.first.source, &wire.Marker{ID: 7, Asked: []fabric.RouterID{1, 2, 3, 4}, Age: age})
		if f.runUntil(2*time.Second + stepDuration); len(f.first.answers) != 1 || f.first.answers[0].IsPartial != isPartial {
			t.Errorf("age %v: the answers are %+v, expected one with IsPartial %t", age, f.first.answers, isPartial)
		}
	}
}

func TestForwardedMarkerIsAbortedInsteadOfRepeated(t *testing.T) {
	f := newFixture()
	f.second.isBlocked = true
	f.connect(f.first, f.second, f.edge)
	f.ReceiveMarker(f.now, f.first.source, &wire.Marker{ID: 7, Asked: []fabric.RouterID{1, 2}})
	f.runUntil(time.Second)
	f.connect(f.third)
	if f.runUntil(time.Second + stepDuration); !slices.Equal(f.first.answers, []wire.MarkerAck{{ID: 7, IsAborted: true}}) {
		t.Errorf("the answers are %+v, expected an aborted one", f.first.answers)
	}
}

func TestAbortedAnswerStartsAnotherAttempt(t *testing.T) {
	f := newFixture()
	f.first.isBlocked = true
	f.connect(f.first, f.second, f.third, f.edge)
	f.runUntil(time.Second)
	for _, marker := range f.first.unanswered {
		f.ReceiveAcknowledgement(f.now, f.first.source, &wire.MarkerAck{ID: marker.ID, IsAborted: len(marker.Asked) > 0}, 1)
	}
	f.runUntil(2 * time.Second)
	f.first.isBlocked = false
	f.expectCompletion(t, 2*time.Second+stepDuration)
}

func TestSourceThatReturnsBrieflyLeavesTheTableProvisional(t *testing.T) {
	f := newFixture()
	f.connect(f.first, f.second, f.edge)
	f.expectCompletion(t, skipTimeout)
	f.third.isBlocked = true
	f.connect(f.third)
	if f.runUntil(4 * time.Second); f.IsProvisionallyComplete(startedAt) {
		t.Fatal("the table is provisionally complete without a connected reflector")
	}
	f.disconnect(f.third)
	if f.runUntil(4*time.Second + silentAfter); !f.IsProvisionallyComplete(startedAt) || f.IsComplete(startedAt) {
		t.Fatal("the table is not provisional once the reflector is silent")
	}
	if f.runUntil(4*time.Second + skipTimeout); !f.IsComplete(startedAt) {
		t.Error("the table is not complete after the skip")
	}
}

func TestRepeatedMarkerFlushesSwitchesAgainWhileAReflectorIsSkipped(t *testing.T) {
	f := newFixture()
	f.connect(f.first, f.second, f.edge)
	f.runUntil(2 * skipTimeout)
	f.edge.isBlocked = true
	f.ReceiveMarker(f.now, f.first.source, &wire.Marker{ID: 7, Asked: []fabric.RouterID{1, 2, 3}, Age: 2 * skipTimeout})
	if f.runUntil(2*skipTimeout + 4*stepDuration); len(f.first.answers) != 0 {
		t.Fatalf("the answers are %+v before the switch has answered again, expected none", f.first.answers)
	}
	f.edge.isBlocked = false
	if f.runUntil(2*skipTimeout + 6*stepDuration); len(f.first.answers) != 1 {
		t.Errorf("the answers are %+v, expected one", f.first.answers)
	}
}
