package reflector

import (
	"time"

	"bilvane.example/evpn/api/fabric"
)

// Bulk input fills the loop although the host has idle cores, so no run queue shows it. One late round of BFD packets would then suspend
// hundreds of sessions, whose resumption is more work. So the peers are asked to wait longer (journal/cold-start-at-the-target.md).
const (
	busyExtraIntervals = 20
	busyLifetime       = 3 * time.Second
)

// busyPeriod starts with a late step during bulk input, and lasts while steps are late.
type busyPeriod struct {
	endAt fabric.Instant
	// requested is the time that the peers are asked to add to their detection time.
	requested time.Duration
}

// update counts a step as late from half of the BFD interval on.
func (b *busyPeriod) update(now fabric.Instant, lateness, interval time.Duration, hasBulkInput bool) {
	isBusy := now < b.endAt
	if lateness >= interval/2 && (isBusy || hasBulkInput) || isBusy && hasBulkInput {
		b.endAt = now.Add(busyLifetime)
	}
	b.requested = 0
	if now < b.endAt {
		b.requested = busyExtraIntervals * interval
	}
}
