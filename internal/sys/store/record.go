package store

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
)

// The first byte of a key selects its kind. All integers are big-endian.
const (
	// segmentPrefix: VNI (4) -> a list of changes, newest first. A change is a deletion flag (1), MAC (6),
	// and an address value: sequence (8), rack (4), IP (4), mobility (4), withdrawn at (4).
	// An address with a revision continues with as many bytes again: revisionFlag (1), MAC (6), revision (8), zeros (16).
	segmentPrefix = 'S'
	// format1AddressPrefix: VNI (4), MAC (6) -> an address value.
	format1AddressPrefix = 'a'
	// bindingPrefix: VNI (4), IP (16) -> MAC (6), sequence (8), rack (4), withdrawn at (4), router flag (1).
	bindingPrefix = 'b'
	// metadataPrefix: commit number (8) -> saved at (8), verified at (8), horizon (8).
	// Each commit deletes the key of the one before, so a store that lost commits from the middle of its
	// history, such as one of two write-ahead logs, has more than one.
	metadataPrefix = 'm'
	// originPrefix is the whole key of an empty value that only the first commit writes. It exposes the
	// loss of commits from the start of the history.
	originPrefix = 'o'
	// networkPrefix: a vrf.Key -> its whole vrf.Record.
	networkPrefix = 'r'
	// votesPrefix is the whole key of the last node.StoreBatch.Votes.
	votesPrefix = 'v'

	revisionFlag = 2

	segmentKeySize    = 5
	changeHeaderSize  = 7
	changeSize        = changeHeaderSize + addressValueSize
	format1KeySize    = 11
	addressValueSize  = 24
	bindingKeySize    = 21
	bindingValueSize  = 23
	metadataKeySize   = 9
	metadataValueSize = 24
)

func appendSegmentKey(data []byte, vni fabric.VNI) []byte {
	return binary.BigEndian.AppendUint32(append(data, segmentPrefix), uint32(vni))
}

func decodeSegmentKey(key []byte) (fabric.VNI, error) {
	if len(key) != segmentKeySize || key[0] != segmentPrefix {
		return 0, fmt.Errorf("unknown key %x", key)
	}
	return fabric.VNI(binary.BigEndian.Uint32(key[1:])), nil
}

func appendDeletion(data []byte, mac fabric.MAC) []byte {
	return append(mac.AppendTo(append(data, 1)), make([]byte, addressValueSize)...)
}

func isDeletion(change []byte) bool { return change[0] != 0 }

func getChangedMAC(change []byte) fabric.MAC { return fabric.DecodeMAC(change[1:]) }

func appendChange(data []byte, address *fabric.Address) []byte {
	data = address.MAC.AppendTo(append(slices.Grow(data, changeSize), 0))
	data = binary.BigEndian.AppendUint64(data, uint64(address.Sequence))
	data = binary.BigEndian.AppendUint32(data, uint32(address.Rack))
	data = binary.BigEndian.AppendUint32(data, uint32(address.IP))
	data = binary.BigEndian.AppendUint32(data, address.Mobility)
	data = binary.BigEndian.AppendUint32(data, address.WithdrawnAt)
	if address.Revision != 0 {
		data = binary.BigEndian.AppendUint64(address.MAC.AppendTo(append(data, revisionFlag)), uint64(address.Revision))
		data = append(data, make([]byte, addressValueSize-8)...)
	}
	return data
}

// splitChanges yields each change of a list that checkChangeList accepts, together with its revision.
func splitChanges(changes []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for len(changes) > 0 {
			size := changeSize
			if len(changes) > size && changes[size] == revisionFlag {
				size += changeSize
			}
			if !yield(changes[:size]) {
				return
			}
			changes = changes[size:]
		}
	}
}

// decodeChange returns the address of an element of splitChanges that is no deletion.
func decodeChange(vni fabric.VNI, change []byte) fabric.Address {
	address := decodeAddress(fabric.Key{VNI: vni, MAC: getChangedMAC(change)}, change[changeHeaderSize:])
	if len(change) > changeSize {
		address.Revision = fabric.Timestamp(binary.BigEndian.Uint64(change[changeSize+changeHeaderSize:]))
	}
	return address
}

