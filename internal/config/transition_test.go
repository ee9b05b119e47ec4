package config

import (
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
)

func listPeers(numbers ...int) (peers []Peer) {
	for _, number := range numbers {
		peers = append(peers, Peer{RouterID: fabric.RouterID(number), Address: fabric.Endpoint{IP: fabric.IPv4(number)}})
	}
	return peers
}

func TestRackKeepsRunningLinksDuringChange(t *testing.T) {
	replacement := Peer{RouterID: 9, Address: listPeers(2)[0].Address}
	var almostFull []Peer
	for number := 1; number < fabric.MaxLinksPerRack; number++ {
		almostFull = append(almostFull, listPeers(number)...)
	}
	for _, test := range [][3][]Peer{
		{listPeers(1, 2), listPeers(3, 4), listPeers(3, 4, 1, 2)},
		{almostFull, listPeers(1, 101, 102), slices.Concat(almostFull, listPeers(101))},
		{listPeers(1, 2), {replacement}, append([]Peer{replacement}, listPeers(1)...)},
	} {
		running, next := RackHost{Racks: []Rack{{ID: 1, Switches: test[0]}, {ID: 2}}}, RackHost{Racks: []Rack{{ID: 1, Switches: test[1]}}}
		if racks := next.KeepRemoved(running).Racks; len(racks) != 2 || !slices.Equal(racks[0].Switches, test[2]) || !slices.Equal(next.Racks[0].Switches, test[1]) {
			t.Errorf("from %v to %v: the racks are %v, expected the links %v", test[0], test[1], racks, test[2])
		}
	}
}

func TestKeptRackGivesUpVMsThatAreListedElsewhere(t *testing.T) {
	moved, renumbered, remaining := VM{VNI: 1, MAC: 1, IP: 1}, VM{VNI: 1, MAC: 2, IP: 2}, VM{VNI: 2, MAC: 1, IP: 1}
	running := RackHost{Racks: []Rack{{ID: 1}, {ID: 2, VMs: []VM{moved, renumbered, remaining}}}}
	next := RackHost{Racks: []Rack{{ID: 1, VMs: []VM{moved, {VNI: 1, MAC: 3, IP: renumbered.IP}}}}}
	racks := next.KeepRemoved(running).Racks
	if len(racks[0].VMs) != 2 || !slices.Equal(racks[1].VMs, []VM{remaining}) || running.Racks[1].VMs[0] != moved {
		t.Errorf("the racks are %v and the running ones %v, expected that only the kept copy of rack 2 loses two VMs", racks, running.Racks)
	}
}
