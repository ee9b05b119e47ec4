package check

import (
	"strings"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
)

// The cases in this file fix how the checker uses the acceptances and loads that reflectors log.

// repeatLocationEpochInIsolation returns the routes of two location epochs of managedVM in rack 2. Switch 3 sends the second at 2.01 s, while it is cut off.
// Reflector 1 points to rack 2 from 3 s on, and logs no acceptance for that.
func (s *script) repeatLocationEpochInIsolation() (earlier, isolated *fabric.Address) {
	s.moveVM(100, managedVM, 2)
	s.advertise(105, switch3, managedVM, 2, false)
	s.setAddress(110, exclude(holders, reflector1), managedVM, 2)
	s.moveVM(200, managedVM, 1)
	s.setAddress(210, exclude(holders, reflector1), managedVM, 1)
	s.isolate(1000, 4000, importers[2:]...)
	s.moveVM(2000, managedVM, 2)
	s.advertise(2010, switch3, managedVM, 2, false)
	s.changeTables(3000, list(reflector1), managedVM, 2)
	s.advertise(4005, switch4, managedVM, 2, false)
	s.setAddress(4010, holders, managedVM, 2)
	return s.newRoute(105, managedVM, 2, false), s.newRoute(2010, managedVM, 2, false)
}

// withdrawInIsolation returns the withdrawal that switch 1 sends at 2 s, while it is cut off. Reflector 1 removes the address at 3 s.
func (s *script) withdrawInIsolation() *fabric.Address {
	s.isolate(1000, 4000, switch1, switch2)
	s.moveVM(1900, managedVM, fabric.NoRack)
	s.advertise(2000, switch1, managedVM, 1, true)
	s.changeTables(3000, list(reflector1), managedVM, fabric.NoRack)
	s.advertise(4100, switch2, managedVM, 1, true)
	s.setAddress(4110, holders, managedVM, fabric.NoRack)
	return s.newRoute(2000, managedVM, 1, true)
}

// advertiseBeforeDetection makes switch 3 send a route at 1.15 s, in a partition from 1 s to 1.3 s that it detects at 1.18 s.
// Reflector 1 accepts it at acceptedAt.
func (s *script) advertiseBeforeDetection(isOneWay bool, acceptedAt milliseconds) {
	s.addFault(1000, 1300, history.Fault{Action: history.ActionPartition, Nodes: reflectors, From: importers[2:], IsOneWay: isOneWay})
	s.detectIsolation(1180, switch3, reflectors)
	s.moveVM(1140, managedVM, 2)
	s.advertise(1150, switch3, managedVM, 2, false)
	s.setAddress(acceptedAt, holders, managedVM, 2)
}

// restartBesideStaleDisk restarts every holder at 5 s without vmInRack2, which has timed out at 2.2 s and was acknowledged again at 3.11 s.
// Only reflector 1 keeps its disk. It was paused from 2 s, and loads the location from before the timeout.
func (s *script) restartBesideStaleDisk() (withdrawal *fabric.Address) {
	s.addFault(2000, 4950, history.Fault{Action: history.ActionPause, Nodes: list(reflector1)})
	s.oracle.AddressTimeout = 2 * time.Second
	for _, l := range []history.Link{rack2Link3, rack2Link4} {
		s.failLink(100, 3000, l)
		s.setNextHop(120, allSwitches, l, false)
	}
	s.advertise(2200, switch3, vmInRack2, 2, true)
	s.setAddress(2210, exclude(holders, reflector1), vmInRack2, fabric.NoRack)
	s.setAddress(3100, exclude(holders, reflector1), vmInRack2, 2)
	s.acknowledge(3110, reflector2, vmInRack2, 2)
	for _, id := range holders {
		s.restartWithLoss(5000, id, choose(id == reflector1, "keep", "empty"))
	}
	s.loadAddress(5110, reflector1, vmInRack2, 2)
	s.setAddress(5500, holders, vmInRack2, 2)
	return s.newRoute(2200, vmInRack2, 2, true)
}

// copyRepeatedRoute makes switch 3 restart in an isolation, and repeat the route of vmInRack2 at 2 s.
// Reflector 1 accepts a copy of that route from switch 1 or 4 at 3 s.
func (s *script) copyRepeatedRoute(sender fabric.RouterID) {
	s.isolate(1000, 4000, importers[2:]...)
	s.restart(1100, switch3, nil)
	s.steps[len(s.steps)-1].at = 4100
	s.advertise(2000, switch3, vmInRack2, 2, false)
	s.acceptRoute(3000, reflector1, sender, s.newRoute(2000, vmInRack2, 2, false), node.SourceSwitchCopy)
}

