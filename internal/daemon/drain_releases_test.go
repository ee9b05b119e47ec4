package daemon

import (
	"path/filepath"
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
)

// Switches of each commit wrote the files, after `evpn drain --rack 1` and after `evpn drain`.
func TestDrainFilesOfReleasesOpenWhole(t *testing.T) {
	for _, commit := range []string{"0e3c786", "d932909"} {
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
