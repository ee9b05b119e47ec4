// Package peering runs a BGP session together with its BFD session and its clock exchange, for
// switches and reflectors.
package peering

import (
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/link/bfd"
	"bilvane.example/evpn/internal/link/clock"
	"bilvane.example/evpn/internal/link/session"
)

const (
	// OpenTimeout bounds the OPEN exchange of a dialed connection.
	OpenTimeout = 2 * time.Second
	// handshakeIntervals is the silence after which a session is suspended while its BFD is not up yet.
	// It covers a round trip of 200 ms at the default interval.
	handshakeIntervals = 6
	// maxHandshakeIntervals bounds the BFD handshake despite input. A peer that receives no datagram has suspended the
	// session, but goes on sending.
	maxHandshakeIntervals = 40
)

// Peering is one connection to a switch or reflector.
type Peering struct {
	*session.Session
	Connection node.ConnectionID
	// Endpoint and EstablishedAt are zero before Start.
	Endpoint      fabric.Endpoint
	EstablishedAt fabric.Instant
	Lease         Lease

	network node.Network
	bfd     bfd.Session
	// interval is the longer of the two ends' settings, at which both send. Every timer of the session follows it.
	interval time.Duration
	// heardAt is the last input of any kind.
	heardAt     fabric.Instant
	connectedAt fabric.Instant
	timersRunAt fabric.Instant
	isBFDActive bool
	hasBeenUp   bool
	suspension  suspension
	clockPoller clock.Poller
	lag         lagMonitor
	lastNumber  datagramNumber
	// peerDiscriminator is from the last BFD packet that named this session, or zero.
	peerDiscriminator    bfd.Discriminator
	discriminatorHeardAt fabric.Instant
	packet               [bfd.PacketSize + trailerSize]byte
}

// New starts the BGP session on a connected transport.
func New(config session.Config, network node.Network, connection node.ConnectionID, now fabric.Instant) Peering {
	return Peering{Session: session.New(config, network, connection, now), Connection: connection, network: network, connectedAt: now}
}

// Start begins BFD with the fabric peer at endpoint, once the BGP session is established.
// seed makes the discriminator differ from that of an earlier process at the same endpoint.
func (p *Peering) Start(now fabric.Instant, endpoint fabric.Endpoint, interval time.Duration, seed uint64) {
	p.Endpoint, p.EstablishedAt, p.interval = endpoint, now, interval
	p.bfd = bfd.NewSession(bfd.Discriminator(seed+uint64(p.Connection))|1<<31, interval)
	p.Lease, p.heardAt = NewLease(interval), now
	p.Lease.renewedAt = now
	p.lag.expiresAt = now.Add(handshakeIntervals * interval)
	p.lag.path.recordRoundTrip(now.Sub(p.connectedAt))
}

// GetDetectionTime returns the silence that precedes a suspension.
func (p *Peering) GetDetectionTime() time.Duration {
	if p.hasBeenUp {
		return bfd.DetectMultiplier * p.interval
	}
	return handshakeIntervals * p.interval
}

// IsStarted reports whether Start was called.
func (p *Peering) IsStarted() bool { return p.EstablishedAt != 0 }

// ReceiveStream processes the next bytes of the connection. They show that the peer is alive as well
// as BFD does. An error has closed the connection.
func (p *Peering) ReceiveStream(now fabric.Instant, data []byte, handler session.Handler) error {
	p.heardAt = now
	p.extendDetection(now)
	err := p.Receive(now, data, handler)
	p.lag.recordProgress(streamOffset(p.Counters().Bytes))
	return err
}

// ReceiveBFD applies the peer's control packet, decoded from datagram.
func (p *Peering) ReceiveBFD(now fabric.Instant, packet *bfd.Packet, datagram []byte) {
	if packet.IsFinal && p.bfd.IsFromPeer(packet) {
		p.lag.path.finishExchange(now, p.interval)
	}
	if p.bfd.IsFromPeer(packet) && packet.MyDiscriminator != p.peerDiscriminator {
		p.peerDiscriminator, p.lag.loss = packet.MyDiscriminator, lossDetector{}
	}
	isCurrent := packet.MyDiscriminator == p.peerDiscriminator
	if isCurrent {
		p.discriminatorHeardAt = now
	}
	// Late packets of an earlier connection can set a wrong peerDiscriminator, and the stream then keeps BFD up.
	isHandshake := packet.State == bfd.Down && now.Sub(p.discriminatorHeardAt) >= bfd.DetectMultiplier*p.interval
	if !isCurrent && p.peerDiscriminator != 0 && !isHandshake {
		// The packet is from an earlier connection.
		return
	}
	p.heardAt, p.interval = now, max(p.bfd.GetInterval(), packet.RequiredMinRX)
	p.Lease.setInterval(p.interval)
	// An overtaken packet shows that the peer is alive, but not its state.
	expiresAt := now.Add(bfd.DetectMultiplier * max(p.interval, packet.DesiredMinTX))
	sent, hasTrailer := decodeTrailer(datagram)
	if hasTrailer && isCurrent {
		p.Lease.ReceiveFields(now, sent.lease)
	}
	if !hasTrailer || !isCurrent || p.lag.recordPacket(now, sent, streamOffset(p.Counters().Bytes), expiresAt) {
		p.lag.detectionTime = expiresAt.Sub(now)
		p.applyTransition(now, p.bfd.Receive(now, packet))
	}
	p.extendDetection(now)
}

