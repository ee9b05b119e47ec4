package sim

import (
	"testing"
	"time"

	"bilvane.example/evpn/internal/lab/faults"
)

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
