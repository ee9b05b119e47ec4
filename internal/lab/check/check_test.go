package check

import (
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
)

func newMeasuredScript() *script {
	s := newScript()
	s.failLink(1000, 4000, rack2Link3)
	s.setNextHop(1020, exclude(allSwitches, switch5), rack2Link3, false)
	s.setNextHop(1035, list(switch5), rack2Link3, false)
	s.addFlow(2, 1000, 1040)
	s.addFlow(fabric.BroadcastMAC, 1000, 1100)
	s.restart(5000, reflector1, nil)
	s.moveVM(5250, managedVM, 2)
	s.setAddress(5260, exclude(holders, switch2), managedVM, 2)
	s.setAddress(5280, list(switch2), managedVM, 2)
	s.moveVM(6000, unmanagedVM, 3)
	s.setAddress(6010, holders, unmanagedVM, 3)
	s.joinSegment(6070, switch5, map[int]fabric.RackID{managedVM: 2, unmanagedVM: 3})
	s.addStep(9000, list(switch1), func(n *fakeNode, now fabric.Instant) {
		n.ObserveDetection(now, node.Detection{Kind: node.TunnelFailure, Peer: switch4})
	})
	return s
}

func TestFiguresEndAtTheLastSwitch(t *testing.T) {
	result := newMeasuredScript().check(t)
	newSingleSample := func(value float64) report.Distribution { return report.NewDistribution([]float64{value}) }
	for key, pair := range map[string][2]any{
		"violations":            {result.CountViolations(), 0},
		"addresses":             {result.Addresses, 5},
		"move_ms":               {result.Move, report.Distribution{Count: 2, P50: 30, P99: 70, Max: 70}},
		"move_during_resync_ms": {result.MoveDuringResync, newSingleSample(30)},
		"move_with_join_ms":     {result.MoveWithJoin, newSingleSample(70)},
		"withdrawal_ms":         {result.Withdrawal, newSingleSample(25)},
		"outage_ms":             {result.Outage, newSingleSample(45)},
		"broadcast_gap_ms":      {result.BroadcastGap, newSingleSample(105)},
		"resync_s":              {result.Resync, newSingleSample(0.2)},
		"false_detections":      {result.FalseDetections, 1},
		"packets": {result.Packets, report.Packets{
			UnicastSent: 1000, UnicastDelivered: 992, BroadcastSent: 1000, BroadcastExpected: 1000, BroadcastDelivered: 980,
		}},
	} {
		if pair[0] != pair[1] {
			t.Errorf("%s is %+v, expected %+v", key, pair[0], pair[1])
		}
	}
	slowest := result.Slowest["move_ms"][0]
	if !strings.Contains(slowest.Summary, "00:00:00:00:00:04") || !strings.Contains(strings.Join(slowest.Timeline, "\n"), "6.0700 switch-0.0.0.5 table: rack 3") {
		t.Errorf("slowest move lacks its address or the last switch's change: %+v", slowest)
	}
}

func TestStagesCountAReflectorThatRecovers(t *testing.T) {
	s := newScript()
	s.restart(1000, reflector1, nil)
	s.moveVM(1210, managedVM, 2)
	s.setAddress(1220, list(reflector1), managedVM, 2)
	s.setAddress(1350, list(reflector2), managedVM, 2)
	s.setAddress(1400, exclude(holders, reflectors...), managedVM, 2)
	var stages []float64
	for _, stage := range s.check(t).MoveStages {
		stages = append(stages, stage.Max)
	}
	if len(stages) != 4 || stages[0]+stages[1] != 10 || stages[2] != 130 || stages[3] != 50 {
		t.Errorf("the stages take %v ms, expected 10 until the first reflector, then 130 and 50", stages)
	}
}

func TestRestartDeadlineHidesNoSample(t *testing.T) {
	s := newScript()
	s.restart(1000, reflector1, nil)
	s.restart(1000, reflector2, nil)
	s.moveVM(2000, managedVM, 2)
	s.setAddress(3500, holders, managedVM, 2)
	if result := s.check(t); result.CountViolations() != 0 || result.Move.Max != 1500 {
		t.Errorf("expected a move of 1500 ms and no violation:\n%s", result.FormatVerdict())
	}
}

