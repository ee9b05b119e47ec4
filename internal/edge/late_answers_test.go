package edge

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/link/peering/peeringtest"
)

// newVerifyingFixture returns a switch that has just been asked for serviceIPv4, which localMAC has bound.
func newVerifyingFixture(t *testing.T) *fixture {
	f := newConvergedFixture(t)
	f.send(newBindingUpdate(serviceIPv4.ToIP(), localMAC, localRack, 1))
	f.output, f.reflector.Bindings = nil, nil
	f.receiveFrame(packet.AppendARPRequest(nil, otherMAC, serviceIPv4+1, serviceIPv4))
	return f
}

// takeIPProbes returns the probes for serviceIPv4 that the rack has got.
func (f *fixture) takeIPProbes() (probes []packet.ARP) {
	for _, frame := range f.takeFrames(rackHost.Address) {
		arp, _ := packet.DecodeARP(frame)
		if _, isProbe := packet.DecodeProbeMAC(packet.GetSource(frame)); isProbe && arp.TargetIP == serviceIPv4 {
			probes = append(probes, arp)
		}
	}
	return probes
}

func TestVerificationWaitsForLateRack(t *testing.T) {
	for name, injectDelay := range map[string]func(*fixture){
		"long run queue": func(f *fixture) { f.edge.device.Stall.Host = overloadedHost{} },
		"unread echo": func(f *fixture) {
			f.BeforeStep = func() {
				f.Datagrams = slices.DeleteFunc(f.Datagrams, func(datagram peeringtest.Datagram) bool {
					var sent packet.Packet
					return packet.Decode(datagram.Payload, &sent) == nil && sent.Kind == packet.KindPathRequest
				})
				f.answerDatagrams()
			}
		},
	} {
		f := newVerifyingFixture(t)
		injectDelay(f)
		f.RunFor(time.Second)
		if probeCount := len(f.takeIPProbes()); probeCount != 1 || len(f.reflector.Bindings) != 0 {
			t.Errorf("%s: the switch has sent %d probes and the bindings %v, expected 1 and none", name, probeCount, f.reflector.Bindings)
		}
		f.edge.device.Stall.Host, f.BeforeStep = nil, f.answerDatagrams
		if f.RunFor(500 * time.Millisecond); !slices.ContainsFunc(f.reflector.Bindings, func(binding fabric.Binding) bool { return binding.IsWithdrawn() }) {
			t.Errorf("%s: after the delay the switch has sent %v, expected a tombstone for the silent owner", name, f.reflector.Bindings)
		}
	}
}

func TestAnswerToEarlierRoundEndsVerification(t *testing.T) {
	f := newVerifyingFixture(t)
	var probes []packet.ARP
	for end := f.Now.Add(time.Second); len(probes) < 2 && f.Now < end; f.RunFor(time.Millisecond) {
		probes = append(probes, f.takeIPProbes()...)
	}
	f.receiveFrame(packet.AppendARPReply(nil, &probes[0], localMAC))
	if f.RunFor(time.Second); len(f.reflector.Bindings) != 0 || f.edge.neighborCache.CountBindingTasks() != 0 {
		t.Errorf("the switch has sent %v and has %d tasks, expected none", f.reflector.Bindings, f.edge.neighborCache.CountBindingTasks())
	}
}
