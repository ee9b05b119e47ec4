// Package racktest drives a rack process in simulated time, against switches that only run BFD and acknowledge frames.
package racktest

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/link/bfd"
)

// The readings of the two clocks when a Harness is created.
const (
	Start     = fabric.Instant(time.Hour)
	WallClock = fabric.Timestamp(1_800_000_000 * time.Second)
)

// Link is the switch's end of one link.
type Link struct {
	config.Peer
	Rack    fabric.RackID
	Session bfd.Session
	// IsMuted drops the BFD packets and the acknowledgements of the switch.
	IsMuted bool
}

// Output is one datagram that the machine sent, other than BFD and link probes.
type Output struct {
	packet.Packet
	At   fabric.Instant
	Link *Link
}

// Harness is the network and the observer of one machine.
type Harness struct {
	// Network is nil, so a stream operation fails the test.
	node.Network
	node.NopObserver
	Machine node.Machine
	Now     fabric.Instant
	// Links is in the order of the configuration.
	Links      []*Link
	Detections []node.Detection

	t       testing.TB
	byRack  map[fabric.RackID][]*Link
	outputs []Output
	// unacknowledged holds the stamps that RunFor has not returned yet.
	unacknowledged []Output
}

// NewHarness returns the switches of settings. The caller then sets Machine.
func NewHarness(t testing.TB, settings config.RackHost) *Harness {
	harness := &Harness{t: t, Now: Start, byRack: make(map[fabric.RackID][]*Link)}
	for _, rack := range settings.Racks {
		for _, peer := range rack.Switches {
			link := &Link{Peer: peer, Rack: rack.ID, Session: bfd.NewSession(bfd.MakeSwitchDiscriminator(rack.ID, 0), settings.BFDInterval)}
			harness.Links, harness.byRack[rack.ID] = append(harness.Links, link), append(harness.byRack[rack.ID], link)
		}
	}
	return harness
}

// GetEnvironment returns the environment for the machine.
func (harness *Harness) GetEnvironment() node.Environment {
	return node.Environment{Network: harness, Observer: harness, Logger: slog.New(slog.DiscardHandler), Now: Start, WallClock: WallClock}
}

// ObserveDetection implements node.Observer.
func (harness *Harness) ObserveDetection(_ fabric.Instant, detection node.Detection) {
	harness.Detections = append(harness.Detections, detection)
}

// GetSendBuffer implements node.Network.
func (harness *Harness) GetSendBuffer() []byte { return nil }

// Send implements node.Network.
func (harness *Harness) Send(channel node.Channel, to fabric.Endpoint, payload []byte) {
	var control bfd.Packet
	if channel == node.LivenessChannel && bfd.Decode(payload, &control) == nil {
		harness.findLink(control.MyDiscriminator.GetRack(), to).Session.Receive(harness.Now, &control)
		return
	}
	output := Output{At: harness.Now}
	if err := packet.Decode(bytes.Clone(payload), &output.Packet); err != nil {
		harness.t.Fatalf("the machine sent %x: %v", payload, err)
	}
	if output.Link = harness.findLink(output.Rack, to); output.Kind != packet.KindLinkProbe {
		harness.outputs = append(harness.outputs, output)
	}
	if output.Stamp != 0 && output.Kind != packet.KindLinkAck && !output.Link.IsMuted {
		harness.unacknowledged = append(harness.unacknowledged, output)
	}
}

func (harness *Harness) acknowledgeStamps() {
	for _, request := range harness.unacknowledged {
		reply := packet.Packet{Kind: packet.KindLinkAck, Rack: request.Rack, Stamp: request.Stamp}
		harness.Machine.HandleDatagram(harness.Now, node.LivenessChannel, request.Link.Address, packet.Append(nil, &reply))
	}
	harness.unacknowledged = nil
}

func (harness *Harness) findLink(rack fabric.RackID, address fabric.Endpoint) *Link {
	for _, link := range harness.byRack[rack] {
		if link.Address == address {
			return link
		}
	}
	harness.t.Fatalf("rack %d has no link to %v", rack, address)
	return nil
}

// RunFor calls Advance now, after input, and at each deadline up to duration from now.
func (harness *Harness) RunFor(duration time.Duration) {
	for end := harness.Now.Add(duration); ; {
		for _, link := range harness.Links {
			if link.Session.Expire(harness.Now); link.Session.ShouldSend(harness.Now) {
				if payload := link.Session.AppendPacket(harness.Now, nil); !link.IsMuted {
					harness.Machine.HandleDatagram(harness.Now, node.LivenessChannel, link.Address, payload)
				}
			}
		}
		deadline := harness.Machine.Advance(harness.Now)
		harness.acknowledgeStamps()
		for _, link := range harness.Links {
			deadline = min(deadline, link.Session.GetDeadline())
		}
		if harness.Now = min(max(harness.Now, deadline), end); deadline > end {
			return
		}
	}
}

// Deliver passes input to the machine over link, without calling Advance.
func (harness *Harness) Deliver(link *Link, input packet.Packet) {
	input.Rack = link.Rack
	harness.Machine.HandleDatagram(harness.Now, node.DataChannel, link.Address, packet.Append(nil, &input))
}

// TakeOutputs returns the datagrams sent since the last call.
func (harness *Harness) TakeOutputs() []Output {
	outputs := harness.outputs
	harness.outputs = nil
	return outputs
}
