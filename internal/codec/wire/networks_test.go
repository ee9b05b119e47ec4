package wire

import (
	"bytes"
	"net/netip"
	"reflect"
	"testing"

	"bilvane.example/evpn/internal/codec/bgp"
	"bilvane.example/evpn/internal/core/vrf"
)

func TestVotesRoundTrip(t *testing.T) {
	requireRoundTrip(t, &NetworkVote{IsFinal: true, Data: []byte{1, 2}})
	requireRoundTrip(t, &NetworkVote{IsFinal: true, Data: bytes.Repeat([]byte{1, 2, 3}, bgp.MaxExtendedLength)})
}

func TestRackDefinitionRoundTrips(t *testing.T) {
	message := &RackDefinition{vrf.Definition{
		Network: &vrf.Record{Key: vrf.GetNetworkKey(1), Sequence: 1, Value: &vrf.Network{Name: "blue", VNI: 9001}},
		Subnet:  &vrf.Record{Key: vrf.GetSubnetKey(1, 101), Sequence: 2, Value: &vrf.Subnet{Gateways: []netip.Prefix{netip.MustParsePrefix("10.0.1.1/24")}}},
	}}
	if decoded, err := decodeMessage(new(Decoder), testEncoder.Append(nil, message)); !reflect.DeepEqual(decoded, message) {
		t.Errorf("the message was decoded as %+v, with %v", decoded, err)
	}
}
