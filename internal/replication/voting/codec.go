package voting

import (
	"encoding/binary"
	"errors"
	"math"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/vrf"
)

// Each integer is an unsigned varint, and a list or a byte string begins with its length. Fields are in the order of their struct.

// stateFormat is the first integer of a stored State.
const stateFormat = 1

// ErrEncoding is the error of the decoders.
var ErrEncoding = errors.New("voting: the data is truncated, or a field is out of range")

func appendList[Element any](data []byte, list []Element, appendElement func(Element, []byte) []byte) []byte {
	data = binary.AppendUvarint(data, uint64(len(list)))
	for _, element := range list {
		data = appendElement(element, data)
	}
	return data
}

func appendRouterID(id fabric.RouterID, data []byte) []byte {
	return binary.AppendUvarint(data, uint64(id))
}

func appendBytes(field, data []byte) []byte {
	return append(binary.AppendUvarint(data, uint64(len(field))), field...)
}

func (ballot Ballot) appendTo(data []byte) []byte {
	return appendRouterID(ballot.Proposer, binary.AppendUvarint(data, ballot.Number))
}

func (receipt Receipt) appendTo(data []byte) []byte {
	return appendList(receipt.BatchID.appendTo(appendRouterID(receipt.Origin, data)), receipt.Results, appendBytes)
}

func (proposal *Proposal) appendTo(data []byte) []byte {
	return appendList(appendList(proposal.Ballot.appendTo(data), proposal.Records, (*vrf.Record).AppendTo), proposal.Receipts, Receipt.appendTo)
}

// Encode returns the bytes for DecodeMessage.
func (message *Message) Encode() []byte {
	data := appendList([]byte{byte(message.Kind)}, message.Members, appendRouterID)
	data = message.Proposal.appendTo(message.Known.appendTo(message.Ballot.appendTo(data)))
	return appendList(message.Batch.ID.appendTo(data), message.Batch.Requests, appendBytes)
}

// Encode returns the bytes for DecodeState.
func (state *State) Encode() []byte {
	data := append(appendList([]byte{stateFormat}, state.Members, appendRouterID), 0)
	if state.IsVoter {
		data[len(data)-1] = 1
	}
	return state.Accepted.appendTo(state.Promised.appendTo(data))
}

// reader consumes encoded data. After the first failure, its results are meaningless.
type reader struct {
	data      []byte
	isInvalid bool
}

func (input *reader) readInteger(limit uint64) uint64 {
	value, size := binary.Uvarint(input.data)
	if input.isInvalid = input.isInvalid || size <= 0 || value > limit; input.isInvalid {
		return 0
	}
	input.data = input.data[size:]
	return value
}

func (input *reader) readLength() int {
	length := int(input.readInteger(math.MaxInt32))
	if input.isInvalid = input.isInvalid || length > len(input.data); input.isInvalid {
		return 0
	}
	return length
}

func readList[Element any](input *reader, readElement func(*reader) Element) (list []Element) {
	for count := input.readLength(); count > 0 && !input.isInvalid; count-- {
		list = append(list, readElement(input))
	}
	return list
}

func (input *reader) readRouterID() fabric.RouterID {
	return fabric.RouterID(input.readInteger(math.MaxUint32))
}

func (input *reader) readBytes() (field []byte) {
	length := input.readLength()
	field, input.data = append(field, input.data[:length]...), input.data[length:]
	return field
}

func (input *reader) readBallot() Ballot {
	return Ballot{Number: input.readInteger(math.MaxInt64), Proposer: input.readRouterID()}
}

func (input *reader) readRecord() *vrf.Record {
	record, rest, err := vrf.DecodeRecord(input.data)
	input.data, input.isInvalid = rest, input.isInvalid || err != nil
	return record
}

func (input *reader) readReceipt() Receipt {
	return Receipt{Origin: input.readRouterID(), BatchID: input.readBallot(), Results: readList(input, (*reader).readBytes)}
}

func (input *reader) readProposal() Proposal {
	return Proposal{Ballot: input.readBallot(), Records: readList(input, (*reader).readRecord), Receipts: readList(input, (*reader).readReceipt)}
}

// DecodeMessage returns a message that does not alias data.
func DecodeMessage(data []byte) (*Message, error) {
	input := &reader{data: data}
	message := &Message{
		Kind: Kind(input.readInteger(uint64(KindCommit))), Members: readList(input, (*reader).readRouterID), Ballot: input.readBallot(), Known: input.readBallot(),
		Proposal: input.readProposal(), Batch: Batch{ID: input.readBallot(), Requests: readList(input, (*reader).readBytes)},
	}
	if input.isInvalid || len(input.data) > 0 || message.Kind == 0 || len(message.Batch.Requests) > maxBatchCalls {
		return nil, ErrEncoding
	}
	return message, nil
}

// DecodeState returns the zero State, that of an empty disk, with its error.
func DecodeState(data []byte) (State, error) {
	input := &reader{data: data}
	format := input.readInteger(stateFormat)
	state := State{Members: readList(input, (*reader).readRouterID), IsVoter: input.readInteger(1) == 1, Promised: input.readBallot(), Accepted: input.readProposal()}
	if input.isInvalid || len(input.data) > 0 || format != stateFormat {
		return State{}, ErrEncoding
	}
	return state, nil
}
