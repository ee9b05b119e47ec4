package edge

import (
	"testing"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/packet"
	"bilvane.example/evpn/internal/wire"
)

func TestSwitchThatReachesNoThirdPartyYieldsTheFloodLease(t *testing.T) {
	f := newVXLANFixture(t)
	l := f.edge.links.Find(localRack)
	if !l.HasFloodLease(f.Now) {
		t.Fatalf("the link has no flood lease at %d, expected one", f.Now)
	}
	f.send(&wire.Reachability{Removed: []fabric.RouterID{vtepID}})
	if f.RunFor(packet.FloodLeaseDuration); l.HasFloodLease(f.Now) {
		t.Error("a switch that gets no copies keeps the lease from its siblings")
	}
}
