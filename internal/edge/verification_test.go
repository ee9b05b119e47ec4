package edge

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
)

func TestOnlyEarlierLocationEpochsPostponeTheAnswerToAMarker(t *testing.T) {
	for _, isManaged := range []bool{false, true} {
		for _, locationEpochLength := range []time.Duration{0, time.Hour} {
			f, isAnswered := newUnconnectedFixture(), false
			f.reflector = f.Connect(reflectorPeer, wire.RoleReflector)
			f.reflector.OnMessage = func(message wire.Message) {
				_, isAnswer := message.(*wire.MarkerAck)
				isAnswered = isAnswered || isAnswer
			}
			f.send(&wire.Status{Component: []fabric.RouterID{reflectorPeer.RouterID}}, &wire.Marker{ID: 1, NeedsRoutes: true})
			for number := range 600 {
				f.announceLocationEpoch(localMAC+fabric.MAC(0x100+number), isManaged, locationEpochLength)
				if number%3 == 0 {
					f.RunFor(10 * time.Millisecond)
				}
			}
			if routeCount := len(f.reflector.Addresses); isAnswered != (locationEpochLength == 0) || routeCount < 300 {
				t.Errorf("isManaged=%t, stayLength=%v: the marker is answered: %t, after %d routes", isManaged, locationEpochLength, isAnswered, routeCount)
			}
			if f.RunFor(time.Second); !isAnswered {
				t.Errorf("isManaged=%t, stayLength=%v: the marker has no answer 1 s after the last announcement", isManaged, locationEpochLength)
			}
		}
	}
}

// This is an expected failure: the wait for a rack's announcements is a timeout, so a pause of the rack ends it.
func TestKnownAnswerToMarkerDuringPauseOfAnnouncements(t *testing.T) {
	const vmCount = 200
	countRoutesBeforeAnswer := func(pause time.Duration) int {
		f, routeCount := newUnconnectedFixture(), -1
		f.reflector = f.Connect(reflectorPeer, wire.RoleReflector)
		f.reflector.OnMessage = func(message wire.Message) {
			if _, isAnswer := message.(*wire.MarkerAck); isAnswer {
				routeCount = len(f.reflector.Addresses)
			}
		}
		f.send(&wire.Status{Component: []fabric.RouterID{reflectorPeer.RouterID}}, &wire.Marker{ID: 1, NeedsRoutes: true})
		for number := range vmCount {
			if number == vmCount/2 {
				f.RunFor(pause)
			}
			f.announceLocationEpoch(localMAC+fabric.MAC(0x100+number), true, time.Hour)
		}
		f.RunFor(2 * time.Second)
		return routeCount
	}
	if routeCount := countRoutesBeforeAnswer(settleTime); routeCount != vmCount {
		t.Fatalf("after a short pause %d routes precede the MarkerAck, expected %d", routeCount, vmCount)
	}
	if routeCount := countRoutesBeforeAnswer(time.Second); routeCount != vmCount/2 {
		t.Errorf("%d routes precede the MarkerAck, expected %d. If the bug is fixed, require %d here, and remove its entry from docs/known-issues.md", routeCount, vmCount/2, vmCount)
	}
}

// announceLocationEpoch passes the rack's announcement of a VM that arrived locationEpochLength ago to the switch, which does not advance.
func (f *fixture) announceLocationEpoch(mac fabric.MAC, isManaged bool, locationEpochLength time.Duration) {
	if isManaged {
		f.announceRoute(&fabric.Address{Key: fabric.Key{VNI: testVNI, MAC: mac}, Rack: localRack, Sequence: fabric.Sequence(f.GetFabricTime().Add(-locationEpochLength))})
		return
	}
	f.edge.HandleDatagram(f.Now, node.DataChannel, rackHost.Address, packet.Append(nil, &packet.Packet{
		Kind: packet.KindLinkFrame, Rack: localRack, VNI: testVNI, Frame: packet.AppendGratuitousARP(nil, mac, fabric.IPv4(mac)),
		// The location epoch must be longer than the switch's clock error.
		LastSeen: packet.LastSeen{Epoch: f.epoch, SeenAt: fabric.Timestamp(f.Now), LocationEpoch: locationEpochLength + settleTime, Announcement: 1},
	}))
}
