package history

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
)

var (
	testKey    = fabric.Key{VNI: fabric.MaxVNI, MAC: 0xfe_dc_ba_98_76_54}
	testPacket = Packet{ID: PacketID{1 << 31, 9}, IsProbe: true, SourceRack: 4, VNI: testKey.VNI, Destination: testKey.MAC}
)

// fakeTable has one tenant segment of size addresses, and one next hop.
type fakeTable struct{ size int }

func (fakeTable) VisitSegments(visit func(fabric.VNI, node.SegmentState)) {
	visit(5, node.SegmentComplete)
}
func (fakeTable) VisitNextHops(visit func(fabric.RackID, fabric.RouterID)) { visit(2, 3) }
func (table fakeTable) VisitAddresses(_ fabric.VNI, visit func(fabric.MAC, fabric.RackID)) {
	for index := range table.size {
		visit(fabric.MAC(index), 1)
	}
}

func (table fakeTable) VisitLive(visit func(fabric.MAC, fabric.RackID)) {
	table.VisitAddresses(0, visit)
}

// writeEveryKind returns the records that it expects the log to have gained.
func writeEveryKind(r *Recorder, now fabric.Instant) []Record {
	var addresses, nextHops Digest
	addresses.Add(0, 1)
	nextHops.Add(3, 2)
	frame := testPacket.AppendPayload([]byte("header"))
	r.Checkpoint(now, fakeTable{1})
	r.ObserveAddress(now, testKey, 2)
	r.ObserveSegment(now, 6, node.SegmentJoining)
	r.ObserveConfirmation(now, testKey, 2)
	location, withdrawal := &fabric.Address{Key: testKey, Rack: 2, Sequence: 1}, &fabric.Address{Key: testKey, Rack: 2, Sequence: 2, WithdrawnAt: 1}
	r.ObserveAdvertisement(now, withdrawal)
	r.ObserveAcceptance(now, location, 3, node.SourceRoute)
	r.ObserveAcceptance(now, location, 3, node.SourceSwitchCopy)
	r.ObserveAcceptance(now, location, 4, node.SourceMesh)
	r.ObserveAcceptance(now, withdrawal, 4, node.SourceMesh)
	r.ObserveLoad(now, 5, fakeTable{1})
	r.ObserveAcknowledgement(now, testKey, 2)
	r.ObserveServing(now, true)
	r.ObserveNextHop(now, 2, 3, true)
	r.ObserveDetection(now, node.Detection{Kind: node.LinkFailure, Peer: 3, Rack: 2})
	r.ObserveUnicast(now, frame, 2, 3)
	r.ObserveDrop(now, frame, node.DropNoNextHop)
	r.ObserveFrame(now, frame)
	r.ObserveFrame(now, frame)
	r.ObserveSent(now, frame, 3)
	r.ObserveReceived(now, frame, 2, 3, 6, true)
	expected := []Record{
		{Kind: KindSegmentDigest, Key: fabric.Key{VNI: 5}, Flag: uint8(node.SegmentComplete), Digest: addresses},
		{Kind: KindCheckpoint, Digest: nextHops},
		{Kind: KindAddress, Key: testKey, Rack: 2},
		{Kind: KindSegment, Key: fabric.Key{VNI: 6}, Flag: uint8(node.SegmentJoining)},
		{Kind: KindConfirmation, Key: testKey, Rack: 2},
		{Kind: KindAdvertisement, Key: testKey, Rack: 2, Flag: FlagWithdrawal, RouteID: hashVersion(withdrawal)},
		{Kind: KindAcceptance, Key: testKey, Rack: 2, Node: 3, Flag: FlagRoute, RouteID: hashVersion(location)},
		{Kind: KindAcceptance, Key: testKey, Rack: 2, Node: 3, RouteID: hashVersion(location)},
		{Kind: KindAcceptance, Key: testKey, Rack: 2, Node: 4, Flag: FlagWithdrawal, RouteID: hashVersion(withdrawal)},
		{Kind: KindLoad, Key: fabric.Key{VNI: 5}, Rack: 1},
		{Kind: KindAcknowledgement, Key: testKey, Rack: 2},
		{Kind: KindServing, Flag: 1},
		{Kind: KindNextHop, Rack: 2, Node: 3, Flag: 1},
		{Kind: KindDetection, Rack: 2, Node: 3, Flag: uint8(node.LinkFailure)},
		{Kind: KindUnicast, Key: testKey, Rack: 2, Node: 3, Flag: FlagProbe},
		{Kind: KindDrop, Key: testKey, Flag: uint8(node.DropNoNextHop)},
		{Kind: KindLoop, Key: testKey, Flag: FlagProbe},
		{Kind: KindSent, Key: testKey, Rack: 4, Node: 3, Flag: FlagProbe},
		{Kind: KindReceived, Key: fabric.Key{VNI: 6, MAC: testKey.MAC}, Rack: 2, Node: 3, Flag: FlagProbe | FlagDelivered},
	}
	for index := range expected {
		if expected[index].Time = now; expected[index].Kind >= KindUnicast {
			expected[index].Packet, expected[index].SourceRack = testPacket.ID, testPacket.SourceRack
		}
	}
	return expected
}

