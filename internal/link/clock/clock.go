// Package clock derives fabric time from the monotonic clock and from request/reply samples.
//
// A sample bounds the peer's offset (its fabric time minus the local monotonic clock) from both
// sides whatever the path asymmetry is. Intersecting samples keeps the tightest bound of each side.
package clock

import (
	"cmp"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/tuning"
)

const (
	// driftDivisor is the reciprocal of the assumed rate difference of two clocks (50 ppm).
	driftDivisor = 20_000
	// Tolerance is the offset error that is accepted without a correction.
	Tolerance       = time.Millisecond
	maxDisagreement = 5 * Tolerance
	// maxLag is the one-way delay of the slowest path on which a session comes up.
	maxLag = 150 * time.Millisecond
	// maxReportedLag is the longest round trip, all of which may be the delay of one direction.
	maxReportedLag = tuning.MaxRoundTrip
	// maxWallClockError is the assumed difference of a provisional clock from the rest of the fabric.
	maxWallClockError = 100 * time.Millisecond
	// minStep is the smallest correction of an established clock, because each one is announced.
	minStep = 100 * time.Microsecond
	// initialSampleCount samples are taken quickly at the start of a BGP session and after a step.
	initialSampleCount = 8
	initialInterval    = 40 * time.Millisecond
	steadyInterval     = 2 * time.Second
)

// Sample is one completed exchange.
type Sample struct {
	SentAt, ReceivedAt fabric.Instant
	PeerTime           fabric.Timestamp
}

// Estimate bounds a peer's offset. The zero value has no sample.
type Estimate struct {
	low, high time.Duration
	minWidth  time.Duration
	// sentAt and updatedAt are the ends of the last sample.
	sentAt, updatedAt fabric.Instant
	sampleCount       int
	// watermarkCount counts the samples as fast as the fastest. Queueing delay varies, so only a round
	// trip that recurs is the path's own.
	watermarkCount int
	// watermarkSince is the start of the first of them. localRoundTrip is the shortest exchange within the site since
	// then, or 0: this host's own delay. localDelayFellAt is the start of the first, or of the last that shortened it by over Tolerance.
	watermarkSince, localDelayFellAt fabric.Instant
	localRoundTrip                   time.Duration
}

// Add narrows the estimate by sample, or restarts it if the peer's clock has stepped.
func (e *Estimate) Add(sample Sample) {
	low := time.Duration(sample.PeerTime) - time.Duration(sample.ReceivedAt)
	high := time.Duration(sample.PeerTime) - time.Duration(sample.SentAt)
	drift := sample.ReceivedAt.Sub(e.updatedAt) / driftDivisor
	e.low, e.high, e.sentAt, e.updatedAt = e.low-drift, e.high+drift, sample.SentAt, sample.ReceivedAt
	switch {
	case e.sampleCount == 0 || low > e.high+Tolerance || high < e.low-Tolerance:
		e.low, e.high, e.sampleCount = low, high, 0
	case low > e.high:
		e.low, e.high = e.high, low
	case high < e.low:
		e.low, e.high = high, e.low
	default:
		e.low, e.high = max(e.low, low), min(e.high, high)
	}
	if e.minWidth == 0 || high-low < e.minWidth-Tolerance/2 {
		// Any earlier samples included queueing delay.
		e.watermarkCount, e.watermarkSince, e.localRoundTrip = 0, sample.SentAt, 0
	}
	if e.minWidth = min(cmp.Or(e.minWidth, high-low), high-low); high-low <= e.minWidth+Tolerance {
		e.watermarkCount++
	}
	e.sampleCount++
}

// AddLocalRoundTrip records an exchange with any peer of this host's site.
func (e *Estimate) AddLocalRoundTrip(sentAt fabric.Instant, roundTrip time.Duration) {
	if sentAt < e.watermarkSince {
		return
	}
	if e.localRoundTrip == 0 || roundTrip < e.localRoundTrip-Tolerance {
		e.localDelayFellAt = sentAt
	}
	e.localRoundTrip = min(cmp.Or(e.localRoundTrip, roundTrip), roundTrip)
}

