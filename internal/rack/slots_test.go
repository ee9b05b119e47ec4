package rack

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
)

// A change is announced again when the reflectors return, so the ack of the earlier announcement can arrive while it waits.
func TestChangeThatIsAcceptedWhileItWaitsTakesNoSlot(t *testing.T) {
	f, seen := newFixture(t, nil), map[fabric.Key]bool{}
	f.addManagedVMs(testRack, 100, 0, maxWindowLimit)
	first := f.takeNew(10*time.Millisecond, seen)
	waiting := f.addManagedVMs(testRack, 100, maxWindowLimit, 1)
	f.RunFor(time.Millisecond)
	waiting = append(waiting, f.addManagedVMs(testRack, 100, maxWindowLimit+1, 1)...)
	f.RunFor(time.Millisecond)
	_, entry := f.host.racksByID[testRack].vms.findHosted(getKey(waiting[0]))
	if f.deliverAck(waiting[0], entry.sequence, entry.sequence, true); !entry.isAccepted() || !entry.isPending() {
		t.Fatalf("accepted is %t and pending %t after the ack of one link, expected both", entry.isAccepted(), entry.isPending())
	}
	f.deliverReceipts(f.Links[0], first[0])
	if f.takeNew(100*time.Millisecond, seen); !seen[getKey(waiting[1])] {
		t.Error("the change after the accepted one waits, although one slot has become free")
	}
}
