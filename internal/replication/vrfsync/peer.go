// Package vrfsync replicates a vrf.Table over one session. Both ends compare digests at its start, and then send changes.
// Two empty tables exchange nothing.
package vrfsync

import (
	"math/bits"

	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/vrf"
)

// Transport is an established session.
type Transport interface {
	Send(message wire.Message)
	GetBacklog() int
}

// Peer is the state of one session. The zero value is that of a new one.
type Peer struct {
	// unsent has a bit for each bucket that the peer may lack a record of.
	unsent [vrf.BucketCount / 64]uint64
	// isAnswerDue means that the peer has sent its digests, and has not had the end of the answer.
	isAnswerDue bool
	// hasSentDigests stays set. isAnswerAwaited ends with the peer's answer.
	hasSentDigests, isAnswerAwaited bool
}

// Open starts the comparison, unless table is empty. The peer then starts it, unless its own is empty too.
func (peer *Peer) Open(table *vrf.Table, transport Transport) {
	if !table.IsEmpty() {
		peer.sendDigests(table, transport)
	}
}

func (peer *Peer) sendDigests(table *vrf.Table, transport Transport) {
	if !peer.hasSentDigests {
		peer.hasSentDigests, peer.isAnswerAwaited = true, true
		transport.Send(&wire.NetworkDigests{Digests: table.GetDigests()})
	}
}

// ReceiveDigests schedules the buckets that differ.
func (peer *Peer) ReceiveDigests(table *vrf.Table, transport Transport, message *wire.NetworkDigests) {
	peer.sendDigests(table, transport)
	peer.isAnswerDue = true
	for bucket, digest := range table.GetDigests() {
		if len(message.Digests) == 0 && digest != 0 || len(message.Digests) > 0 && digest != message.Digests[bucket] {
			peer.markBucket(bucket)
		}
	}
}

func (peer *Peer) markBucket(bucket int) { peer.unsent[bucket/64] |= 1 << (bucket % 64) }

// NoteRecords follows the arrival of message.
func (peer *Peer) NoteRecords(message *wire.NetworkRecords) {
	peer.isAnswerAwaited = peer.isAnswerAwaited && !message.IsFinal
}

// IsAnswerAwaited reports whether the peer may have records from before the session that have not arrived.
func (peer *Peer) IsAnswerAwaited() bool { return peer.isAnswerAwaited }

// HasUnsent reports whether SendBuckets has work.
func (peer *Peer) HasUnsent() bool {
	return peer.isAnswerDue || peer.unsent != [len(peer.unsent)]uint64{}
}

// HasSentTable reports whether the peer had, or has been sent, every record of the table, provided that each change has gone to SendChanges.
func (peer *Peer) HasSentTable() bool { return !peer.isAnswerAwaited && !peer.HasUnsent() }

// SendChanges sends message. If the peer has a backlog of window bytes it leaves the records to SendBuckets, so no queue grows.
func (peer *Peer) SendChanges(transport Transport, message *wire.NetworkRecords, window int) {
	if transport.GetBacklog() < window {
		transport.Send(message)
		return
	}
	for _, record := range message.Records {
		peer.markBucket(record.GetBucket())
	}
}

// SendBuckets sends unsent buckets until the backlog has window bytes or it has sent budget records, and returns the remaining budget.
func (peer *Peer) SendBuckets(table *vrf.Table, transport Transport, window, budget int) int {
	var message wire.NetworkRecords
	if !peer.HasUnsent() || transport.GetBacklog() >= window {
		return budget
	}
	for word := range peer.unsent {
		for ; peer.unsent[word] != 0 && len(message.Records) < budget; peer.unsent[word] &= peer.unsent[word] - 1 {
			message.Records = append(message.Records, table.ListBucket(64*word+bits.TrailingZeros64(peer.unsent[word]))...)
		}
	}
	if peer.unsent == [len(peer.unsent)]uint64{} {
		message.IsFinal, peer.isAnswerDue = peer.isAnswerDue, false
	}
	if message.IsFinal || len(message.Records) > 0 {
		transport.Send(&message)
	}
	return budget - len(message.Records)
}
