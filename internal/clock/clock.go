// Package clock derives fabric time from the monotonic clock and from request/reply samples.
//
// A sample bounds the peer's offset (its fabric time minus the local monotonic clock) from both
// sides whatever the path asymmetry is. Intersecting samples keeps the tightest bound of each side.
package clock

import (
	"time"

	"bilvane.example/evpn/internal/fabric"
)

const (
	// driftDivisor is the reciprocal of the assumed rate difference of two clocks (50 ppm).
	driftDivisor = 20_000
	// tolerance is the offset error that is accepted without a correction.
	tolerance = time.Millisecond
	// initialSampleCount samples are taken quickly at the start of a BGP session.
	initialSampleCount = 8
	initialInterval    = 100 * time.Millisecond
	steadyInterval     = 2 * time.Second
)

// Sample is one completed exchange.
type Sample struct {
	SentAt, ReceivedAt fabric.Instant
	PeerTime           fabric.Timestamp
}

// Estimate bounds a peer's offset. The zero value has no sample.
type Estimate struct {
	low, high   time.Duration
	minWidth    time.Duration
	updatedAt   fabric.Instant
	sampleCount int
}

// Add narrows the estimate by sample, or restarts it if the peer's clock has stepped.
func (e *Estimate) Add(sample Sample) {
	low := time.Duration(sample.PeerTime) - time.Duration(sample.ReceivedAt)
	high := time.Duration(sample.PeerTime) - time.Duration(sample.SentAt)
	drift := sample.ReceivedAt.Sub(e.updatedAt) / driftDivisor
	e.low, e.high, e.updatedAt = e.low-drift, e.high+drift, sample.ReceivedAt
	switch {
	case e.sampleCount == 0 || low > e.high+tolerance || high < e.low-tolerance:
		e.low, e.high, e.minWidth, e.sampleCount = low, high, high-low, 0
	case low > e.high:
		e.low, e.high = e.high, low
	case high < e.low:
		e.low, e.high = high, e.low
	default:
		e.low, e.high = max(e.low, low), min(e.high, high)
	}
	e.minWidth = min(e.minWidth, e.high-e.low)
	e.sampleCount++
}

func (e *Estimate) getMidpoint() time.Duration { return e.low + (e.high-e.low)/2 }

// Clock is a node's fabric time.
type Clock struct {
	offset time.Duration
	// uncertainty is the possible error of offset in excess of half the tolerance.
	uncertainty   time.Duration
	isEstablished bool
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

// AdvanceTo sets the clock forward if it is behind timestamp.
func (c *Clock) AdvanceTo(now fabric.Instant, timestamp fabric.Timestamp) {
	c.offset = max(c.offset, time.Duration(timestamp)-time.Duration(now))
}

// Follow sets a switch's clock to its reflectors'.
func (c *Clock) Follow(estimate *Estimate) {
	c.offset, c.isEstablished = estimate.getMidpoint(), true
	c.uncertainty = max(0, (estimate.high-estimate.low-tolerance)/2)
}

// Align corrects a reflector's clock by an established peer's. Established reflectors converge on
// the latest of their clocks. A starting one also steps back, so its wall clock moves nobody.
func (c *Clock) Align(estimate *Estimate) {
	if c.offset < estimate.low || !c.isEstablished && c.offset > estimate.high {
		c.offset = estimate.low
	}
	// The midpoint assumes a symmetric path, which a path that has become slower need not be.
	isSymmetric := estimate.sampleCount >= initialSampleCount && estimate.high-estimate.low <= estimate.minWidth+tolerance/2
	if midpoint := estimate.getMidpoint(); isSymmetric && midpoint > c.offset+tolerance {
		c.offset = midpoint
	}
}

// ReadLatest returns a time that true fabric time has not passed at now, and the instant at which
// it certainly has. An event observed before now and again after passedAt held at that time.
func (c *Clock) ReadLatest(now fabric.Instant) (latest fabric.Timestamp, passedAt fabric.Instant) {
	return c.Read(now).Add(c.uncertainty), now.Add(2 * c.uncertainty)
}

// Poller schedules the requests of one BGP session. The zero value is due at once.
type Poller struct {
	nextAt       fabric.Instant
	requestCount int
}

// ShouldRequest reports whether to send a request now. It needs no timer of its own, because BFD
// wakes the process more often than this.
func (p *Poller) ShouldRequest(now fabric.Instant) bool {
	if now < p.nextAt {
		return false
	}
	p.requestCount++
	if p.nextAt = now.Add(steadyInterval); p.requestCount < initialSampleCount {
		p.nextAt = now.Add(initialInterval)
	}
	return true
}
