package reflector

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/link/bfd"
	"bilvane.example/evpn/internal/link/peering/peeringtest"
)

func encodeBFD() []byte {
	session := bfd.NewSession(7, config.DefaultBFDInterval)
	return session.AppendPacket(1, nil)
}

func TestUnconfiguredPeerIsRefused(t *testing.T) {
	for name, test := range map[string]struct {
		identity config.Peer
		role     wire.Role
	}{
		"unknown source":                   {stranger, wire.RoleSwitch},
		"unknown router ID":                {config.Peer{RouterID: stranger.RouterID, Address: firstSwitch.Address}, wire.RoleSwitch},
		"router ID of another switch":      {config.Peer{RouterID: firstSwitch.RouterID, Address: secondSwitch.Address}, wire.RoleSwitch},
		"switch in the reflector role":     {firstSwitch, wire.RoleReflector},
		"reflector in the switch role":     {meshPeer, wire.RoleSwitch},
		"reflector from a switch's source": {config.Peer{RouterID: meshPeer.RouterID, Address: firstSwitch.Address}, wire.RoleReflector},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			p := f.Connect(test.identity, test.role)
			if counters := f.getCounters(); !p.IsClosed || counters.RefusedConnections != 1 || f.first.IsClosed || f.second.IsClosed {
				t.Errorf("closed: peer %t, switches %t and %t; counters %+v", p.IsClosed, f.first.IsClosed, f.second.IsClosed, counters)
			}
		})
	}
}

func TestHelloWithAnotherRackClosesSession(t *testing.T) {
	f := newFixture(t)
	if p := f.connectSwitch(firstSwitch, 2); !p.IsClosed || f.second.IsClosed {
		t.Errorf("closed: sender %t, the rack's own switch %t", p.IsClosed, f.second.IsClosed)
	}
}

func TestSwitchCannotWriteAnotherRacksRoutes(t *testing.T) {
	owned, tombstone := newAddress(100, 1, 2, 5), newAddress(100, 1, 2, 6)
	tombstone.WithdrawnAt = 1
	for name, message := range map[string]wire.Message{
		"new address":                  newUpdate(newAddress(100, 2, 2, 5)),
		"new address in an upload":     &wire.Addresses{IsBulk: true, Records: []fabric.Address{newAddress(100, 2, 2, 5)}},
		"move to a third rack":         newUpdate(newAddress(100, 1, 3, 6)),
		"withdrawal":                   newUpdate(tombstone),
		"attachment of another rack":   &wire.Attachments{Records: []fabric.Attachment{{Rack: 2, Switch: firstSwitch.RouterID, Sequence: 1, Endpoint: firstSwitch.Address}}},
		"attachment of another switch": &wire.Attachments{Records: []fabric.Attachment{{Rack: 1, Switch: secondSwitch.RouterID, Sequence: 1, Endpoint: firstSwitch.Address}}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			if name == "new address in an upload" {
				// That needs a complete mesh.
				f.send(f.Connect(meshPeer, wire.RoleReflector))
			}
			f.send(f.second, newUpdate(owned))
			f.send(f.first, message)
			status := f.reflector.GetStatus(f.Now)
			if status.AddressCount != 1 || status.Counters.RefusedRoutes != 1 || len(f.reflector.GetEthernetSegments()) > 0 ||
				!slices.Equal(f.second.Addresses, []fabric.Address{owned}) || len(f.second.Attachments) > 0 {
				t.Errorf("status %+v; the other switch received %v and %v", status, f.second.Addresses, f.second.Attachments)
			}
		})
	}
}

func TestIncompleteMeshAcceptsOnlyUncollectedCopiesOfAnotherRack(t *testing.T) {
	f := newFixture(t)
	f.raiseWatermark(5)
	restored, requested := newAddress(100, 1, 2, 5), recordRequests(f.first)
	f.send(f.first, newCopy(restored, newAddress(100, 2, 2, 4)), newUpdate(newAddress(100, 3, 2, 5)))
	status := f.reflector.GetStatus(f.Now)
	if status.AddressCount != 1 || status.Counters.RefusedRoutes != 1 || !slices.Equal(f.second.Addresses, []fabric.Address{restored}) {
		t.Errorf("the other switch received %v, expected %v and one refused route; status %+v", f.second.Addresses, restored, status)
	}
	if !slices.Equal(*requested, []fabric.VNI{100}) {
		t.Errorf("requested %v, expected the tenant segment of the copy below the watermark", *requested)
	}
}

func TestReplicationWithoutExactlyOneIntroductionClosesSession(t *testing.T) {
	for name, messages := range map[string][]wire.Message{
		"none": {newCopy(newAddress(100, 1, 1, 5))},
		"two":  {peeringtest.NewIntroduction(), peeringtest.NewIntroduction()},
	} {
		f := newFixture(t)
		p := f.OpenSession(firstSwitch, wire.RoleSwitch)
		p.Send(&wire.Hello{Racks: []fabric.RackID{1}})
		f.send(p, messages...)
		if count := f.reflector.GetStatus(f.Now).AddressCount; !p.IsClosed || f.second.IsClosed || count != 0 {
			t.Errorf("%s: closed: sender %t, other switch %t; %d addresses", name, p.IsClosed, f.second.IsClosed, count)
		}
	}
}

