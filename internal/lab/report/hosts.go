package report

import (
	"fmt"
	"strings"
)

// Hosts describes the machines of a run that spanned several. docs/multi-host.md defines its keys.
type Hosts struct {
	Count   int      `json:"count"`
	Missing []string `json:"missing"`
	// The distributions are over hosts, each relative to the first.
	ClockError Distribution `json:"clock_error_ms"`
	RoundTrip  Distribution `json:"round_trip_ms"`
	Drift      Distribution `json:"clock_drift_ppm"`
	// WithoutDrift lists the hosts that could not measure their clock after the load.
	WithoutDrift []string `json:"without_drift"`
	// BeyondHandoverMargin lists the hosts whose clock drifted more than the handover delay allows for.
	BeyondHandoverMargin []string `json:"beyond_handover_margin"`
	HandoverDelay        float64  `json:"handover_delay_ms"`
	ReducedBytes         int      `json:"reduced_bytes"`
}

func (hosts *Hosts) formatFigures() []string {
	if hosts == nil {
		return nil
	}
	lines := []string{fmt.Sprintf("%d hosts; clock error up to %.2f ms; move_ms includes a handover delay of up to %.2f ms",
		hosts.Count, hosts.ClockError.Max, hosts.HandoverDelay)}
	for _, group := range []struct {
		description string
		names       []string
	}{
		{"history missing", hosts.Missing}, {"clock drift unknown", hosts.WithoutDrift},
		{"clock drift beyond the handover margin, which can cause violations", hosts.BeyondHandoverMargin},
	} {
		if len(group.names) > 0 {
			lines = append(lines, group.description+": "+strings.Join(group.names, ", "))
		}
	}
	return lines
}
