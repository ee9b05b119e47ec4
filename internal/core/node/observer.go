package node

import (
	"time"

	"bilvane.example/evpn/api/fabric"
)

// Observer receives a node's forwarding-table changes and packet decisions, synchronously and
// before their effects leave the node. A lab records them; they never influence the protocol.
type Observer interface {
	// ObserveAddress reports that key now points to rack, or is removed if rack is fabric.NoRack.
	// A table is in effect only from the first ObserveServing(true) of its process.
	ObserveAddress(now fabric.Instant, key fabric.Key, rack fabric.RackID)
	// ObserveSegment reports a switch's import state of a tenant segment. SegmentLeft removes all
	// of its addresses, without an ObserveAddress for each.
	ObserveSegment(now fabric.Instant, vni fabric.VNI, state SegmentState)
	// ObserveNextHop reports that a switch starts or stops using an attachment for unicast,
	// its own attachments included.
	ObserveNextHop(now fabric.Instant, rack fabric.RackID, nextHop fabric.RouterID, isUsed bool)
	// ObserveExpiry reports that a switch starts or stops presenting the addresses of rack as timed out. They stay in its table.
	ObserveExpiry(now fabric.Instant, rack fabric.RackID, isExpired bool)
	// ObserveServing reports that a reflector is caught up or catching up again, or that a switch
	// has or has lost a synchronized reflector.
	ObserveServing(now fabric.Instant, isServing bool)
	// ObserveDetection reports that the node declared a link or a peer down.
	ObserveDetection(now fabric.Instant, detection Detection)
	// ObserveConfirmation reports that a switch got a rack's answer about key: a probe reply, a
	// managed announcement or a managed deletion.
	ObserveConfirmation(now fabric.Instant, key fabric.Key, rack fabric.RackID)
	// ObserveAdvertisement reports that a switch originated route.
	ObserveAdvertisement(now fabric.Instant, route *fabric.Address)
	// ObserveAcceptance reports that record, which sender has sent, has replaced the one in a reflector's table.
	ObserveAcceptance(now fabric.Instant, record *fabric.Address, sender fabric.RouterID, source RecordSource)
	// ObserveLoad reports the live addresses of vni that a reflector has read from its disk, before it merges or discards any.
	ObserveLoad(now fabric.Instant, vni fabric.VNI, stored AddressSet)
	// ObserveAcknowledgement reports that a reflector acknowledged key at rack as durable.
	ObserveAcknowledgement(now fabric.Instant, key fabric.Key, rack fabric.RackID)
	// ObserveFrame reports a tenant frame that entered a switch from a link or a tunnel.
	// The observer may modify the payload of frame, to record its path.
	ObserveFrame(now fabric.Instant, frame []byte)
	// ObserveUnicast reports that a switch sends a unicast frame to the attachment (rack, nextHop).
	// nextHop is the switch itself for a delivery into the rack.
	ObserveUnicast(now fabric.Instant, frame []byte, rack fabric.RackID, nextHop fabric.RouterID)
	// ObserveSteering reports that a broadcast frame avoids the switch that was selected for rack, whose path is silent or lossy.
	// requestAge is that of the oldest unanswered request on this path, or zero.
	ObserveSteering(now fabric.Instant, frame []byte, rack fabric.RackID, avoided fabric.RouterID, requestAge time.Duration)
	// ObserveDrop reports that a switch dropped a unicast frame.
	ObserveDrop(now fabric.Instant, frame []byte, reason DropReason)
}

// RecordSource tells how a record reached a reflector.
type RecordSource uint8

const (
	// SourceRoute is a switch's new route.
	SourceRoute RecordSource = iota
	// SourceSwitchCopy is a copy from a switch's table.
	SourceSwitchCopy
	// SourceMesh is a change or a copy from another reflector.
	SourceMesh
)

// AddressSet holds the addresses of one tenant segment.
type AddressSet interface {
	VisitLive(visit func(mac fabric.MAC, rack fabric.RackID))
}

// SegmentState is a switch's import state of a tenant segment.
type SegmentState uint8

const (
	// SegmentLeft means that the switch does not import the tenant segment.
	SegmentLeft SegmentState = iota
	// SegmentJoining means that the switch forwards on the addresses that it has received so far.
	SegmentJoining
	// SegmentComplete means that a reflector has sent every address.
	SegmentComplete
	// SegmentFilling means that the switch forwards by the resolved keys, while the other addresses arrive.
	SegmentFilling
	// SegmentOnDemand is SegmentFilling without a fill. It also ends the resolution of every key: an ObserveAddress follows
	// for each live address that the switch keeps.
	SegmentOnDemand
)

