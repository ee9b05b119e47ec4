// Package wire encodes the messages that two nodes exchange after both announced the fabric
// capability. Addresses, attachments and subscriptions are BGP UPDATEs with standard EVPN or RT
// constraint NLRI and one attribute that is parallel to the NLRI. The others, and long lists of
// addresses or attachments, use the FABRIC message type.
package wire

import (
	"slices"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
)

// Version is the protocol version in the fabric capability.
const Version = 2

// Role is the kind of node that sent a capability.
type Role uint8

// The roles.
const (
	RoleSwitch Role = iota + 1
	RoleReflector
)

// Capability is the value of the fabric capability in OPEN.
type Capability struct {
	Version  uint8
	Role     Role
	Site     fabric.SiteID
	Endpoint fabric.Endpoint
	Fabric   fabric.Name
}

// Message is a pointer to one of the message types of this file.
type Message interface{ isMessage() }

// Addresses carries type 2 routes of any tenant segments, tombstones included.
// A long list is encoded as packed rows.
type Addresses struct {
	// IsBulk marks copies of table contents, as opposed to changes.
	IsBulk  bool
	Records []fabric.Address
}

// Attachments carries each record as a type 1 per-ES route and a type 4 route.
// A long list is encoded as packed rows.
type Attachments struct{ Records []fabric.Attachment }

// Subscription is one RT constraint route with the digests of the subscriber's copy.
type Subscription struct {
	VNI fabric.VNI
	// Digests has one entry per bucket: none for an empty copy, else a power of two up to
	// MaxDigestCount.
	Digests []uint64
	// BindingDigests is the same for bindings, up to MaxBindingDigestCount.
	BindingDigests []uint64
}

// MaxDigestCount keeps a Subscription within one extended message.
const MaxDigestCount = 4096

// MaxBindingDigestCount bounds Subscription.BindingDigests.
const MaxBindingDigestCount = 64

// Subscribe asks for the buckets that differ and for all later changes.
// A long list is encoded as several UPDATEs.
type Subscribe struct{ Subscriptions []Subscription }

// SubscribeAll is the default RT constraint route. It subscribes, with an empty copy, to every
// tenant segment that no Subscribe has listed since the last SyncComplete.
type SubscribeAll struct{}

// Unsubscribe withdraws RT constraint routes. A long list is encoded as several UPDATEs.
type Unsubscribe struct{ VNIs []fabric.VNI }

// Hello follows a switch's first AttachmentRequest. It is sent again when the racks change.
type Hello struct {
	Racks []fabric.RackID
	// Horizon is the latest collection horizon that the switch has heard of.
	Horizon fabric.Timestamp
}

// AttachmentRequest asks a reflector for the attachment records of each group whose digest differs.
type AttachmentRequest struct{ Digests fabric.AttachmentDigests }

// RackDigest describes a reflector's records of one rack. It precedes the Status that answers Hello.
type RackDigest struct {
	Rack   fabric.RackID
	Digest fabric.RackDigest
}

// Status is a reflector's first message to a reflector, and its answer to Hello. It is sent again
// whenever a field changes.
type Status struct {
	IsServing bool
	// HasUploads means that the sender, while catching up, holds the addresses of every switch that
	// it can reach.
	HasUploads bool
	// IsMeshComplete means that the sender's component holds every configured reflector.
	IsMeshComplete bool
	// IsComplete means that the sender's table has everything that any node had when the sender started.
	IsComplete bool
	// NeedsCopies asks a switch for an Offer, followed by CopiesComplete. To a reflector it means that one of
	// the sender's switches was missing during its catch-up.
	NeedsCopies bool
	// IsDrained asks a switch to prefer any other reflector that is as far synchronized.
	IsDrained bool
	// Component lists, in ascending order, the sender and the reflectors that it exchanges changes
	// with, directly or through others.
	Component []fabric.RouterID
	Retention node.Retention
	// DiscardedHorizon is the last horizon that made the sender discard its table. Unlike with
	// Retention.Horizon, an older address that the sender lacks may still be live.
	DiscardedHorizon fabric.Timestamp
}

// Clone returns a copy that outlives the decoder's storage.
func (status *Status) Clone() Status {
	clone := *status
	clone.Component = slices.Clone(status.Component)
	return clone
}

// Equal reports whether every field is equal.
func (status *Status) Equal(other *Status) bool {
	return status.IsServing == other.IsServing && status.IsDrained == other.IsDrained &&
		status.HasUploads == other.HasUploads && status.IsMeshComplete == other.IsMeshComplete &&
		status.IsComplete == other.IsComplete && status.NeedsCopies == other.NeedsCopies &&
		status.Retention == other.Retention && status.DiscardedHorizon == other.DiscardedHorizon && slices.Equal(status.Component, other.Component)
}

// FeedMode tells a reflector to send changes at once, or in infrequent batches.
type FeedMode struct{ IsActive bool }

// RackSegments lists the tenant segments in which a switch's racks have live addresses.
// A long list is encoded as several messages, of which only the last has IsFinal set.
type RackSegments struct {
	VNIs    []fabric.VNI
	IsFinal bool
}

