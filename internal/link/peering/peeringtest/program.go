package peeringtest

import (
	"encoding/binary"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
)

// Program is the input of a fuzz target. Each instruction is an operation (1 byte), an operand (1),
// a length (2) and that many bytes. The BGP header is not in it, so mutations reach the handlers.
type Program []byte

const (
	sendDataDatagram = iota
	sendLivenessDatagram
	sendMessage
	advanceTime
	operationCount

	instructionHeaderSize = 4
	maxProgramDuration    = 5 * time.Second
)

func (program Program) appendInstruction(operation, operand byte, payload []byte) Program {
	return append(binary.BigEndian.AppendUint16(append(slices.Clip(program), operation, operand), uint16(len(payload))), payload...)
}

// AppendDatagram adds a datagram from the source with index sourceIndex.
func (program Program) AppendDatagram(sourceIndex byte, channel node.Channel, payload []byte) Program {
	return program.appendInstruction(sendDataDatagram+byte(channel), sourceIndex, payload)
}

// AppendMessages adds messages from the peer with index peerIndex and router ID sender, then a pause.
func (program Program) AppendMessages(peerIndex byte, sender fabric.RouterID, messages ...wire.Message) Program {
	for _, message := range messages {
		for data := wire.NewEncoder(ASN, sender).Append(nil, message); len(data) > 0; {
			length := binary.BigEndian.Uint16(data[bgp.HeaderLength-3:])
			program, data = program.appendInstruction(sendMessage, peerIndex, data[bgp.HeaderLength-1:length]), data[length:]
		}
	}
	return program.appendInstruction(advanceTime, 10, nil)
}

// RunProgram executes any bytes as a Program, then lets the timers that it started expire.
func (h *Harness) RunProgram(program Program, sources []fabric.Endpoint, peers []*Peer) {
	for end := h.Now.Add(maxProgramDuration); len(program) >= instructionHeaderSize && h.Now < end; {
		operation, operand := program[0]%operationCount, int(program[1])
		size := min(instructionHeaderSize+int(binary.BigEndian.Uint16(program[2:])), len(program))
		payload := slices.Clone(program[instructionHeaderSize:size])
		switch program = program[size:]; {
		case operation == advanceTime:
			h.RunFor(time.Duration(operand) * stepDuration)
		case operation != sendMessage:
			h.Machine.HandleDatagram(h.Now, node.Channel(operation-sendDataDatagram), sources[operand%len(sources)], payload)
		case len(payload) > 0:
			message := append(bgp.BeginMessage(nil, bgp.MessageType(payload[0])), payload[1:]...)
			bgp.EndMessage(message)
			peers[operand%len(peers)].SendBytes(message)
		}
	}
	h.RunFor(time.Second)
}

// ListSampleMessages returns one message of each type that refers to the given routes.
func ListSampleMessages(address fabric.Address, attachment fabric.Attachment) []wire.Message {
	tombstone, vnis, ids := address, []fabric.VNI{address.VNI}, []fabric.RouterID{attachment.Switch}
	tombstone.IP, tombstone.WithdrawnAt = 0, WallClock.Seconds()
	bindings := []fabric.Binding{{BindingKey: fabric.BindingKey{VNI: address.VNI, IP: fabric.IP{0xfd}}, MAC: address.MAC, Rack: address.Rack, Sequence: 1}}
	segments, cursor := []wire.SegmentDigest{{VNI: address.VNI, RecordCount: 100, Digest: 1}}, wire.Cursor{Incarnation: 1, Index: 2, OfferedCount: 1}
	ranges := []wire.DigestRange{{VNI: address.VNI, Depth: 2, Index: 3, Digests: []uint64{1, 2}}, {VNI: address.VNI}, {VNI: address.VNI, IsEnd: true}}
	return []wire.Message{
		&wire.Addresses{Records: []fabric.Address{address}}, &wire.Attachments{Records: []fabric.Attachment{attachment}},
		&wire.Bindings{Records: bindings}, &wire.Bindings{IsBulk: true, Records: bindings},
		&wire.Subscribe{Subscriptions: []wire.Subscription{{VNI: address.VNI, Digests: []uint64{1, 2}, BindingDigests: []uint64{3}}}},
		&wire.Subscribe{Subscriptions: []wire.Subscription{{VNI: address.VNI}}}, &wire.Offer{Segments: segments}, &wire.Follow{VNIs: vnis},
		&wire.Subscribe{Subscriptions: []wire.Subscription{{VNI: address.VNI, Digests: []uint64{1}, MayRefine: true}}},
		&wire.RangeDigests{Ranges: ranges}, &wire.RangeRequest{Ranges: ranges},
		&wire.DelegatedOffer{Holder: NewIdentity(1).RouterID, Incarnation: 1, Offer: wire.Offer{Segments: segments}},
		&wire.Barrier{ID: 1}, &wire.BarrierAck{ID: 1}, &wire.BarrierAck{ID: 1, IsRefused: true},
		&wire.Marker{ID: 1}, &wire.Marker{ID: 2, Asked: ids, Scope: []fabric.VNI{100}}, &wire.MarkerAck{ID: 1, IsPartial: true, Wait: 1}, &wire.Revocation{},
		&wire.Numbering{First: 1, Count: 2}, &wire.ReceiptRequest{}, &wire.RelayOffer{}, &wire.RelayRequest{}, &wire.Receipts{Ranges: []wire.Receipt{{Reflector: 1, Incarnation: 1, End: 2}}},
		&wire.Readiness{CopyEpoch: 1}, &wire.Readiness{IsComplete: true, CopyEpoch: 2, Unreached: ids},
		&wire.FeedMode{IsActive: true}, &wire.RackSegments{VNIs: vnis, IsFinal: true}, &wire.SegmentsComplete{Segments: segments},
		&wire.Reachability{Added: ids}, &wire.Reachability{Removed: ids},
		&wire.Signal{Kind: wire.Ready}, &wire.Signal{Kind: wire.ResumeRequest}, &wire.Signal{Kind: wire.Resumed},
		&wire.Adjacency{Reflector: attachment.Switch, Sequence: 1, Reflectors: ids, Switches: ids},
		&wire.ClockRequest{SentAt: 1}, &wire.ClockReply{SentAt: fabric.Instant(2 * time.Second), Time: WallClock, IsEstablished: true},
		&wire.ClockStep{Step: time.Second}, &wire.Addresses{IsBulk: true, Records: []fabric.Address{tombstone}},
		&wire.AttachmentRequest{Digests: []uint32{0, 1}}, &wire.Unsubscribe{VNIs: vnis}, &wire.Hello{Racks: []fabric.RackID{address.Rack}, ImportsAll: true},
		&wire.Status{IsServing: true, HasView: true, Component: ids}, &wire.Lease{Epoch: 1, Token: 1, IsStandby: true},
		// The last two may close the session.
		&wire.Progress{Cursor: cursor, Watermark: WallClock - 1, VerifiedAt: WallClock, StoredAt: WallClock, HasHeardSwitches: true},
		&wire.Introduction{Incarnation: 2, Uptime: time.Second, Watermark: 1, Cursor: cursor},
	}
}
