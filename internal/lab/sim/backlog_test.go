package sim

import (
	"testing"

	"bilvane.example/evpn/internal/core/testtier"
	"bilvane.example/evpn/internal/lab/scenario"
)

// Every queue of joins, requests, offers and lookups is longer than one step of a switch.
func TestRecoveriesThatTakeSeveralStepsKeepEveryPromise(t *testing.T) {
	testtier.SkipIfShort(t)
	t.Parallel()
	for _, topology := range []string{"segments: 13000, vms: 26000, import: all", "segments: 1, vms: 16000"} {
		source, err := scenario.Parse("backlog", []byte(`
topology: {sites: 2, reflectors_per_site: 1, switches: 4, racks: 4, links_per_rack: [2, 2], unmanaged_vms: 0.5, `+topology+`}
load: {duration: 12s, moves_per_second: 50, churn_per_second: 20, unicast_pps: 100}
faults:
  - {at: 1s, action: kill, target: {role: reflector}, for: 1s, disk: empty}
  - {at: 8s, action: kill, target: {role: switch, index: 0}, for: 1s}`))
		if err != nil {
			t.Fatal(err)
		}
		if result := Run(source, nil); result.Err != nil || result.Report.CountViolations() > 0 {
			t.Errorf("%s: got the error %v and the report %+v, expected no violation", topology, result.Err, result.Report)
		}
	}
}
