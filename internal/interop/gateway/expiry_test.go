package gateway

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
)

func TestAddressOfExpiredRackIsNotExported(t *testing.T) {
	f := newConnectedFixture(t, 1)
	f.claimAddress(testKey, 1, 1)
	for _, expired := range []fabric.ExpiredRacks{nil, {1: 1}, nil} {
		f.expired = expired
		f.visitGateways(func(g *Gateway) { g.NoteExpiry(testKey) })
		f.runFor(time.Second)
		if actual, expected := f.reflectors[0].gateway.GetStatus().ExportedCount, 1-len(expired); actual != expected {
			t.Errorf("%d addresses are exported with the expired racks %v, expected %d", actual, expired, expected)
		}
	}
}
