package reflector

import (
	"testing"
	"time"

	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/link/bfd"
	"bilvane.example/evpn/internal/link/peering"
)

type queuedAuthenticator struct{ node.Authenticator }

func (queuedAuthenticator) HasQueuedHandshake() bool { return true }

func TestEchoReplyReportsBusyReflector(t *testing.T) {
	const token = 7
	for name, test := range map[string]struct {
		host          node.Host
		authenticator node.Authenticator
		expected      uint64
	}{
		"idle":             {expected: token},
		"saturated":        {host: busyHost{}, expected: token | peering.BusyFlag},
		"queued handshake": {authenticator: queuedAuthenticator{}, expected: token | peering.BusyFlag},
	} {
		f := newRestartedFixture()
		f.reflector.stall.Host, f.reflector.connector.authenticator, f.Datagrams = test.host, test.authenticator, nil
		request := packet.Packet{Kind: packet.KindEchoRequest, Sender: firstSwitch.RouterID, EchoToken: token}
		f.reflector.HandleDatagram(f.Now, node.LivenessChannel, firstSwitch.Address, packet.Append(nil, &request))
		var reply packet.Packet
		if len(f.Datagrams) != 1 || packet.Decode(f.Datagrams[0].Payload, &reply) != nil || reply.EchoToken != test.expected {
			t.Errorf("%s: %d datagrams with the token %#x, expected one with %#x", name, len(f.Datagrams), reply.EchoToken, test.expected)
		}
	}
}

func TestRefusedDialOfAReflectorIsRepeatedDespiteOverload(t *testing.T) {
	f := newStartingFixture()
	n, overload := f.reflector.neighbors[0], bfd.GracePeriod{Slack: time.Second}
	f.reflector.connector.advanceDialer(f.Now.Add(overload.Slack), n, overload)
	f.reflector.HandleDisconnect(f.Now, 1)
	if dueAt := f.reflector.connector.advanceDialer(f.Now, n, overload); !n.dialer.IsRefused() || dueAt.Sub(f.Now) >= overload.Slack {
		t.Errorf("the dial was refused: %t, and the next follows after %v; expected true and no slack", n.dialer.IsRefused(), dueAt.Sub(f.Now))
	}
}
