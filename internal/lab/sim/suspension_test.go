package sim

import (
	"testing"
	"time"

	"bilvane.example/evpn/internal/lab/faults"
	"bilvane.example/evpn/internal/reflector"
)

// The changes that are in flight to a distant reflector must not fail the test of its transport.
func TestMeshSessionOutlastsAPauseUnderLoad(t *testing.T) {
	t.Parallel()
	s := startScenarioScript(t, []byte(`{seed: 1, topology: {sites: 3, reflectors_per_site: 1, switches: 6, vms: 200, site_rtt: 100ms},
		load: {duration: 10s, moves_per_second: 200}}`))
	s.jitter.streamBufferSize = 1 << 20
	s.startLoad()
	s.pauseNodes(5*time.Second, s.layout.Reflectors[1])
	s.runFor(time.Second)
	id := s.layout.Reflectors[0].ID
	for _, info := range s.members[id].table.(*reflector.Reflector).GetPeers(s.hosts[id].process.readClock()) {
		if info.RouterID == s.layout.Reflectors[1].RouterID && info.UptimeSeconds >= 6 {
			return
		}
	}
	t.Error("no session with the paused reflector has lasted for 6 s")
}

func TestOnlyLongOutageCausesResynchronization(t *testing.T) {
	t.Parallel()
	for duration, expectsResync := range map[time.Duration]bool{time.Second: false, 3 * time.Second: true} {
		s := startScript(t, "")
		target, vm := s.layout.Switches[3], newVM(100, 0, true)
		s.createVM(vm, rackA)
		s.runFor(time.Second)
		before := s.getSwitchStatus(target).Counters
		undo := s.addCondition(faults.Fault{Kind: faults.Partition, Plane: faults.ControlPlane}, target)
		s.runFor(duration / 2)
		s.moveVM(vm, rackA, rackC)
		if s.runFor(duration / 2); s.getSwitchStatus(target).IsServing {
			t.Errorf("%s serves after a partition of %v", target.Name, duration)
		}
		undo()
		s.waitForLocation(moveDeadline, vm, rackC)
		s.waitUntil(time.Second, "the switch is settled", func() bool { return s.getSwitchStatus(target).IsSettled })
		after := s.getSwitchStatus(target).Counters
		if after.Suspensions-before.Suspensions != 2 || after.Resyncs > before.Resyncs != expectsResync {
			t.Errorf("counters after a partition of %v: %+v, before it: %+v", duration, after, before)
		}
	}
}

func TestPauseOfEveryReflectorClosesNoSession(t *testing.T) {
	t.Parallel()
	s, vm := startScript(t, ""), newVM(100, 0, true)
	s.createVM(vm, rackA)
	s.runFor(time.Second)
	target := s.layout.Switches[3]
	before := s.getSwitchStatus(target).Counters
	for _, paused := range s.layout.Reflectors {
		s.pauseNode(paused.ID)
	}
	s.moveVM(vm, rackA, rackC)
	s.runFor(7 * time.Second)
	for _, paused := range s.layout.Reflectors {
		s.resumeNode(paused.ID)
	}
	s.waitForLocation(moveDeadline, vm, rackC)
	if after := s.getSwitchStatus(target).Counters; after.Resyncs != before.Resyncs {
		t.Errorf("%s has opened %d sessions after the pause, expected 0", target.Name, after.Resyncs-before.Resyncs)
	}
}
