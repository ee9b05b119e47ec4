package replica

import (
	"math/bits"
	"slices"

	"bilvane.example/evpn/api/fabric"
)

// A starting switch joins about a thousand tenant segments. Those that a frame waits for go first, and the
// comparisons with the other reflectors last.

// PrioritizeJoin makes the join of imported overtake those of the start.
func (c *Client) PrioritizeJoin(imported *Import) {
	if !imported.isComplete && !imported.isUrgent {
		imported.isUrgent, c.urgent = true, append(c.urgent, imported)
	}
}

// minUrgentWindow bounds the urgent joins at a feed that has answered none. When a whole site starts, each switch has about a hundred,
// of its largest tables, and the site's own reflectors would get those of every switch (journal/restart-of-a-site.md).
const minUrgentWindow = 4

// requestUrgentCopies asks, for each urgent join without an urgent request, the best feed that has room and no request for it in a long queue.
func (c *Client) requestUrgentCopies() {
	if c.urgent = slices.DeleteFunc(c.urgent, func(imported *Import) bool { return imported.isComplete }); len(c.urgent) == 0 {
		return
	}
	prompt := c.rankFeeds().prompt
	var counts [64]int
	for _, imported := range c.urgent {
		if st := imported.staging; st.urgent&st.asked&^st.answered != 0 {
			counts[bits.TrailingZeros64(uint64(st.urgent&st.asked))]++
		}
	}
	for _, imported := range c.urgent {
		st := imported.staging
		var best *Feed
		for _, f := range c.feeds {
			hasRoom := counts[bits.TrailingZeros64(uint64(f.bit))] < minUrgentWindow+f.joinCount/2
			if prompt&^st.asked&f.bit != 0 && hasRoom && (best == nil || f.rank > best.rank) {
				best = f
			}
		}
		if best != nil && st.asked&st.urgent == 0 {
			counts[bits.TrailingZeros64(uint64(best.bit))]++
			st.urgent |= best.bit
			c.askFeeds(imported, best.bit)
		}
	}
}

// minJoinWindow keeps a refill of half a window above MaxShortCount.
const minJoinWindow = 2*MaxShortCount + 2

// getJoinWindow grows with the feed's answers, and shrinks towards the end. The last join is at the slowest
// reflector, and when a whole site starts, each of its own has a window of every switch.
func (f *Feed) getJoinWindow() int {
	c := f.client
	return min(c.config.Parameters.JoinWindow, minJoinWindow+min(f.joinCount/2, c.joiningCount/(4*len(c.feeds))))
}

// findFeedBelowWindow returns the best prompt feed that uses less than its window over divisor, or nil.
func (c *Client) findFeedBelowWindow(divisor int) (best *Feed) {
	for _, f := range c.feeds {
		if f.isAnswering() && f.rank != Lagging && len(f.pulls)*divisor < f.getJoinWindow() && (best == nil || f.rank > best.rank) {
			best = f
		}
	}
	return best
}

// requestRepair compares imported with the table of f, which also subscribes to it.
func (c *Client) requestRepair(f *Feed, vni fabric.VNI) {
	if c.hasBeenComplete {
		f.addRequest(vni, repairRequest)
	} else {
		f.deferredRepairs = append(f.deferredRepairs, vni)
	}
}

// releaseRepairs follows the end of the joins that a start waits for. Advance continues it.
func (c *Client) releaseRepairs() {
	budget := importBudget
	for _, f := range c.feeds {
		for ; len(f.deferredRepairs) > 0 && budget > 0; f.deferredRepairs, budget = f.deferredRepairs[1:], budget-1 {
			f.addRequest(f.deferredRepairs[0], repairRequest)
		}
	}
	c.backlog.hasRepairs = budget == 0
}

// HasCaughtUp is IsSynchronized for the imports that the switch had at the first call after the reflector became complete.
// At a high rate of moves the later joins overlap, so that no instant is without one (journal/restart-under-joins.md).
func (f *Feed) HasCaughtUp() bool {
	c := f.client
	if !f.readiness.IsComplete {
		return false
	}
	if !f.hasCatchUpEnd {
		f.catchUpEnd, f.hasCatchUpEnd = c.joinSerial, true
	}
	if !c.hasBeenComplete {
		if slices.ContainsFunc(c.staged, func(imported *Import) bool { return !imported.isComplete && imported.joinSerial < f.catchUpEnd }) {
			return false
		}
		if !c.backlog.hasRepairs {
			c.releaseRepairs()
		}
	}
	return !c.backlog.hasRepairs && !f.hasMissedKeys() && !f.hasPullsBefore(f.catchUpEnd)
}

// hasPullsBefore reports whether an import with a lower joinSerial than end has a pull that is no fill.
func (f *Feed) hasPullsBefore(end uint64) bool {
	for vni, p := range f.pulls {
		imported := f.client.host.FindImport(vni)
		if imported == nil || imported.joinSerial < end && (!p.isJoin() || !imported.IsPartial() || imported.subscribed&f.bit == 0) {
			return true
		}
	}
	return false
}
