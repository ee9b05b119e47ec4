package wire

import (
	"math"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
)

// Incarnation identifies one life of a replica's table. It is never zero.
type Incarnation uint64

// Cursor is a position in a reflector's change log. Its holder has been sent the first Index changes, and
// an Offer for each of the first OfferedCount changes that were not logged.
type Cursor struct {
	Incarnation         Incarnation
	Index, OfferedCount uint64
}

// Follow lists, before a switch's Introduction, the tenant segments that its cursor applies to.
// A long list is encoded as several messages.
type Follow struct{ VNIs []fabric.VNI }

// Introduction starts replication. No record is sent before the peer's has arrived.
type Introduction struct {
	Incarnation Incarnation
	// Uptime is how long ago a switch last lost its table.
	Uptime    time.Duration
	Watermark fabric.Timestamp
	// SwitchVerifiedAt is the latest verified time among a switch's tables.
	SwitchVerifiedAt fabric.Timestamp
	// Cursor is the sender's position in the receiver's log, or zero.
	Cursor Cursor
}

// Progress describes the stream up to here. A switch sends only Watermark.
type Progress struct {
	Cursor Cursor
	// Watermark is the sender's collection watermark. No later record is one that a tombstone below it has withdrawn.
	Watermark fabric.Timestamp
	// VerifiedAt is the time before which the stream has carried or offered every tombstone above Watermark.
	VerifiedAt fabric.Timestamp
	// StoredAt is the same for the sender's disk.
	StoredAt fabric.Timestamp
	// HasHeardSwitches means that each of the sender's switches has told it its watermark.
	HasHeardSwitches bool
	// SwitchVerifiedAt is the latest Introduction.SwitchVerifiedAt that the sender knows from before its start.
	SwitchVerifiedAt fabric.Timestamp
}

// SegmentDigest summarizes the addresses, bindings and tombstones of one tenant segment.
type SegmentDigest struct {
	VNI         fabric.VNI
	RecordCount uint32
	Digest      uint64
}

// Offer lists tenant segments that may have records which the stream has not carried. The receiver sends a
// Subscribe for those that differ from its own. A long list is encoded as several messages.
type Offer struct{ Segments []SegmentDigest }

// DelegatedOffer is a switch's Offer of partial tables. The sender has sent each of their records that this Incarnation of the
// reflector Holder may lack.
type DelegatedOffer struct {
	Holder      fabric.RouterID
	Incarnation Incarnation
	Offer
}

// SegmentsComplete follows the differing buckets that answer a Subscribe.
type SegmentsComplete Offer

// Marker asks for a MarkerAck behind everything that the receiver holds.
type Marker struct {
	ID uint64
	// Asked lists, in ascending order, the reflectors that get a marker from someone else. The receiver first
	// flushes its switches and every other reflector. If Asked is empty, it flushes no source. A switch is sent
	// the reflectors that the sender has flushed.
	Asked []fabric.RouterID
	// Answered lists, in ascending order, the reflectors that the origin has lost after their answer. The receiver flushes
	// only those with which it has a session.
	Answered []fabric.RouterID
	// Age is how long before the arrival the earliest flush of a switch may be.
	Age time.Duration
	// Scope lists the only tenant segments that a reflector must flush and offer. If it is empty, it means all.
	Scope []fabric.VNI
	// NeedsRoutes tells a switch that the reflectors may have lost live records below the watermark. One without a
	// table advertises the VMs of its racks before it answers.
	NeedsRoutes bool
}

// MaxScopeLength bounds Marker.Scope.
const MaxScopeLength = 256

// MarkerAck answers the Marker with this ID.
type MarkerAck struct {
	ID uint64
	// IsAborted means that the reflectors which the sender had to ask have changed. The Marker must be repeated.
	IsAborted bool
	// IsPartial means that a reflector has omitted silent sources. All of them are skipped after Wait, unless it sends a Revocation.
	IsPartial bool
	Wait      time.Duration
}

// Revocation tells a reflector that a source which a MarkerAck has omitted is in reach again.
type Revocation struct{}

// Readiness tells a switch how complete the reflector is. It is sent whenever a field changes.
type Readiness struct {
	// IsComplete means that the reflector has flushed or skipped every source since it and the switch started.
	IsComplete bool
	// IsProvisional means that a skipped source has been in reach since, and has not been silent for the timeout again.
	// That completes no starting switch. Without IsComplete, the reflector has flushed every source that is not silent,
	// and gives partial answers to joins. A switch sends a Readiness with only this field to accept those.
	IsProvisional bool
	// IsOverdue accompanies partial answers once every source that they omit is skipped. The reflector has lost its table, and waits longer.
	IsOverdue bool
	// CopyEpoch is zero unless the reflector takes the switch's copies of other racks' records. It changes
	// whenever some may have been ignored.
	CopyEpoch uint32
	// HighestVNI is the highest tenant segment that the reflector's process had known when it last changed its completeness.
	HighestVNI fabric.VNI
	// Unreached lists the reflectors that were skipped.
	Unreached []fabric.RouterID
}

