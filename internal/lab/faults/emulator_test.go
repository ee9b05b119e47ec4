package faults

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/link/bfd"
)

var firstSwitch = []fabric.RouterID{1}

func TestSiteDelayKeepsDatagramOrder(t *testing.T) {
	sender := newFixture(t, nearSwitch)
	for _, payload := range []string{"a", "b", "c"} {
		sender.Send(node.DataChannel, testNodes[farSwitch].Endpoint, []byte(payload))
	}
	sender.Send(node.DataChannel, testNodes[siblingSwitch].Endpoint, []byte("sibling"))
	sender.Send(node.DataChannel, testNodes[rackHost].Endpoint, []byte("rack"))
	sender.expectEvents(9*time.Millisecond, "send sibling", "send rack")
	sender.expectEvents(time.Millisecond, "send a", "send b", "send c")
}

func TestSenderDelaysStreamAndReflectorDelaysDatagramsOfASwitchSession(t *testing.T) {
	edge := newFixture(t, nearSwitch)
	edge.Write(edge.establishStream(farReflector), []byte("update"))
	edge.Send(node.LivenessChannel, testNodes[farReflector].Endpoint, []byte("bfd"))
	edge.expectEvents(0, "send bfd")
	edge.expectEvents(9 * time.Millisecond)
	edge.expectEvents(time.Millisecond, "write update")

	reflector := newFixture(t, farReflector)
	reflector.HandleConnect(reflector.now, testTransportID, fabric.Endpoint{Port: 40000})
	reflector.expectEvents(0, "connect")
	reflector.SetPeer(1, testNodes[nearSwitch].Endpoint)
	reflector.HandleStream(reflector.now, testTransportID, []byte("update"))
	if expected := []string{"stream update"}; !slices.Equal(reflector.log.events, expected) {
		t.Fatalf("events before Advance are %q, expected %q: the driver's bound on input covers only HandleStream", reflector.log.events, expected)
	}
	reflector.log.events = nil
	reflector.HandleDatagram(reflector.now, node.LivenessChannel, testNodes[nearSwitch].Endpoint, []byte("bfd"))
	reflector.Write(1, []byte("a"))
	reflector.WriteShared(1, []byte("b"))
	reflector.expectEvents(9 * time.Millisecond)
	reflector.expectEvents(time.Millisecond, "datagram bfd", "write a", "share b")

	reflector.now = reflector.now.Add(time.Second)
	reflector.HandleDatagram(reflector.now, node.LivenessChannel, testNodes[nearSwitch].Endpoint, []byte("during pause"))
	reflector.expectEvents(0, "datagram during pause")
}

func TestReflectorDelaysTheEndOfASwitchSession(t *testing.T) {
	edge := newFixture(t, nearSwitch)
	edge.Close(edge.establishStream(farReflector))
	edge.expectEvents(0, "close")

	reflector := newFixture(t, farReflector)
	reflector.HandleConnect(reflector.now, testTransportID, fabric.Endpoint{Port: 40000})
	reflector.SetPeer(1, testNodes[nearSwitch].Endpoint)
	reflector.HandleDisconnect(reflector.now, testTransportID)
	reflector.expectEvents(9*time.Millisecond, "connect")
	reflector.expectEvents(time.Millisecond, "disconnect")
}

func TestDialerDelaysHandshakeAndFirstBytes(t *testing.T) {
	edge := newFixture(t, nearSwitch)
	id := edge.Dial(testNodes[farReflector].Endpoint)
	edge.expectEvents(19 * time.Millisecond)
	edge.expectEvents(time.Millisecond, "dial")
	edge.Write(id, []byte("open"))
	edge.expectEvents(9 * time.Millisecond)
	edge.expectEvents(time.Millisecond, "write open")
}

func TestBytesBeyondTheWindowAreBacklog(t *testing.T) {
	reflector := newFixture(t, nearReflector)
	id := reflector.establishStream(farReflector)
	reflector.WriteShared(id, make([]byte, maxBytesInFlight+5))
	if backlog := reflector.GetBacklog(id); backlog != 5 {
		t.Fatalf("backlog is %d, expected 5", backlog)
	}
	due := reflector.Advance(reflector.now)
	if deadline := reflector.Advance(due); deadline > due || reflector.GetBacklog(id) != 0 {
		t.Fatalf("deadline is %d, expected an immediate Advance at %d after the backlog drained", deadline, due)
	}
}

