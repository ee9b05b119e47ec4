package rack

import (
	"testing"
	"time"

	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/packet"
)

func (f *fixture) expectSilence(vm config.VM, expected time.Duration, isConfirmed bool) {
	f.t.Helper()
	f.TakeOutputs()
	f.Deliver(f.Links[1], packet.Packet{Kind: packet.KindSilence, RequestedAt: 7, Silence: packet.Silence{Key: getKey(vm)}})
	reply := f.TakeOutputs()[0]
	if reply.Link != f.Links[1] || reply.RequestedAt != 7 || reply.Silence != (packet.Silence{Key: getKey(vm), Duration: expected, IsConfirmed: isConfirmed}) {
		f.t.Errorf("got %+v, expected a silence of %v with confirmation %v", reply.Silence, expected, isConfirmed)
	}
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
