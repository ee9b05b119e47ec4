package scenario

import (
	"fmt"
	"reflect"
	"slices"
	"time"

	"bilvane.example/evpn/internal/core/tuning"
)

const (
	minTimerFactor, maxTimerFactor = 1e-6, 1e6
	// A scaled timer stays within these limits, unless its default is outside them. They bound the cost of a run.
	minTimerDuration, maxTimerDuration = 100 * time.Microsecond, time.Minute
)

// Timer scales one internal timer or bound of the nodes during the load. Only the simulator accepts it.
type Timer struct {
	// Name is that of a field of tuning.Parameters.
	Name   string  `yaml:"name"`
	Factor float64 `yaml:"factor"`
}

// ListTimerNames returns every valid Timer.Name.
func ListTimerNames() (names []string) {
	for field := range reflect.TypeFor[tuning.Parameters]().Fields() {
		names = append(names, field.Name)
	}
	return names
}

// ScaleParameters returns the nodes' parameters during the load of a valid scenario, and the longest timer that exceeds its default.
func (scenario *Scenario) ScaleParameters() (parameters *tuning.Parameters, longest time.Duration) {
	parameters = tuning.GetDefaults()
	for _, timer := range scenario.Timers {
		field := reflect.ValueOf(parameters).Elem().FieldByName(timer.Name)
		scaled := max(1, int64(min(float64(field.Int())*timer.Factor, 1<<40)))
		if original, isDuration := field.Interface().(time.Duration); isDuration {
			duration := min(max(time.Duration(scaled), min(original, minTimerDuration)), max(original, maxTimerDuration))
			if scaled = int64(duration); duration > original {
				longest = max(longest, duration)
			}
		}
		field.SetInt(scaled)
	}
	return parameters, longest
}

func (check *validator) checkTimers() {
	names := ListTimerNames()
	for index, timer := range check.scenario.Timers {
		prefix := fmt.Sprintf("timers[%d].", index)
		check.require(slices.Contains(names, timer.Name), prefix+"name", "unknown timer %q: expected one of %v", timer.Name, names)
		check.require(!slices.ContainsFunc(check.scenario.Timers[:index], func(other Timer) bool { return other.Name == timer.Name }),
			prefix+"name", "timer %s is listed twice", timer.Name)
		requireRange(check, prefix+"factor", timer.Factor, minTimerFactor, maxTimerFactor)
	}
}
