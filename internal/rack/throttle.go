package rack

import (
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
)

// A window has at least two slots, so the windows of thousands of racks keep a host saturated for as long as a backlog
// lasts, and its withdrawals and broadcasts wait for a core. The throttle limits the rate of the whole process instead,
// to what leaves the run queue short (journal/admission-control.md).
const (
	throttleInterval = 100 * time.Millisecond
	// Per throttleInterval, the rate is multiplied by one of these: while most changes return late to a saturated host,
	// while that is only saturated, and otherwise.
	congestedFactor, saturatedFactor, recoveryFactor = 0.8, 0.97, 1.05
	// minThrottleRate is in changes a second. A process with fewer is never throttled.
	minThrottleRate = 100
	// throttleBurstTime is the time whose tokens one Advance may spend.
	throttleBurstTime = 20 * time.Millisecond
)

// throttle is the admission control of a rack process. The zero value limits nothing.
type throttle struct {
	// rate is in changes a second, or zero without a limit. The next token is due at nextAt.
	rate   float64
	nextAt fabric.Instant
	// limitedAt is when a change last waited for a token.
	limitedAt fabric.Instant
	// returnCount and lateCount are those since reviewedAt.
	reviewedAt             fabric.Instant
	returnCount, lateCount int
	// turn is the index of the rack that gets the next token.
	turn int
}

func (t *throttle) isActive() bool { return t.rate > 0 }

// recordReturn takes the time from the admission of a change to its return.
func (t *throttle) recordReturn(returnTime time.Duration) {
	t.returnCount++
	if returnTime > targetReturnTime {
		t.lateCount++
	}
}

// reviewRate follows the return times and the run queue of host. admittedRate is the recent rate of admissions.
func (t *throttle) reviewRate(now fabric.Instant, admittedRate int, host node.Host) {
	if now.Sub(t.reviewedAt) < throttleInterval {
		return
	}
	isLate := 2*t.lateCount > t.returnCount
	t.reviewedAt, t.returnCount, t.lateCount = now, 0, 0
	switch {
	case !t.isActive():
		if isLate && admittedRate > minThrottleRate && node.IsSaturated(host, now) {
			t.rate, t.limitedAt = max(minThrottleRate, congestedFactor*float64(admittedRate)), now
		}
	case now.Sub(t.limitedAt) > congestionLifetime:
		t.rate = 0
	case !node.IsSaturated(host, now):
		t.rate *= recoveryFactor
	case isLate:
		t.rate = max(minThrottleRate, congestedFactor*t.rate)
	default:
		t.rate = max(minThrottleRate, saturatedFactor*t.rate)
	}
}

// takeTokens follows count admissions.
func (t *throttle) takeTokens(now fabric.Instant, count int) {
	t.nextAt = max(t.nextAt, now.Add(-throttleBurstTime)).Add(time.Duration(float64(count) * float64(time.Second) / t.rate))
}

// admitInTurns gives the tokens of an active throttle to the racks in rotation. hostSlotCount is as for runWaitingTimers.
func (announcer *announcer) admitInTurns(now fabric.Instant, hostSlotCount int) int {
	t, racks := &announcer.throttle, announcer.host.racks
	t.reviewRate(now, announcer.admissionRate.GetRate(now), announcer.host.environment.Host)
	for idleCount := 0; t.isActive() && idleCount < len(racks); t.turn++ {
		t.turn %= len(racks)
		switch rack := &racks[t.turn]; {
		case rack.urgentCost >= rackStepBudget || !rack.window.canPop(hostSlotCount):
			idleCount++
		case now < t.nextAt:
			t.limitedAt = now
			return hostSlotCount
		default:
			count := announcer.admitChange(now, rack)
			t.takeTokens(now, count)
			idleCount, hostSlotCount = 0, hostSlotCount+count
		}
	}
	return hostSlotCount
}
