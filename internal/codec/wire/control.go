package wire

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
)

// subtype is the first byte of a FABRIC message. Fields follow in the order of the message's
// struct, and a list has a 2-byte count.
type subtype uint8

const (
	subtypeHello subtype = iota + 1
	subtypeStatus
	subtypeFeedMode
	subtypeRackSegments
	subtypeSegmentsComplete
	subtypeSignal
	subtypeBarrier
	subtypeBarrierAck
	subtypeClockRequest
	subtypeClockReply
	subtypeAdjacency
	subtypeReachability
	subtypeClockStep
	subtypeAttachmentRequest
	subtypePackedAddresses
	subtypePackedAttachments
	subtypeOffer
	subtypeLease
	subtypeFollow
	subtypeIntroduction
	subtypeProgress
	subtypeMarker
	subtypeMarkerAck
	subtypeReadiness
	subtypeNumbering
	subtypeReceiptRequest
	subtypeReceipts
	subtypeRevocation
	subtypeRevisedAddresses
	subtypeUnverifiedRecords
	subtypeDenial
	subtypeGaps
	subtypeRelayOffer
	subtypeRelayRequest
)

// MaxListLength is the number of identifiers that fit in one message. Hello and Adjacency are
// never split, so the configuration limits a node's racks and peers, and a reflector its sessions.
const MaxListLength = maxPayloadLength / 4

// writer appends FABRIC messages to a buffer.
type writer struct {
	buffer []byte
	start  int
}

func (output writer) begin(kind subtype) writer {
	return writer{buffer: append(bgp.BeginMessage(output.buffer, TypeFabric), byte(kind)), start: len(output.buffer)}
}

func (output writer) end() writer {
	bgp.EndMessage(output.buffer[output.start:])
	return output
}

func (output writer) putInteger(value uint64, size int) writer {
	var octets [8]byte
	binary.BigEndian.PutUint64(octets[:], value)
	output.buffer = append(output.buffer, octets[8-size:]...)
	return output
}

func (output writer) putBool(value bool) writer {
	if value {
		return output.putInteger(1, 1)
	}
	return output.putInteger(0, 1)
}

// putList writes at most limit elements, and returns the others.
func putList[ID ~uint32](output writer, list []ID, limit int) (writer, []ID) {
	count := min(len(list), limit)
	output = output.putInteger(uint64(count), 2)
	for _, id := range list[:count] {
		output.buffer = binary.BigEndian.AppendUint32(output.buffer, uint32(id))
	}
	return output, list[count:]
}

func appendControl(buffer []byte, message Message) []byte {
	output := writer{buffer: buffer}
	switch message := message.(type) {
	case *Hello:
		output, _ = putList(output.begin(subtypeHello), message.Racks, MaxListLength)
		output = output.putBool(message.ImportsAll)
	case *AttachmentRequest:
		output, _ = putList(output.begin(subtypeAttachmentRequest), message.Digests, fabric.MaxAttachmentDigestCount)
	case *Status:
		output = output.begin(subtypeStatus).putBool(message.IsServing).putBool(message.HasView).putBool(message.IsMeshComplete).
			putBool(message.MayLackOldRecords).putBool(message.IsDrained).putBool(message.IsDiskFailing)
		output, _ = putList(output, message.Component, MaxListLength)
	case *FeedMode:
		output = output.begin(subtypeFeedMode).putBool(message.IsActive)
	case *Lease:
		output = output.begin(subtypeLease).putInteger(uint64(message.Epoch), 4).putInteger(uint64(message.Token), 4).putBool(message.IsStandby)
	case *Signal:
		output = output.begin(subtypeSignal).putInteger(uint64(message.Kind), 1)
	case *Barrier:
		output = output.begin(subtypeBarrier).putInteger(message.ID, 8)
	case *BarrierAck:
		// A truncated list would acknowledge the other tenant segments.
		output = output.begin(subtypeBarrierAck).putInteger(message.ID, 8).putBool(message.IsRefused || len(message.ExcludedVNIs) > MaxListLength)
		output, _ = putList(output, message.ExcludedVNIs, MaxListLength)
	case *ClockRequest:
		output = output.begin(subtypeClockRequest).putInteger(uint64(message.SentAt), 8)
	case *ClockReply:
		output = output.begin(subtypeClockReply).putInteger(uint64(message.SentAt), 8).
			putInteger(uint64(message.Time), 8).putBool(message.IsEstablished).putBool(message.IsProvisional).putInteger(uint64(message.Lag), 8).
			putInteger(uint64(message.FarthestRoundTrip), 8)
	case *ClockStep:
		output = output.begin(subtypeClockStep).putInteger(uint64(message.Step), 8)
	case *Adjacency:
		output = output.begin(subtypeAdjacency).putInteger(uint64(message.Reflector), 4).putInteger(uint64(message.Sequence), 8).putBool(message.AwaitsSwitches)
		capacity := MaxListLength
		for _, list := range [...][]fabric.RouterID{message.Reflectors, message.Switches, message.Lagging, message.Missing} {
			output, _ = putList(output, list, capacity)
			capacity = max(0, capacity-len(list))
		}
	default:
		return appendSplitControl(output, message).buffer
	}
	return output.end().buffer
}