var acceptanceCases = []violationCase{
	{"copy of a repeated route is from a switch that has got it afterwards", report.IsolatedAdvertisements, "", func(s *script, isBroken bool) {
		if s.copyRepeatedRoute(switch1); isBroken {
			s.restart(2100, switch1, nil)
		}
	}},
	{"copy of a repeated route is from a sibling that has repeated it too", report.IsolatedAdvertisements, "", func(s *script, isBroken bool) {
		if s.copyRepeatedRoute(switch4); isBroken {
			s.advertise(2000, switch4, vmInRack2, 2, false)
		}
	}},
	{"reflector accepts the isolated route, and not that of an earlier stay", report.IsolatedAdvertisements, "", func(s *script, isBroken bool) {
		earlier, isolated := s.repeatLocationEpochInIsolation()
		s.acceptRoute(3000, reflector1, switch3, choose(isBroken, isolated, earlier), node.SourceRoute)
	}},
	{"reflector copies the isolated route from another switch", report.IsolatedAdvertisements, "", func(s *script, isBroken bool) {
		earlier, isolated := s.repeatLocationEpochInIsolation()
		s.acceptRoute(3000, reflector1, switch1, choose(isBroken, isolated, earlier), node.SourceSwitchCopy)
	}},
	{"isolated route arrives with a version that its switch has never logged", report.IsolatedAdvertisements, "", func(s *script, isBroken bool) {
		_, isolated := s.repeatLocationEpochInIsolation()
		isolated.Revision++
		s.acceptRoute(choose[milliseconds](isBroken, 3000, 2005), reflector1, switch3, isolated, node.SourceRoute)
	}},
	{"no reflector has accepted the isolated route before its switch repeats it", report.IsolatedAdvertisements, "", func(s *script, isBroken bool) {
		_, isolated := s.repeatLocationEpochInIsolation()
		s.acceptRoute(choose[milliseconds](isBroken, 2015, 2005), reflector1, switch3, isolated, node.SourceRoute)
	}},
	{"removal is the isolated withdrawal, and no discard", report.IsolatedAdvertisements, "", func(s *script, isBroken bool) {
		if withdrawal := s.withdrawInIsolation(); isBroken {
			s.acceptRoute(3000, reflector1, switch1, withdrawal, node.SourceRoute)
		}
	}},
	{"copied tombstone is not that of a reflector", report.IsolatedAdvertisements, "", func(s *script, isBroken bool) {
		withdrawal := s.withdrawInIsolation()
		s.acceptRoute(choose[milliseconds](isBroken, 3010, 2990), reflector2, reflector1, withdrawal, node.SourceMesh)
		s.acceptRoute(3000, reflector1, switch3, withdrawal, node.SourceSwitchCopy)
	}},
	{"route from before the detection waits for the heal of a two-way partition", report.IsolatedAdvertisements, exemptionUndetectedRoute, func(s *script, isBroken bool) {
		s.advertiseBeforeDetection(!isBroken, 1600)
	}},
	{"route from before the detection arrives 500 ms after it left", report.IsolatedAdvertisements, exemptionUndetectedRoute, func(s *script, isBroken bool) {
		s.advertiseBeforeDetection(true, choose[milliseconds](isBroken, 1651, 1649))
	}},
	{"route from before the detection arrives later than its injected delay explains", report.IsolatedAdvertisements, exemptionUndetectedRoute, func(s *script, isBroken bool) {
		s.addFault(1100, 1200, history.Fault{Action: history.ActionImpair, Delay: 100 * time.Millisecond, Nodes: list(switch3)})
		s.advertiseBeforeDetection(true, choose[milliseconds](isBroken, 1751, 1749))
	}},
	{"route from before the detection leaves a switch that loses every packet", report.IsolatedAdvertisements, exemptionUndetectedRoute, func(s *script, isBroken bool) {
		s.addFault(1100, 1200, history.Fault{Action: history.ActionImpair, Loss: choose(isBroken, 1, 0.9), Nodes: list(switch3)})
		s.advertiseBeforeDetection(true, 1600)
	}},
	{"route from before the detection reaches a later process", report.IsolatedAdvertisements, exemptionUndetectedRoute, func(s *script, isBroken bool) {
		for _, id := range reflectors {
			s.restart(choose[milliseconds](isBroken, 1060, 1040), id, nil)
		}
		s.advertiseBeforeDetection(true, 1600)
	}},
	{"reflector has accepted no timeout of the location on its kept disk", report.LostAddresses, exemptionCopiesLost, func(s *script, isBroken bool) {
		withdrawal := s.restartBesideStaleDisk()
		withdrawal.Rack = choose[fabric.RackID](isBroken, 1, 2)
		for _, id := range reflectors {
			s.acceptRoute(5150, id, switch5, withdrawal, node.SourceSwitchCopy)
		}
	}},
	{"location that a kept disk has loaded is too recent to have timed out", report.LostAddresses, exemptionCopiesLost, func(s *script, isBroken bool) {
		s.oracle.AddressTimeout = choose(isBroken, 3*time.Second, 2*time.Second)
		s.addFault(0, 2000, history.Fault{Action: history.ActionFullDisk, Nodes: list(reflector1)})
		s.moveVM(100, vmInRack2, 1)
		s.setAddress(110, holders, vmInRack2, 1)
		s.acknowledge(120, reflector2, vmInRack2, 1)
		for _, id := range holders {
			s.restartWithLoss(2000, id, choose(id == reflector1, "keep", "empty"))
		}
		s.loadAddress(2110, reflector1, vmInRack2, 2)
		s.setAddress(2500, holders, vmInRack2, 1)
	}},
	{"reflector accepts the timeout of a stored location after the answer", report.LostAddresses, exemptionCopiesLost, func(s *script, isBroken bool) {
		s.acceptRoute(choose[milliseconds](isBroken, 5310, 5290), reflector1, switch5, s.restartBesideStaleDisk(), node.SourceSwitchCopy)
	}},
}

func TestExampleShowsTheAcceptance(t *testing.T) {
	s := newScript()
	s.acceptRoute(3000, reflector1, switch1, s.withdrawInIsolation(), node.SourceRoute)
	const expected = "3.0000 reflector-1 accepted the withdrawal of rack 1 from switch-0.0.0.1"
	if verdict := s.check(t).FormatVerdict(); !strings.Contains(verdict, expected) {
		t.Errorf("expected a timeline with %q:\n%s", expected, verdict)
	}
}
