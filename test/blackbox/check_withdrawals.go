package main

import (
	"sort"
	"time"
)

// checkWithdrawals checks promise 2 for each switch and each link that a fault stopped.
func (check *checker) checkWithdrawals() {
	for index, fault := range check.Faults {
		nodes := fault.From | fault.To
		for _, failedSwitch := range (nodes & allSwitches).listNodes() {
			if fault.Action != actionImpair {
				check.checkWithdrawal(index, failedSwitch, check.getRacks(failedSwitch), allNodes, getSessionPeers(failedSwitch))
			} else if rack := nodes & allRacks; rack != 0 && fault.Loss == 1 && fault.Filter == "" {
				check.checkWithdrawal(index, failedSwitch, rack, rack, makeSet(failedSwitch))
			}
		}
	}
}

// checkWithdrawal times the last use of the attachments of failedSwitch to racks, by the switches joined to any of
// origins. The detection is the first BFD packet between failedSwitch and one of detectors that leaves state Up.
func (check *checker) checkWithdrawal(faultIndex, failedSwitch int, racks, detectors, origins NodeSet) {
	fault := check.Faults[faultIndex]
	detectedAt, end, latency := check.findDetection(fault, failedSwitch, detectors), fault.End-undoMargin, time.Duration(0)
	isReachable := func(node int, at time.Duration) bool {
		return at > detectedAt && check.getNetwork(max(detectedAt, at-failoverDeadline), at, check.restartGrace).joined[node]&origins != 0
	}
	checkUse := func(node, rack int, at time.Duration, use string) {
		if !isReachable(node, at) {
			return
		}
		if latency = max(latency, at-detectedAt); at-detectedAt > failoverDeadline {
			check.reportViolation(violationKey{"late_withdrawals", node, failedSwitch, faultIndex}, at, "%s switch %d for rack %d, detection at %.3fs, fault %v", use, failedSwitch, rack, detectedAt.Seconds(), fault)
		}
	}
	for index := sort.Search(len(check.Hops), func(index int) bool { return check.Hops[index].At > detectedAt }); index < len(check.Hops) && check.Hops[index].At < end; index++ {
		hop := check.Hops[index]
		if flow := check.Frames[hop.Frame].Flow; flow >= 0 && check.Flows[flow].IsBroadcast {
			continue
		}
		if hop.To == failedSwitch && hop.Racks&racks != 0 {
			// A sender that has lost its tunnel to a working attachment may use any running switch as a relay.
			rack, state := hop.Racks.listNodes()[0], check.getNetwork(hop.At-failoverDeadline, hop.At, 0)
			if fault.Action == actionImpair && check.getWorkingLinks(state, rack)&^state.neighbors[hop.From] != 0 {
				check.counts["exempt_frame_to_possible_relay"]++
			} else {
				checkUse(hop.From, rack, hop.At, "tunneled unicast to")
			}
		} else if hop.From == failedSwitch && racks.contains(hop.To) {
			checkUse(hop.From, hop.To, hop.At, "sent unicast on the failed link of")
		}
	}
	isChecked := false
	for _, sample := range check.Samples {
		if sample.End >= end || sample.Node < firstSwitch || !isReachable(sample.Node, sample.Start) {
			continue
		}
		isChecked = isChecked || sample.Start > detectedAt+failoverDeadline
		for _, rack := range racks.listNodes() {
			if sample.NextHops[rack].contains(failedSwitch) {
				checkUse(sample.Node, rack, sample.Start, "has next hop")
			}
		}
	}
	if isChecked {
		check.latencies["withdrawal_ms"] = append(check.latencies["withdrawal_ms"], latency)
	} else {
		check.counts["exempt_withdrawal_short_or_unreachable"]++
	}
}

// findDetection returns the time at which the failure of failedSwitch was detected, or failoverDeadline after the start of fault.
func (check *checker) findDetection(fault Fault, failedSwitch int, detectors NodeSet) time.Duration {
	detectedAt := fault.Start + failoverDeadline
	for _, detection := range check.Detections {
		if detection.At > fault.Start && (detection.To == failedSwitch && detectors.contains(detection.From) || detection.From == failedSwitch && detectors.contains(detection.To)) {
			detectedAt = min(detectedAt, detection.At)
		}
	}
	return detectedAt
}
