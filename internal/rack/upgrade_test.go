package rack

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/packet"
	"bilvane.example/evpn/internal/rack/racktest"
)

func TestOutdatedSwitchGetsNoRevision(t *testing.T) {
	for outdatedCount, expected := range map[int]node.VMState{linkCount - 1: node.VMPending, linkCount: node.VMRefused} {
		f, vm := newFixture(t, nil), makeVM(1, true)
		for _, link := range f.Links[:outdatedCount] {
			f.Deliver(link, packet.Packet{Kind: packet.KindPathRequest, RequestedAt: f.Now, Presence: packet.Presence{Epoch: 2}})
		}
		f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: vm, Sequence: 10}))
		f.RunFor(10 * time.Millisecond)
		outputs := slices.DeleteFunc(f.TakeOutputs(), func(output racktest.Output) bool { return output.Kind != packet.KindAnnouncements })
		if len(outputs) != linkCount-outdatedCount {
			t.Errorf("%d announcements beside %d outdated switches, expected one to each other switch", len(outputs), outdatedCount)
		}
		f.expectState(vm, expected)
	}
}
