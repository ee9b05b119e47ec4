package explore

import (
	"errors"
	"fmt"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/link/peering"
)

const (
	// promisedLease is the ground truth's, and not derived from the code.
	promisedLease = 500 * time.Millisecond
	// maxRouteAge stands for the tombstone retention.
	maxRouteAge      = time.Second
	leaseBFDInterval = 50 * time.Millisecond
	// leaseIdleTime is the time without a packet that interrupts a session.
	leaseIdleTime = 350 * time.Millisecond
	// leaseStart is shortly before a peering.Stamp wraps.
	leaseStart       = fabric.Instant(1<<32*time.Millisecond - promisedLease)
	maxDatagramCount = 4
)

// Lease is the Model of one session's lease and one route. It mirrors lease.go of package edge. BFD packets
// may be lost, repeated, reordered and delayed, the route may be delayed, and the switch may be paused.
type Lease struct {
	// Time passes in steps of TickDuration, up to Duration.
	TickDuration, Duration time.Duration
	// DatagramCount bounds the BFD packets of each end. It is at most 4.
	DatagramCount uint8
}

// LeaseState is a state of both ends and of the network.
type LeaseState struct {
	now                     fabric.Instant
	switchEnd, reflectorEnd leaseEnd
	// heardAt is when the reflector last received anything.
	heardAt  fabric.Instant
	isOnline bool
	epoch    uint32
	route    leasedRoute
}

type leaseEnd struct {
	lease peering.Lease
	// sent holds every BFD packet so far. Each may arrive at any later time.
	sent      [maxDatagramCount]leaseDatagram
	sentCount uint8
	// latest has the highest ground truth of the packets received.
	latest leaseOracle
	// receivedAt is the arrival of the last packet, and idleEndedAt that of the last one after leaseIdleTime without any.
	receivedAt, idleEndedAt fabric.Instant
}

// hasIdleTimeSince reports whether the end has had no packet for leaseIdleTime at some time after since.
func (end *leaseEnd) hasIdleTimeSince(now, since fabric.Instant) bool {
	return end.idleEndedAt > since || end.receivedAt != 0 && now.Sub(end.receivedAt) >= leaseIdleTime
}

// leaseOracle is the sending of a packet of the switch that the reflector has received, and that reception.
type leaseOracle struct{ sentAt, heardAt fabric.Instant }

type leaseDatagram struct {
	fields peering.LeaseFields
	oracle leaseOracle
}

type leasedRoute struct {
	stage   routeStage
	message wire.Lease
	// heardAt is the ground truth of its token. endedAt is when the switch was cut off or ended its epoch, or zero.
	sentAt, heardAt, endedAt fabric.Instant
}

type routeStage uint8

const (
	routeAbsent routeStage = iota
	routeInStream
	routeAfterLease
	routeRead
)

// LeaseStep is one choice. index selects a BFD packet.
type LeaseStep struct {
	kind  leaseStepKind
	index uint8
}

type leaseStepKind uint8

const (
	leaseTick leaseStepKind = iota
	leaseUpdateOnline
	leaseSwitchSends
	leaseReflectorSends
	leaseSwitchReceives
	leaseReflectorReceives
	leaseOriginate
	leaseReadStream
)

// GetInitialState implements Model.
func (Lease) GetInitialState() LeaseState {
	end := leaseEnd{lease: peering.NewLease(leaseBFDInterval)}
	return LeaseState{now: leaseStart, switchEnd: end, reflectorEnd: end, heardAt: leaseStart}
}

// IsProgress implements Model. The model has safety properties only.
func (Lease) IsProgress(LeaseStep) bool { return false }

// AppendSteps implements Model.
func (l Lease) AppendSteps(steps []LeaseStep, s *LeaseState) []LeaseStep {
	add := func(isEnabled bool, kind leaseStepKind, index uint8) {
		if isEnabled && s.route.stage != routeRead {
			steps = append(steps, LeaseStep{kind, index})
		}
	}
	add(s.now.Sub(leaseStart) < l.Duration, leaseTick, 0)
	add(true, leaseUpdateOnline, 0)
	add(s.switchEnd.sentCount < l.DatagramCount, leaseSwitchSends, 0)
	add(s.reflectorEnd.sentCount < l.DatagramCount, leaseReflectorSends, 0)
	for index := range l.DatagramCount {
		add(index < s.reflectorEnd.sentCount, leaseSwitchReceives, index)
		add(index < s.switchEnd.sentCount, leaseReflectorReceives, index)
	}
	add(s.route.stage == routeAbsent, leaseOriginate, 0)
	add(s.route.stage != routeAbsent, leaseReadStream, 0)
	return steps
}

