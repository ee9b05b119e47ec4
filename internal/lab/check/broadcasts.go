package check

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
)

// broadcastLoss is a background broadcast that a rack did not receive although it had a physical path.
type broadcastLoss struct {
	*packet
	// reason is a key of Report.Exempted, or "" if the loss counts toward a violation.
	reason string
	// hostedAt is since when the rack has hosted the tenant segment, or zero if it always has.
	hostedAt fabric.Instant
}

// explainBroadcastLoss returns broadcastLoss.reason for sent, which should have reached the rack id by arrivalLimit.
// hasPath is false without a physical path, and during a re-election.
func (w *worker) explainBroadcastLoss(sent *packet, id fabric.RackID, host *hosting, arrivalLimit fabric.Instant) (reason string, hasPath bool) {
	route, instant := w.paths.newBroadcastPath(sent, id, host), interval{sent.sentAt, sent.sentAt + 1}
	route.choices = []choice{{instant, sent.ingress}}
	if w.paths.mayReelect(route, interval{sent.sentAt.Add(-broadcastDeadline), arrivalLimit}) {
		return "", false
	}
	isOverdue := func(networks *view, hasLAGLimits bool) bool {
		if hasLAGLimits {
			return w.paths.hasSurvivingPath(networks.move, route, instant) && w.mustKnowSegment(networks, sent.ingress, host.segment, sent.sentAt)
		}
		return w.paths.hasAnyPath(networks.move, route, sent.sentAt) && slices.ContainsFunc(w.racks[sent.source].links, func(l *link) bool {
			return w.mustKnowSegment(networks, l.owner.ID, host.segment, sent.sentAt)
		})
	}
	if isOverdue(w.due, true) {
		return "", true
	}
	if reason = w.explainDelay(instant, isOverdue); reason == "" && w.paths.hasAnyPath(w.physical.move, route, sent.sentAt) {
		w.exempted[exemptSegmentUnknown]++
	}
	return reason, reason != ""
}

// mayReelect reports whether a partition, a reflector, or a link or switch of either rack of route changes during
// span. A broadcast may be dropped then, and the background is too sparse to show for how long.
func (finder *pathFinder) mayReelect(route path, span interval) bool {
	c := finder.checker
	first, links := c.due.current.getNetwork(span.start), slices.Concat(c.racks[route.source].links, c.racks[route.destination].links)
	return c.due.current.findFirst(span, func(state *network, _ fabric.Instant) bool {
		hasChanged := func(r *router) bool { return state.routers[r.index] != first.routers[r.index] }
		return !slices.Equal(state.partitions, first.partitions) || slices.ContainsFunc(c.reflectors, hasChanged) ||
			slices.ContainsFunc(links, func(l *link) bool { return hasChanged(l.owner) || state.sumImpairment(l) != first.sumImpairment(l) })
	}) != fabric.Never
}

// mustKnowSegment reports whether, at at, the switch id has had a reflector for long enough to import s.
// One that joins it while cut off knows no other rack of it.
func (w *worker) mustKnowSegment(networks *view, id fabric.RouterID, s *segment, at fabric.Instant) bool {
	ingress := w.routersByID[id]
	if ingress == nil || w.importsAll(ingress) {
		return true
	}
	hasSession := func(state *network, _ fabric.Instant) bool { return state.hasSession(ingress) }
	return slices.ContainsFunc(ingress.links, func(l *link) bool {
		return slices.ContainsFunc(w.racks[l.rack].hostings, func(host hosting) bool {
			return host.segment == s && host.contains(at) &&
				(host.start == 0 || networks.move.findFirst(interval{host.start.Add(moveDeadline), at + 1}, hasSession) != fabric.Never)
		})
	})
}

// checkBroadcastLosses examines each interval between a rack's broadcast arrivals that contains losses.
func (w *worker) checkBroadcastLosses(id fabric.RackID, losses []broadcastLoss, arrivals []fabric.Instant) {
	if len(losses) < 2 {
		return
	}
	slices.SortStableFunc(losses, func(a, b broadcastLoss) int { return cmp.Compare(a.sentAt, b.sentAt) })
	slices.Sort(arrivals)
	for len(losses) > 0 {
		count := len(losses)
		if next, _ := slices.BinarySearch(arrivals, losses[0].sentAt); next < len(arrivals) {
			count, _ = slices.BinarySearchFunc(losses, arrivals[next]+1, func(lost broadcastLoss, at fabric.Instant) int { return cmp.Compare(lost.sentAt, at) })
		}
		w.checkConsecutiveLosses(id, losses[:count])
		losses = losses[count:]
	}
}

