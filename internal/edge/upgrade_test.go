package edge

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/packet"
	"bilvane.example/evpn/internal/peering/peeringtest"
	"bilvane.example/evpn/internal/wire"
)

func TestRevisionIsRefusedWhileEveryReflectorIsOutdated(t *testing.T) {
	f := newUnconnectedFixture()
	f.OutdatedPeer = reflectorPeer.Address
	f.connectReflector()
	expectRevisionRefusal(t, f)
}

func TestRevisionIsRefusedWhileReflectorForbidsIt(t *testing.T) {
	f := newUnconnectedFixture()
	f.connectReflector()
	f.reflector.SendSignal(wire.RevisionsForbidden)
	expectRevisionRefusal(t, f)
}

func expectRevisionRefusal(t *testing.T, f *fixture) {
	t.Helper()
	f.RunFor(time.Second)
	f.edge.HandleDatagram(f.Now, node.DataChannel, rackHost.Address, packet.Append(nil, &packet.Packet{
		Kind: packet.KindAnnouncements, Rack: localRack, Announcements: []packet.Announcement{{Key: localAddress.Key, Sequence: 2, Revision: f.GetFabricTime()}},
	}))
	f.RunFor(settleTime)
	isRefused := slices.ContainsFunc(f.output, func(datagram peeringtest.Datagram) bool {
		var sent packet.Packet
		return packet.Decode(datagram.Payload, &sent) == nil && len(sent.Verdicts) == 1 && sent.Verdicts[0].Refusal == packet.RefusedRevision
	})
	if !isRefused || f.reflector.IsClosed {
		t.Errorf("refused is %t and closed is %t, expected a refusal and an open session", isRefused, f.reflector.IsClosed)
	}
}
