package edge

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
)

// No absent node holds a timeout, because its number covers the claims that such a node may have.
func TestTimeoutCoversTheLocationEpochWhileAReflectorIsAbsent(t *testing.T) {
	const timeout = time.Second
	for name, age := range map[string]time.Duration{"undated": 0, "dated": time.Minute, "dated in the future": -time.Hour} {
		status := newServingStatus(reflectorPeer)
		status.IsMeshComplete = false
		sibling := fabric.Attachment{Rack: localRack, Switch: remoteSwitch.RouterID, Sequence: 1, Endpoint: remoteSwitch.Address}
		f := newFixture(t, &wire.Reachability{Added: []fabric.RouterID{self.RouterID}}, &wire.Attachments{Records: []fabric.Attachment{sibling}}, status)
		expected := localAddress.Sequence
		if f.edge.device.Config.AddressTimeout = timeout; age != 0 {
			f.locationEpochEnd = f.GetFabricTime().Add(-age)
			expected = fabric.Sequence(f.locationEpochEnd)
		}
		f.RunFor(5 * timeout)
		tombstone, isSent := f.findTimeout()
		if latest := fabric.Sequence(f.GetFabricTime().Add(-timeout)); !isSent || tombstone.Sequence > latest || age >= 0 && tombstone.Sequence != expected {
			t.Errorf("%s: the timeout is %+v, expected the sequence %d, and at most %d", name, tombstone, expected, latest)
		}
	}
}

// findTimeout returns the first timeout that the reflector has received.
func (f *fixture) findTimeout() (tombstone fabric.Address, isSent bool) {
	for _, record := range f.reflector.Addresses {
		if record.IsTimeout() {
			return record, true
		}
	}
	return tombstone, false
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