// SegmentsComplete answers subscriptions, after their differing buckets.
// A long list is encoded as several messages.
type SegmentsComplete struct{ VNIs []fabric.VNI }

// SegmentDigest is the digest of a switch's addresses in one tenant segment.
type SegmentDigest struct {
	VNI    fabric.VNI
	Digest uint64
}

// Offer lists a switch's tenant segments for a reflector that may have lost records. The reflector sends a
// Subscribe for those that it needs, which the switch answers once. A long list is encoded as several messages.
type Offer struct{ Segments []SegmentDigest }

// RangeSizes follows the differing buckets of one subscription, if the reflector may have lost records.
type RangeSizes struct {
	VNI fabric.VNI
	// Sizes has one entry per digest: the number of records sent, or all ones if the digests were equal.
	Sizes []uint32
}

// Query asks for the current records of Keys, ahead of any bulk transfer.
// A long list is encoded as several messages.
type Query struct{ Keys []fabric.Key }

// Replay asks for the recent changes that the peer applied at or after Since.
type Replay struct{ Since fabric.Timestamp }

// SignalKind is the meaning of a Signal.
type SignalKind uint8

const (
	// ReplayComplete follows the records of a Replay.
	ReplayComplete SignalKind = iota + 1
	// SyncComplete follows the answers to SubscribeAll.
	SyncComplete
	// UploadComplete follows a switch's copy of its own racks' addresses.
	UploadComplete
	// Ready tells a reflector that the switch's attachment records are current.
	Ready
	// ResyncRequired tells the peer that changes for it were discarded.
	ResyncRequired
	// ResumeRequest asks for Resumed, once BFD is up again after a failure.
	ResumeRequest
	// Resumed ends the suspension of the session. What precedes it in the stream is current.
	Resumed
	// CopiesComplete follows the Offer that Status.NeedsCopies has asked for.
	CopiesComplete
	signalKindLimit
)

// Signal is a message without parameters.
type Signal struct{ Kind SignalKind }

// Barrier asks for a BarrierAck once every change sent before it is durable.
type Barrier struct{ ID uint64 }

// BarrierAck answers the Barrier with this ID.
type BarrierAck struct{ ID uint64 }

// ClockRequest asks for the peer's fabric time.
type ClockRequest struct{ SentAt fabric.Instant }

// ClockReply answers a ClockRequest.
type ClockReply struct {
	// SentAt is copied from the request.
	SentAt fabric.Instant
	Time   fabric.Timestamp
	// IsEstablished is false while the sender has only its own wall clock.
	IsEstablished bool
	// IsProvisional means that Time comes from a wall clock, and that unreached reflectors may have another.
	IsProvisional bool
	// Lag is how far Time may be behind the latest reflector's clock.
	Lag time.Duration
	// FarthestRoundTrip is the round trip from a reflector to its most distant peer, or zero.
	FarthestRoundTrip time.Duration
}

// IsHoldover reports whether Time is what a restarted switch has from its racks.
func (reply *ClockReply) IsHoldover() bool { return !reply.IsEstablished && !reply.IsProvisional }

// ClockStep announces that a reflector has set its established clock forward. Without it, a step
// below the round trip would not contradict earlier samples.
type ClockStep struct{ Step time.Duration }

// Adjacency is a reflector's link-state record, flooded through the mesh.
type Adjacency struct {
	Reflector  fabric.RouterID
	Sequence   fabric.Sequence
	VerifiedAt fabric.Timestamp
	// Reflectors and Switches are the peers that it hears, in ascending order.
	Reflectors []fabric.RouterID
	Switches   []fabric.RouterID
	// Lagging is the ascending subset of those whose messages arrive late.
	Lagging []fabric.RouterID
	// Missing lists, in ascending order, the switches that it should hear and does not.
	Missing []fabric.RouterID
}

// Reachability changes the set of switches that some reflector of the sender's component hears.
// The set is empty at the start of a BGP session. A long list is encoded as several messages.
type Reachability struct{ Added, Removed []fabric.RouterID }

func (*Addresses) isMessage()         {}
func (*Attachments) isMessage()       {}
func (*Subscribe) isMessage()         {}
func (*SubscribeAll) isMessage()      {}
func (*Unsubscribe) isMessage()       {}
func (*AttachmentRequest) isMessage() {}
func (*RackDigest) isMessage()        {}
func (*Hello) isMessage()             {}
func (*Status) isMessage()            {}
func (*FeedMode) isMessage()          {}
func (*RackSegments) isMessage()      {}
func (*SegmentsComplete) isMessage()  {}
func (*RangeSizes) isMessage()        {}
func (*Offer) isMessage()             {}
func (*Query) isMessage()             {}
func (*Replay) isMessage()            {}
func (*Signal) isMessage()            {}
func (*Barrier) isMessage()           {}
func (*BarrierAck) isMessage()        {}
func (*ClockRequest) isMessage()      {}
func (*ClockReply) isMessage()        {}
func (*ClockStep) isMessage()         {}
func (*Adjacency) isMessage()         {}
func (*Reachability) isMessage()      {}
