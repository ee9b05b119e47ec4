package bfd

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
)

const (
	interval = 50 * time.Millisecond
	start    = fabric.Instant(time.Hour)
)

// sessionPair is two sessions joined by a path without delay.
type sessionPair struct {
	t           *testing.T
	now         fabric.Instant
	sessions    [2]Session
	isMuted     [2]bool
	transitions [2][]Transition
}

func newUpPair(t *testing.T) *sessionPair {
	pair := &sessionPair{t: t, now: start, sessions: [2]Session{NewSession(1, interval), NewSession(2, interval)}}
	pair.runFor(0)
	pair.expectTransitions([]Transition{CameUp}, []Transition{CameUp})
	return pair
}

// runFor wakes the sessions only at their deadlines.
func (pair *sessionPair) runFor(duration time.Duration) {
	end := pair.now.Add(duration)
	for {
		deadline := min(pair.sessions[0].GetDeadline(), pair.sessions[1].GetDeadline())
		if pair.now = min(max(pair.now, deadline), end); deadline > end {
			return
		}
		for side := range pair.sessions {
			session := &pair.sessions[side]
			pair.recordTransition(side, session.Expire(pair.now))
			if !session.ShouldSend(pair.now) {
				continue
			}
			if packet := takePacket(pair.t, session, pair.now); !pair.isMuted[side] {
				pair.recordTransition(1-side, pair.sessions[1-side].Receive(pair.now, &packet))
			}
		}
	}
}

func (pair *sessionPair) recordTransition(side int, transition Transition) {
	if transition != Unchanged {
		pair.transitions[side] = append(pair.transitions[side], transition)
	}
}

func (pair *sessionPair) expectTransitions(first, second []Transition) {
	pair.t.Helper()
	if !slices.Equal(pair.transitions[0], first) || !slices.Equal(pair.transitions[1], second) {
		pair.t.Fatalf("at %v: transitions %v, expected %v and %v", pair.now.Sub(start), pair.transitions, first, second)
	}
	pair.transitions = [2][]Transition{}
}

func takePacket(t *testing.T, session *Session, now fabric.Instant) (packet Packet) {
	t.Helper()
	if err := Decode(session.AppendPacket(now, nil), &packet); err != nil {
		t.Fatal(err)
	}
	return packet
}

func makePeerPacket(state State) Packet {
	return Packet{State: state, DetectMultiplier: 3, MyDiscriminator: 2, YourDiscriminator: 1, DesiredMinTX: interval, RequiredMinRX: interval}
}

func TestOneWayLossFailsBothEndsAndHealsWithinOneInterval(t *testing.T) {
	pair := newUpPair(t)
	pair.isMuted[1] = true
	pair.runFor(3*interval - 1)
	pair.expectTransitions(nil, nil)
	pair.runFor(1)
	pair.expectTransitions([]Transition{Failed}, []Transition{Failed})
	if actual := pair.sessions[1].GetRemoteDiagnostic(); actual != DetectionTimeExpired {
		t.Errorf("remote diagnostic %d, expected %d", actual, DetectionTimeExpired)
	}
	pair.runFor(time.Minute)
	pair.isMuted[1] = false
	pair.runFor(interval)
	pair.expectTransitions([]Transition{CameUp}, []Transition{CameUp})
}

func TestAdminDownIsNotAFailure(t *testing.T) {
	pair := newUpPair(t)
	pair.sessions[0].SetAdminDown(true)
	pair.runFor(time.Second)
	pair.expectTransitions(nil, []Transition{Disabled})
	if pair.sessions[0].Reset(); pair.sessions[0].GetState() != AdminDown || pair.sessions[1].GetRemoteState() != AdminDown {
		t.Errorf("state %v, seen as %v: expected admin_down", pair.sessions[0].GetState(), pair.sessions[1].GetRemoteState())
	}
	pair.sessions[0].SetAdminDown(false)
	pair.runFor(0)
	pair.expectTransitions([]Transition{CameUp}, []Transition{CameUp})
}

func TestDiagnosticIsSentAtOnceAndKeepsThePeriodicSchedule(t *testing.T) {
	pair := newUpPair(t)
	deadline := pair.sessions[0].GetDeadline()
	pair.runFor(20 * time.Millisecond)
	pair.sessions[0].SetDiagnostic(ConcatenatedPathDown)
	pair.runFor(0)
	if actual := pair.sessions[1].GetRemoteDiagnostic(); actual != ConcatenatedPathDown {
		t.Errorf("remote diagnostic %d, expected %d", actual, ConcatenatedPathDown)
	}
	if actual := pair.sessions[0].GetDeadline(); actual != deadline {
		t.Errorf("deadline moved by %v", actual.Sub(deadline))
	}
}

func TestTransmitWindowFollowsTheSlowerEnd(t *testing.T) {
	for _, required := range []time.Duration{time.Millisecond, interval, time.Second} {
		session, packet := NewSession(1, interval), makePeerPacket(Init)
		packet.RequiredMinRX, packet.DesiredMinTX = required, time.Hour
		session.Receive(start, &packet)
		takePacket(t, &session, start)
		period := max(interval, required)
		earliest, deadline := start.Add(period*3/4), session.GetDeadline()
		if session.ShouldSend(earliest-1) || !session.ShouldSend(earliest) || deadline < earliest || deadline >= start.Add(period) {
			t.Errorf("required %v: deadline after %v, expected a window from 75%% to below 100%% of %v", required, deadline.Sub(start), period)
		}
		if session.Expire(start.Add(3*time.Hour-1)) != Unchanged || session.Expire(start.Add(3*time.Hour)) != Failed {
			t.Errorf("required %v: expected expiry after 3 of the peer's intervals", required)
		}
	}
}

