package rib

import (
	"bytes"
	"testing"

	"bilvane.example/evpn/internal/codec/bgp"
)

func TestProbeHoldsFeedUntilItsResult(t *testing.T) {
	for _, expected := range []ProbeResult{ProbeAcknowledged, ProbeFailed} {
		setup := newHarness(t, Config{})
		sender, probed := setup.connect(Peer{RouterID: 1, Address: 1}), setup.connect(Peer{RouterID: 2, Address: 2})
		setup.settle(probeTimeout)
		since := setup.now
		probed.isPaused, probed.hasLargeWindow = true, true
		setup.rib.ProbeSource(setup.now, probed.RouterID, since)
		setup.send(sender, makeAdvertisement(makeMACRoute(1), 1, 0))
		setup.settle(probeTimeout / 2)
		if result := setup.rib.ProbeSource(setup.now, probed.RouterID, setup.now); result != ProbePending || !bytes.Equal(probed.queue, bgp.AppendKeepalive(nil)) {
			t.Fatalf("the result is %d and the output %x, expected ProbePending and one KEEPALIVE", result, probed.queue)
		}
		if expected == ProbeAcknowledged {
			probed.queue = nil
		}
		setup.settle(probeTimeout / 2)
		if result := setup.rib.ProbeSource(setup.now, probed.RouterID, since); result != expected || len(probed.queue) <= bgp.HeaderLength {
			t.Errorf("the result is %d and the output %x, expected %d and the route", result, probed.queue, expected)
		}
	}
}
