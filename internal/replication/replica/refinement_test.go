package replica

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/tuning"
	"bilvane.example/evpn/internal/replication/recovery"
	"bilvane.example/evpn/internal/replication/table"
)

// meshFixture is a mesh of Servers without switches. Its sessions encode their messages.
type meshFixture struct {
	testing.TB
	now      fabric.Instant
	servers  []*Server
	sessions []*meshSession
	// firstTime is the time that the first server has spent on input and in Advance, and longestCall that of its longest call.
	firstTime, longestCall time.Duration
}

// meshSession is one direction of a session. It counts what it sends.
type meshSession struct {
	fakeSession
	reverse                *meshSession
	output                 []byte
	recordCount, byteCount int
	// isHeld stops the answers to requests.
	isHeld bool
}

func (session *meshSession) Send(message wire.Message) {
	length := len(session.output)
	session.output = wire.NewEncoder(1, 1).Append(session.output, message)
	session.byteCount += len(session.output) - length
	if addresses, isAddresses := message.(*wire.Addresses); isAddresses {
		session.recordCount += len(addresses.Records)
	}
}

// addServer restores tables, so that the log has none of their records.
func (f *meshFixture) addServer(parameters *tuning.Parameters, tables ...table.Segment) *Server {
	id := fabric.RouterID(len(f.servers) + 1)
	s := NewServer(f.now, ServerConfig{RouterID: id, TombstoneRetention: time.Hour, Seed: uint64(id), Parameters: parameters}, &serverFixture{})
	s.BeginRestore(node.StoreMetadata{})
	for _, loaded := range tables {
		s.RestoreTable(loaded)
	}
	s.FinishRestore(f.now, true)
	f.servers = append(f.servers, s)
	return s
}

// connect returns the direction from left to right.
func (f *meshFixture) connect(left, right *Server) *meshSession {
	forward, backward := &meshSession{}, &meshSession{}
	forward.peer, forward.reverse = left.AddPeer(f.now, right.config.RouterID, true), backward
	backward.peer, backward.reverse = right.AddPeer(f.now, left.config.RouterID, true), forward
	f.sessions = append(f.sessions, forward, backward)
	forward.open()
	return forward
}

func (session *meshSession) open() {
	session.output, session.reverse.output = nil, nil
	session.peer.OpenSession(session)
	session.reverse.peer.OpenSession(session.reverse)
}

// runStep is half of a round trip, in which each session sends at most chunkCount chunks. It reports whether any work remains.
func (f *meshFixture) runStep(chunkCount int) (hasOutput bool) {
	f.now = f.now.Add(time.Millisecond)
	var decoder wire.Decoder
	outputs := make([][]byte, len(f.sessions))
	for index, session := range f.sessions {
		outputs[index], session.output = session.output, nil
	}
	for index, session := range f.sessions {
		for output := outputs[index]; len(output) > 0; hasOutput = true {
			length := int(output[bgp.HeaderLength-3])<<8 | int(output[bgp.HeaderLength-2])
			startedAt := time.Now()
			message, err := decoder.Decode(bgp.MessageType(output[bgp.HeaderLength-1]), output[bgp.HeaderLength:length])
			if err == nil {
				_, err = session.reverse.peer.HandleMessage(f.now, message)
			}
			f.recordCall(session.reverse.peer.server, startedAt)
			if output = output[length:]; err != nil {
				f.Fatal(err)
			}
		}
	}
	for _, s := range f.servers {
		startedAt := time.Now()
		hasOutput = s.Advance(f.now) || hasOutput
		f.recordCall(s, startedAt)
	}
	for _, session := range f.sessions {
		for count := 0; count < chunkCount && !session.isHeld && session.peer.HasRequests(); count++ {
			session.peer.SendAnswers()
			hasOutput = true
		}
	}
	return hasOutput
}

