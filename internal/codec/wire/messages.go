// Package wire encodes the messages that two nodes exchange after both announced the fabric
// capability. Addresses, attachments and subscriptions are BGP UPDATEs with standard EVPN or RT
// constraint NLRI and one attribute that is parallel to the NLRI. The others, and long lists of
// addresses or attachments, use the FABRIC message type.
package wire

import (
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
)

// Version is the protocol version in the fabric capability.
const Version = 5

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
	// MayRefine permits RangeDigests in the answer.
	MayRefine bool
}

// MaxDigestCount keeps a Subscription within one extended message.
const MaxDigestCount = 4096

// MaxBindingDigestCount bounds Subscription.BindingDigests.
const MaxBindingDigestCount = 64

// Subscribe asks for the buckets that differ, and between a switch and a reflector for all later changes.
// A long list is encoded as several UPDATEs.
type Subscribe struct{ Subscriptions []Subscription }

// Unsubscribe withdraws RT constraint routes. A long list is encoded as several UPDATEs.
type Unsubscribe struct{ VNIs []fabric.VNI }

// Hello follows a switch's first AttachmentRequest. It is sent again when the racks change.
type Hello struct {
	Racks []fabric.RackID
	// ImportsAll means that the switch imports every tenant segment.
	ImportsAll bool
}

// AttachmentRequest asks a reflector for the attachment records of each group whose digest differs.
type AttachmentRequest struct{ Digests fabric.AttachmentDigests }

// Status is a reflector's first message to a reflector, and its answer to Hello. It is sent again
// whenever a field changes.
type Status struct {
	// IsServing means that the sender has recovered its table, and HasView that its reachable set counts.
	IsServing, HasView bool
	// IsMeshComplete means that the sender has reconciled with every configured reflector.
	IsMeshComplete bool
	// MayLackOldRecords means that the reflector serves without a verified table, so the absence of an old record proves no deletion.
	MayLackOldRecords bool
	// IsDrained and IsDiskFailing ask a switch to prefer any other reflector that is as far synchronized.
	IsDrained, IsDiskFailing bool
	// Component lists, in ascending order, the sender and the reflectors that it exchanges changes
	// with, directly or through others.
	Component []fabric.RouterID
}

// Clone returns a copy that outlives the decoder's storage.
func (status *Status) Clone() Status {
	clone := *status
	clone.Component = slices.Clone(status.Component)
	return clone
}

// Equal reports whether every field is equal.
func (status *Status) Equal(other *Status) bool {
	return status.IsServing == other.IsServing && status.HasView == other.HasView && status.IsMeshComplete == other.IsMeshComplete &&
		status.MayLackOldRecords == other.MayLackOldRecords &&
		status.IsDrained == other.IsDrained && status.IsDiskFailing == other.IsDiskFailing && slices.Equal(status.Component, other.Component)
}

// FeedMode tells a reflector to send changes at once, or in infrequent batches.
type FeedMode struct{ IsActive bool }

// RackSegments lists the tenant segments in which a switch's racks have live addresses.
// A long list is encoded as several messages, of which only the last has IsFinal set.
type RackSegments struct {
	VNIs    []fabric.VNI
	IsFinal bool
}

// SignalKind is the meaning of a Signal.
type SignalKind uint8

const (
	// Ready tells a reflector that the switch's attachment records are current.
	Ready SignalKind = iota + 1
	// ResumeRequest asks for Resumed, once BFD is up again after a failure.
	ResumeRequest
	// Resumed ends the suspension of the session. What precedes it in the stream is current.
	Resumed
	// AttachmentsSent ends a serving reflector's answer to a switch. That begins with an AttachmentRequest whose digests are
	// the difference of both ends', and has every record of the groups in which that is nonzero.
	AttachmentsSent
	signalKindLimit
)

// Signal is a message without parameters.
type Signal struct{ Kind SignalKind }

// Barrier asks for a BarrierAck once every change sent before it is durable.
type Barrier struct{ ID uint64 }

// BarrierAck answers the Barrier with this ID.
type BarrierAck struct {
	ID uint64
	// IsRefused means that some change before the Barrier was not accepted, and must be sent again.
	IsRefused bool
	// ExcludedVNIs holds the tenant segments whose changes a quarantine keeps from being durable.
	ExcludedVNIs []fabric.VNI
}

// Lease applies to the routes that follow it: the Addresses and Bindings of a switch that are not bulk.
type Lease struct {
	// Epoch rises whenever the switch has been cut off, and has therefore abandoned its routes.
	Epoch uint32
	// Token is the latest stamp of the reflector's BFD packets that the switch had in Epoch, or zero.
	Token uint32
	// IsStandby means that no Barrier follows.
	IsStandby bool
}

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
	Reflector fabric.RouterID
	Sequence  fabric.Sequence
	// Reflectors and Switches are the peers that it hears, in ascending order.
	Reflectors []fabric.RouterID
	Switches   []fabric.RouterID
	// Lagging is the ascending subset of those whose messages arrive late.
	Lagging []fabric.RouterID
	// Missing lists, in ascending order, the switches that it should hear and does not.
	Missing []fabric.RouterID
	// AwaitsSwitches means that some unheard switch may have tombstones that an earlier process of the reflector has lost.
	AwaitsSwitches bool
}

// Reachability changes the set of switches that some reflector of the sender's component hears.
// The set is empty at the start of a BGP session. A long list is encoded as several messages.
type Reachability struct{ Added, Removed []fabric.RouterID }

func (*Addresses) isMessage()         {}
func (*Attachments) isMessage()       {}
func (*Subscribe) isMessage()         {}
func (*Unsubscribe) isMessage()       {}
func (*AttachmentRequest) isMessage() {}
func (*Hello) isMessage()             {}
func (*Status) isMessage()            {}
func (*FeedMode) isMessage()          {}
func (*RackSegments) isMessage()      {}
func (*Signal) isMessage()            {}
func (*Barrier) isMessage()           {}
func (*BarrierAck) isMessage()        {}
func (*ClockRequest) isMessage()      {}
func (*ClockReply) isMessage()        {}
func (*ClockStep) isMessage()         {}
func (*Adjacency) isMessage()         {}
func (*Reachability) isMessage()      {}
func (*Lease) isMessage()             {}
