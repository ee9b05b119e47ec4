package links

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
)

func TestFloodLeaseCountsFromTheRequestAndStartsAfterTheGuardInterval(t *testing.T) {
	const start, millisecond = fabric.Instant(time.Hour), fabric.Instant(time.Millisecond)
	var lease floodLease
	expectValidity := func(state string, startsAt, expiresAt fabric.Instant) {
		t.Helper()
		if lease.isValid(startsAt-1) || !lease.isValid(startsAt) || !lease.isValid(expiresAt-1) || lease.isValid(expiresAt) {
			t.Errorf("%s: the lease is %+v, expected validity from %d to %d", state, lease, startsAt, expiresAt)
		}
	}
	lease.applyGrant(start+10*millisecond, start)
	startsAt := (start + 10*millisecond).Add(FloodGuardInterval)
	expectValidity("first grant", startsAt, start.Add(packet.FloodLeaseDuration))

	renewedAt := start + 250*millisecond
	lease.applyGrant(renewedAt+millisecond, renewedAt)
	lease.applyGrant(renewedAt+2*millisecond, start)
	lease.applyGrant(renewedAt+3*millisecond, start.Add(time.Hour))
	expectValidity("renewal, then a reordered grant and one from the future", startsAt, renewedAt.Add(packet.FloodLeaseDuration))

	resumedAt := start.Add(time.Minute)
	if lease.applyGrant(resumedAt, renewedAt+millisecond); lease.isValid(resumedAt) || lease.isValid(resumedAt.Add(FloodGuardInterval)) {
		t.Errorf("a grant that waited in the socket during a pause made the lease valid: %+v", lease)
	}
	lease.applyGrant(resumedAt+millisecond, resumedAt)
	expectValidity("grant after an expiry", (resumedAt + millisecond).Add(FloodGuardInterval), resumedAt.Add(packet.FloodLeaseDuration))
}
