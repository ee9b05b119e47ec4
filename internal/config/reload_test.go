package config

import (
	"slices"
	"testing"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

func TestChangesNameListElementsByIdentity(t *testing.T) {
	first, second := Peer{RouterID: 1, Address: DefaultListen}, Peer{RouterID: 2, Address: DefaultListen}
	running := Switch{Reflectors: []Peer{first, second}, Links: []Link{{Rack: 5, Address: DefaultListen}, {Rack: 6, Address: DefaultListen}}}
	next := Switch{Reflectors: []Peer{second, first}, Links: running.Links[1:], Router: Router{Site: 1}}
	expected := []api.ConfigChange{
		{Key: "links[5].address", From: "127.0.0.1:1790"},
		{Key: "reflectors", From: "0.0.0.1,0.0.0.2", To: "0.0.0.2,0.0.0.1"},
		{Key: "site", From: "0", To: "1", NeedsRestart: true},
	}
	if changes, err := ListChanges(running, next); err != nil || !slices.Equal(changes, expected) {
		t.Errorf("ListChanges = %+v, %v, expected %+v", changes, err, expected)
	}
}

func TestOnlyNewRackTakesVMsWithoutRestart(t *testing.T) {
	vms := []VM{{VNI: 1, MAC: 2, IP: 3}}
	for rack, needsRestart := range map[fabric.RackID]bool{1: true, 2: false} {
		changes, err := ListChanges(RackHost{Racks: []Rack{{ID: 1}}}, RackHost{Racks: []Rack{{ID: rack, VMs: vms}}})
		if err != nil || len(changes) != 1 || changes[0].NeedsRestart != needsRestart {
			t.Errorf("a VM in rack %d gave %+v, %v", rack, changes, err)
		}
	}
}