func TestPartitionSelectsPaths(t *testing.T) {
	for name, test := range map[string]struct {
		fault              Fault
		self, peer         int
		isSent, isReceived bool
	}{
		"target":              {Fault{}, nearSwitch, farSwitch, false, false},
		"far side":            {Fault{}, farReflector, nearSwitch, false, false},
		"other nodes":         {Fault{}, farSwitch, farReflector, true, true},
		"rack link":           {Fault{}, nearSwitch, rackHost, true, true},
		"control, reflector":  {Fault{Plane: ControlPlane}, nearSwitch, nearReflector, false, false},
		"control, switch":     {Fault{Plane: ControlPlane}, nearSwitch, farSwitch, true, true},
		"data, reflector":     {Fault{Plane: DataPlane}, nearSwitch, nearReflector, true, true},
		"data, switch":        {Fault{Plane: DataPlane}, nearSwitch, farSwitch, false, false},
		"one way, target":     {Fault{IsOneWay: true}, nearSwitch, farSwitch, false, true},
		"one way, far side":   {Fault{IsOneWay: true}, farSwitch, nearSwitch, true, false},
		"in from":             {Fault{From: []fabric.RouterID{5, 3}}, nearSwitch, farSwitch, false, false},
		"not in from":         {Fault{From: []fabric.RouterID{5, 3}}, nearSwitch, siblingSwitch, true, true},
		"both ends in target": {Fault{Nodes: []fabric.RouterID{2}}, nearSwitch, siblingSwitch, true, true},
	} {
		test.fault.Kind, test.fault.Nodes = Partition, append(test.fault.Nodes, 1)
		isSent, isReceived := newFixture(t, test.self, test.fault).probePath(test.peer, node.DataChannel, []byte("x"))
		if isSent != test.isSent || isReceived != test.isReceived {
			t.Errorf("%s: sent %t and received %t, expected %t and %t", name, isSent, isReceived, test.isSent, test.isReceived)
		}
	}
}

func TestOverlappingPartitionsHoldAResetUntilBothHeal(t *testing.T) {
	edge := newFixture(t, nearSwitch)
	id := edge.establishStream(nearReflector)
	first := edge.faults.Add(Fault{Kind: Partition, Nodes: firstSwitch})
	second := edge.faults.Add(Fault{Kind: Partition, Nodes: firstSwitch, IsOneWay: true})
	edge.Write(id, []byte("held"))
	if backlog := edge.GetBacklog(id); backlog != 4 {
		t.Fatalf("backlog is %d, expected 4", backlog)
	}
	edge.HandleStream(edge.now, testTransportID, []byte("discarded by Close"))
	edge.Close(id)
	edge.Close(edge.Dial(testNodes[nearReflector].Endpoint))
	edge.Dial(testNodes[nearReflector].Endpoint)
	edge.expectEvents(time.Second)
	edge.faults.Remove(first)
	edge.HandleStream(edge.now, testTransportID, []byte("after Close"))
	edge.expectEvents(time.Second)
	edge.faults.Remove(second)
	edge.expectEvents(0, "close", "dial")
}

func TestBytesThatArriveOnAClosedConnectionResetIt(t *testing.T) {
	for name, test := range map[string]struct {
		fault    Fault
		hasInput bool
		expected []string
	}{
		"no input":          {Fault{Kind: Partition, Nodes: firstSwitch, IsOneWay: true}, false, []string{"write held", "close"}},
		"blocked input":     {Fault{Kind: Partition, Nodes: firstSwitch}, true, []string{"write held", "close"}},
		"one-way partition": {Fault{Kind: Partition, Nodes: firstSwitch, IsOneWay: true}, true, []string{"close"}},
		"retransmission":    {Fault{Kind: Impair, Nodes: firstSwitch, Impairment: Impairment{Loss: 0.999}}, true, []string{"close"}},
	} {
		t.Run(name, func(t *testing.T) {
			edge := newFixture(t, nearSwitch)
			edge.HandleConnect(edge.now, testTransportID, testNodes[nearReflector].Endpoint)
			id := edge.streams.lastID
			edge.SetPeer(id, testNodes[nearReflector].Endpoint)
			edge.expectEvents(0, "connect")
			fault := edge.faults.Add(test.fault)
			edge.Write(id, []byte("held"))
			edge.Close(id)
			edge.expectEvents(10 * time.Millisecond)
			if test.fault.Kind == Impair {
				edge.faults.Remove(fault)
			}
			if test.hasInput {
				edge.HandleStream(edge.now, testTransportID, []byte("keepalive"))
			}
			if test.fault.Kind == Partition {
				edge.expectEvents(0)
				edge.faults.Remove(fault)
			}
			edge.expectEvents(0, test.expected...)
		})
	}
}

func TestPartitionHoldsTheBytesOfAnOpenConnection(t *testing.T) {
	edge := newFixture(t, nearSwitch)
	id := edge.establishStream(nearReflector)
	partition := edge.faults.Add(Fault{Kind: Partition, Nodes: firstSwitch})
	edge.Write(id, []byte("held"))
	edge.expectEvents(time.Second)
	edge.faults.Remove(partition)
	edge.expectEvents(0, "write held")
}

