package rack

import (
	"errors"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/config"
)

func (f *fixture) sendIdleQuery(vm config.VM) packet.IdleQuery {
	f.t.Helper()
	f.TakeOutputs()
	f.Deliver(f.Links[1], packet.Packet{Kind: packet.KindIdleQuery, RequestedAt: 7, IdleQuery: packet.IdleQuery{Key: getKey(vm)}})
	reply := f.TakeOutputs()[0]
	if reply.Link != f.Links[1] || reply.RequestedAt != 7 || reply.IdleQuery.Key != getKey(vm) {
		f.t.Errorf("got %+v, expected the answer to the request", reply)
	}
	return reply.IdleQuery
}

func (f *fixture) expectIdleTime(vm config.VM, expected time.Duration, isConfirmed bool) {
	f.t.Helper()
	_, entry := f.host.racks[0].vms.findHosted(getKey(vm))
	if actual := f.sendIdleQuery(vm); actual != (packet.IdleQuery{Key: getKey(vm), Duration: expected, IsConfirmed: isConfirmed, IsAbsent: entry == nil}) {
		f.t.Errorf("got %+v, expected an idle time of %v with confirmation %v", actual, expected, isConfirmed)
	}
}

// sendFabricTime gives the rack a fabric time that is offset ahead of its monotonic clock.
func (f *fixture) sendFabricTime(offset time.Duration) {
	f.Deliver(f.Links[0], packet.Packet{Kind: packet.KindHoldover, ReceivedAt: fabric.Timestamp(f.Now).Add(offset)})
}

func (f *fixture) expectLocationEpochEnd(vm config.VM, earliest, latest fabric.Instant) {
	f.t.Helper()
	if actual := fabric.Instant(f.sendIdleQuery(vm).LocationEpochEnd); actual < earliest || actual > latest {
		f.t.Errorf("the end of the location epoch is %d, expected %d to %d", actual, earliest, latest)
	}
}

func TestLocationEpochEndsBetweenLastClaimAndDeletion(t *testing.T) {
	f, vm, managed := newFixture(t, nil), makeVM(1, false), makeVM(2, true)
	f.sendFabricTime(0)
	var earliest, latest fabric.Instant
	for _, locationEpochLength := range []time.Duration{10 * time.Second, 50 * time.Millisecond} {
		f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: vm}))
		f.RunFor(locationEpochLength)
		seenAt := f.host.racks[0].vms.findActive(getKey(vm)).seenAt
		f.requireNoError(f.host.DeleteVM(f.Now, testRack, getKey(vm)))
		latest = min(f.Now, seenAt.Add(locationEpochEndGracePeriod)).Add(-locationEpochEndMargin)
		earliest = latest.Add(-2 * time.Millisecond)
		f.RunFor(time.Second)
		f.expectLocationEpochEnd(vm, earliest, latest)
	}
	f.sendFabricTime(time.Second)
	f.expectLocationEpochEnd(vm, earliest, latest)

	f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: managed}))
	f.RunFor(time.Second)
	f.requireNoError(f.host.DeleteVM(f.Now, testRack, getKey(managed)))
	f.RunFor(time.Second)
	f.expectLocationEpochEnd(managed, 0, 0)
}

// An orchestrator may attach the VM elsewhere some milliseconds before this rack process deletes it.
func TestLocationEpochEndsWellBeforeADeletionAfterARecentFrame(t *testing.T) {
	f, vm := newFixture(t, nil), makeVM(1, false)
	f.sendFabricTime(0)
	f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: vm}))
	f.RunFor(600 * time.Millisecond)
	seenAt, deletedAt := f.host.racks[0].vms.findActive(getKey(vm)).seenAt, f.Now
	f.requireNoError(f.host.DeleteVM(f.Now, testRack, getKey(vm)))
	f.RunFor(time.Second)
	f.expectLocationEpochEnd(vm, seenAt, deletedAt.Add(-50*time.Millisecond))
}

