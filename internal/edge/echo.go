package edge

import (
	"cmp"
	"slices"
	"time"

	"bilvane.example/evpn/internal/bfd"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/packet"
	"bilvane.example/evpn/internal/steering"
	"bilvane.example/evpn/internal/table"
)

const (
	// A broadcast reaches up to every switch, so it retests failed tunnels less often than unicast does.
	broadcastEchoIntervals = 5
	// maxEchoAge discards the replies that a pause of either end has delayed.
	maxEchoAge = 450 * time.Millisecond
	// A tunnel that is toleratedDelayIntervals BFD intervals slower than the most distant site misses its echoes
	// without failing. Its estimate may be out of date, and waiting for it would take most of the failover deadline.
	toleratedDelayIntervals = 2
	// proofLifetime and failureLifetime are how long after its last use a tunnel stays verified,
	// and stays failed.
	proofLifetime   = 250 * time.Millisecond
	failureLifetime = 2 * time.Second
	// A busy switch advances every 100 µs. It pauses for scanPause per scanBatchSize tunnels that it has scanned.
	scanBatchSize, scanPause = 128, 500 * time.Microsecond
	scanPrefetchDistance     = 16
)

// tunnel is what echoes have shown about the path to one switch. They need no reflector, and flow
// only while there is traffic. A request's token is the instant at which it was sent.
type tunnel struct {
	steering.Monitor
	usedAt fabric.Instant
	// verifiedAt is the latest request that was answered.
	verifiedAt fabric.Instant
	// requestCount counts the requests since the last reply.
	requestCount uint8
	// isOverdue is set by the first miss, and isFailed as well by the third.
	isWatched, isOverdue, isFailed, isVerified bool
}

func (t *tunnel) forgetFailure() {
	t.ForgetRequests()
	t.isOverdue, t.isFailed, t.requestCount = false, false, 0
}

type echoState struct {
	// watched holds the switches with an unanswered request, a failure or a proof.
	watched []*remote
	// scanAt is the earliest next scan of watched.
	scanAt fabric.Instant
}

// updateDefaultRoundTrip estimates the round trip to the most distant site, which may have none of this
// switch's reflectors. It takes their lowest report, because one that started on a slow path overestimates.
func (s *Switch) updateDefaultRoundTrip() {
	var measured, reported time.Duration
	for _, f := range s.feeds {
		if measured = max(measured, f.roundTrip); f.farthestRoundTrip > 0 {
			reported = min(cmp.Or(reported, f.farthestRoundTrip), f.farthestRoundTrip)
		}
	}
	s.device.DefaultRoundTrip = max(measured, min(reported, maxEchoAge))
}

// takeEchoToken returns the token to put in a packet for r, or zero if one was sent within interval.
func (s *Switch) takeEchoToken(now fabric.Instant, r *remote, interval time.Duration) uint64 {
	t := &r.tunnel
	if now.Sub(t.GetRequestTime()) < interval {
		return 0
	}
	t.RecordRequest(now)
	t.requestCount = min(t.requestCount, 100) + 1
	if !t.isWatched {
		t.isWatched, s.echo.watched = true, append(s.echo.watched, r)
	}
	return uint64(now)
}

func (s *Switch) getRoundTrip(r *remote) time.Duration {
	return r.tunnel.GetRoundTrip(s.device.DefaultRoundTrip)
}

// retestTunnels tests the failed tunnels to the members of rack, and with includesUnreachable, those
// to members that no reflector hears. Either could become a next hop.
func (s *Switch) retestTunnels(now fabric.Instant, rack *ethernetSegment, p *packet.Packet, includesUnreachable bool, interval time.Duration) {
	if !rack.hasSpareMember {
		return
	}
	for index := range rack.members {
		m := &rack.members[index]
		if r := m.remote; !m.isNextHop && m.state != fabric.LinkDown && m.id != p.Ingress && (r.isReachable && r.tunnel.isFailed || !r.isReachable && includesUnreachable) {
			r.tunnel.usedAt = now
			s.requestEcho(now, r, interval)
		}
	}
}

// requestEcho tests the tunnel to r without a frame, at most once per interval.
func (s *Switch) requestEcho(now fabric.Instant, r *remote, interval time.Duration) {
	if token := s.takeEchoToken(now, r, interval); token != 0 {
		s.sendEchoRequest(node.DataChannel, r, token)
	}
}

func (s *Switch) sendEchoRequest(channel node.Channel, r *remote, token uint64) {
	s.device.SendPacket(channel, r.endpoint, &packet.Packet{Kind: packet.KindEchoRequest, Sender: s.device.Config.RouterID, EchoToken: token})
}

