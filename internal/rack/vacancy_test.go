package rack

import (
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/internal/codec/packet"
)

func TestSupersededGuestIsProbedOnlyAfterVacancy(t *testing.T) {
	vm := makeVM(1, true)
	f, port := newPortFixture(t, Arrival{VM: vm, Sequence: 10, State: api.VMSuperseded, IsRestored: true})
	for _, link := range f.Links {
		f.Deliver(link, packet.Packet{Kind: packet.KindPathRequest, RequestedAt: f.Now, LastSeen: packet.LastSeen{Epoch: 1}})
	}
	f.RunFor(3500 * time.Millisecond)
	if queryCount := len(f.takeKind(packet.KindAnnouncements)); queryCount != 3*len(f.Links) || len(port.frames) > 0 {
		t.Fatalf("sent %d queries and %d probes, expected %d and none", queryCount, len(port.frames), 3*len(f.Links))
	}
	if f.deliverAcks(packet.NewVacancy(getKey(vm))); len(port.frames) == 0 {
		t.Error("the guest was not probed")
	}
	f.expectState(vm, api.VMSuperseded)
}
