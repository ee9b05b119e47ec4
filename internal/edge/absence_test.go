package edge

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
)

// locationObserver holds the last observed rack of each address.
type locationObserver struct {
	node.NopObserver
	racks map[fabric.Key]fabric.RackID
}

func (observer locationObserver) ObserveAddress(_ fabric.Instant, key fabric.Key, rack fabric.RackID) {
	observer.racks[key] = rack
}

func TestEmptyAnswerToALookupHidesNoRecordFromTheObserver(t *testing.T) {
	f, observer := newPartialFixture(config.ImportOnDemand), locationObserver{racks: map[fabric.Key]fabric.RackID{}}
	f.edge.device.Observer = observer
	tenant, record := f.edge.tenants.Find(testVNI), remoteAddress
	f.reflector.OnMessage = func(message wire.Message) {
		if request, isLookup := message.(*wire.Lookup); isLookup {
			f.reflector.Send(&wire.LookupComplete{Keys: request.Keys})
		}
	}
	f.edge.tenants.LookUpAddress(f.Now, tenant, remoteMAC)
	f.edge.mergeRecord(f.Now, tenant, &record)
	if f.RunFor(time.Second); tenant.IsLookupPending(remoteMAC) || observer.racks[record.Key] != remoteRack {
		t.Errorf("the lookup is pending: %t, and the observer has rack %d, expected %d", tenant.IsLookupPending(remoteMAC), observer.racks[record.Key], remoteRack)
	}
}
