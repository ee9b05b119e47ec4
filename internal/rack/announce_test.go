package rack

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/link/bfd"
	"bilvane.example/evpn/internal/rack/racktest"
)

// expectOutputs runs for duration and compares the output with expected. A frame is its time and
// type, and an announcement its time and sequence number. It compares announcements on the first
// link only, and requires as many on every other.
func (f *fixture) expectOutputs(duration time.Duration, expected ...string) []racktest.Output {
	f.t.Helper()
	var actual []string
	start, counts := f.Now, make(map[*racktest.Link]int)
	f.RunFor(duration)
	outputs := f.TakeOutputs()
	for _, output := range outputs {
		if arp, isARP := packet.DecodeARP(output.Frame); isARP {
			actual = append(actual, fmt.Sprint(output.At.Sub(start), [...]string{1: " GARP", 2: " reply", 3: " RARP"}[arp.Operation]))
		}
		for _, entry := range output.Announcements {
			if counts[output.Link]++; output.Link == f.Links[0] && entry.IsVacancyQuery() {
				actual = append(actual, fmt.Sprint(output.At.Sub(start), " vacancy query"))
			} else if output.Link == f.Links[0] {
				actual = append(actual, fmt.Sprintf("%v #%d%s", output.At.Sub(start), entry.Sequence, map[bool]string{true: " deleted"}[entry.IsDeleted]))
			}
		}
	}
	if !slices.Equal(actual, expected) || counts[f.Links[1]] != counts[f.Links[0]] || counts[f.Links[2]] != counts[f.Links[0]] {
		f.t.Fatalf("got %q with counts %v, expected %q on each link", actual, counts, expected)
	}
	return outputs
}

// newAck answers the current revision of vm, which may be deleted.
func (f *fixture) newAck(vm config.VM, announced, winning fabric.Sequence, isAccepted bool) packet.Ack {
	ack := packet.Ack{Key: getKey(vm), Sequence: announced, WinningSequence: winning, IsAccepted: isAccepted}
	table := &f.host.racksByID[testRack].vms
	if _, entry := table.findHosted(ack.Key); entry != nil {
		ack.Revision = entry.revision
	} else if index, isDeleted := table.deletedByKey[ack.Key]; isDeleted {
		ack.Revision, ack.IsDeleted = table.entries[index].revision, true
	}
	return ack
}

func (f *fixture) deliverAcks(acks ...packet.Ack) {
	f.Deliver(f.Links[0], packet.Packet{Kind: packet.KindAcks, Acks: acks})
}

func (f *fixture) deliverAck(vm config.VM, announced, winning fabric.Sequence, isAccepted bool) {
	f.deliverAcks(f.newAck(vm, announced, winning, isAccepted))
}

// expectRaisedRevision requires one announcement per link, with sequence and a revision above previous.
func (f *fixture) expectRaisedRevision(sequence fabric.Sequence, previous fabric.Timestamp) {
	f.t.Helper()
	for _, output := range f.expectOutputs(0, fmt.Sprintf("0s #%d", sequence)) {
		if len(output.Announcements) > 0 && output.Announcements[0].Revision <= previous {
			f.t.Fatalf("the revision is %d, expected one above %d", output.Announcements[0].Revision, previous)
		}
	}
}

func (f *fixture) expectPendingCount(expected int) {
	f.t.Helper()
	if actual := f.getStatus().PendingCount; actual != expected {
		f.t.Fatalf("%d VMs are pending, expected %d", actual, expected)
	}
}

func newManagedFixture(t *testing.T) (*fixture, config.VM) {
	f, vm := newFixture(t, nil), makeVM(1, true)
	f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: vm, IsMigration: true, Sequence: 10}))
	return f, vm
}

func TestManagedVMRetriesUntilItsSequenceIsAccepted(t *testing.T) {
	f, vm := newManagedFixture(t)
	f.deliverAck(vm, 9, 9, true)
	f.expectOutputs(4*time.Second, "0s #10", "100ms #10", "300ms #10", "700ms #10", "1.5s #10", "2.5s #10", "3.5s #10")
	f.expectPendingCount(1)
	for _, link := range f.Links {
		f.Deliver(link, packet.Packet{Kind: packet.KindAcks, Acks: []packet.Ack{f.newAck(vm, 10, 10, true)}})
	}
	f.expectOutputs(4 * time.Second)
	f.expectPendingCount(0)
}

