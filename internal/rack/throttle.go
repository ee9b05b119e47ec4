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
	// A reflector that is behind the mesh still returns its own switches' routes at once. An acceptance needs another
	// reflector, so it shows that backlog. It may take acceptanceMargin longer than a return.
	acceptanceMargin = 150 * time.Millisecond
	// After collapsedReviewCount reviews in a row with a run queue of collapsedDepth, even a reflector waits for a core, and
	// withdrawals are late. Returns are then late from collapsedReturnTime on. Quicker ones show that the queue is of other work.
	collapsedDepth, collapsedReviewCount = 20, 3
	collapsedReturnTime                  = 100 * time.Millisecond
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
	// returns and acceptances are those since reviewedAt, of the changes that were admitted after loweredAt.
	reviewedAt, loweredAt fabric.Instant
	returns, acceptances  sampleCounts
	// collapsedCount is the number of the latest reviews that have found collapsedDepth.
	collapsedCount int
	// The next token is for a move if isMoveTurn, and else for the first rack from the index turn on.
	isMoveTurn bool
	turn       int
}

func (t *throttle) isActive() bool { return t.rate > 0 }

// sampleCounts counts some delays, and those of them that exceed their target.
type sampleCounts struct{ count, lateCount int }

func (counts *sampleCounts) add(isLate bool) {
	if counts.count++; isLate {
		counts.lateCount++
	}
}

func (counts sampleCounts) areMostlyLate() bool { return 2*counts.lateCount > counts.count }

func (t *throttle) getTargetReturnTime() time.Duration {
	if t.isActive() {
		return throttledReturnTime
	}
	return targetReturnTime
}

// recordReturn follows the return of a change that was admitted returnTime ago.
func (t *throttle) recordReturn(now fabric.Instant, returnTime time.Duration) {
	if now.Add(-returnTime) >= t.loweredAt {
		t.returns.add(returnTime > t.getTargetReturnTime() || t.collapsedCount >= collapsedReviewCount && returnTime > collapsedReturnTime)
	}
}

// recordAcceptance follows the acceptance of a change that was admitted at admittedAt.
func (t *throttle) recordAcceptance(now, admittedAt fabric.Instant) {
	if admittedAt >= t.loweredAt {
		t.acceptances.add(now.Sub(admittedAt) > t.getTargetReturnTime()+acceptanceMargin)
	}
}

// reviewRate follows the delays of the changes and the run queue of host. admittedRate is the recent rate of admissions.
func (t *throttle) reviewRate(now fabric.Instant, admittedRate int, host node.Host) {
	if now.Sub(t.reviewedAt) < throttleInterval {
		return
	}
	isLate, hasReturns := t.returns.areMostlyLate() || t.acceptances.areMostlyLate(), t.returns.count > 0
	t.reviewedAt, t.returns, t.acceptances = now, sampleCounts{}, sampleCounts{}
	isLimitable := t.isActive() || admittedRate > minThrottleRate
	if t.collapsedCount++; !isLimitable || host == nil || host.GetRunQueueDepth(now) < collapsedDepth {
		t.collapsedCount = 0
	}
	switch {
	case isLate && isLimitable && node.IsSaturated(host, now):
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
func (announcer *announcer) selectRack(hostSlotCount int) *rack {
	if announcer.throttle.isMoveTurn {
		return announcer.findOldestMove(hostSlotCount)
	}
	// A burst has changes in every rack, so another tenant would wait for a whole rotation.
	if rack := announcer.findNextChange(hostSlotCount, (*tenantShares).isQuiet); rack != nil {
		return rack
	}
	return announcer.findNextChange(hostSlotCount, (*tenantShares).hasRoom)
}

func (rack *rack) hasFreeSlot(hostSlotCount int) bool {
	return rack.window.canPop(hostSlotCount) && rack.urgentCost < rackStepBudget
}

func (announcer *announcer) findOldestMove(hostSlotCount int) (oldest *rack) {
	for index := range announcer.host.racks {
		rack := &announcer.host.racks[index]
		if moves := rack.window.waiting.moves; len(moves) > 0 && rack.hasFreeSlot(hostSlotCount) && (oldest == nil || moves[0].queuedAt < oldest.window.waiting.moves[0].queuedAt) {
			oldest = rack
		}
	}
	return oldest
}

// findNextChange gives the turn to the next rack that has a change in backlog.others of a tenant segment for which isReady holds.
func (announcer *announcer) findNextChange(hostSlotCount int, isReady func(*tenantShares, fabric.VNI) bool) *rack {
	t, racks := &announcer.throttle, announcer.host.racks
	for offset := range racks {
		index := (t.turn + offset) % len(racks)
		if rack := &racks[index]; rack.hasFreeSlot(hostSlotCount) &&
			rack.window.waiting.others.SkipToKeyFunc(func(vni fabric.VNI) bool { return isReady(announcer.getShares(rack), vni) }) {
			t.turn = index
			return rack
		}
	}
	return nil
}
