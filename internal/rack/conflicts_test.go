package rack

import (
	"fmt"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
)

// rivalRacks runs one VM in two racks, and gives each the acks of one table.
type rivalRacks struct {
	source, target *fixture
	key            fabric.Key
	// records has the last claim of each rack, by rack 1 for source and 2 for target.
	records map[*fixture]fabric.Address
}

// newRivalRacks starts the VM in source under the number 10. The clock of target is ahead by skew.
func newRivalRacks(t *testing.T, skew time.Duration, port Port) *rivalRacks {
	racks := &rivalRacks{source: newFixture(t, nil), target: newFixture(t, nil), key: getKey(makeVM(1, true)), records: map[*fixture]fabric.Address{}}
	racks.source.RunFor(max(0, -skew))
	racks.target.RunFor(max(0, skew))
	racks.source.requireNoError(racks.source.host.AddVM(racks.source.Now, testRack, Arrival{VM: makeVM(1, true), Sequence: 10, Port: port}))
	racks.runFor(time.Second)
	return racks
}

// runFor records the claims of both racks, and sends no ack.
func (racks *rivalRacks) runFor(duration time.Duration) {
	for index, f := range []*fixture{racks.source, racks.target} {
		f.RunFor(duration)
		for _, output := range f.TakeOutputs() {
			for _, entry := range output.Announcements {
				record := fabric.Address{Key: entry.Key, Sequence: entry.Sequence, Revision: entry.Revision, Rack: fabric.RackID(index + 1)}
				if entry.IsDeleted {
					record.Withdraw(1, false)
				}
				racks.records[f] = record
			}
		}
	}
}

// resolve rejects the lower claim until neither rack changes its own, and returns the rack of each winner.
func (racks *rivalRacks) resolve() (locations []fabric.RackID) {
	for range 10 {
		racks.runFor(time.Millisecond)
		loser, claim, winner := racks.source, racks.records[racks.source], racks.records[racks.target]
		if claim.Supersedes(&winner) {
			loser, claim, winner = racks.target, winner, claim
		}
		locations = append(locations, winner.Location())
		ack := loser.newAck(makeVM(1, true), claim.Sequence, winner.Sequence, false)
		ack.WinningRevision, ack.IsDeleted, ack.IsElsewhere = winner.Revision, winner.IsWithdrawn(), true
		loser.deliverAcks(ack)
		if racks.runFor(time.Millisecond); racks.records[loser] == claim {
			break
		}
	}
	return locations
}

func (racks *rivalRacks) attachTarget(arrival Arrival) {
	arrival.VM, arrival.Sequence = makeVM(1, true), 11
	racks.target.requireNoError(racks.target.host.AddVM(racks.target.Now, testRack, arrival))
}

func (racks *rivalRacks) activateVM(f *fixture) {
	f.requireNoError(f.host.ActivateVM(f.Now, testRack, racks.key))
	racks.runFor(time.Millisecond)
}

func (racks *rivalRacks) removeVM(f *fixture) {
	_, err := f.host.RemoveVM(testRack, racks.key)
	f.requireNoError(err)
}

// restartRack replaces the process of f by one that restores the VM.
func (racks *rivalRacks) restartRack(t *testing.T, f *fixture, port Port) {
	saved, err := f.host.GetVM(testRack, racks.key)
	f.requireNoError(err)
	next := newFixture(t, nil)
	next.RunFor(f.Now.Sub(next.Now))
	*f = *next
	f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{
		VM: saved.VM, Sequence: saved.Sequence, Revision: saved.Revision, LocationEpochTimes: saved.LocationEpochTimes, Port: port, IsRestored: true,
	}))
}

func (racks *rivalRacks) prepareDeparture() {
	racks.source.requireNoError(racks.source.host.Migrator.PrepareDeparture(racks.source.Now, testRack, racks.key, targetRack))
	racks.runFor(minPreparationTime)
}