func TestArrivalIsRepeatedOnUnansweredLinks(t *testing.T) {
	f, vm := newManagedFixture(t)
	f.expectOutputs(0, "0s #10")
	f.deliverAck(vm, 10, 10, true)
	f.RunFor(4 * time.Second)
	counts := make(map[*racktest.Link]int)
	for _, output := range f.TakeOutputs() {
		counts[output.Link] += len(output.Announcements)
	}
	if counts[f.Links[0]] != 0 || counts[f.Links[1]] != 2 || counts[f.Links[2]] != 2 {
		t.Errorf("announcement counts are %v, expected 2 on each link but the first", counts)
	}
	f.expectPendingCount(0)
}

func TestPendingArrivalIsAnnouncedWhenLinkComesUp(t *testing.T) {
	f := newFixture(t, nil)
	f.host.AnnounceAll(f.Now)
	f.Links[2].Session.SetAdminDown(true)
	f.RunFor(600 * time.Millisecond)
	f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: makeVM(2, true), IsMigration: true, Sequence: 20}))
	f.RunFor(1600 * time.Millisecond)
	f.TakeOutputs()
	f.Links[2].Session.SetAdminDown(false)
	f.RunFor(200 * time.Millisecond)
	if !slices.ContainsFunc(f.TakeOutputs(), func(output racktest.Output) bool {
		return output.Link == f.Links[2] && slices.ContainsFunc(output.Announcements, func(entry packet.Announcement) bool { return entry.Sequence == 20 })
	}) {
		t.Error("the arrival waits for its next retry, expected an announcement on the new link")
	}
}

func TestRejectionRaisesTheSequenceOnce(t *testing.T) {
	f, vm := newManagedFixture(t)
	f.deliverAck(vm, 10, 10, true)
	for _, announced := range []fabric.Sequence{10, 20} {
		rejection := f.newAck(vm, announced, 20, false)
		rejection.WinningRevision = rejection.Revision.Add(time.Hour)
		f.deliverAcks(rejection)
		f.expectRaisedRevision(20, rejection.WinningRevision)
		f.deliverAcks(rejection)
		f.expectOutputs(0)
	}
	if sequence, err := f.host.RemoveVM(testRack, getKey(vm)); sequence != 20 || err != nil {
		t.Errorf("RemoveVM returned %d, %v; expected 20", sequence, err)
	}
}

func TestDepartedVMSendsNothing(t *testing.T) {
	for _, isManaged := range []bool{true, false} {
		f, vm := newFixture(t, nil), makeVM(1, isManaged)
		probe := packet.AppendProbe(nil, packet.Probe{}, vm.MAC, vm.IP)
		f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: vm, Sequence: 10}))
		if isManaged {
			f.deliverFrame(0, testVNI, probe)
		}
		_, err := f.host.RemoveVM(testRack, getKey(vm))
		f.requireNoError(err)
		f.deliverFrame(0, testVNI, probe)
		f.deliverAck(vm, 10, 20, false)
		f.expectOutputs(2 * time.Second)
		f.expectPendingCount(0)
	}
}

func TestDeletionEndsOnlyWithItsOwnAck(t *testing.T) {
	f, vm := newManagedFixture(t)
	f.expectOutputs(0, "0s #10")
	lateAcceptance := f.newAck(vm, 10, 10, true)
	f.requireNoError(f.host.DeleteVM(f.Now, testRack, getKey(vm)))
	f.deliverAcks(lateAcceptance)
	f.expectOutputs(100*time.Millisecond, "0s #10 deleted", "100ms #10 deleted")

	// The acceptance of one deletion does not end the next one, under the same sequence number.
	lateAcceptance = f.newAck(vm, 10, 10, true)
	f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: vm, Sequence: 10}))
	f.requireNoError(f.host.DeleteVM(f.Now, testRack, getKey(vm)))
	f.deliverAcks(lateAcceptance)
	f.expectOutputs(100*time.Millisecond, "0s #10 deleted", "100ms #10 deleted")
	f.deliverAck(vm, 10, 50, false)
	f.expectOutputs(2 * time.Second)
	f.expectPendingCount(0)
}

func TestCreationCancelsAPendingDeletion(t *testing.T) {
	f, vm := newManagedFixture(t)
	f.requireNoError(f.host.DeleteVM(f.Now, testRack, getKey(vm)))
	f.RunFor(time.Second)
	f.TakeOutputs()
	f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: vm}))
	sequence := racktest.WallClock.Add(time.Second)
	f.expectOutputs(100*time.Millisecond, fmt.Sprintf("0s #%d", sequence), fmt.Sprintf("100ms #%d", sequence))
	f.expectPendingCount(1)
}

