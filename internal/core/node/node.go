// Package node defines the boundary between a protocol state machine and whatever drives it: the
// operating system in a daemon, or the simulator. A state machine performs no I/O, reads no clock,
// starts no goroutine and never depends on map iteration order, so equal inputs give equal outputs.
package node

import (
	"errors"
	"log/slog"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/tuning"
	"bilvane.example/evpn/internal/core/vrf"
)

// Channel selects which of a peer's UDP sockets receives a datagram.
type Channel uint8

const (
	// DataChannel is Endpoint.Port. An arrival wakes the receiver.
	DataChannel Channel = iota
	// LivenessChannel is Endpoint.Port+1. An arrival wakes nobody: the driver reads the socket
	// before it calls Advance at or after the deadline, and at most a few milliseconds before any
	// other call of Advance and before it reads frames, whose path depends on acknowledgements.
	LivenessChannel
	// VXLANChannel is a third socket of a switch that has the vxlan setting. It also sends its datagrams.
	VXLANChannel
)

// ConnectionID identifies a stream connection. It is never zero and never reused.
type ConnectionID uint64

// Machine is a node's protocol logic. The driver never calls it concurrently, nor from inside a
// Network method. Byte slices are valid only during the call, and the machine may modify them.
// The now of an input is read after that input arrived, and never decreases.
type Machine interface {
	// HandleDatagram receives one UDP payload. from is the sender's data socket.
	HandleDatagram(now fabric.Instant, channel Channel, from fabric.Endpoint, payload []byte)
	// HandleConnect reports that a Dial succeeded, or that the listener accepted a connection.
	HandleConnect(now fabric.Instant, connection ConnectionID, remote fabric.Endpoint)
	// HandleStream receives the next bytes of a connection, split at arbitrary offsets.
	HandleStream(now fabric.Instant, connection ConnectionID, data []byte)
	// HandleDisconnect reports a failed Dial or a connection that the peer or the network closed.
	// Nothing is reported for a connection after Network.Close.
	HandleDisconnect(now fabric.Instant, connection ConnectionID)
	// Advance runs timers and flushes output, and returns its next deadline. The driver calls it
	// at start, after every batch of inputs, at the deadline, and after a backlog that was not zero
	// has drained. A deadline at or before now means that work remains: the driver polls for input
	// without blocking and calls Advance again.
	Advance(now fabric.Instant) fabric.Instant
}

// DatagramPrefetcher is a Machine that can overlap the cache misses of several datagrams.
type DatagramPrefetcher interface {
	// PrefetchDatagrams precedes the HandleDatagram calls for payloads. It may fill caches, but changes no output.
	PrefetchDatagrams(now fabric.Instant, channel Channel, payloads [][]byte)
}

// Network carries a Machine's output. No method blocks. Output leaves at the latest when the
// following Advance returns.
type Network interface {
	// Send copies payload into one datagram, sent from the local data socket unless it is VXLAN.
	Send(channel Channel, to fabric.Endpoint, payload []byte)
	// GetSendBuffer returns an empty slice that the caller may use until its next call of another method.
	// A payload that was appended to it saves Send a copy.
	GetSendBuffer() []byte
	// Dial starts a TCP connection. It has no timeout: the machine calls Close to give up.
	Dial(to fabric.Endpoint) ConnectionID
	// SetPeer names the process behind an accepted connection, whose source port is ephemeral.
	// The machine calls it before its first Write, so that emulated delay and faults apply.
	SetPeer(connection ConnectionID, peer fabric.Endpoint)
	// Write queues a copy of data. The machine bounds the queue with GetBacklog.
	Write(connection ConnectionID, data []byte)
	// WriteShared queues data without copying it. The machine never modifies data again, and may
	// pass it to many connections. The driver may write it from other threads.
	WriteShared(connection ConnectionID, data []byte)
	// GetBacklog returns the number of queued bytes that the transport has not taken yet.
	GetBacklog(connection ConnectionID) int
	// IsAcknowledged reports whether the peer's kernel has acknowledged every byte. It costs a system call.
	IsAcknowledged(connection ConnectionID) bool
	// Close makes one attempt to write queued bytes, then closes the connection or aborts the Dial.
	// A dialed connection is reset, so that nothing is retransmitted after a partition has healed.
	Close(connection ConnectionID)
}

// Environment is what a driver gives a Machine at construction.
type Environment struct {
	Network Network
	// Observer is never nil. Outside a lab it is NopObserver.
	Observer Observer
	Logger   *slog.Logger
	// Now and WallClock are simultaneous readings of the two clocks. A machine reads the wall clock only
	// here: it seeds fabric time when no peer has one.
	Now       fabric.Instant
	WallClock fabric.Timestamp
	// Seed makes nonces and timer phases differ between nodes and between restarts.
	Seed uint64
	// Tuning is nil for the defaults.
	Tuning *tuning.Parameters
	// Host may be nil.
	Host Host
	// Authenticator is nil without TLS.
	Authenticator Authenticator
	// Sealing is nil in the simulator.
	Sealing Sealing
	// Arrivals may be nil.
	Arrivals ArrivalClock
}

