package fabric

import (
	"cmp"
	"math/bits"
	"time"
)

// Sequence orders the versions of a record. It is a hybrid logical clock on the scale of Timestamp.
type Sequence uint64

// MaxSequence leaves room to raise any accepted sequence number without overflow.
const MaxSequence Sequence = 1<<63 - 1

// MaxMobility is the highest value of Address.Mobility.
const MaxMobility = 1<<22 - 1

// Key identifies an address. One MAC in two tenant segments is two addresses.
type Key struct {
	VNI VNI `json:"vni"`
	MAC MAC `json:"mac"`
}

// Compare orders keys by VNI, then MAC.
func (key Key) Compare(other Key) int {
	return cmp.Or(cmp.Compare(key.VNI, other.VNI), cmp.Compare(key.MAC, other.MAC))
}

// Address is the versioned record of where a VM is (EVPN route type 2).
type Address struct {
	Key
	Sequence Sequence `json:"sequence"`
	// Revision orders the records of one Sequence, so that a rack never takes the number of a VM's next location epoch. It is
	// the fabric time of the claim, or zero if Sequence is that time.
	Revision Timestamp `json:"revision,omitempty"`
	Rack     RackID    `json:"rack"`
	// IP is zero if unknown, and in a tombstone.
	IP IPv4 `json:"ip"`
	// Mobility is the MAC Mobility sequence number that standard speakers see (RFC 7432 section 15), or StickyMobility.
	Mobility uint32 `json:"mobility"`
	// WithdrawnAt is zero for a live record. In a tombstone it is the fabric time of the withdrawal
	// in seconds, which decides only when the tombstone is collected. It is rounded up to an even number
	// for a timeout, and to an odd one for a deletion.
	WithdrawnAt uint32 `json:"withdrawn_at,omitempty"`
}

// IsWithdrawn reports whether address is a tombstone.
func (address *Address) IsWithdrawn() bool { return address.WithdrawnAt != 0 }

// Withdraw makes address a tombstone from the fabric time at. Only after a timeout may the VM still exist.
func (address *Address) Withdraw(at Timestamp, isTimeout bool) {
	if address.IP, address.WithdrawnAt = 0, max(1, at.Seconds()); address.IsTimeout() != isTimeout {
		address.WithdrawnAt++
	}
}

// IsTimeout reports whether address is the tombstone of a VM that stopped answering in its rack.
func (address *Address) IsTimeout() bool { return address.IsWithdrawn() && address.WithdrawnAt%2 == 0 }

// GetClaimTime returns the fabric time at which the location of address was claimed.
func (address *Address) GetClaimTime() Timestamp {
	return cmp.Or(address.Revision, Timestamp(address.Sequence))
}

// A number that is ahead of the clock is inherited by the claims that follow it. They advance it by the time since the
// last claim, so that they have the same order on both sides of a partition.
const (
	// inheritedTimeShift lets the number advance once per microsecond, so that the clock still overtakes it.
	inheritedTimeShift = 10
	// maxClockLead is how far a number without a revision can be ahead because of a wrong clock. Any other is an orchestrator's.
	maxClockLead = Sequence(365 * 24 * time.Hour)
)

// GetSuccessor returns the version of an unmanaged VM's claim at the fabric time at, which replaces address.
func (address *Address) GetSuccessor(at Timestamp) (Sequence, Timestamp) {
	sequence, revision := address.Sequence+1, at
	switch {
	case address.Sequence < Sequence(at):
		return Sequence(at), 0
	case address.Revision != 0:
		sequence += Sequence(max(0, at-address.Revision) >> inheritedTimeShift)
	case address.Sequence-Sequence(at) <= maxClockLead:
		revision = 0
	}
	return min(sequence, MaxSequence), revision
}

// IsCollectable reports whether address is a tombstone from before horizon. Its claim time must be
// below horizon too, because a node that missed the collection discards only such records.
func (address *Address) IsCollectable(horizon Timestamp) bool {
	return address.IsWithdrawn() && address.WithdrawnAt < horizon.Seconds() && address.GetClaimTime() < horizon
}

// PrecedesWatermark reports whether every reflector has stored address, or a later record, by the collection watermark.
func (address *Address) PrecedesWatermark(watermark Timestamp) bool {
	return address.GetClaimTime() < watermark && (!address.IsWithdrawn() || address.IsCollectable(watermark))
}

// Location returns the rack that traffic is forwarded to, or NoRack for a tombstone.
func (address *Address) Location() RackID {
	if address.IsWithdrawn() {
		return NoRack
	}
	return address.Rack
}

