package rack

import (
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/rack/racktest"
)

func TestAcceptedVMIsAnnouncedOnEveryLinkOnlyInASplitRack(t *testing.T) {
	for heardCount, expectedCount := range map[uint8]int{linkCount: 0, linkCount - 1: linkCount} {
		f, vm := newFixture(t, nil), makeVM(1, false)
		f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: vm, IsMigration: true}))
		first := f.expectOutputs(0, "0s RARP")[0]
		ack := packet.Ack{Key: getKey(vm), Sequence: fabric.Sequence(first.LastSeen.Announcement), IsAccepted: true, HeardSwitchCount: heardCount}
		f.Deliver(first.Link, packet.Packet{Kind: packet.KindAcks, Acks: []packet.Ack{ack}})
		links := map[*racktest.Link]bool{}
		for _, output := range f.TakeOutputs() {
			arp, _ := packet.DecodeARP(output.Frame)
			if links[output.Link] = true; arp.Operation != packet.RARPRequest || arp.SenderIP != vm.IP || !output.IsRepeat {
				t.Errorf("the rack has sent %+v with IsRepeat %t, expected a repeated RARP with the IP %v", arp, output.IsRepeat, vm.IP)
			}
		}
		if len(links) != expectedCount {
			t.Errorf("HeardSwitchCount %d gives announcements on %d links, expected %d", heardCount, len(links), expectedCount)
		}
	}
}