func TestIncompleteHistoryIsAnError(t *testing.T) {
	removeLog := func(id fabric.RouterID) func(*Input) {
		return func(input *Input) {
			index := slices.IndexFunc(input.Logs, func(log history.Log) bool { return log.Node == id })
			input.Logs = slices.Delete(input.Logs, index, index+1)
		}
	}
	for expected, corrupt := range map[string]func(*Input){
		"switch-0.0.0.2, incarnation 0, is missing": removeLog(switch2),
		"reflector-1, incarnation 0, is missing":    removeLog(reflector1),
		"0 rack process logs":                       removeLog(rackProcess),
		"restarted without a kill fault":            func(input *Input) { input.Run.Faults = input.Run.Faults[:1] },
		"no checkpoint before the load":             func(input *Input) { input.Run.LoadStart = 1 },
		"VM 1 of the ground truth has MAC":          func(input *Input) { input.Oracle.VMs[1].Key.MAC++ },
		"unknown node":                              func(input *Input) { input.Run.Faults[1].Nodes = list(999) },
	} {
		input := newMeasuredScript().buildInput()
		corrupt(input)
		if _, err := Check(input); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func TestMissingLastIncarnationIsAMismatch(t *testing.T) {
	input := newMeasuredScript().buildInput()
	input.Logs = slices.DeleteFunc(input.Logs, func(log history.Log) bool { return log.Incarnation == 1 })
	result, err := Check(input)
	if err != nil || result.Violations[report.FinalMismatches] != 1 {
		t.Fatalf("error %v, report %+v: expected one final mismatch", err, result)
	}
}

func TestLostMachineExemptsOnlyConvergence(t *testing.T) {
	for _, isPermanent := range []bool{false, true} {
		s := newScript()
		s.addFault(1000, 1100, history.Fault{Action: history.ActionPause, Nodes: list(switch5)})
		if isPermanent {
			s.run.Faults[0].UndoneAt = 0
			s.setNextHop(1100, allSwitches, history.Link{Rack: 3, Switch: switch5}, false)
		}
		s.moveVM(2000, managedVM, 2)
		s.setAddress(2010, exclude(holders, reflector2), managedVM, 2)
		s.addStep(3000, list(switch1), func(n *fakeNode, _ fabric.Instant) { n.segments[testVNI][2] = 3 })
		input := s.buildInput()
		input.Logs = slices.DeleteFunc(input.Logs, func(log history.Log) bool { return log.Node == switch5 })
		input.Missing.Routers = list(switch5)
		result, err := Check(input)
		if err != nil {
			t.Fatal(err)
		}
		// The table that differs from its log always counts, and reflector 2 only if every fault was undone.
		if expected := choose(isPermanent, 1, 2); result.Violations[report.FinalMismatches] != expected || result.MissingHistories != 1 {
			t.Errorf("expected %d final mismatches and one missing history:\n%s", expected, result.FormatVerdict())
		}
	}
}

func TestElectionAgreesWithTheNodes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		id := fabric.RackID(rapid.Uint32Range(1, uint32(fabric.MaxRackID)).Draw(t, "rack"))
		vni := fabric.VNI(rapid.Uint32Range(1, uint32(fabric.MaxVNI)).Draw(t, "vni"))
		var links []*link
		for _, owner := range rapid.SliceOfNDistinct(rapid.Uint32(), 1, 4, rapid.ID).Draw(t, "switches") {
			links = append(links, &link{rack: id, owner: &router{Node: Node{ID: fabric.RouterID(owner)}}})
		}
		winner := electForwarder(links, vni)
		for _, other := range links {
			if fabric.ComputeElectionDigest(vni, id.ESI()).Prefers(other.owner.ID, winner.owner.ID) {
				t.Fatalf("checker elects %v, but nodes prefer %v", winner.owner.ID, other.owner.ID)
			}
		}
	})
}

func BenchmarkCheckSmallHistory(b *testing.B) {
	input := newMeasuredScript().buildInput()
	for b.Loop() {
		if _, err := Check(input); err != nil {
			b.Fatal(err)
		}
	}
}

func TestMovesOutsideBurstsOmitTheBurstingTenantSegment(t *testing.T) {
	for _, isBursting := range []bool{false, true} {
		s, expected := newMeasuredScript(), 2
		if s.oracle.BurstVNIs = []fabric.VNI{fabric.MaxVNI}; isBursting {
			s.oracle.BurstVNIs[0], expected = s.oracle.VMs[managedVM].Key.VNI, 0
		}
		if count := s.check(t).MoveOutsideBursts.Count; count != expected {
			t.Errorf("with a burst in VNI %d there are %d samples, expected %d", s.oracle.BurstVNIs[0], count, expected)
		}
	}
}