// HasLocalRoundTrip reports whether the host's own delay is known for the fastest samples.
func (e *Estimate) HasLocalRoundTrip() bool { return e.localRoundTrip != 0 }

// IsSteady reports whether the path may be symmetric but for this host's own delay, which may all be outbound.
// One that has become slower need not be, and a sample from before that delay fell includes more of it.
func (e *Estimate) IsSteady() bool {
	return e.HasLocalRoundTrip() && e.sentAt > e.localDelayFellAt &&
		e.sampleCount >= initialSampleCount && e.watermarkCount >= initialSampleCount*3/4 && e.high-e.low <= e.minWidth+Tolerance/2
}

// Shift accounts for a step of the peer's clock.
func (e *Estimate) Shift(step time.Duration) { e.low, e.high = e.low+step, e.high+step }

// Widen accounts for a forward step of one of the clocks that an estimate is shared by.
func (e *Estimate) Widen(step time.Duration) { e.high += step }

// Restart forgets the bounds, because the peer may have stepped unannounced. It keeps the shortest
// round trip, which tells whether the path is still symmetric.
func (e *Estimate) Restart() { e.sampleCount = 0 }

func (e *Estimate) getMidpoint() time.Duration { return e.low + (e.high-e.low)/2 }

// Clock is a node's fabric time.
type Clock struct {
	offset time.Duration
	// uncertainty is the possible error of offset against the node's own reflectors.
	uncertainty time.Duration
	// lag is how far offset may be behind the latest reflector's. Unlike a step, a wrong one spreads to no peer.
	lag time.Duration
	// ceiling bounds the offset of fabric time by every peer's samples, if hasBounds.
	ceiling       time.Duration
	hasBounds     bool
	isEstablished bool
	// held is the time that a switch has from its racks, or from before a step back.
	held Holdover
	// isConfirmed means that no unreached reflector can have an independent clock.
	isConfirmed bool
	// mayBeAhead is set by MarkUnsampled, until Follow.
	mayBeAhead bool
	// unsampledOffset is offset at the last MarkUnsampled. resampledAt is the end of the first sample since, or zero.
	unsampledOffset time.Duration
	resampledAt     fabric.Instant
}

// New returns a clock that equals the wall clock.
func New(now fabric.Instant, wallClock fabric.Timestamp) Clock {
	return Clock{offset: time.Duration(wallClock) - time.Duration(now)}
}

// Read converts a monotonic instant to fabric time.
func (c *Clock) Read(now fabric.Instant) fabric.Timestamp { return fabric.Timestamp(now).Add(c.offset) }

// IsEstablished reports whether the clock is the fabric's, and not only this host's wall clock.
func (c *Clock) IsEstablished() bool { return c.isEstablished }

// Establish declares this clock to be fabric time. From then on Align never sets it back.
func (c *Clock) Establish() { c.isEstablished = true }

// IsProvisional reports whether the clock may be as far from the fabric's as a wall clock is.
func (c *Clock) IsProvisional() bool { return !c.isConfirmed }

// SetProvisional sets the result of IsProvisional, which is true for a new clock.
func (c *Clock) SetProvisional(isProvisional bool) { c.isConfirmed = !isProvisional }

// AdvanceTo sets the clock forward if it is behind timestamp.
func (c *Clock) AdvanceTo(now fabric.Instant, timestamp fabric.Timestamp) {
	c.offset = max(c.offset, time.Duration(timestamp)-time.Duration(now))
}

// AddHoldover records a rack's time on a switch.
func (c *Clock) AddHoldover(now fabric.Instant, held fabric.Timestamp) { c.held.Add(now, held) }

// IsHoldover reports whether ReadBounds has its time from AddHoldover only.
func (c *Clock) IsHoldover(now fabric.Instant) bool { return !c.isEstablished && c.held.Read(now) != 0 }

