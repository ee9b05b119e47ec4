package reflector

import (
	"testing"
	"time"

	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/peering/peeringtest"
	"bilvane.example/evpn/internal/wire"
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

func TestNewHistoryNeedsASwitchThatSomeReflectorHasHeard(t *testing.T) {
	for _, hasHeardSwitches := range []bool{false, true} {
		f := newFirstStartFixture()
		f.send(f.Connect(meshPeer, wire.RoleReflector), &wire.Progress{HasHeardSwitches: hasHeardSwitches})
		f.RunFor(2 * config.DefaultRecoveryTimeout)
		if retention := f.reflector.server.GetRetention(); !f.isServing() || (retention.VerifiedAt != 0) != hasHeardSwitches {
			t.Errorf("hasHeardSwitches=%t: serving is %t with %+v", hasHeardSwitches, f.isServing(), retention)
		}
	}
}

// Only an earlier process can have lost a record, so the claims from the time of the recovery may time out.
func TestNewHistoryIsLostAtTheStartOfTheLastReflector(t *testing.T) {
	f := newFirstStartFixture()
	f.first = f.connectSwitch(firstSwitch, 1)
	var lostAt fabric.Timestamp
	f.first.OnMessage = func(message wire.Message) {
		if status, isStatus := message.(*wire.Status); isStatus {
			lostAt = status.HistoryLostAt
		}
	}
	f.RunFor(time.Second)
	beforeSession := f.Now
	f.send(f.OpenSession(meshPeer, wire.RoleReflector), &wire.Introduction{Incarnation: 1})
	afterSession := f.Now
	f.RunFor(2 * config.DefaultRecoveryTimeout)
	if earliest, latest := f.reflector.clock.Read(beforeSession), f.reflector.clock.Read(afterSession); lostAt < earliest || lostAt > latest {
		t.Errorf("HistoryLostAt is %d, expected %d to %d", lostAt, earliest, latest)
	}
}
