package check

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
)

// This file judges expired racks. Their addresses stay in the table, but a switch answers as if it had removed them.

func (c *routerCheck) checkExpiries() {
	for _, process := range c.router.incarnations {
		expired := map[fabric.RackID]bool{}
		for _, record := range process.expiries {
			if int(record.Rack) >= len(c.racks) || c.reader.hasFinalCheckpoint(process) && record.Time > process.lastCheckpoint {
				continue
			}
			if expired[record.Rack] = record.Flag != 0; record.Flag != 0 && record.Time >= c.run.LoadStart {
				c.checkExpiry(&record)
			}
		}
		if !c.reader.hasFinalCheckpoint(process) {
			continue
		}
		for index := range c.racks {
			if id, at := fabric.RackID(index), process.lastCheckpoint; expired[id] && c.hostsVM(id, at) && !c.isDetached(id, at) {
				c.addViolation(report.FinalMismatches, c.newFinding(at), "presents the addresses of rack %d as timed out", id)
			}
		}
	}
}

// checkExpiry handles the start of an expiry. The rack may have returned while the news of its expiry was in transit.
func (c *routerCheck) checkExpiry(record *history.Record) {
	hasTimedOut := func(span interval) bool { return min(span.end, record.Time).Sub(span.start) >= c.oracle.AddressTimeout }
	switch {
	case !c.hostsVM(record.Rack, record.Time):
	case c.isRemovalForbidden(record.Time):
		c.addViolation(report.IsolatedDrops, c.newFinding(record.Time), "expired rack %d while cut off from all reflectors", record.Rack)
	case !slices.ContainsFunc(c.racks[record.Rack].getDetachments(), hasTimedOut):
		c.addViolation(report.LostAddresses, c.newFinding(record.Time), "expired rack %d, which has not been unattached for the address timeout", record.Rack)
	}
}

func (c *checker) hostsVM(id fabric.RackID, at fabric.Instant) bool {
	return slices.ContainsFunc(c.racks[id].hostings, func(current hosting) bool { return current.contains(at) })
}

func (c *checker) isDetached(id fabric.RackID, at fabric.Instant) bool {
	return slices.ContainsFunc(c.racks[id].getDetachments(), func(span interval) bool { return span.contains(at) })
}