// acceptFrames gives an ack on each unmanaged VM's announcement among outputs.
func (f *fixture) acceptFrames(outputs ...racktest.Output) {
	for _, output := range outputs {
		if number := fabric.Sequence(output.LastSeen.Announcement); number != 0 {
			key := fabric.Key{VNI: output.VNI, MAC: packet.GetSource(output.Frame)}
			f.Deliver(output.Link, packet.Packet{Kind: packet.KindAcks, Acks: []packet.Ack{{Key: key, Sequence: number, IsAccepted: true}}})
		}
	}
}

func TestUnmanagedVMAnnouncesLikeQEMU(t *testing.T) {
	f := newFixture(t, nil)
	f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: makeVM(1, false), IsMigration: true}))
	f.acceptFrames(f.expectOutputs(0, "0s RARP")...)
	f.expectOutputs(2*time.Second, "50ms RARP", "50ms GARP", "200ms RARP", "200ms GARP", "450ms RARP", "450ms GARP", "800ms RARP", "800ms GARP")
	f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: makeVM(2, false)}))
	f.acceptFrames(f.expectOutputs(0, "0s GARP")...)
	f.expectOutputs(2*time.Second, "50ms GARP", "200ms GARP", "450ms GARP", "800ms GARP")
	f.requireNoError(f.host.DeleteVM(f.Now, testRack, getKey(makeVM(2, false))))
	f.expectOutputs(2 * time.Second)
	f.expectPendingCount(0)
}

func TestAnnouncementIsResentUntilItsOwnAck(t *testing.T) {
	f, vm := newFixture(t, nil), makeVM(1, false)
	f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: vm}))
	earlierLocationEpoch := f.expectOutputs(0, "0s GARP")
	_, err := f.host.RemoveVM(testRack, getKey(vm))
	f.requireNoError(err)
	f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: vm}))
	f.acceptFrames(earlierLocationEpoch...)
	outputs := f.expectOutputs(2100*time.Millisecond, "0s GARP", "50ms GARP", "200ms GARP", "450ms GARP", "800ms GARP", "1.2s GARP", "1.6s GARP", "2s GARP")
	if last, resent := outputs[4].LastSeen, outputs[6].LastSeen; resent.SeenAt > last.SeenAt || resent.LocationEpoch != 1600*time.Millisecond {
		t.Errorf("the resent frame has %+v, expected the date of the guest's last frame, %+v", resent, last)
	}
	// The VM is a recent arrival for 5 s.
	f.RunFor(3 * time.Second)
	f.TakeOutputs()
	f.expectOutputs(2200*time.Millisecond, "100ms GARP", "1.1s GARP", "2.1s GARP")
	f.acceptFrames(outputs[6])
	f.expectOutputs(3 * time.Second)
	f.expectPendingCount(0)
}

func TestProbeAnswers(t *testing.T) {
	managed, unmanaged := makeVM(1, true), makeVM(2, false)
	f := newFixture(t, []config.VM{managed, unmanaged})
	f.deliverFrame(2, testVNI, packet.AppendProbe(nil, packet.Probe{}, managed.MAC, 0))
	f.deliverFrame(2, testVNI, packet.AppendProbe(nil, packet.Probe{}, unmanaged.MAC, managed.IP))
	f.RunFor(0)
	if outputs := f.TakeOutputs(); len(outputs) != 1 || outputs[0].Link != f.Links[2] || outputs[0].Announcements[0].Key != getKey(managed) {
		t.Fatalf("got %+v, expected only the managed VM's announcement on link 2", outputs)
	}
	links := make(map[*racktest.Link]bool)
	for nonce := range uint32(100) {
		f.deliverFrame(2, testVNI, packet.AppendProbe(nil, packet.Probe{Nonce: nonce}, unmanaged.MAC, unmanaged.IP))
		reply := f.TakeOutputs()[0]
		if probe, _ := packet.DecodeProbeMAC(packet.GetDestination(reply.Frame)); probe.Nonce != nonce || reply.IsManaged {
			t.Fatalf("reply %+v, expected nonce %d from an unmanaged VM", reply, nonce)
		}
		links[reply.Link] = true
	}
	if len(links) != linkCount {
		t.Errorf("replies used %d links, expected %d", len(links), linkCount)
	}
}

