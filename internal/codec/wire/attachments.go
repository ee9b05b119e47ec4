package wire

import (
	"bytes"
	"encoding/binary"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
)

const (
	// attachmentRoutesLength covers a type 1 route and a type 4 route with an IPv4 originator.
	attachmentRoutesLength = 27 + 25
	// A parallel entry is sequence(8) endpoint(6) state(1).
	attachmentEntryLength = 15
	// removedState and untestedState are the state bytes of a record with IsRemoved and with IsUntested.
	removedState, untestedState = 3, 4
	// expiredFlag in a state byte is IsExpired.
	expiredFlag        = 8
	maxAttachmentCount = maxPayloadLength / (attachmentRoutesLength + attachmentEntryLength)
)

func (encoder *Encoder) appendAttachments(buffer []byte, all []fabric.Attachment) []byte {
	for records := range slices.Chunk(all, maxAttachmentCount) {
		if len(records) >= minPackedAttachmentCount {
			buffer = appendPackedAttachments(buffer, records)
			continue
		}
		start := len(buffer)
		buffer = bgp.BeginReach(buffer, bgp.FamilyEVPN, encoder.nextHop[:])
		for _, record := range records {
			buffer = appendAttachmentRoutes(buffer, record.Rack, record.Switch)
		}
		buffer = beginParallel(buffer, start, encoder.routeAttributes, kindAttachments, len(records)*attachmentEntryLength)
		for _, record := range records {
			buffer = binary.BigEndian.AppendUint64(buffer, uint64(record.Sequence))
			buffer = append(appendEndpoint(buffer, record.Endpoint), encodeLinkState(&record))
		}
		bgp.EndUpdate(buffer[start:])
	}
	return buffer
}

func encodeLinkState(record *fabric.Attachment) byte {
	encoded := byte(record.State)
	switch {
	case record.IsRemoved:
		return removedState
	case record.IsUntested:
		encoded = untestedState
	}
	if record.IsExpired {
		encoded |= expiredFlag
	}
	return encoded
}

// decodeLinkState gives record a State above fabric.LinkUp if encoded is invalid.
func decodeLinkState(encoded byte, record *fabric.Attachment) {
	if record.IsExpired = encoded == expiredFlag || encoded == expiredFlag|untestedState; record.IsExpired {
		encoded &^= expiredFlag
	}
	record.State, record.IsRemoved, record.IsUntested = fabric.LinkState(encoded), encoded == removedState, encoded == untestedState
	if record.IsRemoved || record.IsUntested {
		record.State = fabric.LinkDown
	}
}

func appendAttachmentRoutes(buffer []byte, rack fabric.RackID, switchID fabric.RouterID) []byte {
	route := bgp.Route{Type: bgp.RouteAutoDiscovery, RD: bgp.NewIPv4RD(uint32(switchID), 0), ESI: rack.ESI(), Tag: bgp.MaxEthernetTag}
	buffer = route.AppendTo(buffer)
	route.Type, route.IP = bgp.RouteEthernetSegment, fabric.IPv4(switchID).Addr()
	return route.AppendTo(buffer)
}

func (decoder *Decoder) decodeAttachments(nlri, entries []byte) (Message, error) {
	count := len(entries) / attachmentEntryLength
	if len(entries)%attachmentEntryLength != 0 || len(nlri) != count*attachmentRoutesLength {
		return nil, classifyRouteError(nlri, "attachment routes do not match their parallel attribute")
	}
	records := slices.Grow(decoder.attachments.Records[:0], count)[:count]
	decoder.attachments.Records = records
	var expected [attachmentRoutesLength]byte
	for index := range records {
		routes, entry := nlri[index*attachmentRoutesLength:][:attachmentRoutesLength], entries[index*attachmentEntryLength:]
		record := fabric.Attachment{
			Rack:     fabric.ESI(routes[10:]).RackID(),
			Switch:   fabric.RouterID(binary.BigEndian.Uint32(routes[attachmentRoutesLength-4:])),
			Sequence: fabric.Sequence(binary.BigEndian.Uint64(entry)),
			Endpoint: decodeEndpoint(entry[8:]),
		}
		decodeLinkState(entry[14], &record)
		if !bytes.Equal(routes, appendAttachmentRoutes(expected[:0], record.Rack, record.Switch)) {
			return nil, classifyRouteError(nlri, "attachment is not a type 1 per-ES route and a type 4 route of one link")
		}
		if !isValidRack(record.Rack) || record.Switch == 0 || record.Sequence > fabric.MaxSequence || record.State > fabric.LinkUp {
			return nil, newSkipError("attachment has rack %d, switch %s, sequence %d and state %d",
				record.Rack, record.Switch, record.Sequence, uint8(record.State))
		}
		records[index] = record
	}
	return &decoder.attachments, nil
}