// ArrivalClock tells a machine how long its input has waited.
type ArrivalClock interface {
	// GetArrivalTime returns an instant by which every datagram of the DataChannel that has been delivered so far had arrived.
	GetArrivalTime() fabric.Instant
}

// Sealing is what a machine knows of the handshakes below its Network.
type Sealing interface {
	// ReportPossibleRestart tells that the process at peer may lack its keys.
	ReportPossibleRestart(peer fabric.Endpoint)
	// StartHandshake sends a hello to peer, unless this process has a session with it.
	StartHandshake(peer fabric.Endpoint)
	// GetHandshakeTime returns when the last handshake with peer ended, or zero. An earlier datagram may have waited until then.
	GetHandshakeTime(peer fabric.Endpoint) fabric.Instant
	// GetDepartureTime returns from when the answer to a datagram that was sent to peer at sentAt is awaited. That is later if the datagram
	// has waited for a handshake, or waits for one whose reply may be in the backlog of this node's socket.
	GetDepartureTime(now fabric.Instant, peer fabric.Endpoint, sentAt fabric.Instant) fabric.Instant
}

// Host tells a machine about the computer that it shares with other nodes.
type Host interface {
	// GetRunQueueDepth returns the number of runnable threads per core. It costs a system call, so a
	// machine asks only before a decision that depends on it.
	GetRunQueueDepth(now fabric.Instant) int
	// HasUnreadInput reports whether some connection may have bytes that the machine has not been given.
	HasUnreadInput() bool
}

// saturationDepth is the run queue depth from which a host counts as saturated.
const saturationDepth = 4

// IsSaturated reports whether processes wait long for a core of host, which may be nil.
func IsSaturated(host Host, now fabric.Instant) bool {
	return host != nil && host.GetRunQueueDepth(now) >= saturationDepth
}

// crowdedDepth is the run queue depth from which a host has no capacity to spare. The switches of a half idle host
// wake together, and then briefly exceed saturationDepth (journal/tenant-bursts.md).
const crowdedDepth = 12

// IsCrowded reports whether further work on host, which may be nil, would delay every process.
func IsCrowded(host Host, now fabric.Instant) bool {
	return host != nil && host.GetRunQueueDepth(now) >= crowdedDepth
}

// StoreMetadata is the part of a reflector's durable state that is not an address.
type StoreMetadata struct {
	// SavedAt is the fabric time of the commit.
	SavedAt fabric.Timestamp
	// Retention holds the tombstone collection state.
	Retention Retention
	// IsBackup means that an operator has restored the store, and that no reflector has committed a recovered table to it since.
	// A commit ignores it.
	IsBackup bool
	// UnloggedUntil is the last SavedAt of a release before 0.5, whose switches have no record log, or zero. A commit ignores it.
	UnloggedUntil fabric.Timestamp
}

// Retention tells whether a table may hold an address whose tombstone another node has collected.
type Retention struct {
	// VerifiedAt is the last time at which the table was known to hold every tombstone.
	VerifiedAt fabric.Timestamp
	// Watermark is the time before which tombstones have been collected.
	Watermark fabric.Timestamp
	// Gaps has the times before VerifiedAt whose records the table may never have had.
	Gaps fabric.Gaps
}

// StoreBatch is one atomic commit. No key is in both Addresses and Deleted.
type StoreBatch struct {
	// Clear deletes every stored record before the rest of the batch applies.
	Clear           bool
	Addresses       []fabric.Address
	Deleted         []fabric.Key
	Bindings        []fabric.Binding
	DeletedBindings []fabric.BindingKey
	Networks        []*vrf.Record
	// Votes, unless it is nil, replaces the encoded voting.State. A restored backup has none.
	Votes    []byte
	Metadata StoreMetadata
	// LiveCount is the number of live addresses in the whole table. It decides only when the store compacts.
	LiveCount int
}

// ErrStoreLost is the result of a commit to a store that has lost committed data. The store then
// accepts only a batch with Clear.
var ErrStoreLost = errors.New("store has lost committed data")

// Store is a reflector's disk.
type Store interface {
	// Commit starts to write batch and returns at once. After the fsync, or a failure, the driver
	// calls the reflector's HandleCommit and then Advance. At most one commit is in progress, and
	// the reflector does not modify batch meanwhile. After a failure other than ErrStoreLost it
	// commits the batch again. If the store finds a loss while no commit is in progress, the driver
	// calls HandleCommit with ErrStoreLost then too.
	Commit(batch *StoreBatch)
}
