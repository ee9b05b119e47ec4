package rib

import (
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
)

// restartFixture is a source with routes 0 and 1, whose restart time is 120 s.
type restartFixture struct {
	*harness
	t                *testing.T
	sender, receiver *client
}

func newRestartFixture(t *testing.T, capabilities bgp.Capabilities) *restartFixture {
	f := &restartFixture{harness: newHarness(t, Config{}), t: t}
	f.sender, f.receiver = f.connect(Peer{RouterID: 1, Capabilities: capabilities}), f.connect(Peer{RouterID: 2, Capabilities: makeRestartCapabilities(1)})
	loadRoutes(f.harness, f.sender, 0, 2)
	f.settle(0)
	return f
}

func (f *restartFixture) resetSession() { f.rib.RemovePeer(f.now, f.sender.Connection, nil) }
func (f *restartFixture) reconnect()    { f.sender = f.connect(f.sender.Peer) }

func (f *restartFixture) requireCountAfter(seconds, expected int) {
	f.t.Helper()
	f.settle(0)
	for range seconds {
		f.settle(time.Second)
	}
	requireRouteCount(f.t, f.receiver, expected)
}

func TestResetsWithoutEndOfRIBKeepTheLongLivedStaleTime(t *testing.T) {
	for _, resetCount := range []int{1, 2, 5} {
		f := newRestartFixture(t, makeRestartCapabilities(1000))
		f.resetSession()
		f.requireCountAfter(120+100, 2)
		for range resetCount {
			f.reconnect()
			loadRoutes(f.harness, f.sender, 1, 1)
			f.requireCountAfter(5, 2)
			f.resetSession()
			f.requireCountAfter(5, 2)
		}
		f.requireCountAfter(1000-100-10*resetCount-1, 2)
		f.requireCountAfter(1, 0)
	}
}

func TestConsecutiveRestartKeepsPathsUntilTheLongLivedStaleTime(t *testing.T) {
	f := newRestartFixture(t, makeRestartCapabilities(1000))
	f.resetSession()
	f.reconnect()
	f.resetSession()
	f.requireCountAfter(120+1000-1, 2)
	f.requireCountAfter(1, 0)
}

func TestLongLivedStaleTimeExpiresDuringSynchronization(t *testing.T) {
	for hasEndOfRIB, countAfterReset := range map[bool]int{false: 0, true: 1} {
		f := newRestartFixture(t, makeRestartCapabilities(1000))
		f.resetSession()
		f.requireCountAfter(120+990, 2)
		f.reconnect()
		loadRoutes(f.harness, f.sender, 1, 1)
		if f.requireCountAfter(10, 1); hasEndOfRIB {
			f.send(f.sender, bgp.AppendEndOfRIB(nil, bgp.FamilyEVPN))
		}
		f.resetSession()
		f.requireCountAfter(countAfterReset*(120+1000-1), countAfterReset)
	}
}

func TestResetsWithoutEndOfRIBDoNotExtendTheStaleTimer(t *testing.T) {
	capabilities := makeRestartCapabilities(0)
	capabilities.GracefulRestart.HasNotification = true
	f := newRestartFixture(t, capabilities)
	for range staleTimeout/time.Minute - 1 {
		f.resetSession()
		f.reconnect()
		f.requireCountAfter(60, 2)
	}
	f.requireCountAfter(60, 0)
}

func TestOnlyHardResetEndsRetentionWithNotificationFlag(t *testing.T) {
	for code, expectedCount := range map[bgp.ErrorCode]int{bgp.CeaseMaxPrefixes: 2, bgp.ErrorHoldTimerExpired: 2, bgp.CeaseHardReset: 0} {
		capabilities := makeRestartCapabilities(0)
		capabilities.GracefulRestart.HasNotification = true
		f := newRestartFixture(t, capabilities)
		f.rib.RemovePeer(f.now, f.sender.Connection, &bgp.Notification{Code: code})
		f.requireCountAfter(1, expectedCount)
	}
}

func TestRetainedPathsEndWithPermissionOfTheirSource(t *testing.T) {
	setup := newHarness(t, Config{})
	receiver := setup.connect(Peer{RouterID: 9, Address: 9})
	for number := 1; number <= 2; number++ {
		sender := setup.connect(Peer{RouterID: fabric.RouterID(number), Address: fabric.IPv4(number), Capabilities: makeRestartCapabilities(3600)})
		setup.send(sender, makeAdvertisement(makeMACRoute(number), 1, 0))
		setup.rib.RemovePeer(setup.now, sender.Connection, nil)
	}
	setup.settle(0)
	requireRouteCount(t, receiver, 2)
	setup.rib.DeleteRetainedPaths(func(address fabric.IPv4) bool { return address != 1 })
	setup.settle(0)
	requireRouteCount(t, receiver, 1)
}
