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
