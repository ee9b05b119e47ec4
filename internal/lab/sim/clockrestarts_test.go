package sim

import (
	"testing"

	"bilvane.example/evpn/internal/core/testtier"
	"bilvane.example/evpn/internal/lab/scenario"
)

// Each restart takes a lower bound of fabric time over a one-way delay, while a partition keeps the other site's earlier time.
// That delay also applies to the links, so the deadlines are not checked.
func TestRepeatedRestartsOfAReflectorMisorderNoMove(t *testing.T) {
	testtier.SkipIfShort(t)
	t.Parallel()
	source, err := scenario.Parse("restarts", []byte(`
seed: 1
topology: {sites: 2, reflectors_per_site: 1, switches: 4, racks: 8, links_per_rack: [1, 1], segments: 1, vms: 400, unmanaged_vms: 1, import: all, site_rtt: 10ms}
load: {duration: 43s, moves_per_second: 30, cross_site_moves: 0.8, racing_moves: 0.5, unicast_pps: 0, broadcast_pps: 0}
faults:
  - {at: 500ms, action: partition, target: {role: any, site: 0}, for: 42s, plane: all}
  - {at: 600ms, action: impair, target: {role: switch, site: 0}, for: 42s, delay: 120ms}
  - {at: 1s, action: kill, target: {role: reflector, site: 0}, for: 100ms, disk: keep, repeat: 8, every: 4500ms}
`))
	if err != nil {
		t.Fatal(err)
	}
	if result := Run(source, nil); result.Err != nil || len(result.ListWrongAnswers()) > 0 {
		t.Errorf("the error is %v and the wrong answers are %v, expected none", result.Err, result.ListWrongAnswers())
	}
}
