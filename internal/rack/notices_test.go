package rack

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/rack/racktest"
)

func (f *fixture) deliverNotice(vm config.VM, notice packet.IdleQuery) {
	notice.Key = getKey(vm)
	f.Deliver(f.Links[0], packet.Packet{Kind: packet.KindIdleQuery, RequestedAt: f.Now, IdleQuery: notice})
}

func TestNoticeReplacesLostRefusal(t *testing.T) {
	f, vm := newManagedFixture(t)
	f.deliverAck(vm, 10, 10, true)
	f.deliverNotice(vm, packet.IdleQuery{Location: packet.LocationHere, IsDenied: true})
	f.expectState(vm, api.VMRefused)
	f.deliverNotice(vm, packet.IdleQuery{Location: packet.LocationHere})
	f.expectState(vm, api.VMDurable)
}

func TestRestoredEmulatedVMClaimsNothingBeforeNotice(t *testing.T) {
	const downtime = time.Minute
	for claimAge, expected := range map[time.Duration]api.VMState{downtime / 2: api.VMSuperseded, 2 * downtime: api.VMPending} {
		f, vm := newFixture(t, nil), makeVM(1, false)
		f.Deliver(f.Links[0], packet.Packet{Kind: packet.KindPathRequest, RequestedAt: f.Now, LastSeen: packet.LastSeen{Epoch: 1}})
		f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: vm, IsRestored: true, Revision: racktest.WallClock.Add(-downtime)}))
		isAnswered := func() bool {
			f.deliverFrame(0, testVNI, packet.AppendProbe(nil, packet.Probe{}, vm.MAC, vm.IP))
			f.RunFor(time.Second)
			return slices.ContainsFunc(f.TakeOutputs(), func(output racktest.Output) bool {
				return output.Kind == packet.KindLinkFrame && (output.LastSeen.SeenAt != 0 || isProbeReply(output.Frame))
			})
		}
		if isAnswered() {
			t.Error("the VM has sent a frame that claims its address, expected none before a notice")
		}
		f.deliverNotice(vm, packet.IdleQuery{Location: packet.LocationElsewhere, Duration: claimAge})
		if f.expectState(vm, expected); isAnswered() != (expected == api.VMPending) {
			t.Errorf("after another rack's claim of %v ago, the %s VM answers wrongly", claimAge, expected)
		}
	}
}

func TestRestoredEmulatedVMAnswersGuestWithoutClaim(t *testing.T) {
	f, vm, requester := newFixture(t, nil), makeVM(1, false), makeVM(2, false)
	for _, link := range f.Links {
		f.Deliver(link, packet.Packet{Kind: packet.KindPathRequest, RequestedAt: f.Now, LastSeen: packet.LastSeen{Epoch: 1}})
	}
	f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: vm, IsRestored: true}))
	f.takeKind(packet.KindLinkFrame)
	f.deliverFrame(0, testVNI, packet.AppendARPRequest(nil, requester.MAC, requester.IP, vm.IP))
	if replies := f.takeKind(packet.KindLinkFrame); len(replies) != 1 || packet.GetDestination(replies[0].Frame) != requester.MAC || replies[0].LastSeen.SeenAt != 0 {
		t.Errorf("the VM has sent %+v, expected one reply without a date", replies)
	}
}

func TestInactiveVMKeepsPendingDeletion(t *testing.T) {
	f, vm := newManagedFixture(t)
	f.requireNoError(f.host.DeleteVM(f.Now, testRack, getKey(vm)))
	f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: vm, Sequence: 11, State: api.VMInactive}))
	f.expectOutputs(0, "0s #10 deleted")
	f.requireNoError(f.host.ActivateVM(f.Now, testRack, getKey(vm)))
	f.expectOutputs(100*time.Millisecond, "0s #11", "100ms #11")
}

func TestDeletionAdoptsUnsavedRevision(t *testing.T) {
	f, vm := newManagedFixture(t)
	f.requireNoError(f.host.DeleteVM(f.Now, testRack, getKey(vm)))
	rejection := f.newAck(vm, 10, 10, false)
	rejection.WinningRevision, rejection.IsDeleted = rejection.Revision+7, false
	f.deliverAcks(rejection)
	if actual := f.expectOutputs(0, "0s #10 deleted")[0].Announcements[0].Revision; actual != rejection.WinningRevision {
		t.Errorf("the deletion has the revision %d, expected %d", actual, rejection.WinningRevision)
	}
}

func TestSharedIPKeepsAnOwnerUntilTheLastLeaves(t *testing.T) {
	for _, order := range [][]int{{0, 1, 2}, {2, 1, 0}, {1, 0, 2}, {0, 2, 1}} {
		f, vms := newFixture(t, nil), []config.VM{makeVM(1, true), makeVM(2, true), makeVM(3, true)}
		for index := range vms {
			vms[index].IP = vms[0].IP
			f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: vms[index]}))
		}
		for step, index := range order {
			f.requireNoError(f.host.DeleteVM(f.Now, testRack, getKey(vms[index])))
			var actual, expected fabric.MAC
			if remaining := order[step+1:]; len(remaining) > 0 {
				expected = vms[slices.Max(remaining)].MAC
			}
			if owner := f.host.racksByID[testRack].vms.findEmulated(testVNI, vms[0].IP); owner != nil {
				actual = owner.key.MAC
			}
			if actual != expected {
				t.Errorf("after the deletions %v the IP belongs to %v, expected %v", order[:step+1], actual, expected)
			}
		}
	}
}