func readRecords(log Log) (records []Record, err error) {
	err = log.Visit(func(record *Record) { records = append(records, *record) })
	return records, err
}

func createRecorder(t testing.TB, directory string) *Recorder {
	t.Helper()
	recorder, err := CreateRecorder(directory, "switch-1", RoleSwitch, 77, 1)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := recorder.Close(); err != nil {
			t.Error(err)
		}
	})
	return recorder
}

func TestRecordsSurviveWithAndWithoutClose(t *testing.T) {
	path := t.TempDir()
	abandoned, closed := createRecorder(t, path), createRecorder(t, path)
	inMemory := NewMemoryRecorder(Header{Role: RoleSwitch, Node: 77, Incarnation: 2, StartedAt: 1})
	var expected []Record
	for now := fabric.Instant(1); now < 10_000; now++ { // Several windows.
		writeEveryKind(abandoned, now)
		writeEveryKind(closed, now)
		expected = append(expected, writeEveryKind(inMemory, now)...)
	}
	if err := closed.Close(); err != nil {
		t.Fatal(err)
	}
	closed.ObserveServing(10_000, false)
	directory, err := OpenDirectory(path)
	if err != nil || len(directory.Logs) != 2 {
		t.Fatalf("OpenDirectory returned %v, %v: expected 2 logs", directory, err)
	}
	for index, log := range append(directory.Logs, inMemory.GetLog()) {
		records, err := readRecords(log)
		if err != nil || log.Header != (Header{RoleSwitch, 77, uint32(index), 1}) || !slices.Equal(records, expected) {
			t.Errorf("log %s: header %+v, %d records, error %v: expected the %d written", log.Name, log.Header, len(records), err, len(expected))
		}
	}
	if err := directory.Close(); err != nil {
		t.Error(err)
	}
}

func TestLogWithoutHeaderUsesNoIncarnation(t *testing.T) {
	for _, size := range []int{0, windowSize} {
		directory := t.TempDir()
		createRecorder(t, directory)
		if err := os.WriteFile(filepath.Join(directory, "switch-1.1.history"), make([]byte, size), 0o600); err != nil {
			t.Fatal(err)
		}
		if incarnation := createRecorder(t, directory).header.Incarnation; incarnation != 1 {
			t.Errorf("incarnation is %d after a log of %d zero bytes, expected 1", incarnation, size)
		}
	}
}

func TestOnlyFirstStartupIsNotLogged(t *testing.T) {
	for incarnation := range uint32(2) {
		recorder := NewMemoryRecorder(Header{Role: RoleSwitch, Incarnation: incarnation})
		recorder.ObserveAddress(1, testKey, 2)
		if records, err := readRecords(recorder.GetLog()); err != nil || len(records) != int(incarnation) {
			t.Errorf("incarnation %d logged %v, error %v", incarnation, records, err)
		}
	}
}

