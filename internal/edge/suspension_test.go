package edge

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
)

// overloadedHost has a run queue that defers detections by seconds.
type overloadedHost struct{ saturatedHost }

func (overloadedHost) GetRunQueueDepth(fabric.Instant) int { return 20 }

// maxIsolationDelay is the promised time within which a switch knows that it is cut off.
const maxIsolationDelay = 500 * time.Millisecond

func (f *fixture) announceVM() {
	announcement := packet.Announcement{Key: fabric.Key{VNI: testVNI, MAC: localMAC + 8}, Sequence: 1, IP: 9}
	f.injectDatagram(node.DataChannel, rackHost.Address, packet.Append(nil, &packet.Packet{
		Kind: packet.KindAnnouncements, Rack: localRack, Announcements: []packet.Announcement{announcement},
	}))
}

func TestSaturatedHostOriginatesNothingWhileReflectorsAreSilent(t *testing.T) {
	for _, idleTime := range []time.Duration{400 * time.Millisecond, maxIsolationDelay} {
		t.Run(idleTime.String(), func(t *testing.T) { testOriginationAfterIdleTime(t, idleTime) })
	}
}

func testOriginationAfterIdleTime(t *testing.T, idleTime time.Duration) {
	f := newConvergedFixture(t)
	f.edge.device.Stall.Host = overloadedHost{}
	// The harness exchanges nothing with a closed peer, and does not tell the switch.
	f.reflector.IsClosed = true
	f.RunFor(idleTime)
	if f.announceVM(); !f.edge.device.IsServing || f.edge.device.Counters.Advertised != 0 {
		t.Fatalf("isServing is %t after %d advertisements, expected true after 0", f.edge.device.IsServing, f.edge.device.Counters.Advertised)
	}
	f.reflector.IsClosed = false
	f.RunFor(settleTime)
	if f.announceVM(); f.edge.device.Counters.Advertised != 1 {
		t.Errorf("%d advertisements after the silence, expected 1", f.edge.device.Counters.Advertised)
	}
}

func TestRouteFromBeforeAnInterruptionIsNotSentInTheNextLeaseEpoch(t *testing.T) {
	f := newConvergedFixture(t)
	f.edge.device.Stall.Host = overloadedHost{}
	var epochs []uint32
	f.reflector.OnMessage = func(message wire.Message) {
		if lease, isLease := message.(*wire.Lease); isLease {
			epochs = append(epochs, lease.Epoch)
		}
	}
	// The reflector acknowledges no route, and its own packets still arrive.
	f.reflector.DropsDatagrams = true
	f.announceVM()
	f.RunFor(time.Second)
	f.reflector.DropsDatagrams = false
	if f.RunFor(3 * time.Second); !slices.Equal(epochs, []uint32{0}) || len(f.reflector.Addresses) != 1 {
		t.Fatalf("sent %v in the epochs %v, expected one route in epoch 0", f.reflector.Addresses, epochs)
	}
	if f.announceVM(); !slices.Equal(epochs, []uint32{0, 1}) {
		t.Errorf("the epochs of the routes are %v after a new announcement, expected 0 and 1", epochs)
	}
}