func TestLinkFaultsSelectRackAndDirection(t *testing.T) {
	encodeLink := func(channel node.Channel, rack fabric.RackID) []byte {
		if channel == node.LivenessChannel {
			session := bfd.NewSession(bfd.MakeSwitchDiscriminator(rack, 0), 50*time.Millisecond)
			return session.AppendPacket(1, nil)
		}
		return packet.Append(nil, &packet.Packet{Kind: packet.KindLinkFrame, VNI: 1, Rack: rack, Frame: packet.AppendRARP(nil, 2)})
	}
	links := []Link{{Rack: 7, Switch: 1}}
	for name, test := range map[string]struct {
		fault            Fault
		toRack, toSwitch bool
	}{
		"down":      {Fault{Kind: LinkDown, Links: links}, false, false},
		"both":      {Fault{Kind: LinkBlackhole, Links: links}, false, false},
		"to rack":   {Fault{Kind: LinkBlackhole, Links: links, Direction: ToRack}, false, true},
		"to switch": {Fault{Kind: LinkBlackhole, Links: links, Direction: ToSwitch}, true, false},
	} {
		for _, channel := range []node.Channel{node.DataChannel, node.LivenessChannel} {
			expectPath := func(self, peer int, rack fabric.RackID, expected [2]bool) {
				isSent, isReceived := newFixture(t, self, test.fault).probePath(peer, channel, encodeLink(channel, rack))
				if actual := [2]bool{isSent, isReceived}; actual != expected {
					t.Errorf("%s, channel %d, node %d, rack %d: sent and received are %v, expected %v", name, channel, self, rack, actual, expected)
				}
			}
			expectPath(nearSwitch, rackHost, 7, [2]bool{test.toRack, test.toSwitch})
			expectPath(rackHost, nearSwitch, 7, [2]bool{test.toSwitch, test.toRack})
			expectPath(nearSwitch, rackHost, 8, [2]bool{true, true})
			expectPath(rackHost, siblingSwitch, 7, [2]bool{true, true})
		}
	}
	impaired := newFixture(t, rackHost, Fault{Kind: Impair, Racks: []fabric.RackID{7}, Impairment: Impairment{Loss: 1}})
	for _, rack := range []fabric.RackID{7, 8} {
		if isSent, _ := impaired.probePath(nearSwitch, node.DataChannel, encodeLink(node.DataChannel, rack)); isSent != (rack == 8) {
			t.Errorf("rack %d sent is %t while only rack 7 is impaired", rack, isSent)
		}
	}
}

func TestCallbacksReportOnlyChanges(t *testing.T) {
	down := Fault{Kind: LinkDown, Links: []Link{{Rack: 7, Switch: 1}, {Rack: 8, Switch: 2}}}
	edge := newFixture(t, nearSwitch, down)
	edge.expectEvents(0, "carrier 7 false")
	second, drain := edge.faults.Add(down), edge.faults.Add(Fault{Kind: Drain, Nodes: firstSwitch})
	edge.faults.Remove(1)
	edge.expectEvents(0, "drained true")
	edge.faults.Remove(second)
	edge.faults.Remove(drain)
	edge.expectEvents(0, "carrier 7 true", "drained false")
}

func TestClockAndStorageFaultsAddUp(t *testing.T) {
	target := []fabric.RouterID{4}
	reflector := newFixture(t, nearReflector,
		Fault{Kind: ClockSkew, Nodes: target, Offset: time.Second}, Fault{Kind: ClockSkew, Nodes: target, Offset: -time.Minute},
		Fault{Kind: ClockSkew, Nodes: firstSwitch, Offset: time.Hour}, Fault{Kind: FullDisk, Nodes: target},
		Fault{Kind: SlowDisk, Nodes: target, Impairment: Impairment{Delay: time.Second}})
	if offset, storage := reflector.GetClockOffset(), reflector.GetStorageFault(); offset != -59*time.Second || storage != (StorageFault{time.Second, true}) {
		t.Fatalf("offset is %v and storage is %+v, expected -59s and a slow, full disk", offset, storage)
	}
}

func TestStorageFaultEndsAtNextAdvance(t *testing.T) {
	reflector := newFixture(t, nearReflector, Fault{Kind: FullDisk, Nodes: []fabric.RouterID{4}})
	reflector.faults.Remove(1)
	if !reflector.GetStorageFault().IsFull {
		t.Fatal("the fault has ended before any refresh")
	}
	reflector.advanceBy(time.Millisecond)
	if reflector.GetStorageFault().IsFull {
		t.Error("the disk is still full after the fault was removed")
	}
}