// ApplyStep implements Model.
func (l Lease) ApplyStep(s *LeaseState, step LeaseStep) error {
	switch now := s.now; step.kind {
	case leaseTick:
		if s.now = now.Add(l.TickDuration); s.isCutOff() {
			s.endRoute()
		}
	case leaseUpdateOnline:
		s.updateOnline()
	case leaseSwitchSends:
		s.switchEnd.sendDatagram(now, leaseOracle{sentAt: now})
	case leaseReflectorSends:
		s.reflectorEnd.sendDatagram(s.heardAt, leaseOracle{s.reflectorEnd.latest.sentAt, s.heardAt})
	case leaseSwitchReceives:
		s.updateOnline()
		s.switchEnd.receiveDatagram(now, &s.reflectorEnd.sent[step.index])
	case leaseReflectorReceives:
		s.heardAt = now
		s.reflectorEnd.receiveDatagram(now, &s.switchEnd.sent[step.index])
	case leaseOriginate:
		if s.updateOnline(); s.isOnline && s.isCutOff() {
			return errors.New("isolated advertisement: the switch originates a route without a two-way exchange within the lease")
		} else if s.isOnline {
			s.route = leasedRoute{stage: routeInStream, message: *s.switchEnd.lease.GetMessage(false), sentAt: now, heardAt: s.switchEnd.latest.heardAt}
		}
	case leaseReadStream:
		err := s.readStream()
		if s.route.stage == routeRead {
			*s = LeaseState{route: leasedRoute{stage: routeRead}}
		}
		return err
	}
	return nil
}

func (end *leaseEnd) sendDatagram(stampedAt fabric.Instant, oracle leaseOracle) {
	end.sent[end.sentCount] = leaseDatagram{end.lease.GetFields(stampedAt), oracle}
	end.sentCount++
}

func (end *leaseEnd) receiveDatagram(now fabric.Instant, datagram *leaseDatagram) {
	end.lease.ReceiveFields(now, datagram.fields)
	if end.hasIdleTimeSince(now, now) {
		end.idleEndedAt = now
	}
	end.receivedAt = now
	end.latest = leaseOracle{max(end.latest.sentAt, datagram.oracle.sentAt), max(end.latest.heardAt, datagram.oracle.heardAt)}
}

func (s *LeaseState) isCutOff() bool {
	return s.now.Sub(s.switchEnd.latest.sentAt) >= promisedLease
}

func (s *LeaseState) endRoute() {
	if s.route.stage != routeAbsent && s.route.endedAt == 0 {
		s.route.endedAt = s.now
	}
}

func (s *LeaseState) updateOnline() {
	wasOnline := s.isOnline
	if s.isOnline = s.switchEnd.lease.HasRecentExchange(s.now); wasOnline && !s.isOnline {
		s.epoch++
		s.switchEnd.lease.SetEpoch(s.epoch)
		s.endRoute()
	}
}

func (s *LeaseState) readStream() error {
	now, route := s.now, &s.route
	if s.heardAt, route.stage = now, route.stage+1; route.stage == routeAfterLease {
		s.reflectorEnd.lease.ReceiveMessage(now, &route.message)
		return nil
	}
	switch isValid := s.reflectorEnd.lease.IsValid(now, maxRouteAge); {
	case isValid && now.Sub(route.sentAt) >= maxRouteAge:
		return fmt.Errorf("the reflector accepts a route that has been in the stream for %v", now.Sub(route.sentAt))
	case isValid && route.endedAt != 0 && now.Sub(route.endedAt) >= promisedLease:
		return fmt.Errorf("isolated advertisement: the reflector accepts a route %v after the end of its epoch", now.Sub(route.endedAt))
	case !isValid && now.Sub(route.heardAt) < promisedLease && route.endedAt == 0 && !s.reflectorEnd.hasIdleTimeSince(now, route.heardAt):
		return fmt.Errorf("the reflector refuses a route whose token is %v old", now.Sub(route.heardAt))
	}
	return nil
}

// DescribeStep implements Model.
func (Lease) DescribeStep(before, _ *LeaseState, step LeaseStep) string {
	text := [...]string{
		leaseTick: "time passes", leaseUpdateOnline: "the switch runs its timers",
		leaseSwitchSends:       fmt.Sprint("the switch sends BFD packet ", before.switchEnd.sentCount),
		leaseReflectorSends:    fmt.Sprint("the reflector sends BFD packet ", before.reflectorEnd.sentCount),
		leaseSwitchReceives:    fmt.Sprint("the switch receives BFD packet ", step.index),
		leaseReflectorReceives: fmt.Sprint("the reflector receives BFD packet ", step.index),
		leaseOriginate:         "the switch originates the route", leaseReadStream: "the reflector reads the next of the Lease and the route",
	}[step.kind]
	return fmt.Sprintf("%v, epoch %d: %s", before.now.Sub(leaseStart), before.epoch, text)
}
