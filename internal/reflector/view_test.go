package reflector

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
)

// busyHost has a run queue that defers a detection by about 500 ms.
type busyHost struct{}

func (busyHost) GetRunQueueDepth(fabric.Instant) int { return 12 }
func (busyHost) HasUnreadInput() bool                { return false }

func TestDetectionOfAnotherReflectorEndsTheDeferral(t *testing.T) {
	for _, isDetected := range []bool{false, true} {
		f := newFixture(t)
		mesh := f.Connect(meshPeer, wire.RoleReflector)
		adjacency := &wire.Adjacency{Reflector: meshPeer.RouterID, Sequence: 1, Reflectors: []fabric.RouterID{self.RouterID}}
		f.send(mesh, adjacency)
		f.RunFor(time.Second)
		// The harness runs no closed peer, and the reflector is not told.
		f.reflector.stall.Host, f.second.IsClosed = busyHost{}, true
		if f.RunFor(200 * time.Millisecond); isDetected {
			adjacency.Sequence, adjacency.Missing = 2, []fabric.RouterID{secondSwitch.RouterID}
			mesh.Send(adjacency)
		}
		if f.RunFor(50 * time.Millisecond); slices.Contains(f.reflector.topology.Reachable, secondSwitch.RouterID) == isDetected {
			t.Errorf("detected by the other reflector: %t, but the reachable switches are %v", isDetected, f.reflector.topology.Reachable)
		}
	}
}

func TestStalledReflectorSendsChangesBeforeItsView(t *testing.T) {
	f, route := newFixture(t), newAddress(100, 0, 1, 5)
	f.send(f.second, newJoin(100))
	var views []bool
	f.second.OnMessage = func(message wire.Message) {
		if status, isStatus := message.(*wire.Status); isStatus {
			views = append(views, status.HasView)
		}
	}
	f.Now = f.Now.Add(time.Second)
	f.RunFor(100 * time.Millisecond)
	f.first.Send(newUpdate(route))
	if f.RunFor(50 * time.Millisecond); !slices.Contains(f.second.Addresses, route) || !slices.Equal(views, []bool{false}) {
		t.Errorf("150 ms after a stall the switch has %v and the views %v, expected %v and no view", f.second.Addresses, views, route)
	}
	if f.RunFor(300 * time.Millisecond); !slices.Equal(views, []bool{false, true}) {
		t.Errorf("450 ms after a stall the switch has had the views %v, expected one again", views)
	}
}
