package edge

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
)

// newMarkerFixture returns a starting switch that has been asked for routes. routeCount is the number of addresses whose routes have preceded its MarkerAck, or -1.
func newMarkerFixture(isRackAnnouncing bool) (f *fixture, routeCount *int) {
	f, routeCount = newUnconnectedFixture(), new(-1)
	f.reflector, f.isRackAnnouncing = f.Connect(reflectorPeer, wire.RoleReflector), isRackAnnouncing
	f.reflector.OnMessage = func(message wire.Message) {
		if _, isAnswer := message.(*wire.MarkerAck); isAnswer {
			isRouted := map[fabric.Key]bool{}
			for _, route := range f.reflector.Addresses {
				isRouted[route.Key] = true
			}
			*routeCount = len(isRouted)
		}
	}
	f.send(&wire.Status{Component: []fabric.RouterID{reflectorPeer.RouterID}}, &wire.Marker{ID: 1, NeedsRoutes: true})
	return f, routeCount
}

func TestOnlyTheEndMarkerPostponesTheAnswerToAMarker(t *testing.T) {
	for _, isManaged := range []bool{false, true} {
		for _, isRackAnnouncing := range []bool{false, true} {
			f, routeCount := newMarkerFixture(isRackAnnouncing)
			for number := range 600 {
				f.announceLocationEpoch(localMAC+fabric.MAC(0x100+number), isManaged, 0)
				if number%3 == 0 {
					f.RunFor(10 * time.Millisecond)
				}
			}
			if sentCount := len(f.reflector.Addresses); (*routeCount < 0) != isRackAnnouncing || sentCount < 300 {
				t.Errorf("isManaged=%t, isRackAnnouncing=%t: routeCount is %d, after %d routes", isManaged, isRackAnnouncing, *routeCount, sentCount)
			}
			f.isRackAnnouncing = false
			if f.RunFor(settleTime); *routeCount < 0 {
				t.Errorf("isManaged=%t, isRackAnnouncing=%t: the marker has no answer after the end marker", isManaged, isRackAnnouncing)
			}
		}
	}
}

func TestAnswerToMarkerOutlastsPauseOfAnnouncements(t *testing.T) {
	const vmCount = 200
	for _, pause := range []time.Duration{settleTime, time.Second} {
		f, routeCount := newMarkerFixture(true)
		for number := range vmCount {
			if number == vmCount/2 {
				f.RunFor(pause)
			}
			f.announceLocationEpoch(localMAC+fabric.MAC(0x100+number), true, time.Hour)
		}
		f.isRackAnnouncing = false
		if f.RunFor(2 * time.Second); *routeCount != vmCount {
			t.Errorf("after a pause of %v, %d routes precede the MarkerAck, expected %d", pause, *routeCount, vmCount)
		}
	}
}

func TestAnswerToMarkerAwaitsRackWithoutLinkForOneSecond(t *testing.T) {
	f, routeCount := newMarkerFixture(true)
	if f.RunFor(time.Second); *routeCount >= 0 {
		t.Fatal("the MarkerAck precedes the end marker")
	}
	f.edge.links.SetCarrier(f.Now, localRack, false)
	if f.RunFor(time.Second - settleTime); *routeCount >= 0 {
		t.Fatal("the MarkerAck precedes the skip of the rack")
	}
	if f.RunFor(2 * settleTime); *routeCount < 0 {
		t.Error("the marker has no answer after the skip of the rack")
	}
}

func TestAnswerToMarkerSkipsOnlyAWorkingLinkWithoutReplies(t *testing.T) {
	for _, dropsPathRequests := range []bool{false, true} {
		f, routeCount := newMarkerFixture(true)
		f.RunFor(time.Second)
		f.dropsPathRequests = dropsPathRequests
		if f.RunFor(f.edge.device.Config.RecoveryTimeout - settleTime); *routeCount >= 0 {
			t.Errorf("dropsPathRequests=%t: the MarkerAck precedes the recovery_timeout", dropsPathRequests)
		}
		if f.RunFor(2 * settleTime); (*routeCount >= 0) != dropsPathRequests {
			t.Errorf("dropsPathRequests=%t: routeCount is %d after the recovery_timeout", dropsPathRequests, *routeCount)
		}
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
