package learning

import (
	"cmp"
	"maps"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/edge/tenants"
)

// JoinTasks holds the learning that depends on the table of an unfinished join.
type JoinTasks struct {
	learner *Learner
	// joinTasks holds the tasks that started during the join of their tenant segment, among others that have ended.
	joinTasks map[fabric.VNI][]*task
	// joinDeletions holds the deletions whose ack depends on the table of a join.
	joinDeletions map[localKey]packet.Announcement
	// verifications holds the learning tasks from the last VerifyJoinRoutes, among others that have ended.
	verifications []*task
}

// addJoinTask makes added wait for the record of its address.
func (joins *JoinTasks) addJoinTask(added *task) {
	joins.learner.tenants.RequireAddress(added.segment, added.MAC)
	added.isJoinTask = true
	tasks := joins.joinTasks[added.VNI]
	if len(tasks) > 2*int(added.segment.TaskCount) {
		tasks = slices.DeleteFunc(tasks, func(t *task) bool { return !joins.learner.isCurrent(t) })
	}
	if joins.joinTasks == nil {
		joins.joinTasks = map[fabric.VNI][]*task{}
	}
	joins.joinTasks[added.VNI] = append(tasks, added)
}

// addJoinDeletion keeps deletion until the join ends, because the switch may leave the tenant segment before the rack repeats it.
func (joins *JoinTasks) addJoinDeletion(local localKey, deletion *packet.Announcement) {
	if joins.joinDeletions == nil {
		joins.joinDeletions = map[localKey]packet.Announcement{}
	}
	if len(joins.joinDeletions) < taskBudget {
		joins.joinDeletions[local] = *deletion
	}
}

func (joins *JoinTasks) resumeJoinDeletions(now fabric.Instant, vni fabric.VNI) {
	learner := joins.learner
	var keys []localKey
	for local := range joins.joinDeletions {
		if local.VNI == vni {
			keys = append(keys, local)
		}
	}
	slices.SortFunc(keys, func(left, right localKey) int {
		return cmp.Or(left.Compare(right.Key), cmp.Compare(left.rack, right.rack))
	})
	for _, local := range keys {
		deletion := joins.joinDeletions[local]
		delete(joins.joinDeletions, local)
		if l := learner.links.Find(local.rack); l != nil && learner.IsOnline {
			learner.receiveAnnouncement(now, l, &deletion)
		}
	}
}

// ResumeJoinTasks follows the arrival of the table of tenant, or of some of its keys.
func (joins *JoinTasks) ResumeJoinTasks(now fabric.Instant, tenant *tenants.Segment) {
	learner := joins.learner
	learner.neighborCache.hasBindings = learner.neighborCache.hasBindings || tenant.Bindings != nil
	tasks := joins.joinTasks[tenant.VNI()]
	joins.forgetJoinTasks(tenant.VNI())
	for _, t := range tasks {
		if t.isJoinTask = false; tenant.IsResolved(t.MAC) {
			joins.resumeJoinTask(now, t)
		} else if learner.isCurrent(t) {
			joins.addJoinTask(t)
		}
	}
	joins.resumeJoinDeletions(now, tenant.VNI())
}

// VerifyJoinRoutes confirms the VMs again whose routes were acknowledged during a join.
// Only reflectors have those routes, and their racks announce them no more.
func (joins *JoinTasks) VerifyJoinRoutes(now fabric.Instant) {
	for _, vni := range slices.Sorted(maps.Keys(joins.joinTasks)) {
		for _, t := range slices.Clone(joins.joinTasks[vni]) {
			if joins.learner.isCurrent(t) && t.isAcknowledged && !t.route.Record.IsWithdrawn() {
				joins.learner.abandonRoute(now, t)
			}
		}
	}
	joins.verifications = nil
	for _, t := range joins.learner.timers {
		if t.purpose == purposeLearn {
			joins.verifications = append(joins.verifications, t)
		}
	}
}

// IsVerifying reports whether some VM that was being probed at VerifyJoinRoutes still is, on a link that answers.
// A task without an IP waits for a join, which waits for this. One in the backoff of a duplicate sends no probe, and the table has its address.
func (joins *JoinTasks) IsVerifying(now fabric.Instant) bool {
	for index, t := range slices.Backward(joins.verifications) {
		if joins.learner.isCurrent(t) && !joins.learner.links.IsSilent(now, t.link) && !t.isAwaitingIP && (t.round != 0 || now >= joins.learner.getReclaimTime(t)) {
			return true
		}
		joins.verifications = joins.verifications[:index]
	}
	joins.verifications = nil
	return false
}

func (joins *JoinTasks) forgetJoinTasks(vni fabric.VNI) {
	if delete(joins.joinTasks, vni); len(joins.joinTasks) == 0 {
		// A map keeps its largest size.
		joins.joinTasks = nil
	}
}

func (joins *JoinTasks) resumeJoinTask(now fabric.Instant, t *task) {
	learner := joins.learner
	record, isKnown := t.segment.Get(t.MAC)
	if isKnown && learner.isCurrent(t) {
		learner.ReviewTasks(now, &record)
	}
	switch order := record.CompareVersion(&t.route.Record); {
	case !learner.isCurrent(t):
	case !t.isAcknowledged:
		learner.resumeLookups(now, t.segment, t.MAC)
	case order < 0, order == 0 && t.route.Record.IsWithdrawn() && !record.IsWithdrawn():
		// The reflectors have lost the route during the join, and no table has a copy.
		learner.abandonRoute(now, t)
	default:
		learner.finishAdvertisement(now, t)
	}
}
