package irb

import (
	"math/bits"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/edge/flowcache"
	"bilvane.example/evpn/internal/edge/forwarding"
	"bilvane.example/evpn/internal/edge/tenants"
	"bilvane.example/evpn/internal/replication/table"
)

// Like that of the forwarder, this cache holds results of lookups, and each use compares an entry with the versions of its sources.

// The cache takes 8 KiB at the first routed frame, and 4 MiB once it has had 8,192 insertions within a second.
var flowCacheSizes = flowcache.Sizes{Small: 1 << 6, Large: 1 << 15, GrowthCount: 1 << 13}

const (
	// verificationInterval is how often a destination is passed to Components.VerifyDestination, which has a limit of its own.
	verificationInterval = time.Second
	verifiedCount        = 256
)

// flowKey has the source IP too, so a cached frame needs no check of that.
type flowKey struct {
	addresses packet.AddressPair
	source    fabric.MAC
	vni       fabric.VNI
	// sourceRack is not hashed, because a prefetch does not decode it.
	sourceRack fabric.RackID
}

func (key *flowKey) computeHash() flowcache.Hash {
	words := &key.addresses.Words
	return flowcache.HashWords(words[0]^words[3], bits.RotateLeft64(words[1], 17)^words[2]^uint64(key.source)^uint64(key.vni)<<40)
}

func (key *flowKey) isEqual(other *flowKey) bool {
	left, right := &key.addresses.Words, &other.addresses.Words
	return (left[0]^right[0])|(left[1]^right[1])|(left[2]^right[2])|(left[3]^right[3])|uint64(key.source^other.source)|uint64(key.vni^other.vni) == 0 &&
		key.sourceRack == other.sourceRack && key.addresses.IsIPv6 == other.addresses.IsIPv6
}

// flow is two cache lines. It states that the source is in key.sourceRack, and that its packets go to mac in tenant while
// the rack of that is heard.
type flow struct {
	key                  flowKey
	sourceTenant, tenant *tenants.Segment
	// version is the result of getVersion.
	version     uint64
	mac, tag    fabric.MAC
	destination forwarding.Destination
}

func (r *Router) getVersion(cached *flow) uint64 {
	return r.Networks.GetVersion(vrf.DecodeTag(cached.tag)) + cached.sourceTenant.GetDigest() + bits.RotateLeft64(cached.tenant.GetRootDigest(), 1)
}

// PrefetchFlows overlaps the cache misses of RouteCached for the first table.PrefetchBatchSize payloads.
func (r *Router) PrefetchFlows(payloads [][]byte) {
	if !r.flows.IsLarge() {
		return
	}
	slots := make([]*flow, 0, table.PrefetchBatchSize)
	for _, payload := range payloads[:min(len(payloads), cap(slots))] {
		if vni, _, frame := packet.PeekFrame(payload); frame != nil && packet.GetDestination(frame) == vrf.GatewayMAC {
			key := flowKey{vni: vni, source: packet.GetSource(frame)}
			key.addresses.Read(frame)
			if slot := r.flows.FindSlot(key.computeHash()); slot != nil {
				slots = append(slots, slot)
				table.Prefetch(slot)
			}
		}
	}
	for _, cached := range slots {
		cached.sourceTenant.PrefetchDigest()
		cached.tenant.PrefetchRootDigest()
		cached.destination.Prefetch()
	}
}

// RouteCached routes p, a frame from the rack p.SourceRack to the gateway's MAC, if its flow is cached. The table then has its source in that rack.
func (r *Router) RouteCached(now fabric.Instant, p *packet.Packet) (isRouted bool) {
	key := flowKey{vni: p.VNI, source: packet.GetSource(p.Frame), sourceRack: p.SourceRack}
	if key.addresses.Read(p.Frame) <= 1 {
		return false
	}
	cached := r.flows.FindSlot(key.computeHash())
	if cached == nil || !cached.key.isEqual(&key) || cached.version != r.getVersion(cached) || !r.Forwarder.IsHeard(&cached.destination) {
		return false
	}
	r.Observer.ObserveFrame(now, p.Frame)
	r.forwardFlow(now, cached, p)
	return true
}

func (r *Router) cacheFlow(now fabric.Instant, q *request, addresses *packet.AddressPair, added *flow) {
	added.key = flowKey{addresses: *addresses, vni: q.vni, source: packet.GetSource(q.frame), sourceRack: q.rack}
	if added.sourceTenant = r.Tenants.Find(q.vni); added.sourceTenant == nil {
		return
	}
	if location, _ := added.sourceTenant.GetLocation(added.key.source); location == q.rack {
		added.version = r.getVersion(added)
		*r.flows.ClaimSlot(now, added.key.computeHash()) = *added
	}
}

// ClearFlows must follow the removal of a tenant segment, to which the cache may point.
func (r *Router) ClearFlows() { r.flows.DeleteAll() }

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

// fragmentFlows holds the flow hashes of the latest fragmented datagrams. Only a first fragment has ports.
type fragmentFlows struct{ slots []packet.RoutedFlow }

const fragmentSlotCount = 256

// hashFlow returns the hash of the fragment of that datagram which has arrived first, so that all reach one next hop.
func (flows *fragmentFlows) hashFlow(frame []byte) uint64 {
	decoded := packet.DecodeRoutedFlow(frame)
	if decoded.Datagram == 0 {
		return decoded.Hash
	}
	if flows.slots == nil {
		flows.slots = make([]packet.RoutedFlow, fragmentSlotCount)
	}
	slot := &flows.slots[decoded.Datagram>>1%fragmentSlotCount]
	switch {
	case slot.Datagram != decoded.Datagram, !slot.IsLaterFragment && !decoded.IsLaterFragment:
		// A second first fragment is of another datagram, because each socket has its own identifications.
		*slot = decoded
	case !decoded.IsLaterFragment:
		slot.IsLaterFragment = false
	}
	return slot.Hash
}
