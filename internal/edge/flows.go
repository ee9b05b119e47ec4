package edge

import (
	"encoding/binary"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/packet"
)

// The flow cache saves the ingress the lookups of a frame that follows another between the same two MACs.
// It holds results of lookups, never a decision: the state of links, tunnels and path searches is read for
// every frame. Each use compares an entry with the versions of its sources. Only leaving a tenant segment clears the cache.

const (
	// A switch starts with 1 KiB, and takes 1 MiB once it has made flowGrowthCount insertions within a second.
	smallFlowCacheSize, largeFlowCacheSize = 16, 1 << 14
	flowGrowthCount                        = 1 << 15
)

// macPair is the destination and the source at the start of a frame.
type macPair [12]byte

// flow is one cache line. It states that, while tenant has digest, the source is in sourceRack and the
// destination is in route.rack, with sequence.
type flow struct {
	macs       macPair
	sourceRack fabric.RackID
	tenant     *segment
	digest     uint64
	sequence   fabric.Sequence
	route      route
}

// route is a destination rack, which may be nil, and the last result of selectNextHop for it.
type route struct {
	rack    *ethernetSegment
	nextHop *remote
	// flowHash and version are the frame's hash and rack.version that nextHop was selected for.
	flowHash, version uint32
}

// flowCache is direct-mapped. Its length is a power of two.
type flowCache struct {
	flows []flow
	// insertionCount counts from windowStart. It is zero only while the cache is empty.
	insertionCount int
	windowStart    fabric.Instant
}

func newFlowCache() flowCache { return flowCache{flows: make([]flow, smallFlowCacheSize)} }

// deleteAll costs nothing after the first of many tenant segments that the switch leaves together.
func (c *flowCache) deleteAll() {
	if c.insertionCount > 0 {
		clear(c.flows)
		c.insertionCount = 0
	}
}

func (c *flowCache) countInsertion(now fabric.Instant) {
	if now.Sub(c.windowStart) >= time.Second {
		c.insertionCount, c.windowStart = 0, now
	}
	if c.insertionCount++; c.insertionCount == flowGrowthCount && len(c.flows) < largeFlowCacheSize {
		c.flows = make([]flow, largeFlowCacheSize)
	}
}

func (c *flowCache) getSlot(frame []byte) *flow {
	hash := (binary.BigEndian.Uint64(frame[4:])*0xd6e8feb86659fd93 + binary.BigEndian.Uint64(frame)>>16) * 0x9e3779b97f4a7c15
	return &c.flows[int(hash>>48)&(len(c.flows)-1)]
}

// findFlow returns the current flow of p, a frame from l that is not ARP, or nil. It also returns nil if
// the source may have a task, which the frame would affect.
func (s *Switch) findFlow(l *link, source fabric.Key, p *packet.Packet) *flow {
	cached := s.flows.getSlot(p.Frame)
	if cached.macs != macPair(p.Frame) || cached.sourceRack != l.Rack {
		return nil
	}
	if tenant := cached.tenant; tenant.VNI() != p.VNI || tenant.GetDigest() != cached.digest || tenant.taskCount > 0 && *s.learner.getFilterSlot(source) > 0 {
		return nil
	}
	return cached
}

// addFlow caches the flow of p, a unicast frame from l. It returns nil unless the table has the source in
// that rack, and the destination in a known one.
func (s *Switch) addFlow(now fabric.Instant, l *link, tenant *segment, p *packet.Packet) *flow {
	source, _ := tenant.Get(packet.GetSource(p.Frame))
	destination, _ := tenant.Get(packet.GetDestination(p.Frame))
	rack := s.topology.racks.Get(destination.Location())
	if source.Location() != l.Rack || destination.Location() == fabric.NoRack || rack == nil {
		return nil
	}
	s.flows.countInsertion(now)
	added := s.flows.getSlot(p.Frame)
	*added = flow{macPair(p.Frame), l.Rack, tenant, tenant.GetDigest(), destination.Sequence, route{rack: rack}}
	return added
}

func (s *Switch) forwardFlow(now fabric.Instant, cached *flow, p *packet.Packet) {
	p.Kind, p.Rack, p.Sequence = packet.KindUnicast, cached.route.rack.id, cached.sequence
	s.forwardOnRoute(now, p, &cached.route, now)
}

// getNextHop is selectNextHop for the rack of r. Every p that uses r has the same Ingress.
func (s *Switch) getNextHop(r *route, p *packet.Packet) *remote {
	if hash := packet.HashFlow(p.Frame); r.nextHop == nil || r.flowHash != uint32(hash) || r.version != r.rack.version {
		r.nextHop, r.flowHash, r.version = s.selectNextHop(r.rack, p.Ingress, hash), uint32(hash), r.rack.version
	}
	return r.nextHop
}
