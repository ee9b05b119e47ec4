package api

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
)

// Role is the kind of a node.
type Role string

// The kinds of node.
const (
	RoleReflector Role = "reflector"
	RoleSwitch    Role = "switch"
	RoleRack      Role = "rack"
)

// Status is the state of one process.
type Status struct {
	Role Role `json:"role"`
	// Name is the node's name in a lab, and otherwise its router ID or endpoint.
	Name string `json:"name"`
	// RouterID and Site are zero for a rack process.
	RouterID fabric.RouterID `json:"router_id,omitzero"`
	Site     fabric.SiteID   `json:"site"`
	Version  string          `json:"version"`
	// SessionVersion is that of the node's build.
	SessionVersion SessionVersion `json:"session_version,omitzero"`
	PID            int            `json:"pid"`
	UptimeSeconds  float64        `json:"uptime_s"`
	GoroutineCount int            `json:"goroutines"`
	// IsServing is true for a reflector that has caught up, a switch with a synchronized reflector,
	// and a rack process whose racks each have a link that is up.
	IsServing bool `json:"serving"`
	// IsSettled also requires that every session and link is up, and that nothing is pending.
	IsSettled bool `json:"settled"`
	// Reasons says why IsSettled is false.
	Reasons Reasons `json:"reasons,omitempty"`
	// TemporaryDrains has the Rack of each drain with DrainRequest.IsTemporary.
	TemporaryDrains []fabric.RackID `json:"temporary_drains,omitempty"`
	// PermanentDrains has the Rack of each drain without it. A drain that 0.2 has saved is in neither.
	PermanentDrains []fabric.RackID `json:"permanent_drains,omitempty"`
	// AddressCount is the number of live addresses in the table, or of VMs in a rack process.
	AddressCount int `json:"addresses"`
	// CachedAddressCount is the part of AddressCount that a switch with import: on_demand holds of other switches' racks in partial tables.
	CachedAddressCount int            `json:"cached_addresses,omitempty"`
	Sockets            SocketCounters `json:"sockets"`
	// TLS is nil without TLS.
	TLS *TLSCounters `json:"tls,omitempty"`
	// Certificate is nil without TLS.
	Certificate *CertificateStatus `json:"certificate,omitempty"`
	// Sealing is nil for a node of 0.3.
	Sealing *SealingStatus `json:"sealing,omitempty"`
	// Disk is nil for a node without a data directory.
	Disk *DiskSpace `json:"disk,omitempty"`
	// Detail is the status of the role's state machine, with its counters.
	Detail json.RawMessage `json:"detail"`
}

// DiskSpace describes the file system of a data directory.
type DiskSpace struct {
	AvailableBytes uint64 `json:"available_bytes"`
	SizeBytes      uint64 `json:"size_bytes"`
}

// Link is a link as its rack sees it.
type Link struct {
	Rack           fabric.RackID   `json:"rack"`
	Switch         fabric.RouterID `json:"switch"`
	State          string          `json:"state"`
	HasCarrier     bool            `json:"carrier"`
	RemoteBFDState string          `json:"remote_bfd"`
	// LacksReflector means that the switch has said that no reflector serves it, so it accepts no address.
	LacksReflector bool `json:"lacks_reflector,omitempty"`
}

// RackFilter selects racks. An empty list selects all.
type RackFilter struct {
	Racks []fabric.RackID `json:"racks,omitempty"`
}

// Empty is the request or response of an operation that has none.
type Empty struct{}

// DrainRequest starts or ends planned maintenance of a reflector, a switch, or a switch's link to Rack.
type DrainRequest struct {
	IsDrained bool          `json:"drained"`
	Rack      fabric.RackID `json:"rack,omitempty"`
	// IsForced also drains the last link of a rack.
	IsForced bool `json:"force,omitempty"`
	// IsTemporary marks a drain that the caller means to end itself. It leaves an earlier drain unmarked.
	// Without IsDrained, it ends only a drain that is still marked.
	IsTemporary bool `json:"temporary,omitempty"`
}

// DrainResult answers a DrainRequest that has taken effect.
type DrainResult struct {
	// SaveError is why a restart would undo the request.
	SaveError string `json:"save_error,omitempty"`
}

// LinkRemovalTime is how long LoadConfig drains the links that it removes from a switch. It is the promised limit for
// an attachment change to reach every switch.
const LinkRemovalTime = 500 * time.Millisecond

// LastLinkMessage is in the error of a DrainRequest that needs IsForced.
const LastLinkMessage = "refusing to drain the last active link"

// The operations of every deployment.
const (
	GetStatus           Operation[Empty, Status]                     = "/v1/status"
	SetDrain            Operation[DrainRequest, DrainResult]         = "/v1/drain"
	GetPeers            Operation[Empty, []PeerInfo]                 = "/v1/peers"
	GetEthernetSegments Operation[RackFilter, []EthernetSegmentInfo] = "/v1/ethernet-segments"
	GetAddress          Operation[fabric.Key, *AddressInfo]          = "/v1/address"
	GetLinks            Operation[Empty, []Link]                     = "/v1/links"
)

// CheckReadiness returns an error with the node's reasons unless it is serving, a reflector with a working disk, and with mustSettle also settled.
func (status *Status) CheckReadiness(mustSettle bool) error {
	switch {
	case !status.IsServing:
		return fmt.Errorf("the node is not serving: %v", status.Reasons)
	case status.Role != RoleRack && slices.Contains(status.Reasons, Reason{Kind: ReasonDiskFailing}):
		return fmt.Errorf("the node cannot acknowledge addresses: %v", status.Reasons)
	case mustSettle && !status.IsSettled:
		return fmt.Errorf("the node is not settled: %v", status.Reasons)
	}
	return nil
}

// SessionVersion is the version of the sessions between switches and reflectors. Nodes of different ones refuse each other.
type SessionVersion uint8

// CheckRestart returns an error if a node of version, which subject names, would come back with next. Either may be unreported.
func (version SessionVersion) CheckRestart(subject string, next SessionVersion) error {
	version, next = cmp.Or(version, unreportedSessionVersion), cmp.Or(next, unreportedSessionVersion)
	if version == next {
		return nil
	}
	return fmt.Errorf("%s has session version %d, which refuses version %d, so a rolling restart would cut nodes off: "+
		`follow "Upgrade in two halves" in docs/operations.md`, subject, version, next)
}

// unreportedSessionVersion is that of 0.2 and 0.3, which report none.
const unreportedSessionVersion SessionVersion = 3

// CountReachableSwitches returns the number of switches that a reflector hears, also through its mesh.
func (status *Status) CountReachableSwitches() int {
	var detail struct {
		SwitchCount int `json:"reachable_switches"`
	}
	_ = json.Unmarshal(status.Detail, &detail) // A status without the field counts as zero.
	return detail.SwitchCount
}
