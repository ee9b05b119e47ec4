package forwarding

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/edge/flowcache"
	"bilvane.example/evpn/internal/edge/tenants"
	"bilvane.example/evpn/internal/replication/table"
)

// A frame's lookups are a chain of dependent loads. So each step is taken for a whole batch before the next,
// and the results go to the flow cache, where the frames then find them.

// frameLookup is the progress of one frame through prefetchFrames.
type frameLookup struct {
	key    flowKey
	hash   flowcache.Hash
	cached *flow
	tenant *tenants.Segment
	// sender is zero for a frame from a link.
	sender fabric.RouterID
}

// PrefetchDatagrams implements node.DatagramPrefetcher.
func (f *Forwarder) PrefetchDatagrams(now fabric.Instant, channel node.Channel, payloads [][]byte) {
	switch channel {
	case node.DataChannel:
		f.prefetchFrames(now, payloads)
	case node.LivenessChannel:
		f.prefetchEchoReplies(payloads)
	case node.VXLANChannel:
	}
}

// prefetchEchoReplies covers the tunnels. A busy switch gets 100 replies a second from each of them.
func (f *Forwarder) prefetchEchoReplies(payloads [][]byte) {
	for _, payload := range payloads {
		if sender := packet.PeekEchoReply(payload); sender != 0 {
			f.paths.PrefetchRemoteKey(sender)
		}
	}
	for _, payload := range payloads {
		if sender := packet.PeekEchoReply(payload); sender != 0 {
			table.Prefetch(f.paths.FindRemote(sender))
		}
	}
}

// prefetchFrames covers the first table.PrefetchBatchSize payloads.
func (f *Forwarder) prefetchFrames(now fabric.Instant, payloads [][]byte) {
	lookups := make([]frameLookup, 0, table.PrefetchBatchSize)
	for _, payload := range payloads[:min(len(payloads), cap(lookups))] {
		vni, sender, frame := packet.PeekFrame(payload)
		if frame == nil || packet.GetDestination(frame).IsMulticast() || packet.GetDestination(frame) == vrf.GatewayMAC {
			continue
		}
		lookups = lookups[:len(lookups)+1]
		lookup := &lookups[len(lookups)-1]
		key := flowKey{destination: packet.GetDestination(frame), vni: vni}
		if lookup.sender = sender; sender == 0 {
			key.source = packet.GetSource(frame)
		} else {
			f.paths.PrefetchRemoteKey(sender)
		}
		lookup.key, lookup.hash = key, key.computeHash()
		table.Prefetch(f.flows.GetTags(lookup.hash))
	}
	for index := range lookups {
		lookup := &lookups[index]
		lookup.cached = f.flows.FindSlot(lookup.hash)
		table.PrefetchHead(lookup.cached)
	}
	for index := range lookups {
		lookup := &lookups[index]
		if cached := lookup.cached; cached != nil {
			cached.tenant.PrefetchDigest()
			if nextHop := cached.route.nextHop; nextHop != nil {
				table.PrefetchHead(cached.route.rack)
				table.Prefetch(nextHop)
			}
		}
		if lookup.sender != 0 {
			table.PrefetchHead(f.paths.FindRemote(lookup.sender))
		}
	}
	misses := lookups[:0]
	for index := range lookups {
		if lookup := &lookups[index]; !lookup.cached.isCurrent(lookup.key) {
			if lookup.tenant = f.tenants.Find(lookup.key.vni); lookup.tenant != nil {
				table.PrefetchHead(lookup.tenant)
				table.PrefetchHead(f.flows.GetVictim(lookup.hash))
				misses = append(misses, *lookup)
			}
		}
	}
	if len(misses) > 0 {
		f.addFlows(now, misses)
	}
}

// addFlows caches the flows of lookups, and prefetches what the selection of their next hops reads.
func (f *Forwarder) addFlows(now fabric.Instant, lookups []frameLookup) {
	var sources, destinations table.Prefetcher
	for index := range lookups {
		lookup := &lookups[index]
		if destinations.Add(&lookup.tenant.Segment, lookup.key.destination); lookup.sender == 0 {
			sources.Add(&lookup.tenant.Segment, lookup.key.source)
		}
	}
	destinations.Flush()
	sources.Flush()
	for index := range lookups {
		lookup := &lookups[index]
		if lookup.cached = f.addFlow(now, lookup.tenant, lookup.key); lookup.cached != nil {
			table.Prefetch(lookup.cached.route.rack)
		}
	}
	for index := range lookups {
		if lookup := &lookups[index]; lookup.cached != nil && lookup.sender == 0 {
			lookup.cached.route.rack.PrefetchMembers()
		}
	}
}
