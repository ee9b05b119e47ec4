// Package history records what the processes of a lab did, for the checker. Each process
// incarnation writes one binary log, and the lab adds one Run.
package history

import "bilvane.example/evpn/api/fabric"

// Role is the kind of process that wrote a log.
type Role uint8

// The roles.
const (
	RoleSwitch Role = iota + 1
	RoleReflector
	RoleRack
)

// Header identifies the writer of a log.
type Header struct {
	Role Role
	// Node is the router ID of a switch or reflector. For a rack process it is any number that no
	// other rack process uses.
	Node fabric.RouterID
	// Incarnation is the number of earlier processes of the same node.
	Incarnation uint32
	StartedAt   fabric.Instant
}

// Kind is the type of a record. Each comment lists the fields of Record that the kind sets.
type Kind uint8

// The kinds. The first three are a single byte.
const (
	kindPadding Kind = iota + 1
	kindClose
	kindOverflow
	// KindAddress sets Key and Rack.
	KindAddress
	// KindSegment sets Key.VNI, and Flag to a node.SegmentState.
	KindSegment
	// KindConfirmation sets Key and Rack.
	KindConfirmation
	// KindAdvertisement sets Key, Rack, RouteID and Flag (FlagWithdrawal).
	KindAdvertisement
	// KindAcceptance sets Key, Rack, RouteID, Node (the sender) and Flag (FlagWithdrawal, FlagRoute).
	KindAcceptance
	// KindLoad sets Key and Rack.
	KindLoad
	// KindAcknowledgement sets Key and Rack.
	KindAcknowledgement
	// KindServing sets Flag to 1 if the node is serving.
	KindServing
	// KindNextHop sets Rack, Node, and Flag to 1 if the attachment is used.
	KindNextHop
	// KindExpiry sets Rack, and Flag to 1 if its addresses are presented as timed out.
	KindExpiry
	// KindDetection sets Rack, Node, and Flag to a node.DetectionKind.
	KindDetection
	// KindSegmentDigest sets Key.VNI, Digest, and Flag to a node.SegmentState.
	KindSegmentDigest
	// KindCheckpoint follows the KindSegmentDigest records of a checkpoint. Digest covers next hops.
	KindCheckpoint
	// KindUnicast sets Rack, Node (the next hop), and for a test packet Packet and Key.
	KindUnicast
	// KindDrop sets Packet, Key, SourceRack, and Flag to a node.DropReason.
	KindDrop
	// KindLoop sets Packet, Key and SourceRack.
	KindLoop
	// KindSent sets Packet, Key, Rack, Node (the link's switch, or 0) and Flag (FlagProbe, FlagRouted).
	KindSent
	// KindReceived sets Packet, Key (with the VNI on the link), Rack, Node (the link's switch),
	// SourceRack and Flag (FlagProbe, FlagDelivered, FlagRouted).
	KindReceived
	// KindIPQuery sets Packet (from NewQueryID), Rack, Node (the link's switch, or 0) and Flag (FlagRouted).
	KindIPQuery
	// KindIPOwner sets Packet (that of its query), Key (the owner that a frame names), Rack, Node (the link's switch) and Flag (FlagRouted, FlagAnnouncement).
	KindIPOwner
	// KindSteering sets Packet, Key, SourceRack, Rack, Node (the switch that a broadcast has avoided),
	// and Flag to the milliseconds, up to 255, for which a request on that path was unanswered.
	KindSteering
	kindCount
)

// IsValid reports whether Log.Visit can return a record of this kind.
func (kind Kind) IsValid() bool { return kind >= KindAddress && kind < kindCount }

// Bits of Record.Flag in the records of a rack.
const (
	FlagProbe uint8 = 1 << iota
	FlagDelivered
	FlagRouted
	FlagAnnouncement
)

// Bits of Record.Flag in KindAdvertisement and KindAcceptance.
const (
	FlagWithdrawal uint8 = 1 << iota
	// FlagRoute means that the sender originated the record.
	FlagRoute
)

// NewQueryID identifies the query for the owner of ip by the VM with the index source.
func NewQueryID(ip fabric.IPv4, source uint32) PacketID {
	return PacketID{Flow: uint32(ip), Index: source}
}

// GetQueryIP returns the ip of NewQueryID.
func (id PacketID) GetQueryIP() fabric.IPv4 { return fabric.IPv4(id.Flow) }

// RouteID is a hash of a record's version. It tells two routes to one rack apart, and cannot order them.
type RouteID uint32

func hashVersion(record *fabric.Address) RouteID {
	return RouteID(hashPair(uint64(record.Sequence)^hashPair(uint64(record.Revision), fabric.NoRack), fabric.NoRack))
}

// Record is one decoded record. In the record of a packet, Key is the destination.
type Record struct {
	Time       fabric.Instant
	Key        fabric.Key
	Rack       fabric.RackID
	SourceRack fabric.RackID
	Node       fabric.RouterID
	RouteID    RouteID
	Packet     PacketID
	Digest     Digest
	Kind       Kind
	Flag       uint8
}

// Digest summarizes a set of (value, rack) pairs independently of their order.
type Digest struct {
	Count    uint32
	Checksum uint64
}

// Add inserts a pair. value is a MAC, or the router ID of a next hop.
func (digest *Digest) Add(value uint64, rack fabric.RackID) {
	digest.Count++
	digest.Checksum += hashPair(value, rack)
}

// Remove is the inverse of Add.
func (digest *Digest) Remove(value uint64, rack fabric.RackID) {
	digest.Count--
	digest.Checksum -= hashPair(value, rack)
}

// hashPair is not linear, so that two addresses with exchanged racks change the sum.
func hashPair(value uint64, rack fabric.RackID) uint64 {
	hash := (value + uint64(rack)*0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9
	hash = (hash ^ hash>>32) * 0x94d049bb133111eb
	return hash ^ hash>>29
}
