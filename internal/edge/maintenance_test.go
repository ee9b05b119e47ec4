package edge

import (
	"testing"
	"time"

	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/peering/peeringtest"
	"bilvane.example/evpn/internal/wire"
)

// newFixtureWithSibling returns a switch whose rack has another link that is up.
func newFixtureWithSibling(t *testing.T) *fixture {
	sibling := remoteAttachment
	sibling.Rack = localRack
	return newFixture(t, append(listRemoteRoutes(), &wire.Attachments{Records: []fabric.Attachment{sibling}})...)
}

func (f *fixture) getAdvertisedState() fabric.LinkState {
	return f.reflector.Attachments[len(f.reflector.Attachments)-1].State
}

func TestSwitchWithDampedLinkIsNotSettled(t *testing.T) {
	f := newFixtureWithSibling(t)
	for range 2 {
		f.edge.SetCarrier(f.Now, localRack, false)
		f.RunFor(settleTime)
		f.edge.SetCarrier(f.Now, localRack, true)
		f.RunFor(time.Second)
	}
	for _, expected := range []fabric.LinkState{fabric.LinkDown, fabric.LinkUp} {
		if state, isSettled := f.getAdvertisedState(), f.edge.GetStatus(f.Now).IsSettled; state != expected || isSettled != (expected == fabric.LinkUp) {
			t.Errorf("the link is advertised as %v, expected %v; settled is %t", state, expected, isSettled)
		}
		f.RunFor(flapWindow)
	}
}

func TestRepeatedDrainIsNotDamped(t *testing.T) {
	for name, setDrained := range map[string]func(*fixture, bool) error{
		"switch": func(f *fixture, isDrained bool) error { f.edge.SetDrained(f.Now, isDrained); return nil },
		"link":   func(f *fixture, isDrained bool) error { return f.edge.SetLinkDrained(localRack, isDrained) },
	} {
		f := newFixtureWithSibling(t)
		for step, expected := range []fabric.LinkState{fabric.LinkStandby, fabric.LinkUp, fabric.LinkStandby, fabric.LinkUp} {
			if err := setDrained(f, expected == fabric.LinkStandby); err != nil {
				t.Fatal(err)
			}
			if f.RunFor(settleTime); f.getAdvertisedState() != expected {
				t.Errorf("%s, step %d: the link is advertised as %v, expected %v", name, step, f.getAdvertisedState(), expected)
			}
		}
	}
}

// saturatedHost is a node.Host with a constant long run queue.
type saturatedHost struct{}

func (saturatedHost) GetRunQueueDepth(fabric.Instant) int { return 4 }
func (saturatedHost) HasUnreadInput() bool                { return false }

func TestDrainedReflectorEndsPostponementOnSaturatedHost(t *testing.T) {
	f, standbyPeer := newFixture(t), peeringtest.NewIdentity(6)
	f.edge.stall.Host = saturatedHost{}
	settings := f.edge.config
	settings.Reflectors = []config.Peer{reflectorPeer, standbyPeer}
	if err := f.edge.Reconfigure(f.Now, settings); err != nil {
		t.Fatal(err)
	}
	status := wire.Status{IsServing: true, IsMeshComplete: true, Component: []fabric.RouterID{reflectorPeer.RouterID, standbyPeer.RouterID}}
	f.send(&status)
	standby := f.Connect(standbyPeer, wire.RoleReflector)
	answerSubscriptions(standby)
	standby.Send(&status)
	for _, expected := range []string{"syncing", "synchronized"} {
		f.RunFor(time.Second)
		if peer := f.edge.GetPeers(f.Now)[1]; peer.State != expected {
			t.Errorf("with drained %t, the other feed is %s, expected %s", status.IsDrained, peer.State, expected)
		}
		status.IsDrained = true
		f.send(&status)
	}
}
