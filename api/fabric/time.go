package fabric

import (
	"math"
	"time"
)

// Instant is a reading of one host's monotonic clock (CLOCK_MONOTONIC), in nanoseconds.
// It is always positive, so zero can mean "not set".
type Instant int64

// Never is a deadline that does not expire.
const Never Instant = math.MaxInt64

// Add returns instant + duration.
func (instant Instant) Add(duration time.Duration) Instant { return instant + Instant(duration) }

// Sub returns instant - earlier.
func (instant Instant) Sub(earlier Instant) time.Duration { return time.Duration(instant - earlier) }

// Timestamp is fabric time: nanoseconds since the Unix epoch on the clock that nodes synchronize
// over their BGP sessions. A step of a wall clock does not move it.
type Timestamp int64

// Add returns timestamp + duration.
func (timestamp Timestamp) Add(duration time.Duration) Timestamp {
	return timestamp + Timestamp(duration)
}

// Seconds truncates timestamp to whole seconds.
func (timestamp Timestamp) Seconds() uint32 { return uint32(timestamp / Timestamp(time.Second)) }
