package reflector

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/link/peering/peeringtest"
)

// attachSecondRack makes the second switch report a working link to rack 2.
func (f *fixture) attachSecondRack() {
	f.send(f.second, &wire.Attachments{Records: []fabric.Attachment{
		{Rack: 2, Switch: secondSwitch.RouterID, Sequence: 2, Endpoint: secondSwitch.Address, State: fabric.LinkStandby},
	}})
}

func (f *fixture) hasReason(expected api.Reason) bool {
	return slices.Contains(f.reflector.GetStatus(f.Now).Reasons, expected)
}

// newUnverifiedRecordFixture returns the only reflector of a fabric, whose disk is behind the watermark and has unverified record. It has skipped nobody.
func newUnverifiedRecordFixture(unverifiedRecord fabric.Address) *fixture {
	f := newFixtureWithMesh(nil)
	f.reflector.BeginRestore(node.StoreMetadata{Retention: node.Retention{VerifiedAt: 50}})
	f.first, f.second = f.connectSwitch(firstSwitch, 1), f.connectSwitch(secondSwitch, 2)
	f.send(f.first, &wire.Progress{Watermark: 100})
	f.restore(unverifiedRecord)
	f.reflector.FinishRestore(true)
	return f
}

func TestRecoveryEndsWithTheDecisionOnEachOldRecord(t *testing.T) {
	unverifiedRecord := newAddress(100, 0, 2, 90)
	for name, step := range map[string]struct {
		act      func(*fixture)
		expected fabric.RackID
	}{
		"the rack has no link":         {func(*fixture) {}, 2},
		"the rack gets a link":         {(*fixture).attachSecondRack, fabric.NoRack},
		"a switch restores the record": {func(f *fixture) { f.attachSecondRack(); f.send(f.second, newUpdate(unverifiedRecord)) }, 2},
		"a switch denies the record": {func(f *fixture) {
			f.send(f.first, &wire.Denial{Records: wire.Records{Addresses: []fabric.Address{unverifiedRecord}}})
		}, fabric.NoRack},
		"the rack is retired": {func(f *fixture) { f.reflector.RemoveAttachment(f.Now, 2, secondSwitch.RouterID) }, fabric.NoRack},
	} {
		f := newUnverifiedRecordFixture(unverifiedRecord)
		stored, _ := f.collectCommits()
		f.RunFor(200 * time.Millisecond)
		if _, isDeleted := stored[unverifiedRecord.Key]; isDeleted || f.isServing() || !f.hasReason(api.Reason{Kind: api.ReasonRackAwaited, Rack: 2}) {
			t.Errorf("%s: deleted from the disk %t, status %+v; expected a wait for rack 2", name, isDeleted, f.reflector.GetStatus(f.Now))
		}
		step.act(f)
		if f.RunFor(2 * time.Second); !f.isServing() || f.getLocation(unverifiedRecord) != step.expected {
			t.Errorf("%s: the address is in rack %d, expected %d; reasons %+v", name, f.getLocation(unverifiedRecord), step.expected, f.reflector.GetStatus(f.Now).Reasons)
		}
	}
}

func TestUnverifiedRecordReplacesOnlyAnEarlierLiveClaim(t *testing.T) {
	f := newFixture(t)
	moved, recreated := newAddress(100, 0, 1, 10), newAddress(100, 1, 1, 10)
	recreated.Revision = 50
	f.send(f.first, newUpdate(moved, recreated))
	unverifiedRecords := []fabric.Address{newAddress(100, 0, 2, 20), newAddress(100, 1, 2, 20), newAddress(100, 2, 2, 20)}
	f.send(f.second, &wire.UnverifiedRecords{Records: wire.Records{Addresses: unverifiedRecords}})
	for index, expected := range []fabric.RackID{2, 1, fabric.NoRack} {
		if actual := f.getLocation(unverifiedRecords[index]); actual != expected {
			t.Errorf("%v is in rack %d, expected %d", unverifiedRecords[index].Key, actual, expected)
		}
	}
}

