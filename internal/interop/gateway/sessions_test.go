package gateway

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/interop/rib"
)

func TestLivePathReplacesLongLivedStalePath(t *testing.T) {
	f := newConnectedFixture(t, 1)
	r := f.reflectors[0]
	capabilities := bgp.Capabilities{
		GracefulRestart: &bgp.GracefulRestart{}, HasLongLived: true,
		LongLivedFamilies: []bgp.RestartFamily{{Family: bgp.FamilyEVPN, StaleSeconds: 3600}},
	}
	if err := r.rib.AddPeer(f.now, rib.Peer{Connection: node.ConnectionID(lowVTEP), RouterID: lowVTEP, Capabilities: capabilities}); err != nil {
		t.Fatal(err)
	}
	f.advertiseRoutes(newMACRoute(lowVTEP, testKey, fabric.ESI{}, bgp.NewMobility(5)))
	r.disconnect(lowVTEP)
	f.runFor(time.Minute)
	f.expectLocation(t, lowRack)
	f.advertiseRoutes(newMACRoute(highVTEP, testKey, fabric.ESI{}, bgp.NewMobility(0)))
	f.expectLocation(t, highRack)
	f.runFor(time.Minute)
	f.expectLocation(t, highRack)
}

func TestVTEPReturnsWithOnlyTheLinksThatItAdvertises(t *testing.T) {
	for _, isPartitioned := range []bool{false, true} {
		f := newConnectedFixture(t, 1)
		f.advertiseRoutes(newSegmentRoute(lowVTEP, 0), newSegmentRoute(highVTEP, 0))
		f.isPartitioned = isPartitioned
		f.reflectors[0].disconnect(lowVTEP)
		f.runFor(5 * time.Second)
		f.reflectors[0].connect(lowVTEP, false)
		if f.advertiseRoutes(newMulticastRoute(lowVTEP)); isPartitioned {
			if f.IsReachable(lowVTEP) || f.attachments[sharedSegmentRack][0].State != fabric.LinkUp {
				t.Errorf("before End-of-RIB the links are %+v, expected them unchanged and the VTEP unreachable", f.attachments[sharedSegmentRack])
			}
			f.reflectors[0].receive(lowVTEP, bgp.AppendEndOfRIB(nil, bgp.FamilyEVPN))
			f.runFor(correctionDelay)
		}
		if used := (&model{fixture: f}).listSwitches(sharedSegmentRack, fabric.LinkUp); !f.IsReachable(lowVTEP) || !slices.Equal(used, []fabric.RouterID{highVTEP}) {
			t.Errorf("partitioned: %t; the Ethernet segment uses %v, expected only %v", isPartitioned, used, highVTEP)
		}
	}
}

func TestConfiguredLinkIsRestoredAfterQueryOrRemoval(t *testing.T) {
	for _, change := range []fabric.Attachment{{State: fabric.LinkStandby}, {IsRemoved: true}} {
		f := newConnectedFixture(t, 1)
		f.advertiseRoutes(newMulticastRoute(lowVTEP))
		link := f.attachments[lowRack][0]
		link.Sequence, link.State, link.IsRemoved = link.Sequence+1, change.State, change.IsRemoved
		f.WriteAttachment(&link)
		if f.runFor(0); f.attachments[lowRack][0].State != fabric.LinkUp {
			t.Errorf("after %+v the link is %+v, expected it up", link, f.attachments[lowRack][0])
		}
	}
}

func TestWithdrawalOfOnePathDoesNotAdvanceTheVersionToThePresent(t *testing.T) {
	f := newConnectedFixture(t, 1)
	withoutIP := newMACRoute(lowVTEP, testKey, fabric.ESI{}, bgp.NewMobility(0))
	withIP := withoutIP
	withIP.IP = fabric.IPv4(7).Addr()
	f.advertiseRoutes(withoutIP, withIP)
	f.runFor(time.Minute)
	movedAt := fabric.Sequence(f.GetFabricTime(f.now))
	f.runFor(time.Second)
	f.reflectors[0].receive(lowVTEP, withIP.encodeWithdrawal())
	if f.runFor(0); f.getRecord(testKey).IP != 0 || f.getRecord(testKey).Sequence >= movedAt {
		t.Errorf("the record is %+v, expected no IP and a sequence number below %d", f.getRecord(testKey), movedAt)
	}
}

