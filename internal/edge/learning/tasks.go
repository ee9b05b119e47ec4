package learning

import (
	"container/heap"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/edge/feeds"
	"bilvane.example/evpn/internal/edge/links"
	"bilvane.example/evpn/internal/edge/tenants"
)

const (
	// MaxTasks bounds the addresses that a switch is probing or advertising at one time.
	MaxTasks = 1 << 17
	// At most taskBudget tasks run per taskInterval, so that their probes fit a rack's socket buffer.
	taskBudget   = 128
	taskInterval = 2 * time.Millisecond
)

// localKey is an address in one of this switch's racks.
type localKey struct {
	fabric.Key
	rack fabric.RackID
}

type purpose uint8

const (
	// purposeLearn follows a frame from a VM that the table does not have in that rack.
	purposeLearn purpose = iota
	// purposeReclaim follows a record that takes an address away from one of this switch's racks.
	purposeReclaim
	// purposeAge checks that a VM is still there.
	purposeAge
	// purposeAdvertise waits for a reflector's acknowledgement.
	purposeAdvertise
)

// task is the work in progress on one localKey.
type task struct {
	localKey
	link    *links.Link
	segment *tenants.Segment
	purpose purpose
	ip      fabric.IPv4

	// startedAt is when an aging task read agedRecord, or when any other task sent its last round of probes.
	startedAt fabric.Instant
	round     int
	nonce     uint32
	// senderIP is the last IP that the VM has used in ARP during this task. Unlike ip, it is certainly the VM's,
	// unless isSenderIPStale: the task has waited for a reflector or its link since, so the IP may have failed over.
	senderIP        fabric.IPv4
	isSenderIPStale bool
	// expiredIP is an IP of the record that has timed out, and that the next route does not inherit.
	expiredIP fabric.IPv4
	// isFromFrame is false for a learning task that must renew the number even if the table has this location epoch.
	isFromFrame bool
	// isAwaitingClock means that the next round is due as soon as its answer can claim a number.
	isAwaitingClock bool
	// knownAt is a fabric time by which the table had knownSequence.
	knownSequence fabric.Sequence
	knownAt       fabric.Timestamp
	// announcement is packet.LastSeen.Announcement of the VM's last frame.
	announcement uint32
	// isAcknowledged means that the advertisement waits only for the join, whose table tells whether it has won.
	isAcknowledged bool
	// isJoinTask means that JoinTasks lists the task.
	isJoinTask bool
	// isAccepted means that the rack has been sent its ack, and has not announced the VM again.
	isAccepted bool
	// isAwaitingIP means that the task has no IP to probe.
	isAwaitingIP bool
	// hasLostReplies makes every round send probesPerRound probes.
	hasLostReplies bool
	// notice is what a learning or reclaiming task has last told the rack.
	notice notice
	// isRejected means that the rack has answered a probe with a version that the table has beaten.
	isRejected bool
	// missedRoundCount counts the rounds of an aging task since the last answer that postponed it.
	missedRoundCount int

	// agedRecord is what the table had when an aging task last read it.
	agedRecord fabric.Address
	// hasExpired means that agedRecord has outlasted the expiry of its rack, and the rack has not been asked for it since.
	hasExpired bool

	// route is what is being advertised, and isManaged whether the rack awaits an ack on it.
	route     feeds.Route
	isManaged bool

	dueAt fabric.Instant
	// position is 1 + the index in learner.timers, or 0.
	position int
}

func (learner *Learner) getFilterSlot(key fabric.Key) *uint16 {
	return &learner.filter[(uint64(key.MAC)^uint64(key.VNI)<<40)*0x9e3779b97f4a7c15>>53]
}

type taskHeap []*task

func (h taskHeap) Len() int           { return len(h) }
func (h taskHeap) Less(i, j int) bool { return h[i].dueAt < h[j].dueAt }

func (h taskHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].position, h[j].position = i+1, j+1
}

func (h *taskHeap) Push(element any) {
	if t, isTask := element.(*task); isTask {
		*h = append(*h, t)
		t.position = len(*h)
	}
}

