package check

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
)

// isRemovalForbidden reports whether the switch is cut off at at and can know it. It counts a removal
// that precedes the detection.
func (c *routerCheck) isRemovalForbidden(at fabric.Instant) bool {
	span, isIsolated := c.router.findIsolation(at)
	if isIsolated && at < span.detectedAt {
		c.exempted[exemptionUndetectedRemoval]++
		return false
	}
	return isIsolated
}

func (c *routerCheck) checkIsolatedLeave(s *segment, period *importPeriod) {
	if period.isLeft && period.start < period.end && c.isRemovalForbidden(period.end) {
		c.addViolation(report.IsolatedDrops, c.newFinding(period.end), "left tenant segment %d while cut off from all reflectors", s.vni)
	}
}

// checkIsolatedDrop handles a packet that the switch dropped while it was cut off.
func (c *routerCheck) checkIsolatedDrop(record *history.Record) {
	index, isKnown := c.findVM(record.Key)
	sent := c.findPacket(record.Packet)
	if _, isIsolated := c.router.findIsolation(record.Time); !isKnown || sent < 0 || !isIsolated && node.DropReason(record.Flag) == node.DropUnknownAddress {
		return
	}
	c.vmIndex, c.vm = index, &c.vms[index]
	c.entries = c.table.appendEntries(c.entries[:0], index, c.vm)
	held, reason := c.entries[findEntry(c.entries, record.Time)].rack, node.DropReason(min(record.Flag, uint8(node.DropReasonCount-1)))
	if held == fabric.NoRack || held != c.vm.getRackAt(record.Time) || held == record.SourceRack && !c.packets[sent].isRouted {
		return
	}
	if len(c.racks[held].findReceipts(sent, sent)) > 0 {
		// The packet has taken its last known path. This is a further copy, which promise 1 keeps off that path.
		return
	}
	isolation, _ := c.router.findIsolation(record.Time)
	// A path that has failed counts as working again after failoverDeadline.
	past := c.physical.failover[:c.physical.failover.findIndex(record.Time)+1]
	state, ingress, isExempt := past[len(past)-1], c.packets[sent].ingress, false
	for _, l := range c.racks[held].links {
		isLocal := l.owner == c.router
		switch {
		case !c.forwarding.isNextHopUsed(l, isolation.start) || !state.isLinkWorking(l, flagUnsynchronized) || !state.canExchange(c.router, l.owner):
		case !isLocal && !c.forwarding.isNextHopUsed(l, record.Time) && !isLastKnownPath(past, c.router, l):
			// Only the failure of a remote link, which the switch has learned, ends a last known path.
		case !isLocal && l.owner.ID == ingress:
			// Promise 1 outranks: a packet never returns to its ingress.
		case !isLocal && reason == node.DropAlreadyRedirected && ingress != c.router.ID:
			isExempt = true
		default:
			location := c.newAddressFinding(record.Time)
			location.links = c.racks[held].links
			c.addViolation(c.selectTimedViolation(report.IsolatedDrops, report.LateFailovers), location, "dropped %s (%v) while cut off, although %s works",
				formatPacket(record.Packet, record.Key, record.SourceRack), reason, formatLink(l))
			return
		}
	}
	if isExempt {
		c.addExemption(report.IsolatedDrops, exemptionRedirectedDrop)
	}
}
