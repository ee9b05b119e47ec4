package edge

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/internal/bfd"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
	"bilvane.example/evpn/internal/packet"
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

// serveBehindFloor makes the switch miss a collection, and answers its requests with current.
func (f *fixture) serveBehindFloor(current ...fabric.Address) {
	f.reflector.OnMessage = func(message wire.Message) {
		if request, isSubscribe := message.(*wire.Subscribe); isSubscribe {
			f.reflector.Send(&wire.Addresses{IsBulk: true, Records: slices.Clone(current)})
			f.reflector.Send(newAnswerEnd(request.Subscriptions[0].VNI))
		}
	}
	floor := f.edge.device.Clock.Read(f.Now).Add(time.Minute)
	f.send(&wire.Progress{VerifiedAt: floor.Add(time.Minute), Floor: floor})
	f.RunFor(5 * time.Second)
}

// A reflector that has lost an address counts its mobility from zero.
func TestSweepKeepsTheLocationOfARecordWithALowerMobility(t *testing.T) {
	moved := localAddress
	moved.Mobility = 3
	f := newFixture(t, &wire.Addresses{Records: []fabric.Address{moved}})
	probeCount := f.edge.device.Counters.Probes
	removals := &removalCounter{Observer: f.edge.device.Observer}
	f.edge.device.Observer = removals
	f.serveBehindFloor(localAddress)
	if info, _ := f.edge.GetAddress(localAddress.Key); info.Address != localAddress || removals.count != 0 || f.edge.device.Counters.Probes == probeCount {
		t.Errorf("the switch has %+v after %d removals, expected %+v after a probe and no removal", info.Address, removals.count, localAddress)
	}
}

type removalCounter struct {
	node.Observer
	count int
}

func (counter *removalCounter) ObserveAddress(_ fabric.Instant, _ fabric.Key, rack fabric.RackID) {
	if rack == fabric.NoRack {
		counter.count++
	}
}

// The reflectors have collected the tombstone, and have accepted the same number again.
func TestTombstoneBelowTheFloorDoesNotHideACurrentRecord(t *testing.T) {
	f, tombstone := newConvergedFixture(t), remoteAddress
	tombstone.Withdraw(f.edge.device.Clock.Read(f.Now), true)
	f.send(&wire.Addresses{Records: []fabric.Address{tombstone}})
	f.serveBehindFloor(localAddress, remoteAddress)
	if info, _ := f.edge.GetAddress(remoteAddress.Key); info.Address != remoteAddress {
		t.Errorf("the switch has %+v, expected %+v", info.Address, remoteAddress)
	}
}

// A rack that repeats an earlier deletion creates a tombstone below the stays that a collected one has withdrawn.
func TestStreamBehindTheFloorDoesNotReplaceATombstone(t *testing.T) {
	f, tombstone, later := newConvergedFixture(t), remoteAddress, remoteAddress
	floor := f.edge.device.Clock.Read(f.Now)
	tombstone.Withdraw(floor.Add(time.Minute), false)
	f.send(&wire.Addresses{Records: []fabric.Address{tombstone}}, &wire.Progress{VerifiedAt: floor}, &wire.Progress{VerifiedAt: floor, Floor: floor})
	later.Sequence++
	f.addReflector(t).Send(&wire.Addresses{Records: []fabric.Address{later}})
	f.RunFor(settleTime)
	if info, _ := f.edge.GetAddress(later.Key); info.Location() != fabric.NoRack {
		t.Errorf("the deleted address is in rack %d", info.Location())
	}
}

func TestStartingSwitchAdvertisesItsRackBeforeItAnswersAMarkerThatNeedsRoutes(t *testing.T) {
	for _, needsRoutes := range []bool{false, true} {
		f, routeCount := newUnconnectedFixture(), -1
		f.reflector = f.Connect(reflectorPeer, wire.RoleReflector)
		f.reflector.OnMessage = func(message wire.Message) {
			if _, isAnswer := message.(*wire.MarkerAck); isAnswer {
				routeCount = len(f.reflector.Addresses)
			}
		}
		f.send(&wire.Status{Component: []fabric.RouterID{reflectorPeer.RouterID}}, &wire.Marker{ID: 1, NeedsRoutes: needsRoutes})
		f.RunFor(settleTime)
		f.announceVM()
		if f.RunFor(time.Second); (routeCount == 1) != needsRoutes || routeCount < 0 {
			t.Errorf("with NeedsRoutes %t, %d routes precede the MarkerAck", needsRoutes, routeCount)
		}
		if state := f.edge.links.List()[0].GetAttachment().State; needsRoutes && (state != fabric.LinkStandby || f.control.Diagnostic != bfd.MisconnectivityDefect) {
			t.Errorf("without a table the link is %v with diagnostic %v, expected standby with the lowest rank", state, f.control.Diagnostic)
		}
	}
}

