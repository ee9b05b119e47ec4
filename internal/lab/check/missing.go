package check

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
)

// Missing names the processes whose logs were lost with their machines. The checker applies every
// rule that does not need those logs, so its report can show a violation but cannot be a pass.
type Missing struct {
	Routers []fabric.RouterID
	// Racks lists the racks of RackProcessCount processes.
	Racks            []fabric.RackID
	RackProcessCount int
}

func (missing *Missing) countProcesses() int { return len(missing.Routers) + missing.RackProcessCount }

// markMissing gives each missing router one empty log.
func (c *checker) markMissing() {
	for _, id := range c.missing.Routers {
		if current := c.routersByID[id]; current != nil {
			log := history.NewMemoryRecorder(history.Header{Node: id}).GetLog()
			current.isMissing, current.incarnations = true, []*incarnation{{interval: interval{0, fabric.Never}, log: &log}}
		}
	}
	for _, id := range c.missing.Racks {
		c.racks[id].isMissing = true
	}
}

func (c *checker) isRackMissing(id fabric.RackID) bool {
	return int(id) < len(c.racks) && c.racks[id].isMissing
}

// addConvergenceViolation counts a final mismatch, unless a lost machine never returned: convergence
// is promised only once every fault is undone.
func (w *worker) addConvergenceViolation(location finding, format string, arguments ...any) {
	if w.missing.countProcesses() > 0 && slices.ContainsFunc(w.faults, func(f *fault) bool { return f.UndoneAt == 0 }) {
		w.exempted[exemptFaultPermanent]++
		return
	}
	w.addViolation(report.FinalMismatches, location, format, arguments...)
}

func (c *checker) reportMissing(output *report.Report) {
	if count := c.missing.countProcesses(); count > 0 {
		output.MissingHistories, output.Exempted[exemptHistoryMissing] = count, count
	}
}
