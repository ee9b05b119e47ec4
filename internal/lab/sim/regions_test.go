package sim

import (
	"testing"

	"bilvane.example/evpn/internal/lab/scenario"
)

// A move reaches the other region after half of region_rtt, and the other site of one region after half of site_rtt.
func TestRegionRTTAppliesOnlyBetweenRegions(t *testing.T) {
	measureMove := func(regionKeys string) float64 {
		source, err := scenario.Parse("regions", []byte(`{seed: 1, topology: {sites: 4, switches: 8, segments: 1, vms: 200, site_rtt: 2ms`+regionKeys+`},
			load: {duration: 2s, moves_per_second: 20}}`))
		if err != nil {
			t.Fatal(err)
		}
		result := Run(source, nil)
		if result.Err != nil {
			t.Fatal(result.Err)
		}
		return result.Report.Move.P50
	}
	if near, far := measureMove(", regions: 2"), measureMove(", regions: 2, region_rtt: 150ms"); near >= 75 || far < 75 || far >= 150 {
		t.Errorf("median move takes %v ms without region_rtt and %v ms with 150ms, expected below 75, and 75 to 150", near, far)
	}
}
