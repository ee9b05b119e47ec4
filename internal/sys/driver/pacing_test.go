package driver

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
)

func TestPacingFollowsOnlyASustainedRunQueue(t *testing.T) {
	p, now := pacing{isEnabled: true}, fabric.Instant(time.Second)
	addSamples := func(count, depth int) time.Duration {
		for range count {
			now = now.Add(sampleInterval)
			p.addSample(now, depth)
		}
		return p.limitDeadline(now, now.Add(time.Second)).Sub(now)
	}
	if p.isSampleDue(now, now, false) || !p.isSampleDue(now, now.Add(-minSampledLateness), false) {
		t.Error("expected a sample after a late wake-up only")
	}
	for index, step := range []struct {
		count, depth int
		expected     time.Duration
	}{{2, 1000, time.Second}, {10, 12, pacedInterval}, {10, 20, 2 * pacedInterval}, {10, 5, pacedInterval}, {10, 1, time.Second}} {
		if interval := addSamples(step.count, step.depth); interval != step.expected {
			t.Errorf("step %d: the loop parks for %v, expected %v", index, interval, step.expected)
		}
	}
}

func TestLoopReadsInputWhilePacingStartsAndEnds(t *testing.T) {
	received := make(chan struct{}, 1)
	driver := openDriver(t)
	startDriver(t, driver, &scriptedMachine{onDatagram: func(node.Channel, fabric.Endpoint, []byte) { received <- struct{}{} }})
	socket, _ := listenUDP(t)
	for _, isActive := range []bool{true, true, false, true, false} {
		runOnLoop(t, driver, func() { driver.pacing.isOverloaded = isActive })
		_, err := socket.WriteToUDPAddrPort([]byte{1}, driver.local.AddrPort())
		requireNoError(t, err)
		receiveValue(t, received)
	}
}

func TestBatchingNeedsAContendedHost(t *testing.T) {
	var p pacing
	now, delay := fabric.Instant(time.Minute), node.InputDelay{Duration: 5 * time.Millisecond}
	if p.isSampleDue(now, now, false) || !p.isSampleDue(now, now, true) {
		t.Error("expected a sample only for a machine with an input delay")
	}
	for index, step := range []struct {
		elapsed  time.Duration
		depth    int
		expected wakeUpSources
	}{{0, contendedDepth - 1, allSources}, {time.Second, contendedDepth, allButStreams}, {time.Second, 0, allButStreams}, {contentionLifetime, 0, allSources}} {
		now = now.Add(step.elapsed)
		p.addSample(now, step.depth)
		if p.setInputDelay(now, delay); p.getSources() != step.expected {
			t.Errorf("step %d: the sources of wake-ups are %d, expected %d", index, p.getSources(), step.expected)
		}
	}
}

// constantBatcher always has the same input delay.
type constantBatcher node.InputDelay

func (batcher constantBatcher) GetInputDelay(fabric.Instant) node.InputDelay {
	return node.InputDelay(batcher)
}

func TestDatagramsAndTasksWakeALoopThatBatchesItsStreams(t *testing.T) {
	received := make(chan struct{}, 1)
	driver := openDriver(t)
	driver.Batcher, driver.pacing.contendedAt = constantBatcher{Duration: time.Hour}, Now().Add(time.Hour)
	driver.pacing.sampledAt = driver.pacing.contendedAt
	startDriver(t, driver, &scriptedMachine{onDatagram: func(node.Channel, fabric.Endpoint, []byte) { received <- struct{}{} }})
	socket, _ := listenUDP(t)
	for range 20 {
		var sources wakeUpSources
		if runOnLoop(t, driver, func() { sources = driver.pacing.getSources() }); sources != allButStreams {
			t.Fatalf("the sources of wake-ups are %d, expected %d", sources, allButStreams)
		}
		_, err := socket.WriteToUDPAddrPort([]byte{1}, driver.local.AddrPort())
		requireNoError(t, err)
		receiveValue(t, received)
	}
}
