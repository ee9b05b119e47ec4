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

// Handover is what a rack process does for an Event, or for one phase of it.
type Handover struct {
	Event
	// Due is when to do it. Only PhasePreparation and PhasePause are before Event.At.
	Due   time.Duration
	Phase Phase
}

// Phase is a part of an Event.
type Phase uint8

const (
	// PhaseCompletion does all that the other phases have left.
	PhaseCompletion Phase = iota
	// PhasePreparation tells both racks of a prepared move, and PhasePause stops the delivery at its source.
	PhasePreparation
	PhasePause
	// PhaseDeparture removes the VM from Event.From, silently.
	PhaseDeparture
)

// ScheduleHandovers returns the events for which isSelected is true, in order of execution, for rack
// processes whose clocks are each wrong by up to clockError. With an error, a VM leaves on time and
// arrives, or is deleted, later by the most that two clocks can differ. So it is never in two racks at
// once, and no node's log shows an event before the plan does. A move waits for the same VM's previous arrival.
func (plan *Plan) ScheduleHandovers(clockError time.Duration, isSelected func(Event) bool) (handovers []Handover) {
	completedAt := map[topology.VMID]time.Duration{}
	for _, event := range plan.Events {
		previousCount := len(handovers)
		if event.IsPrepared {
			handovers = append(handovers,
				Handover{Event: event, Due: max(event.At-preparationLead, completedAt[event.VM]), Phase: PhasePreparation},
				Handover{Event: event, Due: max(event.At-preparedDowntime, completedAt[event.VM]), Phase: PhasePause})
		}
		due := event.At
		if clockError > 0 {
			if due = max(due, completedAt[event.VM]); event.IsMove() {
				handovers = append(handovers, Handover{Event: event, Due: due, Phase: PhaseDeparture})
			}
			due += 2 * GetClockMargin(clockError, due)
			completedAt[event.VM] = due
		}
		handovers = append(handovers, Handover{Event: event, Due: due})
		if !isSelected(event) {
			handovers = handovers[:previousCount]
		}
	}
	slices.SortStableFunc(handovers, func(a, b Handover) int { return cmp.Compare(a.Due, b.Due) })
	return handovers
}