func TestRefusedPathHidesNoOtherPathOfItsRoute(t *testing.T) {
	const unlistedSpeaker = lowVTEP - 1
	f := newConnectedFixture(t, 1)
	route := newMACRoute(lowVTEP, testKey, fabric.ESI{}, bgp.NewMobility(0))
	f.advertiseRoutes(route)
	f.reflectors[0].connect(unlistedSpeaker, false)
	route.vtep = unlistedSpeaker
	f.advertiseRoutes(route)
	f.runFor(time.Minute)
	f.expectLocation(t, lowRack)
}

func TestGatewayWithdrawsItsOwnRecordThatReplacedAnothers(t *testing.T) {
	f := newConnectedFixture(t, 2)
	first, moved := newMACRoute(lowVTEP, testKey, fabric.ESI{}, bgp.NewMobility(0)), newMACRoute(highVTEP, testKey, fabric.ESI{}, bgp.NewMobility(1))
	f.reflectors[1].receive(lowVTEP, first.encodeAdvertisement())
	f.runFor(time.Millisecond)
	f.reflectors[0].receive(highVTEP, moved.encodeAdvertisement())
	f.runFor(time.Millisecond)
	f.expectLocation(t, highRack)
	f.reflectors[0].receive(highVTEP, moved.encodeWithdrawal())
	f.runFor(time.Millisecond)
	f.expectLocation(t, fabric.NoRack)
}

func TestRetainedPathStaysDoubtedAfterMoveWithEqualMobility(t *testing.T) {
	for _, test := range []struct {
		from, to     fabric.RouterID
		expectedRack fabric.RackID
	}{{lowVTEP, highVTEP, highRack}, {highVTEP, lowVTEP, fabric.NoRack}} {
		f := newConnectedFixture(t, 2)
		stale, current := f.reflectors[0], f.reflectors[1]
		stale.disconnect(test.from)
		stale.connect(test.from, true)
		stale.receive(test.from, bgp.AppendEndOfRIB(nil, bgp.FamilyEVPN))
		old, moved := newMACRoute(test.from, testKey, fabric.ESI{}, bgp.NewMobility(0)), newMACRoute(test.to, testKey, fabric.ESI{}, bgp.NewMobility(0))
		current.receive(test.from, old.encodeAdvertisement())
		f.runFor(time.Millisecond)
		stale.receive(test.from, old.encodeAdvertisement())
		f.runFor(2 * correctionDelay)
		stale.disconnect(test.from)
		current.receive(test.from, old.encodeWithdrawal())
		f.runFor(2 * correctionDelay)
		for _, r := range []*testReflector{current, stale} {
			r.receive(test.to, moved.encodeAdvertisement())
			f.runFor(time.Millisecond)
		}
		stale.connect(test.from, true)
		if test.expectedRack == fabric.NoRack {
			// The retained path has the lower priority, so it could win only after this withdrawal.
			for _, r := range f.reflectors {
				r.receive(test.to, moved.encodeWithdrawal())
			}
		}
		f.runFor(3 * correctionDelay)
		f.expectLocation(t, test.expectedRack)
	}
}

func TestAddressOfTwoVTEPsFailsOverWithoutDelay(t *testing.T) {
	for reflectorCount := 1; reflectorCount <= 2; reflectorCount++ {
		f := newConnectedFixture(t, reflectorCount)
		f.advertiseRoutes(newMACRoute(lowVTEP, testKey, fabric.ESI{}, bgp.NewMobility(0)), newMACRoute(highVTEP, testKey, fabric.ESI{}, bgp.NewMobility(0)))
		f.runFor(time.Minute)
		for _, r := range f.reflectors {
			f.expectLocation(t, lowRack)
			r.disconnect(lowVTEP)
			f.runFor(correctionDelay / 10)
		}
		f.expectLocation(t, highRack)
	}
}
