package check

import (
	"math"
	"slices"
	"sort"
	"sync"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/history"
)

const (
	// maxHopDelay is the injected one-way delay of one hop that is still well inside the deadlines.
	maxHopDelay = failoverDeadline / 4
	// maxHopLoss is the share of loss above which retransmissions alone can exceed a deadline.
	maxHopLoss = 0.05
)

// hopLimits is the most delay and loss with which a hop works in a timeline.
type hopLimits struct {
	maxDelay time.Duration
	maxLoss  float64
}

var (
	// deadlineLimits are those of exemption 6, so they apply to deadlines only.
	deadlineLimits = hopLimits{maxHopDelay, maxHopLoss}
	// physicalLimits leave every hop that passes some packets.
	physicalLimits = hopLimits{math.MaxInt64, math.Nextafter(1, 0)}
)

// condition is one cause of degradation: a fault, a phase of a router's restart, or else CPU starvation.
type condition struct {
	interval
	fault  *fault
	router *router
	phase  routerFlags
	// isExemption marks CPU starvation, or a phase that only exemption 6 allows.
	isExemption bool
}

type routerFlags uint8

const (
	// flagStopped means killed or paused.
	flagStopped routerFlags = 1 << iota
	// flagUnsynchronized means restarted, and not past the startup sync.
	flagUnsynchronized
	// flagCatchingUp means restarted, and not yet required to serve others.
	flagCatchingUp
	// flagPaused accompanies flagStopped during a pause.
	flagPaused
	// flagConnectingRegions means restarted so recently that no session with another region can be open.
	flagConnectingRegions
)

type impairment struct {
	delay time.Duration
	loss  float64
}

func (total *impairment) add(source *fault) {
	total.delay += source.Delay + source.Jitter
	total.loss += source.Loss * (1 - total.loss)
}

func (total impairment) isLossy() bool { return total.loss > maxHopLoss && total.loss < 1 }

type routerState struct {
	impairment
	// sessions has bit i set if the session to router.reflectors[i] works.
	sessions uint64
	// component numbers the connected components of the reflector mesh from 1.
	component int32
	flags     routerFlags
}

// network is what works during one interval, given the injected faults alone.
type network struct {
	interval
	hopLimits
	// isStarved means that the processes lack CPU time. No hop works then.
	isStarved bool
	oracle    *Oracle
	routers   []routerState
	// links holds each link's impairment, and is nil if there is none. A dead link has loss 1.
	links      []impairment
	partitions []*fault
	// getTunnelComponents returns findComponents of the switches.
	getTunnelComponents func() []int32
}

// timeline is a sequence of networks that covers all time.
type timeline []*network

func (m *model) buildTimeline(conditions []condition, limits hopLimits) timeline {
	boundaries := []fabric.Instant{0, fabric.Never}
	for _, current := range conditions {
		boundaries = append(boundaries, current.start, current.end)
	}
	slices.Sort(boundaries)
	boundaries = slices.Compact(boundaries)
	result := make(timeline, len(boundaries)-1)
	for index := range result {
		state := &network{
			interval: interval{boundaries[index], boundaries[index+1]}, hopLimits: limits,
			oracle: m.oracle, routers: make([]routerState, len(m.routers)),
		}
		for _, current := range conditions {
			if current.contains(state.start) {
				state.applyCondition(current, len(m.links))
			}
		}
		state.connectRouters(m)
		result[index] = state
	}
	return result
}