// The guest may run in another rack long before its port is detached.
func TestLocationEpochOfGuestEndsBeforeItsLastFrame(t *testing.T) {
	vm := makeVM(1, false)
	f, _ := newPortFixture(t, Arrival{VM: vm})
	f.sendFabricTime(0)
	for range 2 {
		f.RunFor(time.Second)
		f.sendFromPort(vm, newDataFrame(vm.MAC))
	}
	latest := f.Now.Add(-locationEpochEndMargin)
	f.RunFor(5 * time.Second)
	f.deliverFrame(0, testVNI, packet.AppendProbe(nil, packet.Probe{}, vm.MAC, vm.IP))
	f.expectLocationEpochEnd(vm, latest.Add(-locationEpochEndGracePeriod), latest)
	f.requireNoError(f.host.DeleteVM(f.Now, testRack, getKey(vm)))
	f.RunFor(time.Second)
	f.expectLocationEpochEnd(vm, latest.Add(-locationEpochEndGracePeriod), latest)
}

func TestIdleTimeCountsFromLastDeparture(t *testing.T) {
	f, vm := newFixture(t, nil), makeVM(1, false)
	for range 2 {
		f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: vm}))
		f.RunFor(time.Second)
		f.expectIdleTime(vm, 0, false)
		f.requireNoError(f.host.DeleteVM(f.Now, testRack, getKey(vm)))
		f.RunFor(3 * time.Second)
		f.expectIdleTime(vm, 3*time.Second, true)
	}
	f.RunFor(idleTimeRetention)
	for index := range 8 {
		f.expectIdleTime(makeVM(2+index, false), time.Nanosecond, true)
	}
	if _, isKept := f.host.racks[0].vms.idleTimes.byKey[getKey(vm)]; !isKept {
		t.Error("the idle time was forgotten before silenceRetention")
	}
	f.RunFor(time.Second)
	for index := range 8 {
		f.expectIdleTime(makeVM(10+index, false), time.Nanosecond, true)
	}
	f.expectIdleTime(vm, time.Nanosecond, true)
}

func TestGuestIsSilentOnlyAfterMissedProbe(t *testing.T) {
	vm := makeVM(1, false)
	f, _ := newPortFixture(t, Arrival{VM: vm})
	sendProbe := func() { f.deliverFrame(0, testVNI, packet.AppendProbe(nil, packet.Probe{}, vm.MAC, vm.IP)) }
	f.RunFor(10 * time.Second)
	f.expectIdleTime(vm, 0, false)
	sendProbe()
	f.RunFor(10 * time.Second)
	f.expectIdleTime(vm, 10*time.Second, false)
	sendProbe()
	f.expectIdleTime(vm, 10*time.Second, false)
	f.RunFor(minProbeAge)
	f.expectIdleTime(vm, 10*time.Second+minProbeAge, true)
	f.sendFromPort(vm, newDataFrame(vm.MAC))
	f.expectIdleTime(vm, 0, false)
}

func TestIdleTimeOfAnAgedAddressIsRepeatedToASwitchThatServesAgain(t *testing.T) {
	f, aged, moved := newFixture(t, nil), makeVM(1, false), makeVM(2, false)
	for _, vm := range []config.VM{aged, moved} {
		f.requireNoError(errors.Join(f.host.AddVM(f.Now, testRack, Arrival{VM: vm}), f.host.DeleteVM(f.Now, testRack, getKey(vm))))
	}
	f.RunFor(time.Second)
	f.sendIdleQuery(aged)
	f.host.SetCarrier(f.Now, testRack, f.Links[1].RouterID, false)
	f.RunFor(time.Second)
	f.host.SetCarrier(f.Now, testRack, f.Links[1].RouterID, true)
	f.RunFor(time.Second)
	answers := f.takeKind(packet.KindIdleQuery)
	if len(answers) != 1 || answers[0].Link != f.Links[1] || answers[0].RequestedAt != 0 || answers[0].IdleQuery.Key != getKey(aged) || answers[0].IdleQuery.Duration < 2*time.Second {
		t.Errorf("got %+v, expected one idle time of at least 2 s for %v, without RequestedAt", answers, aged.MAC)
	}
}
