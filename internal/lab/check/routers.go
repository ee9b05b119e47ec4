package check

import (
	"slices"

	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
)

// routerCheck checks one router's table history.
type routerCheck struct {
	*worker
	router     *router
	table      *table
	forwarding *forwardingLog
	// vmIndex, vm and entries describe the address being checked.
	vmIndex int32
	vm      *vm
	entries []entry
	// needsBriefChainExemption concerns the entry being checked.
	needsBriefChainExemption bool
	copies                   copySearch
}

func (w *worker) checkRouter(r *router) {
	if r.isMissing || r.requests != nil {
		return
	}
	c := &routerCheck{worker: w, router: r, forwarding: w.reader.parseForwardingLog(r)}
	c.copies = copySearch{check: c, sourceStates: map[recoverySource]sourceState{}}
	if r.isReflector || w.keepsSwitchTables.Load() {
		// The checks of other routers need these tables too.
		c.table = r.loadTable()
	} else {
		c.table = w.reader.parseTable(r)
	}
	isHosted := make([]bool, len(w.segments))
	for _, l := range r.links {
		for _, current := range w.racks[l.rack].hostings {
			isHosted[current.segment.index] = true
		}
	}
	for _, current := range w.segments {
		if isHosted[current.index] || len(c.table.imports[current.index]) > 0 {
			c.checkSegment(current)
		}
	}
	c.checkCheckpoints()
	for _, record := range c.table.unknown {
		c.addViolation(report.StaleOverrides, c.newFinding(record.Time), "holds %v at rack %d, but no such VM exists", record.Key, record.Rack)
	}
	for _, record := range c.forwarding.unknownNextHops {
		c.addViolation(report.FinalMismatches, c.newFinding(record.Time), "uses next hop %v, which is not attached to rack %d", record.Node, record.Rack)
	}
	if r.isReflector {
		return
	}
	c.checkWithdrawals()
	c.checkExpiries()
	c.checkIPOwners()
	c.checkIsolatedAdvertisements()
	for index := range c.forwarding.packetRecords {
		switch record := &c.forwarding.packetRecords[index]; record.Kind {
		case history.KindLoop:
			c.addViolation(report.Loops, c.newFinding(record.Time), "received %s a second time on one path", formatPacket(record.Packet, record.Key, record.SourceRack))
		case history.KindDrop:
			c.checkIsolatedDrop(record)
			c.checkUnresolvedDrop(record)
		default:
			c.checkUnicast(record)
		}
	}
}

func (c *routerCheck) checkSegment(s *segment) {
	for _, index := range c.listAffectedVMs(s) {
		c.vmIndex, c.vm = index, &c.vms[index]
		c.entries = c.table.appendEntries(c.entries[:0], index, c.vm)
		c.checkEntries()
		c.checkFinalEntries()
		if c.router.isReflector {
			c.timeReflectorMoves()
		} else {
			c.checkMoves()
		}
	}
	if !c.router.isReflector {
		for _, period := range c.table.imports[s.index] {
			c.checkJoin(s, period)
			c.checkIsolatedLeave(s, period)
			c.checkFill(s, period)
		}
	}
}

// listAffectedVMs omits the VMs that never move and whose entry stays as the initial checkpoint found it.
func (c *routerCheck) listAffectedVMs(s *segment) []int32 {
	periods := c.table.imports[s.index]
	switch {
	case len(periods) == 0:
		return s.mobileVMs
	case !slices.ContainsFunc(periods, func(period *importPeriod) bool { return !period.isOnDemand }):
		return c.listResolvedVMs(s)
	case !periods[0].isInitial || c.table.findOpenPeriod(s) != periods[0]:
		return s.vms
	}
	affected := slices.Clip(s.mobileVMs)
	for _, current := range periods[0].changes {
		if len(c.vms[current.vm].locationEpochs) == 1 && (len(affected) == 0 || affected[len(affected)-1] != current.vm) {
			affected = append(affected, current.vm)
		}
	}
	return affected
}
