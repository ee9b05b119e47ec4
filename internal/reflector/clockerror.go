package reflector

import (
	"slices"
	"time"

	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/fabric"
	"bilvane.example/evpn/internal/core/tuning"
)

// A start lag above maxIdleStartLag slows moves down, so it is measured continuously and its fall is announced.
const maxIdleStartLag = 20 * time.Millisecond

// A clock that starts from a lower bound has set fabric time back. A switch on a slow path uses the earlier time until its
// first sample, and relays dates in it. minStartLagDuration covers that sample and the relay.
const minStartLagDuration = 2 * tuning.MaxRoundTrip

// updateClockError sets what switches add to the number of an unmanaged move, and wait out. The clock is
// provisional until it has followed one that is not, or has met every reflector's.
func (r *Reflector) updateClockError(now fabric.Instant, hasFollowedConfirmedClock bool) {
	// One that does not serve yet may end its recovery, with a clock of its own, before it samples this one.
	isUnmet := func(n *neighbor) bool { return n.connection == nil || !n.connection.HasClockSamples() }
	// A steady path to another site shows what the bounds of the start have left open. This site's other
	// reflectors may be behind as well, which matters only if there is another site.
	isSteady := func(n *neighbor) bool {
		return n.connection != nil && n.connection.HasClockSamples() && !r.isLocal(n.connection) && n.estimate.IsSteady()
	}
	mayBeAhead := func(n *neighbor) bool {
		return n.connection == nil || !n.connection.HasClockSamples() || !r.isLocal(n.connection)
	}
	isFollowed := r.clock.IsEstablished() && now.Sub(r.clockEstablishedAt) >= minStartLagDuration
	if isFollowed && (slices.ContainsFunc(r.neighbors, isSteady) || !slices.ContainsFunc(r.neighbors, mayBeAhead)) {
		r.clock.DiscardBounds()
	}
	lag := r.clock.GetStartLag()
	if r.clock.IsEstablished() && r.announcedStartLag > maxIdleStartLag && lag < r.announcedStartLag/2 {
		r.announcedStartLag = lag
		r.requestClockSamples()
	}
	for _, n := range r.neighbors {
		lag = max(lag, r.clock.MeasureLag(&n.estimate))
	}
	r.clock.SetLag(lag)
	if !r.clock.IsProvisional() || !hasFollowedConfirmedClock && slices.ContainsFunc(r.neighbors, isUnmet) {
		return
	}
	r.clock.SetProvisional(false)
	r.requestClockSamples()
}

// requestClockSamples tells the switches that the clock's error has fallen, by the smallest step.
func (r *Reflector) requestClockSamples() {
	for _, p := range r.clients {
		if p.sentStatus.IsServing {
			p.Send(&wire.ClockStep{Step: time.Nanosecond})
		}
	}
}

func (r *Reflector) isLocal(p *peer) bool { return p.Peer().Capability.Site == r.config.Site }

// findLocalPeer returns the session by which this host measures its own delay, or nil.
func (r *Reflector) findLocalPeer() *peer {
	for _, peers := range [...][]*peer{r.mesh, r.clients} {
		if index := slices.IndexFunc(peers, func(p *peer) bool { return !p.isClosed && !p.isAbsent && r.isLocal(p) }); index >= 0 {
			return peers[index]
		}
	}
	return nil
}

// alignClock follows a sample of the reflector p.
func (r *Reflector) alignClock(now fabric.Instant, p *peer) {
	// The path within a site is short, so any delay on it may be in one direction only.
	mayBeSymmetric := !r.isLocal(p) && (r.saturatedAt == 0 || now.Sub(r.saturatedAt) > quietPeriod)
	r.announceClockStep(r.clock.Align(&p.neighbor.estimate, mayBeSymmetric))
	if r.clock.GetStartLag() > maxIdleStartLag {
		p.ShortenClockPollInterval(now)
	}
	if local := r.findLocalPeer(); local != nil && mayBeSymmetric && !p.neighbor.estimate.HasLocalRoundTrip() {
		local.Send(&wire.ClockRequest{SentAt: now})
		p.ShortenClockPollInterval(now)
	}
}
