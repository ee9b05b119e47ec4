package links

import (
	"time"

	"bilvane.example/evpn/api/fabric"
)

// endQuery asks a rack for its end marker, which tells that it has announced every VM (journal/end-marker.md).
type endQuery struct {
	// startedAt identifies the open query in each path request, and is zero without one.
	startedAt fabric.Instant
	// coveredAt is startedAt of the last query that has had its end marker.
	coveredAt fabric.Instant
	// heardAt is the later of startedAt and the last reply.
	heardAt fabric.Instant
}

// receiveReply follows a path reply for the request at requestedAt. openQuery is the query that the rack has returned as unfinished, or zero.
func (query *endQuery) receiveReply(now, requestedAt, openQuery fabric.Instant) {
	if query.heardAt = now; query.startedAt != 0 && requestedAt >= query.startedAt && openQuery == 0 {
		*query = endQuery{coveredAt: query.startedAt, heardAt: now}
	}
}

// isComingUp reports whether l has just regained its carrier or heard its rack, so that BFD may still be in its handshake.
func (s *Set) isComingUp(now fabric.Instant, l *Link) bool {
	startedAt := l.carrierAt
	if l.IsRackHeard() {
		startedAt = max(startedAt, l.initSince)
	}
	return l.hasCarrier && startedAt != 0 && now.Sub(startedAt) < flappingIntervals*s.Config.BFDInterval
}

// rackSkipTimeout is the wait for a rack without any link, whose process may be starting too. The recovery_timeout of a silent
// node would add to the waits for those, and make joins late.
const rackSkipTimeout = time.Second

// isRackSkipped reports whether a recovery need not wait for l, which does not work.
func (s *Set) isRackSkipped(now fabric.Instant, l *Link) bool {
	return l.isPending || s.topology.HasSibling(l.Rack, fabric.LinkStandby) || now.Sub(max(l.failedAt, l.disabledAt)) >= rackSkipTimeout
}

// IsSilent reports whether l is down, or has left the requests of the last recovery_timeout unanswered. BFD can pass a link that
// carries no other datagram.
func (s *Set) IsSilent(now fabric.Instant, l *Link) bool {
	return !l.IsWorking() || l.endQuery.startedAt != 0 && now.Sub(l.endQuery.heardAt) >= s.Config.RecoveryTimeout
}

// PollEndMarkers reports whether each rack that is not skipped has announced the VMs that it had at since.
// It asks the others once per BFD interval. A switch with a table awaits only working links, because it has what the others have carried.
func (s *Set) PollEndMarkers(now, since fabric.Instant) (isComplete bool) {
	isComplete = true
	for _, l := range s.list {
		if !l.IsWorking() {
			l.endQuery, isComplete = endQuery{}, isComplete && (s.HasTable || !s.isComingUp(now, l) && s.isRackSkipped(now, l))
			continue
		}
		if l.endQuery.coveredAt >= since {
			continue
		}
		// A query that an earlier recovery has left open was not polled meanwhile, so its silence shows nothing.
		if l.endQuery.startedAt < since {
			l.endQuery.startedAt, l.endQuery.heardAt = now, now
			s.sendLinkEcho(now, l)
		} else if now.Sub(l.echoRequestedAt) >= s.Config.BFDInterval {
			s.sendLinkEcho(now, l)
		}
		isComplete = isComplete && s.IsSilent(now, l)
	}
	return isComplete
}
