package irb

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/vrf"
)

var unknownSender = fabric.Key{VNI: getSubnetVNI(red, 0), MAC: senderMAC + 100}

// newCutOffFixture has a host of each subnet of red in remoteRack, and has got a packet of unknownSender.
func newCutOffFixture(t *testing.T) *fixture {
	f := newFixture(t, 1)
	f.writeHost(getSubnetVNI(red, 0), hostMAC, remoteRack)
	f.writeHost(getSubnetVNI(red, 1), hostMAC, remoteRack, "10.0.1.5")
	f.IsOnline = false
	f.sendFromUnknownSender()
	return f
}

func (f *fixture) sendFromUnknownSender() {
	frame := encodeUDP("10.0.0.6", "10.0.1.5", 0)
	packet.SetMACs(frame, vrf.GatewayMAC, unknownSender.MAC)
	f.sendFrame(red, frame)
}

func (f *fixture) receiveQuery(query vrf.SenderQuery) {
	f.ReceiveSenderQuery(f.now, f.Paths.FindRemote(remoteSwitch.RouterID), &packet.Packet{Body: query.Encode()})
}

// countQueries returns how often the switch has sent expected to remoteSwitch.
func (f *fixture) countQueries(expected vrf.SenderQuery) (count int) {
	for _, sent := range f.output.datagrams {
		var decoded packet.Packet
		if packet.Decode(sent.payload, &decoded) == nil && decoded.Kind == packet.KindSenderQuery && sent.to == remoteSwitch.Address && string(decoded.Body) == string(expected.Encode()) {
			count++
		}
	}
	return count
}

func TestUnknownSenderIsRoutedAfterConfirmationInItsNetwork(t *testing.T) {
	f := newCutOffFixture(t)
	if count := f.countQueries(vrf.SenderQuery{VM: unknownSender, Network: red}); count != 1 {
		t.Fatalf("sent %d queries, expected 1", count)
	}
	f.receiveQuery(vrf.SenderQuery{VM: unknownSender, Network: blue, IsAnswer: true})
	if f.receiveQuery(vrf.SenderQuery{VM: fabric.Key{VNI: unknownSender.VNI, MAC: hostMAC}, Network: red, IsAnswer: true}); f.Counters.Routed != 0 || f.CountHeld() != 1 {
		t.Fatalf("Routed is %d and CountHeld %d after answers for another network and MAC, expected 0 and 1", f.Counters.Routed, f.CountHeld())
	}
	f.receiveQuery(vrf.SenderQuery{VM: unknownSender, Network: red, IsAnswer: true})
	f.runFor(10 * time.Second)
	if f.sendFromUnknownSender(); f.Counters.Routed != 2 || f.CountHeld() != 0 {
		t.Fatalf("Routed is %d and CountHeld %d, expected 2 and 0", f.Counters.Routed, f.CountHeld())
	}
	// A confirmation ends with the isolation.
	f.IsOnline = true
	f.runFor(time.Second)
	f.IsOnline = false
	if f.sendFromUnknownSender(); f.CountHeld() != 1 {
		t.Errorf("CountHeld is %d in the next isolation, expected 1", f.CountHeld())
	}
}

func TestUnconfirmedSenderCausesBoundedQueries(t *testing.T) {
	const packetCount = 200
	f := newCutOffFixture(t)
	for range packetCount - 1 {
		f.runFor(checkRetryInterval / packetCount)
		f.sendFromUnknownSender()
	}
	if count := f.countQueries(vrf.SenderQuery{VM: unknownSender, Network: red}); count != queryRoundCount || f.Drops[node.DropNoRoute] != packetCount || f.Counters.Routed != 0 {
		t.Errorf("sent %d queries, with Routed %d and the drops %v, expected %d, 0 and %d without a route", count, f.Counters.Routed, f.Drops, queryRoundCount, packetCount)
	}
}

func TestHeldPacketIsRoutedWhenAReflectorReturns(t *testing.T) {
	f := newCutOffFixture(t)
	f.IsOnline = true
	if f.runFor(queryInterval); f.Counters.Routed != 1 || f.CountHeld() != 0 {
		t.Errorf("Routed is %d and CountHeld %d, expected 1 and 0", f.Counters.Routed, f.CountHeld())
	}
}

func TestSwitchConfirmsOnlySendersThatItWouldRoute(t *testing.T) {
	for _, test := range []struct {
		isOnline      bool
		mac           fabric.MAC
		network       vrf.NetworkID
		expectedCount int
	}{
		{true, unknownSender.MAC, red, 1}, {false, senderMAC, red, 1}, {false, unknownSender.MAC, red, 0}, {true, senderMAC, blue, 0},
	} {
		f, query := newFixture(t, 1), vrf.SenderQuery{VM: fabric.Key{VNI: unknownSender.VNI, MAC: test.mac}, Network: test.network}
		f.IsOnline = test.isOnline
		f.receiveQuery(query)
		if query.IsAnswer = true; f.countQueries(query) != test.expectedCount {
			t.Errorf("%+v: sent %d answers", test, f.countQueries(query))
		}
	}
}
