package main

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"time"
)

// checkFrames checks the path of each frame, and the gaps between the deliveries of each flow.
func (check *checker) checkFrames() {
	paths, deliveries, ingressHops := make([][]Hop, len(check.Frames)), map[[2]int][]time.Duration{}, map[int][]Hop{}
	for _, hop := range check.Hops {
		paths[hop.Frame] = append(paths[hop.Frame], hop)
		if flow := check.Frames[hop.Frame].Flow; hop.From >= firstRack {
			ingressHops[flow] = append(ingressHops[flow], hop)
		} else if hop.To >= firstRack && !hop.IsDropped {
			deliveries[[2]int{flow, hop.To}] = append(deliveries[[2]int{flow, hop.To}], hop.At)
			check.counts["rack_deliveries"]++
		}
	}
	for id, path := range paths {
		if deliveredRacks := check.checkPath(id, path); len(path) > 0 {
			check.checkDelivery(id, path, deliveredRacks)
			if key := [2]int{check.Frames[id].Flow, path[0].To}; deliveredRacks != 0 {
				check.ingressDeliveries[key] = append(check.ingressDeliveries[key], check.Frames[id].At)
			}
		}
	}
	for index, flow := range check.Flows {
		if check.Options.HasSealing {
			break // The record has no hops. checkPacketGap times the flows at the guests instead.
		}
		for _, rack := range flow.Racks.listNodes() {
			previous := check.LoadStart
			for _, at := range append(deliveries[[2]int{index, rack}], check.End) {
				check.checkGap(index, rack, previous, at, ingressHops[index])
				previous = at
			}
		}
	}
	firstReceipts := make(map[[2]int]Receipt, len(check.Receipts))
	for _, receipt := range check.Receipts {
		frame, vm := check.Frames[receipt.Frame], check.VMs[receipt.VM]
		first, isRepeat := firstReceipts[[2]int{receipt.Frame, receipt.VM}]
		switch sentVNI := check.VMs[frame.Source].VNI; {
		case sentVNI != vm.VNI:
			check.reportViolation(violationKey{"tenant_leaks", vm.Locations[0].Rack, receipt.Frame, 0}, frame.At, "a guest of VNI %d got a frame of VNI %d", vm.VNI, sentVNI)
		case !isRepeat:
			firstReceipts[[2]int{receipt.Frame, receipt.VM}] = receipt
		case frame.Target >= 0 || vm.Role != roleMigrant:
			check.reportViolation(violationKey{"duplicates", vm.Locations[0].Rack, receipt.Frame, 0}, frame.At, "a guest got %+v twice: %+v and %+v, sender in rack %d, %s, path %+v",
				frame, first, receipt, check.VMs[frame.Source].Locations[0].Rack, vm.describeHistory(receipt.At), paths[receipt.Frame])
		case first.IsStopped && !receipt.IsStopped:
			check.counts["broadcasts_on_stopped_device"]++
			firstReceipts[[2]int{receipt.Frame, receipt.VM}] = receipt
		case receipt.IsStopped:
			check.counts["broadcasts_on_stopped_device"]++
		default:
			check.reportViolation(violationKey{"migrant_duplicates", vm.Locations[vm.findLocation(frame.At)].Rack, receipt.Frame, 0}, frame.At,
				"a migrating guest read a broadcast twice: %+v and %+v, %s", first, receipt, vm.describeHistory(max(receipt.At, frame.At+failoverDeadline)))
		}
	}
	check.counts["frames_sent"], check.counts["guest_receipts"] = len(check.Frames), len(check.Receipts)
}

