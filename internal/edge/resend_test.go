package edge

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
)

func TestRoutesThatAReflectorHasForgottenAreResentAsItAcknowledges(t *testing.T) {
	const batchSize, batchCount = 64, 40
	f, isAnswering, route := newFixture(t), false, localAddress
	f.reflector.OnMessage = func(message wire.Message) {
		if barrier, isBarrier := message.(*wire.Barrier); isBarrier && isAnswering {
			f.reflector.Send(&wire.BarrierAck{ID: barrier.ID})
		}
	}
	for batch := range batchCount {
		for range batchSize {
			route.MAC++
			f.announceRoute(&route)
		}
		isAnswering = batch == batchCount-1
		f.RunFor(settleTime)
	}
	// The first resend is due within 8 s. At one batch per resend, the others would take 19 s more.
	if f.RunFor(9 * time.Second); len(f.edge.feeds.ListAwaited()) > 0 {
		t.Errorf("%d of %d routes are still unacknowledged", len(f.edge.feeds.ListAwaited()), batchSize*batchCount)
	}
}

func TestRackDeletesOnlyItsOwnAddressInADeniedSegment(t *testing.T) {
	laterLocationEpoch := localAddress
	laterLocationEpoch.Sequence++
	for name, test := range map[string]struct {
		deleted     fabric.Address
		isWithdrawn bool
	}{
		"own address":     {localAddress, true},
		"another rack's":  {remoteAddress, false},
		"a higher number": {laterLocationEpoch, false},
	} {
		f := newFixture(t, &wire.Addresses{Records: []fabric.Address{remoteAddress}})
		settings := f.edge.device.Config
		settings.Links = []config.Link{settings.Links[0]}
		settings.Links[0].Segments = config.VNIRanges{{First: testVNI + 1, Last: testVNI + 1}}
		if err := f.edge.Reconfigure(f.Now, settings); err != nil {
			t.Fatal(err)
		}
		f.reflector.Addresses = nil
		deletion := packet.Announcement{Key: test.deleted.Key, Sequence: test.deleted.Sequence, IsDeleted: true}
		f.injectDatagram(node.DataChannel, rackHost.Address, packet.Append(nil, &packet.Packet{Kind: packet.KindAnnouncements, Rack: localRack, Announcements: []packet.Announcement{deletion}}))
		if f.RunFor(settleTime); (len(f.reflector.Addresses) == 1 && f.reflector.Addresses[0].IsWithdrawn()) != test.isWithdrawn {
			t.Errorf("%s: the switch has advertised %+v, expected a withdrawal: %t", name, f.reflector.Addresses, test.isWithdrawn)
		}
	}
}

func TestStandbyReflectorTakesOverTheRoutesOfAStalledOne(t *testing.T) {
	const batchSize, batchCount = 64, 30
	f, route := newFixture(t), localAddress
	second := f.addReflector(t)
	second.Send(newServingStatus(reflectorPeer, standbyPeer))
	f.send(newServingStatus(reflectorPeer, standbyPeer))
	second.OnMessage = func(message wire.Message) {
		if barrier, isBarrier := message.(*wire.Barrier); isBarrier {
			second.Send(&wire.BarrierAck{ID: barrier.ID})
		}
	}
	for range batchCount {
		for range batchSize {
			route.MAC++
			f.announceRoute(&route)
		}
		f.RunFor(30 * time.Millisecond)
	}
	if f.RunFor(2 * time.Second); len(f.edge.feeds.ListAwaited()) > 0 {
		t.Errorf("%d of %d routes are still unacknowledged", len(f.edge.feeds.ListAwaited()), batchSize*batchCount)
	}
}