func TestPollIsAnsweredEvenWithoutPeriodicPackets(t *testing.T) {
	session, packet := NewSession(1, interval), makePeerPacket(Init)
	packet.RequiredMinRX = 0
	session.Receive(start, &packet)
	if takePacket(t, &session, start); session.ShouldSend(start.Add(interval)) {
		t.Error("a peer with Required Min RX 0 gets periodic packets")
	}
	packet.IsPoll = true
	session.Receive(start, &packet)
	if !session.ShouldSend(start) || !takePacket(t, &session, start).IsFinal || session.ShouldSend(start) {
		t.Error("expected exactly one Final")
	}
}

func TestPacketForAnotherSessionIsIgnored(t *testing.T) {
	pair, packet := newUpPair(t), makePeerPacket(Down)
	packet.YourDiscriminator = 77
	if pair.sessions[0].Receive(start, &packet) != Unchanged || !pair.sessions[0].IsUp() {
		t.Error("a packet for discriminator 77 changed session 1")
	}
}

func TestStallPostponesDetectionOnce(t *testing.T) {
	session := newUpPair(t).sessions[0]
	var detector StallDetector
	deadline := detector.RecordDeadline(start, session.GetDeadline())
	if extension := detector.Measure(deadline.Add(time.Millisecond), interval).Until; extension != 0 {
		t.Errorf("a lateness of 1 ms gave the extension %d", extension)
	}
	resumedAt := deadline.Add(time.Second)
	if actual := detector.GetLateness(resumedAt); actual != time.Second {
		t.Errorf("lateness %v, expected 1s", actual)
	}
	session.Allow(resumedAt, detector.Measure(resumedAt, interval))
	if session.Expire(resumedAt.Add(3*interval-1)) != Unchanged || session.Expire(resumedAt.Add(3*interval)) != Failed {
		t.Error("expected expiry one detection time after the stall")
	}
}

type fakeHost struct{ depth int }

func (fakeHost) HasUnreadInput() bool { return false }

func (host fakeHost) GetRunQueueDepth(fabric.Instant) int { return host.depth }

func TestRunQueueDefersDetectionInProportion(t *testing.T) {
	for depth, expected := range map[int]time.Duration{0: 3 * interval, 1: 3 * interval, 6: 3*interval + 5*deferralPerThread, 100: 3*interval + maxDeferral} {
		session, now := newUpPair(t).sessions[0], start
		for ; session.IsUp(); now = now.Add(time.Millisecond) {
			session.Allow(now, GracePeriod{host: fakeHost{depth}})
			session.Expire(now)
		}
		if actual := now.Sub(start); actual < expected || actual > expected+minReviewDelay {
			t.Errorf("run queue depth %d: detection after %v, expected %v", depth, actual, expected)
		}
	}
}

func TestOnlyRecurringLatenessGivesSlack(t *testing.T) {
	detector := StallDetector{Host: fakeHost{depth: 10}}
	now := start
	runLate := func(count int, lateness time.Duration) (gracePeriod GracePeriod) {
		for range count {
			now = detector.RecordDeadline(now, now.Add(interval)).Add(lateness)
			gracePeriod = detector.Measure(now, interval)
		}
		return gracePeriod
	}
	if slack := runLate(1, time.Minute).Slack; slack != 0 {
		t.Errorf("one stall gave a slack of %v", slack)
	}
	if slack := runLate(20, 2*interval).Slack; slack < 6*interval {
		t.Errorf("a recurring lateness of %v gave a slack of only %v", 2*interval, slack)
	}
	if slack := runLate(20, 0).Slack; slack != 0 {
		t.Errorf("the slack is still %v after the overload", slack)
	}
}

func TestSessionDoesNotAllocate(t *testing.T) {
	session, buffer := NewSession(1, interval), make([]byte, 0, PacketSize)
	if count := testing.AllocsPerRun(100, func() {
		var packet Packet
		if Decode(session.AppendPacket(start, buffer), &packet) == nil {
			session.Receive(start, &packet)
		}
	}); count != 0 {
		t.Errorf("%v allocations for each packet, expected 0", count)
	}
}

func TestOvertakenAdminDownFailsNeitherEnd(t *testing.T) {
	pair := &sessionPair{t: t, now: start, sessions: [2]Session{NewSession(1, interval), NewSession(2, interval)}}
	pair.sessions[0].SetAdminDown(true)
	pair.runFor(interval)
	delayed := takePacket(t, &pair.sessions[0], pair.now)
	pair.sessions[0].SetAdminDown(false)
	pair.runFor(0)
	pair.recordTransition(1, pair.sessions[1].Receive(pair.now, &delayed))
	pair.runFor(4 * interval)
	pair.expectTransitions([]Transition{CameUp}, []Transition{CameUp})
}
