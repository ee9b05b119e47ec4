package replica

import (
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
)

func TestUrgentJoinsAreAskedOldestFirstWithinEachFeedsWindow(t *testing.T) {
	const joinCount = 40
	client, slow := newAnsweredJoins(0, 0)
	fast, imports := client.AddFeed(testStart, 2), client.host.(mapHost).imports
	var order []fabric.VNI
	for vni := fabric.VNI(joinCount); vni > 0; vni-- {
		imports[vni], order = new(Import), append(order, vni)
		client.Join(imports[vni], vni)
		client.PrioritizeJoin(imports[vni])
	}
	slow.SetRank(Active)
	fast.SetRank(Standby)
	fast.readiness.IsComplete = true
	client.Advance(testStart)
	if !slices.Equal(slow.urgentQueue, order[:minUrgentWindow]) || !slices.Equal(fast.urgentQueue, order[minUrgentWindow:2*minUrgentWindow]) || len(slow.queue)+len(fast.queue) > 0 {
		t.Fatalf("the feeds were asked for %v and %v, expected the first %d of %v each", slow.urgentQueue, fast.urgentQueue, minUrgentWindow, order)
	}
	var batch requestBatch
	for roundCount := 0; client.joiningCount > minUrgentWindow; roundCount++ {
		if roundCount == 5 {
			t.Fatalf("%d joins remain after %d round trips of the fast feed, expected only the slow one's %d", client.joiningCount, roundCount, minUrgentWindow)
		}
		asked := fast.urgentQueue
		fast.urgentQueue = nil
		for _, vni := range asked {
			fast.appendRequest(&batch, vni)
			fast.completeSegment(imports[vni].summarize())
		}
		client.Advance(testStart)
	}
	if !slices.Equal(slow.urgentQueue, order[:minUrgentWindow]) {
		t.Errorf("the feed that has answered nothing was asked for %v, expected %v", slow.urgentQueue, order[:minUrgentWindow])
	}
}
