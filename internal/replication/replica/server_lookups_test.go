package replica

import (
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/replication/table"
)

// BenchmarkPartialAnswer compares the partial tables of 48 switches with the largest tenant segment of the target, each in turn. A switch has the
// addresses of 6 of 288 racks, of which a few have moved away.
func BenchmarkPartialAnswer(b *testing.B) {
	const switchCount, racksPerSwitch, addressCount = 48, 6, 1_500_000
	f := newFanOutFixture(switchCount)
	tables := make([]table.Segment, switchCount)
	for index := range tables {
		tables[index] = table.NewSegment(1)
	}
	for index := range addressCount {
		rack := f.random.IntN(switchCount * racksPerSwitch)
		f.records = append(f.records, fabric.Address{Key: fabric.Key{VNI: 1, MAC: fabric.MAC(2 + index)}, IP: fabric.IPv4(1 + index), Rack: fabric.RackID(1 + rack), Sequence: 1})
		f.server.MergeAddress(f.now, &f.records[index])
		tables[rack/racksPerSwitch].Merge(&f.records[index])
	}
	requests := make([][]wire.Message, switchCount)
	for index, session := range f.sessions {
		f.openSession(b, session, 4096)
		var racks []fabric.RackID
		for position := range racksPerSwitch {
			racks = append(racks, fabric.RackID(1+index*racksPerSwitch+position))
		}
		session.peer.SetRacks(racks...)
		for records := range slices.Chunk(listAddresses(&tables[index], func(*fabric.Address) bool { return true }), 2048) {
			selection := &wire.Selection{Keys: wire.Keys{VNI: 1}}
			for _, record := range records {
				selection.MACs = append(selection.MACs, record.MAC)
			}
			requests[index] = append(requests[index], selection)
		}
		requests[index] = append(requests[index], &wire.Subscribe{Subscriptions: []wire.Subscription{{VNI: 1, Digests: tables[index].AppendDigests(nil, wire.MaxDigestCount)}}})
	}
	f.server.GetTable(1).ListHostingRacks()
	for index := 0; b.Loop(); index++ {
		for range 20 {
			f.moveAddress(switchCount * racksPerSwitch)
		}
		session := f.sessions[index%switchCount]
		for f.deliver(b, session, requests[index%switchCount]...); session.peer.HasRequests(); {
			session.peer.SendAnswers()
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/(addressCount/switchCount), "ns/key")
}
