package wire

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"bilvane.example/evpn/api/fabric"
)

// A long list of addresses or attachments is a FABRIC message of packed rows, which takes a third to
// a fifth of the bytes of its NLRI:
//
//	row count(2)
//	per column: the first row's value(8), and the mask of the bits in which any row differs from it(8)
//	per row and column: value XOR the first row's, little-endian, in as many bytes as the mask needs
//	padding(8), so that every field can be read as one word
const (
	columnCount   = 7
	paddingLength = 8

	minPackedAddressCount    = 16
	minPackedAttachmentCount = 8
)

type row [columnCount]uint64

// addressLimits and attachmentLimits have the bits that a valid record can set.
var (
	addressLimits = row{
		uint64(fabric.MaxVNI), uint64(fabric.BroadcastMAC) &^ (1 << 40), uint64(fabric.MaxSequence), uint64(fabric.MaxRackID),
		1<<32 - 1, fabric.MaxMobility, 1<<32 - 1,
	}
	attachmentLimits = row{uint64(fabric.MaxRackID), 1<<32 - 1, uint64(fabric.MaxSequence), 1<<32 - 1, 1<<16 - 1, removedState | untestedState | expiredFlag}
)

// packedRows is the body of one message.
type packedRows struct {
	first, masks     row
	offsets          [columnCount]int
	rowLength, count int
	data             []byte
}

func (rows *packedRows) computeOffsets() {
	for column, mask := range rows.masks {
		rows.offsets[column] = rows.rowLength
		rows.rowLength += (bits.Len64(mask) + 7) / 8
	}
}

// rowGetter returns the columns separately, in registers. Returning a row is four times slower.
type rowGetter func(index int) (column0, column1, column2, column3, column4, column5, column6 uint64)

// putRows appends count rows, at least one. It calls getRow twice for each.
func putRows(output writer, count int, getRow rowGetter) writer {
	var rows packedRows
	first, masks := &rows.first, &rows.masks
	first[0], first[1], first[2], first[3], first[4], first[5], first[6] = getRow(0)
	for index := range count {
		column0, column1, column2, column3, column4, column5, column6 := getRow(index)
		masks[0] |= column0 ^ first[0]
		masks[1] |= column1 ^ first[1]
		masks[2] |= column2 ^ first[2]
		masks[3] |= column3 ^ first[3]
		masks[4] |= column4 ^ first[4]
		masks[5] |= column5 ^ first[5]
		masks[6] |= column6 ^ first[6]
	}
	rows.computeOffsets()
	output = output.putInteger(uint64(count), 2)
	for column := range columnCount {
		output = output.putInteger(first[column], 8).putInteger(masks[column], 8)
	}
	start, length := len(output.buffer), count*rows.rowLength+paddingLength
	output.buffer = slices.Grow(output.buffer, length)[:start+length]
	rows.data = output.buffer[start:]
	for index := range count {
		column0, column1, column2, column3, column4, column5, column6 := getRow(index)
		rows.putField(index, 0, column0)
		rows.putField(index, 1, column1)
		rows.putField(index, 2, column2)
		rows.putField(index, 3, column3)
		rows.putField(index, 4, column4)
		rows.putField(index, 5, column5)
		rows.putField(index, 6, column6)
	}
	clear(rows.data[length-paddingLength:])
	return output
}

// putField overwrites the fields after it.
func (rows *packedRows) putField(index, column int, value uint64) {
	binary.LittleEndian.PutUint64(rows.data[index*rows.rowLength+rows.offsets[column]:], value^rows.first[column])
}

// readRows consumes the rest of input. The result has no rows if input is invalid.
func readRows(input *reader, limits *row, maxCount int) (rows packedRows) {
	count := int(input.readInteger(2))
	for column := range columnCount {
		rows.first[column], rows.masks[column] = input.readInteger(8), input.readInteger(8)
		input.require((rows.first[column]|rows.masks[column])&^limits[column] == 0)
	}
	rows.computeOffsets()
	if input.require(count > 0 && count <= maxCount && len(input.data) == count*rows.rowLength+paddingLength); !input.isInvalid {
		rows.count, rows.data, input.data = count, input.data, nil
	}
	return rows
}

