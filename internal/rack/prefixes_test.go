package rack

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/vrf"
)

func TestRestoredVMsKeepTheirSlots(t *testing.T) {
	prefixes := []netip.Prefix{netip.MustParsePrefix("10.244.0.0/16")}
	restored, missing, added := fabric.Key{VNI: 1, MAC: 1}, fabric.Key{VNI: 1, MAC: 2}, fabric.Key{VNI: 1, MAC: 3}
	var table prefixTable
	if !table.reserveSlots(restored, []int{2}) || !table.reserveSlots(missing, []int{0}) {
		t.Fatal("reserveSlots refused a free slot")
	}
	for _, slots := range [][]int{{2}, {-1}, {vrf.MaxRackSlots}, {5, 5}} {
		if table.reserveSlots(added, slots) {
			t.Errorf("reserveSlots accepted %v", slots)
		}
	}
	table.setPrefixes(added, prefixes)
	table.setPrefixes(restored, prefixes)
	table.releaseReservations()
	if slices.Sort(table.freeSlots); table.slots[2].VM != restored || table.slots[3].VM != added || !slices.Equal(table.freeSlots, []int{0, 1}) {
		t.Errorf("the slots are %v and the free ones %v, expected the VMs in 2 and 3, and 0 and 1 free", table.byVM, table.freeSlots)
	}
	if !slices.Equal(table.unsaved, []fabric.Key{added, missing}) {
		t.Errorf("unsaved is %v, expected %v and %v", table.unsaved, added, missing)
	}
}

// A switch that is cut off tags its frames with the former network, and may answer a report with it.
func TestRackRejectsFormerNetwork(t *testing.T) {
	var r rack
	r.setSubnetState(vrf.SubnetState{VNI: 1, Version: 2, Network: 7})
	for network, isExpected := range map[vrf.NetworkID]bool{6: false, 7: true} {
		frame := network.GetTag().AppendTo(fabric.MAC(1).AppendTo(nil))
		if isRouted, isAdmitted := r.admitFrame(1, append(frame, 8, 0)); !isRouted || isAdmitted != isExpected {
			t.Errorf("a frame of network %v: isRouted is %t and isAdmitted %t, expected true and %t", network, isRouted, isAdmitted, isExpected)
		}
	}
	if outdated := (vrf.SubnetState{VNI: 1, Version: 1, Network: 6, IsCurrent: true}); outdated.Replaces(new(r.getSubnetState(1))) {
		t.Error("version 1 replaces version 2")
	}
}

func TestPrefixesOutlastOnlyAMigration(t *testing.T) {
	vm, policy := makeVM(1, true), api.Policy{Prefixes: []netip.Prefix{netip.MustParsePrefix("203.0.113.10/32")}}
	for name, endHosting := range map[string]func(*fixture){
		"migration": func(f *fixture) {
			_, err := f.host.RemoveVM(testRack, getKey(vm))
			f.requireNoError(err)
		},
		"deletion": func(f *fixture) { f.requireNoError(f.host.DeleteVM(f.Now, testRack, getKey(vm))) },
		"failure": func(f *fixture) {
			f.host.FailVM(testRack, getKey(vm))
			f.requireNoError(f.host.UpdatePort(f.Now, testRack, &Arrival{VM: vm, Policy: policy}))
		},
	} {
		f, _ := newPortFixture(t, Arrival{VM: vm, Policy: policy})
		isDeclared := func() bool { return f.host.racksByID[testRack].routing.prefixes.byVM[getKey(vm)] != nil }
		endHosting(f)
		if f.RunFor(time.Second); isDeclared() != (name == "migration") {
			t.Errorf("1 s after the %s the prefix is declared: %t", name, isDeclared())
		}
		if f.RunFor(packet.MaxDowntime); isDeclared() {
			t.Errorf("the prefix is still declared 6 s after the %s", name)
		}
	}
}
