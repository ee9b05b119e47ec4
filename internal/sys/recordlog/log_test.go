package recordlog

import (
	"bytes"
	"errors"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/edge/device"
	"bilvane.example/evpn/internal/sys/atomicfile"
)

func makeAddress(index, sequence int) fabric.Address {
	return fabric.Address{
		Key: fabric.Key{VNI: fabric.MaxVNI, MAC: fabric.MAC(index)}, Sequence: fabric.Sequence(sequence), Revision: fabric.Timestamp(sequence + 1), Rack: 3, IP: 4, Mobility: 5,
	}
}

// appendEntries runs one process, and returns what it has read.
func appendEntries(path string, watermark fabric.Timestamp, addresses []fabric.Address, records ...*vrf.Record) device.LoggedRecords {
	log, contents := Open(path, slog.New(slog.DiscardHandler))
	defer log.Close()
	for index := range addresses {
		log.AppendAddress(&addresses[index], watermark)
	}
	for _, record := range records {
		log.AppendNetworkRecord(record)
	}
	return contents
}

// openWithoutWriter leaves the calls of writePending to the test.
func openWithoutWriter(tb testing.TB, path string) *Log {
	log := newLog(path, slog.New(slog.DiscardHandler))
	log.readRecords()
	tb.Cleanup(func() { log.child.Stop(); log.local.closeFile() })
	return log
}

func expectContents(t *testing.T, path string, expected device.LoggedRecords) {
	t.Helper()
	if contents := appendEntries(path, 0, nil); !reflect.DeepEqual(contents, expected) {
		t.Errorf("read %+v, expected %+v", contents, expected)
	}
}

func TestLogKeepsLastEntryOfEachKey(t *testing.T) {
	path, deleted := filepath.Join(t.TempDir(), "records"), makeAddress(1, 2)
	deleted.Withdraw(1e12, false)
	removed, readded := &vrf.Record{Key: vrf.GetNetworkKey(7), Sequence: 1}, &vrf.Record{Key: vrf.GetSubnetKey(8, 100), Sequence: 1}
	if appendEntries(path, 0, nil); !os.IsNotExist(os.Remove(path)) {
		t.Error("a log without entries has a file")
	}
	appendEntries(path, 0, []fabric.Address{makeAddress(2, 9), makeAddress(1, 1)}, removed, readded)
	appendEntries(path, 0, []fabric.Address{deleted, makeAddress(2, 1)}, &vrf.Record{Key: readded.Key, Sequence: 2, Value: &vrf.Subnet{}})
	expectContents(t, path, device.LoggedRecords{Addresses: []fabric.Address{deleted, makeAddress(2, 1)}, Removals: []*vrf.Record{removed}})
}

func TestLogKeepsMarksOfRacksThatHaveNotReturned(t *testing.T) {
	path := filepath.Join(t.TempDir(), "records")
	expired := fabric.Attachment{Rack: 1, Switch: 2, Sequence: 3, Endpoint: fabric.Endpoint{IP: 4, Port: 5}, IsExpired: true}
	log, _ := Open(path, slog.New(slog.DiscardHandler))
	for _, record := range []fabric.Attachment{{Rack: 1, Switch: 1, IsExpired: true}, expired, {Rack: 1, Switch: 1}} {
		log.AppendAttachment(&record)
	}
	log.Close()
	expectContents(t, path, device.LoggedRecords{Addresses: []fabric.Address{}, ExpiryMarks: []fabric.Attachment{expired}})
}

