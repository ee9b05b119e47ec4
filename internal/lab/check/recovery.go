package check

import (
	"slices"
	"time"

	"bilvane.example/evpn/internal/fabric"
)

// This file decides excuse 1: which copies a node that lost its state may skip.

// recovery runs from the instant at which node started without its state to its answer, at end.
type recovery struct {
	interval
	node *router
}

type recoverySource struct {
	recovery
	source *router
}

// findStartup returns the recovery of the checked router, if it has restarted and its first answers are at at.
func (c *routerCheck) findStartup(at fabric.Instant) (recovery, bool) {
	index := c.router.findStartup(at)
	if index < 1 {
		return recovery{}, false
	}
	return recovery{interval{c.router.incarnations[index].start, at}, c.router}, true
}

// listRecoveries returns the recoveries that can have kept a record from createdAt out of the checked router's answer
// at at. A first answer depends on its own alone. A later one, such as that of a join, passes on earlier answers.
func (c *routerCheck) listRecoveries(at, createdAt fabric.Instant) []recovery {
	if own, isStartup := c.findStartup(at); isStartup {
		return []recovery{own}
	}
	process := c.router.findLastStart(at)
	lostAt := max(process.start, c.run.LoadStart)
	for _, period := range c.table.imports[c.vm.segment.index] {
		if period.end <= at {
			lostAt = max(lostAt, period.end)
		}
	}
	recoveries := []recovery{{interval{lostAt, at}, c.router}}
	for _, node := range append([]*router{c.router}, c.router.reflectors...) {
		for _, process := range node.incarnations[1:] {
			if answeredAt := min(process.getServingStart(), at); createdAt < process.start && process.contains(answeredAt) {
				recoveries = append(recoveries, recovery{interval{process.start, answeredAt}, node})
			}
		}
	}
	return recoveries
}

// findRecoveryCopy returns a router that had a copy throughout current and that could not be skipped, or nil.
func (c *routerCheck) findRecoveryCopy(current recovery, isCopy copyFilter) *router {
	for _, source := range c.routers {
		if c.canSkipSource(current, source) {
			continue
		}
		// A table that is served later replaces the disk as the copy.
		if index := source.findStartup(current.start); index > 0 && c.hasStoredCopy(source, index, current.end, isCopy) &&
			(source.findStartup(current.end) == index || c.getHeldEntry(source, c.vmIndex, current.end).rack != fabric.NoRack) {
			return source
		}
		if source != current.node && c.hasTableCopy(source, current.interval, isCopy) {
			return source
		}
	}
	for _, sent := range c.listAcknowledgements(current.start) {
		if replica := c.findReplica(sent, current); replica != nil && isCopy(heldRecord{source: replica, rack: sent.Rack, acknowledgedAt: sent.Time}) {
			return replica
		}
	}
	return nil
}

// findReplica returns a second reflector that could store the record of the acknowledgement sent, or nil. Any peer
// may be the one that did, so each must have kept its disk, and current may skip none.
func (c *routerCheck) findReplica(sent routeMessage, current recovery) (replica *router) {
	state := c.dueWithCPU.move.getNetwork(sent.Time)
	for _, peer := range c.reflectors {
		if peer == sent.sender {
			continue
		}
		if c.mayHaveLostWrite(peer, interval{sent.Time.Add(-moveDeadline), current.end + 1}) || c.canSkipSource(current, peer) {
			return nil
		}
		if !state.hasFlags(peer, flagCatchingUp) && !state.hasFlags(sent.sender, flagCatchingUp) && state.canExchange(sent.sender, peer) {
			replica = peer
		}
	}
	return replica
}

// canSkipSource reports whether current may answer without the copies of source.
func (c *routerCheck) canSkipSource(current recovery, source *router) bool {
	key := recoverySource{current, source}
	canSkip, isCached := c.skippable[key]
	if !isCached {
		canSkip = source != current.node && (c.wasStopped(source, interval{current.start, current.end + 1}) || c.hasChainTimedOut(current, source))
		c.skippable[key] = canSkip
	}
	return canSkip
}

// wasStopped reports whether the process of source was paused, killed or not yet executing at any instant of span.
func (c *checker) wasStopped(source *router, span interval) bool {
	return slices.ContainsFunc(c.faults, func(f *fault) bool { return f.stopsRouters() && f.isTarget[source.index] && f.possible.overlaps(span) }) ||
		slices.ContainsFunc(source.incarnations[1:], func(process *incarnation) bool {
			return process.start < process.log.StartedAt && interval{process.start, process.log.StartedAt}.overlaps(span)
		})
}

// hasChainTimedOut reports whether no chain of sessions led to source for the recovery timeout, until at most
// connectionAllowance and two round trips before the answer of current.
func (c *checker) hasChainTimedOut(current recovery, source *router) bool {
	chains := c.getChains()
	allowance := connectionAllowance + 2*c.measureRoundTrip(chains.getNetwork(current.end), current.node, source)
	outages := chains.listIntervals(func(state *network) bool {
		return state.start <= current.end && !c.hasChain(state, current.node, source)
	})
	return slices.ContainsFunc(outages, func(outage interval) bool {
		end := min(outage.end, current.end)
		return end.Sub(outage.start) >= c.truth.RecoveryTimeout && current.end.Sub(end) <= allowance
	})
}

// measureRoundTrip bounds the round trip of a chain from node to source, with its injected delays.
func (c *checker) measureRoundTrip(state *network, node, source *router) time.Duration {
	var relayDelay time.Duration
	for _, relay := range c.reflectors {
		if relay != node && relay != source && !state.canExchange(node, source) {
			relayDelay = max(relayDelay, state.routers[relay.index].delay)
		}
	}
	return c.truth.SiteRTT + state.routers[node.index].delay + state.routers[source.index].delay + 2*relayDelay
}

// hasChain reports whether configured sessions through running reflectors join node to source. The kill of node
// itself breaks no chain, or a long one would excuse every answer that follows it at once.
func (c *checker) hasChain(state *network, node, source *router) bool {
	if state.hasFlags(node, flagPaused) || state.hasFlags(source, flagStopped) {
		return false
	}
	peers := node.reflectors
	if node.isReflector {
		if peers = c.reflectors; slices.Contains(source.reflectors, node) && state.isHopWorking(node, source) {
			return true
		}
	}
	return slices.ContainsFunc(peers, func(peer *router) bool {
		return peer != node && state.isHopWorking(node, peer) && state.areJoined(peer, source)
	})
}
