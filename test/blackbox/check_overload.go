package main

import (
	"strings"
	"time"
)

// isDeadlineCounter reports whether a host without CPU time can violate counter in a correct fabric.
func isDeadlineCounter(counter string) bool {
	return strings.HasPrefix(counter, "late_") || counter == "migration_losses" || counter == "packet_losses"
}

// isDeadlineWaived reports whether no deadline applies at a time before the final checks.
func (check *checker) isDeadlineWaived(at time.Duration) bool {
	isOverloaded := check.Options.OverloadDuration > 0 && at > check.Overload.Start-moveDeadline && at < check.Overload.End+overloadRecoveryTime
	return at < check.convergedAt && (check.Options.IgnoresDeadlines || isOverloaded)
}

// checkOverload checks that each row of overloadVNI is a true location, that no process loses or lowers one, and that all converge.
func (check *checker) checkOverload() {
	if check.Options.OverloadDuration == 0 {
		return
	}
	for _, attaches := range check.Overload.Attaches {
		check.counts["overload_changes"] += len(attaches)
	}
	var previous [firstRack]OverloadRead
	for _, read := range check.Overload.Reads {
		lag := time.Duration(0)
		for number, attaches := range check.Overload.Attaches {
			rack, sequence, counter := read.Racks[number], read.Sequences[number], ""
			lastSequence, held := uint64(len(attaches)), previous[read.Node]
			isRequired := rack != 0 || !check.Options.isPartial(read.Node, overloadVNI)
			switch {
			case rack != 0 && (sequence > lastSequence || rack != getOverloadRack(number, sequence)):
				counter = "stale_overrides"
			case held.PID == read.PID && isRequired && sequence < held.Sequences[number]:
				counter = map[bool]string{true: "lost_addresses", false: "stale_overrides"}[rack == 0]
			case read.Start > check.convergedAt && sequence != lastSequence && (isRequired || check.Links[getOverloadRack(number, lastSequence)].contains(read.Node)):
				counter = "final_mismatches"
			case isRequired && sequence < lastSequence:
				lag = max(lag, read.Start-attaches[sequence])
			}
			if counter != "" {
				check.reportViolation(violationKey{counter, read.Node, number, overloadVNI}, read.Start, "VNI %d MAC %s has rack %d and sequence %d, attaches at %v", overloadVNI, makeMAC(number+1), rack, sequence, attaches)
			}
		}
		if previous[read.Node] = read; lag > 0 {
			check.latencies["overload_table_lag_ms"] = append(check.latencies["overload_table_lag_ms"], lag)
		}
	}
	for node, read := range previous {
		if read.Start < check.convergedAt {
			check.reportViolation(violationKey{"final_mismatches", node, -1, overloadVNI}, read.Start, "no served table of VNI %d after the convergence deadline", overloadVNI)
		}
	}
}