func (f *meshFixture) recordCall(s *Server, startedAt time.Time) {
	if elapsed := time.Since(startedAt); s == f.servers[0] {
		f.firstTime, f.longestCall = f.firstTime+elapsed, max(f.longestCall, elapsed)
	}
}

func (f *meshFixture) runUntilIdle() {
	for f.runStep(16) {
	}
}

func (f *meshFixture) requireEqualTables(expected ...table.Segment) {
	f.Helper()
	for index, s := range f.servers {
		for _, segment := range expected {
			if actual := s.GetTable(segment.VNI()); actual == nil || actual.GetRootDigest() != segment.GetRootDigest() {
				f.Fatalf("reflector %d has another digest of VNI %d than %#x", index, segment.VNI(), segment.GetRootDigest())
			}
		}
	}
	for _, session := range f.sessions {
		if !session.peer.IsReconciled() {
			f.Fatalf("%d pulls from reflector %v remain, expected none", len(session.peer.pulls), session.peer.id)
		}
	}
}

// makeTables returns segmentCount tables of recordCount random MACs. A record has the sequence getSequence(index), or is absent if that is zero.
func makeTables(segmentCount, recordCount int, getSequence func(index int) fabric.Sequence) (tables []table.Segment) {
	random := rand.New(rand.NewPCG(1, 2))
	for index := range segmentCount * recordCount {
		vni := fabric.VNI(1 + index/recordCount)
		if index%recordCount == 0 {
			tables = append(tables, table.NewSegment(vni))
		}
		record := fabric.Address{Key: fabric.Key{VNI: vni, MAC: fabric.MAC(2<<40 | random.Uint64N(1<<40))}, Rack: 1, Sequence: getSequence(index)}
		if record.Sequence != 0 {
			tables[vni-1].Merge(&record)
		}
	}
	return tables
}

func makeUnchangedTables(segmentCount, recordCount int) []table.Segment {
	return makeTables(segmentCount, recordCount, func(int) fabric.Sequence { return 1 })
}

func TestComparisonCostsAboutTheDifferingRecords(t *testing.T) {
	const totalCount, changeInterval = 200_000, 400
	for _, segmentCount := range []int{1, 100, 4000} {
		t.Run(fmt.Sprint("segmentCount=", segmentCount), func(t *testing.T) {
			// Each end has one moved and one new address per changeInterval that the other lacks.
			makeSide := func(offsets ...int) []table.Segment {
				return makeTables(segmentCount, totalCount/segmentCount, func(index int) (sequence fabric.Sequence) {
					if index%changeInterval >= 2 || len(offsets) == 2 || index%changeInterval == offsets[0] {
						sequence++
					}
					for _, offset := range offsets {
						if index%changeInterval == 100*(offset+1) {
							sequence++
						}
					}
					return sequence
				})
			}
			f := &meshFixture{TB: t, now: testStart}
			session := f.connect(f.addServer(tuning.GetDefaults(), makeSide(0)...), f.addServer(tuning.GetDefaults(), makeSide(1)...))
			f.runUntilIdle()
			f.requireEqualTables(makeSide(0, 1)...)
			const differingCount = 4 * totalCount / changeInterval
			if count := max(session.recordCount, session.reverse.recordCount); count > 3*differingCount {
				t.Errorf("one end sent %d records, expected at most 3 for each of %d differing keys", count, differingCount)
			}
		})
	}
}

