package edge

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
)

// newFillingFixture returns a switch that has requested the fill of testVNI.
func newFillingFixture() *fixture {
	f := newPartialFixture(config.ImportLocal)
	// The fill follows the comparison of the partial table.
	f.send(newAnswerEnd(testVNI))
	f.RunFor(time.Second)
	return f
}

func TestFillCountsTheAddressesOfALinkThatIsAddedDuringIt(t *testing.T) {
	const addedRack fabric.RackID = 77
	f := newFillingFixture()
	makeRecord := func(mac fabric.MAC) fabric.Address {
		return fabric.Address{Key: fabric.Key{VNI: testVNI, MAC: mac}, Rack: addedRack, Sequence: 1}
	}
	f.send(&wire.Addresses{IsBulk: true, Records: []fabric.Address{localAddress, makeRecord(0x020000007701)}})
	if err := f.reconfigureLinks(localRack, addedRack); err != nil {
		t.Fatal(err)
	}
	// The change of the racks repeats the request.
	f.send(&wire.Addresses{IsBulk: true, Records: []fabric.Address{makeRecord(0x020000007702)}}, newAnswerEnd(testVNI))
	f.RunFor(time.Second)
	f.send(newAnswerEnd(testVNI))
	f.RunFor(time.Second)
	tenant := f.edge.tenants.Find(testVNI)
	if count := f.edge.links.Find(addedRack).Usage.AddressCount; !tenant.IsComplete() || count != 2 || len(tenant.AppendTracked(nil)) != 3 {
		t.Errorf("the tenant segment is %v with %d local records, and the link counts %d, expected a complete one with 3 and 2", tenant.GetState(), len(tenant.AppendTracked(nil)), count)
	}
}

func TestFillKeepsTheLaterRecordOfEachResolvedKey(t *testing.T) {
	f := newFillingFixture()
	tenant := f.edge.tenants.Find(testVNI)
	// The first has changed in the fill only, and the second is in the partial table only.
	moved, resolved := localAddress, fabric.Address{Key: fabric.Key{VNI: testVNI, MAC: 0x020000007701}, Rack: remoteRack, Sequence: 1}
	moved.Rack, moved.Sequence = remoteRack, moved.Sequence+1
	replicaHost{f.edge}.MergeAddress(f.Now, &tenant.Import, &resolved, true)
	f.send(&wire.Addresses{IsBulk: true, Records: []fabric.Address{moved}}, newAnswerEnd(testVNI))
	for _, expected := range []fabric.Address{moved, resolved} {
		if actual, _ := tenant.Get(expected.MAC); actual != expected {
			t.Errorf("the table has %v, expected %v", actual, expected)
		}
	}
	if !tenant.IsComplete() || tenant.HasLocalAddress() || f.edge.tenants.CountLive() != tenant.CountLive() {
		t.Errorf("the tenant segment is %v with HasLocalAddress %t, and the switch counts %d of its %d addresses", tenant.GetState(), tenant.HasLocalAddress(), f.edge.tenants.CountLive(), tenant.CountLive())
	}
}