// IsPartial reports whether the table holds only the resolved keys. ObserveAddress reports each resolution, also of an absent key.
func (state SegmentState) IsPartial() bool {
	return state == SegmentFilling || state == SegmentOnDemand
}

// DetectionKind tells which mechanism declared a failure.
type DetectionKind uint8

const (
	// LinkFailure is carrier loss or BFD on a rack link, seen by the switch or the rack.
	LinkFailure DetectionKind = iota + 1
	// SessionFailure is the loss of an established BGP session.
	SessionFailure
	// TunnelFailure is a tunnel endpoint that stopped answering echoes.
	TunnelFailure
)

// Detection is one declared failure.
type Detection struct {
	Kind DetectionKind
	// Peer is the node declared down. For LinkFailure it is the link's switch.
	Peer fabric.RouterID
	// Rack is set only for LinkFailure.
	Rack fabric.RackID
}

// DropReason tells why a switch dropped a packet.
type DropReason uint8

// The reasons for a drop.
const (
	DropMalformed DropReason = iota
	DropUnknownSource
	DropSegmentDenied
	DropRateLimit
	DropNoTable
	DropUnknownAddress
	DropSplitHorizon
	DropNoNextHop
	DropAlreadyRedirected
	DropOversize
	DropAddressLimit
	DropVXLANDisabled
	DropStickyAddress
	DropFloodQueue
	DropNoRoute
	DropHopLimit
	DropWrongNetwork
	DropReasonCount
)

func (reason DropReason) String() string {
	return [...]string{
		"malformed", "unknown_source", "segment_denied", "rate_limit", "no_table",
		"unknown_address", "split_horizon", "no_next_hop", "already_redirected", "oversize", "address_limit", "vxlan_disabled", "sticky_address", "flood_queue",
		"no_route", "hop_limit", "wrong_network",
	}[reason]
}

// TableReader exposes the actual contents of a switch's or reflector's tables.
type TableReader interface {
	// VisitSegments calls visit for each tenant segment in the table, in ascending order.
	VisitSegments(visit func(vni fabric.VNI, state SegmentState))
	// VisitAddresses calls visit for each live address of vni.
	VisitAddresses(vni fabric.VNI, visit func(mac fabric.MAC, rack fabric.RackID))
	// VisitNextHops calls visit for each attachment in use. A reflector has none.
	VisitNextHops(visit func(rack fabric.RackID, nextHop fabric.RouterID))
}

// NopObserver ignores everything.
type NopObserver struct{}

func (NopObserver) ObserveAddress(fabric.Instant, fabric.Key, fabric.RackID)            {}
func (NopObserver) ObserveSegment(fabric.Instant, fabric.VNI, SegmentState)             {}
func (NopObserver) ObserveNextHop(fabric.Instant, fabric.RackID, fabric.RouterID, bool) {}
func (NopObserver) ObserveServing(fabric.Instant, bool)                                 {}
func (NopObserver) ObserveExpiry(fabric.Instant, fabric.RackID, bool)                   {}
func (NopObserver) ObserveDetection(fabric.Instant, Detection)                          {}
func (NopObserver) ObserveConfirmation(fabric.Instant, fabric.Key, fabric.RackID)       {}
func (NopObserver) ObserveAdvertisement(fabric.Instant, *fabric.Address)                {}
func (NopObserver) ObserveAcceptance(fabric.Instant, *fabric.Address, fabric.RouterID, RecordSource) {
}
func (NopObserver) ObserveLoad(fabric.Instant, fabric.VNI, AddressSet)                    {}
func (NopObserver) ObserveAcknowledgement(fabric.Instant, fabric.Key, fabric.RackID)      {}
func (NopObserver) ObserveFrame(fabric.Instant, []byte)                                   {}
func (NopObserver) ObserveUnicast(fabric.Instant, []byte, fabric.RackID, fabric.RouterID) {}
func (NopObserver) ObserveSteering(fabric.Instant, []byte, fabric.RackID, fabric.RouterID, time.Duration) {
}
func (NopObserver) ObserveDrop(fabric.Instant, []byte, DropReason) {}
