package learning

import (
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/edge/links"
)

// No time is long enough to show that a VM is silent: its probes may wait in a busy rack's socket, or their answers be
// lost. So after an unanswered probe a switch asks the rack, which sees both, and acts only on its answer.

func (aging *aging) sendIdleQuery(now fabric.Instant, t *task, request packet.IdleQuery) {
	request.IsDenied = !t.link.IsPermitted(t.VNI)
	aging.learner.SendPacket(node.DataChannel, t.link.Address, &packet.Packet{Kind: packet.KindIdleQuery, Rack: t.rack, RequestedAt: now, IdleQuery: request})
}

// sendNotice tells the rack where the table has the VM of t. A rack that answers has superseded it, or announces it.
func (aging *aging) sendNotice(now fabric.Instant, t *task, record *fabric.Address) {
	notice := packet.IdleQuery{Key: t.Key}
	switch location := record.Location(); {
	case !t.segment.IsResolved(t.MAC):
	case location == t.rack:
		notice.Location = packet.LocationHere
	case location == fabric.NoRack:
		notice.Location = packet.LocationAbsent
	default:
		notice.Location, notice.Duration = packet.LocationElsewhere, max(0, aging.learner.GetAge(now, fabric.Sequence(record.GetClaimTime())))
	}
	t.notice.recordSending(now, notice.Location, record)
	aging.sendIdleQuery(now, t, notice)
}

// runAgingTask probes a VM until it answers, or its rack does. It always reschedules or ends t.
func (aging *aging) runAgingTask(now fabric.Instant, t *task) {
	learner := aging.learner
	record, _ := t.segment.Get(t.MAC)
	if record.Location() != t.rack || learner.links.Find(t.rack) != t.link {
		learner.endTask(t)
		return
	}
	if record != t.agedRecord {
		t.agedRecord, t.ip, t.startedAt, t.hasExpired = record, record.IP, now, false
	}
	if !t.link.IsWorking() {
		learner.schedule(t, fabric.Never)
		return
	}
	if t.round > 0 || t.hasExpired {
		aging.sendIdleQuery(now, t, packet.IdleQuery{Key: t.Key})
	}
	learner.schedule(t, now.Add(aging.getAgingDelay(now, t)))
	if t.missedRoundCount++; !t.hasExpired {
		learner.prober.sendProbes(now, t)
	}
}

// On a saturated host, each task adds agingDelayPerTask to the time between the rounds of an aging one, up to maxAgingDelay.
const agingDelayPerTask, maxAgingDelay = 50 * time.Millisecond, 10 * time.Second

// getAgingDelay returns the wait for an answer. Each VM that has left, and whose arrival waits for admission, gets an aging task. So
// their number follows a backlog, and their rate must not.
func (aging *aging) getAgingDelay(now fabric.Instant, t *task) time.Duration {
	learner := aging.learner
	delay := getProbeTimeout(agingStep + t.missedRoundCount/agingRounds)
	if learner.isBacklogged(now) {
		return max(delay, min(time.Duration(len(learner.tasks))*agingDelayPerTask, maxAgingDelay, learner.Config.AddressTimeout/agingRounds))
	}
	return delay
}

// ReceiveIdleReply withdraws an address whose VM has been silent for the address timeout. The answer must be recent,
// and to a request that followed the record, which may otherwise be of the VM's return. One without a request only starts a verification.
func (learner *Learner) ReceiveIdleReply(now fabric.Instant, l *links.Link, p *packet.Packet) {
	if p.RequestedAt == 0 {
		if p.IdleQuery.Duration >= learner.Config.AddressTimeout {
			learner.feeds.AddRevivedAddress(p.IdleQuery.Key, l.Rack)
		}
		return
	}
	t := learner.tasks[localKey{p.IdleQuery.Key, l.Rack}]
	if t == nil || p.RequestedAt > now {
		return
	}
	if learner.prober.receiveNoticeAnswer(now, t, p); p.RequestedAt < t.startedAt {
		return
	}
	record, _ := t.segment.Get(t.MAC)
	if t.purpose != purposeAge || record != t.agedRecord {
		return
	}
	switch remaining := learner.Config.AddressTimeout - p.IdleQuery.Duration; {
	case p.IdleQuery.Duration == 0, t.hasExpired && !p.IdleQuery.IsAbsent:
		learner.endTask(t)
	case remaining > 0 && !t.hasExpired:
		// A guest that is only slow gets at least agingRounds probes.
		t.missedRoundCount = 0
		learner.schedule(t, now.Add(max(getProbeTimeout(agingStep), min(remaining, learner.Config.AddressTimeout/agingRounds, packet.MaxIdleInterval))))
	case p.IdleQuery.IsConfirmed && now.Sub(p.RequestedAt) <= links.MaxLastSeenAge && learner.IsServing && learner.IsOnline:
		learner.Observer.ObserveConfirmation(now, t.Key, t.rack)
		learner.aging.withdraw(now, l, t.segment, &record, learner.aging.getLocationEpochEnd(now, p))
	}
}

// getLocationEpochEnd limits the date in the answer p to a number that a frame from the start of the idle time could claim. The
// rack's time may be from before a step back.
func (aging *aging) getLocationEpochEnd(now fabric.Instant, p *packet.Packet) fabric.Timestamp {
	learner := aging.learner
	if learner.IsClockStale {
		return 0
	}
	latest, passedAt := learner.Clock.ReadLatest(now, learner.DefaultRoundTrip)
	return min(p.IdleQuery.LocationEpochEnd, latest.Add(p.RequestedAt.Sub(passedAt)-p.IdleQuery.Duration))
}
