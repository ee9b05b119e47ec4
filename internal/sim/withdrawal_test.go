package sim

import (
	"testing"
	"time"

	"bilvane.example/evpn/internal/lab/scenario"
)

// The standby reflector of another site hears of the silence one delay later, and its record needs another.
func TestPausedSwitchIsWithdrawnInLessThanOneRoundTrip(t *testing.T) {
	t.Parallel()
	const siteRTT = 80 * time.Millisecond
	source := &scenario.Scenario{
		Seed: 1,
		Topology: scenario.Topology{
			Sites: 3, ReflectorsPerSite: 2, Switches: 12, Racks: 18, LinksPerRack: []int{2, 4}, Segments: 6, VMs: 200, SiteRTT: siteRTT,
		},
		Load: scenario.Load{Duration: 4 * time.Second, MovesPerSecond: 200, UnicastPPS: 50},
		Faults: []scenario.Fault{{
			Action: scenario.ActionPause, Target: scenario.Target{Role: scenario.RoleSwitch, Count: 1},
			At: time.Second, For: 600 * time.Millisecond, Repeat: 3, Every: 913 * time.Millisecond,
		}},
	}
	source.ApplyDefaults()
	result := Run(source, nil)
	if checkResult(t, result); result.Err == nil && (result.Report.Withdrawal.Count != 3 || result.Report.Withdrawal.Max >= float64(siteRTT.Milliseconds())) {
		t.Errorf("withdrawals took %+v ms, expected 3 below %v", result.Report.Withdrawal, siteRTT)
	}
}