func TestRestoredManagedVMIsSupersededAfterAcceptance(t *testing.T) {
	f, vm := newFixture(t, nil), makeVM(1, true)
	f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: vm, Sequence: 10, IsRestored: true}))
	f.deliverAck(vm, 10, 10, true)
	f.deliverAck(vm, 10, 11, false)
	f.expectState(vm, api.VMSuperseded)
}

func TestRestoredUnmanagedVMIsSupersededAfterVerification(t *testing.T) {
	f, vm := newFixture(t, nil), makeVM(1, false)
	f.Deliver(f.Links[0], packet.Packet{Kind: packet.KindPathRequest, RequestedAt: f.Now, LastSeen: packet.LastSeen{Epoch: 1}})
	f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: vm, IsRestored: true, Revision: racktest.WallClock.Add(-time.Minute)}))
	f.deliverNotice(vm, packet.IdleQuery{Location: packet.LocationHere})
	f.RunFor(time.Second)
	f.deliverNotice(vm, packet.IdleQuery{Location: packet.LocationElsewhere, Duration: 10 * time.Second})
	f.expectState(vm, api.VMSuperseded)
}

func TestRestoredManagedVMCompetesWithADuplicate(t *testing.T) {
	f, vm := newFixture(t, nil), makeVM(1, true)
	f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: vm, Sequence: 10, IsRestored: true}))
	f.deliverAck(vm, 10, 10, true)
	rejection := f.newAck(vm, 10, 10, false)
	rejection.IsElsewhere = true
	f.deliverAcks(rejection)
	f.expectState(vm, api.VMPending)
}

func TestRestoredUnmanagedVMCompetesWithADuplicate(t *testing.T) {
	f, vm := newFixture(t, nil), makeVM(1, false)
	f.Deliver(f.Links[0], packet.Packet{Kind: packet.KindPathRequest, RequestedAt: f.Now, LastSeen: packet.LastSeen{Epoch: 1}})
	f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: vm, IsRestored: true, Revision: racktest.WallClock.Add(-time.Minute)}))
	f.deliverNotice(vm, packet.IdleQuery{Location: packet.LocationHere})
	f.RunFor(time.Second)
	f.deliverNotice(vm, packet.IdleQuery{Location: packet.LocationElsewhere, Duration: time.Millisecond})
	f.expectState(vm, api.VMPending)
}

func TestRestoredUnmanagedVMKeepsItsRecord(t *testing.T) {
	f, vm := newFixture(t, nil), makeVM(1, false)
	for _, link := range f.Links {
		f.Deliver(link, packet.Packet{Kind: packet.KindPathRequest, RequestedAt: f.Now, LastSeen: packet.LastSeen{Epoch: 1}})
	}
	f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: vm, IsRestored: true, Revision: racktest.WallClock.Add(-time.Minute)}))
	f.deliverNotice(vm, packet.IdleQuery{Location: packet.LocationHere})
	f.RunFor(time.Second)
	frames := f.takeKind(packet.KindLinkFrame)
	if len(frames) == 0 || slices.ContainsFunc(frames, func(output racktest.Output) bool { return output.LastSeen.LocationEpoch < time.Hour }) {
		t.Errorf("the VM has sent %+v, expected frames whose location epoch covers its record after a jump of fabric time", frames)
	}
}

func TestRestoredManagedVMOutranksHigherNumberOfEarlierLocationEpoch(t *testing.T) {
	arrivedAt := racktest.WallClock.Add(-time.Minute)
	// The revision 6 is derived from the number 5, and is no time.
	for winningRevision, expected := range map[fabric.Timestamp]api.VMState{
		arrivedAt.Add(-time.Second): api.VMPending, arrivedAt.Add(time.Second): api.VMSuperseded, 0: api.VMSuperseded, 6: api.VMSuperseded,
	} {
		f, vm := newFixture(t, nil), makeVM(1, true)
		f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: vm, Sequence: 1, Revision: arrivedAt, IsRestored: true}))
		rejection := f.newAck(vm, 1, 5, false)
		rejection.WinningRevision, rejection.IsElsewhere = winningRevision, true
		f.deliverAcks(rejection)
		f.expectState(vm, expected)
	}
}

func TestUnlistedVMYieldsToLaterLocationEpoch(t *testing.T) {
	for isUnlisted, expected := range map[bool]api.VMState{false: api.VMPending, true: api.VMSuperseded} {
		f, vm := newManagedFixture(t)
		f.host.SetUnlisted(testRack, getKey(vm), isUnlisted)
		f.deliverAck(vm, 10, 11, false)
		f.expectState(vm, expected)
	}
}

