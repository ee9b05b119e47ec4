package check

import (
	"math"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
)

// This file decides whether the chains of sessions to a source were broken for long enough that a recovery may skip it.

// probeInterval is the lab's bfd_interval, at which a node probes a peer without a session.
const probeInterval = 50 * time.Millisecond

// listOutages returns the intervals up to the answer of current in which no chain led to source.
func (c *checker) listOutages(current recovery, source *router) []interval {
	return c.getChains().listIntervals(func(state *network) bool {
		return state.start <= current.end && !c.hasChain(state, current.node, source)
	})
}

// hasTimedOut reports whether one of outages lasted for the recovery timeout, until at most
// connectionGracePeriod and two round trips before the answer of current.
func (c *checker) hasTimedOut(current recovery, source *router, outages []interval) bool {
	gracePeriod := connectionGracePeriod + 2*c.measureRoundTrip(c.getChains().getNetwork(current.end), current.node, source)
	return slices.ContainsFunc(outages, func(outage interval) bool {
		end := min(outage.end, current.end)
		return end.Sub(outage.start) >= c.oracle.RecoveryTimeout && current.end.Sub(end) <= gracePeriod
	})
}

// mergeOutages joins the outages between which the chains from node to source were too brief to carry evidence.
func (c *checker) mergeOutages(node, source *router, outages []interval) (merged []interval) {
	for _, outage := range outages {
		if last := len(merged) - 1; last >= 0 && c.isHealBrief(node, source, interval{merged[last].end, outage.start}) {
			merged[last].end = outage.end
		} else {
			merged = append(merged, outage)
		}
	}
	return merged
}

// isHealBrief reports whether heal is shorter than one probe interval and the evidence time of its fastest chain.
func (c *checker) isHealBrief(node, source *router, heal interval) bool {
	return c.getChains().findFirst(heal, func(state *network, _ fabric.Instant) bool {
		return heal.end.Sub(heal.start)-probeInterval >= c.measureEvidenceTime(state, node, source)
	}) == fabric.Never
}

// measureEvidenceTime returns the least time, over the chains of state, of the round trip from node to source and the
// way back to node from the chain's last relay. A direct session has no relay.
func (c *checker) measureEvidenceTime(state *network, node, source *router) time.Duration {
	getDelay := func(from, to *router) time.Duration {
		return state.routers[from.index].delay + c.oracle.getDelay(&from.Node, &to.Node)
	}
	isSession := func(a, b *router) bool {
		return (a.isReflector && b.isReflector || slices.Contains(a.reflectors, b) || slices.Contains(b.reflectors, a)) && state.isHopWorking(a, b)
	}
	// times holds, for node and each relay, the round trip to it and the way of its report.
	times, fastest := map[*router]time.Duration{node: 0}, time.Duration(math.MaxInt64)
	for pending := []*router{node}; len(pending) > 0; pending = pending[1:] {
		near := pending[0]
		if isSession(near, source) {
			fastest = min(fastest, times[near]+getDelay(near, source)+getDelay(source, near))
		}
		for _, relay := range c.reflectors {
			total := times[near] + getDelay(near, relay) + 2*getDelay(relay, near)
			if known, isKnown := times[relay]; (!isKnown || total < known) && relay != source && !state.hasFlags(relay, flagStopped) && isSession(near, relay) {
				times[relay], pending = total, append(pending, relay)
			}
		}
	}
	return fastest
}

// measureRoundTrip bounds the round trip of a chain from node to source, with its injected delays.
func (c *checker) measureRoundTrip(state *network, node, source *router) time.Duration {
	var relayDelay time.Duration
	for _, relay := range c.reflectors {
		if relay != node && relay != source && !state.canExchange(node, source) {
			relayDelay = max(relayDelay, state.routers[relay.index].delay)
		}
	}
	return state.getChainRTT(node, source) + state.routers[node.index].delay + state.routers[source.index].delay + 2*relayDelay
}

// hasChain reports whether configured sessions through running reflectors join node to source. The kill of node
// itself breaks no chain, or a long one would exempt every answer that follows it at once.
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
