package edge

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/link/peering/peeringtest"
)

// handshakeTime is a node.Sealing whose handshakes with all peers ended at one instant.
type handshakeTime fabric.Instant

func (handshakeTime) ReportPossibleRestart(fabric.Endpoint) {}

func (handshakeTime) StartHandshake(fabric.Endpoint) {}

func (endedAt handshakeTime) GetHandshakeTime(fabric.Endpoint) fabric.Instant {
	return fabric.Instant(endedAt)
}

func (endedAt handshakeTime) GetDepartureTime(_ fabric.Instant, _ fabric.Endpoint, sentAt fabric.Instant) fabric.Instant {
	return max(sentAt, fabric.Instant(endedAt))
}

// unreadHandshakes is a node.Sealing whose handshakes wait in a backlog of the data socket.
type unreadHandshakes struct{ handshakeTime }

func (unreadHandshakes) GetDepartureTime(now fabric.Instant, _ fabric.Endpoint, _ fabric.Instant) fabric.Instant {
	return now.Add(time.Millisecond)
}

func TestUnreadHandshakeNeitherSteersNorFailsItsTunnel(t *testing.T) {
	f, sibling := newConvergedFixture(t), peeringtest.NewIdentity(9)
	f.send(&wire.Attachments{Records: []fabric.Attachment{{Rack: remoteRack, Switch: sibling.RouterID, Sequence: 1, Endpoint: sibling.Address, State: fabric.LinkUp}}},
		&wire.Reachability{Added: []fabric.RouterID{sibling.RouterID}})
	f.edge.device.Sealing = unreadHandshakes{}
	for port := range uint16(32) {
		f.receiveFrame(packet.AppendUDP(nil, &packet.UDP{SourceMAC: localMAC, DestinationMAC: remoteMAC, SourceIP: 1, DestinationIP: 2, SourcePort: port}))
		f.RunFor(20 * time.Millisecond)
	}
	counters := &f.edge.device.Counters
	if counters.TunnelFailures != 0 || counters.Steered != 0 {
		t.Errorf("%d tunnels have failed and %d frames were steered, expected 0", counters.TunnelFailures, counters.Steered)
	}
	f.edge.device.Sealing = handshakeTime(0)
	if f.RunFor(300 * time.Millisecond); counters.TunnelFailures != 1 {
		t.Errorf("%d tunnels have failed after the backlog, expected 1", counters.TunnelFailures)
	}
}

func TestHandshakeAnswersIsolationCheck(t *testing.T) {
	for _, isDuringCheck := range []bool{false, true} {
		f := newFixture(t)
		var links []fabric.Attachment
		for number := range uint8(3) {
			witness := peeringtest.NewIdentity(6 + number)
			links = append(links, fabric.Attachment{Rack: otherRack, Switch: witness.RouterID, Sequence: 1, Endpoint: witness.Address, State: fabric.LinkUp})
		}
		f.edge.device.Sealing = handshakeTime(f.Now)
		f.send(&wire.Attachments{Records: links})
		f.edge.paths.ReceiveControl(f.Now, nil, &packet.Packet{Kind: packet.KindEchoRequest, IsAlert: true})
		if f.RunFor(50 * time.Millisecond); isDuringCheck {
			f.edge.device.Sealing = handshakeTime(f.Now)
		}
		if f.RunFor(time.Second); f.edge.paths.GetReach().IsMinority() == isDuringCheck {
			t.Errorf("handshakes during the isolation check: %t, but the reach is %d", isDuringCheck, f.edge.paths.GetReach())
		}
	}
}

// helloCounts is a node.Sealing that counts the calls of StartHandshake.
type helloCounts struct {
	handshakeTime
	byPeer map[fabric.Endpoint]int
}

func (counts helloCounts) StartHandshake(peer fabric.Endpoint) { counts.byPeer[peer]++ }

func TestNewProcessStartsHandshakesOnlyWithUnreachableSwitches(t *testing.T) {
	f, counts, cutOff := newFixture(t), helloCounts{byPeer: map[fabric.Endpoint]int{}}, peeringtest.NewIdentity(9)
	f.edge.device.Sealing = counts
	f.send(&wire.Attachments{Records: []fabric.Attachment{{Rack: otherRack, Switch: cutOff.RouterID, Sequence: 1, Endpoint: cutOff.Address, State: fabric.LinkUp}}})
	f.RunFor(3 * time.Second)
	count := counts.byPeer[cutOff.Address]
	if f.RunFor(3 * time.Second); count < 2 || counts.byPeer[cutOff.Address] != count || len(counts.byPeer) != 1 {
		t.Errorf("the hellos are %v after 6 s and %d after 3 s, expected several for %v within 3 s and no other", counts.byPeer, count, cutOff.Address)
	}
}
