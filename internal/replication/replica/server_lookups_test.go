package replica

import (
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/replication/table"
)

// partialAnswerFixture has one switch that imports on demand, and whose partial answer takes many steps.
type partialAnswerFixture struct {
	*fanOutFixture
	recordingSession
	// received holds the answer, and the later changes.
	received     table.Segment
	isPartial    bool
	answerDigest uint64
	vacatedRacks []fabric.RackID
}

const partialRackCount = 8

func newPartialAnswerFixture(t *testing.T) *partialAnswerFixture {
	f := &partialAnswerFixture{fanOutFixture: newFanOutFixture(1), received: table.NewSegment(filteredVNI)}
	f.server.config.Parameters.BulkBudget, f.peer = 64, f.sessions[0].peer
	for index := range 3000 {
		f.addAddress(filteredVNI, fabric.RackID(1+index%partialRackCount))
	}
	f.server.GetTable(filteredVNI).ListHostingRacks()
	f.peer.OpenSession(f)
	f.deliver(t, &f.recordingSession, &wire.LookupPolicy{Threshold: 100, IsOnDemand: true}, &wire.Introduction{Incarnation: 1})
	f.peer.SetRacks(1)
	return f
}

// Send ignores the changes that precede the answer, as a switch does for an unresolved key.
func (f *partialAnswerFixture) Send(message wire.Message) {
	switch message := message.(type) {
	case *wire.HostingRacks:
		if f.isPartial = true; message.IsVacated {
			f.vacatedRacks = append(f.vacatedRacks, message.Racks...)
		}
	case *wire.Addresses:
		for index := 0; (message.IsBulk || f.answerDigest != 0) && index < len(message.Records); index++ {
			f.received.Merge(&message.Records[index])
		}
	case *wire.SegmentsComplete:
		f.answerDigest = message.Segments[0].Digest
	}
}

func TestPartialAnswerHasTheChangesBetweenItsSteps(t *testing.T) {
	for _, finalRack := range []fabric.RackID{1, 2} {
		f := newPartialAnswerFixture(t)
		selection := &wire.Selection{Keys: wire.Keys{VNI: filteredVNI}}
		for _, record := range f.records[:200] {
			selection.MACs = append(selection.MACs, record.MAC)
		}
		f.deliver(t, &f.recordingSession, selection, newRepairRequest())
		stepCount := 0
		for ; f.peer.HasRequests(); stepCount++ {
			if f.moveAddress(partialRackCount); stepCount == 10 {
				f.peer.SetRacks(finalRack)
			}
			f.peer.SendChanges(f.now, false, false)
			f.peer.SendAnswers()
		}
		expected := slices.DeleteFunc(listAddresses(f.server.GetTable(filteredVNI), func(*fabric.Address) bool { return true }), func(record fabric.Address) bool {
			return record.Rack != finalRack && !slices.Contains(selection.MACs, record.MAC)
		})
		if actual := listAddresses(&f.received, func(*fabric.Address) bool { return true }); stepCount <= 10 || !slices.Equal(actual, expected) || f.answerDigest != f.received.GetRootDigest() {
			t.Fatalf("the answer for rack %d has %d records after %d steps, expected %d and their digest after more than 10", finalRack, len(actual), stepCount, len(expected))
		}
		// The filter has every key of the answer.
		for _, record := range expected {
			record.Rack, record.Sequence = partialRackCount, record.Sequence+1
			f.server.MergeAddress(f.now, &record)
			if f.peer.SendChanges(f.now, false, false); !f.received.ContainsFunc(func(actual *fabric.Address) bool { return *actual == record }) {
				t.Fatalf("the switch was not sent %v", record)
			}
		}
	}
}

// A whole answer would leave the switch with a filter that it does not know of.
func TestAnswerStaysPartialIfTheTableShrinksBetweenItsSteps(t *testing.T) {
	f := newPartialAnswerFixture(t)
	f.deliver(t, &f.recordingSession, newRepairRequest())
	if f.peer.SendAnswers(); !f.peer.HasRequests() {
		t.Fatal("the answer took one step, expected more")
	}
	f.server.GetTable(filteredVNI).DeleteFunc(func(record *fabric.Address, _ bool) bool { return record.MAC >= f.records[2*partialRackCount].MAC })
	for f.peer.HasRequests() {
		f.peer.SendAnswers()
	}
	if !f.isPartial || f.received.CountRecords() != 2 {
		t.Errorf("the answer has %d records with isPartial %t, expected the 2 of rack 1", f.received.CountRecords(), f.isPartial)
	}
}

func TestSuspendedSwitchGetsTheRacksThatAreStillVacated(t *testing.T) {
	f := newPartialAnswerFixture(t)
	for f.deliver(t, &f.recordingSession, newRepairRequest()); f.peer.HasRequests(); {
		f.peer.SendAnswers()
	}
	sendVacatedRacks := func() {
		f.now = f.now.Add(vacancyInterval)
		f.server.sendVacatedRacks(f.now)
	}
	f.peer.SetSuspended(f.now, true)
	for _, record := range f.records {
		if record.Rack == 2 || record.Rack == 3 {
			record.Withdraw(1, false)
			f.server.MergeAddress(f.now, &record)
		}
	}
	sendVacatedRacks()
	f.addAddress(filteredVNI, 3)
	f.peer.SetSuspended(f.now, false)
	sendVacatedRacks()
	if sendVacatedRacks(); !slices.Equal(f.vacatedRacks, []fabric.RackID{2}) {
		t.Errorf("the switch got the vacated racks %v, expected only rack 2, once", f.vacatedRacks)
	}
}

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
