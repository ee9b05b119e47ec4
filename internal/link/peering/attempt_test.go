package peering

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/link/bfd"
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
