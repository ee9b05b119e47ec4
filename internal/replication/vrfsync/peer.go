// Package vrfsync replicates a vrf.Table over one session. Both ends compare digests at its start, and then send changes.
// Two empty tables exchange nothing.
package vrfsync

import (
	"math/bits"
	"slices"

	"bilvane.example/evpn/api/fabric"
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
	// UnloggedUntil is the value for wire.NetworkDigests. Only a reflector sets it.
	UnloggedUntil fabric.Timestamp
	// Order is the value for wire.NetworkDigests, and answerOrder the peer's. Only a reflector sets it.
	Order, answerOrder uint16
	// unsent has each bucket that the peer may lack a record of, and unsentDefinitions those in which that may be a definition.
	unsent, unsentDefinitions bucketSet
	// skipped has the buckets of the arguments of SkipRecords. isReceiptAwaited lasts from RepairSkipped to its answer.
	skipped          bucketSet
	isReceiptAwaited bool
	// isAnswerDue means that the peer has sent its digests, and has not had the end of the answer.
	isAnswerDue bool
	// hasSentDigests stays set. isAnswerAwaited ends with the peer's answer.
	hasSentDigests, isAnswerAwaited bool
	hasReceivedDigests              bool
	// isHeld means that the comparison waits for Release, with heldDigests if those have arrived.
	isHeld      bool
	heldDigests *wire.NetworkDigests
	// unechoed is used only by a switch.
	unechoed map[vrf.Key]sourcedRecord
}

// bucketSet has a bit for each bucket.
type bucketSet [vrf.BucketCount / 64]uint64

func (set *bucketSet) add(bucket int) { set[bucket/64] |= 1 << (bucket % 64) }

func (set *bucketSet) remove(bucket int) { set[bucket/64] &^= 1 << (bucket % 64) }

func (set *bucketSet) isEmpty() bool { return *set == bucketSet{} }

// takeFirst removes the lowest bucket of a set that is not empty.
func (set *bucketSet) takeFirst() (bucket int) {
	word := slices.IndexFunc(set[:], func(word uint64) bool { return word != 0 })
	bucket = 64*word + bits.TrailingZeros64(set[word])
	set.remove(bucket)
	return bucket
}

// takeNext removes the first bucket in the wire.NetworkDigests.Order order from a set that is not empty.
func (set *bucketSet) takeNext(order uint16) (bucket int) {
	// An odd stride visits every bucket.
	bucket, stride := int(order)%vrf.BucketCount, int(order)/vrf.BucketCount|1
	for set[bucket/64]&(1<<(bucket%64)) == 0 {
		bucket = (bucket + stride) % vrf.BucketCount
	}
	set.remove(bucket)
	return bucket
}

// Open starts the comparison, unless table is empty. The peer then starts it, unless its own is empty too.
func (peer *Peer) Open(table *vrf.Table, transport Transport) {
	if !table.IsEmpty() {
		peer.sendDigests(table, transport)
	}
}

func (peer *Peer) sendDigests(table *vrf.Table, transport Transport) {
	if !peer.hasSentDigests {
		peer.hasSentDigests, peer.isAnswerAwaited, peer.unechoed = true, true, nil
		transport.Send(&wire.NetworkDigests{Digests: table.GetDigests(), Weight: table.GetWeight(), UnloggedUntil: peer.UnloggedUntil, Order: peer.Order})
	}
}

// HasSentDigests reports whether the comparison has begun.
func (peer *Peer) HasSentDigests() bool { return peer.hasSentDigests }

// Hold postpones the comparison until Release, and reports false if it has begun. digests is nil unless the peer's have just arrived.
func (peer *Peer) Hold(digests *wire.NetworkDigests) bool {
	if peer.isHeld = !peer.hasSentDigests; peer.isHeld && digests != nil {
		peer.heldDigests = digests
	}
	return peer.isHeld
}

// IsHeld reports whether a later comparison covers each record that the peer is not sent.
func (peer *Peer) IsHeld() bool { return peer.isHeld }

// GetHeldDigests returns the digests that Hold has kept, or nil.
func (peer *Peer) GetHeldDigests() *wire.NetworkDigests { return peer.heldDigests }