func TestBadDatagramIsCounted(t *testing.T) {
	f := newFixture(t)
	f.reflector.HandleDatagram(f.Now, node.LivenessChannel, stranger.Address, encodeBFD())
	f.reflector.HandleDatagram(f.Now, node.DataChannel, firstSwitch.Address, encodeBFD())
	f.reflector.HandleDatagram(f.Now, node.LivenessChannel, firstSwitch.Address, encodeBFD()[:10])
	f.reflector.HandleDatagram(f.Now, node.LivenessChannel, firstSwitch.Address, nil)
	if count := f.getCounters().IgnoredDatagrams; count != 4 || f.first.IsClosed {
		t.Errorf("%d datagrams ignored, expected 4; session closed: %t", count, f.first.IsClosed)
	}
}

func TestBrokenStreamClosesOnlyItsSessionAndKeepsRoutes(t *testing.T) {
	f := newFixture(t)
	f.send(f.first, newUpdate(newAddress(100, 1, 1, 5)))
	f.first.SendBytes(make([]byte, bgp.HeaderLength))
	f.RunFor(time.Second)
	if count := f.reflector.GetStatus(f.Now).AddressCount; !f.first.IsClosed || f.second.IsClosed || count != 1 {
		t.Errorf("closed: sender %t, other switch %t; %d addresses", f.first.IsClosed, f.second.IsClosed, count)
	}
}

func TestFeedFollowsSubscriptions(t *testing.T) {
	f := newFixture(t)
	steps := []struct {
		request  wire.Message
		expected []fabric.VNI
	}{
		{&wire.Subscribe{Subscriptions: []wire.Subscription{{VNI: 100}, {VNI: 200}}}, []fabric.VNI{100, 200}},
		{&wire.Unsubscribe{VNIs: []fabric.VNI{100}}, []fabric.VNI{200}},
		{&wire.Unsubscribe{VNIs: []fabric.VNI{200}}, nil},
	}
	for index, step := range steps {
		f.send(f.second, step.request)
		for _, withdrawnAt := range []uint32{0, f.GetFabricTime().Seconds()} {
			update := newUpdate(newAddress(100, 1, 1, fabric.Sequence(index+1)), newAddress(200, 1, 1, fabric.Sequence(index+1)))
			update.Records[0].WithdrawnAt, update.Records[1].WithdrawnAt, f.second.Addresses = withdrawnAt, withdrawnAt, nil
			f.send(f.first, update)
			var received []fabric.VNI
			for _, record := range f.second.Addresses {
				received = append(received, record.VNI)
			}
			if !slices.Equal(received, step.expected) {
				t.Errorf("step %d, withdrawn at %d: received VNIs %v, expected %v", index, withdrawnAt, received, step.expected)
			}
		}
	}
}

func FuzzReflectorInput(f *testing.F) {
	for index, sender := range []config.Peer{firstSwitch, meshPeer} {
		all := peeringtest.Program{}.AppendDatagram(byte(index), node.LivenessChannel, encodeBFD())
		all = all.AppendDatagram(byte(index), node.LivenessChannel, []byte("EVPN?"))
		attachment := fabric.Attachment{Rack: 1, Switch: sender.RouterID, Sequence: 1, Endpoint: sender.Address, State: fabric.LinkUp}
		for _, message := range peeringtest.ListSampleMessages(newAddress(100, 1, 1, 5), attachment) {
			f.Add([]byte(peeringtest.Program{}.AppendMessages(byte(index), sender.RouterID, message)))
			all = all.AppendMessages(byte(index), sender.RouterID, message)
		}
		f.Add([]byte(all))
	}
	f.Fuzz(func(t *testing.T, program []byte) {
		running := newFixture(t)
		running.send(running.second, newUpdate(newAddress(100, 1, 2, 1)), &wire.Hello{Racks: []fabric.RackID{2}, ImportsAll: true}, newJoin(100))
		mesh := running.Connect(meshPeer, wire.RoleReflector)
		running.RunProgram(program, []fabric.Endpoint{firstSwitch.Address, meshPeer.Address, stranger.Address}, []*peeringtest.Peer{running.first, mesh})
		r, liveCount := running.reflector, 0
		r.VisitSegments(func(vni fabric.VNI, _ node.SegmentState) {
			r.VisitAddresses(vni, func(fabric.MAC, fabric.RackID) { liveCount++ })
		})
		if status := r.GetStatus(running.Now); status.AddressCount != liveCount || len(r.GetPeers(running.Now)) != 3 {
			t.Errorf("the table has %d addresses, and the status is %+v", liveCount, status)
		}
	})
}

func TestMalformedUpdateOfSwitchIsLogged(t *testing.T) {
	f := newFixture(t)
	f.ExpectMalformedMessagesLogged(t, f.first)
}
