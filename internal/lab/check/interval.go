package check

import (
	"time"

	"bilvane.example/evpn/api/fabric"
)

// interval includes start and excludes end.
type interval struct{ start, end fabric.Instant }

func (span interval) contains(at fabric.Instant) bool { return span.start <= at && at < span.end }

func (span interval) overlaps(other interval) bool {
	return span.start < other.end && other.start < span.end
}

// extend returns span with its end postponed by duration.
func (span interval) extend(duration time.Duration) interval {
	return interval{span.start, addSaturating(span.end, duration)}
}

func addSaturating(at fabric.Instant, duration time.Duration) fabric.Instant {
	return min(at, fabric.Never.Add(-duration)).Add(duration)
}
