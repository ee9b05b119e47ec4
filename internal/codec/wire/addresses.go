package wire

import (
	"encoding/binary"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
)

// Every move passes through the loops of this file once per session, so they treat a
// type 2 route as 8-byte words at fixed offsets instead of using bgp.Route:
//
//	 0  type, length
//	 2  RD, type 0: ASN:VNI
//	10  ESI: prefix(4) rack(3) rack(3)
//	20  Ethernet tag, zero
//	24  MAC length, MAC, IP length
//	32  IP(4) if any, label(3)
//
// A parallel entry is sequence(8) mobility(4) withdrawn_at(4).
const (
	macRouteLength     = 35
	macIPRouteLength   = 39
	addressEntryLength = 16

	// AddressLength is the largest number of bytes that one record adds to an UPDATE.
	AddressLength = macIPRouteLength + addressEntryLength
	// MaxAddressCount is the number of records after which Append starts another message.
	MaxAddressCount = maxPayloadLength / AddressLength
)

// esiPrefixWord is the first 8 bytes of the ESI of rack zero.
var esiPrefixWord = func() uint64 {
	esi := fabric.NoRack.ESI()
	return binary.BigEndian.Uint64(esi[:])
}()

func (encoder *Encoder) appendAddresses(buffer []byte, message *Addresses) []byte {
	kind := kindChanges
	if message.IsBulk {
		kind = kindBulk
	}
	rdPrefix := uint64(bgp.NewASRD(bgp.ConvertToTwoOctetAS(encoder.asn), 0))
	for records := range slices.Chunk(message.Records, MaxAddressCount) {
		if slices.ContainsFunc(records, func(record fabric.Address) bool { return record.Revision != 0 }) {
			buffer = appendRevisedAddresses(buffer, subtypeRevisedAddresses, records, message.IsBulk)
			continue
		}
		if len(records) >= minPackedAddressCount {
			buffer = appendPackedAddresses(buffer, records, message.IsBulk)
			continue
		}
		start := len(buffer)
		buffer = slices.Grow(buffer, bgp.MaxExtendedLength-maxPayloadLength+len(records)*AddressLength)
		buffer = bgp.BeginReach(buffer, bgp.FamilyEVPN, encoder.nextHop[:])
		buffer = buffer[:len(buffer)+putAddressRoutes(buffer[len(buffer):cap(buffer)], records, rdPrefix)]
		buffer = beginParallel(buffer, start, encoder.routeAttributes, kind, len(records)*addressEntryLength)
		putAddressEntries(buffer[len(buffer):cap(buffer)], records)
		buffer = buffer[:len(buffer)+len(records)*addressEntryLength]
		bgp.EndUpdate(buffer[start:])
	}
	return buffer
}

// putAddressRoutes returns the length of the routes. It may overwrite 5 bytes beyond them.
func putAddressRoutes(output []byte, records []fabric.Address, rdPrefix uint64) (length int) {
	esiPrefix := esiPrefixWord
	for index := range records {
		record, route := &records[index], (*[40]byte)(output[length:length+40])
		vni, rack := uint64(record.VNI), uint64(record.Rack)
		macWord, lastWord, routeLength := 48<<56|uint64(record.MAC)<<8, vni<<40, macRouteLength
		if record.IP != 0 {
			macWord, lastWord, routeLength = macWord|32, uint64(record.IP)<<32|vni<<8, macIPRouteLength
		}
		route[0], route[1] = byte(bgp.RouteMACIP), byte(routeLength-2)
		binary.BigEndian.PutUint64(route[2:], rdPrefix|vni)
		binary.BigEndian.PutUint64(route[10:], esiPrefix|rack<<8|rack>>16)
		binary.BigEndian.PutUint64(route[18:], rack<<48)
		binary.BigEndian.PutUint64(route[24:], macWord)
		binary.BigEndian.PutUint64(route[32:], lastWord)
		length += routeLength
	}
	return length
}

func putAddressEntries(output []byte, records []fabric.Address) {
	for index := range records {
		offset := index * addressEntryLength
		record, entry := &records[index], output[offset:offset+addressEntryLength]
		binary.BigEndian.PutUint64(entry, uint64(record.Sequence))
		binary.BigEndian.PutUint64(entry[8:], uint64(record.Mobility)<<32|uint64(record.WithdrawnAt))
	}
}

func (decoder *Decoder) decodeAddresses(nlri, entries []byte, isBulk bool) (Message, error) {
	count := len(entries) / addressEntryLength
	records := slices.Grow(decoder.addresses.Records[:0], count)[:count]
	decoder.addresses = Addresses{IsBulk: isBulk, Records: records}
	if len(entries)%addressEntryLength != 0 || !readAddresses(records, nlri, entries) {
		return nil, classifyRouteError(nlri, "type 2 routes do not match their parallel attribute, or a field is out of range")
	}
	return &decoder.addresses, nil
}

// readAddresses fills records, and reports whether nlri holds exactly that many valid routes.
func readAddresses(records []fabric.Address, nlri, entries []byte) bool {
	const (
		macHeader   = uint16(bgp.RouteMACIP)<<8 | (macRouteLength - 2)
		macIPHeader = uint16(bgp.RouteMACIP)<<8 | (macIPRouteLength - 2)
		// macWordMask selects the MAC length, the group bit and the IP length.
		macWordMask = 0xff01<<48 | 0xff
	)
	// Each check ORs its violating bits into invalid, so that the loop has no branch for it.
	var invalid uint64
	esiPrefix, offset := esiPrefixWord, 0
	for index := range records {
		if offset+macRouteLength > len(nlri) {
			return false
		}
		route, record := nlri[offset:offset+macRouteLength], &records[index]
		macWord := binary.BigEndian.Uint64(route[24:])
		var vni uint64
		switch header := binary.BigEndian.Uint16(route); {
		case header == macIPHeader && offset+macIPRouteLength <= len(nlri):
			lastWord := binary.BigEndian.Uint64(nlri[offset+31 : offset+macIPRouteLength])
			record.IP, vni = fabric.IPv4(lastWord>>24), lastWord&0xffffff
			invalid |= macWord&macWordMask ^ (48<<56 | 32)
			offset += macIPRouteLength
		case header == macHeader:
			record.IP, vni = 0, uint64(binary.BigEndian.Uint32(route[31:])&0xffffff)
			invalid |= macWord&macWordMask ^ 48<<56
			offset += macRouteLength
		default:
			return false
		}
		entry := entries[index*addressEntryLength : (index+1)*addressEntryLength]
		sequence, tail := binary.BigEndian.Uint64(entry), binary.BigEndian.Uint64(entry[8:])
		tagWord := binary.BigEndian.Uint64(route[16:])
		rack := tagWord >> 32 & 0xffffff
		invalid |= binary.BigEndian.Uint64(route[10:]) ^ (esiPrefix | rack<<8 | rack>>16)
		invalid |= tagWord<<32 | ((vni-1)|(rack-1))>>63 | sequence&^uint64(fabric.MaxSequence) | tail>>32&^fabric.MaxMobility
		record.VNI, record.MAC = fabric.VNI(vni), fabric.MAC(macWord>>8)&fabric.BroadcastMAC
		record.Sequence, record.Rack = fabric.Sequence(sequence), fabric.RackID(rack)
		record.Mobility, record.WithdrawnAt, record.Revision = uint32(tail>>32), uint32(tail), 0
	}
	return invalid == 0 && offset == len(nlri)
}
