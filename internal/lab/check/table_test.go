package check

import (
	"testing"

	"bilvane.example/evpn/internal/lab/report"
)

func TestReflectorThatServesAfterTheFinalCheckpointHasLostNothing(t *testing.T) {
	s := newScript()
	s.restart(settledAt+750, reflector1, nil)
	violations := s.check(t).Violations
	if violations[report.LostAddresses] != 0 || violations[report.FinalMismatches] == 0 {
		t.Errorf("violations are %v, expected a final mismatch and no lost address", violations)
	}
}
