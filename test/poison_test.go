package test

import "testing"

// The run fails at a reflector's third crash, and the checker demands the other tenants' moves once a reflector has recovered.
func TestPoisonRecordIsQuarantined(t *testing.T) {
	t.Parallel()
	space := newWorkspace(t)
	space.writeFile("scenario.yaml", smallTopology+`
load: {duration: 9s, moves_per_second: 20, unicast_pps: 50, broadcast_pps: 5}
faults:
  - {at: 200ms, action: poison, target: {role: rack, rack: 0}, for: 8s}`)
	space.expectCommand("lab run scenario.yaml --report run.json", 0, "PASS")
	result, crashCount := space.readReport("run.json"), 0
	for _, fault := range result.Faults {
		if fault.Action == "kill" {
			crashCount++
		}
	}
	if crashCount < 2 || result.Move.Count == 0 {
		t.Errorf("%d crashes and %d checked moves, expected at least 2 and 1", crashCount, result.Move.Count)
	}
}
