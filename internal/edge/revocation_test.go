package edge

import (
	"testing"

	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/vrf"
)

func TestSwitchRevokesSubnetThatItsRackContradicts(t *testing.T) {
	f := newRoutingFixture(t, localRack)
	var records []*vrf.Record
	f.reflector.OnMessage = func(message wire.Message) {
		if message, hasRecords := message.(*wire.NetworkRecords); hasRecords {
			records = append(records, message.Records...)
		}
	}
	revived, later := newSubnetRecord(redNetwork, routedVNI, 1), newSubnetRecord(redNetwork, routedVNI, 2)
	f.reportSubnet(vrf.SubnetState{VNI: routedVNI, Version: 1})
	if f.reportSubnet(vrf.SubnetState{VNI: routedVNI, Version: 2, Network: redNetwork, Subnet: later.Value.(*vrf.Subnet)}); len(records) > 0 {
		t.Fatalf("the switch sent %+v, although the subnet has not left its network", records[0])
	}
	f.reportSubnet(vrf.SubnetState{VNI: routedVNI, Version: 5})
	if len(records) != 1 || records[0].Key != revived.Key || !records[0].Supersedes(revived) || records[0].Supersedes(later) {
		t.Errorf("the switch sent %+v, expected one tombstone that supersedes only its own record", records)
	}
}
