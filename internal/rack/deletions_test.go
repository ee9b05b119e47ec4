package rack

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
)

func TestRetainedDeletionOutlastsOnlyItsOwnTombstone(t *testing.T) {
	for _, isElsewhere := range []bool{false, true} {
		f, vm := newManagedFixture(t)
		f.requireNoError(f.host.DeleteVM(f.Now, testRack, getKey(vm)))
		acceptance := f.newAck(vm, 10, 10, true)
		acceptance.IsDeleted = true
		rejection := acceptance
		rejection.IsAccepted, rejection.IsElsewhere = false, isElsewhere
		f.deliverAcks(acceptance, rejection)
		f.RunFor(time.Second)
		f.TakeOutputs()
		if f.host.AnnounceAll(f.Now); isElsewhere {
			f.expectOutputs(deletionRepeatDelay)
		} else {
			f.expectOutputs(deletionRepeatDelay, "1.999999999s #10 deleted")
		}
	}
}

// A reflector ignores a withdrawal whose claim time is below the watermark and below that of the VM's former rack.
func TestRejectedDeletionWithoutRevisionKeepsItsClaimTime(t *testing.T) {
	f, vm := newFixture(t, nil), makeVM(1, true)
	sequence := f.host.readWallClock(f.Now)
	f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: vm, IsMigration: true, Sequence: sequence}))
	f.RunFor(time.Second)
	f.requireNoError(f.host.DeleteVM(f.Now, testRack, getKey(vm)))
	f.RunFor(time.Second)
	f.TakeOutputs()
	f.deliverAck(vm, sequence, sequence, false)
	f.RunFor(time.Millisecond)
	if repeated := f.TakeOutputs()[0].Announcements[0]; !repeated.IsDeleted || repeated.Revision != fabric.Timestamp(sequence)+1 {
		t.Errorf("the rack announces %+v, expected a deletion with revision %d", repeated, sequence+1)
	}
}
