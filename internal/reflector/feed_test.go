package reflector

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/link/peering/peeringtest"
)

// countStandbyBatches returns how many batches a standby feed gets in 6 s of moves, while meshPeer reports adjacency.
func countStandbyBatches(adjacency wire.Adjacency) (batchCount int) {
	f := newFixtureWithMesh([]config.Peer{meshPeer})
	other := f.Connect(meshPeer, wire.RoleReflector)
	f.first, f.second = f.connectSwitch(firstSwitch, 1), f.connectSwitch(secondSwitch, 2)
	adjacency.Reflector, adjacency.Sequence = meshPeer.RouterID, 1
	f.send(other, &adjacency)
	f.send(f.second, newJoin(1), &wire.FeedMode{})
	f.RunFor(time.Second)
	f.second.OnMessage = func(message wire.Message) {
		if _, isBatch := message.(*wire.Addresses); isBatch {
			batchCount++
		}
	}
	for index := range 30 {
		f.send(f.first, newUpdate(newAddress(1, index, 1, 1)))
	}
	return batchCount
}

func TestStandbyFeedWaitsLongestInAHealthyFabric(t *testing.T) {
	mesh, third := []fabric.RouterID{self.RouterID}, []fabric.RouterID{peeringtest.NewIdentity(9).RouterID}
	for name, test := range map[string]struct {
		adjacency          wire.Adjacency
		minCount, maxCount int
	}{
		"healthy":                {wire.Adjacency{Reflectors: mesh}, 2, 3},
		"another switch missing": {wire.Adjacency{Reflectors: mesh, Missing: third}, 2, 3},
		"this switch missing":    {wire.Adjacency{Reflectors: mesh, Missing: []fabric.RouterID{secondSwitch.RouterID}}, 11, 12},
		"lagging session":        {wire.Adjacency{Reflectors: mesh, Lagging: mesh}, 11, 12},
		"incomplete mesh":        {wire.Adjacency{}, 11, 12},
	} {
		if count := countStandbyBatches(test.adjacency); count < test.minCount || count > test.maxCount {
			t.Errorf("%s: %d batches, expected %d to %d", name, count, test.minCount, test.maxCount)
		}
	}
}

func TestRecoveringReflectorDelaysNoInput(t *testing.T) {
	for isServing, f := range map[bool]*fixture{true: newFixture(t), false: newRestartedFixture()} {
		if !isServing {
			f.first = f.connectSwitch(firstSwitch, 1)
		}
		f.reflector.stall.Host = busyHost{}
		for sequence := range 100 {
			update := newUpdate()
			for index := range 60 {
				update.Records = append(update.Records, newAddress(1, index, 1, fabric.Sequence(sequence+1)))
			}
			f.first.Send(update)
			f.RunFor(10 * time.Millisecond)
		}
		if rate := f.reflector.server.GetChangeRate(f.Now); f.isServing() != isServing || rate <= batchedChangeRate {
			t.Fatalf("serving is %t at %d changes a second, expected %t above %d", f.isServing(), rate, isServing, batchedChangeRate)
		}
		delay, extension := f.reflector.GetInputDelay(f.Now).Duration, f.reflector.feed.extendPause(f.Now, time.Millisecond)
		if (delay > 0) != isServing || (extension > 0) != isServing {
			t.Errorf("with serving %t, input waits for %v and a pause grows by %v", isServing, delay, extension)
		}
	}
}

func TestPausesGrowWithTheRateOnlyOnAContendedHost(t *testing.T) {
	for _, host := range []node.Host{nil, busyHost{}} {
		f := newFixture(t)
		f.reflector.stall.Host = host
		for sequence := range 100 {
			update := newUpdate()
			for index := range 60 {
				update.Records = append(update.Records, newAddress(1, index, 1, fabric.Sequence(sequence+1)))
			}
			f.first.Send(update)
			f.RunFor(10 * time.Millisecond)
		}
		if extension := f.reflector.feed.extendPause(f.Now, time.Millisecond); (extension > 0) != (host != nil) {
			t.Errorf("6,000 changes a second on the host %#v extend a pause of 1 ms by %v", host, extension)
		}
	}
}