func (*Follow) isMessage()           {}
func (*Introduction) isMessage()     {}
func (*Progress) isMessage()         {}
func (*Offer) isMessage()            {}
func (*DelegatedOffer) isMessage()   {}
func (*SegmentsComplete) isMessage() {}
func (*Marker) isMessage()           {}
func (*MarkerAck) isMessage()        {}
func (*Revocation) isMessage()       {}
func (*Readiness) isMessage()        {}

const segmentDigestLength = 15

// MaxOfferLength is the number of tenant segments in one message of an Offer.
const MaxOfferLength = maxPayloadLength / segmentDigestLength

func (output writer) putTimestamp(value fabric.Timestamp) writer {
	return output.putInteger(uint64(value), 8)
}

func (output writer) putCursor(cursor Cursor) writer {
	return output.putInteger(uint64(cursor.Incarnation), 8).putInteger(cursor.Index, 8).putInteger(cursor.OfferedCount, 8)
}

// putDigests takes nil for delegated unless kind is subtypeDelegatedOffer.
func (output writer) putDigests(kind subtype, delegated *DelegatedOffer, offer *Offer) writer {
	for segments := range slices.Chunk(offer.Segments, MaxOfferLength) {
		if output = output.begin(kind); delegated != nil {
			output = output.putInteger(uint64(delegated.Holder), 4).putInteger(uint64(delegated.Incarnation), 8)
		}
		output = output.putInteger(uint64(len(segments)), 2)
		for _, segment := range segments {
			output = output.putInteger(uint64(segment.VNI), 3).putInteger(uint64(segment.RecordCount), 4).putInteger(segment.Digest, 8)
		}
		output = output.end()
	}
	return output
}

func appendReplication(output writer, message Message) writer {
	switch message := message.(type) {
	case *Follow:
		for vnis := range slices.Chunk(message.VNIs, MaxListLength) {
			output, _ = putList(output.begin(subtypeFollow), vnis, MaxListLength)
			output = output.end()
		}
		return output
	case *UnverifiedRecords:
		return output.putRecords(subtypeUnverifiedRecords, &message.Origin, message.Records)
	case *Denial:
		return output.putRecords(subtypeDenial, nil, message.Records)
	case *RackDenial:
		return output.putRecords(subtypeRackDenial, nil, message.Records)
	case *Gaps:
		output = output.begin(subtypeGaps)
		output.buffer = append(output.buffer, message.Gaps...)
	case *Offer:
		return output.putDigests(subtypeOffer, nil, message)
	case *DelegatedOffer:
		return output.putDigests(subtypeDelegatedOffer, message, &message.Offer)
	case *SegmentsComplete:
		return output.putDigests(subtypeSegmentsComplete, nil, (*Offer)(message))
	case *RangeDigests:
		return output.putDigestRanges(subtypeRangeDigests, message.Ranges)
	case *RangeRequest:
		return output.putDigestRanges(subtypeRangeRequest, message.Ranges)
	case *Introduction:
		output = output.begin(subtypeIntroduction).putInteger(uint64(message.Incarnation), 8).putInteger(uint64(message.Uptime), 8).
			putTimestamp(message.Watermark).putTimestamp(message.SwitchVerifiedAt).putCursor(message.Cursor)
	case *Progress:
		output = output.begin(subtypeProgress).putCursor(message.Cursor).putTimestamp(message.Watermark).
			putTimestamp(message.VerifiedAt).putTimestamp(message.StoredAt).putBool(message.HasHeardSwitches).putTimestamp(message.SwitchVerifiedAt)
	case *Marker:
		output, _ = putList(output.begin(subtypeMarker).putInteger(message.ID, 8), message.Asked, MaxListLength)
		output, _ = putList(output, message.Answered, MaxListLength)
		output, _ = putList(output.putInteger(uint64(message.Age), 8), message.Scope, MaxScopeLength)
		output = output.putBool(message.NeedsRoutes)
	case *MarkerAck:
		output = output.begin(subtypeMarkerAck).putInteger(message.ID, 8).putBool(message.IsAborted).putBool(message.IsPartial).putInteger(uint64(message.Wait), 8)
	case *Revocation:
		output = output.begin(subtypeRevocation)
	case *Readiness:
		output = output.begin(subtypeReadiness).putBool(message.IsComplete).putBool(message.IsProvisional).putInteger(uint64(message.CopyEpoch), 4)
		output = output.putBool(message.IsOverdue).putInteger(uint64(message.HighestVNI), 3)
		output, _ = putList(output, message.Unreached, MaxListLength)
	case *Numbering:
		output = output.begin(subtypeNumbering).putNumbering(message)
	case *ReceiptRequest:
		output = output.begin(subtypeReceiptRequest)
	case *RelayOffer:
		output = output.begin(subtypeRelayOffer)
	case *RelayRequest:
		output = output.begin(subtypeRelayRequest)
	case *Receipts:
		output = output.begin(subtypeReceipts).putReceipts(message)
	default:
		panic("wire: a Message type has no encoding")
	}
	return output.end()
}

