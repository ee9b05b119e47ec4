package rack

import (
	"errors"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/rack/racktest"
)

const targetRack = testRack + 1

func newNumberedFrame(destination config.VM, number int) []byte {
	return packet.AppendUDP(nil, &packet.UDP{SourceMAC: makeVM(99, false).MAC, DestinationMAC: destination.MAC, SourcePort: uint16(number)})
}

func (f *fixture) takeKind(kind packet.Kind) []racktest.Output {
	f.RunFor(0)
	return slices.DeleteFunc(f.TakeOutputs(), func(output racktest.Output) bool { return output.Kind != kind })
}

func TestInactivePortGetsItsQueueOnceAndInOrder(t *testing.T) {
	vm := makeVM(1, true)
	f, port := newPortFixture(t, Arrival{VM: vm, State: api.VMInactive})
	f.deliverFrame(0, testVNI, newNumberedFrame(vm, 9999))
	f.RunFor(packet.MaxDowntime + time.Second)
	var expected [][]byte
	for number := range maxQueuedFrames + 1 {
		expected = append(expected, newNumberedFrame(vm, number))
		f.deliverFrame(number%linkCount, testVNI, expected[number])
	}
	for range 2 {
		f.requireNoError(f.host.ActivateVM(f.Now, testRack, getKey(vm)))
	}
	if !slices.EqualFunc(port.frames, expected[:maxQueuedFrames], slices.Equal) || f.host.counters.MigrationQueue != 2 {
		t.Errorf("the port got %d frames and %d were dropped, expected the first %d without the expired one", len(port.frames), f.host.counters.MigrationQueue, maxQueuedFrames)
	}
}

func TestSourceAnswersOnlyUndeliveredFramesWithNack(t *testing.T) {
	vm, id := makeVM(1, true), packet.CopyID{Switch: 5, Number: 6}
	f, port := newPortFixture(t, Arrival{VM: vm})
	expectDelivery := func(phase string, isDelivered bool) {
		t.Helper()
		port.frames = nil
		f.Deliver(f.Links[1], packet.Packet{Kind: packet.KindLinkFrame, VNI: testVNI, CopyID: id, Frame: newNumberedFrame(vm, 1)})
		nacks := f.takeKind(packet.KindNack)
		if len(port.frames)+len(nacks) != 1 || (len(nacks) == 0) != isDelivered || !isDelivered && (nacks[0].CopyID != id || nacks[0].Target != targetRack) {
			t.Errorf("%s: got %d frames on the port and the nacks %+v, expected a delivery: %v", phase, len(port.frames), nacks, isDelivered)
		}
	}
	prepareAndPause := func() {
		f.requireNoError(f.host.Migrator.PrepareDeparture(f.Now, testRack, getKey(vm), targetRack))
		expectDelivery("prepared", true)
		f.requireNoError(f.host.Migrator.PauseVM(f.Now, testRack, getKey(vm)))
		expectDelivery("paused", false)
	}
	prepareAndPause()
	f.requireNoError(f.host.ActivateVM(f.Now, testRack, getKey(vm)))
	expectDelivery("canceled", true)
	prepareAndPause()
	f.RunFor(packet.MaxDowntime + time.Second)
	expectDelivery("after the timeout of the pause", true)

	if err := f.host.Migrator.PauseVM(f.Now, testRack, getKey(vm)); !errors.Is(err, ErrNoDeparture) {
		t.Errorf("a pause without a departure returns %v, expected ErrNoDeparture", err)
	}
	for _, target := range []fabric.RackID{fabric.NoRack, testRack, fabric.MaxRackID + 1} {
		if err := f.host.Migrator.PrepareDeparture(f.Now, testRack, getKey(vm), target); !errors.Is(err, ErrTargetRack) {
			t.Errorf("a departure to rack %d returns %v, expected ErrTargetRack", target, err)
		}
	}
	f.requireNoError(f.host.Migrator.PrepareDeparture(f.Now, testRack, getKey(vm), targetRack))
	_, err := f.host.RemoveVM(testRack, getKey(vm))
	f.requireNoError(err)
	expectDelivery("detached", false)
}

func TestRepeatedNackReleasesOneCopy(t *testing.T) {
	vm, sender := makeVM(1, true), makeVM(99, true)
	f, port := newPortFixture(t, Arrival{VM: vm, State: api.VMInactive})
	f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: sender}))
	for number := range 2 {
		_, err := f.host.SendFrame(f.Now, testRack, testVNI, newNumberedFrame(vm, number))
		f.requireNoError(err)
	}
	second := f.takeKind(packet.KindLinkFrame)[1]
	for range 2 {
		f.Deliver(second.Link, packet.Packet{Kind: packet.KindNack, CopyID: second.CopyID, Target: testRack, ExcludedRack: targetRack})
	}
	f.requireNoError(f.host.ActivateVM(f.Now, testRack, getKey(vm)))
	if !slices.EqualFunc(port.frames, [][]byte{newNumberedFrame(vm, 1)}, slices.Equal) {
		t.Errorf("the port got %x, expected only the second frame", port.frames)
	}
}