func TestDamageCostsOnlyItsEntry(t *testing.T) {
	path := filepath.Join(t.TempDir(), "records")
	appendEntries(path, 0, []fabric.Address{makeAddress(1, 1), makeAddress(2, 1), makeAddress(3, 1)})
	data, err := os.ReadFile(path)
	if err == nil {
		data[5]++
		err = os.WriteFile(path, data[:len(data)-1], 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	appendEntries(path, 0, []fabric.Address{makeAddress(4, 1)})
	expectContents(t, path, device.LoggedRecords{Addresses: []fabric.Address{makeAddress(2, 1), makeAddress(4, 1)}})
}

func TestRewriteDropsOnlyWhatPrecedesTheWatermark(t *testing.T) {
	path, removal := filepath.Join(t.TempDir(), "records"), &vrf.Record{Key: vrf.GetNetworkKey(7), Sequence: 1}
	appendEntries(path, 0, []fabric.Address{makeAddress(1, 98), makeAddress(2, 99)}, removal)
	var moves []fabric.Address
	for index := range 4 * minGrowth / entrySize {
		moves = append(moves, makeAddress(3, 100+index))
	}
	// A process keeps at most maxPendingSize for its writer.
	for part := range slices.Chunk(moves, maxPendingSize/entrySize/2) {
		appendEntries(path, 100, part)
	}
	expectContents(t, path, device.LoggedRecords{Addresses: []fabric.Address{makeAddress(2, 99), moves[len(moves)-1]}, Removals: []*vrf.Record{removal}})
	if info, err := os.Stat(path); err != nil || info.Size() > 3*minGrowth+entrySize*4*growthFactor {
		t.Errorf("the file is %+v with the error %v, expected at most %d bytes beyond its entries", info, err, 3*minGrowth)
	}
}

func TestOneProcessRewritesItsFileAndKeepsEveryAddress(t *testing.T) {
	const addressCount = 3*chunkSize/entrySize + 1
	path := filepath.Join(t.TempDir(), "records")
	// Without the writer goroutine, no entry exceeds maxPendingSize.
	log := openWithoutWriter(t, path)
	expected := make([]fabric.Address, addressCount+1)
	for sequence := range 4 * minGrowth / entrySize {
		index := min(sequence, addressCount)
		expected[index] = makeAddress(index, sequence)
		if log.AppendAddress(&expected[index], 0); sequence%1000 == 0 {
			log.writePending(false)
		}
	}
	log.writePending(false)
	const maxSize = 3*minGrowth + growthFactor*(addressCount+1)*entrySize
	if info, err := os.Stat(path); err != nil || info.Size() > maxSize {
		t.Errorf("the file is %+v with the error %v, expected at most %d bytes", info, err, maxSize)
	}
	if actual := appendEntries(path, 0, nil).Addresses; !slices.Equal(actual, expected) {
		t.Errorf("the file has %d addresses, expected the last entries of %d", len(actual), len(expected))
	}
}

func TestFailedWriteIsRepeated(t *testing.T) {
	directory, address := filepath.Join(t.TempDir(), "missing"), makeAddress(1, 1)
	log := openWithoutWriter(t, filepath.Join(directory, "records"))
	if log.AppendAddress(&address, 0); log.writePending(false) || os.Mkdir(directory, 0o700) != nil || !log.writePending(false) {
		t.Error("expected a failure without the directory, and then a success")
	}
	expectContents(t, log.path, device.LoggedRecords{Addresses: []fabric.Address{address}})
}

func TestChangedFileIsRewrittenWithEveryRemoval(t *testing.T) {
	read, written, foreign := &vrf.Record{Key: vrf.GetNetworkKey(7), Sequence: 1}, &vrf.Record{Key: vrf.GetNetworkKey(8), Sequence: 1}, &vrf.Record{Key: vrf.GetNetworkKey(9), Sequence: 1}
	address := makeAddress(1, 1)
	for name, test := range map[string]struct {
		changeFile func(path string) error
		expected   device.LoggedRecords
	}{
		"deleted":   {os.Remove, device.LoggedRecords{Addresses: []fabric.Address{address}, Removals: []*vrf.Record{read, written}}},
		"truncated": {func(path string) error { return os.Truncate(path, 20) }, device.LoggedRecords{Addresses: []fabric.Address{}, Removals: []*vrf.Record{read, written}}},
		"replaced by a file of the same size": {func(path string) error {
			return atomicfile.Write(path, bytes.NewReader(bytes.Repeat(appendNetworkRecord(nil, kindRemoval, foreign), 3)), 0o600)
		}, device.LoggedRecords{Addresses: []fabric.Address{address}, Removals: []*vrf.Record{read, written, foreign}}},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "records")
			appendEntries(path, 0, nil, read)
			log := openWithoutWriter(t, path)
			log.AppendAddress(&address, 0)
			log.AppendNetworkRecord(written)
			log.writePending(false)
			if err := test.changeFile(path); err != nil {
				t.Fatal(err)
			}
			log.writePending(true)
			expectContents(t, path, test.expected)
		})
	}
}

