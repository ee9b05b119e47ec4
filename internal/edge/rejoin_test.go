package edge

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/tuning"
	"bilvane.example/evpn/internal/link/peering/peeringtest"
)

func TestJoinAwaitsOnlyAReflectorThatTheAnswerDoesNotCover(t *testing.T) {
	const vni = testVNI + 1
	for name, test := range map[string]struct{ isComplete, isUnreached, isPartitioned bool }{
		"reached and catching up":     {false, false, false},
		"reached and complete":        {true, false, false},
		"unreached and catching up":   {false, true, false},
		"unreached and complete":      {true, true, false},
		"partitioned and catching up": {false, false, true},
		"partitioned and complete":    {true, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			f, readiness := newFixture(t), wire.Readiness{IsComplete: true}
			second := f.addReflector(t)
			if !test.isPartitioned {
				f.send(newServingStatus(reflectorPeer, standbyPeer))
			}
			second.Send(&wire.Status{IsServing: test.isComplete, Component: []fabric.RouterID{standbyPeer.RouterID}})
			if second.Send(&wire.Readiness{IsComplete: test.isComplete}); test.isUnreached {
				readiness.Unreached = []fabric.RouterID{standbyPeer.RouterID}
			}
			older := remoteAddress
			older.VNI = vni
			f.send(&readiness, &wire.RackSegments{VNIs: []fabric.VNI{vni}}, &wire.Addresses{Records: []fabric.Address{older}})
			f.RunFor(2 * f.edge.device.Config.RecoveryTimeout)
			tenant, shouldWait := f.edge.tenants.Find(vni), test.isUnreached || test.isPartitioned
			if _, isKnown := f.edge.GetAddress(older.Key); (tenant.GetState() == node.SegmentJoining) != shouldWait || isKnown == shouldWait {
				t.Fatalf("the state is %v and the first answer is in effect: %t; expected the join to wait: %t", tenant.GetState(), isKnown, shouldWait)
			}

			newer := older
			newer.Sequence, newer.Rack = 2, otherRack
			second.Send(&wire.Readiness{IsComplete: true})
			f.RunFor(settleTime)
			second.Send(&wire.Addresses{IsBulk: true, Records: []fabric.Address{newer}})
			second.Send(newAnswerEnd(vni))
			f.RunFor(settleTime)
			if info, _ := f.edge.GetAddress(newer.Key); !tenant.IsComplete() || info.Address != newer {
				t.Errorf("after both answers the state is %v with %+v, expected a complete join with %+v", tenant.GetState(), info.Address, newer)
			}
		})
	}
}

func TestReturnedRouteGetsItsAckDuringTheJoin(t *testing.T) {
	f, route := newFixture(t), localAddress
	route.VNI++
	f.reflector.OnMessage = func(message wire.Message) {
		if barrier, isBarrier := message.(*wire.Barrier); isBarrier {
			f.reflector.Send(&wire.Addresses{Records: []fabric.Address{route}})
			f.reflector.Send(&wire.BarrierAck{ID: barrier.ID})
		}
	}
	// The second announcement follows a lost ack.
	for expectedCount := 1; expectedCount <= 2; expectedCount++ {
		f.announceRoute(&route)
		f.RunFor(settleTime)
		acceptedCount := 0
		for _, datagram := range f.output {
			var sent packet.Packet
			if packet.Decode(datagram.Payload, &sent) == nil && len(sent.Acks) == 1 && sent.Acks[0].IsAccepted {
				acceptedCount++
			}
		}
		if state := f.edge.tenants.Find(route.VNI).GetState(); acceptedCount != expectedCount || state != node.SegmentJoining {
			t.Fatalf("the rack has %d verdicts and the state is %v, expected %d during the join", acceptedCount, state, expectedCount)
		}
	}
}

func TestFrameWaitsForTheJoin(t *testing.T) {
	f, destination := newConvergedFixture(t), remoteAddress
	destination.VNI++
	frame := packet.Packet{Kind: packet.KindLinkFrame, Rack: localRack, VNI: destination.VNI, Frame: newFrame(localMAC, remoteMAC)}
	f.reflector.OnMessage = nil
	f.injectDatagram(node.DataChannel, rackHost.Address, packet.Append(nil, &frame))
	if status := f.edge.GetStatus(f.Now); status.HeldCount != 1 {
		t.Fatalf("%d frames are held during the join, expected 1", status.HeldCount)
	}
	f.RunFor(f.edge.device.Config.BFDInterval)
	f.send(&wire.Addresses{IsBulk: true, Records: []fabric.Address{destination}}, &wire.SegmentsComplete{Segments: []wire.SegmentDigest{{VNI: destination.VNI}}})
	if status := f.edge.GetStatus(f.Now); status.HeldCount != 0 || status.Counters.Tunneled != 1 {
		t.Errorf("after the join %d frames are held and %d were tunneled, expected 0 and 1", status.HeldCount, status.Counters.Tunneled)
	}
}