func TestRestoredVMDatesNoFrameBetweenProbeAndNotice(t *testing.T) {
	f, vm := newFixture(t, nil), makeVM(1, false)
	for _, link := range f.Links {
		f.Deliver(link, packet.Packet{Kind: packet.KindPathRequest, RequestedAt: f.Now, LastSeen: packet.LastSeen{Epoch: 1}})
	}
	f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: vm, IsRestored: true, Revision: racktest.WallClock.Add(-time.Minute)}))
	rack := f.host.racksByID[testRack]
	rack.acceptUnmanaged(rack.vms.findActive(getKey(vm)))
	f.Deliver(f.Links[0], packet.Packet{Kind: packet.KindLinkFrame, VNI: testVNI, IsSuperseded: true, Frame: packet.AppendProbe(nil, packet.Probe{}, vm.MAC, vm.IP)})
	for _, expected := range []bool{false, true} {
		f.RunFor(time.Second)
		if actual := slices.ContainsFunc(f.takeKind(packet.KindLinkFrame), func(output racktest.Output) bool { return output.LastSeen.SeenAt != 0 }); actual != expected {
			t.Errorf("a frame has a date: %t, expected %t", actual, expected)
		}
		f.deliverNotice(vm, packet.IdleQuery{Location: packet.LocationAbsent})
	}
}

func TestRevisionForAnUnknownAddressDatesNoRestoredLocationEpoch(t *testing.T) {
	arrivedAt := racktest.WallClock.Add(-time.Minute)
	f, vm := newFixture(t, nil), makeVM(1, true)
	f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: vm, Sequence: 1, Revision: arrivedAt, IsRestored: true}))
	unknown := f.newAck(vm, 1, 1, false)
	unknown.WinningRevision, unknown.IsElsewhere, unknown.IsDeleted = arrivedAt, false, false
	f.deliverAcks(unknown)
	f.expectState(vm, api.VMPending)
	rejection := f.newAck(vm, 1, 2, false)
	rejection.WinningRevision, rejection.IsElsewhere = arrivedAt.Add(time.Second), true
	f.deliverAcks(rejection)
	f.expectState(vm, api.VMSuperseded)
}

func TestSecondRestartKeepsTimeOfRestoredLocationEpoch(t *testing.T) {
	arrivedAt, vm := racktest.WallClock.Add(-time.Minute), makeVM(1, true)
	for sequence, revision := range map[fabric.Sequence]fabric.Timestamp{1: arrivedAt, fabric.Sequence(arrivedAt): 0} {
		f := newFixture(t, nil)
		f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: vm, Sequence: sequence, Revision: revision, IsRestored: true}))
		f.deliverAcks(packet.Ack{Key: getKey(vm), Sequence: sequence, Revision: revision, WinningSequence: sequence, WinningRevision: revision})
		saved, err := f.host.GetVM(testRack, getKey(vm))
		if f.requireNoError(err); saved.Revision < racktest.WallClock {
			t.Fatalf("the saved revision is %d, expected the announced one, which is at least %d", saved.Revision, racktest.WallClock)
		}
		f = newFixture(t, nil)
		f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: vm, Sequence: sequence, Revision: saved.Revision, LocationEpochTimes: saved.LocationEpochTimes, IsRestored: true}))
		rejection := f.newAck(vm, sequence, sequence+1, false)
		rejection.WinningRevision, rejection.IsElsewhere = arrivedAt.Add(time.Second), true
		f.deliverAcks(rejection)
		f.expectState(vm, api.VMSuperseded)
	}
}

func TestRepeatedActivationOutranksOnlyTombstoneOfEarlierClaim(t *testing.T) {
	for name, test := range map[string]struct {
		sequence  fabric.Sequence
		claimAge  time.Duration
		isDeleted bool
		expected  api.VMState
	}{
		"earlier claim":          {1, time.Second, true, api.VMPending},
		"within maxSequenceSkew": {1, maxSequenceSkew / 2, true, api.VMSuperseded},
		"later claim":            {1, -time.Second, true, api.VMSuperseded},
		"higher number":          {2, time.Second, true, api.VMSuperseded},
		"live record":            {1, time.Second, false, api.VMSuperseded},
	} {
		t.Run(name, func(t *testing.T) {
			f, vm := newFixture(t, nil), makeVM(1, true)
			f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: vm, Sequence: 1}))
			f.RunFor(2 * time.Second)
			f.requireNoError(f.host.ActivateVM(f.Now, testRack, getKey(vm)))
			activatedAt := f.host.GetLocationEpochRevision(f.Now, testRack, 1)
			saved, err := f.host.GetVM(testRack, getKey(vm))
			f.requireNoError(err)
			f = newFixture(t, nil)
			f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: vm, Sequence: 1, Revision: saved.Revision, LocationEpochTimes: saved.LocationEpochTimes, IsRestored: true}))
			rejection := f.newAck(vm, 1, test.sequence, false)
			rejection.WinningRevision, rejection.IsElsewhere, rejection.IsDeleted = activatedAt.Add(-test.claimAge), true, test.isDeleted
			f.deliverAcks(rejection)
			f.expectState(vm, test.expected)
		})
	}
}
