package links

import (
	"testing"

	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/edge/device"
)

func TestSwitchCountGoesOnlyToARackThatDecodesIt(t *testing.T) {
	s, l := &Set{Device: &device.Device{}}, &Link{}
	s.AreLinksEnabled = true
	// The last reply is that of a rack process after a return to 0.4.
	for index, expectedCount := range []uint8{0, 2, 0} {
		s.ReceiveControl(1, l, &packet.Packet{Kind: packet.KindPathReply, AcceptsReceipts: true, AcceptsSwitchCounts: expectedCount != 0})
		if s.QueueAck(l, packet.Ack{IsAccepted: true, HeardSwitchCount: 2}); l.acks[index].HeardSwitchCount != expectedCount {
			t.Errorf("ack %d has HeardSwitchCount %d, expected %d", index, l.acks[index].HeardSwitchCount, expectedCount)
		}
	}
}
