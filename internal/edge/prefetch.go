package edge

import (
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/packet"
	"bilvane.example/evpn/internal/table"
)

// frameLookup is the progress of one frame through PrefetchDatagrams.
type frameLookup struct {
	macs   *macPair
	cached *flow
	tenant *segment
	rack   *ethernetSegment
	vni    fabric.VNI
	rackID fabric.RackID
}

// PrefetchDatagrams implements node.DatagramPrefetcher. It covers the first table.PrefetchBatchSize frames.
func (s *Switch) PrefetchDatagrams(payloads [][]byte) {
	lookups := make([]frameLookup, 0, table.PrefetchBatchSize)
	for _, payload := range payloads[:min(len(payloads), cap(lookups))] {
		if vni, frame := packet.PeekFrame(payload); frame != nil {
			lookups = append(lookups, frameLookup{macs: (*macPair)(frame), cached: s.flows.getSlot(frame), vni: vni})
			table.Prefetch(lookups[len(lookups)-1].cached)
		}
	}
	uncached := lookups[:0]
	for _, lookup := range lookups {
		if cached := lookup.cached; cached.macs == *lookup.macs {
			table.Prefetch(cached.tenant)
			table.Prefetch(cached.route.rack)
			table.Prefetch(cached.route.nextHop)
		} else {
			s.addresses.segments.PrefetchKey(lookup.vni)
			uncached = append(uncached, lookup)
		}
	}
	s.prefetchRacks(s.prefetchAddresses(uncached))
}

// prefetchAddresses returns the lookups whose tenant segment is imported.
func (s *Switch) prefetchAddresses(lookups []frameLookup) []frameLookup {
	var sources, destinations table.Prefetcher
	imported := lookups[:0]
	for _, lookup := range lookups {
		if lookup.tenant = s.addresses.segments.Get(lookup.vni); lookup.tenant != nil {
			table.Prefetch(lookup.tenant)
			sources.Add(&lookup.tenant.Segment, packet.GetSource(lookup.macs[:]))
			destinations.Add(&lookup.tenant.Segment, packet.GetDestination(lookup.macs[:]))
			imported = append(imported, lookup)
		}
	}
	destinations.Flush()
	sources.Flush()
	return imported
}

// prefetchRacks covers the destinations' racks and their switches.
func (s *Switch) prefetchRacks(lookups []frameLookup) {
	for index := range lookups {
		lookup := &lookups[index]
		record, _ := lookup.tenant.Get(packet.GetDestination(lookup.macs[:]))
		lookup.rackID = record.Rack
		s.topology.racks.PrefetchKey(lookup.rackID)
	}
	for index := range lookups {
		lookup := &lookups[index]
		if lookup.rack = s.topology.racks.Get(lookup.rackID); lookup.rack != nil {
			table.Prefetch(lookup.rack)
		}
	}
	for _, lookup := range lookups {
		if lookup.rack != nil {
			for index := range lookup.rack.members {
				table.Prefetch(lookup.rack.members[index].remote)
			}
		}
	}
}
