package peering

import (
	"math"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/link/bfd"
)

const testInterval = 50 * time.Millisecond

// runMonitor sends one BFD packet and 10 bytes per interval. getReceivedCount returns how many of
// the intervals' bytes have arrived at a step. The offsets wrap around during the run.
func runMonitor(stepCount int, gracePeriod bfd.GracePeriod, getReceivedCount func(step int) int) (laggingSteps, stalledSteps []int) {
	const firstOffset = streamOffset(math.MaxUint32 - 25)
	now := fabric.Instant(time.Second)
	monitor, received := lagMonitor{expiresAt: now.Add(testInterval)}, firstOffset
	for step := range stepCount {
		if next := firstOffset + streamOffset(10*getReceivedCount(step)); next != received {
			received = next
			monitor.recordProgress(received)
		}
		monitor.recordPacket(now, trailer{written: firstOffset + streamOffset(10*step), number: datagramNumber(step)}, received, now.Add(bfd.DetectMultiplier*testInterval))
		if monitor.advance(now, testInterval, gracePeriod); monitor.level != NoLag {
			laggingSteps = append(laggingSteps, step)
		}
		if monitor.isStalled(now, testInterval, gracePeriod) {
			stalledSteps = append(stalledSteps, step)
		}
		now = now.Add(testInterval)
	}
	return laggingSteps, stalledSteps
}

func TestLagMonitor(t *testing.T) {
	t.Parallel()
	stallUntil := func(end int) func(int) int {
		return func(step int) int {
			if step < end {
				return min(step, 1)
			}
			return step
		}
	}
	for name, test := range map[string]struct {
		getReceivedCount           func(step int) int
		slack                      time.Duration
		laggingCount, stalledCount int
	}{
		"current":                 {getReceivedCount: func(step int) int { return step }},
		"short stall":             {getReceivedCount: stallUntil(4)},
		"one retransmission":      {getReceivedCount: stallUntil(6), laggingCount: 41},
		"backoff":                 {getReceivedCount: stallUntil(14), laggingCount: 49, stalledCount: 7},
		"backoff on a slow host":  {getReceivedCount: stallUntil(14), slack: time.Second},
		"late, but with progress": {getReceivedCount: func(step int) int { return step / 2 }, laggingCount: 95, stalledCount: 0},
	} {
		lagging, stalled := runMonitor(100, bfd.GracePeriod{Slack: test.slack}, test.getReceivedCount)
		if len(lagging) != test.laggingCount || len(stalled) != test.stalledCount {
			t.Errorf("%s: lagging at steps %v and stalled at %v, expected %d and %d steps", name, lagging, stalled, test.laggingCount, test.stalledCount)
		}
	}
}

func TestLaggingStreamIsCurrentWithinTwiceItsDelay(t *testing.T) {
	t.Parallel()
	const delayStepCount = 10
	now, delay := fabric.Instant(time.Second), delayStepCount*testInterval
	monitor := lagMonitor{expiresAt: now, detectionTime: bfd.DetectMultiplier * testInterval}
	for step := range 10 * delayStepCount {
		received := streamOffset(max(0, step-delayStepCount))
		monitor.recordProgress(received)
		monitor.recordPacket(now, trailer{written: streamOffset(step), number: datagramNumber(step)}, received, now.Add(monitor.detectionTime))
		if step > 2*delayStepCount && (monitor.isCurrentWithin(now, testInterval, delay) || !monitor.isCurrentWithin(now, testInterval, 2*delay)) {
			t.Fatalf("at step %d the stream is current within %v, or not within twice that", step, delay)
		}
		now = now.Add(testInterval)
	}
	if monitor.recordRoundTrip(time.Second); monitor.isCurrentWithin(now, testInterval, time.Hour) {
		t.Error("a stream is current although its BFD packets are late too")
	}
}

func TestShortestRoundTripDecidesLag(t *testing.T) {
	t.Parallel()
	monitor := lagMonitor{expiresAt: fabric.Instant(time.Hour)}
	for _, sample := range []struct {
		roundTrip time.Duration
		expected  Lag
	}{{300 * time.Millisecond, CurrentLag}, {80 * time.Millisecond, RecentLag}, {time.Second, RecentLag}} {
		monitor.recordRoundTrip(sample.roundTrip)
		if monitor.advance(1, testInterval, bfd.GracePeriod{}); monitor.level != sample.expected {
			t.Errorf("level is %d after a round trip of %v, expected %d", monitor.level, sample.roundTrip, sample.expected)
		}
	}
}

