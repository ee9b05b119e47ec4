package rack

import (
	"testing"
	"time"
)

func TestRetainedDeletionOutlastsOnlyItsOwnTombstone(t *testing.T) {
	for _, isElsewhere := range []bool{false, true} {
		f, vm := newManagedFixture(t)
		f.requireNoError(f.host.DeleteVM(f.Now, testRack, getKey(vm)))
		acceptance := f.newVerdict(vm, 10, 10, true)
		acceptance.IsDeleted = true
		rejection := acceptance
		rejection.IsAccepted, rejection.IsElsewhere = false, isElsewhere
		f.deliverVerdicts(acceptance, rejection)
		f.RunFor(time.Second)
		f.TakeOutputs()
		if f.host.AnnounceAll(f.Now); isElsewhere {
			f.expectOutputs(deletionRepeatDelay)
		} else {
			f.expectOutputs(deletionRepeatDelay, "1.999999999s #10 deleted")
		}
	}
}