func TestRefinedComparisonMergesRandomTables(t *testing.T) {
	parameters := tuning.GetDefaults()
	parameters.RefinementThreshold = 0
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		segmentCount, recordCount, differingShare := 1+random.IntN(4), 1+random.IntN(1<<random.IntN(13)), random.Float64()*random.Float64()
		sequences := make([][2]fabric.Sequence, segmentCount*recordCount)
		for index := range sequences {
			if sequences[index] = [2]fabric.Sequence{1, 1}; random.Float64() < differingShare {
				sequences[index] = [2]fabric.Sequence{fabric.Sequence(random.IntN(3)), fabric.Sequence(1 + random.IntN(2))}
			}
		}
		f := &meshFixture{TB: t, now: testStart}
		for side := range 2 {
			f.addServer(parameters, makeTables(segmentCount, recordCount, func(index int) fabric.Sequence { return sequences[index][side] })...)
		}
		f.connect(f.servers[0], f.servers[1])
		for f.runStep(1) {
		}
		f.requireEqualTables(makeTables(segmentCount, recordCount, func(index int) fabric.Sequence { return max(sequences[index][0], sequences[index][1]) })...)
	}
}

func TestInterruptedLoadIsNotRepeated(t *testing.T) {
	const recordCount = 100_000
	for name, interrupt := range map[string]func(f *meshFixture, source *meshSession){
		"suspended": func(f *meshFixture, source *meshSession) {
			source.reverse.peer.SetSuspended(f.now, true)
			f.runStep(1)
			source.reverse.peer.SetSuspended(f.now, false)
		},
		"silent": func(f *meshFixture, source *meshSession) {
			source.isHeld = true
			source.reverse.peer.SetSuspended(f.now, true)
			source.reverse.peer.SetAbsence(f.now, recovery.Absence{IsSilent: true, Wait: time.Second})
			f.runUntilIdle()
			if count := f.servers[0].GetTable(1).CountRecords(); count != recordCount {
				f.Errorf("the table has %d records while its first source is silent, expected %d", count, recordCount)
			}
			source.peer.CloseSession(f.now)
			source.reverse.peer.CloseSession(f.now)
			source.isHeld = false
			source.open()
		},
		"closed": func(f *meshFixture, source *meshSession) {
			source.peer.CloseSession(f.now)
			source.reverse.peer.CloseSession(f.now)
			source.open()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := &meshFixture{TB: t, now: testStart}
			empty := f.addServer(tuning.GetDefaults())
			first := f.connect(f.addServer(tuning.GetDefaults(), makeUnchangedTables(1, recordCount)...), empty)
			second := f.connect(f.addServer(tuning.GetDefaults(), makeUnchangedTables(1, recordCount)...), empty)
			for first.recordCount < recordCount/2 {
				f.runStep(1)
			}
			interrupt(f, first)
			f.runUntilIdle()
			f.requireEqualTables(makeUnchangedTables(1, recordCount)...)
			if count := first.recordCount + second.recordCount; count > recordCount*11/10 {
				t.Errorf("the empty reflector was sent %d records, expected about %d", count, recordCount)
			}
			if count := first.reverse.recordCount + second.reverse.recordCount; count > recordCount/100 {
				t.Errorf("the empty reflector sent %d records, expected almost none", count)
			}
		})
	}
}

// BenchmarkComparison reconciles the largest tenant segment of the target, of which one end lacks the latest changes. No log has them.
func BenchmarkComparison(b *testing.B) {
	const recordCount = 1_500_000
	for _, changeCount := range []int{100, 750, 3750, 100_000} {
		for _, threshold := range []int{1 << 62, 0} {
			b.Run(fmt.Sprintf("changes=%d/refined=%t", changeCount, threshold == 0), func(b *testing.B) {
				parameters := tuning.GetDefaults()
				parameters.RefinementThreshold = threshold
				var session *meshSession
				for range b.N {
					b.StopTimer()
					f := &meshFixture{TB: b, now: testStart}
					ahead := makeTables(1, recordCount, func(index int) fabric.Sequence { return fabric.Sequence(1 + min(1, max(0, changeCount-index))) })
					session = f.connect(f.addServer(parameters, makeUnchangedTables(1, recordCount)...), f.addServer(parameters, ahead...))
					b.StartTimer()
					f.runUntilIdle()
				}
				b.ReportMetric(float64(session.recordCount), "stale-records")
				b.ReportMetric(float64(session.reverse.recordCount), "current-records")
				b.ReportMetric(float64(session.byteCount+session.reverse.byteCount)/1e3, "kB")
			})
		}
	}
}

