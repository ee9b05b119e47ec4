package reflector

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
)

func (f *fixture) reconfigureSwitches(switches ...config.Client) error {
	settings := f.reflector.config
	settings.Switches = switches
	defer f.send(f.first)
	return f.reflector.Reconfigure(f.Now, settings)
}

func TestAddedRackIsConfirmedOncePermitted(t *testing.T) {
	f := newFixture(t)
	f.send(f.second, newUpdate(newAddress(7, 1, 2, 1)))
	var confirmed []fabric.VNI
	f.first.OnMessage = func(message wire.Message) {
		if segments, isSegments := message.(*wire.RackSegments); isSegments && segments.IsFinal {
			confirmed = slices.Clone(segments.VNIs)
		}
	}
	f.send(f.first, &wire.Hello{Racks: []fabric.RackID{1, 2}}, newUpdate(newAddress(8, 2, 2, 1)))
	if refusedCount := f.getCounters().RefusedRoutes; f.first.IsClosed || confirmed != nil || refusedCount != 1 {
		t.Fatalf("before the rack is permitted: closed %v, confirmed %v, %d routes refused", f.first.IsClosed, confirmed, refusedCount)
	}
	if err := f.reconfigureSwitches(config.Client{Peer: firstSwitch, Racks: []fabric.RackID{1, 2}}); err != nil {
		t.Fatal(err)
	}
	if f.first.IsClosed || !f.second.IsClosed || !slices.Equal(confirmed, []fabric.VNI{7}) {
		t.Errorf("kept switch closed: %v; removed switch closed: %v; confirmed %v, expected [7]", f.first.IsClosed, f.second.IsClosed, confirmed)
	}
	if err := f.reconfigureSwitches(config.Client{Peer: firstSwitch, Racks: []fabric.RackID{1}}); err == nil || len(f.reflector.config.Switches[0].Racks) != 2 {
		t.Errorf("a rack in use was revoked (error: %v)", err)
	}
}

func TestSwitchRemovesOnlyItsOwnKnownLinks(t *testing.T) {
	f := newFixture(t)
	link := fabric.Attachment{Rack: 1, Switch: firstSwitch.RouterID, Sequence: 1, Endpoint: firstSwitch.Address, State: fabric.LinkUp}
	f.send(f.first, &wire.Attachments{Records: []fabric.Attachment{link}}, &wire.Hello{})
	removal := fabric.Attachment{Rack: 1, Switch: firstSwitch.RouterID, Sequence: 2, Endpoint: firstSwitch.Address, IsRemoved: true}
	unknown := removal
	unknown.Rack = 9
	f.send(f.second, &wire.Attachments{Records: []fabric.Attachment{removal}})
	f.send(f.first, &wire.Attachments{Records: []fabric.Attachment{unknown, removal}})
	if refusedCount, racks := f.getCounters().RefusedRoutes, f.reflector.GetEthernetSegments(); refusedCount != 2 || len(racks) > 0 {
		t.Errorf("%d records were refused, expected 2, and the racks are %+v", refusedCount, racks)
	}
}

func TestWithheldAdjacencyOfRemovedReflectorIsNotSent(t *testing.T) {
	f := newRelayFixture()
	f.target.OnMessage = func(message wire.Message) {
		if adjacency, isAdjacency := message.(*wire.Adjacency); isAdjacency && adjacency.Reflector == meshPeer.RouterID {
			t.Errorf("the target got %+v, which it hears from its origin", adjacency)
		}
	}
	const sequence = 1 << 62
	f.send(f.target, &wire.Adjacency{Reflector: stranger.RouterID, Sequence: sequence, Reflectors: slices.Sorted(slices.Values([]fabric.RouterID{self.RouterID, meshPeer.RouterID}))})
	f.send(f.origin, &wire.Adjacency{Reflector: meshPeer.RouterID, Sequence: sequence, Reflectors: []fabric.RouterID{self.RouterID}})
	f.RunFor(time.Second)
	settings := f.reflector.config
	settings.Mesh = []config.Peer{stranger}
	if err := f.reflector.Reconfigure(f.Now, settings); err != nil {
		t.Fatal(err)
	}
	f.send(f.target, &wire.Adjacency{Reflector: stranger.RouterID, Sequence: sequence + 1, Reflectors: []fabric.RouterID{self.RouterID}})
	if f.RunFor(time.Second); f.target.IsClosed {
		t.Error("the session with the remaining reflector was closed")
	}
}
