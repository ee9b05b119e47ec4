package edge

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/codec/wire"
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

func TestDampedLinkYieldsTheFloodLeaseToSibling(t *testing.T) {
	for _, hasSibling := range []bool{true, false} {
		f, sibling := newVXLANFixture(t), remoteAttachment
		if sibling.Rack = localRack; hasSibling {
			f.send(&wire.Attachments{Records: []fabric.Attachment{sibling}}, &wire.Reachability{Added: []fabric.RouterID{sibling.Switch}})
		}
		for range 2 {
			f.edge.links.SetCarrier(f.Now, localRack, false)
			f.RunFor(settleTime)
			f.edge.links.SetCarrier(f.Now, localRack, true)
			f.RunFor(time.Second)
		}
		if l := f.edge.links.Find(localRack); !l.IsWorking() || l.HasFloodLease(f.Now) == hasSibling {
			t.Errorf("IsWorking is %t and HasFloodLease %t after two failures, while hasSibling is %t", l.IsWorking(), l.HasFloodLease(f.Now), hasSibling)
		}
	}
}