func TestBroadcastARPIsAnsweredOnlyInItsTenantSegment(t *testing.T) {
	local, remote := makeVM(1, true), makeVM(2, true)
	f := newFixture(t, []config.VM{local})
	request := packet.AppendARPRequest(nil, remote.MAC, remote.IP, local.IP)
	f.deliverFrame(0, testVNI+1, request)
	f.deliverFrame(0, testVNI, packet.AppendGratuitousARP(nil, remote.MAC, local.IP))
	f.expectOutputs(0)
	f.deliverFrame(0, testVNI, request)
	f.expectOutputs(0, "0s reply")
}

func TestRackAnnouncesOnItsFirstLinkAndFirstActiveLink(t *testing.T) {
	rounds := []string{"0s GARP", "400ms GARP"}
	f := newFixture(t, []config.VM{makeVM(1, false)})
	f.expectOutputs(time.Second)
	f.host.AnnounceAll(f.Now)
	f.acceptFrames(f.expectOutputs(time.Second, rounds...)...)
	for _, link := range f.Links {
		link.Session.SetAdminDown(true)
	}
	f.expectOutputs(time.Second)
	f.Links[0].Session.SetDiagnostic(bfd.ConcatenatedPathDown)
	for index, expected := range [][]string{rounds, rounds, nil} {
		f.Links[index].Session.SetAdminDown(false)
		f.acceptFrames(f.expectOutputs(time.Second, expected...)...)
	}
}

func TestRackAnnouncesToASwitchThatWasAbsentWhenTheReflectorsReturned(t *testing.T) {
	rounds := []string{"0s GARP", "400ms GARP"}
	f := newFixture(t, []config.VM{makeVM(1, false)})
	f.expectOutputs(time.Second)
	f.host.AnnounceAll(f.Now)
	f.acceptFrames(f.expectOutputs(time.Second, rounds...)...)
	f.Links[0].Session.SetDiagnostic(bfd.ConcatenatedPathDown)
	f.Links[1].Session.SetAdminDown(true)
	f.Links[2].Session.SetAdminDown(true)
	f.expectOutputs(recentArrivalAge)
	f.Links[0].Session.SetDiagnostic(bfd.NoDiagnostic)
	f.expectOutputs(time.Second)
	for index, expected := range [][]string{rounds, nil} {
		f.Links[1+index].Session.SetAdminDown(false)
		f.acceptFrames(f.expectOutputs(time.Second, expected...)...)
	}
}

func TestRackAnnouncesToASwitchThatWasStartingWhileASiblingServed(t *testing.T) {
	rounds := []string{"0s GARP", "400ms GARP"}
	f := newFixture(t, []config.VM{makeVM(1, false)})
	f.Links[1].Session.SetAdminDown(true)
	f.Links[2].Session.SetAdminDown(true)
	f.expectOutputs(recentArrivalAge)
	f.Links[1].Session.SetDiagnostic(bfd.MisconnectivityDefect)
	f.Links[1].Session.SetAdminDown(false)
	f.expectOutputs(time.Second)
	f.host.AnnounceAll(f.Now)
	f.acceptFrames(f.expectOutputs(time.Second, rounds...)...)
	f.Links[0].Session.SetAdminDown(true)
	f.expectOutputs(time.Second)
	f.Links[1].Session.SetDiagnostic(bfd.NoDiagnostic)
	f.acceptFrames(f.expectOutputs(time.Second, rounds...)...)
}

func makeRacks(rackCount, vmsPerRack int) [][]config.VM {
	racks := make([][]config.VM, rackCount)
	for index := range rackCount * vmsPerRack {
		racks[index/vmsPerRack] = append(racks[index/vmsPerRack], makeVM(index+1, index%2 == 0))
	}
	return racks
}

func makeUnmanagedRacks(rackCount, vmsPerRack int) [][]config.VM {
	racks := makeRacks(rackCount, vmsPerRack)
	for _, vms := range racks {
		for index := range vms {
			vms[index].IsManaged = false
		}
	}
	return racks
}

func TestBurstOfArrivalsIsPaced(t *testing.T) {
	f := newFixture(t, nil)
	for _, vm := range makeUnmanagedRacks(1, 1000)[0] {
		f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: vm, IsMigration: true}))
	}
	f.RunFor(0)
	firstCount := len(f.returnOutputs())
	totalCount := firstCount
	for range 20 {
		f.RunFor(time.Millisecond)
		totalCount += len(f.returnOutputs())
	}
	if firstCount > 64 || totalCount != 1000 {
		t.Errorf("%d announcements left at once and %d within 20 ms, expected at most 64 and 1,000", firstCount, totalCount)
	}
}

