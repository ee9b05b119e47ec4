package sim

import (
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
)

const (
	// startInstant is the simulated time at which a run begins.
	startInstant = fabric.Instant(time.Second)
	// wallClockBase is the true wall clock at simulated time 0: 2027-01-01 UTC.
	wallClockBase = fabric.Timestamp(1_798_761_600 * time.Second)
	// maxDrift is the largest rate error of a host's oscillator.
	maxDrift = 20e-6
	// maxWallClockError is the largest error of a wall clock without a clock_skew fault.
	maxWallClockError = 50 * time.Millisecond
)

func getWallClock(now fabric.Instant) fabric.Timestamp { return wallClockBase + fabric.Timestamp(now) }

// hostClock maps simulated time to one host's monotonic clock. The zero value is the identity.
type hostClock struct {
	origin         fabric.Instant
	drift          float64
	wallClockError time.Duration
}

func (n *jitter) drawClock() hostClock {
	return hostClock{
		origin:         fabric.Instant(n.Int64N(int64(drawChoice(n.Rand, time.Second, 1000*time.Hour)))),
		drift:          (2*n.Float64() - 1) * maxDrift,
		wallClockError: n.drawDuration(2*maxWallClockError) - maxWallClockError,
	}
}

func (clock *hostClock) convertToLocal(now fabric.Instant) fabric.Instant {
	return clock.origin + now + fabric.Instant(float64(now)*clock.drift)
}

// convertFromLocal is exact to a few nanoseconds, which every scheduling delay exceeds.
func (clock *hostClock) convertFromLocal(deadline fabric.Instant) fabric.Instant {
	if deadline > fabric.Never/2 {
		return fabric.Never
	}
	elapsed := deadline - clock.origin
	return elapsed - fabric.Instant(float64(elapsed)*clock.drift/(1+clock.drift))
}

// retimingObserver replaces a host's clock readings by simulated time, the clock of the history.
type retimingObserver struct {
	next node.Observer
	now  *fabric.Instant
}

func (o retimingObserver) ObserveAddress(_ fabric.Instant, key fabric.Key, rack fabric.RackID) {
	o.next.ObserveAddress(*o.now, key, rack)
}

func (o retimingObserver) ObserveSegment(_ fabric.Instant, vni fabric.VNI, state node.SegmentState) {
	o.next.ObserveSegment(*o.now, vni, state)
}

func (o retimingObserver) ObserveNextHop(_ fabric.Instant, rack fabric.RackID, nextHop fabric.RouterID, isUsed bool) {
	o.next.ObserveNextHop(*o.now, rack, nextHop, isUsed)
}

func (o retimingObserver) ObserveServing(_ fabric.Instant, isServing bool) {
	o.next.ObserveServing(*o.now, isServing)
}

func (o retimingObserver) ObserveSteering(_ fabric.Instant, frame []byte, rack fabric.RackID, avoided fabric.RouterID, requestAge time.Duration) {
	o.next.ObserveSteering(*o.now, frame, rack, avoided, requestAge)
}

func (o retimingObserver) ObserveExpiry(_ fabric.Instant, rack fabric.RackID, isExpired bool) {
	o.next.ObserveExpiry(*o.now, rack, isExpired)
}

func (o retimingObserver) ObserveDetection(_ fabric.Instant, detection node.Detection) {
	o.next.ObserveDetection(*o.now, detection)
}

func (o retimingObserver) ObserveConfirmation(_ fabric.Instant, key fabric.Key, rack fabric.RackID) {
	o.next.ObserveConfirmation(*o.now, key, rack)
}

func (o retimingObserver) ObserveAdvertisement(_ fabric.Instant, route *fabric.Address) {
	o.next.ObserveAdvertisement(*o.now, route)
}

func (o retimingObserver) ObserveAcceptance(_ fabric.Instant, record *fabric.Address, sender fabric.RouterID, source node.RecordSource) {
	o.next.ObserveAcceptance(*o.now, record, sender, source)
}

func (o retimingObserver) ObserveLoad(_ fabric.Instant, vni fabric.VNI, stored node.AddressSet) {
	o.next.ObserveLoad(*o.now, vni, stored)
}

func (o retimingObserver) ObserveAcknowledgement(_ fabric.Instant, key fabric.Key, rack fabric.RackID) {
	o.next.ObserveAcknowledgement(*o.now, key, rack)
}

func (o retimingObserver) ObserveFrame(_ fabric.Instant, frame []byte) {
	o.next.ObserveFrame(*o.now, frame)
}

func (o retimingObserver) ObserveUnicast(_ fabric.Instant, frame []byte, rack fabric.RackID, nextHop fabric.RouterID) {
	o.next.ObserveUnicast(*o.now, frame, rack, nextHop)
}

func (o retimingObserver) ObserveDrop(_ fabric.Instant, frame []byte, reason node.DropReason) {
	o.next.ObserveDrop(*o.now, frame, reason)
}