func TestRecoveringReflectorRequestsEachOfManyTenantSegmentsOnce(t *testing.T) {
	const segmentCount, recordCount, peerCount = 3000, 10, 4
	parameters := tuning.GetDefaults()
	parameters.PullWindow = 4000
	f := &meshFixture{TB: t, now: testStart}
	empty := f.addServer(parameters)
	// Only the last peer has the later version of every hundredth record.
	makeLatestTables := func() []table.Segment {
		return makeTables(segmentCount, recordCount, func(index int) fabric.Sequence { return fabric.Sequence(2 - min(1, index%100)) })
	}
	var sources []*meshSession
	for range peerCount - 1 {
		sources = append(sources, f.connect(f.addServer(parameters, makeUnchangedTables(segmentCount, recordCount)...), empty))
	}
	sources = append(sources, f.connect(f.addServer(parameters, makeLatestTables()...), empty))
	maxPullCount := 0
	for !empty.Tracker.HasRecovered() {
		f.runStep(1)
		maxPullCount = max(maxPullCount, len(sources[0].reverse.peer.pulls))
	}
	for _, expected := range makeLatestTables() {
		if actual := empty.GetTable(expected.VNI()); actual == nil || actual.GetRootDigest() != expected.GetRootDigest() {
			t.Fatalf("the reflector has recovered with another digest of VNI %d than %#x", expected.VNI(), expected.GetRootDigest())
		}
	}
	if count := empty.Counters.BulkRecordsReceived; count > segmentCount*recordCount*12/10 || maxPullCount > segmentCount/4 {
		t.Errorf("the reflector received %d records and had up to %d pulls from one peer, expected about %d and at most %d", count, maxPullCount, segmentCount*recordCount, segmentCount/4)
	}
}

func TestRecoveryAwaitsTheRefinedRanges(t *testing.T) {
	const recordCount = 10_000
	latest := makeTables(1, recordCount, func(index int) fabric.Sequence { return fabric.Sequence(2 - min(1, index%1000)) })
	f := &meshFixture{TB: t, now: testStart}
	outdated := f.addServer(tuning.GetDefaults(), makeUnchangedTables(1, recordCount)...)
	session := f.connect(outdated, f.addServer(tuning.GetDefaults(), latest...))
	for !session.peer.HasBeenFlushed() {
		f.runStep(1)
	}
	if outdated.GetTable(1).GetRootDigest() != latest[0].GetRootDigest() || outdated.Counters.BulkRecordsReceived > 100 {
		t.Errorf("the peer is flushed after %d records, and the digests differ: %t", outdated.Counters.BulkRecordsReceived, outdated.GetTable(1).GetRootDigest() != latest[0].GetRootDigest())
	}
}

func TestFlushAwaitsTheBacklogOfOffers(t *testing.T) {
	// The differing tenant segment is late, but not in the last message, which is short.
	const segmentCount, differingIndex = 5 * backlogBudget, 4 * backlogBudget
	latest := makeTables(segmentCount, 1, func(index int) fabric.Sequence {
		if index == differingIndex {
			return 2
		}
		return 1
	})
	f := &meshFixture{TB: t, now: testStart}
	outdated := f.addServer(tuning.GetDefaults(), makeUnchangedTables(segmentCount, 1)...)
	session := f.connect(outdated, f.addServer(tuning.GetDefaults(), latest...))
	for !session.peer.HasBeenFlushed() {
		f.runStep(1)
	}
	if differing := &latest[differingIndex]; outdated.GetTable(differing.VNI()).GetRootDigest() != differing.GetRootDigest() {
		t.Errorf("the peer is flushed before its offer of VNI %d is merged", differing.VNI())
	}
}
