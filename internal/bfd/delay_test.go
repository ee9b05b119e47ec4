package bfd

import (
	"testing"
	"time"
)

func TestDelayMonitorPollsUntilRoundTripIsShort(t *testing.T) {
	pair := newUpPair(t)
	session, peer, now := &pair.sessions[0], &pair.sessions[1], pair.now
	var monitor DelayMonitor
	monitor.Restart()
	for _, roundTrip := range []time.Duration{600 * time.Millisecond, 450 * time.Millisecond, 300 * time.Millisecond} {
		now = now.Add(interval)
		monitor.Advance(now, session, Allowance{})
		poll := takePacket(t, session, now)
		peer.Receive(now, &poll)
		now = now.Add(roundTrip)
		final := takePacket(t, peer, now)
		session.Receive(now, &final)
		monitor.Advance(now, session, Allowance{})
		if !poll.IsPoll || monitor.IsSlow() != (roundTrip > slowIntervals*interval) {
			t.Errorf("round trip %v: IsPoll %v, IsSlow %v", roundTrip, poll.IsPoll, monitor.IsSlow())
		}
	}
	now = now.Add(interval)
	if monitor.Advance(now, session, Allowance{}); takePacket(t, session, now).IsPoll {
		t.Error("got a Poll after a short round trip, expected none")
	}
}
