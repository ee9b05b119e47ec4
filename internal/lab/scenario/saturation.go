package scenario

import (
	"fmt"
	"time"
)

const (
	maxRunQueue        = 10_000
	maxSaturationDelay = 4 * time.Second
)

// Saturation is a period in which the host of every process has more work than cores. Only the
// simulator models it. Where periods overlap, the first in the list applies.
type Saturation struct {
	At time.Duration `yaml:"at"`
	// For is zero for a period that lasts until the final checkpoint.
	For time.Duration `yaml:"for,omitempty"`
	// RunQueue is the mean number of runnable threads per core that the host reports.
	RunQueue int `yaml:"run_queue"`
	// MaxDelay bounds each wait of a process for a core.
	MaxDelay time.Duration `yaml:"max_delay,omitempty"`
	// MaxInputs bounds the datagrams and the stream segments of one wake-up. Zero is no bound.
	MaxInputs int `yaml:"max_inputs,omitempty"`
	// MaxMeshLag bounds how long a reflector leaves the input from other reflectors unread.
	MaxMeshLag time.Duration `yaml:"max_mesh_lag,omitempty"`
}

// Contains reports whether the period includes elapsed, a time since the start of the load.
func (period *Saturation) Contains(elapsed time.Duration) bool {
	return elapsed >= period.At && (period.For == 0 || elapsed-period.At < period.For)
}

func (check *validator) checkSaturation() {
	for index, period := range check.scenario.Saturation {
		prefix := fmt.Sprintf("saturation[%d].", index)
		requireRange(check, prefix+"at", period.At, 0, check.scenario.Load.Duration)
		requireRange(check, prefix+"for", period.For, 0, maxDuration)
		requireRange(check, prefix+"run_queue", period.RunQueue, 0, maxRunQueue)
		requireRange(check, prefix+"max_delay", period.MaxDelay, 0, maxSaturationDelay)
		requireRange(check, prefix+"max_inputs", period.MaxInputs, 0, maxEvents)
		requireRange(check, prefix+"max_mesh_lag", period.MaxMeshLag, 0, maxSaturationDelay)
	}
}
