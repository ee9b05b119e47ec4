package check

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/history"
)

// This file decides exemption 5: what the hash of a LAG, and the limit of one redirection, can prevent.

// isAnnouncementMissed reports whether an unmanaged move may be known only beyond a partition from target at at.
func (finder *pathFinder) isAnnouncementMissed(state *network, move *locationEpoch, target *router, at fabric.Instant) bool {
	c := finder.checker
	return !c.oracle.VMs[c.oracle.Events[move.event].VM].IsManaged && finder.mayMissAnnouncement(state, &c.racks[move.rack], target) &&
		!finder.hasJoinedConfirmation(state, move, target, at)
}

// mayMissAnnouncement reports whether the LAG may hash an unmanaged VM's announcement to a switch that
// has neither a control path to target nor a tunnel to a sibling with one. The LAG can
// avoid a switch without reflectors, unless failover makes it prefer that one to each such sibling.
func (finder *pathFinder) mayMissAnnouncement(state *network, origin *rack, target *router) bool {
	return slices.ContainsFunc(origin.links, func(chosen *link) bool {
		// Loss on the chosen link does not oblige the rack to leave it: BFD may stay up.
		state := state.removeLoss(chosen)
		return state.isLinkWorking(chosen, flagUnsynchronized) && !state.areJoined(chosen.owner, target) &&
			!slices.ContainsFunc(origin.links, func(sibling *link) bool {
				return state.isLinkWorking(sibling, flagCatchingUp) && state.areJoined(sibling.owner, target) &&
					(state.canExchange(chosen.owner, sibling.owner) || state.areJoined(chosen.owner, sibling.owner) ||
						!state.mayHaveSession(chosen.owner) && !finder.mayPreferLink(state, chosen, sibling))
			})
	})
}

// hasJoinedConfirmation reports whether a switch of the move's rack that is joined to target
// had confirmed the move half a deadline before at, and has not restarted since. Promise 5 forbids
// advertising what it confirmed while cut off.
func (finder *pathFinder) hasJoinedConfirmation(state *network, move *locationEpoch, target *router, at fabric.Instant) bool {
	window, index := interval{move.start, at.Add(-moveDeadline / 2)}, int32(finder.checker.oracle.Events[move.event].VM)
	return slices.ContainsFunc(finder.checker.racks[move.rack].links, func(l *link) bool {
		isConfirmation := func(record routeRecord) bool {
			if record.Kind != history.KindConfirmation || record.vm != index || record.Rack != move.rack || !window.contains(record.Time) {
				return false
			}
			_, isIsolated := l.owner.findIsolation(record.Time)
			return !isIsolated
		}
		return state.isLinkWorking(l, flagCatchingUp) && state.areJoined(l.owner, target) &&
			slices.ContainsFunc(l.owner.incarnations, func(process *incarnation) bool {
				return process.end > at && slices.ContainsFunc(process.routes, isConfirmation)
			})
	})
}

// listDeadEnds returns, in order of start, the intervals in which the source used a dead end or an uninformed switch.
func (finder *pathFinder) listDeadEnds(networks timeline, route path) (deadEnds []interval) {
	for _, current := range route.choices {
		ingress := finder.checker.findLink(route.source, current.ingress)
		if ingress == nil {
			continue
		}
		for _, span := range networks.listIntervals(func(state *network) bool {
			return state.overlaps(current.interval) && (finder.isDeadEnd(state, ingress, route.destination) ||
				finder.isUninformed(networks, state, ingress, route, max(state.start, current.start) < route.initialUntil))
		}) {
			deadEnds = append(deadEnds, interval{max(span.start, current.start), min(span.end, current.end)})
		}
	}
	return deadEnds
}

// isDeadEnd reports whether the rack may choose ingress although it leads to no working link of
// destination, directly or through one other switch. A LAG knows no destinations: it can only avoid a
// switch that is clearly worse connected than another of its switches.
func (finder *pathFinder) isDeadEnd(state *network, ingress *link, destination fabric.RackID) bool {
	// Loss on a link that leads nowhere does not oblige the rack to leave it: BFD may stay up.
	state = state.removeLoss(ingress)
	if !state.isLinkWorking(ingress, flagUnsynchronized) || slices.ContainsFunc(finder.checker.racks[destination].links, func(egress *link) bool {
		return state.isLinkWorking(egress, flagUnsynchronized) && finder.canForward(state, ingress.owner, egress.owner)
	}) {
		return false
	}
	return !slices.ContainsFunc(finder.checker.racks[ingress.rack].links, func(other *link) bool { return finder.mustPreferLink(state, other, ingress) })
}

// mustPreferLink reports whether preferred works, and its switch is clearly better connected than avoided's.
func (finder *pathFinder) mustPreferLink(state *network, preferred, avoided *link) bool {
	higher, _ := finder.measureReach(state, preferred.owner)
	_, lower := finder.measureReach(state, avoided.owner)
	return state.isLinkWorking(preferred, flagCatchingUp) && isClearlyHigher(higher, lower)
}

// mayPreferLink is mustPreferLink if every switch that need not answer favors preferred.
func (finder *pathFinder) mayPreferLink(state *network, preferred, avoided *link) bool {
	_, higher := finder.measureReach(state, preferred.owner)
	lower, _ := finder.measureReach(state, avoided.owner)
	return isClearlyHigher(higher, lower)
}

func isClearlyHigher(higher, lower float64) bool {
	return lower == 0 && higher > 0 || lower < 1.0/3 && higher >= 2.0/3
}

// needsSeveralRelays reports whether tunnels join the two racks, but only through more than one relay.
func (finder *pathFinder) needsSeveralRelays(state *network, route path) bool {
	isJoined := false
	for _, ingress := range finder.checker.racks[route.source].links {
		for _, egress := range finder.checker.racks[route.destination].links {
			if !state.isLinkWorking(ingress, flagCatchingUp) || !state.isLinkWorking(egress, flagCatchingUp) {
				continue
			}
			if finder.canForward(state, ingress.owner, egress.owner) {
				return false
			}
			components := state.getTunnelComponents()
			isJoined = isJoined || components[ingress.owner.index] == components[egress.owner.index]
		}
	}
	return isJoined
}

// measureReach bounds the share of the other switches with a rack that answer r. One without a table
// may know no tunnel endpoint yet, and a heavily impaired one may answer too late.
func (finder *pathFinder) measureReach(state *network, r *router) (minimum, maximum float64) {
	endpointCount := 0.0
	for _, other := range finder.checker.switches {
		if other == r || len(other.links) == 0 {
			continue
		}
		if endpointCount++; state.mayExchange(r, other) {
			maximum++
		}
		if !state.hasFlags(other, flagUnsynchronized) && state.canExchange(r, other) {
			minimum++
		}
	}
	return minimum / max(1, endpointCount), maximum / max(1, endpointCount)
}
