package rack

import (
	"testing"
	"time"

	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/link/bfd"
)

func TestFloodLeaseHasOneHolderAtATime(t *testing.T) {
	f := newFixture(t, nil)
	expectGrant := func(state string, linkIndex int, expected bool) {
		t.Helper()
		f.TakeOutputs()
		f.Deliver(f.Links[linkIndex], packet.Packet{Kind: packet.KindFloodLease, RequestedAt: 77})
		outputs := f.TakeOutputs()
		if isGranted := len(outputs) == 1 && outputs[0].RequestedAt == 77 && outputs[0].Link == f.Links[linkIndex]; isGranted != expected {
			t.Errorf("%s: link %d got %+v, expected grant %v", state, linkIndex, outputs, expected)
		}
	}
	expectGrant("a lease of the previous process may be valid", 0, false)
	f.RunFor(packet.FloodLeaseDuration)
	expectGrant("no holder", 0, true)
	f.RunFor(packet.FloodLeaseDuration / 2)
	expectGrant("renewal", 0, true)

	f.Links[0].Session.SetDiagnostic(bfd.AdministrativelyDown)
	f.RunFor(packet.FloodLeaseDuration - time.Millisecond)
	expectGrant("the holder is on standby", 0, false)
	expectGrant("the renewed lease is valid", 1, false)
	f.RunFor(time.Millisecond)
	expectGrant("the lease has expired", 1, true)

	f.Links[0].Session.SetDiagnostic(bfd.NoDiagnostic)
	f.RunFor(packet.FloodLeaseDuration / 2)
	expectGrant("the previous holder has returned", 0, false)
}

func TestFloodLeaseOutlastsPlannedRestart(t *testing.T) {
	previous, next := newFixture(t, nil), newFixture(t, nil)
	previous.RunFor(packet.FloodLeaseDuration)
	previous.Deliver(previous.Links[1], packet.Packet{Kind: packet.KindFloodLease})
	handover := previous.host.ExportHandover(previous.Now)
	// The links of a fixture are up already.
	handover.Racks[0].Links = nil
	next.host.ResumeHandover(next.Now, handover)
	for linkIndex, expectedCount := range []int{0, 1} {
		next.Deliver(next.Links[linkIndex], packet.Packet{Kind: packet.KindFloodLease})
		if outputs := next.TakeOutputs(); len(outputs) != expectedCount {
			t.Errorf("link %d got %+v, expected %d grants", linkIndex, outputs, expectedCount)
		}
	}
}
