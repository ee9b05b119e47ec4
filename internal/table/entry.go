package table

import (
	"math/bits"

	"bilvane.example/evpn/internal/fabric"
)

const (
	hashBits = 48
	hashMask = 1<<hashBits - 1
	// hashMultiplier is 2^48 divided by the golden ratio, rounded to an odd number, and hashInverse
	// is its inverse modulo 2^48. The hash is a bijection, so an entry stores it instead of the MAC.
	hashMultiplier = 0x9e3779b97f4b
	hashInverse    = 0x393dee219263

	rackMask      = uint32(fabric.MaxRackID)
	withdrawnFlag = 1 << 24
	markFlag      = 1 << 25
	// mobilityShift is the position in entry.location of the 6 high bits of the mobility number.
	mobilityShift = 26
)

// entry is a fabric.Address in 24 bytes without pointers.
type entry struct {
	// key is the hash of the MAC, followed by the 16 low bits of the mobility number.
	key      uint64
	sequence fabric.Sequence
	location uint32
	// value is the IP of a live record, or WithdrawnAt of a tombstone.
	value uint32
}

func hashMAC(mac fabric.MAC) uint64 { return uint64(mac) * hashMultiplier & hashMask }

func packEntry(hash uint64, address *fabric.Address) entry {
	packed := entry{
		key:      hash<<16 | uint64(uint16(address.Mobility)),
		sequence: address.Sequence,
		location: uint32(address.Rack) | address.Mobility>>16<<mobilityShift,
		value:    uint32(address.IP),
	}
	if address.IsWithdrawn() {
		packed.location |= withdrawnFlag
		packed.value = address.WithdrawnAt
	}
	return packed
}

func (e *entry) unpack(vni fabric.VNI, address *fabric.Address) {
	address.VNI, address.MAC = vni, e.getMAC()
	address.Sequence = e.sequence
	address.Rack = fabric.RackID(e.location & rackMask)
	address.Mobility = e.location>>mobilityShift<<16 | uint32(uint16(e.key))
	address.IP, address.WithdrawnAt = fabric.IPv4(e.value), 0
	if e.isWithdrawn() {
		address.IP, address.WithdrawnAt = 0, e.value
	}
}

func (e *entry) getHash() uint64    { return e.key >> 16 }
func (e *entry) getMAC() fabric.MAC { return fabric.MAC(e.getHash() * hashInverse & hashMask) }
func (e *entry) isWithdrawn() bool  { return e.location&withdrawnFlag != 0 }

func (e *entry) getLocation() fabric.RackID {
	if e.isWithdrawn() {
		return fabric.NoRack
	}
	return fabric.RackID(e.location & rackMask)
}

// computeDigest covers every field that fabric.Address.Supersedes compares.
func (e *entry) computeDigest() uint64 {
	tail := uint64(e.location &^ markFlag)
	if !e.isWithdrawn() {
		tail |= uint64(e.value) << 32
	}
	return mix(mix(e.key^0xa0761d6478bd642f, uint64(e.sequence)^0xe7037ed1a0b428db), tail^0x8ebc6af09c88c6e3)
}

func mix(left, right uint64) uint64 {
	high, low := bits.Mul64(left, right)
	return high ^ low
}