func TestStalledBulkIsClosedEarlyOnlyOnLossyPath(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isLost       func(step int) bool
		expectedStep int
	}{
		"busy peer":     {func(int) bool { return false }, 40},
		"one long gap":  {func(step int) bool { return step >= 2 && step < 10 }, 40},
		"one loss in 5": {func(step int) bool { return step%5 == 4 }, 10},
		"one loss in 2": {func(step int) bool { return step%2 == 1 }, 5},
	} {
		var monitor lagMonitor
		step := 0
		for now := fabric.Instant(time.Second); ; now, step = now.Add(testInterval), step+1 {
			if !test.isLost(step) {
				// The numbers wrap around during the run.
				monitor.recordPacket(now, trailer{written: 2 * minBulkSize, number: datagramNumber(250 + step)}, 0, now.Add(time.Second))
			}
			if monitor.isStalled(now, testInterval, bfd.GracePeriod{}) {
				break
			}
		}
		if step != test.expectedStep {
			t.Errorf("%s: stalled at step %d, expected %d", name, step, test.expectedStep)
		}
	}
}

func TestStallTimeoutIsLongerOnSlowPathWithLightLoss(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		roundTrip    time.Duration
		lossPeriod   int
		expectedStep int
	}{
		"fast path":  {100 * time.Millisecond, 20, stallIntervals},
		"slow path":  {200 * time.Millisecond, 20, slowStallIntervals},
		"heavy loss": {200 * time.Millisecond, 4, stallIntervals},
	} {
		const stallStep = 40
		var monitor lagMonitor
		step := 0
		for now := fabric.Instant(time.Second); ; now, step = now.Add(testInterval), step+1 {
			if written := streamOffset(max(0, step+1-stallStep)); step%test.lossPeriod != 1 {
				monitor.recordPacket(now, trailer{written: written, number: datagramNumber(step)}, 0, now.Add(time.Second))
			}
			if now.Sub(monitor.path.polledAt) == test.roundTrip {
				monitor.path.finishExchange(now, testInterval)
			}
			if monitor.shouldTimePath(now, testInterval, bfd.GracePeriod{}) {
				monitor.path.startExchange(now, testInterval)
			}
			if monitor.isStalled(now, testInterval, bfd.GracePeriod{}) {
				break
			}
		}
		if step-stallStep != test.expectedStep {
			t.Errorf("%s: stalled after %d steps, expected %d", name, step-stallStep, test.expectedStep)
		}
	}
}

func TestStreamBehindFallenDelayStallsDespiteProgress(t *testing.T) {
	t.Parallel()
	for overtakenCount, expected := range map[datagramNumber]bool{minOvertakenCount - 1: false, minOvertakenCount: true} {
		var monitor lagMonitor
		now := fabric.Instant(time.Second)
		monitor.recordPacket(now, trailer{written: 100, number: 3}, 10, now.Add(time.Second))
		if monitor.recordPacket(now, trailer{written: 20, number: 3 - overtakenCount}, 10, now.Add(time.Second)) {
			t.Errorf("a datagram that %d others have overtaken counts as the latest", overtakenCount)
		}
		monitor.recordProgress(20)
		if isStalled := monitor.isStalled(now.Add(testInterval), testInterval, bfd.GracePeriod{}); isStalled != expected {
			t.Errorf("isStalled is %t with an overtakenCount of %d, expected %t", isStalled, overtakenCount, expected)
		}
	}
}

func FuzzDecodeTrailer(f *testing.F) {
	f.Add(make([]byte, bfd.PacketSize+trailerSize))
	f.Add(make([]byte, bfd.PacketSize))
	f.Fuzz(func(t *testing.T, datagram []byte) {
		if decoded, isPresent := decodeTrailer(datagram); isPresent {
			if encoded := appendTrailer(nil, decoded); string(encoded) != string(datagram[bfd.PacketSize:]) {
				t.Errorf("trailer %v of %x encodes as %x", decoded, datagram, encoded)
			}
		}
	})
}

