package reflector

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/link/peering/peeringtest"
)

// disconnectSecondSwitch starts a new session of the second switch to get its cursor, and closes it.
func (f *fixture) disconnectSecondSwitch() (cursor wire.Cursor) {
	p := f.OpenSession(secondSwitch, wire.RoleSwitch)
	p.OnMessage = func(message wire.Message) {
		if progress, isProgress := message.(*wire.Progress); isProgress {
			cursor = progress.Cursor
		}
	}
	f.introduceSwitch(p, 2, peeringtest.NewIntroduction())
	f.Disconnect(p)
	return cursor
}

// resumeSecondSwitch follows VNI 1 from cursor, and returns the tenant segments that are offered instead.
func (f *fixture) resumeSecondSwitch(cursor wire.Cursor) (offered []wire.SegmentDigest) {
	introduction := peeringtest.NewIntroduction()
	f.second, introduction.Cursor = f.OpenSession(secondSwitch, wire.RoleSwitch), cursor
	f.second.OnMessage = func(message wire.Message) {
		if offer, isOffer := message.(*wire.Offer); isOffer {
			offered = append(offered, offer.Segments...)
		}
	}
	f.second.Send(&wire.Follow{VNIs: []fabric.VNI{1}})
	f.introduceSwitch(f.second, 2, introduction)
	return offered
}

func TestResumedCursorSkipsLocationsWhoseTombstoneIsCollected(t *testing.T) {
	f := newFixture(t)
	cursor, watermark := f.disconnectSecondSwitch(), f.GetFabricTime().Add(5*time.Second)
	old, recent := newAddress(1, 1, 1, 1), newAddress(1, 2, 1, fabric.Sequence(watermark))
	tombstone := old
	tombstone.Withdraw(f.GetFabricTime(), false)
	f.send(f.first, newUpdate(recent, old), newUpdate(tombstone))
	f.RunFor(5 * time.Second)
	f.raiseWatermark(watermark)
	if _, isKnown := f.reflector.GetAddress(old.Key); isKnown {
		t.Fatal("the tombstone was not collected")
	}
	if f.resumeSecondSwitch(cursor); !slices.Equal(f.second.Addresses, []fabric.Address{recent}) {
		t.Errorf("the switch received %v, expected only %v", f.second.Addresses, recent)
	}
}

func TestResumedCursorGetsEveryChangeOfItsTenantSegments(t *testing.T) {
	f := newFixture(t)
	cursor, missed, later := f.disconnectSecondSwitch(), newAddress(1, 1, 1, 1), newAddress(1, 2, 1, 1)
	f.send(f.first, newUpdate(missed, newAddress(2, 1, 1, 1)))
	offered := f.resumeSecondSwitch(cursor)
	f.send(f.first, newUpdate(later, newAddress(2, 2, 1, 1)))
	if expected := []fabric.Address{missed, later}; !slices.Equal(f.second.Addresses, expected) || len(offered) > 0 {
		t.Errorf("a switch without a Subscribe received %v and the offers %v, expected %v and none", f.second.Addresses, offered, expected)
	}
}

func TestCursorBehindTheLogGetsAnOffer(t *testing.T) {
	const logSize = 16
	f, update := newFixture(t), newUpdate()
	f.reflector.parameters.LogSize = logSize
	cursor := f.disconnectSecondSwitch()
	for index := range logSize + 1 {
		update.Records = append(update.Records, newAddress(1, index, 1, 1))
	}
	f.send(f.first, update)
	if offered, expected := f.resumeSecondSwitch(cursor), newOffer(update.Records...).Segments; !slices.Equal(offered, expected) {
		t.Errorf("the offers are %v, expected %v", offered, expected)
	}
}

func TestLogOutlastsItsSizeWhileAReplayIsCheaperThanTheTable(t *testing.T) {
	const logSize, tableSize = 16, 400
	for missedCount, isReplayed := range map[int]bool{3 * logSize: true, tableSize / 2: false} {
		f, initial, missed := newFixture(t), newUpdate(), newUpdate()
		f.reflector.parameters.LogSize = logSize
		for index := range tableSize {
			initial.Records = append(initial.Records, newAddress(1, index, 1, 1))
		}
		for index := range missedCount {
			missed.Records = append(missed.Records, newAddress(1, index, 1, 2))
		}
		f.send(f.first, initial)
		cursor := f.disconnectSecondSwitch()
		f.send(f.first, missed)
		if offered := f.resumeSecondSwitch(cursor); (len(offered) == 0) != isReplayed || slices.Equal(f.second.Addresses, missed.Records) != isReplayed {
			t.Errorf("after %d missed changes the switch received %d and the offers %v; expected a replay: %t", missedCount, len(f.second.Addresses), offered, isReplayed)
		}
	}
}

func TestOnlyAFewLongReplaysRunAtOnce(t *testing.T) {
	const logSize, tableSize, sessionCount = 16, 400, 20
	f, initial, missed := newFixture(t), newUpdate(), newUpdate()
	f.reflector.parameters.LogSize = logSize
	for index := range tableSize {
		initial.Records = append(initial.Records, newAddress(1, index, 1, 1))
	}
	for index := range 2 * logSize {
		missed.Records = append(missed.Records, newAddress(1, index, 1, 2))
	}
	f.send(f.first, initial)
	cursor, replayCount := f.disconnectSecondSwitch(), 0
	f.send(f.first, missed)
	for range sessionCount {
		if offered := f.resumeSecondSwitch(cursor); len(offered) == 0 {
			replayCount++
		}
		f.Disconnect(f.second)
	}
	if replayCount < 8 || replayCount == sessionCount {
		t.Errorf("%d of %d sessions got a replay, expected at least 8, and offers for the last", replayCount, sessionCount)
	}
}