func TestEmptyReflectorWaitsForEverySwitchOnlyAfterStaleCopies(t *testing.T) {
	for age, isAwaited := range map[time.Duration]bool{config.DefaultTombstoneRetention * 3 / 2: false, 3 * config.DefaultTombstoneRetention: true} {
		f, watermark := newFixtureWithMesh(nil), peeringtest.WallClock.Add(-age)
		copied := newAddress(100, 0, 1, fabric.Sequence(watermark-1))
		f.first = f.OpenSession(firstSwitch, wire.RoleSwitch)
		f.introduceSwitch(f.first, 1, &wire.Introduction{Incarnation: 1, Watermark: watermark})
		f.send(f.first, newOffer(copied))
		f.answerRequest(f.first, copied)
		if f.RunFor(time.Minute); f.isServing() == isAwaited || f.hasReason(api.Reason{Kind: api.ReasonSourceAwaited, Peer: secondSwitch.RouterID}) != isAwaited {
			t.Errorf("with a watermark of %v ago: status %+v, expected a wait: %t", age, f.reflector.GetStatus(f.Now), isAwaited)
		}
		f.connectSwitch(secondSwitch, 2)
		if f.RunFor(time.Second); !f.isServing() {
			t.Errorf("with a watermark of %v ago: the reflector does not serve after it has heard every switch", age)
		}
	}
}

func TestLoweredRetentionAppliesWithoutALossOfHistory(t *testing.T) {
	f := newFixtureWithMesh(nil)
	f.first, f.second = f.connectSwitch(firstSwitch, 1), f.connectSwitch(secondSwitch, 2)
	tombstone := newAddress(100, 0, 1, 1)
	tombstone.Withdraw(1, false)
	f.send(f.first, newUpdate(tombstone))
	f.RunFor(time.Minute)
	settings := f.reflector.config
	settings.TombstoneRetention = time.Second
	if err := f.reflector.Reconfigure(f.Now, settings); err != nil {
		t.Fatal(err)
	}
	if f.reflector.Advance(f.Now); !f.reflector.server.IsContinuous() {
		t.Error("the reflector has lost its history")
	}
	f.RunFor(10 * time.Second)
	if _, isKnown := f.reflector.server.GetAddress(tombstone.Key); isKnown {
		t.Error("the tombstone is not collected after 10 times the new tombstone_retention")
	}
}

// The disk has no record to discard, but the other reflector may have any number that it lacks.
func TestDiskBehindTheWatermarkSkipsNoReflector(t *testing.T) {
	for watermark, isAwaited := range map[fabric.Timestamp]bool{40: false, 100: true} {
		f := newStartingFixture()
		f.reflector.BeginRestore(node.StoreMetadata{SavedAt: 60, Retention: node.Retention{VerifiedAt: 50}})
		f.reflector.FinishRestore(true)
		f.first, f.second = f.connectSwitch(firstSwitch, 1), f.connectSwitch(secondSwitch, 2)
		f.send(f.first, &wire.Progress{Watermark: watermark})
		if f.RunFor(time.Minute); f.isServing() == isAwaited {
			t.Errorf("with the watermark %d the reasons are %q, expected a wait: %t", watermark, f.reflector.GetStatus(f.Now).Reasons, isAwaited)
		}
	}
}

func TestOnlyABackupKeepsTheOldAddressesOfARackWithALink(t *testing.T) {
	for _, isBackup := range []bool{false, true} {
		detached, attached, recreated := newAddress(100, 0, 1, 90), newAddress(100, 1, 2, 90), newAddress(100, 2, 1, 90)
		successor := newAddress(100, 2, 2, 1)
		successor.Revision = 150
		f := newFixtureWithMesh(nil)
		f.reflector.BeginRestore(node.StoreMetadata{Retention: node.Retention{VerifiedAt: 50}, IsBackup: isBackup})
		f.first, f.second = f.connectSwitch(firstSwitch, 1), f.connectSwitch(secondSwitch, 2)
		f.send(f.first, &wire.Progress{Watermark: 100})
		f.restore(detached, attached, recreated)
		f.reflector.FinishRestore(true)
		f.attachSecondRack()
		f.send(f.second, newUpdate(successor))
		f.RunFor(5 * time.Second)
		expected := map[fabric.Address]fabric.RackID{detached: 1, attached: fabric.NoRack, recreated: 2}
		if isBackup {
			expected[attached] = 2
		}
		for record, rack := range expected {
			if actual := f.getLocation(record); actual != rack || !f.isServing() {
				t.Errorf("with IsBackup %t, %v is in rack %d, expected %d; serving: %t", isBackup, record.Key, actual, rack, f.isServing())
			}
		}
	}
}
