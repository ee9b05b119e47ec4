package check

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
)

// The cases in this file fix which chains are too brief to carry evidence.

// skipAfterHeal makes reflector 1 serve at 1.3 s without vmInRack2. It is cut off from 0 to 2 s, except for a heal from 600 ms.
// Either part of the outage is shorter than the recovery timeout.
func (s *script) skipAfterHeal(duration milliseconds) {
	s.oracle.RecoveryTimeout = time.Second
	s.isolate(0, 600, reflector1)
	s.isolate(600+duration, 2000, reflector1)
	s.restartWithLoss(1000, reflector1, "empty")
	s.setAddress(2100, list(reflector1), vmInRack2, 2)
}

// relayThroughReflector2 leaves reflector 1 only its session with reflector 2, which has no copy of vmInRack2.
func (s *script) relayThroughReflector2() {
	s.partition(0, 2000, "control", list(reflector1), allSwitches)
	s.restartWithLoss(1000, reflector2, "empty")
	s.steps[len(s.steps)-1].at = 1900
	s.setAddress(1500, list(reflector2), vmInRack2, 2)
}

func (s *script) delayOutput(start, end milliseconds, delay time.Duration, targets ...fabric.RouterID) {
	s.addFault(start, end, history.Fault{Action: history.ActionImpair, Delay: delay, Nodes: targets})
}

var chainCases = []violationCase{
	{"heal lasts for a probe interval", report.LostAddresses, exemptionBriefChain, func(s *script, isBroken bool) {
		s.skipAfterHeal(choose[milliseconds](isBroken, 50, 49.9))
	}},
	{"heal lasts for a probe interval and the round trip between sites", report.LostAddresses, exemptionBriefChain, func(s *script, isBroken bool) {
		s.oracle.SiteRTT, s.oracle.Reflectors[0].Site = 20*time.Millisecond, 1
		s.skipAfterHeal(choose[milliseconds](isBroken, 70, 69.9))
	}},
	{"chain stays within one site", report.LostAddresses, exemptionBriefChain, func(s *script, isBroken bool) {
		s.oracle.SiteRTT, s.oracle.Reflectors[0].Site, s.oracle.Switches[0].Site = 20*time.Millisecond, 1, choose[fabric.SiteID](isBroken, 1, 0)
		s.skipAfterHeal(50)
	}},
	{"heal lasts for a probe interval and the injected delay of both ends", report.LostAddresses, exemptionBriefChain, func(s *script, isBroken bool) {
		s.delayOutput(0, 900, 30*time.Millisecond, holders...)
		s.skipAfterHeal(choose[milliseconds](isBroken, 110, 109.9))
	}},
	{"delay ends during the heal", report.LostAddresses, exemptionBriefChain, func(s *script, isBroken bool) {
		s.delayOutput(0, choose[milliseconds](isBroken, 659, 660), 30*time.Millisecond, reflector1)
		s.skipAfterHeal(60)
	}},
	{"slow reflector is no part of the chain", report.LostAddresses, exemptionBriefChain, func(s *script, isBroken bool) {
		s.delayOutput(0, 900, 100*time.Millisecond, choose(isBroken, reflector2, reflector1))
		s.skipAfterHeal(50)
	}},
	{"heal lasts for a probe interval, the round trip through a relay and its report", report.LostAddresses, exemptionBriefChain, func(s *script, isBroken bool) {
		s.oracle.SiteRTT, s.oracle.Reflectors[0].Site = 20*time.Millisecond, 1
		s.relayThroughReflector2()
		s.skipAfterHeal(choose[milliseconds](isBroken, 80, 79.9))
	}},
	{"answer follows a heal by the round trips of its own region", report.LostAddresses, exemptionCopyUnreachable, func(s *script, isBroken bool) {
		s.oracle.RegionRTT = 150 * time.Millisecond
		if !isBroken {
			s.oracle.Reflectors[0].Site, s.oracle.Reflectors[0].Region = 1, 1
		}
		s.isolate(0, 1000, reflector1)
		s.restartWithLoss(1000, reflector1, "empty")
		s.setAddress(1400, list(reflector1), vmInRack2, 2)
	}},
	{"outage with a brief heal is shorter than the recovery timeout", report.LostAddresses, exemptionBriefChain, func(s *script, isBroken bool) {
		s.skipAfterHeal(10)
		s.run.Faults[0].StartedAt = choose[milliseconds](isBroken, 301, 300).toInstant()
	}},
}

func TestBriefChainIsCountedOnlyWhereItIsNeeded(t *testing.T) {
	for timeout, expected := range map[time.Duration]string{time.Second: exemptionBriefChain, 600 * time.Millisecond: exemptionCopyUnreachable} {
		s := newScript()
		s.skipAfterHeal(10)
		s.oracle.RecoveryTimeout = timeout
		if exempted := s.check(t).Exempted; exempted[expected] != 1 || exempted[exemptionBriefChain]+exempted[exemptionCopyUnreachable] != 1 {
			t.Errorf("recovery timeout %v: the exemptions are %v, expected only one of item 1, under %s", timeout, exempted, expected)
		}
	}
}
