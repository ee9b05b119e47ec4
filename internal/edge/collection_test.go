package edge

import (
	"testing"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/wire"
)

func TestStreamBehindTheFloorDoesNotRestoreCollectedAddress(t *testing.T) {
	f := newConvergedFixture(t)
	withdrawnAt, tombstone := f.edge.device.Clock.Read(f.Now), remoteAddress
	tombstone.Withdraw(withdrawnAt, false)
	floor := withdrawnAt.Add(time.Minute)
	f.send(&wire.Addresses{Records: []fabric.Address{tombstone}}, &wire.Progress{VerifiedAt: floor}, &wire.Progress{VerifiedAt: floor, Floor: floor})
	if _, isKnown := f.edge.GetAddress(remoteAddress.Key); isKnown {
		t.Fatal("the tombstone was not collected")
	}

	behind := f.addReflector(t)
	for _, isBulk := range []bool{false, true} {
		behind.Send(&wire.Addresses{IsBulk: isBulk, Records: []fabric.Address{tombstone, remoteAddress}})
		f.RunFor(settleTime)
		if info, _ := f.edge.GetAddress(remoteAddress.Key); info.Location() != fabric.NoRack || behind.IsClosed {
			t.Errorf("with IsBulk %t the deleted address is in rack %d, and the session is closed: %t", isBulk, info.Location(), behind.IsClosed)
		}
	}
}

// A reflector with an old disk discards its old records at the floor. The one that it has skipped may have the live ones.
func TestSweepWaitsForTheReflectorThatADiscardedTableLacks(t *testing.T) {
	for name, step := range map[string]struct {
		verifiedAfterFloor time.Duration
		isKept             bool
	}{"discarded table": {0, true}, "current table": {time.Minute, false}} {
		f := newConvergedFixture(t)
		floor := f.edge.device.Clock.Read(f.Now)
		f.send(&wire.Readiness{IsComplete: true, Unreached: []fabric.RouterID{standbyPeer.RouterID}}, &wire.Progress{VerifiedAt: floor.Add(step.verifiedAfterFloor), Floor: floor})
		f.RunFor(5 * time.Second)
		if _, isKnown := f.edge.GetAddress(remoteAddress.Key); isKnown != step.isKept {
			t.Errorf("%s: the address is known: %t, expected %t", name, isKnown, step.isKept)
		}
		f.send(&wire.Readiness{IsComplete: true})
		f.RunFor(5 * time.Second)
		if _, isKnown := f.edge.GetAddress(remoteAddress.Key); isKnown {
			t.Errorf("%s: the address stays although no reflector has it", name)
		}
	}
}
