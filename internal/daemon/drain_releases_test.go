package daemon

import (
	"log/slog"
	"path/filepath"
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/replication/replica"
)

// Switches of each commit wrote the files, after `evpn drain --rack 1` and after `evpn drain`.
func TestDrainFilesOfReleasesOpenWhole(t *testing.T) {
	for _, commit := range []string{"0e3c786", "d932909", "2e9e2cc1"} {
		for name, expected := range map[string]drainState{"link.drain": {Racks: []fabric.RackID{1}}, "node.drain": {IsDrained: true}} {
			path := filepath.Join("testdata/drains", commit, name)
			actual, err := readDrainState(path)
			if actual == nil {
				t.Fatalf("readDrainState(%s) has no state: %v", path, err)
			}
			if actual.IsDrained != expected.IsDrained || !slices.Equal(actual.Racks, expected.Racks) || len(actual.Temporary) > 0 {
				t.Errorf("%s holds %+v, expected %+v", path, *actual, expected)
			}
		}
	}
}

func TestTemporaryDrainOfReleaseOpensWhole(t *testing.T) {
	actual, err := readDrainState("testdata/drains/2e9e2cc1/temporary.drain")
	if actual == nil || !actual.IsDrained || !slices.Equal(actual.Temporary, []fabric.RackID{fabric.NoRack}) {
		t.Errorf("readDrainState returned %+v and %v, expected a temporary drain of the node", actual, err)
	}
}

// A reflector of a lab with the fault poison wrote the file.
func TestCrashFileOfReleaseOpensWhole(t *testing.T) {
	crash := replica.Input{Peer: 0xac11_0003, Key: fabric.Key{VNI: 0xff_ffff, MAC: 0x0600_0000_0001}}
	if actual := loadCrashFile("testdata/crashes/2e9e2cc1", slog.New(slog.DiscardHandler)).crashes; !slices.Equal(actual, []replica.Input{crash, crash}) {
		t.Errorf("the file holds %+v, expected %+v twice", actual, crash)
	}
}