// Release ends a hold. The caller must pass the result to ReceiveDigests, or call Open if it is nil.
func (peer *Peer) Release() (digests *wire.NetworkDigests) {
	digests, peer.isHeld, peer.heldDigests = peer.heldDigests, false, nil
	return digests
}

// ReceiveDigests schedules the buckets that differ.
func (peer *Peer) ReceiveDigests(table *vrf.Table, transport Transport, message *wire.NetworkDigests) {
	if peer.sendDigests(table, transport); message.IsPostponed {
		return
	}
	peer.isAnswerDue, peer.hasReceivedDigests, peer.answerOrder = true, true, message.Order
	for bucket, digest := range table.GetDigests() {
		if len(message.Digests) == 0 && digest != 0 || len(message.Digests) > 0 && digest != message.Digests[bucket] {
			peer.unsent.add(bucket)
			peer.unsentDefinitions.add(bucket)
		}
	}
}

// NoteRecords follows the arrival of message.
func (peer *Peer) NoteRecords(message *wire.NetworkRecords) {
	peer.isAnswerAwaited = peer.isAnswerAwaited && !message.IsFinal
}

// IsAnswerAwaited reports whether the peer may have records from before the session that have not arrived.
func (peer *Peer) IsAnswerAwaited() bool { return peer.isAnswerAwaited || peer.isHeld }

// HasUnsent reports whether SendBuckets has work.
func (peer *Peer) HasUnsent() bool {
	return peer.isAnswerDue || !peer.unsent.isEmpty()
}

// HasSentTable reports whether the peer had, or has been sent, every record of the table, provided that each change has gone to SendChanges.
func (peer *Peer) HasSentTable() bool { return !peer.IsAnswerAwaited() && !peer.HasUnsent() }

// SendChanges sends message. If the peer has a backlog of window bytes it leaves the records to SendBuckets, so no queue grows.
func (peer *Peer) SendChanges(transport Transport, message *wire.NetworkRecords, window int) {
	if transport.GetBacklog() < window {
		transport.Send(message)
		return
	}
	for _, record := range message.Records {
		if peer.unsent.add(record.GetBucket()); record.IsDefinition() {
			peer.unsentDefinitions.add(record.GetBucket())
		}
	}
}

// HasSentDefinitions is HasSentTable for the records that are a vrf.Key.IsDefinition.
func (peer *Peer) HasSentDefinitions() bool {
	return (peer.hasReceivedDigests || !peer.hasSentDigests && !peer.isHeld) && peer.unsentDefinitions.isEmpty()
}

// SendDefinitions is SendBuckets for those records. budget counts the other records of their buckets too.
func (peer *Peer) SendDefinitions(table *vrf.Table, transport Transport, window, budget int) int {
	var message wire.NetworkRecords
	for !peer.unsentDefinitions.isEmpty() && budget > 0 && transport.GetBacklog() < window {
		records := table.ListBucket(peer.unsentDefinitions.takeFirst())
		message.Records, budget = append(message.Records, vrf.SelectDefinitions(records)...), budget-len(records)
	}
	if len(message.Records) > 0 {
		transport.Send(&message)
	}
	return budget
}

// SendBuckets sends unsent buckets until the backlog has window bytes or its records have the weight budget, and returns the remaining budget.
func (peer *Peer) SendBuckets(table *vrf.Table, transport Transport, window, budget int) int {
	var message wire.NetworkRecords
	if !peer.HasUnsent() || transport.GetBacklog() >= window {
		return budget
	}
	for !peer.unsent.isEmpty() && budget > 0 {
		bucket := peer.unsent.takeNext(peer.answerOrder)
		peer.unsentDefinitions.remove(bucket)
		for _, record := range table.ListBucket(bucket) {
			message.Records, budget = append(message.Records, record), budget-record.GetWeight()
		}
	}
	if peer.unsent.isEmpty() {
		message.IsFinal, peer.isAnswerDue = peer.isAnswerDue, false
	}
	if message.IsFinal || len(message.Records) > 0 {
		transport.Send(&message)
	}
	return budget
}