func (s *Switch) receiveEchoReply(now fabric.Instant, r *remote, token uint64) {
	t, sentAt := &r.tunnel, fabric.Instant(token)
	if sentAt <= 0 || sentAt > now {
		s.device.Drops[node.DropMalformed]++
		return
	}
	if now.Sub(sentAt) > maxEchoAge {
		return
	}
	s.survey.countAnswer(r, sentAt)
	if !t.Acknowledge(now, sentAt) && !t.isFailed {
		return
	}
	wasUsable := t.isVerified && !t.isFailed
	t.isOverdue, t.isFailed, t.isVerified, t.verifiedAt, t.requestCount = false, false, true, sentAt, 0
	if t.GetUnansweredTime() != 0 {
		t.requestCount = 1
	}
	if !wasUsable {
		s.updateRacksOf(now, r)
	}
}

func (s *Switch) advanceEchoes(now fabric.Instant, allowance bfd.Allowance) fabric.Instant {
	if now < s.echo.scanAt {
		return min(s.echo.scanAt, s.advanceSurvey(now, allowance))
	}
	deadline := fabric.Never
	// What the loop appends to watched has just been asked, and so has no deadline yet.
	for index, r := range s.echo.watched {
		if ahead := index + scanPrefetchDistance; ahead < len(s.echo.watched) {
			table.Prefetch(s.echo.watched[ahead])
		}
		deadline = min(deadline, s.watchTunnel(now, allowance, r))
	}
	s.echo.watched = slices.DeleteFunc(s.echo.watched, func(r *remote) bool { return !r.tunnel.isWatched })
	s.echo.scanAt = min(deadline, now.Add(time.Duration(len(s.echo.watched)/scanBatchSize)*scanPause))
	deadline = min(deadline, s.advanceSurvey(now, allowance))
	s.sendFailureNotice(now)
	return deadline
}

// watchTunnel repeats an unanswered request, and fails the tunnel after three misses.
func (s *Switch) watchTunnel(now fabric.Instant, allowance bfd.Allowance, r *remote) fabric.Instant {
	t, interval := &r.tunnel, s.device.Config.BFDInterval
	if t.isVerified && !r.isReachable && now.Sub(t.verifiedAt) >= answerLifetime+allowance.Slack {
		// No reflector will report this switch's failure, and sparse traffic detects it too late.
		t.isVerified = false
		s.updateRacksOf(now, r)
	}
	if t.isFailed || t.GetUnansweredTime() == 0 {
		lifetime := proofLifetime
		if t.isFailed {
			lifetime = failureLifetime
		}
		if now.Sub(max(t.usedAt, t.GetRequestTime())) > lifetime {
			matters := t.isFailed || !r.isReachable
			t.forgetFailure()
			if t.isWatched, t.isVerified = false, false; matters {
				s.updateRacksOf(now, r)
			}
		}
		return fabric.Never
	}
	roundTrip := s.getRoundTrip(r)
	overdueAt := t.GetUnansweredTime().Add(min(roundTrip, s.device.DefaultRoundTrip+toleratedDelayIntervals*interval) + interval + allowance.Slack)
	if t.GetHealth(now, s.device.DefaultRoundTrip); now < overdueAt {
		return fabric.Never
	}
	failsAt := max(t.GetUnansweredTime().Add(roundTrip+bfd.DetectMultiplier*interval+allowance.Slack), allowance.Until)
	if now >= failsAt && t.requestCount >= bfd.DetectMultiplier {
		if allowance.ShouldDefer(now, failsAt) {
			return allowance.GetReviewAt(now, failsAt)
		}
		t.isOverdue, t.isFailed, t.isVerified = true, true, false
		s.device.Counters.TunnelFailures++
		s.startSurvey(now)
		s.suspectSibling(r)
		s.device.Observer.ObserveDetection(now, node.Detection{Kind: node.TunnelFailure, Peer: r.id})
		s.updateRacksOf(now, r)
		return fabric.Never
	}
	s.requestEcho(now, r, interval*3/4)
	if allowance.ShouldDefer(now, overdueAt) {
		// Testing other switches now would only lengthen the run queue.
		return t.GetRequestTime().Add(interval * 3 / 4)
	}
	t.isOverdue, s.survey.missedAt = true, now
	s.requestSurvey(now)
	if repeatAt := t.GetRequestTime().Add(interval * 3 / 4); repeatAt < failsAt || now >= failsAt {
		return repeatAt
	}
	return failsAt
}
