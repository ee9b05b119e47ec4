package main

import (
	"slices"
	"time"
)

// listOptionalCorruptions returns the changes for the checks of each optional workload that record has.
func listOptionalCorruptions(record *Record) (corruptions []corruption) {
	if record.Options.HasRouting {
		corruptions = append(corruptions, listRoutingCorruptions(record)...)
	}
	if record.Options.HasLookups {
		corruptions = append(corruptions, listLookupCorruptions(record)...)
	}
	if record.Options.HasWatchers {
		corruptions = append(corruptions, listWatchCorruptions(record)...)
	}
	if record.Options.OverloadDuration > 0 {
		corruptions = append(corruptions, listOverloadCorruptions(record)...)
	}
	return corruptions
}

func listRoutingCorruptions(record *Record) []corruption {
	at, indexes := record.End-3*time.Second, indexVMs(record.VMs)
	// findReceipt returns a late routed packet of the first network for the guest with number in vni.
	findReceipt := func(vni, number int) *PacketReceipt {
		return &record.PacketReceipts[slices.IndexFunc(record.PacketReceipts, func(receipt PacketReceipt) bool {
			packet := record.Packets[receipt.Packet]
			return packet.At > at && packet.Kind == packetRouted && !receipt.IsICMPError && record.VMs[packet.Source].VNI != sharedVNI && receipt.VM == indexes[[2]int{vni, number}]
		})]
	}
	dropReceipts := func(flow int, duration time.Duration) {
		record.Overload.Start = record.End // Otherwise an overload waives the deadlines.
		record.PacketReceipts = slices.DeleteFunc(record.PacketReceipts, func(receipt PacketReceipt) bool {
			return record.Packets[receipt.Packet].Flow == flow && receipt.At > at && receipt.At < at+duration
		})
	}
	guest, migrant := subnetSize+1, subnetSize+routedGuestCount+1
	return []corruption{
		{"network_leaks", "the other network's guest gets a packet", func() { findReceipt(firstRoutedVNI, guest).VM = indexes[[2]int{firstRoutedVNI + 2, guest}] }},
		{"network_leaks", "a subnet is routed in its former network", func() {
			for index := range record.Assignments {
				record.Assignments[index].Network ^= 1
			}
		}},
		{"wrong_deliveries", "another guest of the subnet gets a packet", func() { findReceipt(firstRoutedVNI, guest).VM++ }},
		{"wrong_deliveries", "a packet is routed twice", func() { findReceipt(firstRoutedVNI, guest).TTL-- }},
		{"duplicates", "second copy of a routed packet", func() { record.PacketReceipts = append(record.PacketReceipts, *findReceipt(firstRoutedVNI, migrant)) }},
		{"packet_losses", "a migrant misses routed packets", func() {
			dropReceipts(record.Packets[findReceipt(firstRoutedVNI, migrant).Packet].Flow, 100*time.Millisecond)
		}},
		{"late_failovers", "routed gap of 560 ms", func() { dropReceipts(1, 560*time.Millisecond) }},
		{"forged_deliveries", "a guest gets a forged packet", func() { record.Packets[findReceipt(firstRoutedVNI, guest).Packet].Kind = forgedRoutedSourceIP }},
		{"forged_deliveries", "ARP gives an IP another MAC", func() {
			record.ARPReceipts = append(record.ARPReceipts, ARPReceipt{at, indexes[[2]int{firstRoutedVNI, guest}], guest + 1, string(makeMAC(migrant))})
		}},
		{"unexercised_checks", "no routed packet arrives", func() { record.PacketReceipts = nil }},
	}
}

