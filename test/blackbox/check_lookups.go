package main

import (
	"slices"
	"time"
)

// checkAddressQueries checks each answer of /v1/address. A switch that lacks the key must look it up, and may not answer that it is absent.
func (check *checker) checkAddressQueries() {
	for _, query := range check.AddressQueries {
		index, isKnown := check.vmIndexes[[2]int{query.VNI, query.Number}]
		vm := &VM{query.VNI, query.Number, roleMobile, true, []Location{{Rack: lookupStaticRack}}}
		if isKnown {
			vm = &check.VMs[index]
		} else if query.Number > unusedNumber {
			vm.Locations[0].Rack = 0
		}
		hasLocation := func(rack int) bool {
			return slices.ContainsFunc(vm.Locations[:vm.findLocation(query.End)+1], func(location Location) bool { return location.Rack == rack })
		}
		switch {
		case query.Rack == 0 && !check.mustImport(query.Node, query.VNI, query.Start, query.End):
			continue
		case query.Rack == 0 && check.hasLostEveryDisk(query.End):
			check.counts["exempt_query_after_loss_of_every_disk"]++
		case !hasLocation(query.Rack):
			check.reportViolation(violationKey{"wrong_lookups", query.Node, query.Number, query.VNI}, query.Start, "%+v, %s", query, vm.describeHistory(query.End))
		case isKnown:
			check.checkMoveDeadline(query.Node, index, query.Rack, query.Start, query.End)
		}
		if check.counts["address_queries"]++; check.Options.isPartial(query.Node, query.VNI) {
			check.counts["address_queries_on_demand"]++
		}
	}
}

// mustImport reports whether a rack of node has a stationary guest of vni, or has had a reachable migrant of it for moveDeadline.
func (check *checker) mustImport(node, vni int, start, end time.Duration) bool {
	return importsAll(node) || slices.ContainsFunc(check.VMs, func(vm VM) bool {
		location := vm.Locations[vm.findLocation(end)]
		return vm.VNI == vni && check.Links[location.Rack].contains(node) && (vm.Role == roleGuest ||
			vm.Role == roleMigrant && location.Attached < start-moveDeadline && !check.isDeadlineWaived(start) &&
				check.findMoveExemption(check.getNetwork(start-moveDeadline, end, check.restartGrace), node, &vm, location.Rack) == "")
	})
}

// mayLackLookup reports whether ingress cannot know the destination of a unicast flow at at: it imports the tenant segment
// on demand, has had no reflector within failoverDeadline, and its process has not delivered the flow before (docs/large-segments.md).
func (check *checker) mayLackLookup(ingress, flowIndex int, at time.Duration) bool {
	flow, state := check.Flows[flowIndex], check.getNetwork(at-failoverDeadline, at+failoverDeadline, check.restartGrace)
	if flow.IsBroadcast || !check.Options.isPartial(ingress, check.VMs[flow.Source].VNI) || check.getRacks(ingress)&flow.Racks != 0 ||
		!state.running.contains(ingress) || state.joined[ingress] != 0 {
		return false
	}
	startedAt := time.Duration(0)
	for _, fault := range check.Faults {
		if fault.Action == actionKill && fault.From.contains(ingress) && fault.Start < at {
			startedAt = max(startedAt, fault.End)
		}
	}
	return !slices.ContainsFunc(check.ingressDeliveries[[2]int{flowIndex, ingress}], func(sentAt time.Duration) bool { return sentAt > startedAt && sentAt < at })
}

// checkARP checks that each ARP frame gives an IP its true MAC, and that without a fault each request is answered within moveDeadline.
func (check *checker) checkARP() {
	replies := map[[2]int][]time.Duration{}
	for _, receipt := range check.ARPReceipts {
		vm, expected := &check.VMs[receipt.VM], string(makeMAC(receipt.Number))
		if vm.isRouted() && receipt.Number%subnetSize == gatewayOffset {
			expected = gatewayMAC
		}
		if receipt.MAC != expected {
			counter := map[bool]string{true: "forged_deliveries", false: "wrong_lookups"}[vm.isRouted()]
			check.reportViolation(violationKey{counter, 0, receipt.VM, receipt.Number}, receipt.At, "ARP gave %s the MAC %x, %s", makeIP(receipt.Number), receipt.MAC, vm.describeHistory(receipt.At))
		}
		replies[[2]int{receipt.VM, receipt.Number}] = append(replies[[2]int{receipt.VM, receipt.Number}], receipt.At)
	}
	for _, packet := range check.Packets {
		switch {
		case packet.Kind != packetARPRequest:
		case slices.ContainsFunc(replies[[2]int{packet.Source, packet.Number}], func(at time.Duration) bool { return at > packet.At && at < packet.At+moveDeadline }):
			check.counts["arp_requests_answered"]++
		case check.mustDeliver(packet):
			vm := &check.VMs[packet.Source]
			check.reportViolation(violationKey{"packet_losses", 0, packet.Source, -vm.findLocation(packet.At)}, packet.At, "no ARP reply for %s, %s", makeIP(packet.Number), vm.describeHistory(packet.At))
		}
	}
}
