package reflector

import (
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/replication/replica"
)

const (
	// A switch that has not read for slotTimeout gives up its slot among the maxSynchronizations.
	// On a saturated host there are fewer, and the timeout grows with the run queue, in which the switch may only be waiting.
	maxSynchronizations, maxSaturatedSynchronizations = 12, 3
	slotTimeout                                       = 50 * time.Millisecond
	bulkRetryInterval                                 = 3 * time.Millisecond
	// fillInterval batches the chunks of a fill, because each write wakes the switch.
	fillInterval = 40 * time.Millisecond
)

// bulk schedules the answers to the peers' requests.
type bulk struct {
	reflector *Reflector
	// requesters holds the peers that have unanswered requests, in the order of their arrival. turn is the
	// index that was last offered a chunk.
	requesters []*peer
	turn       int
	// fillTurn is the same for the fills.
	fillTurn int
}

// addRequester follows each request of p.
func (b *bulk) addRequester(p *peer) {
	if !p.isRequester {
		p.isRequester, b.requesters = true, append(b.requesters, p)
	}
}

// acceptsAnswers includes a suspended reflector. If this one stalls again and again, the other's recovery still waits for its answers.
func (p *peer) acceptsAnswers() bool {
	return !p.isClosed && (!p.isAbsent || p.neighbor != nil && !p.IsTestingTransport())
}

// classifyRequests reports whether the next answer of p is one that a move may wait for, or part of a synchronization.
// After a tenant's burst every switch compares one large table, and all of them merging at once would delay the other tenants.
func (p *peer) classifyRequests(now fabric.Instant) (isShort, isLong bool) {
	if !p.acceptsAnswers() {
		return false, false
	}
	count := p.replica.CountRequests(now)
	isLong = count > replica.MaxShortCount || count > 0 && p.neighbor == nil && p.replica.IsRepairLarge()
	return count > 0 && !isLong, isLong
}

// synchronizationClass orders the switches' long requests.
type synchronizationClass uint8

const (
	joinClass synchronizationClass = iota
	activeRepairClass
	standbyRepairClass
	synchronizationClassCount
)

func (p *peer) getSynchronizationClass() synchronizationClass {
	switch {
	case p.replica.HasJoins():
		return joinClass
	case p.isActive:
		return activeRepairClass
	}
	return standbyRepairClass
}

// sendBulk serves the short requests in turn, then reflectors, then a few switches' synchronizations. It
// returns now if the budget ended before the work did.
func (b *bulk) sendBulk(now fabric.Instant) fabric.Instant {
	r := b.reflector
	budget, window := r.parameters.BulkBudget, r.parameters.BulkWindow
	reserve := budget / 4
	b.requesters = slices.DeleteFunc(b.requesters, func(p *peer) bool {
		p.isRequester = !p.isClosed && (p.replica.HasRequests() || p.replica.HasFills())
		return !p.isRequester
	})
	for idleCount := 0; idleCount < len(b.requesters) && budget > reserve; idleCount++ {
		b.turn = (b.turn + 1) % len(b.requesters)
		p := b.requesters[b.turn]
		if isShort, _ := p.classifyRequests(now); isShort && p.GetBacklog() < window {
			idleCount, budget = -1, budget-p.replica.SendAnswers()
		}
	}
	for _, p := range b.requesters {
		for p.neighbor != nil && p.acceptsAnswers() && budget > reserve && p.replica.CountRequests(now) > 0 && p.GetBacklog() < window {
			budget -= p.replica.SendAnswers()
		}
	}
	if budget <= reserve {
		return min(now, b.sendSynchronizations(now, reserve))
	}
	if deadline := b.sendSynchronizations(now, budget); deadline != fabric.Never {
		return min(deadline, b.sendFills(now, reserve/4))
	}
	return b.sendFills(now, budget)
}

// sendFills serves the fills in turn, each up to its rate. No frame waits for them.
func (b *bulk) sendFills(now fabric.Instant, budget int) fabric.Instant {
	deadline := fabric.Never
	for range b.requesters {
		b.fillTurn = (b.fillTurn + 1) % len(b.requesters)
		p := b.requesters[b.fillTurn]
		for cost := 1; cost > 0 && !p.isAbsent && p.GetBacklog() < b.reflector.parameters.BulkWindow; {
			cost = p.replica.SendFill(now)
			budget -= cost
			if budget <= 0 {
				return now
			}
		}
		if p.replica.HasFills() {
			deadline = now.Add(fillInterval)
		}
	}
	return deadline
}

// sendSynchronizations finishes a few switches before it starts on the next. A switch merges three
// times faster with warm caches, and each one being served is a runnable process. Joins go first, then active feeds.
func (b *bulk) sendSynchronizations(now fabric.Instant, budget int) fabric.Instant {
	r := b.reflector
	usedSlots, deadline := 0, fabric.Never
	for class := range synchronizationClassCount {
		for _, p := range b.requesters {
			_, isLong := p.classifyRequests(now)
			if p.neighbor != nil || !isLong || p.getSynchronizationClass() != class {
				continue
			}
			if usedSlots == maxSynchronizations || usedSlots >= maxSaturatedSynchronizations && node.IsSaturated(r.stall.Host, now) {
				return now.Add(bulkRetryInterval)
			}
			for ; isLong && p.GetBacklog() < r.parameters.BulkWindow; _, isLong = p.classifyRequests(now) {
				p.servedAt = now
				if budget -= p.replica.SendAnswers(); budget <= 0 {
					return now
				}
			}
			if !isLong {
				deadline = now
			} else if !r.stall.HasElapsed(now, p.servedAt.Add(slotTimeout)) {
				usedSlots++
			}
		}
	}
	return deadline
}
