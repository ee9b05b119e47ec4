package edge

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/internal/edge/learning"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/peering/peeringtest"
	"bilvane.example/evpn/internal/wire"
)

// A lease can end without the failure of any session. The reflector that fails next may be the only one with the route.
func TestTimeoutWaitsForTheReflectorsAfterAnAbandonedRoute(t *testing.T) {
	sibling := fabric.Attachment{Rack: localRack, Switch: remoteSwitch.RouterID, Sequence: 1, Endpoint: remoteSwitch.Address, State: fabric.LinkStandby}
	for name, abandonRoute := range map[string]func(*fixture){
		"no route": nil,
		"own route": func(f *fixture) {
			route, own := localAddress, f.edge.links.List()[0].GetAttachment()
			route.Sequence++
			f.announceRoute(&route)
			f.edge.learner.HandleAbandonment(f.Now, &route)
			f.RunFor(settleTime)
			if !slices.ContainsFunc(f.reflector.Attachments, func(sent fabric.Attachment) bool { return sent.Sequence > own.Sequence && sent.State == own.State }) {
				t.Errorf("the switch has not repeated its attachment %+v: %+v", own, f.reflector.Attachments)
			}
		},
		"sibling's route": func(f *fixture) {
			repeated := sibling
			repeated.Sequence++
			f.send(&wire.Attachments{Records: []fabric.Attachment{repeated}})
		},
	} {
		f := newFixture(t, &wire.Reachability{Added: []fabric.RouterID{self.RouterID, sibling.Switch}}, &wire.Attachments{Records: []fabric.Attachment{sibling}})
		if f.RunFor(2 * learning.PropagationTime); abandonRoute != nil {
			abandonRoute(f)
		}
		incomplete := newServingStatus(reflectorPeer)
		incomplete.IsMeshComplete = false
		f.send(incomplete)
		f.edge.device.Config.AddressTimeout = time.Second
		if f.RunFor(10 * time.Second); (f.edge.device.Counters.Expired == 0) != (abandonRoute != nil) {
			t.Errorf("%s: %d timeouts while a reflector is absent", name, f.edge.device.Counters.Expired)
		}
		f.send(newServingStatus(reflectorPeer))
		if f.RunFor(10 * time.Second); f.edge.device.Counters.Expired == 0 {
			t.Errorf("%s: no timeout after the reflector's return", name)
		}
	}
}

// A saturated host postpones suspensions, so the switch still serves.
func TestUnattachedRackDoesNotTimeOutAfterTheLeaseHasEnded(t *testing.T) {
	for _, isCutOff := range []bool{false, true} {
		f := newFixture(t, &wire.Reachability{Added: []fabric.RouterID{self.RouterID}})
		f.edge.device.Config.AddressTimeout, f.edge.device.Stall.Host = time.Second, overloadedHost{}
		f.edge.SetCarrier(f.Now, localRack, false)
		f.RunFor(time.Second)
		f.reflector.IsClosed = isCutOff
		if f.RunFor(2 * time.Second); (f.edge.device.Counters.Expired == 0) != isCutOff {
			t.Errorf("%d timeouts with isCutOff %t", f.edge.device.Counters.Expired, isCutOff)
		}
	}
}

func TestRackThatIsHeardIsNotUnattached(t *testing.T) {
	f := newFixture(t, &wire.Reachability{Added: []fabric.RouterID{self.RouterID}})
	f.edge.device.Config.AddressTimeout = time.Second
	f.BeforeStep = func() {
		// The switch's packets have not reached the rack yet.
		f.Datagrams = nil
		f.rackBFD.Reset()
		f.edge.HandleDatagram(f.Now, node.LivenessChannel, rackHost.Address, f.rackBFD.AppendPacket(f.Now, nil))
	}
	if f.RunFor(5 * time.Second); f.edge.device.Counters.Expired != 0 {
		t.Errorf("%d timeouts while the rack is heard, expected 0", f.edge.device.Counters.Expired)
	}
	f.BeforeStep = nil
	if f.RunFor(5 * time.Second); f.edge.device.Counters.Expired == 0 {
		t.Error("no timeout although the rack is silent")
	}
}

// Any absent switch may have a higher number of the same stay, and would bring the address back.
func TestRecordFromBeforeALossOfHistoryDoesNotTimeOut(t *testing.T) {
	for lostAt, isDeferred := range map[fabric.Timestamp]bool{fabric.Timestamp(localAddress.Sequence): false, fabric.Timestamp(localAddress.Sequence + 1): true} {
		status := newServingStatus(reflectorPeer)
		status.HistoryLostAt = lostAt
		f := newFixture(t, &wire.Reachability{Added: []fabric.RouterID{self.RouterID}}, status)
		f.edge.device.Config.AddressTimeout = time.Second
		if f.RunFor(10 * time.Second); (f.edge.device.Counters.Expired == 0) != isDeferred {
			t.Errorf("%d timeouts with HistoryLostAt %d", f.edge.device.Counters.Expired, lostAt)
		}
		f.send(newServingStatus(reflectorPeer))
		if f.RunFor(10 * time.Second); f.edge.device.Counters.Expired == 0 {
			t.Errorf("no timeout after HistoryLostAt %d has ended", lostAt)
		}
	}
}

func TestAddressTimesOutAfterAnOutageThatHasLostNoDisk(t *testing.T) {
	status := newServingStatus(reflectorPeer)
	status.HistoryLostAt = peeringtest.WallClock
	f := newFixture(t, &wire.Reachability{Added: []fabric.RouterID{self.RouterID}}, &wire.Progress{VerifiedAt: status.HistoryLostAt.Add(-time.Hour)}, status)
	f.edge.device.Config.AddressTimeout = time.Second
	if f.RunFor(10 * time.Second); f.edge.device.Counters.Expired == 0 {
		t.Error("no timeout, although the reflector's disk was verified before its outage")
	}
}
