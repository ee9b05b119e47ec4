package wire

import (
	"bytes"
	"testing"

	"bilvane.example/evpn/internal/codec/bgp"
)

func TestVotesRoundTrip(t *testing.T) {
	requireRoundTrip(t, &NetworkVote{IsFinal: true, Data: []byte{1, 2}})
	requireRoundTrip(t, &NetworkVote{IsFinal: true, Data: bytes.Repeat([]byte{1, 2, 3}, bgp.MaxExtendedLength)})
}
