package check

import (
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
)

// expireSecondRack leaves rack 2 without links from 0.1 s to 3 s, with an address timeout of 2 s. Switch 1 presents it as expired from start to end.
func (s *script) expireSecondRack(start, end milliseconds) {
	s.oracle.AddressTimeout = 2 * time.Second
	for _, l := range []history.Link{rack2Link3, rack2Link4} {
		s.failLink(100, 3000, l)
		s.setNextHop(120, allSwitches, l, false)
	}
	for _, at := range []milliseconds{start, end} {
		s.addStep(at, list(switch1), func(n *fakeNode, now fabric.Instant) { n.ObserveExpiry(now, 2, at == start) })
	}
}

var expiryCases = []violationCase{
	{"switch expires a rack before the address timeout", report.LostAddresses, "", func(s *script, isBroken bool) {
		s.expireSecondRack(choose[milliseconds](isBroken, 2090, 2110), 3100)
	}},
	{"cut-off switch expires a rack", report.IsolatedDrops, "", func(s *script, isBroken bool) {
		s.isolate(1000, 2500, switch1)
		s.expireSecondRack(choose[milliseconds](isBroken, 2400, 2600), 3100)
	}},
	{"expiry outlasts the return of its rack", report.FinalMismatches, "", func(s *script, isBroken bool) {
		s.expireSecondRack(2200, choose[milliseconds](isBroken, 2100, 3100))
	}},
}