func (racks *rivalRacks) abortMigration(port Port) {
	racks.removeVM(racks.source)
	racks.source.requireNoError(racks.source.host.AddVM(racks.source.Now, testRack, Arrival{
		VM: makeVM(1, true), Sequence: 11, Port: port, IsMigration: true, AbortedOffer: &Offer{Sequence: 11},
	}))
	racks.runFor(time.Millisecond)
}

func expectLastLocation(t *testing.T, locations []fabric.RackID, expected fabric.RackID) {
	t.Helper()
	if locations[len(locations)-1] != expected || len(locations) == 10 {
		t.Errorf("the address was in the racks %v, expected it to stay in rack %d", locations, expected)
	}
}

var clockSkews = []time.Duration{-40 * time.Millisecond, -5 * time.Millisecond, 0, 5 * time.Millisecond, 40 * time.Millisecond}

func TestLocationEpochAfterCancellationOutranksIt(t *testing.T) {
	for _, skew := range clockSkews {
		for name, arrival := range map[string]Arrival{"boot": {}, "migration": {IsMigration: true}, "inactive": {State: api.VMInactive}} {
			for _, isDeleted := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s, skew %v, deleted %t", name, skew, isDeleted), func(t *testing.T) {
					racks := newRivalRacks(t, skew, &recordingPort{})
					racks.prepareDeparture()
					if racks.activateVM(racks.source); isDeleted {
						racks.source.requireNoError(racks.source.host.DeleteVM(racks.source.Now, testRack, racks.key))
					}
					arrival.Port = &recordingPort{}
					racks.attachTarget(arrival)
					racks.activateVM(racks.target)
					locations := racks.resolve()
					if expectLastLocation(t, locations, 2); skew >= 0 && len(locations) > 1 {
						t.Errorf("the address was in the racks %v, expected only rack 2", locations)
					}
				})
			}
		}
	}
}

func TestCancellationOutranksDetachedTarget(t *testing.T) {
	for _, skew := range clockSkews {
		for expected, isDeleted := range []bool{true, false} {
			t.Run(fmt.Sprintf("skew %v, deleted %t", skew, isDeleted), func(t *testing.T) {
				racks := newRivalRacks(t, skew, &recordingPort{})
				racks.attachTarget(Arrival{State: api.VMInactive, Port: &recordingPort{}})
				racks.prepareDeparture()
				racks.activateVM(racks.target)
				racks.removeVM(racks.target)
				if racks.activateVM(racks.source); isDeleted {
					racks.source.requireNoError(racks.source.host.DeleteVM(racks.source.Now, testRack, racks.key))
				}
				expectLastLocation(t, racks.resolve(), fabric.RackID(expected))
			})
		}
	}
}

func TestDeletionAtSourceLeavesAttachedGuestOfTarget(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		racks := newRivalRacks(t, 0, &recordingPort{})
		racks.attachTarget(Arrival{State: api.VMInactive, Port: &recordingPort{}})
		racks.prepareDeparture()
		racks.activateVM(racks.target)
		racks.runFor(time.Second)
		racks.activateVM(racks.source)
		if racks.source.requireNoError(racks.source.host.DeleteVM(racks.source.Now, testRack, racks.key)); isRestarted {
			racks.restartRack(t, racks.target, &recordingPort{})
		}
		expectLastLocation(t, racks.resolve(), 2)
	}
}

func TestAbortOutranksCrashedTargetButNotNextLocationEpoch(t *testing.T) {
	for _, skew := range clockSkews {
		t.Run(fmt.Sprint("crashed target, skew ", skew), func(t *testing.T) {
			racks := newRivalRacks(t, skew, &recordingPort{})
			racks.attachTarget(Arrival{IsMigration: true, Port: &recordingPort{}})
			racks.runFor(time.Millisecond)
			racks.abortMigration(&recordingPort{})
			racks.restartRack(t, racks.target, &recordingPort{})
			racks.restartRack(t, racks.source, &recordingPort{})
			expectLastLocation(t, racks.resolve(), 1)
		})
		if skew >= 0 {
			t.Run(fmt.Sprint("next location epoch, skew ", skew), func(t *testing.T) {
				racks := newRivalRacks(t, skew, &recordingPort{})
				racks.abortMigration(&recordingPort{})
				racks.attachTarget(Arrival{Port: &recordingPort{}})
				expectLastLocation(t, racks.resolve(), 2)
			})
		}
	}
}

