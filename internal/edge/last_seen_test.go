package edge

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/edge/learning"
	"bilvane.example/evpn/internal/edge/links"
)

func TestFrameClaimsOnlyNumberWithinItsLocationEpoch(t *testing.T) {
	const locationEpoch = time.Minute
	for name, test := range map[string]struct {
		age, locationEpoch time.Duration
		epochError         uint32
		rivalAge           time.Duration
		addressTimeout     time.Duration
		expectedCount      uint64
	}{
		"recent":                         {locationEpoch: locationEpoch, rivalAge: time.Hour, expectedCount: 1},
		"delayed":                        {age: links.MaxLastSeenAge / 2, locationEpoch: locationEpoch, rivalAge: time.Hour, expectedCount: 1},
		"older than a tombstone can be":  {age: 2 * links.MaxLastSeenAge, locationEpoch: locationEpoch, rivalAge: time.Hour},
		"older than address_timeout":     {age: links.MaxLastSeenAge / 2, locationEpoch: locationEpoch, rivalAge: time.Hour, addressTimeout: links.MaxLastSeenAge / 4},
		"token of another process":       {locationEpoch: locationEpoch, epochError: 2, rivalAge: time.Hour},
		"shorter than the clock's error": {age: time.Millisecond, rivalAge: time.Hour},
		"before another rack's claim":    {age: links.MaxLastSeenAge * 3 / 4, locationEpoch: locationEpoch, rivalAge: links.MaxLastSeenAge / 4},
	} {
		f := newConvergedFixture(t)
		f.edge.device.Config.AddressTimeout = cmp.Or(test.addressTimeout, f.edge.device.Config.AddressTimeout)
		rival := remoteAddress
		rival.Sequence = fabric.Sequence(f.edge.device.Clock.Read(f.Now).Add(-test.rivalAge))
		f.edge.mergeRecord(f.Now, f.edge.tenants.Join(f.Now, testVNI), &rival)
		sentAt := f.edge.device.Clock.Read(f.Now).Add(-test.age)
		f.injectDatagram(node.DataChannel, rackHost.Address, packet.Append(nil, &packet.Packet{
			Kind: packet.KindLinkFrame, Rack: localRack, VNI: testVNI, Frame: packet.AppendRARP(nil, remoteMAC),
			LastSeen: packet.LastSeen{Epoch: f.epoch + test.epochError, SeenAt: fabric.Timestamp(f.Now.Add(-test.age)), LocationEpoch: test.locationEpoch},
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
		date := packet.LastSeen{Epoch: f.epoch, SeenAt: fabric.Timestamp(f.Now), LocationEpoch: time.Minute}
		if reply != nil {
			f.edge.HandleDatagram(f.Now, node.DataChannel, rackHost.Address, packet.Append(nil, &packet.Packet{Kind: packet.KindLinkFrame, Rack: localRack, VNI: testVNI, LastSeen: date, Frame: reply}))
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
			LastSeen: packet.LastSeen{Epoch: f.epoch, SeenAt: fabric.Timestamp(f.Now), LocationEpoch: time.Minute, Announcement: 1},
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
	const locationEpoch = time.Minute
	for _, test := range []struct {
		isNewLocationEpoch    bool
		rivalAge, expectedAge time.Duration
	}{{true, time.Hour, locationEpoch}, {true, locationEpoch / 2, 0}, {false, time.Hour, 0}} {
		f, rival := newConvergedFixture(t), remoteAddress
		sentAt := f.edge.device.Clock.Read(f.Now)
		rival.Sequence = fabric.Sequence(sentAt.Add(-test.rivalAge))
		f.edge.mergeRecord(f.Now, f.edge.tenants.Join(f.Now, testVNI), &rival)
		f.injectDatagram(node.DataChannel, rackHost.Address, packet.Append(nil, &packet.Packet{
			Kind: packet.KindLinkFrame, Rack: localRack, VNI: testVNI, Frame: packet.AppendRARP(nil, remoteMAC), IsNewLocationEpoch: test.isNewLocationEpoch,
			LastSeen: packet.LastSeen{Epoch: f.epoch, SeenAt: fabric.Timestamp(f.Now), LocationEpoch: locationEpoch},
		}))
		if age := time.Duration(sentAt - fabric.Timestamp(f.reflector.Addresses[0].Sequence)).Round(time.Second); age != test.expectedAge {
			t.Errorf("%+v: the claim has the age %v", test, age)
		}
	}
}

// fixedArrival is a node.ArrivalClock.
type fixedArrival fabric.Instant

func (arrival fixedArrival) GetArrivalTime() fabric.Instant { return fabric.Instant(arrival) }

// The VM may have left long before the switch reads its frame, so a probe would find nothing.
func TestWaitInTheSocketDoesNotCountAgainstALocationEpoch(t *testing.T) {
	const locationEpoch, age = 50 * time.Millisecond, 200 * time.Millisecond
	for name, test := range map[string]struct {
		channel       node.Channel
		wait          time.Duration
		expectedCount uint64
	}{
		"in the socket":     {node.DataChannel, age, 1},
		"on the link":       {node.DataChannel, 0, 0},
		"in another socket": {node.LivenessChannel, age, 0},
	} {
		f := newConvergedFixture(t)
		f.edge.device.Arrivals = fixedArrival(f.Now.Add(-test.wait))
		sentAt := f.edge.device.Clock.Read(f.Now).Add(-age)
		f.injectDatagram(test.channel, rackHost.Address, packet.Append(nil, &packet.Packet{
			Kind: packet.KindLinkFrame, Rack: localRack, VNI: testVNI, Frame: packet.AppendRARP(nil, remoteMAC),
			LastSeen: packet.LastSeen{Epoch: f.epoch, SeenAt: fabric.Timestamp(f.Now.Add(-age)), LocationEpoch: locationEpoch},
		}))
		if count := f.edge.device.Counters.Advertised; count != test.expectedCount {
			t.Errorf("%s: %d routes, expected %d", name, count, test.expectedCount)
		} else if count > 0 {
			if number := fabric.Timestamp(f.reflector.Addresses[0].Sequence); number > sentAt || number < sentAt.Add(-locationEpoch) {
				t.Errorf("%s: the number %d is not in the %v before the frame, at %d", name, number, locationEpoch, sentAt)
			}
		}
	}
}
