package wire

import (
	"encoding/binary"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
)

const (
	// A binding's parallel entry is sequence(8) withdrawn_at(4) flags(1).
	bindingEntryLength = 13
	macIPv6Length      = macRouteLength + 16
	maxBindingCount    = maxPayloadLength / (macIPv6Length + bindingEntryLength)
)

// Bindings carries type 2 routes that bind an IP address, tombstones included. A long list is
// encoded as several UPDATEs.
type Bindings struct {
	// IsBulk is as in Addresses.
	IsBulk  bool
	Records []fabric.Binding
}

func (*Bindings) isMessage() {}

func (encoder *Encoder) appendBindings(buffer []byte, message *Bindings) []byte {
	kind := kindBindings
	if message.IsBulk {
		kind = kindBulkBindings
	}
	for records := range slices.Chunk(message.Records, maxBindingCount) {
		start := len(buffer)
		buffer = bgp.BeginReach(buffer, bgp.FamilyEVPN, encoder.nextHop[:])
		for _, record := range records {
			route := bgp.Route{
				Type: bgp.RouteMACIP, RD: bgp.NewASRD(bgp.ConvertToTwoOctetAS(encoder.asn), uint32(record.VNI)),
				ESI: record.Rack.ESI(), IP: record.IP.Addr(), Label: uint32(record.VNI),
			}
			record.MAC.AppendTo(route.MAC[:0])
			buffer = route.AppendTo(buffer)
		}
		buffer = beginParallel(buffer, start, encoder.routeAttributes, kind, len(records)*bindingEntryLength)
		for _, record := range records {
			buffer = append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(buffer, uint64(record.Sequence)), record.WithdrawnAt), record.EncodeFlags())
		}
		bgp.EndUpdate(buffer[start:])
	}
	return buffer
}

func (decoder *Decoder) decodeBindings(routes, entries []byte, isBulk bool) (Message, error) {
	message := &decoder.bindings
	message.IsBulk = isBulk
	for message.Records = message.Records[:0]; len(routes) > 0; entries = entries[bindingEntryLength:] {
		nlri, rest, err := bgp.SplitNLRI(routes)
		if err != nil {
			return nil, err
		}
		if routes = rest; nlri.Type() != bgp.RouteMACIP || len(entries) < bindingEntryLength {
			return nil, classifyRouteError(rest, "a binding is not a type 2 route, or has no parallel entry")
		}
		route := nlri.Decode()
		record := fabric.Binding{
			BindingKey: fabric.BindingKey{VNI: fabric.VNI(route.Label), IP: route.IP.As16()},
			MAC:        fabric.DecodeMAC(route.MAC[:]), Rack: fabric.ESI(route.ESI).RackID(),
			Sequence: fabric.Sequence(binary.BigEndian.Uint64(entries)), WithdrawnAt: binary.BigEndian.Uint32(entries[8:]),
		}
		record.DecodeFlags(entries[12])
		if !isValidVNI(record.VNI) || !isValidRack(record.Rack) || !record.IP.IsUnicast() || record.MAC.IsMulticast() || record.Sequence > fabric.MaxSequence {
			return nil, classifyRouteError(rest, "a field of a binding is out of range")
		}
		message.Records = append(message.Records, record)
	}
	if len(entries) > 0 {
		return nil, newSkipError("parallel attribute has %d bytes beyond the last binding", len(entries))
	}
	return message, nil
}
