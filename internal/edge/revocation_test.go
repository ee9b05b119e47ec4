package edge

import (
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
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

func TestHeldFrameDoesNotOutliveTheLastPortOfItsRack(t *testing.T) {
	f := newConvergedFixture(t)
	f.receiveFrame(newFrame(localMAC, otherMAC))
	notice := packet.Packet{Kind: packet.KindMigration, Rack: localRack, Key: fabric.Key{VNI: testVNI, MAC: localMAC + 100}}
	f.injectDatagram(node.DataChannel, rackHost.Address, packet.Append(nil, &notice))
	f.receiveFrame(newFrame(localMAC, otherMAC))
	if f.send(newAddressUpdate(otherMAC, 0, 1)); len(f.takeFrames(remoteSwitch.Address)) != 1 {
		t.Error("expected that only the frame after the notice is tunneled")
	}
}
