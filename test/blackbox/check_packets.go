package main

import (
	"slices"
	"time"
)

// checkPackets checks who received each Packet, and the losses and gaps of each PacketFlow. It needs no hop, so it also applies with sealing.
func (check *checker) checkPackets() {
	isReceived, deliveries := make([]bool, len(check.Packets)), make([][]time.Duration, len(check.PacketFlows))
	isRead := make([]bool, len(check.Packets))
	for _, receipt := range check.PacketReceipts {
		packet := check.Packets[receipt.Packet]
		if receipt.IsICMPError && receipt.VM == packet.Source && packet.Kind == packetRouted {
			check.counts["icmp_errors_received"]++
			continue
		}
		if counter := check.classifyReceipt(packet, receipt, isReceived[receipt.Packet]); counter != "" {
			check.reportViolation(violationKey{counter, 0, packet.Source, receipt.VM<<8 | int(packet.Kind)}, packet.At, "%+v, receipt %#v, from %s, to %s",
				packet, receipt, check.VMs[packet.Source].describeHistory(receipt.At), check.VMs[receipt.VM].describeHistory(receipt.At))
			continue
		}
		isReceived[receipt.Packet], isRead[receipt.Packet] = true, check.isReadByGuest(receipt.VM, receipt.Device, packet.At)
		deliveries[packet.Flow] = append(deliveries[packet.Flow], receipt.At)
		check.counts[map[bool]string{true: "routed_packets_received", false: "bridged_packets_received"}[packet.Kind == packetRouted]]++
	}
	for id, packet := range check.Packets {
		if packet.Kind >= forgedSourceIP {
			check.counts["forged_packets_sent"]++
		}
		if packet.Flow < 0 || !check.mustDeliver(packet) {
			continue
		}
		target := check.findTarget(packet.PacketFlow, packet.At, packet.At)
		if target < 0 {
			continue
		}
		if check.counts["packets_required"]++; !isRead[id] {
			check.reportViolation(violationKey{"packet_losses", 0, packet.Flow, int(packet.At / time.Second)}, packet.At, "%+v, received=%t, from %s, to %s",
				packet, isReceived[id], check.VMs[packet.Source].describeHistory(packet.At), check.VMs[target].describeHistory(packet.At+failoverDeadline))
		}
	}
	for index := range check.PacketFlows {
		previous := check.LoadStart
		for _, at := range append(deliveries[index], check.End) {
			check.checkPacketGap(index, previous, at)
			previous = at
		}
	}
}

// classifyReceipt returns the counter that receipt violates, or "".
func (check *checker) classifyReceipt(packet Packet, receipt PacketReceipt, isRepeat bool) string {
	source, receiver := &check.VMs[packet.Source], &check.VMs[receipt.VM]
	sourceMAC, ttl := string(makeMAC(source.Number)), initialTTL
	if packet.Kind == packetRouted {
		sourceMAC, ttl = gatewayMAC, initialTTL-1
	}
	switch {
	case packet.Kind >= forgedSourceIP:
		return "forged_deliveries"
	case packet.Kind == packetBridged && source.VNI != receiver.VNI, source.isRouted() != receiver.isRouted():
		return "tenant_leaks"
	case packet.Kind == packetRouted && check.getPossibleNetworks(source.VNI, packet.At, receipt.At)&check.getPossibleNetworks(receiver.VNI, packet.At, receipt.At) == 0:
		return "network_leaks"
	case receipt.IsICMPError, receiver.Number != packet.Number, receipt.DestinationMAC != string(makeMAC(packet.Number)), receipt.SourceMAC != sourceMAC, receipt.TTL != ttl:
		return "wrong_deliveries"
	case isRepeat:
		return "duplicates"
	}
	return ""
}

// getPossibleNetworks returns a bit for each network that may route vni in the interval. A network may route sharedVNI
// from the start of its add-subnet call until that of the other network has succeeded.
func (check *checker) getPossibleNetworks(vni int, from, to time.Duration) (networks int) {
	if vni != sharedVNI {
		return 1 << getNetworkIndex(vni)
	}
	for index, assignment := range check.Assignments {
		isReplaced := index+1 < len(check.Assignments) && check.Assignments[index+1].Added != 0 && check.Assignments[index+1].Added < from
		if assignment.Start < to && !isReplaced {
			networks |= 1 << assignment.Network
		}
	}
	return networks
}

