package check

import (
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
)

// flow is a probe flow. Its interval runs from its first packet to its last.
type flow struct {
	interval
	first                 *packet
	firstIndex, lastIndex int32
}

// path is the pair of racks between which packets should pass.
type path struct {
	source, destination fabric.RackID
	// arrivedAt is when the receiver came to destination. From announcedAt on, the LAG cannot hide that from an ingress.
	arrivedAt, announcedAt fabric.Instant
	// Before initialUntil, every switch has known the receiver's location since before the load.
	initialUntil fabric.Instant
	// choices lists the links that the source really used. If it is nil, it may have used any.
	choices []choice
}

// choice is an interval in which a rack sent a flow's packets to one switch.
type choice struct {
	interval
	ingress fabric.RouterID
}

// pathFinder decides which paths a frame could have taken under the faults of a run.
type pathFinder struct {
	checker *checker
}

// listChoices returns where the packets of probes went during span. A packet stands for the time until the next.
func (finder *pathFinder) listChoices(probes *flow, span interval) []choice {
	choices := []choice{}
	for _, sent := range finder.checker.packets[probes.firstIndex : probes.lastIndex+1] {
		if last := len(choices) - 1; last < 0 || choices[last].ingress != sent.ingress {
			if last >= 0 {
				choices[last].end = sent.sentAt
			}
			choices = append(choices, choice{interval{sent.sentAt, fabric.Never}, sent.ingress})
		}
	}
	for index, current := range choices {
		choices[index].interval = interval{max(current.start, span.start), min(current.end, span.end)}
	}
	return slices.DeleteFunc(choices, func(current choice) bool { return current.start >= current.end })
}

// mayUseLink reports whether the source may have sent a packet on ingress during span.
func (route path) mayUseLink(ingress *link, span interval) bool {
	return route.choices == nil || slices.ContainsFunc(route.choices, func(current choice) bool {
		return current.ingress == ingress.owner.ID && current.overlaps(span)
	})
}

// gap is the longest interval without a delivery that is attributed to one fault.
type gap struct {
	interval
	flow        *flow
	destination fabric.RackID
}

func (g gap) getDuration() time.Duration { return g.end.Sub(g.start) }

func (g *gap) merge(other gap) {
	if other.flow != nil && (g.flow == nil || other.getDuration() > g.getDuration() || other.getDuration() == g.getDuration() && other.start < g.start) {
		*g = other
	}
}

func (finder *pathFinder) newBroadcastPath(sent *packet, destination fabric.RackID, host *hosting) path {
	return finder.postponeArrival(path{sent.source, destination, host.start, host.start, host.initialUntil, nil}, host.arrival)
}

// postponeArrival dates an unmanaged VM's arrival from when no ingress can miss its announcement any more.
// move is nil for a location from before the load.
func (finder *pathFinder) postponeArrival(route path, move *locationEpoch) path {
	for move != nil && route.announcedAt != fabric.Never {
		state := finder.checker.due.current.getNetwork(route.announcedAt)
		if !slices.ContainsFunc(finder.checker.racks[route.source].links, func(ingress *link) bool {
			return state.isLinkWorking(ingress, flagUnsynchronized) && finder.isAnnouncementMissed(state, move, ingress.owner, route.announcedAt.Add(moveDeadline))
		}) {
			break
		}
		route.announcedAt = state.end
	}
	route.announcedAt = min(route.announcedAt, fabric.Never.Add(-moveDeadline))
	return route
}

// hasSurvivingPath reports whether working links, and tunnels through at most one relay, join the two
// racks at the end of span, and the switches that the source has used during span can know that.
func (finder *pathFinder) hasSurvivingPath(networks timeline, route path, span interval) bool {
	at := span.end - 1
	index := networks.findIndex(at)
	state, ingresses := networks[index], finder.checker.racks[route.source].links
	isInitial := at < route.initialUntil
	if !isInitial && at < route.announcedAt.Add(moveDeadline) {
		return false
	}
	if slices.ContainsFunc(ingresses, func(ingress *link) bool {
		return route.mayUseLink(ingress, span) && finder.isDeadEnd(state, ingress, route.destination)
	}) {
		return false
	}
	return slices.ContainsFunc(finder.checker.racks[route.destination].links, func(egress *link) bool {
		isConnected := false
		for _, ingress := range ingresses {
			switch {
			case !state.isLinkWorking(ingress, flagUnsynchronized):
			case state.areJoined(ingress.owner, egress.owner) || isInitial && isLastKnownPath(networks[:index+1], ingress.owner, egress):
				isConnected = isConnected || state.isLinkWorking(ingress, flagCatchingUp) && finder.canForward(state, ingress.owner, egress.owner)
			case route.mayUseLink(ingress, span):
				// The rack may choose any working link, and promise 5 outranks failover.
				return false
			}
		}
		return isConnected && state.isLinkWorking(egress, flagCatchingUp)
	})
}

// hasAnyPath is hasSurvivingPath at at without exemption 5: the source may use its best link, and any number of relays.
func (finder *pathFinder) hasAnyPath(networks timeline, route path, at fabric.Instant) bool {
	index := networks.findIndex(at)
	state, isInitial := networks[index], at < route.initialUntil
	return (isInitial || at >= route.arrivedAt.Add(moveDeadline)) && slices.ContainsFunc(finder.checker.racks[route.source].links, func(ingress *link) bool {
		return state.isLinkWorking(ingress, flagCatchingUp) && slices.ContainsFunc(finder.checker.racks[route.destination].links, func(egress *link) bool {
			return state.isLinkWorking(egress, flagCatchingUp) &&
				(state.areJoined(ingress.owner, egress.owner) || isInitial && isLastKnownPath(networks[:index+1], ingress.owner, egress)) &&
				(state.canExchange(ingress.owner, egress.owner) || state.getTunnelComponents()[ingress.owner.index] == state.getTunnelComponents()[egress.owner.index])
		})
	})
}

// isUninformed reports whether the source may choose ingress although no reflector joins it to the destination.
// With isInitial, the receiver has not moved, and a last known path is enough.
func (finder *pathFinder) isUninformed(networks timeline, state *network, ingress *link, route path, isInitial bool) bool {
	past, destination := networks[:networks.findIndex(state.start)+1], &finder.checker.racks[route.destination]
	return state.isLinkWorking(ingress, flagUnsynchronized) && !state.isReachable(ingress.owner, destination) &&
		(!isInitial || !slices.ContainsFunc(destination.links, func(egress *link) bool { return isLastKnownPath(past, ingress.owner, egress) }))
}

// canForward reports whether ingress has a tunnel to egress, or a caught-up switch has tunnels to both.
func (finder *pathFinder) canForward(state *network, ingress, egress *router) bool {
	return state.canExchange(ingress, egress) || slices.ContainsFunc(finder.checker.switches, func(relay *router) bool {
		return !state.hasFlags(relay, flagCatchingUp) && state.canExchange(ingress, relay) && state.canExchange(relay, egress)
	})
}

// isLastKnownPath reports whether egress has worked, and ingress has kept its table, since the two
// were last joined by reflectors.
func isLastKnownPath(past timeline, ingress *router, egress *link) bool {
	for _, state := range slices.Backward(past) {
		if !state.isLinkWorking(egress, flagUnsynchronized) || state.hasFlags(ingress, flagUnsynchronized) {
			return false
		}
		if state.areJoined(ingress, egress.owner) {
			break
		}
	}
	return true
}
