package sim

import (
	"cmp"
	"path/filepath"
	"testing"

	"bilvane.example/evpn/internal/core/testtier"
	"bilvane.example/evpn/internal/lab/scenario"
)

// These files of testdata once violated a promise only under another seed or timing stream.
func TestSavedScenariosKeepEveryPromiseUnderOtherTiming(t *testing.T) {
	testtier.SkipIfShort(t)
	t.Parallel()
	for name, run := range map[string]struct {
		seed   uint64
		stream TimingStream
	}{
		"earlier-location-after-timeout":                {seed: 46},
		"move-misordered-after-start-behind-long-delay": {stream: 7},
		"source-skipped-during-own-isolation":           {stream: 12},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source, err := scenario.LoadFile(filepath.Join("testdata", name+".yaml"))
			if err != nil {
				t.Fatal(err)
			}
			source.Seed = cmp.Or(run.seed, source.Seed)
			checkResult(t, RunWithTiming(source, run.stream, nil))
		})
	}
}
