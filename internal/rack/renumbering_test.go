package rack

import (
	"testing"
	"time"

	"bilvane.example/evpn/internal/codec/packet"
)

func TestRenumberedGuestIsNotSuperseded(t *testing.T) {
	vm := makeVM(1, true)
	f, _ := newPortFixture(t, Arrival{VM: vm, Sequence: 1})
	f.RunFor(100 * time.Millisecond)
	_, entry := f.host.racks[0].vms.findHosted(getKey(vm))
	revision := entry.revision
	rejection := packet.Ack{Key: getKey(vm), Sequence: 1, Revision: revision, WinningSequence: 5, WinningRevision: 1, IsElsewhere: true}
	f.Deliver(f.Links[0], packet.Packet{Kind: packet.KindAcks, Acks: []packet.Ack{packet.NewRenumbering(getKey(vm), 5), rejection}})
	if entry.activity != activityActive || entry.sequence != 5 || entry.revision != revision {
		t.Errorf("the VM has activity %d and version %d, %d, expected an active one with 5, %d", entry.activity, entry.sequence, entry.revision, revision)
	}
}
