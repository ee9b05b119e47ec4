package forwarding

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/edge/flowcache"
	"bilvane.example/evpn/internal/edge/paths"
	"bilvane.example/evpn/internal/edge/tenants"
	"bilvane.example/evpn/internal/replication/table"
)

// The flow cache saves the lookups of a frame that follows another between the same two MACs.
// It holds results of lookups, never a decision: the state of links, tunnels and path searches is read for
// every frame. Each use compares an entry with the versions of its sources. Only leaving a tenant segment clears the cache.

// A switch starts with 1 KiB, and takes 1 MiB once it has made 32,768 insertions within a second.
var flowCacheSizes = flowcache.Sizes{Small: 16, Large: 1 << 14, GrowthCount: 1 << 15}

// flowKey identifies a flow. The egress does not look up the source, and leaves it zero.
type flowKey struct {
	destination, source fabric.MAC
	vni                 fabric.VNI
}

func (key flowKey) computeHash() flowcache.Hash {
	return flowcache.HashWords(uint64(key.destination), uint64(key.source)^uint64(key.vni)<<40)
}

// packMACs returns the 96 bits of both MACs.
func (key flowKey) packMACs() (high uint64, low uint32) {
	return uint64(key.destination)<<16 | uint64(key.source)>>32, uint32(key.source)
}

// flow is one cache line. It states that, while tenant has digest, the source is in sourceRack and the
// destination is in route.rack, with sequence.
type flow struct {
	highMACs   uint64
	lowMACs    uint32
	sourceRack fabric.RackID
	tenant     *table.Segment
	digest     uint64
	sequence   fabric.Sequence
	route      route
}

// isCurrent reports whether f, which may be nil, is the flow of key and its tenant segment is unchanged.
func (f *flow) isCurrent(key flowKey) bool {
	high, low := key.packMACs()
	return f != nil && f.highMACs == high && f.lowMACs == low && f.tenant.VNI() == key.vni && f.tenant.GetDigest() == f.digest
}

// route is a destination rack, which may be nil, and the last result of SelectNextHop for it.
type route struct {
	rack    *paths.Rack
	nextHop *paths.Remote
	// flowHash and version are the frame's hash and rack.version that nextHop was selected for.
	flowHash, version uint32
}

func getIngressKey(p *packet.Packet) flowKey {
	return flowKey{packet.GetDestination(p.Frame), packet.GetSource(p.Frame), p.VNI}
}

// ForwardCached forwards p, a frame from the rack p.SourceRack, if its flow is cached. The table then has its source in that rack.
func (f *Forwarder) ForwardCached(now fabric.Instant, p *packet.Packet) (isForwarded bool) {
	key := getIngressKey(p)
	cached := f.flows.FindSlot(key.computeHash())
	if !cached.isCurrent(key) || cached.sourceRack != p.SourceRack {
		return false
	}
	f.forwardFlow(now, cached, p)
	return true
}

// ForwardAndCache forwards a unicast frame from a rack, and caches its flow.
func (f *Forwarder) ForwardAndCache(now fabric.Instant, tenant *tenants.Segment, p *packet.Packet) {
	if added := f.addFlow(now, tenant, getIngressKey(p)); added != nil {
		f.forwardFlow(now, added, p)
	} else {
		f.RouteUnicast(now, tenant, p, now)
	}
}

// addFlow caches the flow of key. It returns nil unless the table has the destination in a known rack.
func (f *Forwarder) addFlow(now fabric.Instant, tenant *tenants.Segment, key flowKey) *flow {
	location, sequence := tenant.GetLocation(key.destination)
	rack := f.paths.FindRack(location)
	if location == fabric.NoRack || rack == nil {
		return nil
	}
	sourceRack := fabric.NoRack
	if key.source != 0 {
		sourceRack, _ = tenant.GetLocation(key.source)
	}
	added := f.flows.ClaimSlot(now, key.computeHash())
	added.highMACs, added.lowMACs = key.packMACs()
	added.sourceRack, added.tenant, added.digest, added.sequence, added.route = sourceRack, &tenant.Segment, tenant.GetDigest(), sequence, route{rack: rack}
	return added
}

func (f *Forwarder) forwardFlow(now fabric.Instant, cached *flow, p *packet.Packet) {
	p.Kind, p.Rack, p.Sequence = packet.KindUnicast, cached.route.rack.ID, cached.sequence
	f.forwardOnRoute(now, p, &cached.route, now)
}

// getNextHop is SelectNextHop for the rack of r. Every p that uses r has the same Ingress.
func (f *Forwarder) getNextHop(r *route, p *packet.Packet) *paths.Remote {
	if hash := packet.HashFlow(p.Frame); r.nextHop == nil || r.flowHash != uint32(hash) || r.version != r.rack.Version {
		r.nextHop, r.flowHash, r.version = f.paths.SelectNextHop(r.rack, p.Ingress, hash), uint32(hash), r.rack.Version
	}
	return r.nextHop
}

// ClearFlows must follow the removal of a tenant segment, to which the cache may point.
func (f *Forwarder) ClearFlows() { f.flows.DeleteAll() }

// CountFlowInsertions returns the number of misses of the flow cache within the current second.
func (f *Forwarder) CountFlowInsertions() int { return f.flows.CountInsertions() }