func TestImpairmentIsSeededAndKeepsStreamOrder(t *testing.T) {
	const messageCount = 1000
	runTraffic := func() (datagrams []int, streamBytes, expectedBytes string) {
		edge := newFixture(t, nearSwitch)
		id := edge.establishStream(nearReflector)
		edge.faults.Add(Fault{Kind: Impair, Nodes: firstSwitch, Impairment: Impairment{time.Millisecond, time.Millisecond, 0.2, 0.1}})
		var events []string
		for index := range messageCount {
			message := strconv.Itoa(index)
			expectedBytes += message
			edge.Send(node.DataChannel, testNodes[siblingSwitch].Endpoint, []byte(message))
			edge.Write(id, []byte(message))
			events = append(events, edge.advanceBy(2*time.Millisecond)...)
		}
		for _, event := range append(events, edge.advanceBy(time.Minute)...) {
			if kind, message, _ := strings.Cut(event, " "); kind == "write" {
				streamBytes += message
			} else if index, err := strconv.Atoi(message); err == nil {
				datagrams = append(datagrams, index)
			}
		}
		return datagrams, streamBytes, expectedBytes
	}
	datagrams, streamBytes, expectedBytes := runTraffic()
	if len(datagrams) < 750 || len(datagrams) > 850 || slices.IsSorted(datagrams) {
		t.Errorf("%d datagrams arrived, sorted is %t, expected about 800 with reordering", len(datagrams), slices.IsSorted(datagrams))
	}
	if streamBytes != expectedBytes {
		t.Error("the stream lost or reordered bytes")
	}
	if repeated, _, _ := runTraffic(); !slices.Equal(repeated, datagrams) {
		t.Error("the same seed gave different datagrams")
	}
}

func TestOnlyThinStreamsRetransmitWithoutBackoff(t *testing.T) {
	for name, test := range map[string]struct {
		size                        int
		lossDuration, expectedDelay time.Duration
	}{
		"thin":                {1, time.Minute, 1200 * time.Millisecond},
		"thick":               {4 * maxSegmentSize, time.Minute, 12600 * time.Millisecond},
		"thin, fault undone":  {1, 700 * time.Millisecond, 800 * time.Millisecond},
		"thick, fault undone": {4 * maxSegmentSize, 700 * time.Millisecond, 1400 * time.Millisecond},
	} {
		edge := newFixture(t, nearSwitch)
		id := edge.establishStream(nearReflector)
		fault := edge.faults.Add(Fault{Kind: Impair, Nodes: firstSwitch, Impairment: Impairment{Loss: 0.999999}})
		edge.Write(id, make([]byte, test.size))
		delay := time.Duration(0)
		for events := edge.advanceBy(0); len(events) == 0 && delay < time.Minute; events = edge.advanceBy(100 * time.Millisecond) {
			if delay == test.lossDuration {
				edge.faults.Remove(fault)
			}
			delay += 100 * time.Millisecond
		}
		if delay != test.expectedDelay {
			t.Errorf("%s: delay is %v, expected %v", name, delay, test.expectedDelay)
		}
	}
}

func TestReceiverDelaysLivenessDatagramsOfItsHostWithoutADeadline(t *testing.T) {
	sender, receiver := newFixture(t, nearSwitch), newFixture(t, farSwitch)
	sender.options.HasHostClock = true
	sender.Send(node.LivenessChannel, testNodes[farSwitch].Endpoint, []byte("reply"))
	if deadline := sender.Advance(sender.now); deadline != fabric.Never || len(sender.log.events) != 1 {
		t.Fatalf("got the deadline %d and the events %q, expected no deadline and one datagram", deadline, sender.log.events)
	}
	from := testNodes[nearSwitch].Endpoint
	receiver.HandleDatagram(receiver.now.Add(time.Millisecond), node.LivenessChannel, from, []byte(strings.TrimPrefix(sender.log.events[0], "send ")))
	if deadline := receiver.Advance(receiver.now.Add(time.Millisecond)); deadline != fabric.Never {
		t.Errorf("the receiver's deadline is %d, expected none", deadline)
	}
	receiver.HandleDatagram(receiver.now.Add(10*time.Millisecond-1), node.DataChannel, from, []byte("before"))
	receiver.HandleDatagram(receiver.now.Add(10*time.Millisecond), node.DataChannel, from, []byte("after"))
	if expected := []string{"datagram before", "datagram reply", "datagram after"}; !slices.Equal(receiver.log.events, expected) {
		t.Errorf("the receiver's events are %q, expected %q", receiver.log.events, expected)
	}
}