func (n *network) applyCondition(current condition, linkCount int) {
	source := current.fault
	if source == nil && current.router == nil {
		n.isStarved = true
		return
	}
	if source == nil {
		n.routers[current.router.index].flags |= current.phase
		return
	}
	if source.Action == history.ActionPartition {
		n.partitions = append(n.partitions, source)
		return
	}
	for _, target := range source.routers {
		switch source.Action {
		case history.ActionKill:
			n.routers[target.index].flags |= flagStopped
		case history.ActionPause:
			n.routers[target.index].flags |= flagStopped | flagPaused
		case history.ActionImpair:
			n.routers[target.index].add(source)
		}
	}
	if n.links == nil && len(source.links) > 0 {
		n.links = make([]impairment, linkCount)
	}
	for _, target := range source.links {
		if source.stopsLinks() {
			n.links[target.index].loss = 1
		} else if source.Action == history.ActionImpair {
			n.links[target.index].add(source)
		}
	}
}

// findComponents numbers the connected components of the caught-up members from 1, and returns the
// number of each by router index.
func (n *network) findComponents(members []*router) []int32 {
	components := make([]int32, len(n.routers))
	unvisited := slices.DeleteFunc(slices.Clone(members), func(r *router) bool { return n.hasFlags(r, ^flagConnectingRegions) })
	for count := int32(1); len(unvisited) > 0; count++ {
		pending := []*router{unvisited[0]}
		for unvisited = unvisited[1:]; len(pending) > 0; pending = pending[1:] {
			components[pending[0].index] = count
			unvisited = slices.DeleteFunc(unvisited, func(peer *router) bool {
				isAdjacent := n.canExchange(pending[0], peer)
				if isAdjacent {
					pending = append(pending, peer)
				}
				return isAdjacent
			})
		}
	}
	return components
}

func (n *network) connectRouters(m *model) {
	for index, component := range n.findComponents(m.reflectors) {
		n.routers[index].component = component
	}
	n.getTunnelComponents = sync.OnceValue(func() []int32 { return n.findComponents(m.switches) })
	for _, current := range m.routers {
		for position, reflector := range current.reflectors {
			if n.routers[reflector.index].component != 0 && n.canExchange(current, reflector) {
				n.routers[current.index].sessions |= 1 << position
			}
		}
	}
}

// canExchange reports whether a and b run, and packets pass directly between them both ways.
func (n *network) canExchange(a, b *router) bool {
	return !n.hasFlags(a, flagStopped) && !n.hasFlags(b, flagStopped) && (a == b || n.isHopWorking(a, b))
}

// isHopWorking is canExchange, whether a and b run or not.
func (n *network) isHopWorking(a, b *router) bool {
	first, second := &n.routers[a.index], &n.routers[b.index]
	hop := impairment{max(first.delay, second.delay), max(first.loss, second.loss)}
	// Distance alone is no fault and breaks no path.
	hop.delay += min(n.oracle.getDelay(&a.Node, &b.Node), maxHopDelay)
	isConnecting := (first.flags|second.flags)&flagConnectingRegions != 0 && a.Region != b.Region
	return n.isWithinLimits(hop) && !isConnecting && !n.isPartitioned(a, b)
}

func (n *network) isWithinLimits(hop impairment) bool {
	return !n.isStarved && hop.delay <= n.maxDelay && hop.loss <= n.maxLoss
}

// mayExchange is canExchange for the packets that an impairment happens to let through.
func (n *network) mayExchange(a, b *router) bool {
	return !n.hasFlags(a, flagStopped) && !n.hasFlags(b, flagStopped) && max(n.routers[a.index].loss, n.routers[b.index].loss) < 1 &&
		!n.isPartitioned(a, b)
}

func (n *network) isPartitioned(a, b *router) bool {
	return slices.ContainsFunc(n.partitions, func(partition *fault) bool { return partition.separates(a, b) })
}

func (n *network) hasFlags(r *router, flags routerFlags) bool {
	return n.routers[r.index].flags&flags != 0
}

func (n *network) hasSession(r *router) bool { return n.routers[r.index].sessions != 0 }

// mayHaveSession is hasSession if restarted reflectors serve before they have to.
func (n *network) mayHaveSession(r *router) bool {
	return slices.ContainsFunc(r.reflectors, func(reflector *router) bool { return n.canExchange(r, reflector) })
}