// CompareVersion orders address and other by Sequence, then Revision.
func (address *Address) CompareVersion(other *Address) int {
	return cmp.Or(cmp.Compare(address.Sequence, other.Sequence), cmp.Compare(address.Revision, other.Revision))
}

// Supersedes reports whether address replaces other, a record with the same key. The order is
// (sequence, revision, withdrawn, rack, IP, mobility), so merging is commutative, associative and idempotent.
// A withdrawal keeps the sequence number and the revision of the location that it withdraws.
func (address *Address) Supersedes(other *Address) bool {
	switch {
	case address.Sequence != other.Sequence:
		return address.Sequence > other.Sequence
	case address.Revision != other.Revision:
		return address.Revision > other.Revision
	case address.IsWithdrawn() != other.IsWithdrawn():
		return address.IsWithdrawn()
	case address.Rack != other.Rack:
		return address.Rack > other.Rack
	case address.IP != other.IP:
		return address.IP > other.IP
	}
	return address.Mobility > other.Mobility
}

// LinkState is the state of an attachment.
type LinkState uint8

const (
	// LinkDown carries no traffic.
	LinkDown LinkState = iota
	// LinkStandby works, but is used only when its rack has no attachment that is up.
	LinkStandby
	// LinkUp carries traffic and takes part in the election.
	LinkUp
)

func (state LinkState) String() string { return [...]string{"down", "standby", "up"}[state] }

// MarshalText implements encoding.TextMarshaler.
func (state LinkState) MarshalText() ([]byte, error) { return []byte(state.String()), nil }

// Attachment is the versioned record of one link (EVPN route types 1 per-ES and 4).
// Only Switch writes it.
type Attachment struct {
	Rack     RackID
	Switch   RouterID
	Sequence Sequence
	// Endpoint is where Switch receives tunnel packets.
	Endpoint Endpoint
	State    LinkState
	// IsRemoved marks the tombstone of a link that Switch no longer has. Its State is LinkDown.
	IsRemoved bool
	// IsUntested marks a link that is LinkDown only because Switch has not enabled it yet, or whose BFD handshake is unfinished. It may work.
	IsUntested bool
	// IsExpired marks a link that is LinkDown, of a rack that has had no working link for the address timeout.
	IsExpired bool
}

// CompareLinks orders attachments by rack, and then by switch.
func CompareLinks(left, right Attachment) int {
	return cmp.Or(cmp.Compare(left.Rack, right.Rack), cmp.Compare(left.Switch, right.Switch))
}

// MaxAttachmentDigestCount is the number of groups into which AttachmentDigests splits the racks.
const MaxAttachmentDigestCount = 1024

// AttachmentDigests holds one order-independent digest of attachment records per group of racks, by
// rack ID modulo MaxAttachmentDigestCount. An empty group has digest zero, and may be omitted at the end.
type AttachmentDigests []uint32

// Get returns the digest of the group of rack.
func (digests AttachmentDigests) Get(rack RackID) uint32 {
	if index := int(rack % MaxAttachmentDigestCount); index < len(digests) {
		return digests[index]
	}
	return 0
}

// Subtract returns digests that are nonzero for the groups in which digests and other differ.
func (digests AttachmentDigests) Subtract(other AttachmentDigests) AttachmentDigests {
	difference := make(AttachmentDigests, max(len(digests), len(other)))
	for index := range difference {
		difference[index] = digests.Get(RackID(index)) - other.Get(RackID(index))
	}
	return difference
}

// Replace accounts for a new version of the record of one link. A previous of zero means none.
func (digests *AttachmentDigests) Replace(rack RackID, id RouterID, previous, current Sequence) {
	multiplier := (uint64(rack)<<32|uint64(id))*0x9e3779b97f4a7c15 | 1
	hash := func(sequence Sequence) uint32 {
		high, low := bits.Mul64(multiplier, uint64(sequence))
		return uint32((high ^ low) * 0x9e3779b97f4a7c15 >> 32)
	}
	index := int(rack % MaxAttachmentDigestCount)
	*digests = append(*digests, make([]uint32, max(0, index+1-len(*digests)))...)
	(*digests)[index] += hash(current) - hash(previous)
}

// Supersedes reports whether attachment replaces other, a record of the same link.
func (attachment *Attachment) Supersedes(other *Attachment) bool {
	return cmp.Or(
		cmp.Compare(attachment.Sequence, other.Sequence),
		cmp.Compare(other.State, attachment.State),
		cmp.Compare(attachment.Endpoint.IP, other.Endpoint.IP),
		cmp.Compare(attachment.Endpoint.Port, other.Endpoint.Port),
	) > 0
}
