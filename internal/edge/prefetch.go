package edge

import (
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/packet"
	"bilvane.example/evpn/internal/table"
	"bilvane.example/evpn/internal/wire"
)

// prefetchChanges overlaps the cache misses of the batch of records that begins at start, if one does.
// A bulk copy is in hash order, and needs none.
func (t *addressTable) prefetchChanges(message *wire.Addresses, start int) {
	if !message.IsBulk && start%table.PrefetchBatchSize == 0 {
		t.prefetchRecords(message.Records[start:min(len(message.Records), start+table.PrefetchBatchSize)])
	}
}

func (t *addressTable) prefetchRecords(records []fabric.Address) {
	for index := range records {
		t.segments.PrefetchKey(records[index].VNI)
	}
	var prefetcher table.Prefetcher
	for index := range records {
		record := &records[index]
		if t.recent.Contains(record) {
			continue
		}
		if tenant := t.segments.Get(record.VNI); tenant != nil {
			table.Prefetch(tenant)
			prefetcher.Add(&tenant.Segment, record.MAC)
		}
	}
	prefetcher.Flush()
}

// frameLookup is the progress of one frame through PrefetchDatagrams.
type frameLookup struct {
	tenant      *segment
	destination fabric.MAC
	rack        *ethernetSegment
}

// PrefetchDatagrams implements node.DatagramPrefetcher, for the addresses, the destination's rack and
// its switches. It covers the first table.PrefetchBatchSize frames.
func (s *Switch) PrefetchDatagrams(payloads [][]byte) {
	var sources, destinations table.Prefetcher
	lookups := make([]frameLookup, 0, table.PrefetchBatchSize)
	for _, payload := range payloads[:min(len(payloads), cap(lookups))] {
		vni, frame := packet.PeekFrame(payload)
		if tenant := s.addresses.segments.Get(vni); tenant != nil && frame != nil {
			lookups = append(lookups, frameLookup{tenant: tenant, destination: packet.GetDestination(frame)})
			sources.Add(&tenant.Segment, packet.GetSource(frame))
			destinations.Add(&tenant.Segment, packet.GetDestination(frame))
		}
	}
	destinations.Flush()
	sources.Flush()
	for index := range lookups {
		lookup := &lookups[index]
		record, _ := lookup.tenant.Get(lookup.destination)
		if lookup.rack = s.topology.racks.Get(record.Rack); lookup.rack != nil {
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