func TestCloseRepairsDeletedFile(t *testing.T) {
	path, removal := filepath.Join(t.TempDir(), "records"), &vrf.Record{Key: vrf.GetNetworkKey(7), Sequence: 1}
	appendEntries(path, 0, nil, removal)
	log, _ := Open(path, slog.New(slog.DiscardHandler))
	if err := errors.Join(log.CheckRestart(), os.Remove(path)); err != nil {
		t.Fatal(err)
	}
	log.Close()
	expectContents(t, path, device.LoggedRecords{Addresses: []fabric.Address{}, Removals: []*vrf.Record{removal}})
}

// The successor of the tombstone exceeds maxPendingSize.
func TestDroppedAddressLeavesNoTombstone(t *testing.T) {
	path, live, moved := filepath.Join(t.TempDir(), "records"), makeAddress(1, 2), makeAddress(2, 1)
	log, tombstone := openWithoutWriter(t, path), makeAddress(1, 1)
	tombstone.Withdraw(1e12, false)
	log.AppendAddress(&tombstone, 0)
	log.writePending(false)
	for range maxPendingSize/entrySize + 1 {
		log.AppendAddress(&moved, 0)
	}
	log.AppendAddress(&live, 0)
	log.writePending(false)
	expectContents(t, path, device.LoggedRecords{Addresses: []fabric.Address{moved}})
}

func TestFailedWriteLeavesNoTombstoneForTheNextStart(t *testing.T) {
	path, removal := filepath.Join(t.TempDir(), "records"), &vrf.Record{Key: vrf.GetNetworkKey(7), Sequence: 1}
	tombstone, successor, moved := makeAddress(1, 1), makeAddress(1, 2), makeAddress(2, 1)
	tombstone.Withdraw(1e12, false)
	appendEntries(path, 0, []fabric.Address{tombstone, moved}, removal)
	readOnlyFile, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	failing := logFile{file: readOnlyFile, rewriteSize: minGrowth}
	if _, err := failing.runOperation(&operation{Kind: appendOperation, Path: path, Entries: appendAddress(nil, &successor)}); err == nil {
		t.Fatal("the write to a read-only descriptor has succeeded")
	}
	expectContents(t, path, device.LoggedRecords{Addresses: []fabric.Address{moved}, Removals: []*vrf.Record{removal}})
}

func FuzzDecodeEntries(f *testing.F) {
	data := appendNetworkRecord(nil, kindRemoval, &vrf.Record{Key: vrf.GetNetworkKey(7), Sequence: 1})
	for _, address := range []fabric.Address{makeAddress(1, 3), makeAddress(2, 1), makeAddress(1, 2)} {
		data = appendAttachment(appendAddress(data, &address), &fabric.Attachment{Rack: fabric.RackID(address.MAC), IsExpired: address.Sequence != 2})
	}
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		expected, _ := decodeEntries(data)
		intactSuffix := data
		for offset := 0; offset < len(data); offset += entrySize {
			if end := min(offset+entrySize, len(data)); !isIntact(data[offset:end]) {
				intactSuffix = data[end:]
			}
		}
		suffix, _ := decodeEntries(intactSuffix)
		expected.Addresses = slices.DeleteFunc(expected.Addresses, func(address fabric.Address) bool {
			return address.IsWithdrawn() && !slices.Contains(suffix.Addresses, address)
		})
		var compacted bytes.Buffer
		c := newCompaction(&compacted, math.MinInt64)
		if err := errors.Join(c.addFile(bytes.NewReader(data), len(data)), c.finish()); err != nil {
			t.Fatal(err)
		}
		contents, damagedCount := decodeEntries(compacted.Bytes())
		if damagedCount > 0 || !slices.Equal(contents.Addresses, expected.Addresses) || !slices.Equal(contents.ExpiryMarks, expected.ExpiryMarks) || !reflect.DeepEqual(contents.Removals, expected.Removals) {
			t.Errorf("a rewrite leaves %+v and %d damaged entries, expected %+v", contents, damagedCount, expected)
		}
	})
}

// BenchmarkAppend logs batches of 1,000 moves of 60,000 addresses, and includes the rewrites.
func BenchmarkAppend(b *testing.B) {
	const batchSize, addressCount = 1000, 60_000
	log := openWithoutWriter(b, filepath.Join(b.TempDir(), "records"))
	sequence := 0
	for b.ReportAllocs(); b.Loop(); {
		for range batchSize {
			sequence++
			address := makeAddress(sequence*7919%addressCount, sequence)
			log.AppendAddress(&address, 0)
		}
		log.writePending(false)
	}
}
