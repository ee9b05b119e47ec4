package check

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
)

func TestDataPartitionDoesNotExtendARecoveryExemption(t *testing.T) {
	s := newScript()
	for _, id := range reflectors {
		s.recoverSlowly(1000, 10890, id)
	}
	s.moveVM(1500, managedVM, 3)
	s.setAddress(1510, holders, managedVM, 3)
	s.joinSegment(10900, switch5, map[int]fabric.RackID{managedVM: 3})
	s.partition(6000, 6001, "data", list(switch3), list(switch4))
	s.addFault(10000, 10001, history.Fault{Action: history.ActionImpair, Loss: 0.06, Nodes: list(switch3)})
	if count := s.check(t).Violations[report.LateMoves]; count != 1 {
		t.Errorf("late_moves is %d, expected 1", count)
	}
}

func TestSlowWithdrawalOfTheLinkOwnerIsASampleBesideAnExemptOne(t *testing.T) {
	s := newScript()
	s.addFault(500, 5000, history.Fault{Action: history.ActionImpair, Delay: 1200 * time.Millisecond, Nodes: list(switch1)})
	s.failLink(1000, 4000, rack2Link3)
	s.setNextHop(1100, exclude(exclude(allSwitches, switch3), switch1), rack2Link3, false)
	s.setNextHop(1900, list(switch3), rack2Link3, false)
	s.setNextHop(3000, list(switch1), rack2Link3, false)
	if figure := s.check(t).Withdrawal; figure.Max != 890 {
		t.Errorf("withdrawal_ms is %+v, expected a maximum of 890", figure)
	}
}
