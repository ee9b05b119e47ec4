package reflector

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/link/peering/peeringtest"
	"bilvane.example/evpn/internal/replication/table"
)

func newBinding(index int, rack fabric.RackID) fabric.Binding {
	ip := fabric.IP{0: 0xfd, 14: byte(index >> 8), 15: byte(index)}
	return fabric.Binding{BindingKey: fabric.BindingKey{VNI: 100, IP: ip}, MAC: newAddress(100, index, rack, 1).MAC, Rack: rack, Sequence: 1}
}

func newBindingUpdate(records ...fabric.Binding) *wire.Bindings {
	return &wire.Bindings{Records: records}
}

func TestSwitchBindsOnlyInItsRacksAndWithinTheLimit(t *testing.T) {
	f := newFixture(t)
	f.reflector.config.Limits.AddressesPerRack = 2
	f.send(f.second, &wire.Subscribe{Subscriptions: []wire.Subscription{{VNI: 100}}})
	withdrawal := newBinding(2, 1)
	withdrawal.WithdrawnAt = 1
	f.send(f.first, newBindingUpdate(newBinding(1, 2), newBinding(2, 1), newBinding(3, 1), newBinding(4, 1), withdrawal))
	f.RunFor(time.Second)
	if expected := []fabric.Binding{newBinding(2, 1), newBinding(3, 1), withdrawal}; !slices.Equal(f.second.Bindings, expected) || len(f.first.Bindings) > 0 {
		t.Errorf("the subscriber got %+v and the other switch %+v, expected %+v and none", f.second.Bindings, f.first.Bindings, expected)
	}
	if count := f.getCounters().RefusedRoutes; count != 2 {
		t.Errorf("refused %d routes, expected 2", count)
	}
}

func TestResynchronizationSendsOnlyDifferingBindings(t *testing.T) {
	const count = 5000
	f, update, stale := newFixture(t), newBindingUpdate(), table.NewSegment(100)
	for index := range count {
		update.Records = append(update.Records, newBinding(index, 1))
		stale.MergeBinding(&update.Records[index])
	}
	update.Records[7].Sequence++
	f.send(f.first, update)
	f.send(f.second, &wire.Subscribe{Subscriptions: []wire.Subscription{{VNI: 100, BindingDigests: stale.Bindings.GetDigests()}}})
	if sent := f.second.Bindings; !slices.Contains(sent, update.Records[7]) || len(sent) > count/32 {
		t.Errorf("sent %d of %d bindings, expected one hash class with the changed one", len(sent), count)
	}
	if f.send(f.first, newJoin(100)); len(f.first.Bindings) != count {
		t.Errorf("an empty copy got %d bindings, expected %d", len(f.first.Bindings), count)
	}
}

func TestBindingsCrossTheMesh(t *testing.T) {
	f := newFixture(t)
	neighbor := f.Connect(meshPeer, wire.RoleReflector)
	f.send(f.first, &wire.Subscribe{Subscriptions: []wire.Subscription{{VNI: 100}}})
	f.send(neighbor, &wire.Status{IsServing: true}, newBindingUpdate(newBinding(1, 9)))
	f.send(f.second, newBindingUpdate(newBinding(2, 2)))
	f.RunFor(time.Second)
	if !slices.Equal(neighbor.Bindings, []fabric.Binding{newBinding(2, 2)}) || !slices.Equal(f.first.Bindings, []fabric.Binding{newBinding(1, 9), newBinding(2, 2)}) {
		t.Errorf("the reflector got %+v and the switch %+v", neighbor.Bindings, f.first.Bindings)
	}
}

func TestJoinReturnsTheBindingsBeforeItCompletes(t *testing.T) {
	f, elsewhere := newFixture(t), newBinding(3, 1)
	elsewhere.VNI++
	f.send(f.first, newBindingUpdate(newBinding(1, 1), newBinding(2, 1), elsewhere))
	var answered []fabric.Binding
	f.second.OnMessage = func(message wire.Message) {
		if _, isComplete := message.(*wire.SegmentsComplete); isComplete {
			answered = slices.SortedFunc(slices.Values(f.second.Bindings), func(left, right fabric.Binding) int { return left.Compare(right.BindingKey) })
		}
	}
	if f.send(f.second, newJoin(100)); !slices.Equal(answered, []fabric.Binding{newBinding(1, 1), newBinding(2, 1)}) {
		t.Errorf("the answer has %+v, expected the two bindings of VNI 100", answered)
	}
}

func TestLostStoreGetsBindingsAgain(t *testing.T) {
	f := newFixture(t)
	f.isDiskHeld = true
	f.send(f.first, newBindingUpdate(newBinding(1, 1)))
	f.RunFor(time.Second)
	f.finishCommit(node.ErrStoreLost)
	if f.RunFor(time.Second); !f.pending.Clear || !slices.Equal(f.pending.Bindings, []fabric.Binding{newBinding(1, 1)}) {
		t.Errorf("the rewrite is %+v, expected the binding", f.pending)
	}
}

func TestCollectionDeletesTombstonesAndBindingsWithoutOwner(t *testing.T) {
	f := newFixture(t)
	owned, withdrawn, orphaned, recent := newBinding(1, 1), newBinding(2, 1), newBinding(3, 1), newBinding(4, 1)
	withdrawn.WithdrawnAt, recent.Sequence = 1, fabric.Sequence(f.GetFabricTime())
	f.send(f.first, newUpdate(newAddress(100, 1, 1, 1), newAddress(100, 2, 1, 1)), newBindingUpdate(owned, withdrawn, orphaned, recent))
	f.RunFor(time.Second)
	var deleted []fabric.BindingKey
	f.BeforeStep = func() {
		if f.pending != nil {
			deleted = append(deleted, f.pending.DeletedBindings...)
			f.finishCommit(nil)
		}
	}
	f.raiseWatermark(peeringtest.WallClock)
	f.RunFor(time.Second)
	slices.SortFunc(deleted, fabric.BindingKey.Compare)
	if remaining := f.reflector.GetTable(100).Bindings.List(); len(remaining) != 2 || !slices.Equal(deleted, []fabric.BindingKey{withdrawn.BindingKey, orphaned.BindingKey}) {
		t.Errorf("kept %+v and deleted %+v", remaining, deleted)
	}
}

func TestTenantSegmentsShareBindingLimit(t *testing.T) {
	const limit = 8
	f, update := newFixture(t), newBindingUpdate()
	f.reflector.config.Limits.AddressesPerRack = limit
	for vni := fabric.VNI(100); vni < 103; vni++ {
		for index := range 2 * limit {
			binding := newBinding(index, 1)
			binding.VNI = vni
			update.Records = append(update.Records, binding)
		}
	}
	owner := newAddress(100, 1, 1, 1)
	owner.IP = 0x0a000001
	withdrawal := fabric.Binding{BindingKey: fabric.BindingKey{VNI: 100, IP: owner.IP.ToIP()}, MAC: owner.MAC, Rack: 1, Sequence: 1, WithdrawnAt: 1}
	update.Records = slices.Insert(update.Records, 2*limit, withdrawal)
	f.send(f.first, newUpdate(owner), update)
	for vni, expected := range map[fabric.VNI]int{100: limit + 1, 101: limit / 2, 102: limit / 4} {
		if segment := f.reflector.GetTable(vni); segment == nil || len(segment.Bindings.List()) != expected {
			t.Errorf("VNI %d does not have %d bindings", vni, expected)
		}
	}
}
