package paths

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
)

// A switch can lack a path to hundreds of racks at once, and a round of requests for one costs up to 13. Rounds beyond
// the budget wait, and their classes take turns. So neither another tenant segment nor a dead rack delays a search for long.

const (
	// probeBudget bounds the path requests that a switch originates per BFD interval. Background rounds may use half of it.
	probeBudget = 128
	// roundQueueCapacity bounds each queue of rounds. One class gets half, which is more than the racks of the reference fabric.
	roundQueueCapacity = 8192
)

// roundClass is the set of rounds that share one turn.
type roundClass struct {
	vni         fabric.VNI
	isBroadcast bool
	// isUnheard means that no reflector hears any switch of the rack, and hasFailed that its search has failed since its last path.
	isUnheard, hasFailed bool
}

func (class roundClass) isBackground() bool { return class.isBroadcast || class.hasFailed }

func (rack *Rack) isUnheard() bool {
	return !slices.ContainsFunc(rack.members, func(m member) bool { return m.remote.IsReachable() })
}

type roundKey struct {
	rack  *Rack
	class roundClass
}

// round is one set of requests that a frame has asked for at neededAt. It skips ingress.
type round struct {
	neededAt       fabric.Instant
	ingress        fabric.RouterID
	includesRelays bool
}

type roundBudget struct {
	// requestCount is the number of requests in the interval that ends at intervalEnd.
	requestCount int
	intervalEnd  fabric.Instant
	// waiting has the latest round of each key in urgent and background.
	waiting            map[roundKey]round
	urgent, background fabric.FairQueue[roundClass, roundKey]
}

// startRound sends next, or queues it if the budget of its class is spent.
func (finder *pathState) startRound(now fabric.Instant, key roundKey, next round) {
	budget := &finder.budget
	queue, limit := &budget.urgent, probeBudget
	if key.class.isBackground() {
		queue, limit = &budget.background, probeBudget/2
	}
	switch previous, isWaiting := budget.waiting[key]; {
	case budget.requestCount < limit:
		finder.sendRound(now, key.rack, next)
	case isWaiting:
		next.includesRelays = next.includesRelays || previous.includesRelays
		budget.waiting[key] = next
	case queue.HasRoom(key.class, roundQueueCapacity):
		if budget.waiting == nil {
			budget.waiting = map[roundKey]round{}
		}
		budget.waiting[key] = next
		queue.Push(key.class, key)
	}
}

// renewBudget starts a new interval with the rounds that wait.
func (finder *pathState) renewBudget(now fabric.Instant) {
	budget := &finder.budget
	budget.requestCount, budget.intervalEnd = 0, now.Add(finder.selector.Config.BFDInterval)
	finder.sendWaitingRounds(now, &budget.background, probeBudget/2)
	finder.sendWaitingRounds(now, &budget.urgent, probeBudget)
}

// sendWaitingRounds skips a round whose frame can no longer be held, or that another class has sent since.
func (finder *pathState) sendWaitingRounds(now fabric.Instant, queue *fabric.FairQueue[roundClass, roundKey], limit int) {
	for budget := &finder.budget; queue.Count() > 0 && budget.requestCount < limit; {
		key := queue.Pop()
		next, search := budget.waiting[key], finder.searches[key.rack.ID]
		if delete(budget.waiting, key); search != nil && search.probedAt < next.neededAt && now.Sub(next.neededAt) < MaxHoldTime {
			finder.sendRound(now, key.rack, next)
		}
	}
}
