package peeringtest

import (
	"encoding/hex"
	"strings"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
	"bilvane.example/evpn/internal/codec/wire"
)

// ExpectMalformedMessagesLogged sends invalid messages from p, of which the last resets its session.
func (h *Harness) ExpectMalformedMessagesLogged(t *testing.T, p *Peer) {
	t.Helper()
	// VNI 0 is invalid.
	skipped := wire.NewEncoder(ASN, 1).Append(nil, &wire.Addresses{Records: []fabric.Address{{Rack: 1}}})
	for range 1000 {
		p.SendBytes(skipped)
	}
	h.RunFor(2 * time.Second)
	if lineCount := strings.Count(h.Log.String(), "update="+hex.EncodeToString(skipped)); lineCount != 64 || p.IsClosed {
		t.Errorf("1,000 invalid UPDATEs gave %d log lines, expected 64; session closed: %t", lineCount, p.IsClosed)
	}
	truncated := bgp.AppendMessage(nil, bgp.TypeUpdate, []byte{0, 0, 0, 9})
	p.SendBytes(truncated)
	h.RunFor(3 * stepDuration)
	for _, expected := range []string{"action=skip", `action="session reset"`, "update=" + hex.EncodeToString(truncated)} {
		if !strings.Contains(h.Log.String(), expected) {
			t.Errorf("the log lacks %s", expected)
		}
	}
}