// extendDetection lets the session outlast a rise of the delay by up to 2.6 intervals. After a failure,
// recovering over the slower path would take longer than the deadline of a move. IsOverdue is not postponed.
func (p *Peering) extendDetection(now fabric.Instant) {
	p.bfd.Extend(now.Add(bfd.DetectMultiplier*p.interval + p.interval*3/5))
}

// IsOverdue reports whether the peer had been silent for BFD's detection time at the last RunTimers, and still is.
func (p *Peering) IsOverdue(now fabric.Instant) bool {
	return p.lag.hasExpired && now.Sub(p.heardAt) >= bfd.DetectMultiplier*p.interval
}

// GetIdleDeadline returns when IsOverdue becomes true without further input, on an idle host.
func (p *Peering) GetIdleDeadline() fabric.Instant {
	return max(p.lag.expiresAt, p.heardAt.Add(bfd.DetectMultiplier*p.interval))
}

func (p *Peering) applyTransition(now fabric.Instant, transition bfd.Transition) {
	switch transition {
	case bfd.CameUp:
		if p.hasBeenUp {
			// BFD may have failed because the delay rose.
			p.lag.roundTrip = 0
			p.clockPoller.Expedite()
		}
		p.hasBeenUp, p.suspension.testedAt, p.suspension.hasProbed = true, now, false
	case bfd.Failed, bfd.Disabled:
		p.suspension.startedAt, p.suspension.hasRequested = p.GetSuspendedAt(now), false
		p.Lease.Interrupt()
	case bfd.Unchanged:
	}
}

// Fail closes the connection with a NOTIFICATION, and returns it as an error.
func (p *Peering) Fail(code bgp.ErrorCode, format string, arguments ...any) error {
	notification := bgp.NewNotification(code, format, arguments...)
	p.Close(notification)
	return notification
}

// RunTimers returns the next deadline. The first BFD packet
// waits for isInPhase, so that a node can send all of its packets in one wake-up. An error has
// closed the connection.
func (p *Peering) RunTimers(now fabric.Instant, gracePeriod bfd.GracePeriod, isInPhase bool) (fabric.Instant, error) {
	if p.IsSuspended() || p.IsStarted() && now.Sub(p.timersRunAt) > maxProbeGapIntervals*p.interval {
		// The peer or this process may be paused. testTransport ends a session whose path is broken.
		p.RestartHoldTimer(now)
	}
	p.timersRunAt = now
	deadline, err := p.Advance(now)
	if p.isBFDActive = p.isBFDActive || isInPhase && p.IsStarted(); err != nil || !p.isBFDActive {
		return deadline, err
	}
	if p.bfd.GetRemoteState() == bfd.AdminDown && p.peerDiscriminator != 0 {
		return deadline, p.Fail(bgp.CeaseReset, "the peer has closed the session by BFD")
	}
	p.bfd.Allow(now, gracePeriod)
	p.applyTransition(now, p.bfd.Expire(now))
	if p.IsSuspended() && !p.bfd.IsUp() && !p.testTransport(now, gracePeriod) {
		return deadline, p.Fail(bgp.CeaseBFDDown, "BFD has been down for %v, and the peer's TCP acknowledges nothing", now.Sub(p.suspension.startedAt))
	}
	if !p.hasBeenUp && gracePeriod.HasExpired(now, min(p.heardAt.Add(p.GetDetectionTime()), p.EstablishedAt.Add(maxHandshakeIntervals*p.interval))) {
		p.applyTransition(now, bfd.Failed)
	}
	if deadline = min(deadline, p.lag.advance(now, p.interval, gracePeriod)); p.lag.isStalled(now, p.interval, gracePeriod) {
		// The NOTIFICATION may be as late as the stream.
		p.bfd.SetAdminDown(true)
		p.sendBFD(now)
		return deadline, p.Fail(bgp.CeaseReset, "BFD packets arrive, but the stream has been behind them for %v", now.Sub(p.lag.stalledAt))
	}
	if p.lag.shouldTimePath(now, p.interval, gracePeriod) && p.lag.path.startExchange(now, p.interval) {
		p.bfd.RequestFinal()
	}
	if p.requestResumption(); p.bfd.ShouldSend(now) {
		p.sendBFD(now)
	}
	return min(deadline, p.bfd.GetDeadline()), nil
}

