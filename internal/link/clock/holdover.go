package clock

import (
	"time"

	"bilvane.example/evpn/api/fabric"
)

const (
	// maxHoldoverAge keeps the drift of a held time within maxWallClockError.
	maxHoldoverAge = 15 * time.Minute
	// MaxHoldoverDelay is the most that a delay can have taken off a time. Beyond it, fabric time has jumped back.
	MaxHoldoverDelay = time.Second
)

// Holdover keeps a lower bound of fabric time without further samples. The zero value has none.
type Holdover struct {
	time    fabric.Timestamp
	addedAt fabric.Instant
}

// Add records that fabric time has reached earliest at now, unless a better bound is held.
func (h *Holdover) Add(now fabric.Instant, earliest fabric.Timestamp) {
	if held := h.Read(now); earliest >= held || earliest < held.Add(-MaxHoldoverDelay) {
		*h = Holdover{earliest, now}
	}
}

// Read returns a time that fabric time has reached at now, or zero.
func (h *Holdover) Read(now fabric.Instant) fabric.Timestamp {
	age := now.Sub(h.addedAt)
	if h.time == 0 || age > maxHoldoverAge {
		return 0
	}
	return h.time.Add(age - age/driftDivisor)
}

// Estimate is Read, also beyond maxHoldoverAge. It then returns wallClock, limited to the times that the drift permits.
func (h *Holdover) Estimate(now fabric.Instant, wallClock fabric.Timestamp) fabric.Timestamp {
	age := now.Sub(h.addedAt)
	if h.time == 0 || age <= maxHoldoverAge {
		return h.Read(now)
	}
	return min(max(wallClock, h.time.Add(age-age/driftDivisor)), h.time.Add(age+age/driftDivisor))
}
