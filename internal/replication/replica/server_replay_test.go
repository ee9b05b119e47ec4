package replica

import (
	"math/rand/v2"
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
)

// orderingSession records how many changes have preceded each other kind of message that must follow the replay.
type orderingSession struct {
	recordingSession
	precedingCounts []int
}

func (session *orderingSession) Send(message wire.Message) {
	switch session.recordingSession.Send(message); message.(type) {
	case *wire.Marker, *wire.Readiness, *wire.Progress:
		session.precedingCounts = append(session.precedingCounts, len(session.changes))
	}
}

func TestLongReplayTakesSeveralStepsAndPrecedesMarkers(t *testing.T) {
	const stepSize, changeCount = 100, 1000
	f := newFanOutFixture(1)
	f.server.config.Parameters.BulkBudget = stepSize
	for index := range changeCount {
		f.addAddress(1, fabric.RackID(1+index))
	}
	p := f.sessions[0].peer
	session := &orderingSession{recordingSession: *f.sessions[0]}
	p.OpenSession(session)
	p.SetImportsAll(true)
	f.deliver(t, &session.recordingSession, &wire.Introduction{Incarnation: 1, Cursor: wire.Cursor{Incarnation: f.server.incarnation, OfferedCount: 1}}, newRepairRequest())
	p.SendMarker(&wire.Marker{ID: 1})
	for previousCount := 0; previousCount < changeCount; f.server.Advance(f.now) {
		if count := len(session.changes) - previousCount; count == 0 || count > stepSize {
			t.Fatalf("one step has sent %d changes, expected from 1 to %d", count, stepSize)
		}
		previousCount = len(session.changes)
		if p.SendChanges(f.now, true, false); previousCount < changeCount && p.CountRequests(f.now) > 0 {
			t.Fatal("a request would be answered during the replay")
		}
	}
	if counts := session.precedingCounts; len(counts) < 2 || slices.Min(counts) != changeCount || !slices.Equal(session.changes, f.records) {
		t.Errorf("the cursor and the marker follow %v changes of %d, expected all", counts, len(session.changes))
	}
}

// BenchmarkReplay replays the changes of a 6 s partition to a switch that imports a table of 5 million addresses.
func BenchmarkReplay(b *testing.B) {
	const addressCount, changeCount = 5_000_000, 30_000
	f := newFanOutFixture(1)
	s, random := f.server, rand.New(rand.NewPCG(1, 2))
	newRecord := func(index int, sequence fabric.Sequence) *fabric.Address {
		return &fabric.Address{Key: fabric.Key{VNI: fabric.VNI(1 + index%100), MAC: fabric.MAC(2<<40 + index)}, Rack: 1, Sequence: sequence}
	}
	for index := range addressCount {
		record := newRecord(index, 1)
		s.getOrCreate(record.VNI).Merge(record)
	}
	for range changeCount {
		s.MergeAddress(f.now, newRecord(random.IntN(addressCount), 2))
	}
	session := f.sessions[0]
	session.peer.OpenSession(session)
	session.peer.SetImportsAll(true)
	stream := &session.peer.stream
	for b.Loop() {
		session.changes, stream.index, stream.eagerIndex, stream.replayEnd, stream.markedFrom = session.changes[:0], 0, 0, s.log.count, s.log.count
		for !stream.sendReplayStep() {
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(session.changes)), "ns/change")
}
