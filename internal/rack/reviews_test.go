package rack

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/rack/racktest"
)

func TestUnreturnedFrameOutlastsTheFailureOfEachLink(t *testing.T) {
	f, sender, port := newNeighborFixture(t)
	frame := packet.AppendARPRequest(nil, sender.MAC, serviceIP, makeVM(2, false).IP)
	expectDeliveries := func(expected int) {
		t.Helper()
		if count := len(slices.DeleteFunc(slices.Clone(port.frames), func(received []byte) bool { return !slices.Equal(received, frame) })); count != expected {
			t.Fatalf("the neighbor got the frame %d times, expected %d", count, expected)
		}
	}
	f.sendFromPort(sender, frame)
	for index := range f.Links {
		outputs := f.takeKind(packet.KindLinkFrame)
		outputs = slices.DeleteFunc(outputs, func(output racktest.Output) bool { return !slices.Equal(output.Frame, frame) })
		if len(outputs) != 1 || !outputs[0].AwaitsReturn || outputs[0].IsRackLocal != (index > 0) {
			t.Fatalf("after %d failures the links got %+v, expected one frame that awaits its return", index, outputs)
		}
		expectDeliveries(0)
		f.host.SetCarrier(f.Now, testRack, outputs[0].Link.RouterID, false)
	}
	expectDeliveries(1)
}

func TestReviewQueueRepeatsOnlyRecentUnreturnedFramesOnce(t *testing.T) {
	var queue reviewQueue
	withheld, returned, lost, now := []byte("withheld"), []byte("returned"), []byte("lost"), fabric.Instant(0).Add(reviewLifetime)
	queue.add(0, testVNI, withheld)
	queue.add(1, testVNI, returned)
	queue.add(1, testVNI, lost)
	if queue.recordReturn(1, testVNI, returned) {
		t.Error("the first return is a duplicate")
	}
	if repeated := queue.recordLinkChange(now, false); len(repeated) != 1 || !slices.Equal(repeated[0].frame, lost) {
		t.Errorf("the failure repeats %+v, expected only %q", repeated, lost)
	}
	now = now.Add(time.Minute)
	if repeated := queue.recordLinkChange(now, true); len(repeated) != 0 || !queue.recordReturn(now, testVNI, lost) {
		t.Errorf("the return of the link repeats %+v, expected nothing, and that a late return of %q is a duplicate", repeated, lost)
	}
	for range 2 * maxOpenReviews {
		queue.add(now, testVNI, lost)
	}
	if len(queue) != maxOpenReviews {
		t.Errorf("the queue has %d frames, expected %d", len(queue), maxOpenReviews)
	}
}
