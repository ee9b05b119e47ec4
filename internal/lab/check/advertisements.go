package check

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/report"
)

type route struct {
	vm   int32
	rack fabric.RackID
}

func (c *routerCheck) checkIsolatedAdvertisements() {
	if len(c.router.isolations) == 0 {
		return
	}
	for _, process := range c.router.incarnations {
		confirmedAt := map[route]fabric.Instant{}
		for index := range process.routes {
			record := &process.routes[index]
			id := route{record.vm, record.Rack}
			switch record.Kind {
			case history.KindConfirmation:
				confirmedAt[id] = record.Time
			case history.KindAdvertisement:
				c.vmIndex, c.vm = record.vm, &c.vms[record.vm]
				c.checkAdvertisement(record, confirmedAt[id])
				delete(confirmedAt, id)
				if _, isIsolated := c.router.findDetectableIsolation(record.Time); isIsolated {
					confirmedAt[id] = record.Time
				}
			}
		}
	}
}

// checkAdvertisement handles a route that was last confirmed, or originated while cut off, at confirmedAt.
func (c *routerCheck) checkAdvertisement(record *routeRecord, confirmedAt fabric.Instant) {
	if span, isIsolated := c.router.findDetectableIsolation(record.Time); isIsolated {
		if at := c.findAppearance(record, span); at != fabric.Never {
			c.addViolation(report.IsolatedAdvertisements, c.newAddressFinding(at),
				"originated a route to rack %d at %s s while cut off, and it reached a reflector", record.Rack, c.formatTime(record.Time))
		}
		return
	}
	if _, isIsolated := c.router.findIsolation(record.Time); isIsolated {
		c.exempted[exemptionUndetectedRoute]++
		return
	}
	span, wasIsolated := c.router.findDetectableIsolation(confirmedAt)
	// Aging has no confirmation: its check is the silence of a whole address timeout.
	isAged := record.Flag != 0 && record.Time.Sub(span.end) >= c.oracle.AddressTimeout
	if wasIsolated && !isAged && record.Time >= span.end {
		c.addViolation(report.IsolatedAdvertisements, c.newAddressFinding(record.Time),
			"advertised rack %d after reconnection, with no confirmation since %s s, when it was cut off", record.Rack, c.formatTime(confirmedAt))
	}
}

// isBuffered reports whether a message that sender sent at sentAt, before it could detect isolation,
// may wait in the socket of a paused reflector.
func (c *routerCheck) isBuffered(sender *router, sentAt fabric.Instant, isolation isolation) bool {
	undetected := interval{sentAt, isolation.start.Add(detectionGracePeriod)}
	return sentAt < isolation.detectedAt && slices.ContainsFunc(sender.reflectors, func(reflector *router) bool {
		return c.wasPaused(reflector, undetected) && !c.isPartitionBlocking(sender, reflector, sentAt)
	})
}

// wasPaused reports whether r may have been paused at any instant of span.
func (c *checker) wasPaused(r *router, span interval) bool {
	return slices.ContainsFunc(c.faults, func(f *fault) bool {
		return f.Action == history.ActionPause && f.isTarget[r.index] && f.possible.overlaps(span)
	})
}

// hasConnectedAdvertisement reports whether a switch advertised the same route as record by until, while it was not cut off
// or its message could be buffered. The same route has the ID of record, or is from the same location epoch of the VM or later.
func (c *routerCheck) hasConnectedAdvertisement(record *routeRecord, until fabric.Instant) bool {
	index := c.vm.findLocationEpoch(record.Time)
	for index > 0 && c.vm.locationEpochs[index].rack != record.Rack {
		index--
	}
	return slices.ContainsFunc(c.vm.advertisements, func(other routeMessage) bool {
		return other.Rack == record.Rack && other.Flag == record.Flag && other.Time <= until &&
			(other.id == record.id || other.Time >= c.vm.locationEpochs[index].start) && c.mayReachReflector(other)
	})
}

// hasWithdrawal reports whether a connected or buffered switch withdrew the address from the rack id during span.
func (c *routerCheck) hasWithdrawal(id fabric.RackID, span interval) bool {
	return slices.ContainsFunc(c.vm.advertisements, func(other routeMessage) bool {
		return other.Rack == id && other.Flag != 0 && span.contains(other.Time) && c.mayReachReflector(other)
	})
}

// mayReachReflector reports whether the sender of sent was connected, or is another switch whose message could be buffered.
func (c *routerCheck) mayReachReflector(sent routeMessage) bool {
	isolation, isIsolated := sent.sender.findDetectableIsolation(sent.Time)
	return !isIsolated || sent.sender != c.router && c.isBuffered(sent.sender, sent.Time, isolation)
}

// mayPassBeforeDetection reports whether the sender of sent was cut off and did not have to know that yet, and sent can
// have reached the checked router as exemption 2 allows: through a one-way partition, or within detectionGracePeriod.
func (c *routerCheck) mayPassBeforeDetection(sent routeMessage) bool {
	span, isIsolated := sent.sender.findIsolation(sent.Time)
	isOpen := func(reflector *router) bool { return !c.isPartitionBlocking(sent.sender, reflector, sent.Time) }
	return isIsolated && sent.Time < span.detectedAt &&
		(sent.sender == c.router || span.end.Sub(span.start) < detectionGracePeriod || slices.ContainsFunc(sent.sender.reflectors, isOpen))
}

// isPartitionBlocking reports whether a partition certainly drops what sender sends to receiver at at.
func (c *checker) isPartitionBlocking(sender, receiver *router, at fabric.Instant) bool {
	return slices.ContainsFunc(c.faults, func(f *fault) bool {
		return f.Action == history.ActionPartition && f.certain.contains(at) && f.separates(sender, receiver) &&
			(!f.IsOneWay || f.isTarget[sender.index] && f.isFrom[receiver.index])
	})
}
