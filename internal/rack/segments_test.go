package rack

import (
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
)

func TestOnlyAdmittedFrameSparesLaterSegmentsTheRules(t *testing.T) {
	sender, remote := makeVM(1, true), makeVM(2, true)
	for name, test := range map[string]struct {
		policy      api.Policy
		source      fabric.MAC
		payloadSize int
		isExpected  bool
	}{
		"permitted":     {source: sender.MAC, isExpected: true},
		"foreign MAC":   {source: remote.MAC + 1},
		"undeclared IP": {source: sender.MAC, policy: api.Policy{IPs: []fabric.IP{sender.IP.ToIP()}}},
		"oversize":      {source: sender.MAC, payloadSize: 2000},
		"egress rate":   {source: sender.MAC, policy: api.Policy{EgressRate: 1e9}},
	} {
		f := newFixture(t, nil)
		f.requireNoError(f.host.AddVM(f.Now, testRack, Arrival{VM: sender, Port: &recordingPort{}, Policy: test.policy}))
		f.RunFor(time.Second)
		frame := packet.AppendUDP(nil, &packet.UDP{SourceMAC: test.source, DestinationMAC: remote.MAC, SourceIP: sender.IP + 100, Payload: make([]byte, test.payloadSize)})
		admitted := f.host.HandlePortFrame(f.Now, f.Now, testRack, getKey(sender), frame)
		sentCount := f.host.counters.FramesSent
		if isForwarded := admitted.ForwardSegment(f.Now, frame); isForwarded != test.isExpected || (f.host.counters.FramesSent == sentCount+1) != test.isExpected {
			t.Errorf("%s: ForwardSegment returned %t and sent %d frames, expected %t", name, isForwarded, f.host.counters.FramesSent-sentCount, test.isExpected)
		}
	}
}
