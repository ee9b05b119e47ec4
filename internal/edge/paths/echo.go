package paths

import (
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/tuning"
	"bilvane.example/evpn/internal/link/bfd"
	"bilvane.example/evpn/internal/link/steering"
	"bilvane.example/evpn/internal/replication/table"
)

const (
	// A tunnel that is toleratedDelayIntervals BFD intervals slower than the most distant site misses its echoes
	// without failing. Its estimate may be out of date, and waiting for it would take most of the failover deadline.
	toleratedDelayIntervals = 2
	// A busy switch advances every 100 µs. It pauses for scanPause per scanBatchSize tunnels that it has scanned.
	scanBatchSize, scanPause = 128, 500 * time.Microsecond
	scanPrefetchDistance     = 16
)

// tunnel is what echoes have shown about the path to one switch. They need no reflector, and flow
// only while there is traffic, or the tunnel has failed. A request's token is the instant at which it was sent.
type tunnel struct {
	steering.Monitor
	// retestedAt is when a frame last had a use for the tunnel while it had failed, or when it failed.
	retestedAt fabric.Instant
	// verifiedAt is the latest request that was answered.
	verifiedAt fabric.Instant
	// requestCount counts the requests since the last reply.
	requestCount uint8
	state        tunnelState
	// isIdle means that the tunnel has failed, and no frame has had a use for it for tuning.PathHoldDown. The next hops
	// then follow from the records alone, but no frame takes the tunnel before it has answered.
	isIdle bool
	// hasUnansweredFrame means that a frame has asked for an echo since the last reply.
	hasUnansweredFrame bool
	// isWatched means that echoState.watched has the switch.
	isWatched bool
	// isVerified means that no reflector hears the switch, but verifiedAt is within AnswerLifetime.
	isVerified bool
}

// tunnelState rises with the misses since the last reply.
type tunnelState uint8

const (
	tunnelAnswering tunnelState = iota
	// tunnelOverdue follows the first miss, and tunnelFailed the third.
	tunnelOverdue
	tunnelFailed
)

func (t *tunnel) hasMissed() bool { return t.state >= tunnelOverdue }

func (t *tunnel) hasFailed() bool { return t.state == tunnelFailed }

func (t *tunnel) forgetFailure() {
	t.ForgetRequests()
	t.state, t.requestCount, t.isIdle = tunnelAnswering, 0, false
}

type echoState struct {
	selector *Selector
	// watched holds the switches with an unanswered request, a failure, a loss or a proof.
	watched []*Remote
	// scanAt is the earliest next scan of watched.
	scanAt fabric.Instant
}

// takeEchoToken returns the token to put in a packet for r, or zero if one was sent within interval.
// frameSize is that of the packet's frame or padding.
func (echo *echoState) takeEchoToken(now fabric.Instant, r *Remote, interval time.Duration, frameSize int) uint64 {
	t := &r.tunnel
	if now.Sub(t.GetRequestTime()) < interval {
		return 0
	}
	t.RecordRequest(now, frameSize)
	t.requestCount = min(t.requestCount, 100) + 1
	if !t.isWatched {
		t.isWatched, echo.watched = true, append(echo.watched, r)
	}
	return uint64(now)
}

func (echo *echoState) getRoundTrip(r *Remote) time.Duration {
	return r.tunnel.GetRoundTrip(echo.selector.DefaultRoundTrip)
}

// getDepartureTime returns when a request of sentAt has left for r, which is later if it has needed a handshake.
func (echo *echoState) getDepartureTime(now fabric.Instant, r *Remote, sentAt fabric.Instant) fabric.Instant {
	if echo.selector.Sealing == nil {
		return sentAt
	}
	return echo.selector.Sealing.GetDepartureTime(now, r.Endpoint, sentAt)
}

// RetestTunnels tests the failed tunnels to the members of rack, and with includesUnreachable, those
// to members that no reflector hears. Either could become a next hop.
func (s *Selector) RetestTunnels(now fabric.Instant, rack *Rack, p *packet.Packet, includesUnreachable bool, interval time.Duration) {
	if !rack.hasSpareMember {
		return
	}
	for index := range rack.members {
		m := &rack.members[index]
		if r := m.remote; m.isSpare() && m.id != p.Ingress && (r.IsReachable() && r.tunnel.hasFailed() || !r.IsReachable() && includesUnreachable) {
			if r.tunnel.retestedAt = now; r.tunnel.isIdle {
				r.tunnel.isIdle = false
				s.topology.updateRacksOf(now, r)
			}
			s.RequestEcho(now, r, interval)
		}
	}
}