func TestBulkIsPacedAndDoesNotDelayMigrations(t *testing.T) {
	const rackCount, vmsPerRack = 20, 1000
	f := newFixture(t, makeRacks(rackCount, vmsPerRack)...)
	f.host.AnnounceAll(f.Now)
	announced := make(map[fabric.MAC]bool)
	for step := range 100 {
		migrated := makeVM(1<<20+step, false)
		f.RunFor(time.Millisecond)
		f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: migrated, IsMigration: true}))
		migratedAt := f.Now
		f.RunFor(bulkStepInterval - time.Millisecond)
		counts, isMigrationSent := make(map[fabric.Instant]map[fabric.RackID]int), false
		for _, output := range f.TakeOutputs() {
			f.acceptFrames(output)
			for _, entry := range output.Announcements {
				announced[entry.MAC] = true
				ack := packet.Ack{Key: entry.Key, Sequence: entry.Sequence, WinningSequence: entry.Sequence, IsAccepted: true}
				f.Deliver(output.Link, packet.Packet{Kind: packet.KindAcks, Acks: []packet.Ack{ack}})
			}
			if output.Kind == packet.KindLinkFrame && packet.GetSource(output.Frame) >= makeVM(1<<20, false).MAC {
				isMigrationSent = isMigrationSent || packet.GetSource(output.Frame) == migrated.MAC && output.At == migratedAt
				continue
			} else if output.Kind == packet.KindLinkFrame {
				announced[packet.GetSource(output.Frame)] = true
			}
			if counts[output.At] == nil {
				counts[output.At] = make(map[fabric.RackID]int)
			}
			counts[output.At][output.Rack]++
			if counts[output.At][fabric.NoRack]++; counts[output.At][fabric.NoRack] > 600 || counts[output.At][output.Rack] > 70 {
				t.Fatalf("step %d: datagrams by rack, with the total at 0: %v", step, counts[output.At])
			}
		}
		if !isMigrationSent {
			t.Fatalf("step %d: the migration was not announced at once", step)
		}
	}
	if len(announced) != rackCount*vmsPerRack {
		t.Errorf("%d VMs were announced, expected %d", len(announced), rackCount*vmsPerRack)
	}
}

func TestBulkWaitsForAcks(t *testing.T) {
	for window, host := range map[int]node.Host{minInFlight: nil, maxInFlight: saturatedHost{}} {
		f := newFixture(t, makeRacks(40, 1000)...)
		f.host.environment.Host = host
		f.host.AnnounceAll(f.Now)
		for end := f.Now.Add(10 * time.Second); f.host.announcer.countInFlight() <= window && f.Now < end; {
			f.RunFor(bulkStepInterval)
		}
		f.RunFor(maxBulkPause - bulkStepInterval)
		if count := f.host.announcer.countInFlight(); count <= window || count > window+maxStepBudget {
			t.Errorf("%d of 40,000 VMs were announced without a verdict, expected just over %d", count, window)
		}
	}
}

func TestArrivalDuringAnOutageIsAnnouncedFirst(t *testing.T) {
	f, arrived := newFixture(t, makeRacks(1, 5000)...), makeVM(1<<20, false)
	f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: arrived, IsMigration: true}))
	f.RunFor(time.Second)
	f.TakeOutputs()
	f.host.AnnounceAll(f.Now)
	f.RunFor(0)
	if first := f.TakeOutputs()[0]; first.Kind != packet.KindLinkFrame || packet.GetSource(first.Frame) != arrived.MAC {
		t.Errorf("first output %+v, expected a frame from %v", first, arrived.MAC)
	}
}

func TestArrivalJustBeforeAnOutageIsNotPaced(t *testing.T) {
	f, arrived := newFixture(t, makeRacks(1, 10)...), makeVM(1<<20, false)
	f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: arrived, IsMigration: true}))
	rack := f.host.racksByID[testRack]
	rack.detachedAt = f.Now.Add(time.Millisecond)
	f.RunFor(2 * time.Second)
	if rack.restartAnnouncements(f.Now); rack.vms.entries[rack.vms.byKey[getKey(arrived)]].timerClass == timerBulk {
		t.Error("the VM waits for the bulk announcements")
	}
}

func TestTimerQueuePopsInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var queue timerQueue
		instants := rapid.SliceOf(rapid.Int64Range(1, 50)).Draw(t, "instants")
		for _, at := range instants {
			queue.push(timer{at: fabric.Instant(at)})
		}
		for _, expected := range slices.Sorted(slices.Values(instants)) {
			if actual := queue.pop().at; actual != fabric.Instant(expected) {
				t.Fatalf("popped %d, expected %d", actual, expected)
			}
		}
	})
}

// BenchmarkIdleAdvance measures the cost of each wake-up of a reference rack process.
func BenchmarkIdleAdvance(b *testing.B) {
	f := newFixture(b, makeRacks(125, 600)...)
	for b.Loop() {
		f.host.Advance(f.Now)
	}
}

// BenchmarkAnnounceAll measures the longest single call of a reference rack process.
func BenchmarkAnnounceAll(b *testing.B) {
	f := newFixture(b, makeRacks(125, 600)...)
	for b.Loop() {
		f.host.AnnounceAll(f.Now)
	}
}

func TestBulkSlowsDownWhileLinksAreOverdue(t *testing.T) {
	countOutputs := func(mutedCount int) int {
		f := newFixture(t, makeUnmanagedRacks(40, 2000)...)
		f.host.AnnounceAll(f.Now)
		for _, link := range f.Links[:mutedCount] {
			link.IsMuted = true
		}
		count := 0
		for step := range 70 {
			f.RunFor(bulkStepInterval)
			outputs := f.TakeOutputs()
			if f.acceptFrames(outputs...); step >= 50 {
				count += len(outputs)
			}
		}
		return count
	}
	if normal, oneFailure, congested := countOutputs(0), countOutputs(1), countOutputs(10); oneFailure < normal*3/4 || congested > normal/4 {
		t.Errorf("datagrams in 100 ms: %d normally, %d with one silent link, %d with ten", normal, oneFailure, congested)
	}
}

// The switch's end of a link is up first, and its aging then probes at once.
func TestAnswerWithoutLinksSaysThatTheAddressMayHaveExpired(t *testing.T) {
	f, vm := newManagedFixture(t)
	f.deliverAck(vm, 10, 10, true)
	for _, link := range f.Links {
		link.Session.SetAdminDown(true)
	}
	for _, step := range []string{"the loss of the links", "an acceptance without links"} {
		f.RunFor(2 * time.Second)
		f.TakeOutputs()
		f.deliverFrame(0, testVNI, packet.AppendProbe(nil, packet.Probe{}, vm.MAC, vm.IP))
		f.RunFor(0)
		if outputs := f.TakeOutputs(); len(outputs) != 1 || !outputs[0].Announcements[0].MayHaveExpired {
			t.Errorf("after %s the rack sent %+v, expected one announcement with MayHaveExpired", step, outputs)
		}
		f.deliverAck(vm, 10, 10, true)
	}
}

func TestAnswerAfterPauseSaysThatTheAddressMayHaveExpired(t *testing.T) {
	f, vm := newManagedFixture(t)
	f.deliverAck(vm, 10, 10, true)
	f.RunFor(2 * time.Second)
	f.TakeOutputs()
	f.Now = f.Now.Add(minExpiryTime)
	f.deliverFrame(0, testVNI, packet.AppendProbe(nil, packet.Probe{}, vm.MAC, vm.IP))
	if outputs := f.takeKind(packet.KindAnnouncements); len(outputs) == 0 || !outputs[0].Announcements[0].MayHaveExpired {
		t.Errorf("the rack sent %+v, expected an announcement with MayHaveExpired", outputs)
	}
}

func TestRepeatedDeletionSaysThatTheAddressMayHaveExpired(t *testing.T) {
	f, vm := newManagedFixture(t)
	f.deliverAck(vm, 10, 10, true)
	f.RunFor(2 * time.Second)
	f.host.racks[0].markExpiry()
	f.requireNoError(f.host.DeleteVM(f.Now, testRack, getKey(vm)))
	for _, step := range []string{"before", "after"} {
		f.TakeOutputs()
		f.host.AnnounceAll(f.Now)
		f.RunFor(time.Second)
		if outputs := f.takeKind(packet.KindAnnouncements); len(outputs) == 0 || !outputs[0].Announcements[0].IsDeleted || !outputs[0].Announcements[0].MayHaveExpired {
			t.Errorf("%s the acceptance the rack sent %+v, expected a deletion with MayHaveExpired", step, outputs)
		}
		rack := &f.host.racks[0]
		rack.recordAcceptance(&rack.vms.entries[rack.vms.deletedByKey[getKey(vm)]], &rack.links[0])
	}
}