// checkPath checks promise 1. A switch may get several copies of a broadcast if they name different racks.
// It may get a migrant's frame and its retained copy, if the two name different racks.
func (check *checker) checkPath(id int, path []Hop) (deliveredRacks NodeSet) {
	var visits [nodeCount]NodeSet
	var visitCounts [nodeCount]int
	frame := check.Frames[id]
	source, isBroadcast := check.VMs[frame.Source], frame.Flow >= 0 && check.Flows[frame.Flow].IsBroadcast
	if isBroadcast {
		check.counts["broadcasts_sent"]++
	}
	isForMigrant := frame.Target >= 0 && check.VMs[frame.Target].Role == roleMigrant
	for _, hop := range path {
		counter := ""
		if !isBroadcast && !isForMigrant || hop.Racks == 0 {
			hop.Racks = allRacks
		}
		switch {
		case hop.IsDropped:
			continue
		case hop.VNI != source.VNI:
			counter = "tenant_leaks"
		case hop.To == source.Locations[0].Rack:
			counter = "echoes"
		case deliveredRacks.contains(hop.To):
			counter = "duplicates"
		case visits[hop.To]&hop.Racks != 0, isForMigrant && visitCounts[hop.To] == 2:
			counter = "loops"
		case isBroadcast && hop.To >= firstRack && frame.At > check.convergedAt && hop.From != check.electForwarder(hop.To, hop.VNI):
			counter = "final_mismatches"
		}
		if counter != "" {
			check.reportViolation(violationKey{counter, hop.To, id, 0}, hop.At, "frame of VNI %d from node %d, path %+v", source.VNI, hop.From, path)
		}
		visits[hop.To] |= hop.Racks
		visitCounts[hop.To]++
		deliveredRacks |= makeSet(hop.To) & allRacks
	}
	return deliveredRacks
}

// checkDelivery classifies a frame that missed a destination rack.
func (check *checker) checkDelivery(id int, path []Hop, deliveredRacks NodeSet) {
	frame, ingress, lastHop := check.Frames[id], path[0].To, path[len(path)-1]
	if frame.Flow < 0 {
		for _, rack := range deliveredRacks.listNodes() {
			isPrepared := check.VMs[frame.Target].Role == roleMigrant && slices.ContainsFunc(check.Migrations, func(migration Migration) bool {
				return migration.VM == frame.Target && migration.To == rack && migration.Start < lastHop.At && frame.At < migration.ResumedAt
			})
			if !isPrepared {
				check.checkMoveDeadline(ingress, frame.Target, rack, frame.At, lastHop.At)
			}
		}
		return
	}
	flow, from, to := check.Flows[frame.Flow], frame.At-failoverDeadline, lastHop.At+failoverDeadline
	if check.areCutOff(makeSet(ingress), frame.At, frame.At) && len(path) > 1 {
		check.counts["frames_forwarded_by_cut_off_ingress"]++
	}
	for _, rack := range (flow.Racks &^ deliveredRacks).listNodes() {
		for _, hop := range path {
			if hop.From >= firstRack || hop.To == rack || hop.Racks.contains(rack) {
				lastHop = hop
			}
		}
		check.counts["deliveries_missed"]++
		switch holder := lastHop.To; {
		case frame.At > check.convergedAt:
			check.reportViolation(violationKey{"final_mismatches", rack, frame.Flow, -1}, frame.At, "frame of flow %+v not delivered, last hop %+v", flow, lastHop)
		case check.getNetwork(frame.At-time.Second, to, check.restartGrace).isFaultFree:
			check.counts["deliveries_missed_without_fault"]++
		case holder == ingress && check.mayLackLookup(ingress, frame.Flow, frame.At):
			check.counts["exempt_frame_without_lookup"]++
		case !lastHop.IsDropped && check.areCutOff(makeSet(holder), from, lastHop.At) && check.hasKnownPath(holder, rack, from, to, check.restartGrace) &&
			(holder == ingress || check.getWorkingLinks(check.getNetwork(from, to, 0), rack).contains(holder)):
			check.reportViolation(violationKey{"isolated_drops", holder, frame.Flow, check.findEpoch(frame.At)}, frame.At, "dropped a frame of flow %+v for rack %d, last hop %+v", flow, rack, lastHop)
		}
	}
}

