package check

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
)

// isolation is an interval in which a running switch was certainly cut off from all reflectors.
type isolation struct {
	interval
	// detectedAt is when the switch had declared every session down, and at most detectionGracePeriod after start.
	detectedAt fabric.Instant
}

func listIsolations(networks timeline, r *router) (isolations []isolation) {
	for _, span := range networks.listIntervals(func(state *network) bool { return !state.hasFlags(r, flagStopped) && !state.hasSession(r) }) {
		detectedAt := span.start
		for _, reflector := range r.reflectors {
			outages := networks.listIntervals(func(state *network) bool { return !state.canExchange(r, reflector) })
			outage := outages[slices.IndexFunc(outages, span.overlaps)]
			detectedAt = max(detectedAt, r.findSessionDetection(reflector, outage.start))
		}
		isolations = append(isolations, isolation{span, min(detectedAt, span.start.Add(detectionGracePeriod))})
	}
	return isolations
}

// findSessionDetection returns the first instant after since by which r had declared its session to reflector down, or Never.
func (r *router) findSessionDetection(reflector *router, since fabric.Instant) fabric.Instant {
	for _, process := range r.incarnations {
		for _, record := range process.detections {
			if record.Node == reflector.ID && record.Time >= since {
				return record.Time + 1
			}
		}
	}
	return fabric.Never
}

// findIsolation returns the isolation of r that contains at.
func (r *router) findIsolation(at fabric.Instant) (isolation, bool) {
	for _, span := range r.isolations {
		if span.contains(at) {
			return span, true
		}
	}
	return isolation{}, false
}

// findDetectableIsolation is findIsolation, for isolations that the switch has detected, or should have.
func (r *router) findDetectableIsolation(at fabric.Instant) (isolation, bool) {
	span, isIsolated := r.findIsolation(at)
	return span, isIsolated && span.detectedAt <= span.end
}