func TestMigratedGuestGetsBroadcastsFromItsArrival(t *testing.T) {
	vm, broadcast := makeVM(1, true), packet.AppendRARP(nil, 2)
	for name, arrival := range map[string]Arrival{"prepared": {VM: vm, State: api.VMInactive}, "moved": {VM: vm, IsMigration: true}, "booted": {VM: vm}} {
		f, port := newPortFixture(t, arrival)
		f.requireNoError(f.host.ActivateVM(f.Now, testRack, getKey(vm)))
		if f.deliverFrame(0, testVNI, broadcast); len(port.frames) != 1 {
			t.Errorf("%s: the port got %d broadcasts, expected 1", name, len(port.frames))
		}
	}
}

// getTargetRevision returns the revision of a port that is prepared at racktest.WallClock, and activated after delay.
func getTargetRevision(t *testing.T, delay time.Duration) fabric.Timestamp {
	vm := makeVM(1, true)
	f, _ := newPortFixture(t, Arrival{VM: vm, Sequence: 11, State: api.VMInactive})
	f.RunFor(delay)
	f.requireNoError(f.host.ActivateVM(f.Now, testRack, getKey(vm)))
	status, err := f.host.GetVM(testRack, getKey(vm))
	f.requireNoError(err)
	return status.Revision
}

func TestCancellationOutranksOnlyEarlierClaimOfTarget(t *testing.T) {
	for offset, expected := range map[time.Duration]api.VMState{10 * time.Millisecond: api.VMPending, minPortLocationEpoch: api.VMSuperseded} {
		vm := makeVM(1, true)
		f, _ := newPortFixture(t, Arrival{VM: vm, Sequence: 10})
		f.requireNoError(f.host.Migrator.PrepareDeparture(f.Now, testRack, getKey(vm), targetRack))
		f.RunFor(time.Second)
		f.requireNoError(f.host.ActivateVM(f.Now, testRack, getKey(vm)))
		// The switches accept the cancellation before they have the target's claim.
		f.deliverAck(vm, 10, 10, true)
		rejection := f.newAck(vm, 10, 11, false)
		rejection.WinningRevision, rejection.IsElsewhere = getTargetRevision(t, time.Second+offset), true
		f.deliverAcks(rejection)
		f.expectState(vm, expected)
	}
}

func TestCancellationOutlastsRestartAndAcceptance(t *testing.T) {
	vm := makeVM(1, true)
	f, _ := newPortFixture(t, Arrival{VM: vm, Sequence: 10})
	f.requireNoError(f.host.Migrator.PrepareDeparture(f.Now, testRack, getKey(vm), targetRack))
	f.requireNoError(f.host.ActivateVM(f.Now, testRack, getKey(vm)))
	saved, err := f.host.GetVM(testRack, getKey(vm))
	f.requireNoError(err)
	f, _ = newPortFixture(t, Arrival{VM: vm, Sequence: saved.Sequence, Revision: saved.Revision, IsRestored: true})
	f.deliverAck(vm, 10, 10, true)
	rejection := f.newAck(vm, 10, 11, false)
	rejection.WinningRevision, rejection.IsElsewhere = racktest.WallClock.Add(-time.Millisecond), true
	f.deliverAcks(rejection)
	f.expectState(vm, api.VMPending)
}

func TestReturnedVMOutranksClaimOfTargetWithoutTakingAnotherNumber(t *testing.T) {
	vm := makeVM(1, true)
	f, _ := newPortFixture(t, Arrival{VM: vm, Sequence: 10, IsMigration: true, AbortedOffer: &Offer{Sequence: 11}})
	f.expectOutputs(0, "0s #10")
	rejection := f.newAck(vm, 10, 11, false)
	// The clock of the target is ahead.
	rejection.WinningRevision, rejection.IsElsewhere = racktest.WallClock.Add(10*time.Millisecond), true
	f.deliverAcks(rejection)
	f.expectRaisedRevision(11, rejection.WinningRevision)
}

