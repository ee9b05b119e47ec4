package fabric

import (
	"encoding/binary"
	"hash/crc32"
)

// ElectionDigest is D(V, ESI) of the HRW election (RFC 8584 section 3.2).
type ElectionDigest uint32

// ComputeElectionDigest returns the digest of one tenant segment on one Ethernet segment.
func ComputeElectionDigest(vni VNI, esi ESI) ElectionDigest {
	var input [14]byte
	binary.BigEndian.PutUint32(input[:], uint32(vni))
	copy(input[4:], esi[:])
	// crc32.ChecksumIEEE would move input to the heap, and this runs per broadcast and rack.
	checksum := ^uint32(0)
	for _, octet := range input {
		checksum = crc32.IEEETable[byte(checksum)^octet] ^ checksum>>8
	}
	return ElectionDigest(^checksum & 0x7fffffff)
}

// ComputeWeight returns the HRW weight of candidate.
func (digest ElectionDigest) ComputeWeight(candidate RouterID) uint32 {
	const multiplier, increment = 1103515245, 12345
	return (multiplier*((multiplier*uint32(candidate)+increment)^uint32(digest)) + increment) & 0x7fffffff
}

// Prefers reports whether candidate ranks above other: higher weight, then lower address.
func (digest ElectionDigest) Prefers(candidate, other RouterID) bool {
	weight, otherWeight := digest.ComputeWeight(candidate), digest.ComputeWeight(other)
	return weight > otherWeight || weight == otherWeight && candidate < other
}
