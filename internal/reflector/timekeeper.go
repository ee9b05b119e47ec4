package reflector

import (
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/tuning"
	"bilvane.example/evpn/internal/link/clock"
)

// A start lag above maxIdleStartLag slows moves down, so it is measured continuously and its fall is announced.
const maxIdleStartLag = 20 * time.Millisecond

// A clock that starts from a lower bound has set fabric time back. A switch on a slow path uses the earlier time until its
// first sample, and relays dates in it. minStartLagDuration covers that sample and the relay.
const minStartLagDuration = 2 * tuning.MaxRoundTrip

// timekeeper exchanges clock samples with the peers, and maintains the reflector's clock and its error bound.
type timekeeper struct {
	reflector   *Reflector
	saturatedAt fabric.Instant
	// announcedStartLag is the clock's start lag as the switches last had to sample it.
	announcedStartLag time.Duration
	establishedAt     fabric.Instant
}

// updateClockError sets what switches add to the number of an unmanaged move, and wait out. The clock is
// provisional until it has followed one that is not, or has met every reflector's.
func (k *timekeeper) updateClockError(now fabric.Instant, hasFollowedConfirmedClock bool) {
	r := k.reflector
	// One that does not serve yet may end its recovery, with a clock of its own, before it samples this one.
	isUnmet := func(n *neighbor) bool { return n.connection == nil || !n.connection.HasClockSamples() }
	// A steady path to another site shows what the bounds of the start have left open. This site's other
	// reflectors may be behind as well, which matters only if there is another site.
	isSteady := func(n *neighbor) bool {
		return n.connection != nil && n.connection.HasClockSamples() && !n.connection.isLocal() && n.estimate.IsSteady()
	}
	mayBeAhead := func(n *neighbor) bool {
		return n.connection == nil || !n.connection.HasClockSamples() || !n.connection.isLocal()
	}
	isFollowed := r.clock.IsEstablished() && now.Sub(k.establishedAt) >= minStartLagDuration
	if isFollowed && (slices.ContainsFunc(r.neighbors, isSteady) || !slices.ContainsFunc(r.neighbors, mayBeAhead)) {
		r.clock.DiscardBounds()
	}
	lag := r.clock.GetStartLag()
	if r.clock.IsEstablished() && k.announcedStartLag > maxIdleStartLag && lag < k.announcedStartLag/2 {
		k.announcedStartLag = lag
		k.requestClockSamples()
	}
	for _, n := range r.neighbors {
		lag = max(lag, r.clock.MeasureLag(&n.estimate))
	}
	r.clock.SetLag(lag)
	if !r.clock.IsProvisional() || !hasFollowedConfirmedClock && slices.ContainsFunc(r.neighbors, isUnmet) {
		return
	}
	r.clock.SetProvisional(false)
	k.requestClockSamples()
}

// requestClockSamples tells the switches that the clock's error has fallen, by the smallest step.
func (k *timekeeper) requestClockSamples() {
	for _, p := range k.reflector.clients {
		if p.sentStatus.IsServing {
			p.Send(&wire.ClockStep{Step: time.Nanosecond})
		}
	}
}

func (p *peer) isLocal() bool { return p.Peer().Capability.Site == p.reflector.config.Site }

// sampledReflectorCount is the size of the mesh above which the other sites' reflectors are sampled less often.
const sampledReflectorCount = 16

// setPollRate keeps this reflector's rate of clock requests constant in a larger mesh. Every sample can advance the clock,
// so more peers make up for fewer samples of each. The own site's give the tightest bounds, and keep the full rate.
func (k *timekeeper) setPollRate(p *peer) {
	if !p.isLocal() {
		p.SetClockSlowdown((len(k.reflector.neighbors) + 1) / sampledReflectorCount)
	}
}

// findLocalPeer returns the session by which this host measures its own delay, or nil.
func (k *timekeeper) findLocalPeer() *peer {
	r := k.reflector
	for _, peers := range [...][]*peer{r.mesh, r.clients} {
		if index := slices.IndexFunc(peers, func(p *peer) bool { return !p.isClosed && !p.isAbsent && p.isLocal() }); index >= 0 {
			return peers[index]
		}
	}
	return nil
}

// alignClock follows a sample of the reflector p.
func (k *timekeeper) alignClock(now fabric.Instant, p *peer) {
	r := k.reflector
	// The path within a site is short, so any delay on it may be in one direction only.
	mayBeSymmetric := !p.isLocal() && (k.saturatedAt == 0 || now.Sub(k.saturatedAt) > quietPeriod)
	k.announceClockStep(r.clock.Align(&p.neighbor.estimate, mayBeSymmetric))
	if r.clock.GetStartLag() > maxIdleStartLag {
		p.ShortenClockPollInterval(now)
	}
	if local := k.findLocalPeer(); local != nil && mayBeSymmetric && !p.neighbor.estimate.HasLocalRoundTrip() {
		local.Send(&wire.ClockRequest{SentAt: now})
		p.ShortenClockPollInterval(now)
	}
}

// quietPeriod is how long after the host was saturated clock samples may still be mostly queueing delay.
const quietPeriod = 5 * time.Second

func (k *timekeeper) receiveClockReply(now fabric.Instant, p *peer, reply *wire.ClockReply) {
	r := k.reflector
	sample, isValid := p.ConvertClockReply(now, reply)
	if reply.SentAt < now && p.isLocal() {
		for _, n := range r.neighbors {
			n.estimate.AddLocalRoundTrip(reply.SentAt, now.Sub(reply.SentAt))
		}
	}
	p.recordHoldover(now, reply)
	r.recovery.hasFabricRun = r.recovery.hasFabricRun || reply.IsEstablished || reply.IsHoldover()
	estimate := &p.estimate
	if p.neighbor != nil {
		estimate = &p.neighbor.estimate
		if elapsed := now.Sub(reply.SentAt); isValid && (p.neighbor.roundTrip == 0 || elapsed < p.neighbor.roundTrip) {
			p.neighbor.roundTrip = elapsed
		}
	}
	if isValid && (p.neighbor != nil || !r.clock.IsEstablished()) {
		estimate.Add(sample)
		if node.IsSaturated(r.stall.Host, now) {
			k.saturatedAt = now
		}
		if r.clock.AddBounds(estimate, reply.Lag, reply.IsProvisional); p.neighbor != nil {
			k.alignClock(now, p)
		}
		// An established clock may be ahead of the peer's, whose switches need time to follow the step.
		k.updateClockError(now, !reply.IsProvisional && (!r.clock.IsEstablished() || p.HasClockSamples()))
	}
}

func (k *timekeeper) getFarthestRoundTrip() (farthest time.Duration) {
	for _, n := range k.reflector.neighbors {
		farthest = max(farthest, n.roundTrip)
	}
	return farthest
}

func (k *timekeeper) announceClockStep(step time.Duration) {
	r := k.reflector
	if step <= 0 || !r.clock.IsEstablished() {
		return
	}
	r.counters.ClockSteps++
	for _, p := range slices.Concat(r.mesh, r.clients) {
		// A switch's regular samples find a small step, without waking every switch for it.
		if !p.isClosed && (p.neighbor != nil || step > 2*clock.Tolerance) {
			p.Send(&wire.ClockStep{Step: step})
		}
	}
}

func (k *timekeeper) pollClocks(now fabric.Instant, peers []*peer) {
	for _, p := range peers {
		if !p.isClosed {
			p.PollClock(now)
		}
	}
}