// checkConsecutiveLosses counts losses, between which the rack id received nothing, if they span over broadcastDeadline.
func (w *worker) checkConsecutiveLosses(id fabric.RackID, losses []broadcastLoss) {
	firstLostAt, reason := fabric.Never, ""
	for _, lost := range losses {
		if lost.reason != "" {
			if !hasPhysicalPath(reason) {
				reason = lost.reason
			}
		} else if firstLostAt = min(firstLostAt, lost.sentAt); lost.sentAt.Sub(firstLostAt) > broadcastDeadline {
			w.addViolation(report.LateBroadcasts, finding{at: lost.sentAt, vm: noVM, links: w.racks[id].links},
				"rack %d received no broadcast from %s s up to and including %s%s", id, w.formatTime(firstLostAt), lost.format(), w.describeHosting(lost))
			return
		}
	}
	if duration := losses[len(losses)-1].sentAt.Sub(losses[0].sentAt); duration > broadcastDeadline {
		if w.addExemption(report.LateBroadcasts, reason); hasPhysicalPath(reason) {
			w.exemptGaps["broadcast_gap_ms"] = append(w.exemptGaps["broadcast_gap_ms"], convertToMilliseconds(duration))
		}
	}
}

// describeHosting points to the move that the loss may follow from.
func (w *worker) describeHosting(lost broadcastLoss) string {
	if lost.hostedAt == 0 {
		return ""
	}
	return ", whose tenant segment it has hosted since " + w.formatTime(lost.hostedAt) + " s"
}

// checkBroadcasts counts the broadcasts that a rack should get during host, and verifies the
// designated forwarder of the final ones. It appends to losses each lost background broadcast that
// had a physical path and met no re-election.
func (w *worker) checkBroadcasts(id fabric.RackID, host *hosting, losses []broadcastLoss) []broadcastLoss {
	target, broadcasts := &w.racks[id], host.segment.broadcasts
	var finals []finalBroadcast
	flightTime := flightGracePeriod + w.oracle.getLongestRTT()
	for _, index := range broadcasts[sort.Search(len(broadcasts), func(index int) bool { return w.packets[broadcasts[index]].sentAt >= host.start }):] {
		sent := &w.packets[index]
		if sent.sentAt >= host.end {
			break
		}
		if sent.source == id {
			continue
		}
		receipts := target.findReceipts(index, index)
		w.packetCounts.BroadcastExpected++
		w.packetCounts.BroadcastDelivered += min(1, len(receipts))
		arrivalLimit := sent.sentAt.Add(flightTime)
		switch {
		case sent.sentAt >= w.run.SettledAt:
			if len(receipts) > 0 {
				finals = append(finals, finalBroadcast{sent, target.formatReceiptLink(receipts[0])})
			} else if arrivalLimit < w.end {
				finals = append(finals, finalBroadcast{sent, noForwarder})
			}
		case len(receipts) == 0 && !sent.isProbe && arrivalLimit < host.end:
			if reason, hasPath := w.explainBroadcastLoss(sent, id, host, arrivalLimit); hasPath {
				losses = append(losses, broadcastLoss{sent, reason, host.start})
			}
		}
	}
	w.verifyForwarders(target, finals)
	return losses
}

const noForwarder = "no switch"

// steeringMargin is how long beyond its round trip a request must be unanswered before a broadcast may avoid its path.
const steeringMargin = 25 * time.Millisecond

// finalBroadcast is a broadcast from after history.Run.SettledAt, and the name of the switch that has delivered it to one rack.
type finalBroadcast struct {
	*packet
	forwarder string
}

// verifyForwarders requires each of finals, which are of one tenant segment, from the designated forwarder of target.
func (w *worker) verifyForwarders(target *rack, finals []finalBroadcast) {
	for _, sent := range finals {
		switch expected := electForwarder(target.links, sent.destination.VNI); {
		case sent.forwarder == expected.owner.Name:
		case w.isSteeredAround(expected, sent, finals):
			w.exempted[exemptFinalBroadcastSteered]++
		default:
			w.addConvergenceViolation(finding{at: sent.sentAt, vm: noVM, links: target.links}, "rack %d received %s from %s, expected its designated forwarder %s",
				expected.rack, sent.format(), sent.forwarder, expected.owner.Name)
			return
		}
	}
}

// isSteeredAround reports whether sent has taken a sibling because the switch of winner was late, as a real process is that waits for a core.
// A switch must have logged that for this copy, with a request older than steeringMargin and the scenario's round trip. Another of finals from the same ingress must have come from winner.
func (w *worker) isSteeredAround(winner *link, sent finalBroadcast, finals []finalBroadcast) bool {
	isFromWinner := func(other finalBroadcast) bool {
		return other.ingress == sent.ingress && other.forwarder == winner.owner.Name
	}
	hasEvidence := func(r *router) bool {
		minAge := min((2*w.oracle.getDelay(&r.Node, &winner.owner.Node) + steeringMargin).Milliseconds(), math.MaxUint8)
		return slices.ContainsFunc(r.findLastStart(sent.sentAt).steerings, func(record history.Record) bool {
			return record.Packet == sent.id && record.Rack == winner.rack && record.Node == winner.owner.ID && int64(record.Flag) >= minAge
		})
	}
	return !w.run.IsSimulated && sent.forwarder != noForwarder && slices.ContainsFunc(finals, isFromWinner) && slices.ContainsFunc(w.switches, hasEvidence)
}