// appendSplitControl encodes the messages whose lists may span several BGP messages.
func appendSplitControl(output writer, message Message) writer {
	switch message := message.(type) {
	case *RackSegments:
		for vnis, isFirst := message.VNIs, true; isFirst || len(vnis) > 0; isFirst = false {
			output, vnis = putList(output.begin(subtypeRackSegments), vnis, MaxListLength)
			output = output.putBool(message.IsFinal && len(vnis) == 0).end()
		}
	case *Reachability:
		for rest, isFirst := *message, true; isFirst || len(rest.Added)+len(rest.Removed) > 0; isFirst = false {
			output, rest.Added = putList(output.begin(subtypeReachability), rest.Added, MaxListLength/2)
			output, rest.Removed = putList(output, rest.Removed, MaxListLength/2)
			output = output.end()
		}
	default:
		if encoded, isEncoded := output.putLookupMessage(message); isEncoded {
			return encoded
		}
		return appendReplication(output, message)
	}
	return output
}

// reader consumes a FABRIC message. After the first failure, its results are meaningless.
type reader struct {
	data      []byte
	isInvalid bool
}

func (input *reader) require(condition bool) { input.isInvalid = input.isInvalid || !condition }

func (input *reader) readInteger(size int) (value uint64) {
	if input.require(len(input.data) >= size); input.isInvalid {
		return 0
	}
	for _, octet := range input.data[:size] {
		value = value<<8 | uint64(octet)
	}
	input.data = input.data[size:]
	return value
}

func (input *reader) readBool() bool {
	value := input.readInteger(1)
	input.require(value <= 1)
	return value == 1
}

func (input *reader) readTimestamp() fabric.Timestamp { return fabric.Timestamp(input.readInteger(8)) }

func readList[ID ~uint32](input *reader, storage []ID, isValid func(ID) bool) []ID {
	list := storage[:0]
	for count := input.readInteger(2); count > 0 && !input.isInvalid; count-- {
		id := ID(input.readInteger(4))
		input.require(isValid(id))
		list = append(list, id)
	}
	return list
}

func isValidRouterID(id fabric.RouterID) bool { return id != 0 }

// controlStorage holds the last decoded message of each type.
type controlStorage struct {
	addresses         Addresses
	attachments       Attachments
	hello             Hello
	attachmentRequest AttachmentRequest
	status            Status
	feedMode          FeedMode
	rackSegments      RackSegments
	lease             Lease
	replicationStorage
	lookupStorage
	signal       Signal
	barrier      Barrier
	barrierAck   BarrierAck
	clockRequest ClockRequest
	clockReply   ClockReply
	clockStep    ClockStep
	adjacency    Adjacency
	reachability Reachability
}

func (storage *controlStorage) decode(body []byte) (Message, error) {
	input := reader{data: body}
	kind := subtype(input.readInteger(1))
	message := storage.readFixed(&input, kind)
	if message == nil {
		message = storage.readLists(&input, kind)
	}
	if message == nil {
		message = storage.readReplication(&input, kind)
	}
	if message == nil {
		message = readNetworkMessage(&input, kind)
	}
	if message == nil {
		message = storage.readLookupMessage(&input, kind)
	}
	if message == nil && !input.isInvalid {
		return nil, nil
	}
	if input.isInvalid || len(input.data) > 0 {
		return nil, &SkipError{Reason: fmt.Sprintf("FABRIC message of sub-type %d and length %d has an invalid field", kind, len(body))}
	}
	return message, nil
}