func (rows *packedRows) getField(index, column int) uint64 {
	return binary.LittleEndian.Uint64(rows.data[index*rows.rowLength+rows.offsets[column]:])&rows.masks[column] ^ rows.first[column]
}

func appendPackedAddresses(buffer []byte, records []fabric.Address, isBulk bool) []byte {
	return putPackedAddresses(writer{buffer: buffer}.begin(subtypePackedAddresses), records, isBulk)
}

// appendRevisedAddresses puts a list of the records' revisions ahead of their packed rows.
func appendRevisedAddresses(buffer []byte, kind subtype, records []fabric.Address, isBulk bool) []byte {
	output := writer{buffer: buffer}.begin(kind).putInteger(uint64(len(records)), 2)
	for index := range records {
		output = output.putInteger(uint64(records[index].Revision), 8)
	}
	return putPackedAddresses(output, records, isBulk)
}

func readRevisedAddresses(input *reader, message *Addresses) {
	count, revisions := int(input.readInteger(2)), *input
	input.data = input.data[min(8*count, len(input.data)):]
	readPackedAddresses(input, message)
	input.require(len(message.Records) == count)
	for index := range message.Records {
		message.Records[index].Revision = revisions.readTimestamp()
		input.require(message.Records[index].Revision >= 0)
	}
}

// putPackedAddresses ends the message of output.
func putPackedAddresses(output writer, records []fabric.Address, isBulk bool) []byte {
	return putRows(output.putBool(isBulk), len(records), func(index int) (_, _, _, _, _, _, _ uint64) {
		record := &records[index]
		return uint64(record.VNI), uint64(record.MAC), uint64(record.Sequence), uint64(record.Rack),
			uint64(record.IP), uint64(record.Mobility), uint64(record.WithdrawnAt)
	}).end().buffer
}

func readPackedAddresses(input *reader, message *Addresses) {
	message.IsBulk = input.readBool()
	rows := readRows(input, &addressLimits, MaxAddressCount)
	message.Records = slices.Grow(message.Records[:0], rows.count)[:rows.count]
	for index := range message.Records {
		record := &message.Records[index]
		record.VNI, record.MAC = fabric.VNI(rows.getField(index, 0)), fabric.MAC(rows.getField(index, 1))
		record.Sequence, record.Revision, record.Rack = fabric.Sequence(rows.getField(index, 2)), 0, fabric.RackID(rows.getField(index, 3))
		record.IP, record.Mobility, record.WithdrawnAt = fabric.IPv4(rows.getField(index, 4)), uint32(rows.getField(index, 5)), uint32(rows.getField(index, 6))
		if record.VNI == 0 || record.Rack == 0 {
			input.isInvalid = true
		}
	}
}

func appendPackedAttachments(buffer []byte, records []fabric.Attachment) []byte {
	return putRows(writer{buffer: buffer}.begin(subtypePackedAttachments), len(records), func(index int) (_, _, _, _, _, _, _ uint64) {
		record := &records[index]
		return uint64(record.Rack), uint64(record.Switch), uint64(record.Sequence),
			uint64(record.Endpoint.IP), uint64(record.Endpoint.Port), uint64(encodeLinkState(record)), 0
	}).end().buffer
}

func readPackedAttachments(input *reader, message *Attachments) {
	rows := readRows(input, &attachmentLimits, maxAttachmentCount)
	message.Records = slices.Grow(message.Records[:0], rows.count)[:rows.count]
	for index := range message.Records {
		record := &message.Records[index]
		record.Rack, record.Switch = fabric.RackID(rows.getField(index, 0)), fabric.RouterID(rows.getField(index, 1))
		record.Sequence = fabric.Sequence(rows.getField(index, 2))
		record.Endpoint = fabric.Endpoint{IP: fabric.IPv4(rows.getField(index, 3)), Port: uint16(rows.getField(index, 4))}
		decodeLinkState(byte(rows.getField(index, 5)), record)
		input.require(record.Rack != 0 && record.Switch != 0 && record.State <= fabric.LinkUp)
	}
}
