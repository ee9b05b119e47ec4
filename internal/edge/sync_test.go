package edge

import (
	"testing"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/peering"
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

func TestReplayIsRequestedOnceAndBeforeTheStatus(t *testing.T) {
	f, replayCount := newFixture(t), 0
	f.edge.HandleDisconnect(f.Now, f.edge.feeds[0].connection.Connection)
	f.reflector.IsClosed = true
	f.RunFor(2 * settleTime)
	f.reflector = f.Connect(reflectorPeer, wire.RoleReflector)
	if state := f.edge.feeds[0].earlyReplay; state != replayRequested {
		t.Fatalf("earlyReplay is %d before the Status, expected %d", state, replayRequested)
	}
	f.reflector.OnMessage = func(message wire.Message) {
		if _, isReplay := message.(*wire.Replay); isReplay {
			replayCount++
		}
	}
	f.send(&wire.Status{IsServing: true}, &wire.Signal{Kind: wire.ReplayComplete})
	if phase := f.edge.feeds[0].phase; phase != phaseComparing || replayCount != 0 {
		t.Errorf("the phase is %d after %d further replays, expected %d after none", phase, replayCount, phaseComparing)
	}
}

func TestSaturatedHostJoinsBeforeItCompares(t *testing.T) {
	f, joined := newFixture(t), localAddress
	f.edge.HandleDisconnect(f.Now, f.edge.feeds[0].connection.Connection)
	f.reflector.IsClosed, f.edge.stall.Host, joined.VNI = true, saturatedHost{}, testVNI+1
	f.RunFor(2 * settleTime)
	f.connectReflector()
	f.send(&wire.Signal{Kind: wire.ReplayComplete}, &wire.Addresses{Records: []fabric.Address{joined}})
	if state := f.edge.addresses.segments.Get(joined.VNI).state; state != node.SegmentComplete || f.edge.isServing {
		t.Fatalf("the join is in state %v and isServing is %t, expected a complete join before the comparison", state, f.edge.isServing)
	}
	if f.RunFor(peering.UnfilteredPeriod * 3 / 4); !f.edge.isServing {
		t.Error("the comparison has not ended within peering.UnfilteredPeriod")
	}
}
