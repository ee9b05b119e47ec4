package wire

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/vrf"
)

const (
	subtypeNetworkDigests subtype = iota + 56
	subtypeNetworkRecords
	subtypeNetworkAck
	subtypeNetworkMarker
	subtypeNetworkReport
	subtypeNetworkVote
	subtypeRackDefinition
)

const (
	subtypeNetworkOffer subtype = iota + 70
	subtypeNetworkReceipt
	subtypeNetworkReceiptRequest
)

const (
	// maxNetworkRecordLength exceeds the encoding of every vrf.Record.
	maxNetworkRecordLength = 2048
	// maxVersionCount is the number of vrf.Version, of 22 bytes each, in one message.
	maxVersionCount = 2048
)

// NetworkDigests asks for the buckets of the vrf.Table that differ.
type NetworkDigests struct {
	// Digests is the result of vrf.Table.GetDigests.
	Digests []uint64
	// Weight is the result of vrf.Table.GetWeight.
	Weight int
	// IsPostponed means that a reflector sends its digests, and answers those of the switch, only after it has loaded its table.
	IsPostponed bool
	// UnloggedUntil is the latest node.StoreMetadata.UnloggedUntil that a reflector knows.
	UnloggedUntil fabric.Timestamp
	// Order selects the order of the answer's buckets, so that concurrent answers start with different ones. Zero is ascending.
	Order uint16
}

// NetworkReceipt states digests of the sender's vrf.Table, so that the receiver omits the buckets that equal its own.
type NetworkReceipt struct {
	Digests []BucketDigest
	// IsComplete answers a NetworkReceiptRequest, with every digest.
	IsComplete bool
}

// NetworkReceiptRequest comes from a reflector that has skipped relays, and has become responsible for them.
type NetworkReceiptRequest struct{}

// BucketDigest is an element of vrf.Table.GetDigests.
type BucketDigest struct {
	Bucket uint8
	Digest uint64
}

// NetworkOffer lists records that a reflector has. A long list is encoded as several messages.
type NetworkOffer struct {
	Versions []vrf.Version
	// IsRequest returns offered versions, at most those of one message, and asks for the present records of their keys.
	IsRequest bool
}

// NetworkRecords carries records of the vrf.Table. A long list is encoded as several messages, of which only the last has
// IsFinal, EndsRequest and AckID. The decoder does not reuse the records.
type NetworkRecords struct {
	Records []*vrf.Record
	// IsFinal ends the answer to NetworkDigests.
	IsFinal bool
	// EndsRequest ends the answer to a NetworkOffer with IsRequest.
	EndsRequest bool
	// AckID, unless it is zero, asks a reflector for a NetworkAck once its disk has these and all earlier records.
	AckID uint64
}

// NetworkAck answers the NetworkRecords with this AckID.
type NetworkAck struct{ ID uint64 }

// NetworkMarker follows every definition that its sender, a reflector, had when it chose ID. It asks for a NetworkReport.
type NetworkMarker struct{ ID uint64 }

// NetworkReport says that its sender has every record before the NetworkMarker with this ID: a reflector on its disk.
type NetworkReport struct {
	ID uint64
	// A reflector lists those of its switches that have said so since the marker arrived, and the others that have racks.
	Answered, Unanswered []fabric.RouterID
}

// NetworkVote carries an encoded voting.Message between reflectors. A long one is encoded as several messages, of which only the last has IsFinal.
type NetworkVote struct {
	IsFinal bool
	Data    []byte
}

// RackDefinition gives a reflector a subnet that a rack has, and its switch's table lacks.
type RackDefinition struct{ vrf.Definition }

func (*RackDefinition) isMessage()        {}
func (*NetworkReceiptRequest) isMessage() {}
func (*NetworkOffer) isMessage()          {}
func (*NetworkReceipt) isMessage()        {}
func (*NetworkVote) isMessage()           {}
func (*NetworkMarker) isMessage()         {}
func (*NetworkReport) isMessage()         {}
func (*NetworkDigests) isMessage()        {}
func (*NetworkRecords) isMessage()        {}
func (*NetworkAck) isMessage()            {}

