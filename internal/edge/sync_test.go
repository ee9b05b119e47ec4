package edge

import (
	"testing"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/wire"
)

func TestJoinThatOvertakesDoesNotEndTheSynchronization(t *testing.T) {
	f, joined := newFixture(t), localAddress
	f.reflector.OnMessage, joined.VNI = nil, testVNI+1
	f.send(&wire.Signal{Kind: wire.ResyncRequired}, &wire.Addresses{Records: []fabric.Address{joined}})
	if f.send(&wire.SegmentsComplete{VNIs: []fabric.VNI{joined.VNI}}); !f.edge.feeds[0].isSyncing() {
		t.Fatal("the answer to the join has ended the synchronization")
	}
	if f.send(&wire.SegmentsComplete{VNIs: []fabric.VNI{testVNI}}); f.edge.feeds[0].isSyncing() {
		t.Error("the synchronization continues after its last answer")
	}
}
