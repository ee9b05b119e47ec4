package rack

import (
	"cmp"
	"math"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
)

// A window has at least two slots, so the windows of thousands of racks keep a host saturated for as long as a backlog
// lasts, and its withdrawals and broadcasts wait for a core. The throttle limits the rate of the whole process instead,
// to what leaves the run queue short (journal/admission-control.md).
const (
	throttleInterval = 100 * time.Millisecond
	// The throttle starts when most changes return after targetReturnTime, and then aims for throttledReturnTime. That is
	// above the longest pause of a feed. The run queue alone is no target, because other work may keep it long.
	throttledReturnTime = 250 * time.Millisecond
	// The rate is multiplied by congestedFactor when most changes return late to a saturated host, and by idleFactor on a host that
	// is not saturated. In between it rises by saturatedIncrease. A factor there would preserve any inequality between the processes.
	congestedFactor, idleFactor = 0.85, 1.3
	saturatedIncrease           = 25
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
	// returnCount and lateCount are those since reviewedAt, of the changes that were admitted after loweredAt.
	reviewedAt, loweredAt  fabric.Instant
	returnCount, lateCount int
	// The next token is for a move if isMoveTurn, and else for the first rack from the index turn on.
	isMoveTurn bool
	turn       int
}

func (t *throttle) isActive() bool { return t.rate > 0 }

// recordReturn follows the return of a change that was admitted returnTime ago.
func (t *throttle) recordReturn(now fabric.Instant, returnTime time.Duration) {
	if now.Add(-returnTime) < t.loweredAt {
		return
	}
	t.returnCount++
	if returnTime > targetReturnTime || t.isActive() && returnTime > throttledReturnTime {
		t.lateCount++
	}
}

// reviewRate follows the return times and the run queue of host. admittedRate is the recent rate of admissions.
func (t *throttle) reviewRate(now fabric.Instant, admittedRate int, host node.Host) {
	if now.Sub(t.reviewedAt) < throttleInterval {
		return
	}
	isLate, hasReturns := 2*t.lateCount > t.returnCount, t.returnCount > 0
	t.reviewedAt, t.returnCount, t.lateCount = now, 0, 0
	switch {
	case isLate && (t.isActive() || admittedRate > minThrottleRate) && node.IsSaturated(host, now):
		t.rate = max(minThrottleRate, congestedFactor*min(float64(admittedRate), cmp.Or(t.rate, math.Inf(1))))
		t.loweredAt, t.limitedAt = now, now
	case !t.isActive() || now.Sub(t.limitedAt) > congestionLifetime:
		t.rate = 0
	case !node.IsSaturated(host, now):
		t.rate *= idleFactor
	case hasReturns:
		t.rate += saturatedIncrease
	}
}

// takeTokens follows count admissions.
func (t *throttle) takeTokens(now fabric.Instant, count int) {
	if t.isActive() {
		t.nextAt = max(t.nextAt, now.Add(-throttleBurstTime)).Add(time.Duration(float64(count) * float64(time.Second) / t.rate))
	}
}

// admitInTurns gives the tokens of an active throttle, and the slots of active shares, to the oldest move of any rack and to another change
// in alternation. hostSlotCount is as for runWaitingTimers.
func (announcer *announcer) admitInTurns(now fabric.Instant, hostSlotCount int) int {
	t := &announcer.throttle
	t.reviewRate(now, announcer.admissionRate.GetRate(now), announcer.host.environment.Host)
	announcer.shares.countSlots(now, announcer.host.racks, announcer.host.environment.Host)
	for idleCount := 0; (t.isActive() || announcer.shares.isActive()) && idleCount < 2; t.isMoveTurn = !t.isMoveTurn {
		switch rack := announcer.selectRack(hostSlotCount); {
		case rack == nil:
			idleCount++
		case t.isActive() && now < t.nextAt:
			t.limitedAt = now
			return hostSlotCount
		default:
			count := announcer.admitChange(now, rack, t.isMoveTurn)
			if t.takeTokens(now, count); !t.isMoveTurn {
				t.turn++
			}
			idleCount, hostSlotCount = 0, hostSlotCount+count
		}
	}
	return hostSlotCount
}

// selectRack returns the rack with the next change of the class whose turn it is, or nil.
func (announcer *announcer) selectRack(hostSlotCount int) (selected *rack) {
	t, racks := &announcer.throttle, announcer.host.racks
	for offset := range racks {
		rack := &racks[(t.turn+offset)%len(racks)]
		switch waiting := &rack.window.waiting; {
		case !rack.window.canPop(hostSlotCount) || rack.urgentCost >= rackStepBudget:
		case !t.isMoveTurn && announcer.hasOtherChange(rack):
			t.turn = (t.turn + offset) % len(racks)
			return rack
		case t.isMoveTurn && len(waiting.moves) > 0 && (selected == nil || waiting.moves[0].queuedAt < selected.window.waiting.moves[0].queuedAt):
			selected = rack
		}
	}
	return selected
}
