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