// findTarget returns the index of the VM that flow must reach during the whole interval, or -1.
func (check *checker) findTarget(flow PacketFlow, from, to time.Duration) int {
	sourceVNI, targetVNI := check.VMs[flow.Source].VNI, sharedVNI
	if flow.Kind == packetBridged {
		return check.vmIndexes[[2]int{sourceVNI, flow.Number}]
	}
	sharedNetwork := -1
	for _, assignment := range check.Assignments {
		if assignment.Added != 0 && assignment.Added < from-moveDeadline && to+failoverDeadline < assignment.Removed && check.getNetwork(assignment.Start, to, check.restartGrace).isFaultFree {
			sharedNetwork = assignment.Network
		}
	}
	network, isShared := getNetworkIndex(sourceVNI), getSubnetNumber(flow.Number) == getFirstNumber(sharedVNI)
	if sourceVNI == sharedVNI {
		network = sharedNetwork
	}
	if network < 0 || isShared && network != sharedNetwork {
		return -1
	}
	if !isShared {
		targetVNI = firstRoutedVNI + 2*network + flow.Number/subnetSize - 1
	}
	return check.vmIndexes[[2]int{targetVNI, flow.Number}]
}

// mustDeliver reports whether packet was sent without a recent fault, from a port that was active, and not just before its guest stopped.
func (check *checker) mustDeliver(packet Packet) bool {
	source := &check.VMs[packet.Source]
	return packet.At < check.End-moveDeadline && check.getNetwork(packet.At-faultAftermath, packet.At+time.Second, check.restartGrace).isFaultFree &&
		source.Locations[source.findLocation(packet.At+undoMargin)].Attached < packet.At
}

// checkPacketGap checks the interval between two deliveries of a flow between stationary guests. The ingress is unknown,
// so a gap counts only if every switch with a working link to the source rack had a path.
func (check *checker) checkPacketGap(flowIndex int, start, end time.Duration) {
	flow := check.PacketFlows[flowIndex]
	source := &check.VMs[flow.Source]
	for from := start; from+failoverDeadline < end && source.Role == roleGuest; from += 20 * time.Millisecond {
		to, sourceRack := from+failoverDeadline, source.Locations[0].Rack
		target := check.findTarget(flow, from, to)
		if target < 0 || check.VMs[target].Role != roleGuest {
			continue
		}
		targetRack := check.VMs[target].Locations[0].Rack
		lacksPath := func(ingress int) bool { return !check.hasKnownPath(ingress, targetRack, from, to, check.restartGrace) }
		state := check.getNetwork(from, to, check.restartGrace)
		restarted := check.getWorkingLinks(check.getNetwork(to, to, 0), sourceRack) &^ state.running
		if links := check.getWorkingLinks(state, sourceRack); links == 0 || slices.ContainsFunc(links.listNodes(), lacksPath) ||
			slices.ContainsFunc(restarted.listNodes(), func(ingress int) bool { return !check.hasKnownPath(ingress, targetRack, to, to, 0) }) {
			continue
		}
		check.reportViolation(violationKey{"late_failovers", targetRack, len(check.Flows) + flowIndex, int(start)}, to,
			"packet flow %+v of VNI %d from rack %d delivered nothing from %.3f to %.3fs", flow, source.VNI, sourceRack, start.Seconds(), end.Seconds())
	}
}

// checkSealing reports the underlay's cleartext. A replay that delivers a frame counts in duplicates.
func (check *checker) checkSealing() {
	for _, cleartext := range check.Cleartexts {
		check.reportViolation(violationKey{"cleartext_packets", cleartext.From, cleartext.To, 0}, cleartext.At, "%+v", cleartext)
	}
	if check.Options.HasSealing {
		check.counts["sealed_packets_inspected"], check.counts["datagrams_replayed"] = check.SealedPacketCount, check.ReplayCount
	}
}

// checkCoverage reports each enabled workload that gave its checks no input.
func (check *checker) checkCoverage() {
	options := check.Options
	for index, workload := range []struct {
		isEnabled bool
		count     string
	}{
		{true, "guest_receipts"}, {true, "table_reads"}, {options.HasWatchers, "watch_lines"}, {options.OverloadDuration > 0, "overload_changes"},
		{options.HasRouting, "routed_packets_received"}, {options.HasRouting, "forged_packets_sent"}, {options.HasSealing, "datagrams_replayed"},
		{options.HasLookups, "address_queries_on_demand"}, {options.HasLookups, "arp_requests_answered"},
	} {
		if workload.isEnabled && check.counts[workload.count] == 0 {
			check.reportViolation(violationKey{"unexercised_checks", 0, index, 0}, check.End, "%s is 0, expected at least 1", workload.count)
		}
	}
}
