package sim

import (
	"testing"
	"time"

	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/edge"
	"bilvane.example/evpn/internal/lab/faults"
)

// A restarted switch withdraws its links before it has fabric time, by incrementing their old sequence numbers.
func TestRestartOfSwitchGivesNoWithdrawalSample(t *testing.T) {
	t.Parallel()
	for _, downtime := range []time.Duration{0, 2 * time.Second} {
		s := startScript(t, "")
		s.runFor(15 * time.Second)
		target := s.layout.Switches[0]
		s.killNodes(target)
		s.runFor(downtime)
		s.startNodes(target)
		s.runFor(restartDeadline)
		for _, observer := range s.layout.Switches {
			if histogram := s.getSwitchStatus(observer).WithdrawalLatency; histogram != (node.LatencyHistogram{}) {
				t.Errorf("after a downtime of %v, %s has the withdrawal samples %+v, expected none", downtime, observer.Name, histogram)
			}
		}
		s.members[target.ID].table.(*edge.Switch).SetDrained(s.now, true)
		s.runFor(withdrawalDeadline)
		if histogram := s.getSwitchStatus(s.layout.Switches[1]).WithdrawalLatency; histogram.SumSeconds == 0 || histogram.SumSeconds > withdrawalDeadline.Seconds() {
			t.Errorf("a drain gave the withdrawal samples %+v, expected some within %v", histogram, withdrawalDeadline)
		}
	}
}

func TestPartitionOfSwitchGivesNoWithdrawalSample(t *testing.T) {
	t.Parallel()
	s := startScript(t, "")
	s.runFor(15 * time.Second)
	heal := s.addCondition(faults.Fault{Kind: faults.Partition}, s.layout.Switches[0])
	s.runFor(4500 * time.Millisecond)
	heal()
	s.runFor(restartDeadline)
	for _, observer := range s.layout.Switches {
		if histogram := s.getSwitchStatus(observer).WithdrawalLatency; histogram.SumSeconds > withdrawalDeadline.Seconds() {
			t.Errorf("%s has the withdrawal samples %+v, expected none of the partition's duration", observer.Name, histogram)
		}
	}
}
