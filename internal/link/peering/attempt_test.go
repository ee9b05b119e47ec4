package peering

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/link/bfd"
	"bilvane.example/evpn/internal/link/session"
)

// stuckNetwork completes no connection, and records the dials and the echo requests.
type stuckNetwork struct {
	node.Network
	now        fabric.Instant
	dialedAt   []int64
	echoTokens []uint64
}

func (n *stuckNetwork) Dial(fabric.Endpoint) node.ConnectionID {
	n.dialedAt = append(n.dialedAt, (time.Duration(n.now) - time.Second).Milliseconds())
	return node.ConnectionID(len(n.dialedAt))
}

func (*stuckNetwork) Close(node.ConnectionID) {}

func (*stuckNetwork) Write(node.ConnectionID, []byte) {}

func (n *stuckNetwork) Send(_ node.Channel, _ fabric.Endpoint, datagram []byte) {
	if request := new(packet.Packet); packet.Decode(datagram, request) == nil && request.Kind == packet.KindEchoRequest {
		n.echoTokens = append(n.echoTokens, request.EchoToken)
	}
}

func TestAttemptRestartsOnlyIfEchoesAreFaster(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		roundTrip time.Duration
		// expected lists the instants of the dials, in ms.
		expected []int64
	}{
		"silent peer": {time.Hour, []int64{0, 450, 900, 1350, 1800}},
		"slow path":   {150 * time.Millisecond, []int64{0, 450, 900, 1350, 1800}},
		"fast path":   {testInterval, []int64{0, 300, 600, 900, 1200, 1650}},
	} {
		var dialer Dialer
		network := &stuckNetwork{now: fabric.Instant(time.Second)}
		for range 40 {
			for len(network.echoTokens) > 0 && network.now.Sub(fabric.Instant(network.echoTokens[0])) >= test.roundTrip {
				dialer.ReceiveEchoReply(network.now, network.echoTokens[0])
				network.echoTokens = network.echoTokens[1:]
			}
			if err := dialer.WatchAttempt(network.now, Attempt{Network: network, Self: 1}, testInterval, bfd.GracePeriod{}); err != nil {
				t.Fatalf("%s: %v", name, err)
			}
			dialer.Advance(network.now, network, fabric.Endpoint{}, 0)
			network.now = network.now.Add(testInterval)
		}
		if !slices.Equal(network.dialedAt, test.expected) {
			t.Errorf("%s: dialed at %d ms, expected %d ms", name, network.dialedAt, test.expected)
		}
	}
}

// testAuthenticator has completed the TLS handshake of every connection if it is true.
type testAuthenticator bool

func (a testAuthenticator) GetIdentity(node.ConnectionID) (node.Identity, bool) {
	return node.Identity{}, bool(a)
}

func (testAuthenticator) HasQueuedHandshake() bool { return false }

func TestTimeInBusyPeerRestartsNoHandshake(t *testing.T) {
	t.Parallel()
	const busyTime = time.Second
	for name, test := range map[string]struct {
		// losesEchoes replaces the busy replies by none. isAuthenticated ends the TLS handshake after busyTime.
		losesEchoes, isAuthenticated bool
		// expected is the time from the end of busyTime to the restart.
		expected time.Duration
	}{
		"lossy path":                    {losesEchoes: true, expected: testInterval},
		"busy peer, stalled stream":     {expected: testInterval},
		"busy peer, TLS handshake ends": {isAuthenticated: true, expected: (stepIntervals + 2) * testInterval},
	} {
		var dialer Dialer
		network := &stuckNetwork{now: fabric.Instant(time.Second)}
		dialer.Advance(network.now, network, fabric.Endpoint{}, 0)
		dialer.Finish(network.now, 1)
		connection, busyUntil := New(session.Config{IsPassive: true}, network, 1, network.now), network.now.Add(busyTime)
		for ; network.now < busyUntil.Add(time.Second); network.now = network.now.Add(testInterval) {
			for _, token := range network.echoTokens {
				if fabric.Instant(token) >= busyUntil {
					dialer.ReceiveEchoReply(network.now, token)
				} else if !test.losesEchoes {
					dialer.ReceiveEchoReply(network.now, token|BusyFlag)
				}
			}
			network.echoTokens = nil
			attempt := Attempt{Network: network, Self: 1, Connection: &connection, Authenticator: testAuthenticator(test.isAuthenticated && network.now >= busyUntil)}
			if dialer.WatchAttempt(network.now, attempt, testInterval, bfd.GracePeriod{}) != nil {
				break
			}
		}
		if delay := network.now.Sub(busyUntil); delay != test.expected {
			t.Errorf("%s: restarted %v after the last busy or lost echo, expected %v", name, delay, test.expected)
		}
	}
}

func TestBusyRepliesAreNoLosses(t *testing.T) {
	t.Parallel()
	dialer := Dialer{monitor: attemptMonitor{testedSince: 1, requestedAt: 1000}}
	dialer.ReceiveEchoReply(1000, 900|BusyFlag)
	dialer.ReceiveEchoReply(1000, 100|BusyFlag)
	if dialer.ReceiveEchoReply(1100, 1000); dialer.monitor.unansweredFor != 100 {
		t.Errorf("unansweredFor is %v, expected the 100ns since the latest request with a busy reply", dialer.monitor.unansweredFor)
	}
}
