package plan

import (
	"cmp"
	"slices"
	"time"

	"bilvane.example/evpn/internal/lab/topology"
)

// driftDivisor is the reciprocal of the assumed rate difference between two hosts' clocks (20 ppm).
const driftDivisor = 50_000

// GetClockMargin bounds the error of a host's clock at elapsed, if it was clockError at the start of the load.
func GetClockMargin(clockError, elapsed time.Duration) time.Duration {
	return clockError + elapsed/driftDivisor
}

// Handover is what a rack process does for an Event, or for one half of it.
type Handover struct {
	Event
	// Due is when to do it. It is not before Event.At.
	Due time.Duration
	// IsDeparture limits it to removing the VM from Event.From, silently.
	IsDeparture bool
}

// ScheduleHandovers returns the events in order of execution, for rack processes whose clocks are
// each wrong by up to clockError. With an error, a VM leaves on time and arrives, or is deleted,
// later by the most that two clocks can differ. So it is never in two racks at once, and no node's
// log shows an event before the plan does. A move waits for the same VM's previous arrival.
func (plan *Plan) ScheduleHandovers(clockError time.Duration) []Handover {
	handovers := make([]Handover, 0, len(plan.Events))
	completedAt := map[topology.VMID]time.Duration{}
	for _, event := range plan.Events {
		due := event.At
		if clockError > 0 {
			if due = max(due, completedAt[event.VM]); event.IsMove() {
				handovers = append(handovers, Handover{Event: event, Due: due, IsDeparture: true})
			}
			due += 2 * GetClockMargin(clockError, due)
			completedAt[event.VM] = due
		}
		handovers = append(handovers, Handover{Event: event, Due: due})
	}
	slices.SortStableFunc(handovers, func(a, b Handover) int { return cmp.Compare(a.Due, b.Due) })
	return handovers
}
