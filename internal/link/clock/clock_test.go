package clock

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
)

const (
	start    = fabric.Instant(time.Hour)
	trueTime = fabric.Timestamp(1_800_000_000 * time.Second)
)

// addSamples adds 20 exchanges with a peer whose clock reads trueTime at start, and calls apply after each.
func addSamples(estimate *Estimate, from fabric.Instant, outbound, inbound time.Duration, apply func(*Estimate)) {
	for index := range 20 {
		sentAt := from.Add(time.Duration(index) * steadyInterval)
		answeredAt := sentAt.Add(outbound)
		estimate.Add(Sample{SentAt: sentAt, ReceivedAt: answeredAt.Add(inbound), PeerTime: trueTime.Add(answeredAt.Sub(start))})
		apply(estimate)
	}
}

// alignAfterDelay handles a sample as a reflector does whose exchanges within its site take localRoundTrip.
func (c *Clock) alignAfterDelay(estimate *Estimate, localRoundTrip time.Duration) {
	c.AddBounds(estimate, 0, false)
	c.Align(estimate, true)
	estimate.AddLocalRoundTrip(estimate.updatedAt, localRoundTrip)
}

func TestAlignDiscountsTheHostsOwnDelay(t *testing.T) {
	const oneWay, ownDelay = 20 * time.Millisecond, 400 * time.Millisecond
	local, estimate := New(start, trueTime), &Estimate{}
	local.Establish()
	// An exchange from before the delay says nothing about these samples.
	estimate.AddLocalRoundTrip(start, time.Millisecond)
	addSamples(estimate, start.Add(time.Second), oneWay+ownDelay, oneWay, func(e *Estimate) { local.alignAfterDelay(e, ownDelay) })
	// The delay ends while a sample is in flight.
	estimate.AddLocalRoundTrip(estimate.sentAt.Add(time.Millisecond), time.Millisecond)
	if local.Align(estimate, true); local.Read(start) != trueTime {
		t.Fatalf("clock moved by %v", time.Duration(local.Read(start)-trueTime))
	}
}

func TestHoldoversRaiseAStartingClockOnlyWithinItsBounds(t *testing.T) {
	held := []fabric.Timestamp{trueTime.Add(time.Hour), trueTime.Add(-time.Hour), trueTime}
	bounded, unbounded := New(start, 0), New(start, 0)
	addSamples(&Estimate{}, start, 40*time.Millisecond, 40*time.Millisecond, func(e *Estimate) { bounded.AddBounds(e, 0, false) })
	if lag := bounded.GetStartLag(); lag != 80*time.Millisecond {
		t.Errorf("start lag = %v, expected 80ms", lag)
	}
	for name, local := range map[string]Clock{"bounded": bounded, "unbounded": unbounded} {
		if local.ApplyHoldovers(start, held); local.Read(start) != trueTime {
			t.Errorf("%s: error = %v, expected 0", name, time.Duration(local.Read(start)-trueTime))
		}
	}
}

func TestHoldoverKeepsTheBestRecentBound(t *testing.T) {
	var holdover Holdover
	holdover.Add(start, trueTime)
	holdover.Add(start, trueTime.Add(-MaxHoldoverDelay))
	if held, expected := holdover.Read(start.Add(20*time.Second)), trueTime.Add(20*time.Second-Tolerance); held != expected {
		t.Errorf("held time = %d, expected %d", held, expected)
	}
	holdover.Add(start, trueTime.Add(-time.Hour))
	if held, expired := holdover.Read(start), holdover.Read(start.Add(maxHoldoverAge+1)); held != trueTime.Add(-time.Hour) || expired != 0 {
		t.Errorf("after a jump back, held time = %d and expired time = %d", held, expired)
	}
}

func TestAlign(t *testing.T) {
	for name, test := range map[string]struct {
		skew          time.Duration
		isEstablished bool
		expectedError time.Duration
	}{
		"behind":               {skew: -time.Hour},
		"behind within a trip": {skew: -5 * time.Millisecond, isEstablished: true},
		"starting and ahead":   {skew: time.Hour},
		"established ahead":    {skew: time.Hour, isEstablished: true, expectedError: time.Hour},
	} {
		local := New(start, trueTime.Add(test.skew))
		local.isEstablished = test.isEstablished
		addSamples(&Estimate{}, start, 10*time.Millisecond, 10*time.Millisecond, func(e *Estimate) { local.alignAfterDelay(e, time.Nanosecond) })
		if actual := time.Duration(local.Read(start) - trueTime); actual != test.expectedError {
			t.Errorf("%s: error = %v, expected %v", name, actual, test.expectedError)
		}
	}
}

