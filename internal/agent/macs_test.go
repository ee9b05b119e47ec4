package agent

import (
	"slices"
	"testing"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

const plainMAC, firstVirtualMAC, secondVirtualMAC fabric.MAC = 0x020000000009, 0x5e000101, 0x5e000102

func TestAttachRequestReservesVirtualMACs(t *testing.T) {
	both, first := []fabric.MAC{firstVirtualMAC, secondVirtualMAC}, []fabric.MAC{firstVirtualMAC}
	for name, test := range map[string]struct {
		request  api.VM
		expected []fabric.MAC
	}{
		"boot":                    {api.VM{}, both},
		"boot with an empty list": {api.VM{ReservedMACs: []fabric.MAC{}}, nil},
		"migration from 0.3":      {api.VM{IsMigration: true}, nil},
		"prepared from 0.3":       {api.VM{IsInactive: true}, nil},
		"migration":               {api.VM{IsMigration: true, ReservedMACs: first}, first},
		"with declared IPs":       {api.VM{IsInactive: true, Policy: api.Policy{IPs: []fabric.IP{fabric.IPv4(1).ToIP()}}}, both},
	} {
		test.request.MACs = []fabric.MAC{plainMAC, firstVirtualMAC, secondVirtualMAC}
		requireNoError(t, completeReservedMACs(&test.request))
		if listed, _ := test.request.SplitMACs(); !slices.Equal(listed, append([]fabric.MAC{plainMAC}, test.expected...)) {
			t.Errorf("%s: the listed MACs are %v, expected the virtual ones %v", name, listed, test.expected)
		}
	}
	for _, mac := range []fabric.MAC{plainMAC, secondVirtualMAC} {
		if completeReservedMACs(&api.VM{MACs: []fabric.MAC{plainMAC, firstVirtualMAC}, ReservedMACs: []fabric.MAC{mac}}) == nil {
			t.Errorf("reserved_macs may have %v", mac)
		}
	}
}

func TestOnlyListedMACsDistinguishSettings(t *testing.T) {
	macs := []fabric.MAC{firstVirtualMAC}
	without, learned, listed := &api.VM{}, &api.VM{MACs: macs}, &api.VM{MACs: macs, ReservedMACs: macs}
	if !hasSameSettings(without, learned) || !hasSameSettings(learned, listed) {
		t.Error("a learned MAC makes the settings differ")
	}
	if hasSameSettings(without, listed) || hasSameSettings(listed, without) {
		t.Error("a listed MAC does not make the settings differ")
	}
}