// RequestEcho tests the tunnel to r without a frame, at most once per interval.
func (s *Selector) RequestEcho(now fabric.Instant, r *Remote, interval time.Duration) {
	if token := s.echo.takeEchoToken(now, r, interval, 0); token != 0 {
		s.echo.sendEchoRequest(node.DataChannel, r, token)
	}
}

func (echo *echoState) sendEchoRequest(channel node.Channel, r *Remote, token uint64) {
	echo.selector.SendPacket(channel, r.Endpoint, &packet.Packet{Kind: packet.KindEchoRequest, Sender: echo.selector.Config.RouterID, EchoToken: token})
}

// ReceiveEchoReply handles the answer of r to the request with token.
func (s *Selector) ReceiveEchoReply(now fabric.Instant, r *Remote, token uint64) {
	t, sentAt := &r.tunnel, fabric.Instant(token)
	if sentAt <= 0 || sentAt > now {
		s.Drops[node.DropMalformed]++
		return
	}
	// A reply counts at least until a tunnel to the most distant site would fail.
	maxRoundTrip := max(tuning.MaxRoundTrip, s.DefaultRoundTrip+bfd.DetectMultiplier*config.DefaultBFDInterval)
	// An idle switch reads the liveness channel only once per BFD interval, at either end.
	maxRoundTrip += 2 * max(0, s.Config.BFDInterval-config.DefaultBFDInterval)
	if now.Sub(sentAt) > maxRoundTrip && now.Sub(s.echo.getDepartureTime(now, r, sentAt)) > maxRoundTrip {
		// A pause of either end has delayed the reply.
		return
	}
	s.isolationCheck.countAnswer(r, sentAt)
	if !t.Acknowledge(now, sentAt) && !t.hasFailed() {
		return
	}
	wasUsable := !t.hasFailed() && (r.IsReachable() || t.isVerified)
	t.state, t.isVerified, t.verifiedAt, t.requestCount, t.isIdle = tunnelAnswering, !r.IsReachable(), sentAt, 0, false
	if t.GetUnansweredTime() != 0 {
		t.requestCount = 1
	} else {
		t.hasUnansweredFrame = false
	}
	if !wasUsable {
		s.topology.updateRacksOf(now, r)
	}
}

// AdvanceEchoes runs the timers of the tunnels and of the isolation check, and returns the next deadline.
func (s *Selector) AdvanceEchoes(now fabric.Instant, gracePeriod bfd.GracePeriod) fabric.Instant {
	if now < s.echo.scanAt {
		return min(s.echo.scanAt, s.isolationCheck.advanceIsolationCheck(now, gracePeriod))
	}
	deadline := fabric.Never
	// What the loop appends to watched has just been asked, and so has no deadline yet.
	for index, r := range s.echo.watched {
		if ahead := index + scanPrefetchDistance; ahead < len(s.echo.watched) {
			table.Prefetch(s.echo.watched[ahead])
		}
		deadline = min(deadline, s.echo.watchTunnel(now, gracePeriod, r))
	}
	s.echo.watched = slices.DeleteFunc(s.echo.watched, func(r *Remote) bool { return !r.tunnel.isWatched })
	s.echo.scanAt = min(deadline, now.Add(time.Duration(len(s.echo.watched)/scanBatchSize)*scanPause))
	deadline = min(deadline, s.isolationCheck.advanceIsolationCheck(now, gracePeriod))
	s.notices.sendFailureNotice(now)
	return deadline
}