func (p *Peering) sendBFD(now fabric.Instant) {
	// The backlog waits for the peer's window, which is flow control and not loss.
	written := streamOffset(p.Counters().SentBytes) - streamOffset(p.GetBacklog())
	p.lastNumber++
	stampedAt := now
	if p.Peer().Capability.Role == wire.RoleSwitch {
		stampedAt = p.heardAt
	}
	datagram := appendTrailer(p.bfd.AppendPacket(now, p.packet[:0]), trailer{written, p.lastNumber, p.Lease.GetFields(stampedAt)})
	p.network.Send(node.LivenessChannel, p.Endpoint, datagram)
}

// IsLagging reports whether the peer's messages arrive late, or did so within tuning.PathHoldDown. Only
// RunTimers changes it.
func (p *Peering) IsLagging() bool { return p.lag.level != NoLag }

// GetLag refines IsLagging.
func (p *Peering) GetLag() Lag { return p.lag.level }

// GetBFDDeadline returns the latest instant for the next RunTimers as far as BFD is concerned.
func (p *Peering) GetBFDDeadline() fabric.Instant { return p.bfd.GetDeadline() }

// PollClock sends a clock request if one is due.
func (p *Peering) PollClock(now fabric.Instant) {
	if !p.IsTestingTransport() && p.clockPoller.ShouldRequest(now) {
		p.Send(&wire.ClockRequest{SentAt: now})
	}
}

// AnswerClock replies to request with the local fabric time.
func (p *Peering) AnswerClock(now fabric.Instant, request *wire.ClockRequest, local *clock.Clock, farthestRoundTrip time.Duration) {
	earliest, width := local.ReadBounds(now)
	p.Send(&wire.ClockReply{
		SentAt: request.SentAt, Time: earliest, IsEstablished: local.IsEstablished(), IsProvisional: local.IsProvisional() && !local.IsHoldover(now),
		Lag: width, FarthestRoundTrip: farthestRoundTrip,
	})
}

// ConvertClockReply returns the sample in reply, unless it is not from an established clock.
func (p *Peering) ConvertClockReply(now fabric.Instant, reply *wire.ClockReply) (sample clock.Sample, isValid bool) {
	sample = clock.Sample{SentAt: reply.SentAt, ReceivedAt: now, PeerTime: reply.Time}
	if isValid = reply.IsEstablished && reply.SentAt >= p.EstablishedAt && reply.SentAt <= now; isValid {
		p.clockPoller.CountSample()
		p.lag.recordRoundTrip(now.Sub(reply.SentAt))
	}
	return sample, isValid
}

// ShortenClockPollInterval takes the next sample soon.
func (p *Peering) ShortenClockPollInterval(now fabric.Instant) { p.clockPoller.ShortenInterval(now) }

// RestartClockPolling takes the initial samples again.
func (p *Peering) RestartClockPolling() { p.clockPoller.Restart() }

// SetClockSlowdown multiplies the intervals between clock requests by factor.
func (p *Peering) SetClockSlowdown(factor int) { p.clockPoller.Slowdown = factor }

// HasClockSamples reports whether the initial samples have been taken.
func (p *Peering) HasClockSamples() bool { return p.clockPoller.HasInitialSamples() }

// SendSignal sends a message without parameters.
func (p *Peering) SendSignal(kind wire.SignalKind) { p.Send(&wire.Signal{Kind: kind}) }

// GetBacklog returns the number of bytes that the transport has not taken yet.
func (p *Peering) GetBacklog() int { return p.network.GetBacklog(p.Connection) }

// Describe fills in the fields of info that belong to the connection.
func (p *Peering) Describe(now fabric.Instant, info *api.PeerInfo) {
	counters := p.Counters()
	info.RouterID, info.Address, info.BFD = p.Peer().RouterID, p.Endpoint, p.bfd.GetState().String()
	info.UptimeSeconds, info.BacklogBytes = now.Sub(p.EstablishedAt).Seconds(), p.GetBacklog()
	info.MessagesReceived, info.Malformed, info.IsLagging = counters.Messages, counters.Malformed, p.IsLagging()
	if err := p.LastSkipError(); err != nil {
		info.LastMalformed = err.Error()
	}
}