func (h *taskHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], *h, t.position = nil, (*h)[:last], 0
	return t
}

// startTask replaces any task on key. It returns nil if there are too many.
func (learner *Learner) startTask(l *links.Link, tenant *tenants.Segment, key fabric.Key, purpose purpose, ip fabric.IPv4) *task {
	local := localKey{key, l.Rack}
	if previous := learner.tasks[local]; previous != nil {
		learner.endTask(previous)
	} else if len(learner.tasks) >= MaxTasks {
		learner.Counters.LearningRefused++
		return nil
	}
	t := &task{localKey: local, link: l, segment: tenant, purpose: purpose, ip: ip, nonce: learner.takeNonce()}
	learner.tasks[local] = t
	learner.peakCount = max(learner.peakCount, len(learner.tasks))
	tenant.TaskCount++
	if !tenant.IsResolved(key.MAC) {
		learner.Joins.addJoinTask(t)
	}
	*learner.getFilterSlot(key)++
	return t
}

func (learner *Learner) endTask(t *task) {
	if t.position != 0 {
		heap.Remove(&learner.timers, t.position-1)
	}
	t.route.Cancel()
	delete(learner.tasks, t.localKey)
	if t.segment.TaskCount--; t.segment.TaskCount == 0 {
		learner.Joins.forgetJoinTasks(t.VNI)
	}
	*learner.getFilterSlot(t.Key)--
	if len(learner.tasks) == 0 && learner.peakCount > taskBudget {
		// A map keeps its largest size.
		learner.tasks, learner.timers, learner.peakCount = map[localKey]*task{}, nil, 0
	}
}

func (learner *Learner) schedule(t *task, dueAt fabric.Instant) {
	if t.dueAt = dueAt; t.position == 0 {
		heap.Push(&learner.timers, t)
	} else {
		heap.Fix(&learner.timers, t.position-1)
	}
}

// isBacklogged reports whether retries would be many and would meet a saturated host. A few tasks are
// moves, whose deadline matters more than the load of their retries.
func (learner *Learner) isBacklogged(now fabric.Instant) bool {
	return len(learner.tasks) > taskBudget/4 && node.IsSaturated(learner.Stall.Host, now)
}

// ResumeTasks makes the tasks due that have waited for a reflector or a link, and ends each backoff.
func (learner *Learner) ResumeTasks(now fabric.Instant) {
	// The moves get the budget first.
	for _, isLearning := range [...]bool{true, false} {
		for _, t := range learner.timers {
			if (t.dueAt == fabric.Never || t.notice.retryCount > 0) && (t.purpose == purposeLearn) == isLearning {
				t.dueAt, t.notice.retryCount = learner.budget.reserve(now), 0
			}
		}
	}
	heap.Init(&learner.timers)
}

// runTasks runs the tasks that are due, and returns the next deadline.
func (learner *Learner) runTasks(now fabric.Instant) fabric.Instant {
	for budget := taskBudget; len(learner.timers) > 0 && learner.timers[0].dueAt <= now; budget-- {
		if budget == 0 {
			learner.resumeAt = now.Add(taskInterval)
		}
		if now < learner.resumeAt {
			return learner.resumeAt
		}
		learner.prober.runProbeTask(now, learner.timers[0])
	}
	if len(learner.timers) > 0 && learner.timers[0].isAwaitingClock {
		return learner.timers[0].dueAt
	}
	return fabric.Never
}

// MayHaveTask reports whether key may have a task in some rack. It reads no map.
func (learner *Learner) MayHaveTask(key fabric.Key) bool { return *learner.getFilterSlot(key) > 0 }

// MayAffectTask reports whether source may have a task, which a frame from it would advance.
func (learner *Learner) MayAffectTask(source fabric.Key) bool {
	return learner.MayHaveTask(source) && learner.hasTaskIn(source.VNI)
}

func (learner *Learner) hasTaskIn(vni fabric.VNI) bool {
	tenant := learner.tenants.Find(vni)
	return tenant != nil && tenant.TaskCount > 0
}
