package table

import (
	"math/bits"

	"bilvane.example/evpn/api/fabric"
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
	// revisedFlag in entry.sequence means that Segment.revisions has the record's revision.
	revisedFlag = fabric.MaxSequence + 1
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
	if address.Revision != 0 {
		packed.sequence |= revisedFlag
	}
	if address.IsWithdrawn() {
		packed.location |= withdrawnFlag
		packed.value = address.WithdrawnAt
	}
	return packed
}

// revisionTable holds the nonzero revisions of a tenant segment, by the hash of the MAC. Most records have none.
type revisionTable map[uint64]fabric.Timestamp

func (revisions revisionTable) get(e *entry) fabric.Timestamp {
	if e.sequence&revisedFlag == 0 {
		return 0
	}
	return revisions[e.getHash()]
}

func (revisions *revisionTable) set(hash uint64, revision fabric.Timestamp) {
	switch {
	case revision != 0 && *revisions == nil:
		*revisions = revisionTable{hash: revision}
	case revision != 0:
		(*revisions)[hash] = revision
	case *revisions != nil:
		if delete(*revisions, hash); len(*revisions) == 0 {
			*revisions = nil
		}
	}
}

// replace is set for an entry whose revision has been previous. Most changes touch no map, which costs several cache misses.
func (revisions *revisionTable) replace(hash uint64, previous, revision fabric.Timestamp) {
	if revision != previous {
		revisions.set(hash, revision)
	}
}

func (s *Segment) unpack(e *entry, address *fabric.Address) {
	address.VNI, address.MAC = s.vni, e.getMAC()
	address.Sequence, address.Revision = e.sequence&^revisedFlag, s.revisions.get(e)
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
func (s *Segment) computeDigest(e *entry) uint64 {
	tail := uint64(e.location &^ markFlag)
	if !e.isWithdrawn() {
		tail |= uint64(e.value) << 32
	}
	digest := mix(mix(e.key^0xa0761d6478bd642f, uint64(e.sequence&^revisedFlag)^0xe7037ed1a0b428db), tail^0x8ebc6af09c88c6e3)
	if revision := s.revisions.get(e); revision != 0 {
		return mix(digest^0xa0761d6478bd642f, uint64(revision)^0xe7037ed1a0b428db)
	}
	return digest
}

func mix(left, right uint64) uint64 {
	high, low := bits.Mul64(left, right)
	return high ^ low
}
