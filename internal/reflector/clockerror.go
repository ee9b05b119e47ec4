package reflector

import (
	"slices"
	"time"

	"bilvane.example/evpn/internal/wire"
)

// updateClockError sets what switches add to the number of an unmanaged move, and wait out. The clock is
// provisional until it has followed one that is not, or has met every reflector's.
func (r *Reflector) updateClockError(hasFollowedConfirmedClock bool) {
	var lag time.Duration
	for _, n := range r.neighbors {
		lag = max(lag, r.clock.MeasureLag(&n.estimate))
	}
	r.clock.SetLag(lag)
	isUnmet := func(n *neighbor) bool {
		return n.connection == nil || !n.connection.hasStatus || n.connection.status.IsServing && !n.connection.HasClockSamples()
	}
	if !r.clock.IsProvisional() || !hasFollowedConfirmedClock && slices.ContainsFunc(r.neighbors, isUnmet) {
		return
	}
	r.clock.SetProvisional(false)
	for _, p := range r.clients {
		if p.sentStatus.IsServing {
			// This makes the switch sample the clock again now.
			p.Send(&wire.ClockStep{Step: time.Nanosecond})
		}
	}
}
