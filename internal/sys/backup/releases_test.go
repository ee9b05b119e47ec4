package backup

import (
	"encoding/json"
	"log/slog"
	"math"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/vrf"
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
	if filepath.Base(releaseDirectory) == "2e9e2cc1" {
		checkNetworks(t, contents.Networks, filepath.Join(releaseDirectory, "networks.jsonl"))
		if gaps := slices.Collect(contents.Metadata.Retention.Gaps.All()); !slices.Equal(gaps, recordedGaps) {
			t.Errorf("the store has the gaps %v, expected %v", gaps, recordedGaps)
		}
	}
}

// recordedGaps is the time before the reflectors of 2e9e2cc1 lost their disks.
var recordedGaps = []fabric.Span{
	{Start: 0, End: 1799593560463428723},
	{Start: 1799593560496082779, End: 1799593561051809645},
	{Start: 1799593561051866978, End: 1799593561052201924},
}

// checkNetworks compares records with the listing at expectedPath, and with what test/testdata/record_stores.py has deleted and declared.
func checkNetworks(t *testing.T, records []*vrf.Record, expectedPath string) {
	t.Helper()
	text, err := os.ReadFile(expectedPath)
	requireNoError(t, err)
	expected := map[vrf.Key]vrf.Value{vrf.GetDeclarationKey(1, 0): &vrf.Declaration{
		VM: fabric.Key{VNI: 101, MAC: 0x0200_0000_0106}, Prefixes: []netip.Prefix{netip.MustParsePrefix("10.43.0.0/16"), netip.MustParsePrefix("fd43::/48")},
	}}
	for line := range strings.Lines(string(text)) {
		var network api.Network
		var id vrf.NetworkID
		requireNoError(t, json.Unmarshal([]byte(line), &network))
		requireNoError(t, id.UnmarshalText([]byte(network.ID)))
		expected[vrf.GetNetworkKey(id)] = &vrf.Network{Name: network.Name, VNI: network.VNI}
		for _, subnet := range network.Subnets {
			expected[vrf.GetSubnetKey(id, subnet.VNI)] = &vrf.Subnet{Gateways: subnet.Gateways, HasDHCP: subnet.HasDHCP, DNS: subnet.DNS}
		}
	}
	const tombstoneCount = 3
	if expectedCount := len(expected) + tombstoneCount; len(records) != expectedCount {
		t.Errorf("the store has %d network records, expected %d", len(records), expectedCount)
	}
	for _, record := range records {
		if !vrf.IsEqual(record.Value, expected[record.Key]) {
			t.Errorf("the value of %+v is %+v, expected %+v", record.Key, record.Value, expected[record.Key])
		}
		delete(expected, record.Key)
	}
	if len(expected) > 0 {
		t.Errorf("the store lacks %+v", expected)
	}
}

func TestFilesOfReleasesOpenWhole(t *testing.T) {
	options := store.Options{Identity: store.Identity{ASN: 65000, Name: "example"}, Logger: slog.New(slog.DiscardHandler)}
	for _, commit := range []string{"0e3c786", "d932909", "2e9e2cc1"} {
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