// areJoined reports whether a chain of live reflectors joins a and b.
func (n *network) areJoined(a, b *router) bool {
	for first, near := range a.reflectors {
		for second, far := range b.reflectors {
			if n.routers[a.index].sessions>>first&(n.routers[b.index].sessions>>second)&1 != 0 &&
				n.routers[near.index].component == n.routers[far.index].component {
				return true
			}
		}
	}
	return false
}

// getChainRTT returns the longest round trip, without faults, of one hop of the fastest chain between a and b.
// That is Oracle.SiteRTT if a chain of at most two reflectors within one region joins them.
func (n *network) getChainRTT(a, b *router) time.Duration {
	for _, near := range a.reflectors {
		for _, far := range b.reflectors {
			isRegional := a.Region == near.Region && near.Region == far.Region && far.Region == b.Region
			if isRegional && !n.hasFlags(near, flagUnsynchronized) && !n.hasFlags(far, flagUnsynchronized) && n.canExchange(a, near) && n.canExchange(near, far) && n.canExchange(far, b) {
				return n.oracle.SiteRTT
			}
		}
	}
	return n.oracle.getLongestRTT()
}

// removeLoss returns n, or if l loses over maxHopLoss of its frames but not all, a copy in which
// l and every such lossy router lose none.
func (n *network) removeLoss(l *link) *network {
	if !n.sumImpairment(l).isLossy() {
		return n
	}
	result := *n
	result.routers, result.links = slices.Clone(n.routers), slices.Clone(n.links)
	for index := range result.routers {
		if state := &result.routers[index]; state.isLossy() || index == l.owner.index {
			state.loss = 0
		}
	}
	if result.links != nil {
		result.links[l.index].loss = 0
	}
	return &result
}

// sumImpairment returns that of l and of its switch.
func (n *network) sumImpairment(l *link) impairment {
	total := n.routers[l.owner.index].impairment
	if n.links != nil {
		total.delay += n.links[l.index].delay
		total.loss += n.links[l.index].loss * (1 - total.loss)
	}
	return total
}

// isLinkWorking reports whether l carries frames both ways, and its switch has none of excluded.
func (n *network) isLinkWorking(l *link, excluded routerFlags) bool {
	return !n.hasFlags(l.owner, flagStopped|excluded) && n.isWithinLimits(n.sumImpairment(l))
}

// isReachable reports whether target is reachable from an event in the rack origin.
func (n *network) isReachable(target *router, origin *rack) bool {
	return !n.hasFlags(target, flagUnsynchronized) && slices.ContainsFunc(origin.links, func(l *link) bool {
		return n.isLinkWorking(l, flagCatchingUp) && n.areJoined(l.owner, target)
	})
}

func (t timeline) findIndex(at fabric.Instant) int {
	return sort.Search(len(t)-1, func(index int) bool { return t[index].end > at })
}

func (t timeline) getNetwork(at fabric.Instant) *network { return t[t.findIndex(at)] }

// findFirst returns the first instant of span at which predicate holds, testing the start of span
// and each change of the network. It returns Never if there is none.
func (t timeline) findFirst(span interval, predicate func(state *network, at fabric.Instant) bool) fabric.Instant {
	if span.start >= span.end {
		return fabric.Never
	}
	for _, state := range t[t.findIndex(span.start):] {
		at := max(state.start, span.start)
		if at >= span.end {
			break
		}
		if predicate(state, at) {
			return at
		}
	}
	return fabric.Never
}

// listIntervals returns the maximal intervals in which predicate holds.
func (t timeline) listIntervals(predicate func(state *network) bool) (intervals []interval) {
	for _, state := range t {
		switch last := len(intervals) - 1; {
		case !predicate(state):
		case last >= 0 && intervals[last].end == state.start:
			intervals[last].end = state.end
		default:
			intervals = append(intervals, state.interval)
		}
	}
	return intervals
}
