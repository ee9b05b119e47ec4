package agent

import (
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

func TestReleasedFilesAreConverted(t *testing.T) {
	const (
		name           = `"rack": 1, "vni": 100, "mac": "02:00:00:00:00:01"`
		file           = testKey + releasedFileSuffix
		marker         = testKey + releasedMarkerSuffix
		locationEpochs = `[{` + name + `, "revision": 3}]`
		revision       = `{` + name + `, "revision": 5}`
	)
	writtenAt := time.Unix(1_700_000_000, 0)
	hasRevision := func(expected fabric.Timestamp) func(decodedRecord) bool {
		return func(record decodedRecord) bool { return record.MAC != 0 && record.Revision == expected }
	}
	hasLeft := func(record decodedRecord) bool { return record.Detached != nil && record.Detached.Last.MAC != 0 }
	type contents = map[string]string
	for description, test := range map[string]struct {
		originals, copies contents
		isExpected        func(decodedRecord) bool
	}{
		"unmanaged location epoch of 0.2": {contents{file: `{` + name + `}`}, nil, hasRevision(fabric.Timestamp(writtenAt.UnixNano()))},
		"managed location epoch of 0.2":   {contents{file: `{` + name + `, "managed": true}`}, nil, hasRevision(0)},
		"file before its truncation":      {contents{file: revision + "  \x00\"}]}"}, nil, hasRevision(5)},
		"file before marker and stay":     {contents{file: revision, marker: "", releasedLocationEpochsName: locationEpochs}, nil, hasRevision(5)},
		"marker before stay":              {contents{marker: "", releasedLocationEpochsName: locationEpochs}, nil, hasLeft},
		"placeholder":                     {contents{file: `{` + name + `, "ip": "255.255.255.255", "inactive": true}`}, nil, hasLeft},
		"copy of a damaged file":          {contents{file: ""}, contents{file: revision}, hasRevision(5)},
		"copy of damaged stays":           {contents{releasedLocationEpochsName: ""}, contents{releasedLocationEpochsName: locationEpochs}, hasRevision(3)},
		"copy after a reboot":             {nil, contents{marker: "", releasedLocationEpochsName: locationEpochs}, hasLeft},
		"no copy of a deleted file":       {contents{releasedLocationEpochsName: locationEpochs}, contents{file: revision}, hasRevision(3)},
		"failed VM of 0.2": {contents{file: `{` + name + `, "state": "failed"}`}, nil, func(record decodedRecord) bool {
			return record.State == api.VMSuperseded && record.Failure != ""
		}},
		"virtual MAC": {contents{file: `{` + name + `, "macs": ["00:00:5e:00:01:01", "02:00:00:00:00:02"]}`}, nil, func(record decodedRecord) bool {
			listed, learned := record.SplitMACs()
			return len(listed) == 1 && len(learned) == 1 && learned[0] == 0x5e000101
		}},
	} {
		files := releasedFiles{originals: t.TempDir(), copies: t.TempDir()}
		for directory, listed := range map[string]contents{files.originals: test.originals, files.copies: test.copies} {
			for fileName, content := range listed {
				path := filepath.Join(directory, fileName)
				requireNoError(t, errors.Join(os.WriteFile(path, []byte(content), 0o600), os.Chtimes(path, writtenAt, writtenAt)))
			}
		}
		records, err := files.readRecords(slog.Default())
		var record decodedRecord
		if err = errors.Join(err, json.Unmarshal(records[testKey], &record)); err != nil || len(records) != 1 || !test.isExpected(record) {
			t.Errorf("%s: the records are %s with error %v", description, records, err)
		}
	}
}

func TestNewStoreDoesNotRepeatAnImport(t *testing.T) {
	settings := newSettings(t)
	settings.DataDir = t.TempDir()
	requireNoError(t, os.CopyFS(settings.Path+".vms", os.DirFS("../../test/testdata/vmfiles/d932909/rack1.yaml.vms")))
	for _, expectedCount := range []int{4, 0} {
		store, records, err := openStore(Options{Settings: settings, Logger: slog.Default()})
		requireNoError(t, err)
		if store.Close(); len(records) != expectedCount {
			t.Errorf("the store has %d records, expected %d", len(records), expectedCount)
		}
		requireNoError(t, os.RemoveAll(settings.DataDir))
	}
}
