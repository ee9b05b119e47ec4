package steering

import (
	"math/rand/v2"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/tuning"
)

const testFrameSize = 1400

// testPath is a link with a round trip, whose far end answers unless isLost says otherwise.
type testPath struct {
	LinkMonitor
	now       fabric.Instant
	roundTrip time.Duration
	isLost    func() bool
	replies   map[fabric.Instant][]packet.Stamp
	// requestCount includes probeCount.
	requestCount, probeCount int
}

func newTestPath(roundTrip time.Duration) *testPath {
	// The stamps wrap around within the first second.
	start := fabric.Instant((3*stampPeriod - 700) * time.Millisecond)
	return &testPath{now: start, roundTrip: roundTrip, isLost: func() bool { return false }, replies: map[fabric.Instant][]packet.Stamp{}}
}

func (p *testPath) sendRequest(stamp packet.Stamp) {
	if stamp == 0 {
		return
	}
	if p.requestCount++; !p.isLost() {
		p.replies[p.now.Add(p.roundTrip)] = append(p.replies[p.now.Add(p.roundTrip)], stamp)
	}
}

// runTraffic offers a frame per period, which takes the link only while that is healthy, and probes every 50 ms.
// It returns the milliseconds spent in each state.
func (p *testPath) runTraffic(duration, period time.Duration) (times [Healthy + 1]int) {
	for elapsed := time.Duration(0); elapsed < duration; elapsed += time.Millisecond {
		p.now = p.now.Add(time.Millisecond)
		for _, stamp := range p.replies[p.now] {
			p.Acknowledge(p.now, stamp)
		}
		health := p.GetHealth(p.now)
		if times[health]++; health == Healthy && elapsed%period == 0 {
			p.sendRequest(p.TakeStamp(p.now, testFrameSize))
		} else if elapsed%(50*time.Millisecond) == 0 {
			previousCount := p.requestCount
			stamp, _ := p.TakeProbeStamp(p.now)
			p.sendRequest(stamp)
			p.probeCount += p.requestCount - previousCount
		}
	}
	return times
}

func TestOutageIsSilentAfterRoundTripAndMargin(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Millisecond, 20 * time.Millisecond, 150 * time.Millisecond} {
		for _, period := range []time.Duration{time.Millisecond, 7 * time.Millisecond, 30 * time.Millisecond, 100 * time.Millisecond} {
			p := newTestPath(roundTrip)
			p.runTraffic(time.Second, period)
			p.requestCount, p.probeCount = 0, 0
			if times := p.runTraffic(time.Second, period); times[Healthy] != 1000 || p.probeCount > 0 || p.requestCount > 101 {
				t.Errorf("round trip %v, period %v: a working path has the times %v, with %d requests and %d probes", roundTrip, period, times, p.requestCount, p.probeCount)
			}
			p.isLost = func() bool { return true }
			if healthyTime := time.Duration(p.runTraffic(time.Second, period)[Healthy]) * time.Millisecond; healthyTime > roundTrip+margin+2*slotDuration {
				t.Errorf("round trip %v, period %v: healthy for %v of an outage", roundTrip, period, healthyTime)
			}
			p.isLost = func() bool { return false }
			if times := p.runTraffic(time.Second, period); times[Lossy] > 0 || p.GetHealth(p.now) != Healthy {
				t.Errorf("round trip %v, period %v: the times after one outage are %v, expected a healthy path", roundTrip, period, times)
			}
		}
	}
}

func TestSlowerPathReturnsToUse(t *testing.T) {
	p := newTestPath(time.Millisecond)
	p.runTraffic(time.Second, time.Millisecond)
	p.roundTrip = 80 * time.Millisecond
	if times := p.runTraffic(time.Second, time.Millisecond); times[Silent] == 0 || times[Silent] > 80 || times[Lossy] > 0 {
		t.Errorf("the times are %v, expected one silence until the first late reply", times)
	}
}

func TestLossyPathIsAvoidedUntilItsLossEnds(t *testing.T) {
	for seed := range uint64(20) {
		p, random := newTestPath(time.Millisecond), rand.New(rand.NewPCG(seed, 0))
		p.isLost = func() bool { return random.Float64() < 1-0.8*0.8 }
		p.runTraffic(time.Second, 5*time.Millisecond)
		if times := p.runTraffic(10*time.Second, 5*time.Millisecond); times[Healthy] > 0 {
			t.Errorf("seed %d: the times are %v after 1 s of 20%% loss each way, expected no use", seed, times)
		}
		p.isLost = func() bool { return false }
		p.runTraffic(tuning.PathHoldDown+time.Second, time.Hour)
		p.requestCount = 0
		if times := p.runTraffic(time.Second, time.Hour); times[Healthy] != 1000 || p.requestCount > 1 {
			t.Errorf("seed %d: the times are %v with %d requests after the loss, expected an idle healthy path", seed, times, p.requestCount)
		}
	}
}

func TestStampOfEarlierProcessAcknowledgesNothing(t *testing.T) {
	p := newTestPath(time.Millisecond)
	stamp := p.TakeStamp(p.now, testFrameSize)
	p.now = p.now.Add(2 * margin)
	for _, other := range []packet.Stamp{0, stamp - 1, stamp + 1, stamp - 30000} {
		if p.Acknowledge(p.now, other); p.GetHealth(p.now) != Silent {
			t.Errorf("stamp %d has answered request %d", other, stamp)
		}
	}
	if p.Acknowledge(p.now, stamp); p.GetHealth(p.now) != Healthy {
		t.Error("the request's own stamp has not answered it")
	}
}

func TestReorderedAcknowledgementsAreNoLoss(t *testing.T) {
	p := newTestPath(time.Millisecond)
	for range 100 {
		first := p.TakeStamp(p.now, testFrameSize)
		p.now = p.now.Add(slotDuration)
		p.Acknowledge(p.now, p.TakeStamp(p.now, testFrameSize))
		p.Acknowledge(p.now, first)
		p.now = p.now.Add(slotDuration)
	}
	if p.monitor.losses != 0 {
		t.Errorf("the losses are %b, expected none", p.monitor.losses)
	}
}
