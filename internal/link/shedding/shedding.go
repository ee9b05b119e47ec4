// Package shedding shares an overloaded node among its tenant segments and guests. The socket's buffer is one queue
// for all of them, so it is kept short: while datagrams wait too long, those of the busiest senders are dropped, which
// costs a fraction of their forwarding (journal/fairness.md).
package shedding

import (
	"encoding/binary"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
)

const (
	// Frames are counted once they have waited for minCountedDelay, and may be dropped after maxDelay.
	minCountedDelay, maxDelay = time.Millisecond, 8 * time.Millisecond
	// maxSoleDelay replaces maxDelay while all late frames have one sender. A shorter queue would shorten
	// nobody else's wait, and would run empty whenever the previous node waits for a core.
	maxSoleDelay = 16 * time.Millisecond
	// sharedLifetime is how long a second sender keeps the queue short, so that a sparse flow does.
	sharedLifetime = 10 * time.Second
	// minOverloadTime lets a node work off the backlog of a pause, or of a burst, without a loss.
	minOverloadTime = 50 * time.Millisecond
	// Full frames fill the socket's buffer within maxDelay, and the kernel then drops the frames of any sender. So maxBufferUsage counts as
	// late too. While another tenant segment has frames, maxSharedBufferUsage does, which leaves room for a wait for a core.
	maxBufferUsage, maxSharedBufferUsage = 0.75, 0.125
	// The counts halve every decayInterval. So a tenant segment with fewer than 12,800 frames a second stays below minTenantCount.
	decayInterval, minTenantCount = 10 * time.Millisecond, 256
	tenantBuckets, senderBuckets  = 256, 2048
)

// Layer is a node.Machine that passes the admitted datagrams to its own Machine.
type Layer struct {
	node.Machine
	// GetInputDelay returns how long the datagram that is being handled has waited, or zero if its socket has no backlog.
	GetInputDelay func() time.Duration
	// GetBufferUsage returns the fraction of the socket's buffer that is in use.
	GetBufferUsage func() float64
	// DropCount is the total of dropped frames.
	DropCount uint64

	// usage is allocated by the first backlog.
	usage   *usage
	decoded packet.Packet
}

// usage counts the admitted frames, by hash.
type usage struct {
	// lateSince is when the delay exceeded minCountedDelay, and countedAt when it last did.
	lateSince, countedAt, decayedAt fabric.Instant
	maxTenantCount                  uint32
	// lastSender is the counter of the last frame, and sharedUntil follows the last frame that had another.
	lastSender  *uint32
	sharedUntil fabric.Instant
	// lastVNI and tenantsSharedUntil are the same for tenant segments.
	lastVNI            fabric.VNI
	tenantsSharedUntil fabric.Instant
	tenants            [tenantBuckets]struct{ count, maxSenderCount uint32 }
	senders            [senderBuckets]uint32
}

func (counts *usage) decay(now fabric.Instant) {
	shift := now.Sub(counts.decayedAt) / decayInterval
	counts.decayedAt = now
	counts.maxTenantCount >>= shift
	for index := range counts.tenants {
		counts.tenants[index].count >>= shift
		counts.tenants[index].maxSenderCount >>= shift
	}
	for index := range counts.senders {
		counts.senders[index] >>= shift
	}
}

func (counts *usage) isQueueTooLong(now fabric.Instant, delay time.Duration, bufferUsage float64) bool {
	isLate := delay >= maxSoleDelay || now < counts.sharedUntil && delay >= maxDelay
	hasOtherTenant := now < counts.tenantsSharedUntil
	if hasOtherTenant && bufferUsage >= maxBufferUsage && delay < maxDelay {
		// At this rate the buffer would overflow long before minOverloadTime.
		return true
	}
	isFull := bufferUsage >= maxBufferUsage || hasOtherTenant && bufferUsage >= maxSharedBufferUsage
	return (isLate || isFull) && now.Sub(counts.lateSince) >= minOverloadTime
}

// HandleDatagram implements node.Machine.
func (layer *Layer) HandleDatagram(now fabric.Instant, channel node.Channel, from fabric.Endpoint, payload []byte) {
	if delay := layer.GetInputDelay(); delay >= minCountedDelay && channel == node.DataChannel && !layer.admitDatagram(now, delay, payload) {
		layer.DropCount++
		return
	}
	layer.Machine.HandleDatagram(now, channel, from, payload)
}

// admitDatagram refuses a late frame if its tenant segment has had at least half as many as the busiest one, and
// its sender half as many as the busiest of that tenant segment. A guest's control protocols count as another sender.
func (layer *Layer) admitDatagram(now fabric.Instant, delay time.Duration, payload []byte) bool {
	vni, _, frame := packet.PeekFrame(payload)
	// Multicast has a rate limit and fair queues of its own, and a permitted burst of it can be a long backlog.
	if frame == nil || packet.GetDestination(frame).IsMulticast() {
		return true
	}
	if layer.usage == nil {
		layer.usage = &usage{}
	}
	counts := layer.usage
	if now.Sub(counts.countedAt) > minOverloadTime {
		counts.lateSince, counts.lastSender = now, nil
	}
	if counts.countedAt = now; now.Sub(counts.decayedAt) >= decayInterval {
		counts.decay(now)
	}
	tenantHash, senderKey := packet.Mix(uint64(vni)), uint64(packet.GetSource(frame))
	if packet.GetSource(frame).IsMulticast() {
		// The source MAC of a routed frame is the tag of its network.
		source, _ := packet.GetIPAddresses(frame)
		ip := source.As16()
		senderKey = packet.Mix(binary.BigEndian.Uint64(ip[:])) ^ binary.BigEndian.Uint64(ip[8:])
	}
	if packet.IsGuestControl(frame) {
		senderKey = ^senderKey
	}
	tenant, sender := &counts.tenants[tenantHash%tenantBuckets], &counts.senders[packet.Mix(tenantHash^senderKey)%senderBuckets]
	if counts.lastSender != sender && counts.lastSender != nil {
		if counts.sharedUntil = now.Add(sharedLifetime); counts.lastVNI != vni {
			counts.tenantsSharedUntil = counts.sharedUntil
		}
	}
	counts.lastSender, counts.lastVNI = sender, vni
	isBusiest := tenant.count >= max(minTenantCount, counts.maxTenantCount/2) && *sender >= tenant.maxSenderCount/2
	if isBusiest && counts.isQueueTooLong(now, delay, layer.GetBufferUsage()) && !layer.isMonitored(payload) {
		return false
	}
	tenant.count++
	*sender++
	counts.maxTenantCount, tenant.maxSenderCount = max(counts.maxTenantCount, tenant.count), max(tenant.maxSenderCount, *sender)
	return true
}

// isMonitored reports whether the sender of payload awaits an acknowledgement, whose absence would move other flows off a working path.
func (layer *Layer) isMonitored(payload []byte) bool {
	decoded := &layer.decoded
	return packet.Decode(payload, decoded) != nil || decoded.Stamp != 0 || decoded.EchoToken != 0 || decoded.Kind == packet.KindProbeRelay
}
