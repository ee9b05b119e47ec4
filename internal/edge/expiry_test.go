package edge

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/edge/learning"
)

// newExpiredFixture returns a switch whose only rack has just expired.
func newExpiredFixture(t *testing.T) *fixture {
	t.Helper()
	f := newFixture(t, &wire.Reachability{Added: []fabric.RouterID{self.RouterID}})
	f.edge.device.Config.AddressTimeout, f.idleDuration = time.Minute, time.Nanosecond
	f.edge.SetCarrier(f.Now, localRack, false)
	f.RunFor(time.Minute)
	f.expectLocation(t, localAddress.Key, localRack, 1)
	f.RunFor(2 * learning.PropagationTime)
	f.expectLocation(t, localAddress.Key, fabric.NoRack, 0)
	if tombstone, isSent := f.findTimeout(); isSent || !f.reflector.Attachments[len(f.reflector.Attachments)-1].IsExpired {
		t.Fatalf("the switch has sent the timeout %+v and the attachments %+v, expected only an expired attachment", tombstone, f.reflector.Attachments)
	}
	return f
}

func (f *fixture) expectLocation(t *testing.T, key fabric.Key, expected fabric.RackID, addressCount int) {
	t.Helper()
	info, _ := f.edge.GetAddress(key)
	if count := f.edge.GetStatus(f.Now).AddressCount; info.Location() != expected || count != addressCount {
		t.Fatalf("the location is %d with %d addresses, expected %d with %d", info.Location(), count, expected, addressCount)
	}
}

func TestHigherNumberOfExpiredRackIsExpiredToo(t *testing.T) {
	f, later := newExpiredFixture(t), localAddress
	later.Sequence++
	f.send(&wire.Addresses{Records: []fabric.Address{later}})
	f.expectLocation(t, later.Key, fabric.NoRack, 0)
	later.Sequence, later.Rack = later.Sequence+1, remoteRack
	f.send(&wire.Addresses{Records: []fabric.Address{later}})
	f.expectLocation(t, later.Key, remoteRack, 1)
}

func TestReturnedRackDeniesAbsentVMAtOnce(t *testing.T) {
	for _, isAbsent := range []bool{false, true} {
		f := newExpiredFixture(t)
		f.isAbsent = isAbsent
		f.edge.SetCarrier(f.Now, localRack, true)
		f.RunFor(time.Second)
		f.expectLocation(t, localAddress.Key, localRack, 1)
		if _, isSent := f.findTimeout(); isSent != isAbsent {
			t.Errorf("a timeout is sent: %t, with isAbsent %t", isSent, isAbsent)
		}
	}
}

func TestAbsentVMHasItsTimeoutAfterAShortOutage(t *testing.T) {
	f := newFixture(t, &wire.Reachability{Added: []fabric.RouterID{self.RouterID}})
	f.idleDuration, f.isAbsent = time.Nanosecond, true
	for _, hasCarrier := range []bool{false, true} {
		f.edge.SetCarrier(f.Now, localRack, hasCarrier)
		f.RunFor(5 * time.Second)
	}
	if tombstone, isSent := f.findTimeout(); isSent {
		t.Errorf("the switch has sent %+v, expected no timeout", tombstone)
	}
}

func TestRestartedSwitchInheritsOnlyTheLatestExpiry(t *testing.T) {
	for siblingOffset, expected := range map[time.Duration]bool{-time.Second: true, time.Second: false} {
		f := newFixture(t)
		f.edge.SetCarrier(f.Now, localRack, false)
		f.RunFor(time.Minute)
		own := f.edge.links.Find(localRack).GetAttachment()
		own.Sequence, own.IsExpired = own.Sequence+fabric.Sequence(10*time.Second), true
		sibling := fabric.Attachment{Rack: localRack, Switch: remoteSwitch.RouterID, Sequence: own.Sequence + fabric.Sequence(siblingOffset), Endpoint: remoteSwitch.Address}
		f.send(&wire.Attachments{Records: []fabric.Attachment{own, sibling}})
		if actual := f.edge.GetAddressView().Expired.Contains(localRack); actual != expected {
			t.Errorf("with a sibling's record %v after the own one, expired is %t, expected %t", siblingOffset, actual, expected)
		}
	}
}

func TestLastLinkOfExpiredRackCanBeRemoved(t *testing.T) {
	f := newExpiredFixture(t)
	settings := f.edge.device.Config
	settings.Links = nil
	if err := f.edge.Reconfigure(f.Now, settings); err != nil {
		t.Fatal(err)
	}
	f.expectLocation(t, localAddress.Key, fabric.NoRack, 0)
}

func TestLaterVMTakesTheNumberOfALongExpiredAddress(t *testing.T) {
	for _, test := range []struct {
		expiryAge, claimAge time.Duration
		expected            bool
	}{{2 * time.Hour, 0, true}, {time.Minute, 0, false}, {2 * time.Hour, 4 * time.Hour, false}} {
		f := newFixture(t)
		getTime := func(age time.Duration) fabric.Timestamp { return f.GetFabricTime().Add(-age) }
		earlier, link := remoteAddress, remoteAttachment
		earlier.Sequence, earlier.Revision = 5, getTime(3*time.Hour)
		link.State, link.IsExpired, link.Sequence = fabric.LinkDown, true, fabric.Sequence(getTime(test.expiryAge))
		f.send(&wire.Addresses{Records: []fabric.Address{earlier}}, &wire.Attachments{Records: []fabric.Attachment{link}},
			&wire.Progress{VerifiedAt: getTime(0)}, &wire.Progress{VerifiedAt: getTime(0), Watermark: getTime(time.Hour)})
		f.injectDatagram(node.DataChannel, rackHost.Address, packet.Append(nil, &packet.Packet{
			Kind: packet.KindAnnouncements, Rack: localRack, Announcements: []packet.Announcement{{Key: earlier.Key, Sequence: 1, Revision: getTime(test.claimAge)}},
		}))
		var acks []packet.Ack
		for _, datagram := range f.output {
			if sent := (packet.Packet{}); packet.Decode(datagram.Payload, &sent) == nil {
				acks = append(acks, sent.Acks...)
			}
		}
		if len(acks) == 0 || acks[0].IsRenumbering() != test.expected {
			t.Errorf("%+v: the verdicts are %+v", test, acks)
		}
	}
}