// ReadLostTime returns the time of AddHoldover if an established clock has jumped back from it, and else zero.
func (c *Clock) ReadLostTime(now fabric.Instant) fabric.Timestamp {
	if held := c.held.Read(now); c.isEstablished && held > c.Read(now).Add(c.uncertainty+c.lag+MaxHoldoverDelay) {
		return held
	}
	return 0
}

// ReadBounds returns a time that fabric time has reached at now, and how much later it may be.
func (c *Clock) ReadBounds(now fabric.Instant) (earliest fabric.Timestamp, width time.Duration) {
	earliest, latest, held := c.Read(now).Add(-c.uncertainty), c.Read(now).Add(c.uncertainty+c.lag), c.held.Read(now)
	if c.IsHoldover(now) {
		return held, 0
	}
	if held <= latest {
		earliest = max(earliest, held)
	}
	return earliest, time.Duration(latest - earliest)
}

// AddBounds sets a starting reflector's clock to the best lower bound of any peer, so that its wall clock
// moves nobody, and lowers the ceiling until DiscardBounds. peerWidth is from the peer's ReadBounds.
func (c *Clock) AddBounds(estimate *Estimate, peerWidth time.Duration, isPeerProvisional bool) {
	if isPeerProvisional {
		peerWidth += maxWallClockError
	}
	if !c.isEstablished && !c.hasBounds {
		c.offset, c.ceiling, c.hasBounds = estimate.low, estimate.high+peerWidth, true
	}
	if c.ceiling = min(c.ceiling, estimate.high+peerWidth); !c.isEstablished {
		c.offset = max(c.offset, estimate.low)
	}
}

// ApplyHoldovers corrects a starting reflector's clock by the times that its switches have from their racks.
// It takes the latest that no running clock contradicts, or without any such clock, that is within maxLag of the median.
func (c *Clock) ApplyHoldovers(now fabric.Instant, times []fabric.Timestamp) {
	if len(times) == 0 {
		return
	}
	latest := fabric.Timestamp(now).Add(c.ceiling)
	if slices.Sort(times); !c.hasBounds {
		median := times[len(times)/2]
		c.offset, latest = time.Duration(median)-time.Duration(now), median.Add(maxLag)
	}
	for _, held := range times {
		if held <= latest {
			c.AdvanceTo(now, held)
		}
	}
}

// GetStartLag returns how far the bounds of AddBounds allow the clock to be behind.
func (c *Clock) GetStartLag() time.Duration {
	if !c.hasBounds {
		return 0
	}
	return max(0, c.ceiling-c.offset)
}

// DiscardBounds ends GetStartLag.
func (c *Clock) DiscardBounds() { c.hasBounds = false }

// Follow sets a switch's clock to its reflectors'.
func (c *Clock) Follow(estimate *Estimate) {
	if c.mayBeAhead && c.isEstablished {
		c.unsampledOffset, c.resampledAt = c.offset, estimate.updatedAt
	}
	c.offset, c.isEstablished, c.mayBeAhead = estimate.getMidpoint(), true, false
	c.uncertainty = (estimate.high - estimate.low) / 2
}

// MarkUnsampled follows the end of a switch's last sampled session. Every reflector may restart from a lower bound of
// fabric time before the next sample, which leaves this clock ahead. It keeps its own lower bound, so that the losses of
// several such restarts do not add up.
func (c *Clock) MarkUnsampled(now fabric.Instant) {
	if c.mayBeAhead = true; c.isEstablished {
		earliest, _ := c.ReadBounds(now)
		c.held.Add(now, earliest)
	}
}

// GetStepBack returns how far a switch's clock is behind the one that it had before its last time without samples, and the end
// of that time. A switch that has had no sample since is ahead by step.
func (c *Clock) GetStepBack() (step time.Duration, resampledAt fabric.Instant) {
	if c.resampledAt == 0 {
		return 0, 0
	}
	return min(max(0, c.unsampledOffset-c.offset), maxReportedLag), c.resampledAt
}