// readFixed returns nil unless kind is a message without a list.
func (storage *controlStorage) readFixed(input *reader, kind subtype) Message {
	switch kind {
	case subtypeStatus:
		status := &storage.status
		status.IsServing, status.HasView, status.IsMeshComplete = input.readBool(), input.readBool(), input.readBool()
		status.MayLackOldRecords, status.IsDrained, status.IsDiskFailing = input.readBool(), input.readBool(), input.readBool()
		status.Component = readList(input, status.Component, isValidRouterID)
		return status
	case subtypeFeedMode:
		storage.feedMode.IsActive = input.readBool()
		return &storage.feedMode
	case subtypeLease:
		storage.lease = Lease{Epoch: uint32(input.readInteger(4)), Token: uint32(input.readInteger(4)), IsStandby: input.readBool()}
		return &storage.lease
	case subtypeSignal:
		storage.signal.Kind = SignalKind(input.readInteger(1))
		input.require(storage.signal.Kind != 0 && storage.signal.Kind < signalKindLimit)
		return &storage.signal
	case subtypeBarrier:
		storage.barrier.ID = input.readInteger(8)
		return &storage.barrier
	case subtypeBarrierAck:
		storage.barrierAck = BarrierAck{ID: input.readInteger(8), IsRefused: input.readBool()}
		storage.barrierAck.ExcludedVNIs = readList(input, nil, func(vni fabric.VNI) bool { return vni != 0 && vni <= fabric.MaxVNI })
		return &storage.barrierAck
	case subtypeClockRequest:
		storage.clockRequest.SentAt = fabric.Instant(input.readInteger(8))
		return &storage.clockRequest
	case subtypeClockReply:
		reply := &storage.clockReply
		reply.SentAt, reply.Time, reply.IsEstablished = fabric.Instant(input.readInteger(8)), input.readTimestamp(), input.readBool()
		reply.IsProvisional, reply.Lag = input.readBool(), time.Duration(input.readInteger(8))
		reply.FarthestRoundTrip = time.Duration(input.readInteger(8))
		input.require(reply.Lag >= 0 && reply.FarthestRoundTrip >= 0)
		return reply
	case subtypeClockStep:
		storage.clockStep.Step = time.Duration(input.readInteger(8))
		input.require(storage.clockStep.Step > 0)
		return &storage.clockStep
	}
	return nil
}

// readLists returns nil unless kind is a message with a list.
func (storage *controlStorage) readLists(input *reader, kind subtype) Message {
	switch kind {
	case subtypePackedAddresses:
		readPackedAddresses(input, &storage.addresses)
		return &storage.addresses
	case subtypeRevisedAddresses:
		readRevisedAddresses(input, &storage.addresses)
		return &storage.addresses
	case subtypePackedAttachments:
		readPackedAttachments(input, &storage.attachments)
		return &storage.attachments
	case subtypeHello:
		hello := &storage.hello
		hello.Racks, hello.ImportsAll = readList(input, hello.Racks, isValidRack), input.readBool()
		return hello
	case subtypeAttachmentRequest:
		request := &storage.attachmentRequest
		request.Digests = readList(input, request.Digests, func(uint32) bool { return true })
		return request
	case subtypeRackSegments:
		segments := &storage.rackSegments
		segments.VNIs, segments.IsFinal = readList(input, segments.VNIs, isValidVNI), input.readBool()
		return segments
	case subtypeAdjacency:
		adjacency := &storage.adjacency
		adjacency.Reflector, adjacency.Sequence = fabric.RouterID(input.readInteger(4)), fabric.Sequence(input.readInteger(8))
		adjacency.AwaitsSwitches = input.readBool()
		for _, list := range [...]*[]fabric.RouterID{&adjacency.Reflectors, &adjacency.Switches, &adjacency.Lagging, &adjacency.Missing} {
			*list = readList(input, *list, isValidRouterID)
			input.require(slices.IsSorted(*list))
		}
		input.require(isValidRouterID(adjacency.Reflector) && adjacency.Sequence <= fabric.MaxSequence)
		return adjacency
	case subtypeReachability:
		storage.reachability.Added = readList(input, storage.reachability.Added, isValidRouterID)
		storage.reachability.Removed = readList(input, storage.reachability.Removed, isValidRouterID)
		return &storage.reachability
	}
	return nil
}