func appendNetworkMessage(buffer []byte, message Message) []byte {
	output := writer{buffer: buffer}
	switch message := message.(type) {
	case *NetworkDigests:
		output = output.begin(subtypeNetworkDigests).putInteger(uint64(message.Weight), 4).putBool(message.IsPostponed).
			putInteger(uint64(message.UnloggedUntil), 8).putInteger(uint64(message.Order), 2).putBool(len(message.Digests) > 0)
		for _, digest := range message.Digests {
			output = output.putInteger(digest, 8)
		}
	case *NetworkReceiptRequest:
		output = output.begin(subtypeNetworkReceiptRequest)
	case *NetworkReceipt:
		output = output.begin(subtypeNetworkReceipt).putBool(message.IsComplete)
		for _, stated := range message.Digests {
			output = output.putInteger(uint64(stated.Bucket), 1).putInteger(stated.Digest, 8)
		}
	case *NetworkOffer:
		output = output.begin(subtypeNetworkOffer).putBool(message.IsRequest)
		for index, version := range message.Versions {
			if index > 0 && index%maxVersionCount == 0 {
				output = output.end().begin(subtypeNetworkOffer).putBool(message.IsRequest)
			}
			output.buffer = version.AppendTo(output.buffer)
			output = output.putInteger(uint64(version.Sequence), 8).putInteger(uint64(version.Digest), 4)
		}
	case *NetworkAck:
		output = output.begin(subtypeNetworkAck).putInteger(message.ID, 8)
	case *NetworkVote:
		data := message.Data
		for ; len(data) > maxPayloadLength; data = data[maxPayloadLength:] {
			output = output.begin(subtypeNetworkVote).putBool(false)
			output.buffer = append(output.buffer, data[:maxPayloadLength]...)
			output = output.end()
		}
		output = output.begin(subtypeNetworkVote).putBool(message.IsFinal)
		output.buffer = append(output.buffer, data...)
	case *RackDefinition:
		output = output.begin(subtypeRackDefinition)
		output.buffer = message.Subnet.AppendTo(message.Network.AppendTo(output.buffer))
	case *NetworkMarker:
		output = output.begin(subtypeNetworkMarker).putInteger(message.ID, 8)
	case *NetworkReport:
		output, _ = putList(output.begin(subtypeNetworkReport).putInteger(message.ID, 8), message.Unanswered, MaxListLength)
		output, _ = putList(output, message.Answered, max(0, MaxListLength-len(message.Unanswered)))
	case *NetworkRecords:
		output = output.begin(subtypeNetworkRecords)
		for _, record := range message.Records {
			if len(output.buffer)-output.start > maxPayloadLength-maxNetworkRecordLength {
				output = output.putBool(false).putBool(false).putBool(false).putInteger(0, 8).end().begin(subtypeNetworkRecords)
			}
			output = output.putBool(true)
			output.buffer = record.AppendTo(output.buffer)
		}
		output = output.putBool(false).putBool(message.IsFinal).putBool(message.EndsRequest).putInteger(message.AckID, 8)
	}
	return output.end().buffer
}

// readNetworkMessage returns nil unless kind is a message of this file.
func readNetworkMessage(input *reader, kind subtype) Message {
	switch kind {
	case subtypeNetworkDigests:
		message := &NetworkDigests{Weight: int(input.readInteger(4)), IsPostponed: input.readBool(), UnloggedUntil: fabric.Timestamp(input.readInteger(8))}
		if message.Order = uint16(input.readInteger(2)); input.readBool() {
			for range vrf.BucketCount {
				message.Digests = append(message.Digests, input.readInteger(8))
			}
		}
		return message
	case subtypeNetworkReceiptRequest:
		return &NetworkReceiptRequest{}
	case subtypeNetworkReceipt:
		message := &NetworkReceipt{IsComplete: input.readBool()}
		for len(input.data) > 0 && !input.isInvalid {
			message.Digests = append(message.Digests, BucketDigest{Bucket: uint8(input.readInteger(1)), Digest: input.readInteger(8)})
		}
		return message
	case subtypeNetworkOffer:
		message := &NetworkOffer{IsRequest: input.readBool()}
		for len(input.data) > 0 && !input.isInvalid {
			key := vrf.Key{Kind: vrf.Kind(input.readInteger(1)), Owner: input.readInteger(5), Index: uint32(input.readInteger(4))}
			message.Versions = append(message.Versions, vrf.Version{Key: key, Sequence: fabric.Sequence(input.readInteger(8)), Digest: uint32(input.readInteger(4))})
		}
		return message
	case subtypeNetworkAck:
		return &NetworkAck{ID: input.readInteger(8)}
	case subtypeNetworkVote:
		message := &NetworkVote{IsFinal: input.readBool()}
		message.Data, input.data = slices.Clone(input.data), nil
		return message
	case subtypeRackDefinition:
		definition, rest, err := vrf.DecodeDefinition(input.data)
		input.require(err == nil)
		input.data = rest
		return &RackDefinition{definition}
	case subtypeNetworkMarker:
		return &NetworkMarker{ID: input.readInteger(8)}
	case subtypeNetworkReport:
		return &NetworkReport{ID: input.readInteger(8), Unanswered: readList(input, nil, isValidRouterID), Answered: readList(input, nil, isValidRouterID)}
	case subtypeNetworkRecords:
		message := &NetworkRecords{}
		for input.readBool() {
			record, rest, err := vrf.DecodeRecord(input.data)
			input.require(err == nil)
			message.Records, input.data = append(message.Records, record), rest
		}
		message.IsFinal, message.EndsRequest, message.AckID = input.readBool(), input.readBool(), input.readInteger(8)
		return message
	}
	return nil
}