// A paused process reads its full socket, and then datagrams whose numbers have wrapped.
func TestDatagramWithALaterStampIsNotOvertaken(t *testing.T) {
	var monitor lagMonitor
	now := fabric.Instant(time.Minute)
	isLatest := func(number datagramNumber, stamp Stamp) bool {
		return monitor.recordPacket(now, trailer{number: number, lease: LeaseFields{Stamp: stamp}}, 0, now.Add(time.Second))
	}
	if !isLatest(10, 1000) || !isLatest(160, 8500) {
		t.Error("the datagram after a gap of 150 counts as overtaken")
	}
	if isLatest(159, 8450) {
		t.Error("an earlier datagram counts as the latest")
	}
}

func TestStallTimeoutExceedsRoundTrip(t *testing.T) {
	t.Parallel()
	const ms, connectedAt, stalledAt = time.Millisecond, fabric.Instant(time.Second), fabric.Instant(time.Minute)
	for name, test := range map[string]struct {
		openDuration, clockRoundTrip, expected time.Duration
		// A Final follows 10 ms after the last of pollCount Polls.
		pollCount int
	}{
		"fast path":               {openDuration: ms, expected: 250 * ms},
		"200 ms":                  {openDuration: 200 * ms, expected: 250 * ms},
		"320 ms":                  {openDuration: 320 * ms, expected: 370 * ms},
		"440 ms":                  {openDuration: 440 * ms, clockRoundTrip: 880 * ms, expected: 490 * ms},
		"late OPEN":               {openDuration: 1500 * ms, expected: 250 * ms},
		"late OPEN, clock sample": {openDuration: 400 * ms, clockRoundTrip: ms, expected: 250 * ms},
		"late OPEN, Final":        {openDuration: 400 * ms, pollCount: 1, expected: 250 * ms},
		"ambiguous Final":         {openDuration: 360 * ms, pollCount: 2, expected: 410 * ms},
	} {
		p, now := Peering{connectedAt: connectedAt}, connectedAt.Add(test.openDuration)
		p.Start(now, p.Endpoint, testInterval, 0)
		if test.clockRoundTrip != 0 {
			p.lag.recordRoundTrip(test.clockRoundTrip)
		}
		for range test.pollCount {
			now = now.Add(pollTimeoutIntervals * testInterval)
			p.lag.path.startExchange(now, testInterval)
		}
		p.lag.path.finishExchange(now.Add(10*ms), testInterval)
		p.lag.recordPacket(stalledAt, trailer{written: 1}, 0, stalledAt.Add(time.Second))
		for _, elapsed := range []time.Duration{test.expected - ms, test.expected} {
			if isStalled := p.lag.isStalled(stalledAt.Add(elapsed), testInterval, bfd.GracePeriod{}); isStalled != (elapsed == test.expected) {
				t.Errorf("%s: isStalled is %t after %v, expected a timeout of %v", name, isStalled, elapsed, test.expected)
			}
		}
	}
}

func TestStalledStreamGetsTheDetectionTimeThatThePeerAsksFor(t *testing.T) {
	const stalledAt = fabric.Instant(time.Minute)
	for desired, timeout := range map[time.Duration]time.Duration{testInterval: 250 * time.Millisecond, 400 * time.Millisecond: 1200 * time.Millisecond} {
		p := Peering{connectedAt: stalledAt}
		p.Start(stalledAt, p.Endpoint, testInterval, 0)
		p.ReceiveBFD(stalledAt, &bfd.Packet{State: bfd.Down, DetectMultiplier: bfd.DetectMultiplier, MyDiscriminator: 1, DesiredMinTX: desired}, nil)
		p.lag.recordPacket(stalledAt, trailer{written: 1}, 0, stalledAt.Add(time.Second))
		if p.lag.isStalled(stalledAt.Add(timeout-1), testInterval, bfd.GracePeriod{}) || !p.lag.isStalled(stalledAt.Add(timeout), testInterval, bfd.GracePeriod{}) {
			t.Errorf("with a Desired Min TX Interval of %v, the stream does not stall after exactly %v", desired, timeout)
		}
	}
}
