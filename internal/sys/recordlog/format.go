package recordlog

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/edge/device"
)

// An entry has a kind (1), its fields, padding, and a CRC-32C (4). All have one size, so a damaged one hides no other.
const entrySize, checksumOffset = 48, 44

const (
	kindAddress = iota + 1
	kindRemoval
	// kindDefinition says that a network or subnet exists again after a kindRemoval. It has no value.
	kindDefinition
	kindExpiry
	// kindReturn ends a kindExpiry.
	kindReturn
)

// The IEEE polynomial has no instruction for so few bytes, and its table is never in the cache.
var checksumTable = crc32.MakeTable(crc32.Castagnoli)

func finishEntry(data []byte, start int) []byte {
	data = append(data, make([]byte, start+checksumOffset-len(data))...)
	return binary.BigEndian.AppendUint32(data, crc32.Checksum(data[start:], checksumTable))
}

func appendAddress(data []byte, address *fabric.Address) []byte {
	start := len(data)
	data = binary.BigEndian.AppendUint32(data, kindAddress<<24|uint32(address.VNI))
	for _, field := range [...]uint64{uint64(address.MAC), uint64(address.Sequence), uint64(address.Revision)} {
		data = binary.BigEndian.AppendUint64(data, field)
	}
	for _, field := range [...]uint32{uint32(address.Rack), uint32(address.IP), address.Mobility, address.WithdrawnAt} {
		data = binary.BigEndian.AppendUint32(data, field)
	}
	return finishEntry(data, start)
}

func decodeAddress(entry []byte) fabric.Address {
	order := binary.BigEndian
	return fabric.Address{
		Key:      fabric.Key{VNI: fabric.VNI(order.Uint32(entry)) & fabric.MaxVNI, MAC: fabric.MAC(order.Uint64(entry[4:]))},
		Sequence: fabric.Sequence(order.Uint64(entry[12:])), Revision: fabric.Timestamp(order.Uint64(entry[20:])),
		Rack: fabric.RackID(order.Uint32(entry[28:])), IP: fabric.IPv4(order.Uint32(entry[32:])), Mobility: order.Uint32(entry[36:]), WithdrawnAt: order.Uint32(entry[40:]),
	}
}

// appendNetworkRecord omits the value of record.
func appendNetworkRecord(data []byte, kind byte, record *vrf.Record) []byte {
	tombstone := vrf.Record{Key: record.Key, Sequence: record.Sequence}
	return finishEntry(tombstone.AppendTo(append(data, kind)), len(data))
}

func appendAttachment(data []byte, record *fabric.Attachment) []byte {
	start, kind := len(data), uint32(kindReturn)
	if record.IsExpired {
		kind = kindExpiry
	}
	for _, field := range [...]uint32{kind << 24, uint32(record.Rack), uint32(record.Switch), uint32(record.Endpoint.IP), uint32(record.Endpoint.Port)} {
		data = binary.BigEndian.AppendUint32(data, field)
	}
	return finishEntry(binary.BigEndian.AppendUint64(data, uint64(record.Sequence)), start)
}

func decodeAttachment(entry []byte) fabric.Attachment {
	order := binary.BigEndian
	return fabric.Attachment{
		Rack: fabric.RackID(order.Uint32(entry[4:])), Switch: fabric.RouterID(order.Uint32(entry[8:])), Sequence: fabric.Sequence(order.Uint64(entry[20:])),
		Endpoint: fabric.Endpoint{IP: fabric.IPv4(order.Uint32(entry[12:])), Port: uint16(order.Uint32(entry[16:]))}, IsExpired: entry[0] == kindExpiry,
	}
}

// keepLast sorts list, and keeps the last of the elements that compare as equal.
func keepLast[Element any](list []Element, compare func(left, right Element) int) []Element {
	slices.Reverse(list)
	slices.SortStableFunc(list, compare)
	return slices.CompactFunc(list, func(left, right Element) bool { return compare(left, right) == 0 })
}

func isIntact(entry []byte) bool {
	return len(entry) == entrySize && crc32.Checksum(entry[:checksumOffset], checksumTable) == binary.BigEndian.Uint32(entry[checksumOffset:])
}

// decodeEntries omits the damaged entries, which it counts.
func decodeEntries(data []byte) (contents device.LoggedRecords, damagedCount int) {
	removals := map[vrf.Key]*vrf.Record{}
	contents.Addresses = make([]fabric.Address, 0, len(data)/entrySize)
	for entry := range slices.Chunk(data, entrySize) {
		if !isIntact(entry) {
			damagedCount++
		} else if entry[0] == kindAddress {
			contents.Addresses = append(contents.Addresses, decodeAddress(entry))
		} else if entry[0] == kindExpiry || entry[0] == kindReturn {
			contents.ExpiryMarks = append(contents.ExpiryMarks, decodeAttachment(entry))
		} else if record, _, err := vrf.DecodeRecord(entry[1:checksumOffset]); err != nil || !record.IsRemoval() {
			damagedCount++
		} else if entry[0] == kindRemoval {
			// A switch has the earlier entries in its table, so each of a key supersedes those.
			removals[record.Key] = record
		} else {
			delete(removals, record.Key)
		}
	}
	for _, record := range removals {
		contents.Removals = append(contents.Removals, record)
	}
	slices.SortFunc(contents.Removals, func(left, right *vrf.Record) int { return left.Compare(right.Key) })
	// The last entry of an address is the one that the switch had, also if a collection has let a lower version follow a higher one.
	contents.Addresses = keepLast(contents.Addresses, func(left, right fabric.Address) int {
		return cmp.Or(cmp.Compare(left.VNI, right.VNI), cmp.Compare(left.MAC, right.MAC))
	})
	contents.ExpiryMarks = slices.DeleteFunc(keepLast(contents.ExpiryMarks, fabric.CompareLinks), func(record fabric.Attachment) bool { return !record.IsExpired })
	return contents, damagedCount
}
