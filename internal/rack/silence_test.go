package rack

import (
	"testing"
	"time"

	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/fabric"
)

func (f *fixture) requestSilence(vm config.VM) packet.Silence {
	f.t.Helper()
	f.TakeOutputs()
	f.Deliver(f.Links[1], packet.Packet{Kind: packet.KindSilence, RequestedAt: 7, Silence: packet.Silence{Key: getKey(vm)}})
	reply := f.TakeOutputs()[0]
	if reply.Link != f.Links[1] || reply.RequestedAt != 7 || reply.Silence.Key != getKey(vm) {
		f.t.Errorf("got %+v, expected the answer to the request", reply)
	}
	return reply.Silence
}

func (f *fixture) expectSilence(vm config.VM, expected time.Duration, isConfirmed bool) {
	f.t.Helper()
	_, entry := f.host.racks[0].vms.findHosted(getKey(vm))
	if actual := f.requestSilence(vm); actual != (packet.Silence{Key: getKey(vm), Duration: expected, IsConfirmed: isConfirmed, IsAbsent: entry == nil}) {
		f.t.Errorf("got %+v, expected a silence of %v with confirmation %v", actual, expected, isConfirmed)
	}
}

// sendFabricTime gives the rack a fabric time that is offset ahead of its monotonic clock.
func (f *fixture) sendFabricTime(offset time.Duration) {
	f.Deliver(f.Links[0], packet.Packet{Kind: packet.KindHoldover, ReceivedAt: fabric.Timestamp(f.Now).Add(offset)})
}

func (f *fixture) expectStayEnd(vm config.VM, earliest, latest fabric.Instant) {
	f.t.Helper()
	if actual := fabric.Instant(f.requestSilence(vm).StayEnd); actual < earliest || actual > latest {
		f.t.Errorf("the end of the stay is %d, expected %d to %d", actual, earliest, latest)
	}
}

func TestStayEndsBetweenLastClaimAndDeletion(t *testing.T) {
	f, vm, managed := newFixture(t, nil), makeVM(1, false), makeVM(2, true)
	f.sendFabricTime(0)
	var earliest, latest fabric.Instant
	for _, stayLength := range []time.Duration{10 * time.Second, 50 * time.Millisecond} {
		f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: vm}))
		f.RunFor(stayLength)
		seenAt := f.host.racks[0].vms.findActive(getKey(vm)).seenAt
		f.requireNoError(f.host.DeleteVM(f.Now, testRack, getKey(vm)))
		latest = min(f.Now, seenAt.Add(stayEndAllowance)).Add(-stayEndMargin)
		earliest = latest.Add(-2 * time.Millisecond)
		f.RunFor(time.Second)
		f.expectStayEnd(vm, earliest, latest)
	}
	f.sendFabricTime(time.Second)
	f.expectStayEnd(vm, earliest, latest)

	f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: managed}))
	f.RunFor(time.Second)
	f.requireNoError(f.host.DeleteVM(f.Now, testRack, getKey(managed)))
	f.RunFor(time.Second)
	f.expectStayEnd(managed, 0, 0)
}

// The guest may run in another rack long before its port is detached.
func TestStayOfGuestEndsBeforeItsLastFrame(t *testing.T) {
	vm := makeVM(1, false)
	f, _ := newPortFixture(t, Arrival{VM: vm})
	f.sendFabricTime(0)
	for range 2 {
		f.RunFor(time.Second)
		f.sendFromPort(vm, newDataFrame(vm.MAC))
	}
	latest := f.Now.Add(-stayEndMargin)
	f.RunFor(5 * time.Second)
	f.deliverFrame(0, testVNI, packet.AppendProbe(nil, packet.Probe{}, vm.MAC, vm.IP))
	f.expectStayEnd(vm, latest.Add(-stayEndAllowance), latest)
	f.requireNoError(f.host.DeleteVM(f.Now, testRack, getKey(vm)))
	f.RunFor(time.Second)
	f.expectStayEnd(vm, latest.Add(-stayEndAllowance), latest)
}

func TestSilenceCountsFromLastDeparture(t *testing.T) {
	f, vm := newFixture(t, nil), makeVM(1, false)
	for range 2 {
		f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: vm}))
		f.RunFor(time.Second)
		f.expectSilence(vm, 0, false)
		f.requireNoError(f.host.DeleteVM(f.Now, testRack, getKey(vm)))
		f.RunFor(3 * time.Second)
		f.expectSilence(vm, 3*time.Second, true)
	}
	f.RunFor(silenceRetention)
	for index := range 8 {
		f.expectSilence(makeVM(2+index, false), time.Nanosecond, true)
	}
	if _, isKept := f.host.racks[0].vms.silences.byKey[getKey(vm)]; !isKept {
		t.Error("the silence was forgotten before silenceRetention")
	}
	f.RunFor(time.Second)
	for index := range 8 {
		f.expectSilence(makeVM(10+index, false), time.Nanosecond, true)
	}
	f.expectSilence(vm, time.Nanosecond, true)
}

func TestGuestIsSilentOnlyAfterMissedProbe(t *testing.T) {
	vm := makeVM(1, false)
	f, _ := newPortFixture(t, Arrival{VM: vm})
	sendProbe := func() { f.deliverFrame(0, testVNI, packet.AppendProbe(nil, packet.Probe{}, vm.MAC, vm.IP)) }
	f.RunFor(10 * time.Second)
	f.expectSilence(vm, 0, false)
	sendProbe()
	f.RunFor(10 * time.Second)
	f.expectSilence(vm, 10*time.Second, false)
	sendProbe()
	f.expectSilence(vm, 10*time.Second, false)
	f.RunFor(minProbeAge)
	f.expectSilence(vm, 10*time.Second+minProbeAge, true)
	f.sendFromPort(vm, newDataFrame(vm.MAC))
	f.expectSilence(vm, 0, false)
}
