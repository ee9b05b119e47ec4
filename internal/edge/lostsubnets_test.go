package edge

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/vrf"
)

func TestSwitchIsNotSettledWithoutTheSubnetOfARack(t *testing.T) {
	f, subnet := newConvergedFixture(t), newSubnetRecord(redNetwork, testVNI, 1)
	reportAndCheck := func(expected bool) {
		t.Helper()
		f.RunFor(2 * time.Second)
		f.reportSubnet(vrf.SubnetState{VNI: testVNI, Version: 1, Network: redNetwork, Subnet: subnet.Value.(*vrf.Subnet)})
		reasons := f.edge.GetStatus(f.Now).Reasons
		if slices.Contains(reasons, api.Reason{Kind: api.ReasonSubnetLost, Rack: localRack, VNI: testVNI}) != expected {
			t.Errorf("the reasons are %q, expected subnet_lost to be among them: %v", reasons, expected)
		}
	}
	reportAndCheck(true)
	f.send(&wire.NetworkRecords{Records: []*vrf.Record{{Key: vrf.GetNetworkKey(redNetwork), Sequence: 1, Value: &vrf.Network{Name: "red", VNI: 9001}}, subnet}})
	reportAndCheck(false)
}
