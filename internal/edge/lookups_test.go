package edge

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
)

// A request replaces the reflector's filter before its log is flushed. So the change that follows a local one may be omitted.
func TestChangeBeforeTheAnswerToARequestResolvesNoKey(t *testing.T) {
	for _, isAnswered := range []bool{false, true} {
		f := newPartialFixture(config.ImportOnDemand)
		f.send(newAnswerEnd(testVNI))
		f.reflector.OnMessage = nil
		f.send(&wire.Offer{Segments: []wire.SegmentDigest{{VNI: testVNI, RecordCount: 9, Digest: 1}}})
		if f.RunFor(time.Second); isAnswered {
			f.send(newAnswerEnd(testVNI))
		}
		local, later := remoteAddress, remoteAddress
		local.Rack, later.Sequence = localRack, 2
		f.send(&wire.Addresses{Records: []fabric.Address{local}})
		tenant := f.edge.tenants.Find(testVNI)
		if tenant.IsResolved(remoteMAC) != isAnswered {
			t.Errorf("with isAnswered %t the change has resolved its key: %t", isAnswered, !isAnswered)
		}
		f.send(&wire.Addresses{IsBulk: true, Records: []fabric.Address{later}}, &wire.LookupComplete{Keys: wire.Keys{VNI: testVNI, MACs: []fabric.MAC{remoteMAC}}})
		if rack, _ := tenant.GetLocation(remoteMAC); rack != remoteRack {
			t.Errorf("with isAnswered %t the address is in rack %d, expected %d", isAnswered, rack, remoteRack)
		}
	}
}