func TestFrameWaitsForTheJoinOnlyShortlyAfterTheLossOfTheReflectors(t *testing.T) {
	for outage, expectedCount := range map[time.Duration]int{settleTime: 1, 2 * tuning.PathHoldDown: 0} {
		f := newConvergedFixture(t)
		f.Disconnect(f.reflector)
		f.RunFor(outage)
		frame := packet.Packet{Kind: packet.KindLinkFrame, Rack: localRack, VNI: testVNI + 1, Frame: newFrame(localMAC, remoteMAC)}
		f.injectDatagram(node.DataChannel, rackHost.Address, packet.Append(nil, &frame))
		if count := f.edge.GetStatus(f.Now).HeldCount; count != expectedCount || f.edge.device.IsOnline {
			t.Errorf("after %v, HeldCount is %d and IsOnline %t, expected %d and false", outage, count, f.edge.device.IsOnline, expectedCount)
		}
	}
}

func TestRouteThatTheJoinLacksIsConfirmedAgain(t *testing.T) {
	f, route := newFixture(t), localAddress
	route.VNI++
	f.reflector.OnMessage = func(message wire.Message) {
		if barrier, isBarrier := message.(*wire.Barrier); isBarrier {
			f.reflector.Send(&wire.BarrierAck{ID: barrier.ID})
		}
	}
	f.announceRoute(&route)
	f.RunFor(settleTime)
	probeCount := f.edge.device.Counters.Probes
	if f.send(&wire.SegmentsComplete{Segments: []wire.SegmentDigest{{VNI: route.VNI}}}); f.edge.device.Counters.Probes == probeCount {
		t.Error("no probe followed a join that lacks an acknowledged route")
	}
}

func TestDeletionThatTheJoinLacksGetsNoAck(t *testing.T) {
	f, live := newFixture(t), localAddress
	live.VNI++
	f.reflector.OnMessage = func(message wire.Message) {
		if barrier, isBarrier := message.(*wire.Barrier); isBarrier {
			f.reflector.Send(&wire.BarrierAck{ID: barrier.ID})
		}
	}
	f.injectDatagram(node.DataChannel, rackHost.Address, packet.Append(nil, &packet.Packet{
		Kind: packet.KindAnnouncements, Rack: localRack, Announcements: []packet.Announcement{{Key: live.Key, Sequence: live.Sequence, IsDeleted: true}},
	}))
	f.RunFor(settleTime)
	f.send(&wire.Addresses{IsBulk: true, Records: []fabric.Address{live}}, newAnswerEnd(live.VNI))
	if info, _ := f.edge.GetAddress(live.Key); info.Location() != localRack || len(f.listSentPackets(packet.KindAcks)) > 0 {
		t.Errorf("the address is in rack %d and the verdicts are %+v, expected rack %d and none", info.Location(), f.listSentPackets(packet.KindAcks), localRack)
	}
}

func TestJoinWaitsForASilentReflectorOnlyIfNoRecoveryHasSkippedIt(t *testing.T) {
	const vni = testVNI + 1
	for _, hasRestarted := range []bool{false, true} {
		f := newFixture(t)
		second := f.addReflector(t)
		if hasRestarted {
			f.Disconnect(f.reflector)
			f.RunFor(4 * settleTime)
			f.reflector = f.OpenSession(reflectorPeer, wire.RoleReflector)
			answerSubscriptions(f.reflector)
			f.send(&wire.Introduction{Incarnation: peeringtest.NewIntroduction().Incarnation + 1}, newServingStatus(reflectorPeer))
		}
		f.Disconnect(second)
		f.send(&wire.Readiness{IsComplete: true, Unreached: []fabric.RouterID{standbyPeer.RouterID}}, &wire.RackSegments{VNIs: []fabric.VNI{vni}})
		if f.RunFor(time.Second); f.edge.tenants.Find(vni).IsComplete() != hasRestarted {
			t.Errorf("the answering reflector has restarted: %t, but the join is complete: %t", hasRestarted, !hasRestarted)
		}
		if f.RunFor(f.edge.device.Config.RecoveryTimeout); !f.edge.tenants.Find(vni).IsComplete() {
			t.Error("the join waits for a skipped reflector")
		}
	}
}

func TestProvisionalReadinessAnswersJoinsButCompletesNoStart(t *testing.T) {
	const vni = testVNI + 1
	f := newUnconnectedFixture()
	f.reflector = f.Connect(reflectorPeer, wire.RoleReflector)
	answerSubscriptions(f.reflector)
	provisional := &wire.Readiness{IsComplete: true, IsProvisional: true}
	f.send(newServingStatus(reflectorPeer), provisional)
	if f.RunFor(time.Second); f.edge.GetStatus(f.Now).IsServing {
		t.Fatal("the switch serves after a provisional Readiness")
	}
	f.send(&wire.Readiness{IsComplete: true}, provisional, &wire.RackSegments{VNIs: []fabric.VNI{vni}})
	if f.RunFor(settleTime); !f.edge.GetStatus(f.Now).IsServing || !f.edge.tenants.Find(vni).IsComplete() {
		t.Error("the serving switch has not completed its join")
	}
}

func TestStandbyViewCountsWhileTheActiveFeedHasNone(t *testing.T) {
	f := newConvergedFixture(t)
	second, status := f.addReflector(t), newServingStatus(reflectorPeer, standbyPeer)
	second.Send(status)
	second.Send(&wire.Reachability{Added: []fabric.RouterID{remoteSwitch.RouterID}})
	withoutView := *status
	withoutView.HasView = false
	if f.send(&withoutView); !f.edge.paths.HasView() {
		t.Error("the switch has no view, although its standby feed has one")
	}
}
