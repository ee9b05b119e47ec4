package edge

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/edge/learning"
	"bilvane.example/evpn/internal/edge/links"
)

func TestFrameClaimsOnlyNumberWithinItsStay(t *testing.T) {
	const stay = time.Minute
	for name, test := range map[string]struct {
		age, stay      time.Duration
		epochError     uint32
		rivalAge       time.Duration
		addressTimeout time.Duration
		expectedCount  uint64
	}{
		"recent":                         {stay: stay, rivalAge: time.Hour, expectedCount: 1},
		"delayed":                        {age: links.MaxPresenceAge / 2, stay: stay, rivalAge: time.Hour, expectedCount: 1},
		"older than a tombstone can be":  {age: 2 * links.MaxPresenceAge, stay: stay, rivalAge: time.Hour},
		"older than address_timeout":     {age: links.MaxPresenceAge / 2, stay: stay, rivalAge: time.Hour, addressTimeout: links.MaxPresenceAge / 4},
		"token of another process":       {stay: stay, epochError: 2, rivalAge: time.Hour},
		"shorter than the clock's error": {age: time.Millisecond, rivalAge: time.Hour},
		"before another rack's claim":    {age: links.MaxPresenceAge * 3 / 4, stay: stay, rivalAge: links.MaxPresenceAge / 4},
	} {
		f := newConvergedFixture(t)
		f.edge.device.Config.AddressTimeout = cmp.Or(test.addressTimeout, f.edge.device.Config.AddressTimeout)
		rival := remoteAddress
		rival.Sequence = fabric.Sequence(f.edge.device.Clock.Read(f.Now).Add(-test.rivalAge))
		f.edge.mergeRecord(f.Now, f.edge.tenants.Join(f.Now, testVNI), &rival)
		sentAt := f.edge.device.Clock.Read(f.Now).Add(-test.age)
		f.injectDatagram(node.DataChannel, rackHost.Address, packet.Append(nil, &packet.Packet{
			Kind: packet.KindLinkFrame, Rack: localRack, VNI: testVNI, Frame: packet.AppendRARP(nil, remoteMAC),
			Presence: packet.Presence{Epoch: f.epoch + test.epochError, SeenAt: fabric.Timestamp(f.Now.Add(-test.age)), Stay: test.stay},
		}))
		if count := f.edge.device.Counters.Advertised; count != test.expectedCount {
			t.Errorf("%s: %d routes, expected %d", name, count, test.expectedCount)
		} else if count > 0 && fabric.Timestamp(f.reflector.Addresses[0].Sequence) > sentAt {
			t.Errorf("%s: the number %d is after the frame, at %d", name, f.reflector.Addresses[0].Sequence, sentAt)
		}
	}
}

func TestPinnedAddressCausesNoProbeStorm(t *testing.T) {
	f, pinned := newConvergedFixture(t), remoteAddress
	pinned.Sequence = fabric.MaxSequence
	f.edge.mergeRecord(f.Now, f.edge.tenants.Join(f.Now, testVNI), &pinned)
	reply := packet.AppendRARP(nil, remoteMAC)
	for end := f.Now.Add(time.Second); f.Now < end; {
		date := packet.Presence{Epoch: f.epoch, SeenAt: fabric.Timestamp(f.Now), Stay: time.Minute}
		if reply != nil {
			f.edge.HandleDatagram(f.Now, node.DataChannel, rackHost.Address, packet.Append(nil, &packet.Packet{Kind: packet.KindLinkFrame, Rack: localRack, VNI: testVNI, Presence: date, Frame: reply}))
		}
		f.RunFor(time.Millisecond)
		reply = nil
		for _, frame := range f.takeFrames(rackHost.Address) {
			probe, _ := packet.DecodeARP(frame)
			reply = packet.AppendARPReply(nil, &probe, remoteMAC)
		}
	}
	if count := f.edge.device.Counters.Probes; count == 0 || count > learning.MaxProbesPerTask {
		t.Errorf("%d probes in 1 s, expected at most the rounds of one task", count)
	}
}

func TestIPUsedWithoutReflectorIsNotClaimedAfterwards(t *testing.T) {
	f := newConvergedFixture(t)
	sendFrame := func(frame []byte) {
		f.injectDatagram(node.DataChannel, rackHost.Address, packet.Append(nil, &packet.Packet{
			Kind: packet.KindLinkFrame, Rack: localRack, VNI: testVNI, Frame: frame,
			Presence: packet.Presence{Epoch: f.epoch, SeenAt: fabric.Timestamp(f.Now), Stay: time.Minute, Announcement: 1},
		}))
	}
	f.Disconnect(f.reflector)
	f.RunFor(time.Second)
	sendFrame(packet.AppendGratuitousARP(nil, otherMAC, serviceIPv4))
	f.RunFor(time.Second)
	f.connectReflector()
	f.RunFor(time.Second / 2)
	sendFrame(packet.AppendRARP(nil, otherMAC))
	index := slices.IndexFunc(f.reflector.Addresses, func(route fabric.Address) bool { return route.MAC == otherMAC })
	if index < 0 || f.reflector.Addresses[index].IP != 0 {
		t.Errorf("the routes are %+v, expected one of %v without an IP", f.reflector.Addresses, otherMAC)
	}
}

func TestDelayedFirstClaimIsDatedByArrival(t *testing.T) {
	const stay = time.Minute
	for _, test := range []struct {
		isNewStay             bool
		rivalAge, expectedAge time.Duration
	}{{true, time.Hour, stay}, {true, stay / 2, 0}, {false, time.Hour, 0}} {
		f, rival := newConvergedFixture(t), remoteAddress
		sentAt := f.edge.device.Clock.Read(f.Now)
		rival.Sequence = fabric.Sequence(sentAt.Add(-test.rivalAge))
		f.edge.mergeRecord(f.Now, f.edge.tenants.Join(f.Now, testVNI), &rival)
		f.injectDatagram(node.DataChannel, rackHost.Address, packet.Append(nil, &packet.Packet{
			Kind: packet.KindLinkFrame, Rack: localRack, VNI: testVNI, Frame: packet.AppendRARP(nil, remoteMAC), IsNewStay: test.isNewStay,
			Presence: packet.Presence{Epoch: f.epoch, SeenAt: fabric.Timestamp(f.Now), Stay: stay},
		}))
		if age := time.Duration(sentAt - fabric.Timestamp(f.reflector.Addresses[0].Sequence)).Round(time.Second); age != test.expectedAge {
			t.Errorf("%+v: the claim has the age %v", test, age)
		}
	}
}
