package rack

import (
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
)

const (
	// The budget of one bulk step starts at firstStepBudget, and stays within these bounds.
	minStepBudget, firstStepBudget, maxStepBudget = 8 * datagramCost, 64 * datagramCost, 500 * datagramCost
	// stepBudgetIncrease is added per pacingInterval without congestion.
	stepBudgetIncrease = 6 * datagramCost
	pacingInterval     = 25 * time.Millisecond
	// One overdue link may have failed. More than one in overdueShare means congestion.
	overdueShare = 64
	// With one unit of budget per vmsPerBudgetUnit VMs, a saturated host announces them all in about 50 s.
	vmsPerBudgetUnit = 56
	// A rack with fullRackFactor times the mean backlog of the others has a turn in every step.
	fullRackFactor = 4
	// The window of bulk announcing is minInFlight plus the acks of the current ackInterval and of the two before it.
	minInFlight, ackInterval = 512, 200 * time.Millisecond
)

// pacer is the congestion control of bulk announcing: additive increase, multiplicative decrease.
// Announcements share their path with BFD, and a link that they make fail causes more of them. So
// overdue BFD packets are the signal (journal/mass-reconnection.md).
type pacer struct {
	budget    int
	updatedAt fabric.Instant
	// completedCounts holds the sum of vmTable.completedCount at the start of each ackInterval, oldest first. The last is from sampledAt.
	completedCounts [3]int
	sampledAt       fabric.Instant
	// lostCount estimates the announcements in flight that get no ack before their retry. That follows the first announcement of every
	// other VM of the rack, so they must not fill the window.
	lostCount int
	sample    lossSample
}

// lossSample is one bulk announcement. If it has an ack after learningTime, the earlier ones that have none count as lost.
type lossSample struct {
	// rack is nil while there is no sample.
	rack   *rack
	slot   slot
	sentAt fabric.Instant
	// sentCount is the result of countSent at sentAt.
	sentCount int
}

// countSent returns the number of announcements that have ever been in flight, and of those that are no longer.
func (announcer *announcer) countSent() (sentCount, completedCount int) {
	for index := range announcer.host.racks {
		vms := &announcer.host.racks[index].vms
		sentCount, completedCount = sentCount+vms.completedCount+vms.inFlightCount, completedCount+vms.completedCount
	}
	return sentCount, completedCount
}

// updateLostCount evaluates the sample once it is due.
func (p *pacer) updateLostCount(now fabric.Instant, inFlightCount, sentCount int) {
	if sample := p.sample; sample.rack != nil && now.Sub(sample.sentAt) >= learningTime {
		if entries := sample.rack.vms.entries; int(sample.slot) < len(entries) && entries[sample.slot].phase != phaseInFlight {
			p.lostCount = max(p.lostCount, inFlightCount-(sentCount-sample.sentCount))
		}
		p.sample = lossSample{}
	}
	p.lostCount = min(p.lostCount, inFlightCount, maxInFlight)
}

// exceedsWindow reports whether more announcements are in flight than the fabric has acknowledged in about 500 ms. Each reflector merges those of
// all processes, so fixed windows would together queue for longer than every timeout (journal/cold-start-at-the-target.md). On a saturated host, acks are late at any rate.
func (announcer *announcer) exceedsWindow(now fabric.Instant) bool {
	p, inFlightCount := &announcer.pacer, announcer.countInFlight()
	sentCount, completedCount := announcer.countSent()
	p.updateLostCount(now, inFlightCount, sentCount)
	inFlightCount -= p.lostCount
	if elapsed := now.Sub(p.sampledAt); elapsed > learningTime {
		p.completedCounts, p.sampledAt = [...]int{completedCount, completedCount, completedCount}, now
	} else if elapsed >= ackInterval {
		p.completedCounts, p.sampledAt = [...]int{p.completedCounts[1], p.completedCounts[2], completedCount}, now
	}
	return inFlightCount > maxInFlight || inFlightCount > minInFlight+max(0, completedCount-p.completedCounts[0]) && !node.IsSaturated(announcer.host.environment.Host, now)
}

