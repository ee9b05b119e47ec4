package plan

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/topology"
)

func selectAll(Event) bool { return true }

func TestSelectedHandoversWaitForUnselectedArrivals(t *testing.T) {
	const clockError = 40 * time.Millisecond
	source := scenario.NewBuiltIn()
	source.Load.MovesPerSecond, source.Load.RacingMoves = 400, 0.5
	schedule := Build(topology.Build(source, topology.DefaultBasePort))
	isSelected := func(event Event) bool { return event.To%2 == 0 }
	expected := slices.DeleteFunc(schedule.ScheduleHandovers(clockError, selectAll), func(h Handover) bool { return !isSelected(h.Event) })
	if actual := schedule.ScheduleHandovers(clockError, isSelected); len(actual) == 0 || !slices.Equal(actual, expected) {
		t.Errorf("the %d selected handovers differ from the %d of the whole schedule", len(actual), len(expected))
	}
}

func TestHandoversNeverOverlapUnderClockError(t *testing.T) {
	const clockError = 40 * time.Millisecond
	source := scenario.NewBuiltIn()
	source.Load.MovesPerSecond, source.Load.RacingMoves = 400, 0.5
	schedule := Build(topology.Build(source, topology.DefaultBasePort))
	previous, arrivalCount := map[topology.VMID]Handover{}, 0
	for _, current := range schedule.ScheduleHandovers(clockError, selectAll) {
		last := previous[current.VM]
		if current.At < last.At || current.Due < current.At {
			t.Fatalf("%+v follows %+v", current, last)
		}
		if current.Phase != PhaseDeparture {
			arrivalCount++
			if current.Due < current.At+2*clockError || current.IsMove() && (last.Event != current.Event || current.Due < last.Due+2*clockError) {
				t.Fatalf("%+v is too soon after %+v", current, last)
			}
		}
		previous[current.VM] = current
	}
	if exact := schedule.ScheduleHandovers(0, selectAll); arrivalCount != len(schedule.Events) || len(exact) != arrivalCount || exact[0].Due != exact[0].At {
		t.Errorf("%d events have %d arrivals, and %d handovers without an error", len(schedule.Events), arrivalCount, len(exact))
	}
}