func decodeFormat1Address(key, value []byte) (fabric.Address, error) {
	if len(key) != format1KeySize || len(value) != addressValueSize {
		return fabric.Address{}, fmt.Errorf("invalid address record: key %x, value %x", key, value)
	}
	return decodeAddress(fabric.Key{VNI: fabric.VNI(binary.BigEndian.Uint32(key[1:])), MAC: fabric.DecodeMAC(key[5:])}, value), nil
}

func decodeAddress(key fabric.Key, value []byte) fabric.Address {
	return fabric.Address{
		Key:         key,
		Sequence:    fabric.Sequence(binary.BigEndian.Uint64(value)),
		Rack:        fabric.RackID(binary.BigEndian.Uint32(value[8:])),
		IP:          fabric.IPv4(binary.BigEndian.Uint32(value[12:])),
		Mobility:    binary.BigEndian.Uint32(value[16:]),
		WithdrawnAt: binary.BigEndian.Uint32(value[20:]),
	}
}

func appendBindingKey(data []byte, key fabric.BindingKey) []byte {
	return append(binary.BigEndian.AppendUint32(append(data, bindingPrefix), uint32(key.VNI)), key.IP[:]...)
}

func appendBindingValue(data []byte, binding *fabric.Binding) []byte {
	data = binary.BigEndian.AppendUint64(binding.MAC.AppendTo(data), uint64(binding.Sequence))
	data = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(data, uint32(binding.Rack)), binding.WithdrawnAt)
	return append(data, binding.EncodeFlags())
}

func decodeBinding(key, value []byte) (fabric.Binding, error) {
	if len(key) != bindingKeySize || len(value) != bindingValueSize {
		return fabric.Binding{}, fmt.Errorf("invalid binding record: key %x, value %x", key, value)
	}
	binding := fabric.Binding{
		BindingKey:  fabric.BindingKey{VNI: fabric.VNI(binary.BigEndian.Uint32(key[1:])), IP: fabric.IP(key[5:])},
		MAC:         fabric.DecodeMAC(value),
		Sequence:    fabric.Sequence(binary.BigEndian.Uint64(value[6:])),
		Rack:        fabric.RackID(binary.BigEndian.Uint32(value[14:])),
		WithdrawnAt: binary.BigEndian.Uint32(value[18:]),
	}
	binding.DecodeFlags(value[22])
	return binding, nil
}

func encodeMetadataKey(commitNumber uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{metadataPrefix}, commitNumber)
}

func encodeMetadataValue(metadata node.StoreMetadata) []byte {
	data := binary.BigEndian.AppendUint64(nil, uint64(metadata.SavedAt))
	data = binary.BigEndian.AppendUint64(data, uint64(metadata.Retention.VerifiedAt))
	return append(binary.BigEndian.AppendUint64(data, uint64(metadata.Retention.Watermark)), metadata.Retention.Gaps...)
}

func decodeMetadata(key, value []byte) (commitNumber uint64, metadata node.StoreMetadata, err error) {
	// A store from before 0.4 has no gaps, so it counts as intact.
	gaps, isValid := fabric.ParseGaps(value[min(len(value), metadataValueSize):])
	if len(key) != metadataKeySize || len(value) < metadataValueSize || !isValid {
		return 0, metadata, fmt.Errorf("invalid metadata record: key %x, value %x", key, value)
	}
	metadata.SavedAt = fabric.Timestamp(binary.BigEndian.Uint64(value))
	metadata.Retention.VerifiedAt = fabric.Timestamp(binary.BigEndian.Uint64(value[8:]))
	metadata.Retention.Watermark, metadata.Retention.Gaps = fabric.Timestamp(binary.BigEndian.Uint64(value[16:])), gaps
	return binary.BigEndian.Uint64(key[1:]), metadata, nil
}