func listLookupCorruptions(record *Record) []corruption {
	guest := indexVMs(record.VMs)[[2]int{lookupVNI, 1}]
	onDemandSwitch := slices.DeleteFunc(record.Links[largeRack].listNodes(), func(node int) bool { return !record.Options.importsOnDemand(node) })
	addQuery := func(node, vni, number, rack int) {
		record.AddressQueries = append(record.AddressQueries, AddressQuery{node, vni, number, rack, record.End - time.Second, record.End - time.Second})
	}
	migrant := record.VMs[guest+2]
	formerRack := migrant.Locations[slices.IndexFunc(migrant.Locations, func(location Location) bool {
		return location.Rack != migrant.Locations[len(migrant.Locations)-1].Rack
	})].Rack
	// stopFlow kills reflectors, and then makes an ingress that imports on demand drop one of its flows for 1 s.
	stopFlow := func(getKilledReflectors func(ingress int) NodeSet) {
		at := record.LoadStart + 4*time.Second
		first := record.Hops[slices.IndexFunc(record.Hops, func(hop Hop) bool {
			flow := record.Frames[hop.Frame].Flow
			return hop.At > at && hop.From >= firstRack && flow >= 0 && !record.Flows[flow].IsBroadcast && record.Options.isPartial(hop.To, hop.VNI)
		})]
		record.Faults = []Fault{{Action: actionKill, From: getKilledReflectors(first.To), Start: at - time.Second, End: record.LoadEnd}}
		record.Hops = slices.DeleteFunc(record.Hops, func(hop Hop) bool {
			return record.Frames[hop.Frame].Flow == record.Frames[first.Frame].Flow && hop.From < firstRack && hop.At > at && hop.At < at+time.Second
		})
		record.Samples, record.Overload.Start = nil, record.End // Otherwise an overload waives the deadlines.
	}
	corruptions := []corruption{
		{"wrong_lookups", "a miss is answered as absent", func() { addQuery(append(onDemandSwitch, 8)[0], firstVNI, 1, 0) }},
		{"wrong_lookups", "an unused address has a rack", func() { addQuery(7, lookupVNI, unusedNumber+1, lookupStaticRack) }},
		{"late_moves", "a lookup gives a former rack", func() { addQuery(7, lookupVNI, migrant.Number, formerRack) }},
		{"wrong_lookups", "ARP gives an IP another MAC", func() {
			record.ARPReceipts = append(record.ARPReceipts, ARPReceipt{record.LoadEnd, guest, 2, gatewayMAC})
		}},
		{"packet_losses", "no ARP request is answered", func() { record.ARPReceipts = nil }},
	}
	if record.Options.HasSealing {
		return corruptions // The record has no hops.
	}
	return append(corruptions,
		corruption{"late_failovers", "a flow on demand stops while one reflector is killed", func() { stopFlow(func(int) NodeSet { return makeSet(0) }) }},
		corruption{"isolated_drops", "a cut-off switch drops a flow on demand that it has delivered", func() { stopFlow(getSessionPeers) }})
}

func listWatchCorruptions(record *Record) []corruption {
	// VM 1 of firstVNI is a stationary guest.
	isGuestLine := func(line WatchLine) bool { return line.Watcher == 1 && line.VNI == firstVNI && line.Number == 1 }
	addLine := func(change func(line *WatchLine)) {
		line := record.WatchLines[slices.IndexFunc(record.WatchLines, isGuestLine)]
		change(&line)
		record.WatchLines = append(record.WatchLines, line)
	}
	return []corruption{
		{"watch_regressions", "a live VM is withdrawn", func() { addLine(func(line *WatchLine) { line.IsWithdrawn = true }) }},
		{"watch_regressions", "the number falls", func() { addLine(func(line *WatchLine) { line.Sequence-- }) }},
		{"watch_regressions", "a rack that the VM never had", func() { addLine(func(line *WatchLine) { line.Rack++ }) }},
		{"watch_mismatches", "the listing omits an address", func() { record.WatchLines = slices.DeleteFunc(record.WatchLines, isGuestLine) }},
		{"watch_mismatches", "the stream ends early", func() { record.WatchLines = record.WatchLines[:len(record.WatchLines)-50] }},
		{"watch_mismatches", "the watcher exits", func() { record.WatchExits = []WatchExit{{record.LoadEnd, 0, 2}} }},
	}
}

func listOverloadCorruptions(record *Record) []corruption {
	// getFinalRead returns the last read of reflector 0.
	getFinalRead := func() *OverloadRead { return &record.Overload.Reads[len(record.Overload.Reads)-firstRack] }
	return []corruption{
		{"stale_overrides", "a row has another rack than its number", func() { getFinalRead().Racks[0]++ }},
		{"lost_addresses", "a reflector drops a row", func() { getFinalRead().Racks[0], getFinalRead().Sequences[0] = 0, 0 }},
		{"final_mismatches", "the last move never arrives", func() { record.Overload.Attaches[0] = append(record.Overload.Attaches[0], record.Overload.End) }},
	}
}
