package edge

import (
	"testing"
	"time"

	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/wire"
)

func TestReplayDoesNotRestoreCollectedAddress(t *testing.T) {
	f := newConvergedFixture(t)
	withdrawnAt, tombstone := f.edge.clock.Read(f.Now), remoteAddress
	tombstone.Withdraw(withdrawnAt, false)
	status := wire.Status{IsServing: true, IsMeshComplete: true, Component: []fabric.RouterID{reflectorPeer.RouterID}}
	status.Retention = node.Retention{VerifiedAt: withdrawnAt.Add(time.Minute)}
	f.send(&wire.Addresses{Records: []fabric.Address{tombstone}}, &status)
	status.Retention.Horizon = status.Retention.VerifiedAt
	f.send(&status)
	if _, isKnown := f.edge.GetAddress(remoteAddress.Key); isKnown {
		t.Fatal("the tombstone was not collected")
	}

	f.send(&wire.Addresses{IsBulk: true, Records: []fabric.Address{tombstone, remoteAddress}})
	if info, _ := f.edge.GetAddress(remoteAddress.Key); info.Location() != fabric.NoRack {
		t.Errorf("the deleted address is in rack %d again", info.Location())
	}
}