func TestAlignIgnoresPathThatBecameAsymmetric(t *testing.T) {
	local, estimate := New(start, trueTime), &Estimate{}
	local.Establish()
	addSamples(estimate, start, time.Millisecond, time.Millisecond, func(e *Estimate) { local.alignAfterDelay(e, time.Nanosecond) })
	for minute := range 5 {
		addSamples(estimate, start.Add(time.Duration(minute+1)*time.Minute), 80*time.Millisecond, time.Millisecond, func(e *Estimate) { local.alignAfterDelay(e, time.Nanosecond) })
	}
	if actual := local.Read(start); actual != trueTime {
		t.Fatalf("clock moved by %v", time.Duration(actual-trueTime))
	}
}

func TestReadLatestBracketsTrueTimeOnAsymmetricPath(t *testing.T) {
	for _, delays := range [][2]time.Duration{{80 * time.Millisecond, 0}, {0, 80 * time.Millisecond}} {
		local := New(start, 0)
		addSamples(&Estimate{}, start, delays[0], delays[1], local.Follow)
		latest, passedAt := local.ReadLatest(start, 0)
		if latest < trueTime.Add(-Tolerance) || latest > trueTime.Add(passedAt.Sub(start)+Tolerance) {
			t.Errorf("delays %v: latest is %v after true time, with a wait of %v", delays, time.Duration(latest-trueTime), passedAt.Sub(start))
		}
	}
}

// Whichever of two clocks is behind, a number taken after the other's wait must be the higher one.
func TestReadLatestOrdersClaimsOfUnalignedClocks(t *testing.T) {
	const roundTrip = 80 * time.Millisecond
	exact := New(start, trueTime)
	exact.SetProvisional(false)
	lagging, estimate := New(start, trueTime.Add(-time.Hour)), &Estimate{}
	addSamples(estimate, start, roundTrip/2, roundTrip/2, func(e *Estimate) { lagging.Align(e, false) })
	lagging.SetLag(lagging.MeasureLag(estimate))
	lagging.SetProvisional(false)
	for name, other := range map[string]Clock{
		"lagging":            lagging,
		"provisional ahead":  New(start, trueTime.Add(maxWallClockError)),
		"provisional behind": New(start, trueTime.Add(-maxWallClockError)),
	} {
		for _, pair := range [][2]Clock{{exact, other}, {other, exact}} {
			earlier, passedAt := pair[0].ReadLatest(start, roundTrip)
			if later, _ := pair[1].ReadLatest(passedAt, roundTrip); later <= earlier {
				t.Errorf("%s: the later claim is %v below the earlier one", name, time.Duration(earlier-later))
			}
		}
	}
}

func TestStartingClockStepsBackOnlyToTheBestLowerBound(t *testing.T) {
	local := New(start, trueTime.Add(time.Hour))
	addSamples(&Estimate{}, start, 0, 0, func(e *Estimate) { local.AddBounds(e, 0, false) })
	addSamples(&Estimate{}, start, 75*time.Millisecond, 75*time.Millisecond, func(e *Estimate) { local.AddBounds(e, 0, false) })
	if actual := local.Read(start); actual != trueTime {
		t.Fatalf("error = %v, expected 0", time.Duration(actual-trueTime))
	}
}

func TestUnsampledClockWaitsOutAStepBack(t *testing.T) {
	local, estimate := New(start, trueTime), &Estimate{}
	local.SetProvisional(false)
	addSamples(estimate, start, time.Millisecond, time.Millisecond, local.Follow)
	expectedLatest, expectedPassedAt := local.ReadLatest(start, 0)
	local.MarkUnsampled(start)
	if latest, passedAt := local.ReadLatest(start, 0); latest != expectedLatest || passedAt != expectedPassedAt.Add(maxWallClockError) {
		t.Errorf("the number has risen by %d and the wait by %v, expected 0 and %v", latest-expectedLatest, passedAt.Sub(expectedPassedAt), maxWallClockError)
	}
	local.Follow(estimate)
	if _, passedAt := local.ReadLatest(start, 0); passedAt != expectedPassedAt {
		t.Errorf("after a sample the wait has risen by %v, expected 0", passedAt.Sub(expectedPassedAt))
	}
}

func TestOldHoldoverLimitsTheWallClock(t *testing.T) {
	const age = 20_000 * time.Second
	var holdover Holdover
	if estimate := holdover.Estimate(start.Add(age), trueTime); estimate != 0 {
		t.Errorf("the estimate without a held time is %d, expected 0", estimate)
	}
	holdover.Add(start, trueTime)
	for wallError, expected := range map[time.Duration]time.Duration{-time.Hour: -time.Second, time.Millisecond: time.Millisecond, time.Hour: time.Second} {
		if actual := time.Duration(holdover.Estimate(start.Add(age), trueTime.Add(age+wallError)) - trueTime.Add(age)); actual != expected {
			t.Errorf("with a wall clock that is off by %v the estimate is off by %v, expected %v", wallError, actual, expected)
		}
	}
}