func TestRestartedTargetWithoutPortYieldsToAbortButNotToDuplicate(t *testing.T) {
	for isAborted, expected := range map[bool]api.VMState{true: api.VMSuperseded, false: api.VMPending} {
		racks := newRivalRacks(t, 0, nil)
		racks.attachTarget(Arrival{IsMigration: true})
		racks.restartRack(t, racks.target, nil)
		racks.target.deliverAck(makeVM(1, true), 11, 11, true)
		if racks.runFor(time.Second); isAborted {
			racks.abortMigration(nil)
		}
		racks.resolve()
		racks.target.expectState(makeVM(1, true), expected)
	}
}

func TestDeletionOutranksEarlierActivationInOtherRack(t *testing.T) {
	racks := newRivalRacks(t, 0, nil)
	racks.target.requireNoError(racks.target.host.AddVM(racks.target.Now, testRack, Arrival{VM: makeVM(1, true), Sequence: 10}))
	for _, f := range []*fixture{racks.source, racks.target} {
		racks.runFor(time.Second)
		racks.activateVM(f)
	}
	racks.restartRack(t, racks.source, nil)
	racks.target.requireNoError(racks.target.host.DeleteVM(racks.target.Now, testRack, racks.key))
	expectLastLocation(t, racks.resolve(), fabric.NoRack)
}

func TestDeletionAfterCancellationIsSavedWhileItIsRetained(t *testing.T) {
	racks := newRivalRacks(t, 0, nil)
	racks.prepareDeparture()
	racks.activateVM(racks.source)
	f := racks.source
	f.requireNoError(f.host.DeleteVM(f.Now, testRack, racks.key))
	f.deliverAck(makeVM(1, true), 10, 10, true)
	for _, isExpected := range []bool{true, false} {
		if f.RunFor(deletionRetention * 3 / 4); f.host.IsDeletionPending(testRack, racks.key) != isExpected {
			t.Errorf("expected a pending deletion: %t", isExpected)
		}
	}
}

func TestRestoredVMRecognizesItsUnsavedNumber(t *testing.T) {
	const claimedAt = fabric.Timestamp(1000 * time.Second)
	for name, test := range map[string]struct {
		saved, winningRevision fabric.Timestamp
		isElsewhere            bool
		expected               resolution
	}{
		"unsaved reclaim":      {saved: -claimedAt, winningRevision: claimedAt + 1, expected: resolutionReclaim},
		"unsaved renumbering":  {saved: claimedAt, winningRevision: claimedAt, expected: resolutionRepeat},
		"later location epoch": {saved: -claimedAt, winningRevision: claimedAt.Add(time.Second), expected: resolutionYield},
		"another rack":         {saved: -claimedAt, winningRevision: claimedAt + 1, isElsewhere: true, expected: resolutionYield},
	} {
		entry := vm{version: version{sequence: 10}, vmSettings: vmSettings{isManaged: true, hasPort: true}, provenance: provenanceVerified}
		entry.restore(test.saved, LocationEpochTimes{})
		ack := packet.Ack{WinningSequence: 12, WinningRevision: test.winningRevision, IsElsewhere: test.isElsewhere}
		if result := entry.resolveRejection(&ack, &fabric.Address{Sequence: 12, Revision: test.winningRevision}); result != test.expected {
			t.Errorf("%s: the resolution is %d, expected %d", name, result, test.expected)
		}
	}
}
