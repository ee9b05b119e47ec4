package main

import (
	"compress/gzip"
	"encoding/gob"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

const savedRecordPath = "testdata/self-test.gob.gz"

var importedPath = flag.String("import", "", "replace "+savedRecordPath+" by a part of this record.gob of a --self-test without violations")

// reduceRecord keeps the first two flows, the last one, and one second of the frames for migrants.
func reduceRecord(record *Record) {
	flowIndexes, frameIDs := map[int]int{-1: -1, 0: 0, 1: 1, len(record.Flows) - 1: 2}, map[int]int{}
	var frames []Frame
	for id, frame := range record.Frames {
		flow, isKept := flowIndexes[frame.Flow]
		if isKept && (flow >= 0 || record.VMs[frame.Target].Role == roleMigrant && (frame.At-record.LoadStart)/time.Second == 4) {
			frame.Flow, frameIDs[id] = flow, len(frames)
			frames = append(frames, frame)
		}
	}
	isOmitted := func(id int) bool { _, isKept := frameIDs[id]; return !isKept }
	record.Frames, record.Flows = frames, append(record.Flows[:2], record.Flows[len(record.Flows)-1])
	record.Hops = slices.DeleteFunc(record.Hops, func(hop Hop) bool { return isOmitted(hop.Frame) })
	record.Receipts = slices.DeleteFunc(record.Receipts, func(receipt Receipt) bool { return isOmitted(receipt.Frame) })
	for index := range record.Hops {
		record.Hops[index].Frame = frameIDs[record.Hops[index].Frame]
	}
	for index := range record.Receipts {
		record.Receipts[index].Frame = frameIDs[record.Receipts[index].Frame]
	}
}

// A saved record makes the result independent of the host's speed.
func TestEachCorruptionAddsAViolation(t *testing.T) {
	if *importedPath != "" {
		record, file := loadRecord(*importedPath), requireValue(os.Create(savedRecordPath))
		reduceRecord(record)
		record.Options.Binary, record.Options.OutputDirectory = "", ""
		writer := gzip.NewWriter(file)
		requireSuccess(errors.Join(gob.NewEncoder(writer).Encode(record), writer.Close(), file.Close()))
	}
	file, record, path := requireValue(os.Open(savedRecordPath)), &Record{}, filepath.Join(t.TempDir(), "record.gob")
	defer file.Close()
	requireSuccess(gob.NewDecoder(requireValue(gzip.NewReader(file))).Decode(record))
	requireSuccess(saveRecord(path, record))
	for key, found := range checkRecord(record, promisedRestartGrace).violations {
		t.Errorf("the unchanged record has %s: %s", key.counter, found.description)
	}
	if !runSelfTest(path) {
		t.Error("a corruption added no violation")
	}
}
