package web

import (
	"time"

	"bilvane.example/evpn/api"
)

// routineDuration is how long routine work may last without progress before its node is unhealthy.
const routineDuration = 10 * time.Second

// reasonKey is a reason of one node, without its count.
type reasonKey struct {
	nodeName string
	reason   api.Reason
}

// reasonProgress is the last count of a reason, and when the reason appeared or its count last fell.
type reasonProgress struct {
	count      int
	progressAt time.Time
}

// reasonTracker tells work that is stuck from work in progress, which a busy node has in every observation.
type reasonTracker struct {
	observedAt time.Time
	progress   map[reasonKey]reasonProgress
}

// markLastingReasons sets lastingReasons of each of nodes.
func (tracker *reasonTracker) markLastingReasons(now time.Time, nodes []observedNode) {
	previous := tracker.progress
	if now.Sub(tracker.observedAt) >= routineDuration/2 {
		// Two distant observations say nothing of the time between them.
		previous = nil
	}
	tracker.observedAt, tracker.progress = now, map[reasonKey]reasonProgress{}
	for index := range nodes {
		member := &nodes[index]
		for _, reason := range member.status.Reasons {
			if reason.Kind.IsRoutine() {
				key := reasonKey{member.Name, reason}
				key.reason.Count = 0
				current := reasonProgress{reason.Count, now}
				if last, wasSeen := previous[key]; wasSeen && reason.Count >= last.count {
					current.progressAt = last.progressAt
				}
				if tracker.progress[key] = current; now.Sub(current.progressAt) < routineDuration {
					continue
				}
			}
			member.lastingReasons = append(member.lastingReasons, reason)
		}
	}
}
