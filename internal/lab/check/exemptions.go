package check

import (
	"slices"
	"strings"

	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
)

// The closed list of exemptions, as keys of Report.Exempted. Nothing else may exempt a violation.
// docs/checker.md defines each item, and the unit of each key.
const (
	exemptionCopiesLost              = "item_1_every_copy_lost"
	exemptionCopyUnreachable         = "item_1_address_without_reachable_copy"
	exemptionOlderLocation           = "item_1_newer_location_without_reachable_copy"
	exemptionBriefChain              = "item_1_chain_too_brief"
	exemptionUndetectedRoute         = "item_2_advertisement_before_isolation_detected"
	exemptionUndetectedRemoval       = "item_2_removal_before_isolation_detected"
	exemptionAging                   = "item_3_deleted_unmanaged_vm_aging"
	exemptionUnmanagedOrder          = "item_4_unmanaged_moves_within_2ms"
	exemptionLAGChoice               = "item_5_lag_cannot_choose_by_destination"
	exemptionMultipleRelays          = "item_5_path_through_several_relays"
	exemptionRedirectedDrop          = "item_5_drop_of_redirected_packet"
	exemptionStarvation              = "item_6_no_cpu_time"
	exemptionImpairedHop             = "item_6_impaired_hop"
	exemptionCopyBeyondRetention     = "item_7_copy_away_beyond_retention"
	exemptionDeletionBeyondRetention = "item_7_deletion_older_than_retention"
)

// The other keys of Report.Exempted count what is no violation by the definition of a promise, or has no sample.
const (
	exemptMoveUnreachable       = "move_switch_unreachable"
	exemptMoveSuperseded        = "move_superseded_before_acceptance"
	exemptMoveWithoutSample     = "move_without_reachable_switch"
	exemptWithdrawalUnreachable = "withdrawal_switch_unreachable"
	exemptFailureUndone         = "withdrawal_fault_undone_before_deadline"
	exemptFailureUndetected     = "withdrawal_failure_undetected"
	exemptSendWithoutPath       = "withdrawal_cut_off_switch_without_path"
	exemptUnicastGap            = "unicast_gap_without_path"
	exemptBroadcastGap          = "broadcast_gap_without_path"
	exemptCatchingUp            = "restarted_node_catching_up"
	exemptSegmentUnknown        = "broadcast_of_unknown_tenant_segment"
	exemptFinalBroadcastSteered = "final_broadcast_steered"
	exemptAnnouncementDelayed   = "announcement_delayed_by_fault"
	exemptLookupUnanswered      = "packet_dropped_during_lookup"
	exemptLookupGap             = "unicast_gap_without_reflector_on_demand"
	exemptTimeoutAfterMove      = "address_timed_out_in_former_rack"
	exemptTimedOut              = "address_not_acknowledged_since_timeout"
	exemptResyncUnfinished      = "resync_unfinished"
	exemptHistoryMissing        = "process_history_missing"
	exemptFaultPermanent        = "final_mismatch_with_lost_machine"
)

// hasPhysicalPath reports whether reason belongs to exemption 5 or 6, whose samples the report shows beside each figure.
func hasPhysicalPath(reason string) bool {
	return strings.HasPrefix(reason, "item_5_") || strings.HasPrefix(reason, "item_6_")
}

// addExemption counts reason in place of an instance of violation.
func (f *findings) addExemption(violation report.Violation, reason string) {
	if f.exempted[reason]++; hasPhysicalPath(reason) {
		f.exempt[violation]++
	}
}

// overdueTest reports whether a deadline was missed according to networks. With hasLAGLimits it applies exemption 5.
type overdueTest func(networks *view, hasLAGLimits bool) bool

// explainDelay returns why a delay during span is no violation, by removing one grace period after another until
// isOverdue holds. It returns "" if it never does, which means that there was no path for a whole deadline.
func (c *checker) explainDelay(span interval, isOverdue overdueTest) string {
	switch {
	case c.sampling != c.due && isOverdue(c.sampling, true):
		return exemptCatchingUp
	case isOverdue(c.sampling, false):
		return exemptionLAGChoice
	case c.physical != c.sampling && isOverdue(c.physical, false):
		return c.nameResourceExemption(span)
	}
	return ""
}

// countDelay is explainDelay for a deadline that has no figure.
func (w *worker) countDelay(violation report.Violation, span interval, isOverdue overdueTest) {
	if reason := w.explainDelay(span, isOverdue); reason != "" {
		w.addExemption(violation, reason)
	}
}

// nameResourceExemption returns the key of exemption 6 for a delay during span.
func (c *checker) nameResourceExemption(span interval) string {
	if slices.ContainsFunc(c.run.Starvation, func(period history.Period) bool {
		return interval{period.Start, period.End}.extend(moveDeadline).overlaps(span)
	}) {
		return exemptionStarvation
	}
	return exemptionImpairedHop
}