func (input *reader) readCursor() Cursor {
	return Cursor{Incarnation: Incarnation(input.readInteger(8)), Index: input.readInteger(8), OfferedCount: input.readInteger(8)}
}

func (input *reader) readDigests(offer *Offer) *Offer {
	offer.Segments = offer.Segments[:0]
	for count := input.readInteger(2); count > 0 && !input.isInvalid; count-- {
		segment := SegmentDigest{VNI: fabric.VNI(input.readInteger(3)), RecordCount: uint32(input.readInteger(4)), Digest: input.readInteger(8)}
		input.require(isValidVNI(segment.VNI))
		offer.Segments = append(offer.Segments, segment)
	}
	input.require(len(offer.Segments) > 0)
	return offer
}

// replicationStorage holds the last decoded message of each type in this file.
type replicationStorage struct {
	follow            Follow
	introduction      Introduction
	progress          Progress
	offer             DelegatedOffer
	gaps              Gaps
	unverifiedRecords UnverifiedRecords
	denial            Denial
	marker            Marker
	markerAck         MarkerAck
	readiness         Readiness
	numbering         Numbering
	receipts          Receipts
	ranges            rangeStorage
}

// readReplication returns nil unless kind is a message of this file.
func (storage *replicationStorage) readReplication(input *reader, kind subtype) Message {
	switch kind {
	case subtypeFollow:
		storage.follow.VNIs = readList(input, storage.follow.VNIs, isValidVNI)
		input.require(len(storage.follow.VNIs) > 0)
		return &storage.follow
	case subtypeUnverifiedRecords:
		storage.unverifiedRecords.Origin = Origin{fabric.Span{Start: input.readTimestamp(), End: input.readTimestamp()}, input.readBool(), input.readBool()}
		input.readRecords(&storage.unverifiedRecords.Records)
		return &storage.unverifiedRecords
	case subtypeDenial:
		input.readRecords(&storage.denial.Records)
		return &storage.denial
	case subtypeRackDenial:
		input.readRecords(&storage.denial.Records)
		return (*RackDenial)(&storage.denial)
	case subtypeGaps:
		return input.readGaps(&storage.gaps)
	case subtypeOffer:
		return input.readDigests(&storage.offer.Offer)
	case subtypeSegmentsComplete:
		return (*SegmentsComplete)(input.readDigests(&storage.offer.Offer))
	case subtypeIntroduction:
		storage.introduction = Introduction{
			Incarnation: Incarnation(input.readInteger(8)), Uptime: time.Duration(input.readInteger(8)), Watermark: input.readTimestamp(),
			SwitchVerifiedAt: input.readTimestamp(), Cursor: input.readCursor(),
		}
		input.require(storage.introduction.Incarnation != 0 && storage.introduction.Uptime >= 0)
		return &storage.introduction
	case subtypeProgress:
		storage.progress = Progress{
			Cursor: input.readCursor(), Watermark: input.readTimestamp(), VerifiedAt: input.readTimestamp(), StoredAt: input.readTimestamp(),
			HasHeardSwitches: input.readBool(), SwitchVerifiedAt: input.readTimestamp(),
		}
		return &storage.progress
	case subtypeMarker:
		marker := &storage.marker
		marker.ID, marker.Asked = input.readInteger(8), readList(input, marker.Asked, isValidRouterID)
		marker.Answered, marker.Age = readList(input, marker.Answered, isValidRouterID), time.Duration(input.readInteger(8))
		marker.Scope, marker.NeedsRoutes = readList(input, marker.Scope, isValidVNI), input.readBool()
		input.require(slices.IsSorted(marker.Asked) && slices.IsSorted(marker.Answered) && marker.Age >= 0 && len(marker.Scope) <= MaxScopeLength)
		return marker
	case subtypeMarkerAck:
		storage.markerAck = MarkerAck{ID: input.readInteger(8), IsAborted: input.readBool(), IsPartial: input.readBool(), Wait: time.Duration(input.readInteger(8))}
		input.require(storage.markerAck.Wait >= 0 && storage.markerAck.Wait <= math.MaxInt64/2)
		return &storage.markerAck
	case subtypeRevocation:
		return &Revocation{}
	case subtypeReadiness:
		readiness := &storage.readiness
		readiness.IsComplete, readiness.IsProvisional, readiness.CopyEpoch = input.readBool(), input.readBool(), uint32(input.readInteger(4))
		readiness.IsOverdue, readiness.HighestVNI = input.readBool(), fabric.VNI(input.readInteger(3))
		readiness.Unreached = readList(input, readiness.Unreached, isValidRouterID)
		return readiness
	case subtypeNumbering:
		return input.readNumbering(&storage.numbering)
	case subtypeReceiptRequest:
		return &ReceiptRequest{}
	case subtypeRelayOffer:
		return &RelayOffer{}
	case subtypeRelayRequest:
		return &RelayRequest{}
	case subtypeReceipts:
		return input.readReceipts(&storage.receipts)
	}
	return storage.readComparison(input, kind)
}
