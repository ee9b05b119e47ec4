package reflector

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/link/peering/peeringtest"
	"bilvane.example/evpn/internal/replication/replica"
)

const poisonVNI = 9

func newCrash(peer fabric.RouterID, vni fabric.VNI, index int) replica.Input {
	return replica.Input{Peer: peer, Key: newAddress(vni, index, 1, 1).Key}
}

func newQuarantineFixture(t *testing.T) *fixture {
	f, crash := newFixture(t), newCrash(firstSwitch.RouterID, poisonVNI, 0)
	f.reflector.SetCrashes([]replica.Input{crash, crash})
	return f
}

func (f *fixture) hasRecord(record fabric.Address) bool {
	_, isKnown := f.reflector.GetAddress(record.Key)
	return isKnown
}

func TestOnlyARepeatedCrashQuarantines(t *testing.T) {
	first, second := firstSwitch.RouterID, secondSwitch.RouterID
	for name, test := range map[string]struct {
		crashes       []replica.Input
		expectedCount int
	}{
		"one crash":                {[]replica.Input{newCrash(first, 1, 0)}, 0},
		"two tenant segments":      {[]replica.Input{newCrash(first, 1, 0), newCrash(first, 2, 0)}, 0},
		"two peers and records":    {[]replica.Input{newCrash(first, 1, 0), newCrash(second, 1, 1)}, 0},
		"two records of one peer":  {[]replica.Input{newCrash(first, 1, 0), newCrash(first, 1, 1)}, 1},
		"one record of two peers":  {[]replica.Input{newCrash(first, 1, 0), newCrash(second, 1, 0)}, 2},
		"an unrelated crash first": {[]replica.Input{newCrash(first, 2, 0), newCrash(first, 1, 0), newCrash(first, 1, 0)}, 1},
	} {
		f := newStartingFixture()
		f.reflector.SetCrashes(test.crashes)
		if reasons := listQuarantineReasons(f.reflector.server); len(reasons) != test.expectedCount {
			t.Errorf("%s: the reasons are %v, expected %d", name, reasons, test.expectedCount)
		}
	}
}

func TestQuarantineCoversOneTenantSegmentOfEachSender(t *testing.T) {
	f := newQuarantineFixture(t)
	sameSegment, otherSegment, otherPeer := newAddress(poisonVNI, 1, 1, 1), newAddress(1, 1, 1, 1), newAddress(poisonVNI, 2, 2, 1)
	f.send(f.first, newUpdate(sameSegment, otherSegment))
	f.send(f.second, newUpdate(otherPeer))
	if f.hasRecord(sameSegment) || !f.hasRecord(otherSegment) || !f.hasRecord(otherPeer) {
		t.Errorf("the table has the records of the quarantined segment, another segment and another peer: %t, %t, %t; expected false, true, true",
			f.hasRecord(sameSegment), f.hasRecord(otherSegment), f.hasRecord(otherPeer))
	}
	poison := newAddress(poisonVNI, 0, 2, 1)
	f.send(f.second, newUpdate(poison))
	expected := api.Reason{Kind: api.ReasonSegmentQuarantined, Peer: secondSwitch.RouterID, VNI: poisonVNI}
	if reasons := f.reflector.GetStatus(f.Now).Reasons; f.hasRecord(poison) || !slices.Contains(reasons, expected) {
		t.Errorf("after another peer has sent the poison: in the table %t, reasons %v", f.hasRecord(poison), reasons)
	}
	if input, isApplying := f.reflector.GetCurrentInput(); isApplying {
		t.Errorf("the current input is %v between two messages", input)
	}
}

func TestQuarantinedRouteIsNotAcknowledged(t *testing.T) {
	f := newQuarantineFixture(t)
	var answers []wire.BarrierAck
	f.first.OnMessage = func(message wire.Message) {
		if ack, isAck := message.(*wire.BarrierAck); isAck {
			answers = append(answers, *ack)
		}
	}
	f.send(f.first, newUpdate(newAddress(poisonVNI, 0, 1, 1)), &wire.Barrier{ID: 1}, newUpdate(newAddress(1, 0, 1, 1)), &wire.Barrier{ID: 2})
	f.send(f.first, newUpdate(newAddress(poisonVNI, 1, 1, 1), newAddress(1, 1, 1, 1)), &wire.Barrier{ID: 3})
	if f.RunFor(time.Second); !reflect.DeepEqual(answers, []wire.BarrierAck{{ID: 2}, {ID: 3, ExcludedVNIs: []fabric.VNI{poisonVNI}}}) {
		t.Errorf("the answers are %v, expected that to Barrier 2, and that to 3 without the quarantined tenant segment", answers)
	}
}

func TestQuarantineStopsVerification(t *testing.T) {
	for _, isQuarantined := range []bool{false, true} {
		f := newFixture(t)
		if isQuarantined {
			f = newQuarantineFixture(t)
		}
		verifiedAt := peeringtest.WallClock
		f.send(f.Connect(meshPeer, wire.RoleReflector), &wire.Progress{VerifiedAt: verifiedAt})
		if isVerified := f.reflector.server.GetRetention().VerifiedAt >= verifiedAt; isVerified == isQuarantined {
			t.Errorf("with isQuarantined=%t, the table is verified: %t", isQuarantined, isVerified)
		}
	}
}

func TestReplicaThatAlwaysRefusesIsNotAskedForEver(t *testing.T) {
	f := newFixture(t)
	replicaPeer, requestCount := f.Connect(meshPeer, wire.RoleReflector), 0
	replicaPeer.OnMessage = func(message wire.Message) {
		if barrier, isBarrier := message.(*wire.Barrier); isBarrier {
			requestCount++
			replicaPeer.Send(&wire.BarrierAck{ID: barrier.ID, IsRefused: true})
		}
	}
	f.send(f.first, newUpdate(newAddress(poisonVNI, 0, 1, 1)), &wire.Barrier{ID: 1})
	f.RunFor(2 * time.Second)
	if pendingCount := f.reflector.GetStatus(f.Now).PendingBarrierCount; requestCount < 2 || requestCount > 20 || pendingCount != 0 {
		t.Errorf("%d requests and %d pending barriers, expected 2 to 20 and none", requestCount, pendingCount)
	}
}
