package edge

import (
	"slices"

	"bilvane.example/evpn/internal/edge/tenants"
	"bilvane.example/evpn/internal/fabric"
)

func (s *Switch) addJoinTask(added *task) {
	tasks := s.learner.joinTasks[added.VNI]
	if len(tasks) > 2*int(added.segment.TaskCount) {
		tasks = slices.DeleteFunc(tasks, func(t *task) bool { return !s.isCurrent(t) })
	}
	if s.learner.joinTasks == nil {
		s.learner.joinTasks = map[fabric.VNI][]*task{}
	}
	s.learner.joinTasks[added.VNI] = append(tasks, added)
}

// resumeJoinTasks follows the arrival of the table of tenant.
func (s *Switch) resumeJoinTasks(now fabric.Instant, tenant *tenants.Segment) {
	s.prober.hasBindings = s.prober.hasBindings || tenant.Bindings != nil
	tasks := s.learner.joinTasks[tenant.VNI()]
	s.forgetJoinTasks(tenant.VNI())
	for _, t := range tasks {
		s.resumeJoinTask(now, t)
	}
}

func (s *Switch) forgetJoinTasks(vni fabric.VNI) {
	if delete(s.learner.joinTasks, vni); len(s.learner.joinTasks) == 0 {
		// A map keeps its largest size.
		s.learner.joinTasks = nil
	}
}

func (s *Switch) resumeJoinTask(now fabric.Instant, t *task) {
	record, isKnown := t.segment.Get(t.MAC)
	if isKnown && s.isCurrent(t) {
		s.reviewTasks(now, &record)
	}
	switch {
	case !s.isCurrent(t):
	case !t.isAcknowledged:
		s.resumeLookups(now, t.segment, t.MAC)
	case record.Sequence < t.record.Sequence:
		// The reflectors have lost the route during the join, and no table has a copy.
		s.abandonRoute(now, t)
	default:
		s.finishAdvertisements(now, []*task{t})
	}
}