func TestDeliveredFrameIsNotSentToTargetOfCanceledMigration(t *testing.T) {
	vm, sender := makeVM(1, true), makeVM(99, true)
	f, port := newPortFixture(t, Arrival{VM: vm})
	f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: sender, Port: &recordingPort{}}))
	f.requireNoError(f.host.Migrator.PrepareDeparture(f.Now, testRack, getKey(vm), targetRack))
	f.requireNoError(f.host.ActivateVM(f.Now, testRack, getKey(vm)))
	f.RunFor(packet.MaxDowntime)
	f.TakeOutputs()
	f.sendFromPort(sender, newNumberedFrame(vm, 1))
	if sent := f.takeKind(packet.KindLinkFrame); len(sent) != 0 || len(port.frames) != 1 {
		t.Errorf("the links got %d frames and the port %d, expected 0 and 1", len(sent), len(port.frames))
	}
}

func TestCancellationDoesNotOutrankNextMove(t *testing.T) {
	const canceledAt = time.Second
	soonAfter := racktest.WallClock.Add(canceledAt + 10*time.Millisecond)
	for name, winners := range map[string][]fabric.Address{
		"number above the target's":   {{Sequence: 12, Revision: soonAfter}},
		"after the target's claim":    {{Sequence: 11, Revision: racktest.WallClock}, {Sequence: 12, Revision: soonAfter}},
		"rack that sends no revision": {{Sequence: 11}},
	} {
		t.Run(name, func(t *testing.T) {
			vm, sequence := makeVM(1, true), fabric.Sequence(10)
			f, _ := newPortFixture(t, Arrival{VM: vm, Sequence: sequence})
			f.requireNoError(f.host.Migrator.PrepareDeparture(f.Now, testRack, getKey(vm), targetRack))
			f.RunFor(canceledAt)
			f.requireNoError(f.host.ActivateVM(f.Now, testRack, getKey(vm)))
			for _, winner := range winners {
				f.expectState(vm, api.VMPending)
				rejection := f.newAck(vm, sequence, winner.Sequence, false)
				rejection.WinningRevision, rejection.IsElsewhere, sequence = winner.Revision, true, winner.Sequence
				f.deliverAcks(rejection)
			}
			f.expectState(vm, api.VMSuperseded)
		})
	}
}

func TestCancellationAfterPauseTimeoutOutranksTargetAlsoAfterRestart(t *testing.T) {
	vm := makeVM(1, true)
	original, _ := newPortFixture(t, Arrival{VM: vm, Sequence: 10})
	original.requireNoError(original.host.Migrator.PrepareDeparture(original.Now, testRack, getKey(vm), targetRack))
	original.requireNoError(original.host.Migrator.PauseVM(original.Now, testRack, getKey(vm)))
	original.RunFor(packet.MaxDowntime + time.Second)
	saved, err := original.host.GetVM(testRack, getKey(vm))
	original.requireNoError(err)
	restarted, _ := newPortFixture(t, Arrival{VM: vm, Sequence: 10, Revision: saved.Revision, IsRestored: true, HasExpiredDeparture: saved.HasExpiredDeparture})
	for _, f := range []*fixture{original, restarted} {
		f.requireNoError(f.host.ActivateVM(f.Now, testRack, getKey(vm)))
		rejection := f.newAck(vm, 10, 11, false)
		// The target has been prepared for a second, and activated 1 ms after racktest.WallClock.
		rejection.WinningRevision, rejection.IsElsewhere = getTargetRevision(t, time.Second+time.Millisecond).Add(-time.Second), true
		f.deliverAcks(rejection)
		f.expectState(vm, api.VMPending)
	}
}

func TestDeletionAfterCancellationWithdrawsOnlyEarlierClaimOfTarget(t *testing.T) {
	for offset, isPending := range map[time.Duration]bool{-10 * time.Millisecond: true, 10 * time.Millisecond: false, minPortLocationEpoch: false} {
		vm := makeVM(1, true)
		f, _ := newPortFixture(t, Arrival{VM: vm, Sequence: 10})
		f.requireNoError(f.host.Migrator.PrepareDeparture(f.Now, testRack, getKey(vm), targetRack))
		f.RunFor(time.Second)
		f.requireNoError(f.host.ActivateVM(f.Now, testRack, getKey(vm)))
		f.requireNoError(f.host.DeleteVM(f.Now, testRack, getKey(vm)))
		rejection := f.newAck(vm, 10, 11, false)
		rejection.WinningRevision, rejection.IsElsewhere, rejection.IsDeleted = racktest.WallClock.Add(time.Second+offset), true, false
		if f.deliverAcks(rejection); f.host.IsDeletionPending(testRack, getKey(vm)) != isPending {
			t.Errorf("with a claim %v after the cancellation, expected a pending deletion: %t", offset, isPending)
		}
	}
}
