package sim

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/agent"
	"bilvane.example/evpn/internal/lab/faults"
)

func TestIncomingPortTakesSettingsAndSilentGuestAndEndsWithDevice(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		m := &interruptedMigration{lifecycleModel: startLifecycleModel(t, 3), target: rackC}
		m.vm = api.VM{Rack: rackA, VNI: modelVNIs[0], MAC: 0x0200_0000_7777, IP: 0x0a07_0707, IsManaged: true, TAP: "source", EndsWithDevice: true}
		incoming := m.vm
		incoming.Rack, incoming.TAP, incoming.IsInactive, incoming.IsIncoming = m.target, "destination", true, true
		m.vm.IPs, m.vm.EgressRate = []fabric.IP{m.vm.IP.ToIP()}, 10_000_000
		for index := range api.MaxPrefixes {
			m.vm.Prefixes = append(m.vm.Prefixes, netip.PrefixFrom(netip.AddrFrom4([4]byte{172, 16, byte(index >> 8), byte(index)}), 32))
		}
		source, destination := m.createDevice("source"), m.createDevice("destination")
		m.guestDevice = source
		_, err := callRack(m, rackA, (*agent.Agent).AttachVM, m.vm)
		m.requireNoError(err)
		m.runGuest(time.Second)

		var links []faults.Link
		for _, id := range m.layout.GetRack(rackA).Switches {
			links = append(links, faults.Link{Rack: rackA, Switch: m.layout.Nodes[id].RouterID})
		}
		repair := m.addCondition(faults.Fault{Kind: faults.Impair, Links: links, Impairment: faults.Impairment{Loss: 0.1, Reorder: 0.2}})
		attached, err := callRack(m, m.target, (*agent.Agent).AttachVM, incoming)
		if repair(); err != nil || !api.IsEqualPolicy(&attached.Policy, &m.vm.Policy) {
			t.Fatalf("the incoming port has %d prefixes and the rate %d, with the error %v; expected the source's settings", len(attached.Prefixes), attached.EgressRate, err)
		}
		m.runGuest(10 * time.Second)
		if _, err := callRack(m, rackA, (*agent.Agent).UpdateVM, api.UpdateRequest{VMName: m.vm.GetName(), EgressRate: new(api.BitRate)}); api.GetErrorCode(err) != api.CodeWrongState {
			t.Errorf("an update of the source alone returned %v, expected %s", err, api.CodeWrongState)
		}

		// The guest sends no RARP, nor any other frame.
		m.guestDevice = nil
		m.wakeRackHost(rackA)
		source.Delete()
		m.runGuest(convergenceDeadline)
		if _, err := m.findHost(rackA).GetVM(rackA, m.vm.GetName().GetKey()); err == nil || m.getLocation() != m.target {
			t.Errorf("the address is in rack %d, and the source's port has the error %v; expected rack %d and no such port", m.getLocation(), err, m.target)
		}
		// The guest, which only answers probes, stays durable at the destination.
		m.guestDevice, m.nextGuestFrameAt = destination, fabric.Never
		m.runGuest(convergenceDeadline)
		if status, _ := m.findHost(m.target).GetVM(m.target, m.vm.GetName().GetKey()); status.State != api.VMDurable || !destination.IsWatched() {
			t.Errorf("the destination's port is %q, expected a durable one that has its device", status.State)
		}
	})
}