func encodeClosedLog(t testing.TB) []byte {
	t.Helper()
	directory := t.TempDir()
	recorder := createRecorder(t, directory)
	writeEveryKind(recorder, 5)
	if err := recorder.Close(); err != nil {
		t.Fatal(err)
	}
	data, err := os.ReadFile(filepath.Join(directory, "switch-1.0.history"))
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func parseRecords(data []byte) ([]Record, error) {
	log, err := ParseLog("test", data)
	if err != nil {
		return nil, err
	}
	return readRecords(log)
}

func TestTruncationAndZeroedRecordAreErrors(t *testing.T) {
	data := encodeClosedLog(t)
	for size := range data {
		if _, err := parseRecords(data[:size]); err == nil {
			t.Fatalf("log truncated to %d of %d bytes has no error", size, len(data))
		}
	}
	clear(data[headerSize : headerSize+16])
	if _, err := parseRecords(data); err == nil || !strings.Contains(err.Error(), "corrupt at offset 32") {
		t.Errorf("error is %v, expected corruption at offset 32", err)
	}
}

func TestRecordWithoutKindEndsTheLog(t *testing.T) {
	recorder := NewMemoryRecorder(Header{Role: RoleSwitch})
	expected := writeEveryKind(recorder, 5)
	offset := recorder.offset
	recorder.ObserveAddress(6, testKey, 3)
	recorder.window[offset] = 0
	if records, err := readRecords(recorder.GetLog()); err != nil || !slices.Equal(records, expected) {
		t.Errorf("read %d records with error %v, expected the %d complete ones", len(records), err, len(expected))
	}
}

func TestWriteFailureMarksLogIncomplete(t *testing.T) {
	directory := t.TempDir()
	recorder, err := CreateRecorder(directory, "switch-1", RoleSwitch, 77, 1)
	if err != nil || recorder.file.Close() != nil {
		t.Fatalf("CreateRecorder or Close failed: %v", err)
	}
	for range windowSize {
		recorder.ObserveServing(1, true)
	}
	if recorder.Close() == nil {
		t.Error("Close returned nil after a failed write")
	}
	data, err := os.ReadFile(filepath.Join(directory, "switch-1.0.history"))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := parseRecords(data); err == nil || !strings.Contains(err.Error(), "incomplete") {
		t.Errorf("error is %v, expected an incomplete log", err)
	}
}

func TestRunRoundTrip(t *testing.T) {
	directory := t.TempDir()
	expected := &Run{LoadStart: 1 << 60, Faults: []Fault{{Action: ActionLinkDown, Links: []Link{{2, 3}}, StartedAt: 4}}}
	if err := WriteRun(directory, expected); err != nil {
		t.Fatal(err)
	}
	if actual, err := ReadRun(directory); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("ReadRun returned %+v, %v, expected %+v", actual, err, expected)
	}
}

func FuzzLog(f *testing.F) {
	f.Add(encodeClosedLog(f))
	f.Fuzz(func(t *testing.T, data []byte) {
		records, _ := parseRecords(data)
		for index, record := range records {
			if record.Kind < KindAddress || record.Kind >= kindCount || index > 0 && record.Time < records[index-1].Time {
				t.Fatalf("record %d has an invalid kind or an earlier time than its predecessor: %+v", index, record)
			}
		}
	})
}

func FuzzPacket(f *testing.F) {
	f.Add(testPacket.AppendPayload(nil))
	f.Fuzz(func(t *testing.T, frame []byte) {
		frame = slices.Clone(frame)
		expected, isTestPacket := ParsePacket(frame)
		NewMemoryRecorder(Header{Node: 77}).ObserveFrame(1, frame)
		actual, _ := ParsePacket(frame)
		if path := ParsePath(frame); actual != expected || isTestPacket && len(path) < maxPathLength && !slices.Contains(path, 77) {
			t.Fatalf("ObserveFrame changed %+v to %+v, with path %v", expected, actual, path)
		}
	})
}

func BenchmarkObserveAddress(b *testing.B) {
	recorder := createRecorder(b, b.TempDir())
	recorder.Checkpoint(1, fakeTable{})
	for b.Loop() {
		recorder.ObserveAddress(1, testKey, 2)
	}
}

func BenchmarkCheckpointOfReferenceTable(b *testing.B) {
	recorder := createRecorder(b, b.TempDir())
	for b.Loop() {
		recorder.Checkpoint(1, fakeTable{1_800_000})
	}
}

// wideTable has the tenant segments 1 to 5.
type wideTable struct{ fakeTable }

func (wideTable) VisitSegments(visit func(fabric.VNI, node.SegmentState)) {
	for vni := range fabric.VNI(5) {
		visit(vni+1, node.SegmentComplete)
	}
}

func TestCheckpointInPartsEqualsTheWhole(t *testing.T) {
	table, whole, parts := wideTable{fakeTable{3}}, NewMemoryRecorder(Header{}), NewMemoryRecorder(Header{})
	whole.Checkpoint(1, table)
	var nextVNI fabric.VNI
	for _, expected := range []fabric.VNI{3, 5, 0} {
		if nextVNI = parts.WriteCheckpointPart(1, table, nextVNI, 2*(1+3)); nextVNI != expected {
			t.Fatalf("nextVNI = %d, expected %d", nextVNI, expected)
		}
	}
	if !reflect.DeepEqual(parts.GetLog(), whole.GetLog()) {
		t.Error("the log of three parts differs from that of one checkpoint")
	}
}
