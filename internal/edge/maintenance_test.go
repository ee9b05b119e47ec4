package edge

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/edge/links"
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
		f.RunFor(links.FlapWindow)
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

func TestSaturatedHostLeavesDrainedReflector(t *testing.T) {
	f, status := newFixture(t), newServingStatus(reflectorPeer, standbyPeer)
	f.edge.device.Stall.Host = saturatedHost{}
	standby := f.addReflector(t)
	answerSubscriptions(standby)
	standby.Send(status)
	standby.Send(&wire.Readiness{IsComplete: true})
	for _, status.IsDrained = range []bool{false, true} {
		f.send(status)
		f.RunFor(time.Second)
		if peers := f.edge.GetPeers(f.Now); peers[1].State != "synchronized" || peers[1].IsActive != status.IsDrained || peers[0].IsActive == status.IsDrained {
			t.Errorf("with drained %t the feeds are %+v, expected a synchronized second feed that is active only during the drain", status.IsDrained, peers)
		}
	}
}