// watchTunnel repeats an unanswered request, and fails the tunnel after three misses.
func (echo *echoState) watchTunnel(now fabric.Instant, gracePeriod bfd.GracePeriod, r *Remote) fabric.Instant {
	s := echo.selector
	t, interval := &r.tunnel, s.Config.BFDInterval
	if t.isVerified && now.Sub(t.verifiedAt) >= AnswerLifetime+gracePeriod.Slack {
		// No reflector will report this switch's failure, and sparse traffic detects it too late.
		t.isVerified = false
		s.topology.updateRacksOf(now, r)
	}
	if t.hasFailed() {
		echo.watchFailedTunnel(now, r)
	}
	if t.hasFailed() || t.GetUnansweredTime() == 0 {
		if !t.hasFailed() && t.AwaitsProof() {
			s.probeTunnel(now, r, tuning.PathHoldDown)
		}
		t.isWatched = t.hasFailed() || t.isVerified || t.AwaitsProof()
		return fabric.Never
	}
	roundTrip := echo.getRoundTrip(r)
	timeout := min(roundTrip, s.DefaultRoundTrip+toleratedDelayIntervals*interval) + interval + gracePeriod.Slack
	if t.GetHealth(now, s.DefaultRoundTrip); now < t.GetUnansweredTime().Add(timeout) {
		return fabric.Never
	}
	departedAt := echo.getDepartureTime(now, r, t.GetUnansweredTime())
	overdueAt := departedAt.Add(timeout)
	if now < overdueAt {
		return fabric.Never
	}
	failsAt := max(departedAt.Add(roundTrip+bfd.DetectMultiplier*interval+gracePeriod.Slack), gracePeriod.Until)
	if now >= failsAt && t.requestCount >= bfd.DetectMultiplier {
		if gracePeriod.ShouldDefer(now, failsAt) {
			return gracePeriod.GetReviewAt(now, failsAt)
		}
		t.state, t.isVerified, t.retestedAt = tunnelFailed, false, now
		s.Counters.TunnelFailures++
		s.isolationCheck.startIsolationCheck(now)
		s.notices.suspectSibling(r)
		echo.testAlternatives(now, r)
		s.Observer.ObserveDetection(now, node.Detection{Kind: node.TunnelFailure, Peer: r.ID})
		s.topology.updateRacksOf(now, r)
		return fabric.Never
	}
	s.RequestEcho(now, r, interval*3/4)
	if gracePeriod.ShouldDefer(now, overdueAt) {
		// Testing other switches now would only lengthen the run queue.
		return t.GetRequestTime().Add(interval * 3 / 4)
	}
	t.state, s.isolationCheck.missedAt = tunnelOverdue, now
	s.isolationCheck.requestIsolationCheck(now)
	if repeatAt := t.GetRequestTime().Add(interval * 3 / 4); repeatAt < failsAt || now >= failsAt {
		return repeatAt
	}
	return failsAt
}

// testAlternatives tests the switches that take over the frames which the tunnel to failed has lost. One partition often
// affects them too, and a sparse flow would lose a frame to each. Their tests carry no frame, so they cause no further ones.
func (echo *echoState) testAlternatives(now fabric.Instant, failed *Remote) {
	s := echo.selector
	if !failed.tunnel.hasUnansweredFrame {
		return
	}
	failed.tunnel.hasUnansweredFrame = false
	for _, rack := range failed.racks {
		for index := range rack.members {
			if m := &rack.members[index]; m.getRank() >= rankStandby && m.remote != s.topology.self && !m.remote.tunnel.hasMissed() {
				s.RequestEcho(now, m.remote, s.Config.BFDInterval)
			}
		}
	}
}

// watchFailedTunnel keeps the failure until an answer ends it: a sparse flow would otherwise lose each of its frames.
func (echo *echoState) watchFailedTunnel(now fabric.Instant, r *Remote) {
	s := echo.selector
	switch t := &r.tunnel; {
	case r.IsReachable() && !r.isRetired():
		if s.RequestEcho(now, r, tuning.PathHoldDown); !t.isIdle && now.Sub(t.retestedAt) > tuning.PathHoldDown {
			t.isIdle = true
			s.topology.updateRacksOf(now, r)
		}
	case now.Sub(max(t.retestedAt, t.GetRequestTime())) > tuning.PathHoldDown:
		// A switch that no reflector hears must answer before it is a next hop anyway.
		t.ForgetLoss()
		t.forgetFailure()
		s.topology.updateRacksOf(now, r)
	}
}

// TunnelFrame sends p to r, with an echo request if one is due.
func (s *Selector) TunnelFrame(now fabric.Instant, r *Remote, p *packet.Packet) {
	if p.EchoToken = 0; r.tunnel.IsRequestDue(now) {
		p.EchoToken, r.tunnel.hasUnansweredFrame = s.echo.takeEchoToken(now, r, 0, len(p.Frame)), true
	}
	p.Sender, p.IsRedirected, p.IsManaged = s.Config.RouterID, p.Ingress != s.Config.RouterID, false
	if p.IsRedirected {
		s.Counters.Redirected++
	}
	s.Counters.Tunneled++
	s.SendPacket(node.DataChannel, r.Endpoint, p)
}