// updateStepBudget returns the budget of the bulk step at now.
func (announcer *announcer) updateStepBudget(now fabric.Instant) int {
	p := &announcer.pacer
	switch elapsed := now.Sub(p.updatedAt); {
	case elapsed < pacingInterval:
		return p.budget
	case p.updatedAt == 0 || elapsed > learningTime:
		p.budget = firstStepBudget
	case announcer.hasBacklog(), announcer.exceedsWindow(now) && !node.IsSaturated(announcer.host.environment.Host, now):
		p.budget = max(minStepBudget, p.budget/2)
	case announcer.isCongested(now):
		p.budget = max(announcer.getCongestedBudget(now), p.budget/2)
	default:
		p.budget = min(maxStepBudget, p.budget+stepBudgetIncrease)
	}
	p.updatedAt = now
	return p.budget
}

// getCongestedBudget returns the least budget without a backlog. A saturated host already has only one step per maxBulkPause.
// Small steps would then keep a cold start in small batches, whose cost sustains the saturation (journal/mesh-cost.md). So
// they grow with the VMs, and all processes finish at about the same time.
func (announcer *announcer) getCongestedBudget(now fabric.Instant) int {
	if !node.IsSaturated(announcer.host.environment.Host, now) {
		return minStepBudget
	}
	vmCount := 0
	for index := range announcer.host.racks {
		vmCount += len(announcer.host.racks[index].vms.entries)
	}
	return min(max(minStepBudget, vmCount/vmsPerBudgetUnit), maxStepBudget)
}

// runBulkTimers is one turn of rack, and returns its cost.
func (announcer *announcer) runBulkTimers(now fabric.Instant, rack *rack, budget int) (cost int) {
	for cost < min(rackStepBudget, budget) && rack.bulk.getDeadline() <= now {
		due := rack.bulk.pop()
		inFlightCount := rack.vms.inFlightCount
		if cost += announcer.runTimer(now, rack, due); announcer.pacer.sample.rack == nil && rack.vms.inFlightCount > inFlightCount {
			sentCount, _ := announcer.countSent()
			announcer.pacer.sample = lossSample{rack, due.slot, now, sentCount}
		}
	}
	return cost
}

// serveFullestRack returns nil if no backlog stands out. A turn is bounded, so with equal turns a large rack would only begin
// when the others end, and then be slow alone.
func (announcer *announcer) serveFullestRack(now fabric.Instant, budget int) (cost int, fullest *rack) {
	racks, timerCount := announcer.host.racks, 0
	fullest = &racks[0]
	for index := range racks {
		timerCount += len(racks[index].bulk)
		if len(racks[index].bulk) > len(fullest.bulk) {
			fullest = &racks[index]
		}
	}
	if otherCount := timerCount - len(fullest.bulk); otherCount == 0 || len(fullest.bulk)*(len(racks)-1) < fullRackFactor*otherCount {
		return 0, nil
	}
	return announcer.runBulkTimers(now, fullest, budget), fullest
}

// hasBacklog reports whether changes wait for the fabric. They go before announcements that only repeat.
func (announcer *announcer) hasBacklog() bool {
	for index := range announcer.host.racks {
		if rack := &announcer.host.racks[index]; rack.window.waiting.Count() > 0 && rack.bestPreference.hasReflector() {
			return true
		}
	}
	return false
}

func (announcer *announcer) isCongested(now fabric.Instant) bool {
	linkCount, overdueCount := 0, 0
	for rackIndex := range announcer.host.racks {
		for index := range announcer.host.racks[rackIndex].links {
			link := &announcer.host.racks[rackIndex].links[index]
			linkCount++
			if idleTime := now.Sub(link.heardAt); link.hasCarrier && idleTime > announcer.host.lag.bfdInterval*3/2 && idleTime < learningTime {
				overdueCount++
			}
		}
	}
	return overdueCount > 1+linkCount/overdueShare
}
