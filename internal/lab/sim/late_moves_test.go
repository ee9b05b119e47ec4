package sim

import (
	"testing"
	"time"

	"bilvane.example/evpn/internal/core/testtier"
	"bilvane.example/evpn/internal/lab/report"
	"bilvane.example/evpn/internal/lab/scenario"
)

// addSlowPath impairs target almost as much as the deadline of a move permits.
func (draw focusedDraw) addSlowPath(target scenario.Target, at, duration time.Duration) {
	fault := draw.addFault(scenario.ActionImpair, target, at, duration)
	total := draw.drawMilliseconds(60, 125)
	if draw.IntN(2) == 0 {
		fault.Jitter = draw.drawMilliseconds(1, 50)
	}
	fault.Delay, fault.Loss = total-fault.Jitter, []float64{0, 0, 0.01, 0.05}[draw.IntN(4)]
}

func (draw focusedDraw) setMoveLoad(unmanagedShare float64) {
	draw.Topology.UnmanagedVMs = unmanagedShare
	draw.Load.Duration, draw.Load.MovesPerSecond, draw.Load.UnicastPPS, draw.Load.BroadcastPPS = 3*time.Second, 40, 5, 5
}

func (draw focusedDraw) addSlowLinks() {
	draw.setMoveLoad(1)
	draw.addSlowPath(scenario.Target{Role: scenario.RoleLink, Count: draw.IntN(2) * draw.Topology.Racks}, draw.drawMilliseconds(100, 600), 0)
}

func (draw focusedDraw) addSlowLinksDuringPartition() {
	draw.addSlowLinks()
	draw.addFault(scenario.ActionPartition, draw.drawSite(), draw.drawMilliseconds(100, 1500), 0)
}

func (draw focusedDraw) addSlowLinksAfterFailure() {
	draw.addSlowLinks()
	action := []scenario.Action{scenario.ActionLinkDown, scenario.ActionLinkBlackhole}[draw.IntN(2)]
	draw.addFault(action, scenario.Target{Role: scenario.RoleRack, Count: 2}, draw.drawMilliseconds(100, 800), draw.drawMilliseconds(200, 1200))
}

func (draw focusedDraw) addHeavyImpairment() {
	draw.setMoveLoad(0.5)
	targets := []scenario.Target{allReflectors, draw.drawReflectors(), draw.drawSite(), {Role: scenario.RoleSwitch, Count: 2}}
	fault := draw.addFault(scenario.ActionImpair, targets[draw.IntN(len(targets))], draw.drawMilliseconds(100, 800), draw.drawMilliseconds(150, 1800))
	if draw.IntN(3) > 0 {
		fault.Delay, fault.Jitter = draw.drawMilliseconds(130, 1500), draw.drawMilliseconds(0, 1)*time.Duration(draw.IntN(300))
	}
	if fault.Delay == 0 || draw.IntN(2) == 0 {
		fault.Loss = []float64{0.2, 0.5}[draw.IntN(2)]
	}
}

func (draw focusedDraw) addSplitRacks() {
	draw.setMoveLoad(1)
	target := scenario.Target{Role: scenario.RoleSwitch, Count: 1 + draw.IntN(draw.Topology.Switches-1)}
	draw.addFault(scenario.ActionPartition, target, draw.drawMilliseconds(100, 800), 0).IsOneWay = draw.IntN(3) == 0
}

// Each generator makes one cause of a late move frequent.
func TestFocusedScenariosKeepDeadlineOfMoves(t *testing.T) {
	testtier.SkipIfShort(t)
	t.Parallel()
	runFocusedScenarios(t, []report.Violation{report.LateMoves, report.StaleOverrides, RunError}, map[string]func(focusedDraw){
		"slow-links":                  focusedDraw.addSlowLinks,
		"slow-links-during-partition": focusedDraw.addSlowLinksDuringPartition,
		"slow-links-after-failure":    focusedDraw.addSlowLinksAfterFailure,
		"heavy-impairment":            focusedDraw.addHeavyImpairment,
		"split-racks":                 focusedDraw.addSplitRacks,
	})
}
