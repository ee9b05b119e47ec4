package check

import (
	"hash/crc32"
	"maps"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
)

// agingSlack covers the last probe of an aging address and the propagation of its withdrawal.
const agingSlack = 2 * time.Second

// checkFinalEntries compares one address with the ground truth, from SettledAt to the final checkpoint.
func (c *routerCheck) checkFinalEntries() {
	if c.forwarding.final == nil || !c.table.isInEffect {
		return
	}
	expected := c.vm.getRackAt(c.run.SettledAt)
	for index := findEntry(c.entries, c.run.SettledAt); index < len(c.entries); index++ {
		current := c.entries[index]
		at := max(current.start, c.run.SettledAt)
		switch {
		case current.rack == expected:
		case current.period == nil && !c.router.hasRack(expected), current.cause == causeReduction:
		case current.isUnresolved() && (!c.router.hasRack(expected) || c.table.getEntryEnd(c.entries, index) <= at):
		case expected == fabric.NoRack && c.isAging(current.rack, at):
			c.exempted[exemptionAging]++
		case expected == fabric.NoRack && c.oracle.HasScaledTimers && c.canOnlyAge(current.rack, at):
			c.addViolation(report.LateMoves, c.newAddressFinding(at), "still holds %s, which should have aged out", formatRack(current.rack))
			return
		default:
			c.addConvergenceViolation(c.newAddressFinding(at), "holds %s, expected %s", formatRack(current.rack), formatRack(expected))
			return
		}
	}
}

// canOnlyAge reports whether held is a former rack of a deleted VM whose deletion nothing announces.
func (c *routerCheck) canOnlyAge(held fabric.RackID, at fabric.Instant) bool {
	return !c.oracle.VMs[c.vmIndex].IsManaged && c.vm.findNextLocationEpoch(0, held, at) >= 0
}

// isAging reports whether exemption 3 lets the address of a deleted VM point to held at at: no link of that rack has
// worked for 1.25 address timeouts and agingSlack since the deletion. A switch can probe an address only from
// when it has had a reflector to learn it from.
func (c *routerCheck) isAging(held fabric.RackID, at fabric.Instant) bool {
	if !c.canOnlyAge(held, at) {
		return false
	}
	deletedAt, maxIdleTime := c.vm.locationEpochs[len(c.vm.locationEpochs)-1].start, c.oracle.AddressTimeout*5/4+agingSlack
	networks := c.getWorkingLinks()
	return at.Sub(deletedAt) < maxIdleTime || !slices.ContainsFunc(c.racks[held].links, func(l *link) bool {
		return slices.ContainsFunc(networks.listIntervals(func(state *network) bool { return state.isLinkWorking(l, flagUnsynchronized) }), func(working interval) bool {
			idleTime := interval{max(working.start, deletedAt), min(working.end, at)}
			idleTime.start = networks.findFirst(idleTime, func(state *network, _ fabric.Instant) bool { return state.hasSession(l.owner) })
			return idleTime.start != fabric.Never && idleTime.end.Sub(idleTime.start) >= maxIdleTime
		})
	})
}

// checkCheckpoints proves that the real table equals the ground truth at the start, and the table
// derived from the log at the end.
func (c *routerCheck) checkCheckpoints() {
	expected := map[fabric.VNI]history.Digest{}
	for _, current := range c.segments {
		if periods := c.table.imports[current.index]; len(periods) > 0 && periods[0].isInitial {
			expected[current.vni] = current.initialDigest
		}
	}
	for _, l := range c.router.links {
		for _, current := range c.racks[l.rack].hostings {
			if current.start == 0 {
				expected[current.segment.vni] = current.segment.initialDigest
			}
		}
	}
	c.expectInitialPartialTables(expected)
	nextHops := c.allNextHops
	if c.router.isReflector {
		nextHops = history.Digest{}
		c.addressCounts = append(c.addressCounts, countAddresses(c.forwarding.initial))
	}
	c.compareCheckpoint(c.forwarding.initial, checkpoint{segments: expected, nextHops: nextHops}, "the ground truth before the load")

	switch {
	case c.forwarding.final == nil:
		c.addConvergenceViolation(c.newFinding(c.run.SettledAt), "has no final checkpoint")
	case !c.table.isInEffect:
		c.addConvergenceViolation(c.newFinding(c.table.end), "is not serving")
	default:
		c.compareCheckpoint(c.forwarding.final, checkpoint{segments: c.deriveDigests(), nextHops: c.checkFinalNextHops(nextHops)}, "its log")
	}
}

