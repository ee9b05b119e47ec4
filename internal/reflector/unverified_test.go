package reflector

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/link/peering/peeringtest"
)

// newOldAddress returns a record of rack 1 that was claimed three retentions before the reflector's start.
func newOldAddress() fabric.Address {
	return newAddress(100, 0, 1, fabric.Sequence(peeringtest.WallClock.Add(-3*config.DefaultTombstoneRetention)))
}

func TestIntactTableThatWasNeverVerifiedSkipsADeadSwitch(t *testing.T) {
	f, copied := newRestartedFixture(), newOldAddress()
	f.first = f.connectSwitch(firstSwitch, 1)
	f.send(f.first, newOffer(copied))
	f.answerRequest(f.first, copied)
	if f.RunFor(2 * config.DefaultRecoveryTimeout); !f.isServing() || f.getLocation(copied) != 1 {
		t.Errorf("the copy is in rack %d with the status %+v, expected a serving reflector", f.getLocation(copied), f.reflector.GetStatus(f.Now))
	}
}

// A rack has just confirmed a route, whatever its claim time is. That holds for one that the mesh relays too.
func TestOldRoutesStopNeitherRecoveryNorVerification(t *testing.T) {
	for _, isRelayed := range []bool{false, true} {
		f, route := newStartingFixture(), newOldAddress()
		f.first = f.connectSwitch(firstSwitch, 1)
		source, neighbor := f.first, f.Connect(meshPeer, wire.RoleReflector)
		if isRelayed {
			source = neighbor
		}
		f.send(source, newUpdate(route))
		f.RunFor(2*config.DefaultRecoveryTimeout + time.Second)
		if retention := f.reflector.server.GetRetention(); !f.isServing() || retention.VerifiedAt == 0 || f.getLocation(route) != 1 {
			t.Errorf("isRelayed=%t: serving is %t with %+v and the route in rack %d", isRelayed, f.isServing(), retention, f.getLocation(route))
		}
	}
}

// An unheard switch may have the only copy of any earlier record.
func TestFirstVerificationProvesNothingFromBeforeTheLastStart(t *testing.T) {
	f := newFirstStartFixture()
	f.first = f.connectSwitch(firstSwitch, 1)
	var status wire.Status
	f.first.OnMessage = func(message wire.Message) {
		if received, isStatus := message.(*wire.Status); isStatus {
			status = received.Clone()
		}
	}
	f.RunFor(time.Second)
	beforeSession := f.Now
	neighbor := f.OpenSession(meshPeer, wire.RoleReflector)
	f.send(neighbor, &wire.Introduction{Incarnation: 1})
	afterSession := f.Now
	f.RunFor(2 * config.DefaultRecoveryTimeout)
	gaps := slices.Collect(f.reflector.server.GetRetention().Gaps.All())
	if earliest, latest := f.reflector.clock.Read(beforeSession), f.reflector.clock.Read(afterSession); len(gaps) != 1 || gaps[0].Start != 0 || gaps[0].End < earliest || gaps[0].End > latest {
		t.Errorf("the gaps are %v, expected one from 0 to between %d and %d", gaps, earliest, latest)
	}
	if !status.MayLackOldRecords {
		t.Error("MayLackOldRecords is false while a switch is unheard")
	}
	f.connectSwitch(secondSwitch, 2)
	if f.send(neighbor, &wire.Progress{HasHeardSwitches: true}); status.MayLackOldRecords {
		t.Error("MayLackOldRecords is true after every switch was heard")
	}
}