// checkGap checks the interval between two deliveries of a flow into rack.
func (check *checker) checkGap(flowIndex, rack int, start, end time.Duration, ingressHops []Hop) {
	flow := check.Flows[flowIndex]
	sourceRack, counter, figure, deadline := check.VMs[flow.Source].Locations[0].Rack, "late_failovers", "unicast_gap_ms", failoverDeadline
	if flow.IsBroadcast {
		counter, figure, deadline = "late_broadcasts", "broadcast_gap_ms", broadcastDeadline
	}
	var ingresses []int
	findExemption := func(from, to time.Duration) string {
		if !slices.ContainsFunc(check.getWorkingLinks(check.getNetwork(from, to, check.restartGrace), sourceRack).listNodes(), func(ingress int) bool {
			return check.hasKnownPath(ingress, rack, from, to, check.restartGrace)
		}) {
			return "exempt_gap_without_path"
		}
		ingresses = nil
		for _, hop := range ingressHops {
			if hop.At < from || hop.At > to {
				continue
			}
			if ingresses = slices.Compact(append(ingresses, hop.To)); !hop.IsDropped && check.isIngressExempt(hop, rack) {
				return "exempt_gap_with_path_only_from_other_ingress"
			} else if !hop.IsDropped && check.mayLackLookup(hop.To, flowIndex, hop.At) {
				return "exempt_gap_without_lookup"
			}
		}
		return ""
	}
	if end-start > deadline/4 && findExemption(start, end) == "" {
		check.latencies[figure] = append(check.latencies[figure], end-start)
	}
	exemptions := map[string]bool{}
	for from := start; from+deadline < end; from += 20 * time.Millisecond {
		if exemption := findExemption(from, from+deadline); exemption == "" {
			check.reportViolation(violationKey{counter, rack, flowIndex, int(start)}, from+deadline,
				"flow %d from rack %d delivered nothing from %.3f to %.3fs, ingresses %v", flowIndex, sourceRack, start.Seconds(), end.Seconds(), ingresses)
		} else if !exemptions[exemption] {
			exemptions[exemption] = true
			check.counts[exemption]++
		}
	}
}

// isIngressExempt reports whether hop went to a switch without a path into rack. A LAG knows no
// destinations (docs/checker.md), so it must avoid only a switch that has no tunnel while a sibling has one.
func (check *checker) isIngressExempt(hop Hop, rack int) bool {
	state, restartGrace := check.getNetwork(hop.At, hop.At, 0), check.restartGrace
	hasTunnel := func(node int) bool { return state.getTunnelPeers(node)&^makeSet(node) != 0 }
	if !check.getNetwork(hop.At, hop.At, restartGrace).running.contains(hop.To) {
		restartGrace = 0 // A restarted switch that attracts frames must forward them.
	}
	return (hasTunnel(hop.To) || !slices.ContainsFunc(check.getWorkingLinks(state, hop.From).listNodes(), hasTunnel)) &&
		!check.hasKnownPath(hop.To, rack, hop.At, hop.At, restartGrace)
}

// electForwarder is the HRW election of RFC 8584 section 3.2, among all switches of rack.
func (check *checker) electForwarder(rack, vni int) (winner int) {
	esi := []byte{3, 0x02, 0x45, 0x56, 0, 0, byte(rack), 0, 0, byte(rack)}
	digest, highestWeight := crc32.ChecksumIEEE(append(binary.BigEndian.AppendUint32(nil, uint32(vni)), esi...))&0x7fffffff, -1
	for _, node := range check.Links[rack].listNodes() {
		routerID := uint32(10<<24 | 231<<16 | (node + 1))
		if weight := int((1103515245*((1103515245*routerID+12345)^digest) + 12345) & 0x7fffffff); weight > highestWeight {
			winner, highestWeight = node, weight
		}
	}
	return winner
}
