package shedding

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/vrf"
)

const forwardingTime, droppingTime = 4 * time.Microsecond, 200 * time.Nanosecond

// source sends one datagram per interval.
type source struct {
	payload                   []byte
	interval                  time.Duration
	sentCount, forwardedCount int
	nextAt                    fabric.Instant
}

func newSource(vni fabric.VNI, frame []byte, interval time.Duration) *source {
	return &source{payload: packet.Append(nil, &packet.Packet{Kind: packet.KindLinkFrame, Rack: 1, VNI: vni, Frame: frame}), interval: interval}
}

func makeUDP(sender fabric.MAC) []byte {
	return packet.AppendUDP(nil, &packet.UDP{SourceMAC: sender, DestinationMAC: 2})
}

type countingMachine struct {
	node.Machine
	count int
}

func (machine *countingMachine) HandleDatagram(fabric.Instant, node.Channel, fabric.Endpoint, []byte) {
	machine.count++
}

// simulateQueue serves one second of sources in the order of arrival, after a pause. It returns the longest delay of the last half.
func simulateQueue(pause time.Duration, sources ...*source) time.Duration {
	return simulateBuffer(pause, time.Second, sources...)
}

// simulateBuffer is simulateQueue with a buffer that sources fill in fillTime.
func simulateBuffer(pause, fillTime time.Duration, sources ...*source) (maxDelay time.Duration) {
	var delay time.Duration
	machine := &countingMachine{}
	layer := Layer{Machine: machine, GetInputDelay: func() time.Duration { return delay }, GetBufferUsage: func() float64 { return float64(delay) / float64(fillTime) }}
	for now := fabric.Instant(pause); ; {
		next := sources[0]
		for _, other := range sources {
			if other.nextAt < next.nextAt {
				next = other
			}
		}
		if next.nextAt >= fabric.Instant(time.Second) {
			return maxDelay
		}
		now, machine.count = max(now, next.nextAt), 0
		if delay = now.Sub(next.nextAt); next.nextAt > fabric.Instant(time.Second/2) {
			maxDelay = max(maxDelay, delay)
		}
		layer.HandleDatagram(now.Add(time.Hour), node.DataChannel, fabric.Endpoint{}, next.payload)
		now = now.Add(droppingTime + time.Duration(machine.count)*forwardingTime)
		next.sentCount, next.forwardedCount, next.nextAt = next.sentCount+1, next.forwardedCount+machine.count, next.nextAt.Add(next.interval)
	}
}

func TestFloodLosesOnlyItsOwnData(t *testing.T) {
	flood, slowerFlood := newSource(1, makeUDP(4), 2*time.Microsecond), newSource(2, makeUDP(4), 5*time.Microsecond)
	sparse := map[string]*source{
		"another tenant": newSource(3, makeUDP(4), 100*time.Microsecond), "another guest": newSource(1, makeUDP(6), 100*time.Microsecond),
		"the flooder's ARP": newSource(1, packet.AppendARPReply(nil, &packet.ARP{SenderMAC: 2}, 4), time.Millisecond),
	}
	if delay := simulateQueue(0, flood, slowerFlood, sparse["another tenant"], sparse["another guest"], sparse["the flooder's ARP"]); delay > 2*maxDelay {
		t.Errorf("the delay is %v, expected at most %v", delay, 2*maxDelay)
	}
	for name, other := range sparse {
		if other.forwardedCount != other.sentCount {
			t.Errorf("%s: %d of %d frames were forwarded", name, other.forwardedCount, other.sentCount)
		}
	}
	if total := flood.forwardedCount + slowerFlood.forwardedCount; total < int(time.Second/forwardingTime)*3/4 || slowerFlood.forwardedCount < total*3/10 {
		t.Errorf("the floods got %d and %d frames", flood.forwardedCount, slowerFlood.forwardedCount)
	}
}

func TestBacklogOfPauseLosesNothing(t *testing.T) {
	steady := newSource(1, makeUDP(4), 50*time.Microsecond)
	if simulateQueue(400*time.Millisecond, steady); steady.forwardedCount != steady.sentCount {
		t.Errorf("%d of %d frames were forwarded", steady.forwardedCount, steady.sentCount)
	}
}

func TestQueueIsShortOnlyWhileItIsShared(t *testing.T) {
	if delay := simulateQueue(0, newSource(1, makeUDP(4), 2*time.Microsecond)); delay < maxSoleDelay || delay > maxSoleDelay+time.Millisecond {
		t.Errorf("the delay of a sole flood is %v, expected %v", delay, maxSoleDelay)
	}
	if delay := simulateQueue(0, newSource(1, makeUDP(4), 2*time.Microsecond), newSource(2, makeUDP(4), 300*time.Millisecond)); delay > 2*maxDelay {
		t.Errorf("the delay beside a sparse flow is %v, expected at most %v", delay, 2*maxDelay)
	}
}

func TestFloodOfFullFramesLeavesRoomInTheBuffer(t *testing.T) {
	const fillTime = 8 * time.Millisecond
	if delay := simulateBuffer(0, fillTime, newSource(1, makeUDP(4), 2*time.Microsecond)); delay >= fillTime {
		t.Errorf("a sole flood has waited %v, which overflows the buffer", delay)
	}
	if delay := simulateBuffer(0, fillTime, newSource(1, makeUDP(4), 2*time.Microsecond), newSource(2, makeUDP(4), 5*time.Millisecond)); delay >= fillTime/4 {
		t.Errorf("the delay beside another tenant is %v, expected less than %v", delay, fillTime/4)
	}
}

func TestRoutedFloodSparesOtherGuestsOfItsNetwork(t *testing.T) {
	makeRouted := func(ip fabric.IPv4) []byte {
		return packet.AppendUDP(nil, &packet.UDP{SourceMAC: vrf.NetworkID(1).GetTag(), DestinationMAC: 2, SourceIP: ip})
	}
	quiet := newSource(1, makeRouted(6), time.Millisecond)
	if simulateQueue(0, newSource(1, makeRouted(5), 2*time.Microsecond), quiet); quiet.forwardedCount != quiet.sentCount {
		t.Errorf("%d of %d frames were forwarded", quiet.forwardedCount, quiet.sentCount)
	}
}

func TestPauseThatNearlyFillsTheBufferLosesNothing(t *testing.T) {
	steady := newSource(1, makeUDP(4), 20*time.Microsecond)
	if simulateBuffer(90*time.Millisecond, 100*time.Millisecond, steady); steady.forwardedCount != steady.sentCount {
		t.Errorf("%d of %d frames were forwarded", steady.forwardedCount, steady.sentCount)
	}
}
