package archive

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/plan"
	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/topology"
)

const loadStart = fabric.Instant(time.Hour)

func newTestCodec() *Codec {
	return NewCodec(plan.Build(topology.Build(scenario.NewBuiltIn(), topology.DefaultBasePort)))
}

func listRecords(log history.Log) (records []history.Record, err error) {
	err = log.Visit(func(record *history.Record) { records = append(records, *record) })
	return records, err
}

// restoreLog returns the records of log after encoding and decoding, and the encoded size.
func restoreLog(t rapid.TB, codec *Codec, log history.Log) ([]history.Record, int) {
	data, err := codec.Encode(&log, loadStart)
	if err != nil {
		t.Fatal(err)
	}
	restored, err := codec.Decode("log", data, loadStart.Add)
	if err != nil || restored.Header != log.Header {
		t.Fatalf("error %v, header %+v, expected %+v", err, restored.Header, log.Header)
	}
	records, err := listRecords(restored)
	if err != nil {
		t.Fatal(err)
	}
	return records, len(data)
}

// drawRecord mixes what the plan predicts with arbitrary values.
func drawRecord(t *rapid.T, codec *Codec, now fabric.Instant) history.Record {
	due := max(1, slices.IndexFunc(codec.plan.Events, func(event plan.Event) bool { return loadStart.Add(event.At) > now }))
	event := rapid.SampledFrom(codec.plan.Events[max(0, due-4):due]).Draw(t, "event")
	key, layout := codec.plan.GetKey(event.VM), codec.plan.Topology
	drawValue := func(likely uint64, limit uint64) uint64 {
		return rapid.OneOf(rapid.Just(likely), rapid.Just(likely), rapid.Uint64Max(limit)).Draw(t, "value")
	}
	kind := history.Kind(drawValue(0, uint64(history.KindReceived-history.KindAddress))) + history.KindAddress
	record := history.Record{
		Time: now, Kind: kind, Flag: uint8(drawValue(1, 255)), Rack: fabric.RackID(drawValue(uint64(event.To), 1<<32-1)),
		Key:        fabric.Key{VNI: fabric.VNI(drawValue(uint64(key.VNI), 1<<32-1)), MAC: fabric.MAC(drawValue(uint64(key.MAC), 1<<48-1))},
		SourceRack: fabric.RackID(drawValue(1, 1<<32-1)), Node: fabric.RouterID(drawValue(uint64(layout.Switches[0].RouterID), 1<<32-1)),
		Packet: history.PacketID{Flow: uint32(drawValue(0, 1<<32-1)), Index: uint32(drawValue(7, 1<<32-1))},
		Digest: history.Digest{Count: codec.digests[key.VNI][1].Count, Checksum: drawValue(codec.digests[key.VNI][1].Checksum, 1<<64-1)},
	}
	// Clear the fields that the kind does not have.
	if kind != history.KindSegmentDigest && kind != history.KindCheckpoint {
		record.Digest = history.Digest{}
	}
	if kind < history.KindUnicast {
		record.Packet, record.SourceRack = history.PacketID{}, 0
	}
	switch {
	case kind == history.KindNextHop || kind == history.KindDetection:
		record.Key = fabric.Key{}
	case kind == history.KindAdvertisement || kind == history.KindAcceptance:
		record.RouteID = history.RouteID(drawValue(7, 1<<32-1))
	case kind < history.KindUnicast:
		record.Node = 0
	}
	switch kind {
	case history.KindAddress:
		record.Flag = 0
	case history.KindSegment, history.KindSegmentDigest:
		record.Key.MAC, record.Rack = 0, 0
	case history.KindServing, history.KindCheckpoint:
		record.Key, record.Rack = fabric.Key{}, 0
	case history.KindNextHop:
		record.Flag = 0
	}
	return record
}

func TestEveryRecordIsRestored(t *testing.T) {
	codec := newTestCodec()
	rapid.Check(t, func(t *rapid.T) {
		role := rapid.SampledFrom([]history.Role{history.RoleSwitch, history.RoleReflector}).Draw(t, "role")
		recorder, now := history.NewMemoryRecorder(history.Header{Role: role, Node: 7, Incarnation: 1, StartedAt: loadStart.Add(-time.Second)}), loadStart
		for range rapid.IntRange(0, 200).Draw(t, "count") {
			now = now.Add(rapid.SampledFrom([]time.Duration{0, 0, Resolution, 100 * time.Millisecond}).Draw(t, "step"))
			recorder.Append(new(drawRecord(t, codec, now)))
		}
		expected, _ := listRecords(recorder.GetLog())
		actual, _ := restoreLog(t, codec, recorder.GetLog())
		// Only simultaneous records of different keys may change their order.
		for _, records := range [][]history.Record{expected, actual} {
			slices.SortStableFunc(records, func(a, b history.Record) int { return cmp.Or(cmp.Compare(a.Time, b.Time), a.Key.Compare(b.Key)) })
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("restored %+v, expected %+v", actual, expected)
		}
	})
}

func TestOnlyPacketsToUsedNextHopsAreOmitted(t *testing.T) {
	recorder := history.NewMemoryRecorder(history.Header{Role: history.RoleSwitch, StartedAt: loadStart})
	for index, record := range []history.Record{
		{Kind: history.KindUnicast}, {Kind: history.KindNextHop}, {Kind: history.KindUnicast}, {Kind: history.KindNextHop, Flag: 1}, {Kind: history.KindUnicast},
	} {
		record.Time, record.Rack, record.Node = loadStart.Add(time.Duration(index)*Resolution+1), 1, 2
		recorder.Append(&record)
	}
	records, _ := restoreLog(t, newTestCodec(), recorder.GetLog())
	if len(records) != 3 || records[1].Kind != history.KindUnicast || records[1].Time != loadStart.Add(3*Resolution) {
		t.Errorf("restored %+v, expected only the second packet, with its time rounded up", records)
	}
}

func TestPlannedMoveCostsLessThanOneByte(t *testing.T) {
	source := scenario.NewBuiltIn()
	source.Load.MovesPerSecond = 400
	codec := NewCodec(plan.Build(topology.Build(source, topology.DefaultBasePort)))
	recorder := history.NewMemoryRecorder(history.Header{Role: history.RoleReflector, StartedAt: loadStart})
	for _, event := range codec.plan.Events {
		at := loadStart.Add((event.At + 60*time.Millisecond).Truncate(50 * time.Millisecond))
		recorder.Append(&history.Record{Time: at, Kind: history.KindAddress, Key: codec.plan.GetKey(event.VM), Rack: event.To})
	}
	if records, size := restoreLog(t, codec, recorder.GetLog()); size >= len(records) {
		t.Errorf("%d records take %d bytes", len(records), size)
	}
}

func FuzzDecode(f *testing.F) {
	codec := newTestCodec()
	recorder := history.NewMemoryRecorder(history.Header{Role: history.RoleSwitch})
	recorder.Append(&history.Record{Kind: history.KindAddress, Key: codec.plan.GetKey(0), Rack: 1})
	data, err := codec.Encode(new(recorder.GetLog()), 0)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := codec.Decode("log", data, loadStart.Add); err == nil {
			if _, err := codec.Decode("log", data[:len(data)-1], loadStart.Add); err == nil {
				t.Error("a truncated log was accepted")
			}
		}
	})
}
