package api

import (
	"time"

	"bilvane.example/evpn/api/fabric"
)

// Stream is the URL path of a call whose response is one Event in JSON per line, until either end closes the connection.
type Stream[Request, Event any] string

// WatchAddresses follows the address table of one reflector. client.Watch continues on another when that fails.
const WatchAddresses Stream[WatchRequest, WatchEvent] = "/v1/watch"

// WatchProgressInterval is the longest time between two events of a working reflector.
const WatchProgressInterval = time.Second

// WatchRequest starts a stream of changes.
type WatchRequest struct {
	// VNI selects one tenant segment, or all if it is zero.
	VNI fabric.VNI `json:"vni,omitempty"`
	// Cursor continues after an earlier EventProgress of this process. Without it, the stream starts now.
	Cursor string `json:"cursor,omitempty"`
	// ShouldList adds an EventRecord for each record of the table. No change is missed in between.
	ShouldList bool `json:"list,omitempty"`
}

// EventKind is the type of a WatchEvent.
type EventKind string

const (
	// EventRecord is a record of the listing.
	EventRecord EventKind = "record"
	// EventChange is a new version of a record, or the expiry or the return of its rack.
	EventChange EventKind = "change"
	// EventRemoval is a live record that has left the table without a tombstone, because the reflector has missed that one.
	EventRemoval EventKind = "removal"
	// EventProgress follows each batch of changes. The first with a cursor ends the listing.
	EventProgress EventKind = "progress"
)

// WatchEvent is one line of WatchAddresses. Only EventProgress has no AddressState. A client ignores an unknown Kind.
type WatchEvent struct {
	Kind EventKind `json:"kind"`
	*AddressState
	// Cursor is empty while a listing is in progress.
	Cursor string `json:"cursor,omitempty"`
	// Watermark is the fabric time before which tombstones are collected. It is absent while the table may lack an earlier record.
	Watermark fabric.Timestamp `json:"collection_horizon,omitempty"`
	// IsMeshIncomplete means that some reflector is out of this one's reach, and so may have other changes.
	IsMeshIncomplete bool `json:"mesh_incomplete,omitempty"`
	// IsQuarantined means that the reflector ignores some changes of the watched tenant segments.
	IsQuarantined bool `json:"quarantined,omitempty"`
}

// AddressState is a record with its present effect.
type AddressState struct {
	fabric.Address
	// IsWithdrawn holds for a tombstone, a removed record, and one in a rack that has had no link for the address timeout.
	// Only the last can become live again with the same version. Rack is then the last location.
	IsWithdrawn bool `json:"withdrawn"`
}

// PageRequest selects up to Limit addresses.
type PageRequest struct {
	AddressFilter
	// After is Next of the previous page, from any node. It is absent for the first page.
	After fabric.Key `json:"after,omitzero"`
}

// AddressPage has records in the order of the table, which is by VNI and then by a hash of the MAC.
type AddressPage struct {
	Addresses []fabric.Address `json:"addresses"`
	// Next is absent after the last page.
	Next fabric.Key `json:"next,omitzero"`
}

// ListAddressPage is ListAddresses for any number of records. The pages have each address that exists throughout exactly once.
const ListAddressPage Operation[PageRequest, AddressPage] = "/v1/addresses/page"
