package sim

import (
	"fmt"
	"testing"
	"time"

	"bilvane.example/evpn/internal/core/testtier"
	"bilvane.example/evpn/internal/lab/scenario"
)

// A reflector of another region stalls again and again, with less than two round trips between its stalls.
func TestFlappingReflectorBlocksNoRecovery(t *testing.T) {
	testtier.SkipIfShort(t)
	t.Parallel()
	for pause, period := range map[int]int{250: 400, 600: 800, 650: 750, 1500: 1750} {
		t.Run(fmt.Sprintf("%d ms of %d", pause, period), func(t *testing.T) {
			t.Parallel()
			source, err := scenario.Parse("flapping.yaml", fmt.Appendf(nil, `{seed: 1,
				topology: {sites: 6, regions: 3, reflectors_per_site: 1, switches: 12, racks: 12, segments: 10, vms: 600, site_rtt: 2ms, region_rtt: 150ms},
				load: {duration: 14s, moves_per_second: 50, churn_per_second: 50},
				faults: [{at: 1s, action: pause, target: {role: reflector, index: 4}, for: %dms, every: %dms, repeat: %d},
					{at: 2s, action: kill, target: {role: reflector, index: 0}, for: 1s, disk: empty},
					{at: 7s, action: kill, target: {role: switch, site: 2, count: 1}, for: 1s}]}`, pause, period, 13_000/period))
			if err != nil {
				t.Fatal(err)
			}
			result := RunWithTiming(source, 0, nil)
			if result.Err != nil {
				t.Fatal(result.Err)
			}
			// The handshake, the marker and a pull each need the reflector to run once.
			limit := 2*time.Second + 3*time.Duration(period)*time.Millisecond
			if resync := result.Report.Resync; len(result.ListFailures()) > 0 || resync.Count != 2 || resync.Max > limit.Seconds() {
				t.Errorf("expected no violation, and both nodes to serve within %v:\n%s", limit, result.Report.FormatVerdict())
			}
		})
	}
}
