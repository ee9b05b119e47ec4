package web

import (
	"time"

	"bilvane.example/evpn/internal/node"
)

// routineDuration is how long a node may have the same routine work in progress, in every observation, and still be healthy.
const routineDuration = 10 * time.Second

// reasonKey is a reason of one node, without its count.
type reasonKey struct {
	nodeName string
	reason   node.Reason
}

// reasonTracker tells work in progress, which a busy fabric always has, from work that is stuck.
type reasonTracker struct {
	observedAt  time.Time
	firstSeenAt map[reasonKey]time.Time
}

// markLastingReasons sets lastingReasons of each of nodes.
func (tracker *reasonTracker) markLastingReasons(now time.Time, nodes []observedNode) {
	previous := tracker.firstSeenAt
	if now.Sub(tracker.observedAt) >= routineDuration/2 {
		// Two distant observations say nothing of the time between them.
		previous = nil
	}
	tracker.observedAt, tracker.firstSeenAt = now, map[reasonKey]time.Time{}
	for index := range nodes {
		member := &nodes[index]
		for _, reason := range member.status.Reasons {
			if reason.Kind.IsRoutine() {
				key := reasonKey{member.Name, reason}
				key.reason.Count = 0
				firstSeenAt, wasSeen := previous[key]
				if !wasSeen {
					firstSeenAt = now
				}
				if tracker.firstSeenAt[key] = firstSeenAt; now.Sub(firstSeenAt) < routineDuration {
					continue
				}
			}
			member.lastingReasons = append(member.lastingReasons, reason)
		}
	}
}
