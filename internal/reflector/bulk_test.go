package reflector

import (
	"slices"
	"testing"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/peering/peeringtest"
	"bilvane.example/evpn/internal/wire"
)

func TestPullsRunInTheOrderOfTheirRequestsAndAfterJoins(t *testing.T) {
	f, other := newFixture(t), peeringtest.NewIdentity(0)
	r := f.reflector
	r.config.Mesh = append(r.config.Mesh, other)
	r.neighbors = append(r.neighbors, &neighbor{Peer: other})
	f.send(f.Connect(meshPeer, wire.RoleReflector))
	f.send(f.Connect(other, wire.RoleReflector))

	request := wire.Subscribe{Subscriptions: make([]wire.Subscription, 4*bulkBudget/segmentCost)}
	for index := range request.Subscriptions {
		request.Subscriptions[index].VNI = fabric.VNI(index + 1)
	}
	first, second, client := r.mesh[1], r.mesh[0], r.clients[0]
	first.HandleMessage(f.Now, &request)
	second.HandleMessage(f.Now, &request)
	client.HandleMessage(f.Now, &wire.Subscribe{Subscriptions: request.Subscriptions[:1]})
	if r.Advance(f.Now); client.transfers.isPending() {
		t.Error("a join waits for the pulls")
	}
	for len(first.transfers.segments) > bulkBudget/segmentCost {
		r.Advance(f.Now)
	}
	if remaining := len(second.transfers.segments); remaining != len(request.Subscriptions) {
		t.Errorf("the second pull has %d tenant segments left before the first has ended, expected %d", remaining, len(request.Subscriptions))
	}
	if f.send(f.first); len(r.feed.transferring) != 0 {
		t.Errorf("%d transfers remain, expected none", len(r.feed.transferring))
	}
}

func TestJoinOvertakesASynchronization(t *testing.T) {
	const joinedVNI = fabric.VNI(9000)
	f := newFixture(t)
	var completed []fabric.VNI
	f.first.OnMessage = func(message wire.Message) {
		if complete, isComplete := message.(*wire.SegmentsComplete); isComplete {
			completed = append(completed, complete.VNIs...)
		}
	}
	request := wire.Subscribe{Subscriptions: make([]wire.Subscription, 2*maxJoinCount)}
	for index := range request.Subscriptions {
		request.Subscriptions[index].VNI = fabric.VNI(index + 1)
	}
	f.first.Send(&request)
	f.send(f.first, &wire.Subscribe{Subscriptions: []wire.Subscription{{VNI: joinedVNI}}})
	if len(completed) != len(request.Subscriptions)+1 || completed[0] != joinedVNI {
		t.Errorf("the completed tenant segments are %v, expected %d and then the %d others", completed, joinedVNI, len(request.Subscriptions))
	}
}

func TestCopySendsWideRowsSeparately(t *testing.T) {
	const recordCount = 500
	f := newFixture(t)
	var records []fabric.Address
	for index := range recordCount {
		records = append(records, newAddress(1, 1+index, 1, 1))
	}
	records[7].Withdraw(f.GetFabricTime(), false)
	f.send(f.first, newUpdate(records...))
	var sizes []int
	f.second.OnMessage = func(message wire.Message) {
		if update, isUpdate := message.(*wire.Addresses); isUpdate {
			sizes = append(sizes, len(update.Records))
		}
	}
	f.send(f.second, &wire.Subscribe{Subscriptions: []wire.Subscription{{VNI: 1}}})
	if expected := []int{1, recordCount - 1}; !slices.Equal(sizes, expected) {
		t.Errorf("the messages have %v records, expected %v", sizes, expected)
	}
}
