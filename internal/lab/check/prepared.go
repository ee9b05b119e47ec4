package check

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/report"
)

// reportPreparedMoves counts the unicast packets that a prepared move could have lost, and those that were lost.
func (reporter *deliveryReporter) reportPreparedMoves(output *report.Report) {
	c := reporter.checker
	var counts report.PreparedMoves
	for _, event := range c.oracle.Events {
		if event.IsPrepared {
			counts.Count++
		}
	}
	if counts.Count == 0 {
		return
	}
	for index := range c.packets {
		sent := &c.packets[index]
		flight := interval{sent.sentAt, sent.sentAt.Add(flightGracePeriod + c.oracle.getLongestRTT())}
		racks := reporter.listPreparedRacks(sent, flight)
		if racks == nil || !reporter.isSourceSettled(sent) || slices.ContainsFunc(racks, c.isRackMissing) {
			continue
		}
		switch counts.Packets++; {
		case c.deliveries[index].Load() != 0:
		case slices.ContainsFunc(c.faults, func(f *fault) bool {
			return f.affectsForwarding() && f.getGapWindow().overlaps(flight) &&
				(f.isWide() || slices.ContainsFunc(racks, func(id fabric.RackID) bool { return slices.Contains(c.racks[id].faults, f) }))
		}):
			counts.LostInFaults++
		default:
			counts.Lost++
		}
	}
	output.PreparedMoves = &counts
}

// listPreparedRacks returns the racks of sent and of its destination, if that has prepared moves and no other event
// from moveDeadline before the flight until its end.
func (reporter *deliveryReporter) listPreparedRacks(sent *packet, flight interval) []fabric.RackID {
	c := reporter.checker
	index, isKnown := c.findVM(sent.destination)
	if !isKnown {
		return nil
	}
	vm := &c.vms[index]
	locationEpochs := vm.locationEpochs[vm.findLocationEpoch(flight.start.Add(-moveDeadline)) : vm.findLocationEpoch(flight.end)+1]
	if len(locationEpochs) == 1 || slices.ContainsFunc(locationEpochs[1:], func(move locationEpoch) bool { return !c.oracle.Events[move.event].IsPrepared }) {
		return nil
	}
	racks := []fabric.RackID{sent.source}
	for _, current := range locationEpochs {
		racks = append(racks, current.rack)
	}
	return racks
}

// isSourceSettled is false while the sender's own unprepared arrival may keep its switches joining the tenant segment.
func (reporter *deliveryReporter) isSourceSettled(sent *packet) bool {
	c := reporter.checker
	hostings := c.racks[sent.source].findHostings(c.segmentsByVNI[sent.destination.VNI])
	if sent.isRouted {
		hostings = nil
		for _, vni := range c.oracle.Networks[sent.destination.VNI] {
			if subnet := c.segmentsByVNI[vni]; subnet != nil {
				hostings = append(hostings, c.racks[sent.source].findHostings(subnet)...)
			}
		}
	}
	return slices.ContainsFunc(hostings, func(host hosting) bool {
		return host.contains(sent.sentAt) && (host.arrival == nil || c.oracle.Events[host.arrival.event].IsPrepared || sent.sentAt.Sub(host.start) >= moveDeadline)
	})
}