// The switches of the address's rack may be among those that the reflector has not heard.
func TestSweepWaitsForTheSwitchesAfterALossOfHistory(t *testing.T) {
	f, status := newConvergedFixture(t), newServingStatus(reflectorPeer)
	floor := f.edge.device.Clock.Read(f.Now)
	status.HistoryLostAt = floor
	f.send(status, &wire.Progress{VerifiedAt: floor, Floor: floor})
	f.RunFor(5 * time.Second)
	if _, isKnown := f.edge.GetAddress(remoteAddress.Key); !isKnown {
		t.Error("the address was swept although a switch is unheard")
	}
	f.send(newServingStatus(reflectorPeer))
	f.RunFor(5 * time.Second)
	if _, isKnown := f.edge.GetAddress(remoteAddress.Key); isKnown {
		t.Error("the address stays although every switch has been heard")
	}
}

func TestUnacknowledgedRouteIsNotResentBehindTheFloor(t *testing.T) {
	f := newConvergedFixture(t)
	f.announceVM()
	f.RunFor(time.Second)
	floor := f.edge.device.Clock.Read(f.Now)
	f.send(&wire.Progress{VerifiedAt: floor}, &wire.Progress{VerifiedAt: floor, Floor: floor})
	route := f.reflector.Addresses[0]
	f.reflector.Addresses = nil
	if f.RunFor(20 * time.Second); slices.Contains(f.reflector.Addresses, route) {
		t.Errorf("the route %+v was sent again after the floor had passed it", route)
	}
}

// The tombstone of the later claim would have replaced the reflector's record too, so the reflectors have lost that claim.
func TestSweepDoesNotStepBackToAnEarlierClaim(t *testing.T) {
	later := remoteAddress
	later.Rack, later.Sequence = remoteAddress.Rack+1, remoteAddress.Sequence+1
	f := newConvergedFixture(t)
	f.send(&wire.Addresses{Records: []fabric.Address{later}})
	f.serveBehindFloor(localAddress, remoteAddress)
	if info, _ := f.edge.GetAddress(later.Key); info.Location() != later.Rack {
		t.Errorf("the address is in rack %d, expected %d", info.Location(), later.Rack)
	}
	timeout := remoteAddress
	timeout.Withdraw(f.edge.device.Clock.Read(f.Now).Add(time.Hour), true)
	f.send(&wire.Addresses{Records: []fabric.Address{timeout}})
	f.RunFor(5 * time.Second)
	if info, _ := f.edge.GetAddress(later.Key); info.Location() != fabric.NoRack {
		t.Errorf("the address is in rack %d after the earlier claim has timed out", info.Location())
	}
}

// serveBehindFloor states a verified time of 2 minutes from now.
func TestSweepKeepsRecordsFromBeforeANewHistory(t *testing.T) {
	for lostAfter, isKept := range map[time.Duration]bool{90 * time.Second: true, time.Hour: false} {
		f := newConvergedFixture(t)
		status := newServingStatus()
		status.HistoryLostAt = f.edge.device.Clock.Read(f.Now).Add(lostAfter)
		f.send(status)
		f.serveBehindFloor(localAddress)
		if _, isKnown := f.edge.GetAddress(remoteAddress.Key); isKnown != isKept {
			t.Errorf("with HistoryLostAt in %v the address is known: %t, expected %t", lostAfter, isKnown, isKept)
		}
	}
}

func TestDeletionOfACollectedAddressIsAcceptedWithoutARoute(t *testing.T) {
	unknownKey := fabric.Key{VNI: testVNI, MAC: localMAC + 8}
	for name, step := range map[string]struct {
		key                          fabric.Key
		mayHaveExpired, isAdvertised bool
	}{"collected": {unknownKey, true, false}, "no outage": {unknownKey, false, true}, "live": {localAddress.Key, true, true}} {
		f := newConvergedFixture(t)
		floor := f.edge.device.Clock.Read(f.Now)
		f.send(&wire.Progress{VerifiedAt: floor}, &wire.Progress{VerifiedAt: floor, Floor: floor})
		advertisedCount, verdictCount := f.edge.device.Counters.Advertised, len(f.listSentPackets(packet.KindVerdicts))
		deletion := packet.Announcement{Key: step.key, Sequence: 1, IsDeleted: true, MayHaveExpired: step.mayHaveExpired}
		f.injectDatagram(node.DataChannel, rackHost.Address, packet.Append(nil, &packet.Packet{
			Kind: packet.KindAnnouncements, Rack: localRack, Announcements: []packet.Announcement{deletion},
		}))
		if isAdvertised := f.edge.device.Counters.Advertised > advertisedCount; isAdvertised != step.isAdvertised {
			t.Errorf("%s: the deletion is advertised: %t, expected %t", name, isAdvertised, step.isAdvertised)
		}
		if sent := f.listSentPackets(packet.KindVerdicts)[verdictCount:]; !step.isAdvertised && (len(sent) != 1 || !sent[0].Verdicts[0].IsAccepted) {
			t.Errorf("%s: the verdicts are %+v, expected one acceptance", name, sent)
		}
	}
}

func TestHistoryLostBeforeTheFirstJoinPostponesNoSweep(t *testing.T) {
	f, status := newConvergedFixture(t), newServingStatus()
	status.HistoryLostAt = f.edge.device.Clock.Read(f.Now).Add(-time.Minute)
	f.send(status)
	f.serveBehindFloor(localAddress)
	if _, isKnown := f.edge.GetAddress(remoteAddress.Key); isKnown {
		t.Error("the address stays, although the reflector has sent it after the loss of its history")
	}
}
