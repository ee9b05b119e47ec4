package backup

import (
	"encoding/json"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/replication/table"
	"bilvane.example/evpn/internal/sys/store"
)

// Each directory of releasesDirectory has the files of one reflector of that commit: a backup, its store after SIGKILL,
// and its live records as `evpn show mac` and `evpn show ip` printed them. The reflector had restarted once, so the
// store has records in a table file and in the log.
const releasesDirectory = "testdata/releases"

// deletedMACs were detached before the files were taken.
var deletedMACs = []fabric.MAC{0x0200_0000_0001, 0x0200_0000_0003, 0x0200_0000_0005, 0x0200_0000_001f}

// releasedRecord has the fields of addresses and bindings that the releases store.
type releasedRecord struct {
	VNI      uint32 `json:"vni"`
	MAC      string `json:"mac"`
	IP       string `json:"ip"`
	Rack     uint32 `json:"rack"`
	Sequence uint64 `json:"sequence"`
	Revision uint64 `json:"revision"`
	Mobility uint32 `json:"mobility"`
	IsRouter bool   `json:"router"`
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// checkRecords compares the JSON of actual with the lines of the file at expectedPath, in any order.
func checkRecords[Record any](t *testing.T, actual []Record, expectedPath string) {
	t.Helper()
	text, err := os.ReadFile(expectedPath)
	requireNoError(t, err)
	surplusCounts := map[releasedRecord]int{}
	countRecord := func(encoded []byte, increment int) {
		var record releasedRecord
		requireNoError(t, json.Unmarshal(encoded, &record))
		surplusCounts[record] += increment
	}
	for line := range strings.Lines(string(text)) {
		countRecord([]byte(line), -1)
	}
	for _, record := range actual {
		encoded, err := json.Marshal(record)
		requireNoError(t, err)
		countRecord(encoded, 1)
	}
	for record, surplusCount := range surplusCounts {
		if surplusCount != 0 {
			t.Errorf("the count of %+v differs by %d from that in %s", record, surplusCount, expectedPath)
		}
	}
}

func checkReleasedStore(t *testing.T, dataDirectory, releaseDirectory string, options store.Options) {
	t.Helper()
	disk, contents, err := store.Open(dataDirectory, options)
	requireNoError(t, err)
	defer disk.Close()
	var addresses []fabric.Address
	for index := range contents.Tables {
		addresses, _ = new(table.Difference).AppendNext(&contents.Tables[index], addresses, math.MaxInt)
	}
	var withdrawnMACs []fabric.MAC
	addresses = slices.DeleteFunc(addresses, func(address fabric.Address) bool {
		if address.IsWithdrawn() {
			withdrawnMACs = append(withdrawnMACs, address.MAC)
		}
		return address.IsWithdrawn()
	})
	if slices.Sort(withdrawnMACs); !slices.Equal(withdrawnMACs, deletedMACs) {
		t.Errorf("the store has tombstones of %v, expected %v", withdrawnMACs, deletedMACs)
	}
	checkRecords(t, addresses, filepath.Join(releaseDirectory, "addresses.jsonl"))
	checkRecords(t, contents.Bindings, filepath.Join(releaseDirectory, "bindings.jsonl"))
}

func TestFilesOfReleasesOpenWhole(t *testing.T) {
	options := store.Options{Identity: store.Identity{ASN: 65000, Name: "example"}, Logger: slog.New(slog.DiscardHandler)}
	for _, commit := range []string{"0e3c786", "d932909"} {
		releaseDirectory := filepath.Join(releasesDirectory, commit)
		t.Run(commit+"/store", func(t *testing.T) {
			dataDirectory := t.TempDir()
			requireNoError(t, os.CopyFS(dataDirectory, os.DirFS(filepath.Join(releaseDirectory, "store"))))
			checkReleasedStore(t, dataDirectory, releaseDirectory, options)
			// The first Open may have converted the store.
			checkReleasedStore(t, dataDirectory, releaseDirectory, options)
		})
		t.Run(commit+"/backup", func(t *testing.T) {
			input, err := os.Open(filepath.Join(releaseDirectory, "backup.tar.gz"))
			requireNoError(t, err)
			defer input.Close()
			dataDirectory := t.TempDir()
			_, err = Restore(input, dataDirectory, options)
			requireNoError(t, err)
			checkReleasedStore(t, dataDirectory, releaseDirectory, options)
		})
	}
}
