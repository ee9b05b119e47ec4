package check

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
)

// This file decides whether a reflector has accepted a route that a cut-off switch sent.

// findAppearance returns when a reflector first accepted the route that the switch originated during isolation,
// or Never. A route that a connected switch also advertised does not count.
func (c *routerCheck) findAppearance(record *routeRecord, isolation isolation) fabric.Instant {
	if record.Flag == 0 && c.getHeldEntry(c.router, c.vmIndex, record.Time).rack == record.Rack &&
		c.vm.hasStayed(record.Rack, interval{isolation.start, record.Time}) {
		// The switch had this very location epoch from a reflector, so its appearance shows nothing new.
		return fabric.Never
	}
	first := c.findFirstAcceptance(record)
	if first == nil || first.at < record.Time || c.hasConnectedAdvertisement(record, first.at) || c.isInitialCopy(first, record.Time) {
		return fabric.Never
	}
	// A reflector has originated the record, or the check of another switch judges it.
	if first.sender.isReflector || first.isRoute() && first.sender != c.router {
		return fabric.Never
	}
	// The switch may have repeated the route in a later isolation.
	if slices.ContainsFunc(c.vm.advertisements, func(sent routeMessage) bool {
		return (sent.sender == first.sender || !first.isRoute()) && record.Time <= sent.Time && sent.Time <= first.at &&
			c.isAcceptanceOf(first, sent) && c.hasPassedBeforeDetection(sent, first)
	}) {
		c.exempted[exemptionUndetectedRoute]++
		return fabric.Never
	}
	return first.at
}

// isInitialCopy reports whether accepted is a copy of the location from before the load, whose first acceptance no log has:
// its sender is a switch that has held that entry since before sentAt, until which the VM has had no event, and has never advertised this route.
func (c *routerCheck) isInitialCopy(accepted *acceptance, sentAt fabric.Instant) bool {
	if accepted.flag != 0 || accepted.sender.isReflector || c.vm.findLocationEpoch(sentAt) > 0 {
		return false
	}
	c.loadSwitchTables()
	held := c.getHeldEntry(accepted.sender, c.vmIndex, accepted.at)
	return held.start < sentAt && held.rack == accepted.rack &&
		!slices.ContainsFunc(c.vm.advertisements, func(sent routeMessage) bool { return sent.sender == accepted.sender && sent.id == accepted.id })
}

// hasStayed reports whether one location epoch of v in the rack id covers span, and its end.
func (v *vm) hasStayed(id fabric.RackID, span interval) bool {
	current := v.locationEpochs[v.findLocationEpoch(span.end)]
	return current.rack == id && current.start < span.start
}

// findFirstAcceptance returns the earliest acceptance of a route of the checked switch by any reflector, or nil.
func (c *routerCheck) findFirstAcceptance(record *routeRecord) (first *acceptance) {
	for _, reflector := range c.reflectors {
		acceptances := reflector.getTable(c.vmIndex).acceptances[c.vmIndex]
		for index := range acceptances {
			if accepted := &acceptances[index]; (first == nil || accepted.at < first.at) && c.isAcceptanceOf(accepted, routeMessage{record, c.router}) {
				first = accepted
			}
		}
	}
	return first
}

// isAcceptanceOf reports whether accepted is the route sent. A wrong version hides no route: one with an ID that
// its sender has never advertised stands for each of its earlier routes to that rack.
func (c *routerCheck) isAcceptanceOf(accepted *acceptance, sent routeMessage) bool {
	if !accepted.hasLocationOf(sent.routeRecord) {
		return false
	}
	return accepted.id == sent.id || accepted.isRoute() && accepted.sender == sent.sender && sent.Time <= accepted.at &&
		!slices.ContainsFunc(c.vm.advertisements, func(other routeMessage) bool {
			return other.sender == sent.sender && other.id == accepted.id && other.Time <= accepted.at && accepted.hasLocationOf(other.routeRecord)
		})
}

// hasPassedBeforeDetection decides exemption 2 for a route: it left before its sender had to detect the isolation, and did not
// wait for the heal. So it arrived during the isolation, or within detectionGracePeriod of its start, or its path was open when it left.
func (c *routerCheck) hasPassedBeforeDetection(sent routeMessage, accepted *acceptance) bool {
	span, isIsolated := sent.sender.findDetectableIsolation(sent.Time)
	if !isIsolated || sent.Time >= span.detectedAt {
		return false
	}
	if accepted.at < max(span.end, span.start.Add(detectionGracePeriod)) {
		return true
	}
	output := c.physical.current.getNetwork(sent.Time).routers[sent.sender.index]
	isOpen := output.loss < 1 && !c.isPartitionBlocking(sent.sender, accepted.receiver, sent.Time) && accepted.receiver.findLastStart(accepted.at).start <= sent.Time
	transit := interval{sent.Time, sent.Time.Add(detectionGracePeriod + output.delay)}
	return isOpen && (transit.contains(accepted.at) || c.wasPaused(accepted.receiver, interval{sent.Time, span.start.Add(detectionGracePeriod)}))
}