// Align corrects a reflector's clock by an established reflector's, and returns the step. Reflectors
// converge on the latest of their clocks.
//
// Stepping to a lower bound never passes the peer. Stepping to a midpoint may, and the peer would
// follow, without end. So midpoints count only with mayBeSymmetric, and only beyond their own noise.
func (c *Clock) Align(estimate *Estimate, mayBeSymmetric bool) (step time.Duration) {
	previous := c.offset
	if c.offset < estimate.low-minStep {
		c.offset = estimate.low
	}
	if midpoint := estimate.getMidpoint() - estimate.localRoundTrip/2; mayBeSymmetric && estimate.IsSteady() && midpoint > c.offset+Tolerance {
		c.offset = midpoint
	}
	return c.offset - previous
}

// MeasureLag returns how far the clock is behind the peer of estimate if the path is symmetric. After
// Align it cannot be more than the one-way delay.
func (c *Clock) MeasureLag(estimate *Estimate) time.Duration {
	if estimate.sampleCount == 0 {
		return 0
	}
	return max(0, min(estimate.getMidpoint()-c.offset, estimate.minWidth/2))
}

// SetLag records a reflector's highest MeasureLag, or the highest lag of a switch's reflectors.
func (c *Clock) SetLag(lag time.Duration) { c.lag = min(lag, maxReportedLag) }

// GetLag returns the value of SetLag.
func (c *Clock) GetLag() time.Duration { return c.lag }

// ReadLatest returns a time that true fabric time has not passed at now, and the instant at which
// it certainly has. An event observed before now and again after passedAt held at that time.
//
// Two sites' reflectors differ by at most half of siteRoundTrip, and once aligned by well under
// maxDisagreement. The wait covers that too, and before the alignment the rest of the lag.
func (c *Clock) ReadLatest(now fabric.Instant, siteRoundTrip time.Duration) (latest fabric.Timestamp, passedAt fabric.Instant) {
	uncertainty, excessLag := c.uncertainty, max(0, c.lag-maxDisagreement/2)
	var lead time.Duration
	if c.IsProvisional() {
		uncertainty += maxWallClockError
	} else if c.mayBeAhead {
		lead = maxWallClockError
	}
	return c.Read(now).Add(uncertainty + excessLag), now.Add(2*uncertainty + excessLag + lead + min(siteRoundTrip/2, maxDisagreement))
}

// Poller schedules the requests of one BGP session. The zero value is due at once.
type Poller struct {
	// Slowdown multiplies every interval, if it is above 1.
	Slowdown    int
	nextAt      fabric.Instant
	sampleCount int
}

// ShouldRequest reports whether to send a request now. It needs no timer of its own, because BFD
// wakes the process about this often.
func (p *Poller) ShouldRequest(now fabric.Instant) bool {
	if now < p.nextAt {
		return false
	}
	if p.nextAt = now.Add(p.scaleInterval(steadyInterval)); !p.HasInitialSamples() {
		p.nextAt = now.Add(p.scaleInterval(initialInterval))
	}
	return true
}

func (p *Poller) scaleInterval(interval time.Duration) time.Duration {
	return interval * time.Duration(max(1, p.Slowdown))
}

// Restart takes the initial samples again.
func (p *Poller) Restart() { p.nextAt, p.sampleCount = 0, 0 }

// ShortenInterval makes the next request follow as quickly as the initial ones.
func (p *Poller) ShortenInterval(now fabric.Instant) {
	p.nextAt = min(p.nextAt, now.Add(p.scaleInterval(initialInterval)))
}

// Expedite makes the next request due.
func (p *Poller) Expedite() { p.nextAt = 0 }

// CountSample records a reply from an established clock.
func (p *Poller) CountSample() { p.sampleCount++ }

// HasInitialSamples reports whether enough replies have arrived for a precise estimate.
func (p *Poller) HasInitialSamples() bool { return p.sampleCount >= initialSampleCount }
