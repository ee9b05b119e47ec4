package reflector

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/link/peering/peeringtest"
	"bilvane.example/evpn/internal/replication/replica"
)

func TestPullsRunInTheOrderOfTheirRequestsAndAfterJoins(t *testing.T) {
	f, other := newFixture(t), peeringtest.NewIdentity(0)
	r, settings := f.reflector, f.reflector.config
	settings.Mesh = []config.Peer{meshPeer, other}
	if err := r.Reconfigure(f.Now, settings); err != nil {
		t.Fatal(err)
	}
	f.send(f.Connect(meshPeer, wire.RoleReflector))
	f.send(f.Connect(other, wire.RoleReflector))

	// A tenant segment costs 8 records, so request takes 4 budgets.
	request := newJoin(listVNIs(r.parameters.BulkBudget / 2)...)
	first, second, client := r.mesh[1], r.mesh[0], r.clients[0]
	first.HandleMessage(f.Now, request)
	second.HandleMessage(f.Now, request)
	client.HandleMessage(f.Now, newJoin(1))
	if r.Advance(f.Now); client.replica.HasRequests() || !first.replica.HasRequests() {
		t.Errorf("after one Advance the join is pending: %t, and the first pull: %t; expected only the pull", client.replica.HasRequests(), first.replica.HasRequests())
	}
	for stepCount := 0; first.replica.HasRequests(); stepCount++ {
		if remaining := second.replica.CountRequests(f.Now); remaining != len(request.Subscriptions) || stepCount > 100 {
			t.Fatalf("at step %d of the first pull the second has %d tenant segments left, expected %d", stepCount, remaining, len(request.Subscriptions))
		}
		r.Advance(f.Now)
	}
	if f.send(f.first); len(r.bulk.requesters) != 0 {
		t.Errorf("%d requesters remain, expected none", len(r.bulk.requesters))
	}
}

func TestJoinOvertakesASynchronization(t *testing.T) {
	const joinedVNI = fabric.VNI(9000)
	// A serving switch sends no digests for the tenant segments of an added rack, or for those behind the watermark.
	for name, digests := range map[string][]uint64{"with digests": {1}, "without digests": nil} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			var completed []fabric.VNI
			f.first.OnMessage = func(message wire.Message) {
				if complete, isComplete := message.(*wire.SegmentsComplete); isComplete {
					for _, answered := range complete.Segments {
						completed = append(completed, answered.VNI)
					}
				}
			}
			request := newJoin(listVNIs(2 * replica.MaxShortCount)...)
			for index := range request.Subscriptions {
				request.Subscriptions[index].Digests = digests
			}
			f.send(f.first, request, newJoin(joinedVNI))
			if len(completed) != len(request.Subscriptions)+1 || completed[0] != joinedVNI {
				t.Errorf("the completed tenant segments are %v, expected %d and then the %d others", completed, joinedVNI, len(request.Subscriptions))
			}
		})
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

func TestFewSwitchesAtATimeRepairALargeTableOnASaturatedHost(t *testing.T) {
	const switchCount, recordCount, waitTime = 3 * maxSaturatedSynchronizations, 3 * wire.MaxAddressCount, 2 * slotTimeout
	var clients []config.Client
	for index := range switchCount {
		clients = append(clients, config.Client{Peer: peeringtest.NewIdentity(uint8(10 + index)), Racks: []fabric.RackID{fabric.RackID(10 + index)}})
	}
	f := newFixture(t)
	if err := f.reconfigureSwitches(append(clients, f.reflector.config.Switches...)...); err != nil {
		t.Fatal(err)
	}
	var records []fabric.Address
	for index := range recordCount {
		records = append(records, newAddress(1, 1+index, 1, 1))
	}
	f.send(f.first, newUpdate(records...))
	var switches []*peeringtest.Peer
	for _, client := range clients {
		switches = append(switches, f.connectSwitch(client.Peer, client.Racks[0]))
	}
	f.host.depth, f.reflector.parameters.BulkWindow = 8, 4096
	for _, p := range switches {
		p.IsNotReading = true
		p.Send(&wire.Subscribe{Subscriptions: []wire.Subscription{{VNI: 1, Digests: []uint64{1}}}})
	}
	f.RunFor(waitTime)
	servedCount := 0
	for _, p := range f.reflector.clients {
		if p.GetBacklog() >= f.reflector.parameters.BulkWindow {
			servedCount++
		}
	}
	if servedCount != maxSaturatedSynchronizations {
		t.Errorf("%d switches were sent a part of the table within %v, expected %d", servedCount, waitTime, maxSaturatedSynchronizations)
	}
	for _, p := range switches {
		p.IsNotReading = false
	}
	f.RunFor(time.Second)
	for index, p := range switches {
		if len(p.Addresses) != recordCount {
			t.Errorf("switch %d has %d addresses after reading, expected %d", index, len(p.Addresses), recordCount)
		}
	}
}
