package wire

import (
	"encoding/binary"

	"bilvane.example/evpn/api/fabric"
)

// Gaps precedes the Progress whose VerifiedAt it qualifies. A reflector sends it whenever it has changed.
type Gaps struct{ Gaps fabric.Gaps }

// Records holds live records of each family. A long list is encoded as several messages.
type Records struct {
	Addresses []fabric.Address
	Bindings  []fabric.Binding
}

// IsEmpty reports whether no family has a record.
func (records *Records) IsEmpty() bool { return len(records.Addresses)+len(records.Bindings) == 0 }

// Origin describes the table that has held suspects.
type Origin struct {
	// Held is a time throughout which some reflector has held each record. For a record with a later claim time it begins,
	// and if need be ends, at that.
	Held fabric.Span
	// IsBackup means that an operator has restored the records. A VM may have left its rack, so no rack can deny them.
	IsBackup bool
	// IsMerged means that a reflector has merged the records without evidence, so they follow in the stream.
	IsMerged bool
}

// UnverifiedRecords holds old records whose tombstones their holder may have missed. The receiver answers with a Denial of those
// that it knows to be withdrawn. A reflector that gets them from a switch merges the others.
type UnverifiedRecords struct {
	Origin
	Records
}

// Denial holds unverified records that were withdrawn.
type Denial struct{ Records }

// RackDenial holds unverified addresses that a switch of their rack lacks, although its link has worked since they were held.
// Each VM has left that rack, and may be in another.
type RackDenial struct{ Records }

const subtypeRackDenial subtype = 64

func (*Gaps) isMessage()              {}
func (*UnverifiedRecords) isMessage() {}
func (*Denial) isMessage()            {}
func (*RackDenial) isMessage()        {}

// maxUnverifiedCount is the number of records of each family in one encoded UnverifiedRecords or Denial.
const maxUnverifiedCount = 512

// putRecords writes messages of kind that begin with origin, unless that is nil.
func (output writer) putRecords(kind subtype, origin *Origin, records Records) writer {
	for !records.IsEmpty() {
		addressCount, bindingCount := min(len(records.Addresses), maxUnverifiedCount), min(len(records.Bindings), maxUnverifiedCount)
		if output = output.begin(kind); origin != nil {
			output = output.putTimestamp(origin.Held.Start).putTimestamp(origin.Held.End).putBool(origin.IsBackup).putBool(origin.IsMerged)
		}
		output = output.putInteger(uint64(addressCount), 2)
		for _, record := range records.Addresses[:addressCount] {
			output = output.putClaim(record.VNI, record.MAC, record.Rack, record.Sequence).
				putTimestamp(record.Revision).putInteger(uint64(record.IP), 4).putInteger(uint64(record.Mobility), 4)
		}
		output = output.putInteger(uint64(bindingCount), 2)
		for _, record := range records.Bindings[:bindingCount] {
			output = output.putClaim(record.VNI, record.MAC, record.Rack, record.Sequence).putInteger(uint64(record.EncodeFlags()), 1)
			output.buffer = append(output.buffer, record.IP[:]...)
		}
		output, records = output.end(), Records{records.Addresses[addressCount:], records.Bindings[bindingCount:]}
	}
	return output
}

func (output writer) putClaim(vni fabric.VNI, mac fabric.MAC, rack fabric.RackID, sequence fabric.Sequence) writer {
	return output.putInteger(uint64(vni), 3).putInteger(uint64(mac), 6).putInteger(uint64(rack), 4).putInteger(uint64(sequence), 8)
}

func (input *reader) readClaim() (vni fabric.VNI, mac fabric.MAC, rack fabric.RackID, sequence fabric.Sequence) {
	vni, mac = fabric.VNI(input.readInteger(3)), fabric.MAC(input.readInteger(6))
	rack, sequence = fabric.RackID(input.readInteger(4)), fabric.Sequence(input.readInteger(8))
	input.require(isValidVNI(vni) && !mac.IsMulticast() && isValidRack(rack) && sequence <= fabric.MaxSequence)
	return vni, mac, rack, sequence
}

func (input *reader) readRecords(records *Records) {
	records.Addresses, records.Bindings = records.Addresses[:0], records.Bindings[:0]
	for count := input.readInteger(2); count > 0 && !input.isInvalid; count-- {
		var record fabric.Address
		record.VNI, record.MAC, record.Rack, record.Sequence = input.readClaim()
		record.Revision, record.IP, record.Mobility = input.readTimestamp(), fabric.IPv4(input.readInteger(4)), uint32(input.readInteger(4))
		input.require(record.Revision >= 0 && record.Mobility <= fabric.MaxMobility)
		records.Addresses = append(records.Addresses, record)
	}
	for count := input.readInteger(2); count > 0 && !input.isInvalid; count-- {
		var record fabric.Binding
		record.VNI, record.MAC, record.Rack, record.Sequence = input.readClaim()
		record.DecodeFlags(byte(input.readInteger(1)))
		binary.BigEndian.PutUint64(record.IP[:], input.readInteger(8))
		binary.BigEndian.PutUint64(record.IP[8:], input.readInteger(8))
		input.require(record.IP.IsUnicast())
		records.Bindings = append(records.Bindings, record)
	}
	input.require(!records.IsEmpty())
}

func (input *reader) readGaps(message *Gaps) *Gaps {
	if string(message.Gaps) != string(input.data) {
		gaps, isValid := fabric.ParseGaps(input.data)
		input.require(isValid)
		message.Gaps = gaps
	}
	input.data = nil
	return message
}
