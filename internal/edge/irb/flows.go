package irb

import (
	"math/bits"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/edge/forwarding"
	"bilvane.example/evpn/internal/edge/tenants"
	"bilvane.example/evpn/internal/replication/table"
)

// Like that of the forwarder, this cache holds results of lookups, and each use compares an entry with the versions of its sources.

const (
	// The cache takes 8 KiB at the first routed frame, and 4 MiB once it has had flowGrowthCount insertions within a second.
	smallFlowCacheSize, largeFlowCacheSize = 1 << 6, 1 << 15
	flowGrowthCount                        = 1 << 13
	// verificationInterval is how often a destination is passed to Components.VerifyDestination, which has a limit of its own.
	verificationInterval = time.Second
	verifiedCount        = 256
)

// flowKey has the source IP too, so a cached frame needs no check of that.
type flowKey struct {
	addresses packet.AddressPair
	vni       fabric.VNI
	source    fabric.MAC
}

func (key *flowKey) computeHash() uint64 {
	words := &key.addresses.Words
	high, low := bits.Mul64(words[0]^words[3]^0xd6e8feb86659fd93, bits.RotateLeft64(words[1], 17)^words[2]^uint64(key.source)^uint64(key.vni)<<40^0x9e3779b97f4a7c15)
	return (high ^ low) * 0x9e3779b97f4a7c15 >> 32
}

// flow states that the source is in sourceRack, and that its packets go to mac in tenant.
type flow struct {
	key                  flowKey
	sourceRack           fabric.RackID
	sourceTenant, tenant *tenants.Segment
	// version is the result of getVersion.
	version     uint64
	mac, tag    fabric.MAC
	destination forwarding.Destination
}

func (r *Router) getVersion(cached *flow) uint64 {
	return r.Networks.Version + cached.sourceTenant.GetDigest() + bits.RotateLeft64(cached.tenant.GetRootDigest(), 1)
}

// flowCache is 2-way set-associative. A set is an even index and the next.
type flowCache struct {
	flows []flow
	// insertionCount counts from windowStart.
	insertionCount int
	windowStart    fabric.Instant
}

func (cache *flowCache) getSet(key *flowKey) int {
	return int(key.computeHash()) & (len(cache.flows) - 2)
}

// findSlot returns the slot that has key, or else the first of its set.
func (cache *flowCache) findSlot(key *flowKey) (index int, isFound bool) {
	index = cache.getSet(key)
	if cache.flows[index].key.isEqual(key) {
		return index, true
	}
	if cache.flows[index+1].key.isEqual(key) {
		return index + 1, true
	}
	return index, false
}

func (key *flowKey) isEqual(other *flowKey) bool {
	left, right := &key.addresses.Words, &other.addresses.Words
	return (left[0]^right[0])|(left[1]^right[1])|(left[2]^right[2])|(left[3]^right[3])|uint64(key.source^other.source)|uint64(key.vni^other.vni) == 0 &&
		key.addresses.IsIPv6 == other.addresses.IsIPv6
}

// PrefetchFlows overlaps the cache misses of RouteCached for the first table.PrefetchBatchSize payloads.
func (r *Router) PrefetchFlows(payloads [][]byte) {
	if len(r.flows.flows) < largeFlowCacheSize {
		return
	}
	keys := make([]flowKey, 0, table.PrefetchBatchSize)
	for _, payload := range payloads[:min(len(payloads), cap(keys))] {
		if vni, _, frame := packet.PeekFrame(payload); frame != nil && packet.GetDestination(frame) == vrf.GatewayMAC {
			keys = append(keys, flowKey{vni: vni, source: packet.GetSource(frame)})
			key := &keys[len(keys)-1]
			key.addresses.Read(frame)
			table.Prefetch((*[2]flow)(r.flows.flows[r.flows.getSet(key):]))
		}
	}
	for position := range keys {
		if index, isFound := r.flows.findSlot(&keys[position]); isFound {
			cached := &r.flows.flows[index]
			cached.sourceTenant.PrefetchDigest()
			table.Prefetch(&cached.tenant.Segment)
			cached.destination.Prefetch()
		}
	}
}

// RouteCached routes p, a frame from the rack p.SourceRack to the gateway's MAC, if its flow is cached. The table then has its source in that rack.
func (r *Router) RouteCached(now fabric.Instant, p *packet.Packet) (isRouted bool) {
	key := flowKey{vni: p.VNI, source: packet.GetSource(p.Frame)}
	if key.addresses.Read(p.Frame) <= 1 || r.flows.flows == nil {
		return false
	}
	index, isFound := r.flows.findSlot(&key)
	cached := &r.flows.flows[index]
	if !isFound || cached.sourceRack != p.SourceRack || cached.version != r.getVersion(cached) {
		return false
	}
	r.Observer.ObserveFrame(now, p.Frame)
	r.forwardFlow(now, cached, p)
	return true
}

func (r *Router) cacheFlow(now fabric.Instant, q *request, addresses *packet.AddressPair, added *flow) {
	added.key = flowKey{addresses: *addresses, vni: q.vni, source: packet.GetSource(q.frame)}
	if added.sourceTenant = r.Tenants.Find(q.vni); added.sourceTenant == nil {
		return
	}
	if added.sourceRack, _ = added.sourceTenant.GetLocation(added.key.source); added.sourceRack != q.rack {
		return
	}
	cache := &r.flows
	if now.Sub(cache.windowStart) >= time.Second {
		cache.insertionCount, cache.windowStart = 0, now
	}
	if cache.insertionCount++; cache.flows == nil {
		cache.flows = make([]flow, smallFlowCacheSize)
	} else if cache.insertionCount == flowGrowthCount && len(cache.flows) < largeFlowCacheSize {
		cache.flows = make([]flow, largeFlowCacheSize)
	}
	index, isFound := cache.findSlot(&added.key)
	if !isFound {
		cache.flows[index+1] = cache.flows[index]
	}
	added.version = r.getVersion(added)
	cache.flows[index] = *added
}

// ClearFlows must follow the removal of a tenant segment, to which the cache may point.
func (r *Router) ClearFlows() { r.flows = flowCache{} }

type verifiedDestination struct {
	hash      uint64
	expiresAt fabric.Instant
}

// verifyDestination has the destination IP of a routed frame verified. No ARP request of its sender would do that.
func (r *Router) verifyDestination(now fabric.Instant, p *packet.Packet) {
	hash := packet.HashDestination(p.Frame) + uint64(p.VNI)
	if r.verified == nil {
		r.verified = make([]verifiedDestination, verifiedCount)
	}
	slot := &r.verified[hash%verifiedCount]
	if slot.hash == hash && now < slot.expiresAt || r.IsTracing {
		return
	}
	*slot = verifiedDestination{hash, now.Add(verificationInterval)}
	if tenant := r.Tenants.Find(p.VNI); tenant != nil && r.IsOnline {
		r.VerifyDestination(now, tenant, p.Frame)
	}
}
