package edge

import (
	"testing"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/packet"
)

// overloadedHost has a run queue that defers detections by seconds.
type overloadedHost struct{ saturatedHost }

func (overloadedHost) GetRunQueueDepth(fabric.Instant) int { return 20 }

func TestSaturatedHostOriginatesNothingWhileReflectorsAreSilent(t *testing.T) {
	f := newConvergedFixture(t)
	f.edge.stall.Host = overloadedHost{}
	announce := func() {
		announcement := packet.Announcement{Key: fabric.Key{VNI: testVNI, MAC: localMAC + 8}, Sequence: 1, IP: 9}
		f.injectDatagram(node.DataChannel, rackHost.Address, packet.Append(nil, &packet.Packet{
			Kind: packet.KindAnnouncements, Rack: localRack, Announcements: []packet.Announcement{announcement},
		}))
	}
	// The harness exchanges nothing with a closed peer, and does not tell the switch.
	f.reflector.IsClosed = true
	f.RunFor(400 * time.Millisecond)
	if announce(); !f.edge.isServing || f.edge.counters.Advertised != 0 {
		t.Fatalf("isServing is %t after %d advertisements, expected true after 0", f.edge.isServing, f.edge.counters.Advertised)
	}
	f.reflector.IsClosed = false
	f.RunFor(settleTime)
	if announce(); f.edge.counters.Advertised != 1 {
		t.Errorf("%d advertisements after the silence, expected 1", f.edge.counters.Advertised)
	}
}
