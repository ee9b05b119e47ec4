package reflector

import (
	"strings"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/link/peering/peeringtest"
	"bilvane.example/evpn/internal/replication/replica"
)

func (f *fixture) advertiseLink(p *peeringtest.Peer, identity config.Peer, link fabric.Attachment) {
	link.Switch, link.Endpoint, link.Sequence = identity.RouterID, identity.Address, fabric.Sequence(f.GetFabricTime())
	f.send(p, &wire.Attachments{Records: []fabric.Attachment{link}})
	f.RunFor(time.Second)
}

func (f *fixture) expectBackupRefusal(t *testing.T, situation string, isRefused bool) {
	t.Helper()
	startedAt := f.Now
	f.reflector.server.Tracker.Require(startedAt)
	f.RunFor(2 * config.DefaultRecoveryTimeout)
	err := f.reflector.checkUnreachedRacks(startedAt, []fabric.RackID{1, 2})
	if isRefused != (err != nil) || isRefused && !strings.Contains(err.Error(), "rack 2") {
		t.Errorf("%s: error is %v, expected a refusal for rack 2: %t", situation, err, isRefused)
	}
}

func TestBackupWithoutReflectorNeedsWorkingLinkOfEachRack(t *testing.T) {
	f := newFixture(t)
	f.advertiseLink(f.first, firstSwitch, fabric.Attachment{Rack: 1, State: fabric.LinkUp})
	f.advertiseLink(f.second, secondSwitch, fabric.Attachment{Rack: 2, State: fabric.LinkStandby})
	f.expectBackupRefusal(t, "a standby link", false)
	f.advertiseLink(f.second, secondSwitch, fabric.Attachment{Rack: 2, State: fabric.LinkDown})
	f.expectBackupRefusal(t, "a failed link", true)
	f.advertiseLink(f.second, secondSwitch, fabric.Attachment{Rack: 2, State: fabric.LinkDown, IsExpired: true})
	f.expectBackupRefusal(t, "an expired rack", false)
}

func TestBackupOfRecentHistoryNeedsEachRack(t *testing.T) {
	f := newFixtureWithMesh(nil)
	f.first = f.connectSwitch(firstSwitch, 1)
	f.RunFor(time.Minute)
	f.advertiseLink(f.first, firstSwitch, fabric.Attachment{Rack: 1, State: fabric.LinkUp})
	if !f.reflector.server.IsContinuous() {
		t.Fatal("the reflector has not begun a history")
	}
	f.expectBackupRefusal(t, "an unheard switch", true)
	f.second = f.connectSwitch(secondSwitch, 2)
	f.expectBackupRefusal(t, "an empty rack without a link", true)
	address := newAddress(100, 0, 2, fabric.Sequence(f.GetFabricTime()))
	f.send(f.second, newUpdate(address))
	f.expectBackupRefusal(t, "a rack with an address", false)
	f.reflector.WithdrawAddress(f.Now, address)
	f.RunFor(replica.MaxSwitchAbsence)
	f.expectBackupRefusal(t, "an old history", false)
}
