package learning

import (
	"cmp"
	"maps"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/edge/tenants"
)

// addJoinTask makes added wait for the record of its address.
func (learner *Learner) addJoinTask(added *task) {
	learner.tenants.RequireAddress(added.segment, added.MAC)
	tasks := learner.joinTasks[added.VNI]
	if len(tasks) > 2*int(added.segment.TaskCount) {
		tasks = slices.DeleteFunc(tasks, func(t *task) bool { return !learner.isCurrent(t) })
	}
	if learner.joinTasks == nil {
		learner.joinTasks = map[fabric.VNI][]*task{}
	}
	learner.joinTasks[added.VNI] = append(tasks, added)
}

// addJoinDeletion keeps deletion until the join ends, because the switch may leave the tenant segment before the rack repeats it.
func (learner *Learner) addJoinDeletion(local localKey, deletion *packet.Announcement) {
	if learner.joinDeletions == nil {
		learner.joinDeletions = map[localKey]packet.Announcement{}
	}
	if len(learner.joinDeletions) < taskBudget {
		learner.joinDeletions[local] = *deletion
	}
}

func (learner *Learner) resumeJoinDeletions(now fabric.Instant, vni fabric.VNI) {
	var keys []localKey
	for local := range learner.joinDeletions {
		if local.VNI == vni {
			keys = append(keys, local)
		}
	}
	slices.SortFunc(keys, func(left, right localKey) int {
		return cmp.Or(left.Compare(right.Key), cmp.Compare(left.rack, right.rack))
	})
	for _, local := range keys {
		deletion := learner.joinDeletions[local]
		delete(learner.joinDeletions, local)
		if l := learner.links.Find(local.rack); l != nil && learner.IsOnline {
			learner.receiveAnnouncement(now, l, &deletion)
		}
	}
}

// ResumeJoinTasks follows the arrival of the table of tenant, or of some of its keys.
func (learner *Learner) ResumeJoinTasks(now fabric.Instant, tenant *tenants.Segment) {
	learner.neighborCache.hasBindings = learner.neighborCache.hasBindings || tenant.Bindings != nil
	tasks := learner.joinTasks[tenant.VNI()]
	learner.forgetJoinTasks(tenant.VNI())
	for _, t := range tasks {
		if tenant.IsResolved(t.MAC) {
			learner.resumeJoinTask(now, t)
		} else if learner.isCurrent(t) {
			learner.addJoinTask(t)
		}
	}
	learner.resumeJoinDeletions(now, tenant.VNI())
}

// VerifyJoinRoutes confirms the VMs again whose routes were acknowledged during a join, and reports whether there are any.
// Only reflectors have those routes, and their racks announce them no more.
func (learner *Learner) VerifyJoinRoutes(now fabric.Instant) (hasRoutes bool) {
	for _, vni := range slices.Sorted(maps.Keys(learner.joinTasks)) {
		for _, t := range slices.Clone(learner.joinTasks[vni]) {
			if learner.isCurrent(t) && t.isAcknowledged && !t.route.Record.IsWithdrawn() {
				learner.abandonRoute(now, t)
				hasRoutes = true
			}
		}
	}
	return hasRoutes
}

func (learner *Learner) forgetJoinTasks(vni fabric.VNI) {
	if delete(learner.joinTasks, vni); len(learner.joinTasks) == 0 {
		// A map keeps its largest size.
		learner.joinTasks = nil
	}
}

func (learner *Learner) resumeJoinTask(now fabric.Instant, t *task) {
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