func countAddresses(source *checkpoint) (count int) {
	for _, digest := range source.segments {
		count += int(digest.Count)
	}
	return count
}

func (c *routerCheck) compareCheckpoint(actual *checkpoint, expected checkpoint, source string) {
	differing := map[fabric.VNI]bool{}
	for _, digests := range []map[fabric.VNI]history.Digest{actual.segments, expected.segments} {
		for vni := range digests {
			if actual.segments[vni] != expected.segments[vni] {
				differing[vni] = true
			}
		}
	}
	for _, vni := range slices.Sorted(maps.Keys(differing)) {
		c.addViolation(report.FinalMismatches, c.newFinding(actual.at), "has a checkpoint of tenant segment %d with %d addresses that differs from %s, with %d",
			vni, actual.segments[vni].Count, source, expected.segments[vni].Count)
	}
	if actual.nextHops != expected.nextHops {
		c.addViolation(report.FinalMismatches, c.newFinding(actual.at), "has a checkpoint with %d next hops that differs from %s, with %d",
			actual.nextHops.Count, source, expected.nextHops.Count)
	}
}

func (c *routerCheck) deriveDigests() map[fabric.VNI]history.Digest {
	digests := map[fabric.VNI]history.Digest{}
	for _, current := range c.segments {
		period := c.table.findOpenPeriod(current)
		if period == nil {
			continue
		}
		var digest history.Digest
		if period.isInitial {
			digest = current.initialDigest
		}
		for position := range len(period.loaded) * 64 {
			if period.loaded.contains(int32(position)) {
				source := &c.oracle.VMs[current.vms[position]]
				digest.Add(uint64(source.Key.MAC), source.Rack)
			}
		}
		for index, last := range period.changes {
			if index+1 < len(period.changes) && period.changes[index+1].vm == last.vm {
				continue
			}
			source := c.oracle.VMs[last.vm]
			if period.isInitial && source.Rack != fabric.NoRack || period.loaded.contains(c.vms[last.vm].position) {
				digest.Remove(uint64(source.Key.MAC), source.Rack)
			}
			if last.rack != fabric.NoRack {
				digest.Add(uint64(source.Key.MAC), last.rack)
			}
		}
		digests[current.vni] = digest
	}
	return digests
}

// checkFinalNextHops reports each unused attachment, and returns digest without them.
func (c *routerCheck) checkFinalNextHops(digest history.Digest) history.Digest {
	for _, l := range c.links {
		isUsed := c.forwarding.isNextHopUsed(l, c.table.end)
		if !isUsed {
			digest.Remove(uint64(l.owner.ID), l.rack)
		}
		if !isUsed || !c.forwarding.isNextHopUsed(l, c.run.SettledAt) {
			c.addConvergenceViolation(c.newLinkFinding(c.run.SettledAt, l), "does not use %s", formatLink(l))
		}
	}
	return digest
}

// electForwarder returns the designated forwarder among links by HRW (RFC 8584 section 3.2). It
// deliberately does not call the nodes' implementation.
func electForwarder(links []*link, vni fabric.VNI) *link {
	const modulus = 1 << 31
	esi := links[0].rack.ESI()
	digest := uint64(crc32.ChecksumIEEE(append([]byte{0, byte(vni >> 16), byte(vni >> 8), byte(vni)}, esi[:]...))) % modulus
	computeWeight := func(l *link) uint64 {
		return (1103515245*((1103515245*uint64(l.owner.ID)+12345)%modulus^digest) + 12345) % modulus
	}
	winner := links[0]
	for _, candidate := range links[1:] {
		if weight, best := computeWeight(candidate), computeWeight(winner); weight > best || weight == best && candidate.owner.ID < winner.owner.ID {
			winner = candidate
		}
	}
	return winner
}
