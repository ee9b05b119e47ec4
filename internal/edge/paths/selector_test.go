package paths

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/edge/device"
	"bilvane.example/evpn/internal/edge/links"
	"bilvane.example/evpn/internal/link/bfd"
	"bilvane.example/evpn/internal/link/peering/peeringtest"
)

const testRack = fabric.RackID(7)

// newTestSelector returns the selector of switch 1, whose reflectors hear the switches 2 to lastSwitch.
func newTestSelector(lastSwitch fabric.RouterID) (s *Selector, now fabric.Instant, heard []fabric.RouterID) {
	_, environment := peeringtest.NewHarness()
	d := device.Make(config.Switch{Router: config.Router{RouterID: 1}}, environment)
	s = &Selector{}
	localLinks := links.MakeSet(&d, environment.WallClock, s, nil)
	InitSelector(s, &d, &localLinks, nil)
	for id := fabric.RouterID(2); id <= lastSwitch; id++ {
		heard = append(heard, id)
	}
	s.SetView(environment.Now, heard, true)
	return s, environment.Now, heard
}

func attachSwitches(s *Selector, now fabric.Instant, ids ...fabric.RouterID) {
	for _, id := range ids {
		s.ApplyAttachment(now, &fabric.Attachment{Rack: testRack, Switch: id, Sequence: 1, State: fabric.LinkUp})
	}
}

// listNextHops returns the switches that 1,000 flows into testRack use, in ascending order.
func listNextHops(s *Selector) (ids []fabric.RouterID) {
	for flow := range uint64(1000) {
		if nextHop := s.SelectNextHop(s.GetOrCreateRack(testRack), 1, flow); nextHop != nil {
			ids = append(ids, nextHop.ID)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func expectNextHops(t *testing.T, s *Selector, step string, expected ...fabric.RouterID) {
	t.Helper()
	if actual := listNextHops(s); !slices.Equal(actual, expected) {
		t.Fatalf("%s: the next hops are %v, expected %v", step, actual, expected)
	}
}

func TestAttachmentsMergeInAnyOrder(t *testing.T) {
	records := []fabric.Attachment{
		{Switch: 2, Sequence: 1, State: fabric.LinkUp},
		{Switch: 2, Sequence: 2, State: fabric.LinkDown},
		{Switch: 3, Sequence: 1, State: fabric.LinkUp},
		{Switch: 3, Sequence: 2, IsRemoved: true},
		{Switch: 4, Sequence: 1, IsRemoved: true},
		{Switch: 4, Sequence: 2, State: fabric.LinkUp},
		{Switch: 5, Sequence: 1, State: fabric.LinkDown},
		{Switch: 5, Sequence: 2, State: fabric.LinkUp},
	}
	random := rand.New(rand.NewPCG(1, 2))
	var firstDigests fabric.AttachmentDigests
	for attempt := range 200 {
		s, now, _ := newTestSelector(5)
		for _, index := range random.Perm(len(records)) {
			record := records[index]
			record.Rack = testRack
			s.ApplyAttachment(now, &record)
		}
		expectNextHops(t, s, "after all records", 4, 5)
		if attempt == 0 {
			firstDigests = s.GetDigests()
		} else if !slices.Equal(s.GetDigests(), firstDigests) {
			t.Fatalf("order %d gives other digests than order 0", attempt)
		}
	}
}

func TestFailedLinkMovesOnlyItsOwnFlows(t *testing.T) {
	const failedSwitch = 3
	s, now, _ := newTestSelector(5)
	attachSwitches(s, now, 2, 3, 4, 5)
	rack := s.FindRack(testRack)
	previous := make([]fabric.RouterID, 1000)
	for flow := range previous {
		previous[flow] = s.SelectNextHop(rack, 1, uint64(flow)).ID
	}
	s.ApplyAttachment(now, &fabric.Attachment{Rack: testRack, Switch: failedSwitch, Sequence: 2, State: fabric.LinkDown})
	for flow, previousID := range previous {
		if id := s.SelectNextHop(rack, 1, uint64(flow)).ID; (id != previousID) != (previousID == failedSwitch) {
			t.Fatalf("flow %d used switch %v, and uses %v after the failure of switch %d", flow, previousID, id, failedSwitch)
		}
	}
}

func TestWithdrawnSwitchReturnsAfterDelay(t *testing.T) {
	s, now, heard := newTestSelector(3)
	attachSwitches(s, now, 2, 3)
	s.SetView(now, heard[:1], true)
	expectNextHops(t, s, "after the withdrawal", 2)
	s.SetView(now, heard, true)
	s.AdvanceRemovals(now.Add(ReturnDelay-1), bfd.GracePeriod{})
	expectNextHops(t, s, "before ReturnDelay", 2)
	s.AdvanceRemovals(now.Add(ReturnDelay), bfd.GracePeriod{})
	expectNextHops(t, s, "after ReturnDelay", 2, 3)
}

func TestMassRemovalWaitsForItsDelay(t *testing.T) {
	s, now, heard := newTestSelector(MassRemovalCount + 3)
	attachSwitches(s, now, 2, 3)
	s.SetView(now, heard[:1], true)
	expectNextHops(t, s, "before MassRemovalDelay", 2, 3)
	s.AdvanceRemovals(now.Add(MassRemovalDelay), bfd.GracePeriod{})
	expectNextHops(t, s, "after MassRemovalDelay", 2)
}

func TestReachabilityStaysWithoutView(t *testing.T) {
	s, now, heard := newTestSelector(3)
	attachSwitches(s, now, 2, 3)
	s.SetView(now, heard[:1], true)
	s.SetView(now, nil, false)
	expectNextHops(t, s, "without a reflector", 2)
}

func TestChangeOfViewDoesNotCopyTheView(t *testing.T) {
	const switchCount, changeCount = 6000, 100
	s, now, heard := newTestSelector(switchCount)
	attachSwitches(s, now, 2, 3)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for index := range changeCount {
		s.ChangeView(now, nil, heard[index:][:1])
		s.ChangeView(now, heard[index:][:1], nil)
		now = now.Add(ReturnDelay)
	}
	runtime.ReadMemStats(&after)
	if size := (after.TotalAlloc - before.TotalAlloc) / changeCount; size > switchCount/4 {
		t.Errorf("a withdrawal and a return allocate %d bytes in a view of %d switches", size, switchCount)
	}
	s.ChangeView(now, nil, heard[1:2])
	expectNextHops(t, s, "after the last withdrawal", 2)
}
