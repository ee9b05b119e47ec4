package sim

import (
	"testing"
	"time"

	"bilvane.example/evpn/internal/core/testtier"
	"bilvane.example/evpn/internal/lab/scenario"
)

// The standby reflector of another site hears of the silence one delay later, and its record needs another.
// Without its early report every withdrawal would take more than a round trip. With it, one takes half of that,
// plus the time by which the switch's last stream data followed its last BFD packet to the rack.
func TestPausedSwitchIsWithdrawnInLessThanOneRoundTrip(t *testing.T) {
	testtier.SkipIfShort(t)
	t.Parallel()
	const siteRTT, bfdInterval = 80 * time.Millisecond, 50 * time.Millisecond
	checkPauseWithdrawals(t, siteRTT, 3, siteRTT)
	checkPauseWithdrawals(t, siteRTT, 12, siteRTT/2+bfdInterval+5*time.Millisecond)
}

// checkPauseWithdrawals pauses a switch pauseCount times, and expects each withdrawal to take less than maxLimit.
func checkPauseWithdrawals(t *testing.T, siteRTT time.Duration, pauseCount int, maxLimit time.Duration) {
	t.Helper()
	source := &scenario.Scenario{
		Seed: 1,
		Topology: scenario.Topology{
			Sites: 3, ReflectorsPerSite: 2, Switches: 12, Racks: 18, LinksPerRack: []int{2, 4}, Segments: 6, VMs: 200, SiteRTT: siteRTT,
		},
		Load: scenario.Load{Duration: time.Duration(pauseCount+1) * time.Second, MovesPerSecond: 200, UnicastPPS: 50},
		Faults: []scenario.Fault{{
			Action: scenario.ActionPause, Target: scenario.Target{Role: scenario.RoleSwitch, Count: 1},
			At: time.Second, For: 600 * time.Millisecond, Repeat: pauseCount, Every: 913 * time.Millisecond,
		}},
	}
	source.ApplyDefaults()
	result := Run(source, nil)
	if checkResult(t, result); result.Err != nil {
		return
	}
	medianLimit := siteRTT * 3 / 4
	if taken := result.Report.Withdrawal; taken.Count != pauseCount || taken.P50 >= float64(medianLimit.Milliseconds()) || taken.Max >= float64(maxLimit.Milliseconds()) {
		t.Errorf("withdrawals took %+v ms, expected %d with a median below %v and a maximum below %v", taken, pauseCount, medianLimit, maxLimit)
	}
}
