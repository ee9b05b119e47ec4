package check

import (
	"time"

	"bilvane.example/evpn/internal/lab/report"
)

// With scaled timers a node may take any time for any step. So no rule may infer a wrong answer from elapsed time.

// selectTimedViolation returns the counter for a violation that a slow timer can cause: usual, or with scaled timers deadline.
func (m *model) selectTimedViolation(usual, deadline report.Violation) report.Violation {
	if m.oracle.HasScaledTimers {
		return deadline
	}
	return usual
}

// getCommitDelay returns how long a change that a reflector has not acknowledged may take to reach a disk without a fault.
func (m *model) getCommitDelay() time.Duration {
	if m.oracle.HasScaledTimers {
		return 365 * 24 * time.Hour
	}
	return time.Second
}
