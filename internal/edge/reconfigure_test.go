package edge

import (
	"slices"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/link/bfd"
)

func (f *fixture) reconfigureLinks(racks ...fabric.RackID) error {
	settings := f.edge.device.Config
	settings.Links = nil
	for _, rack := range racks {
		settings.Links = append(settings.Links, config.Link{Rack: rack, Address: rackHost.Address})
	}
	defer f.RunFor(settleTime)
	return f.edge.Reconfigure(f.Now, settings)
}

func TestAddedLinkWaitsForTheSegmentsOfItsRack(t *testing.T) {
	f := newConvergedFixture(t)
	if err := f.reconfigureLinks(localRack, remoteRack); err != nil {
		t.Fatal(err)
	}
	added := f.edge.links.Find(remoteRack)
	if added.Usage.AddressCount != 1 || f.edge.tenants.Find(testVNI).CountTracked() != 2 {
		t.Errorf("the link counts %d addresses, expected the one that the table had in its rack", added.Usage.AddressCount)
	}
	getState := func() string { return f.edge.GetLinkSessions()[1].State }
	f.reflector.OnMessage = nil
	for _, message := range []wire.Message{&wire.RackSegments{}, &wire.RackSegments{VNIs: []fabric.VNI{7}, IsFinal: true}, newAnswerEnd(7)} {
		if state := getState(); state != bfd.AdminDown.String() {
			t.Fatalf("the link is %v before %T", state, message)
		}
		f.send(message)
	}
	if getState() == bfd.AdminDown.String() || f.reflector.IsClosed {
		t.Errorf("the link is %v, and the session is closed: %v", getState(), f.reflector.IsClosed)
	}
}

func TestLinkIsRemovedOnlyIfItsAddressesKeepAnother(t *testing.T) {
	f := newConvergedFixture(t)
	if err := f.reconfigureLinks(); err == nil || f.edge.links.Find(localRack) == nil {
		t.Fatalf("the last link of a rack with an address was removed (error: %v)", err)
	}
	sibling := remoteAttachment
	sibling.Rack = localRack
	f.send(&wire.Attachments{Records: []fabric.Attachment{sibling}})
	if err := f.reconfigureLinks(); err != nil {
		t.Fatal(err)
	}
	if last := f.reflector.Attachments[len(f.reflector.Attachments)-1]; !last.IsRemoved || last.Rack != localRack || f.rackBFD.IsUp() {
		t.Errorf("the last attachment sent is %+v, and the rack's BFD is %v", last, f.rackBFD.GetState())
	}
}

func TestFailedLinkIsRemovedIfTheReflectorsRejectItsRack(t *testing.T) {
	for _, rejectedRack := range []fabric.RackID{localRack, remoteRack} {
		f := newConvergedFixture(t)
		f.rackBFD.SetAdminDown(true)
		f.RunFor(time.Second)
		_ = f.reflector.RejectRacks([]fabric.RackID{otherRack, rejectedRack})
		// The harness delivers the NOTIFICATION only on an open connection.
		f.reflector.IsClosed = false
		f.RunFor(settleTime)
		if err := f.reconfigureLinks(); (err == nil) != (rejectedRack == localRack) {
			t.Errorf("after the rejection of rack %d, the removal of rack %d returned %v", rejectedRack, localRack, err)
		}
	}
}

func TestRemovalAndOlderRecordCommute(t *testing.T) {
	older, removal := remoteAttachment, remoteAttachment
	older.Rack = otherRack
	removal.Rack, removal.Sequence, removal.State, removal.IsRemoved = otherRack, 2, fabric.LinkDown, true
	restored := older
	restored.Sequence = 3
	for _, records := range [][]fabric.Attachment{{older, removal}, {removal, older}, {older, removal, restored}, {restored, removal, older}} {
		f := newConvergedFixture(t)
		expectedDigest, expectedCount := slices.Clone(f.edge.paths.GetDigests()), 0
		if expectedDigest.Replace(otherRack, older.Switch, 0, removal.Sequence); slices.Contains(records, restored) {
			expectedDigest.Replace(otherRack, older.Switch, removal.Sequence, restored.Sequence)
			expectedCount = 1
		}
		f.send(&wire.Attachments{Records: records})
		if count := f.edge.paths.FindRack(otherRack).CountMembers(); count != expectedCount || !slices.Equal(f.edge.paths.GetDigests(), expectedDigest) {
			t.Errorf("after %+v: %d members and digest %x, expected %d and %x", records, count, f.edge.paths.GetDigests(), expectedCount, expectedDigest)
		}
	}
}

func TestRecoveringReflectorIsToldOfRemovedRack(t *testing.T) {
	f := newUnconnectedFixture()
	f.reflector = f.Connect(reflectorPeer, wire.RoleReflector)
	f.send(&wire.Status{})
	racks := []fabric.RackID{localRack}
	f.reflector.OnMessage = func(message wire.Message) {
		if hello, isHello := message.(*wire.Hello); isHello {
			racks = slices.Clone(hello.Racks)
		}
	}
	if err := f.reconfigureLinks(otherRack); err != nil || len(racks) > 0 {
		t.Errorf("the last Hello has the racks %v with error %v, expected neither the removed nor the pending rack", racks, err)
	}
}

func TestEndpointBelongsToReachableSwitch(t *testing.T) {
	f, replaced := newConvergedFixture(t), remoteAttachment
	replaced.Switch = stranger.RouterID
	f.send(&wire.Attachments{Records: []fabric.Attachment{replaced}})
	if actual := f.edge.paths.FindRouterID(remoteSwitch.Address); actual != remoteSwitch.RouterID {
		t.Errorf("FindRouterID = %v, expected %v", actual, remoteSwitch.RouterID)
	}
}

func (f *fixture) reloadAddressTimeout(t *testing.T, timeout time.Duration) {
	t.Helper()
	settings := f.edge.device.Config
	settings.AddressTimeout = timeout
	if err := f.edge.Reconfigure(f.Now, settings); err != nil {
		t.Fatal(err)
	}
}

func TestReloadedTimeoutAppliesToSilentAddress(t *testing.T) {
	f := newFixture(t, &wire.Reachability{Added: []fabric.RouterID{self.RouterID}})
	f.idleDuration = 2 * time.Second
	if f.RunFor(f.edge.device.Config.AddressTimeout / 3); f.edge.device.Counters.Expired != 0 {
		t.Fatal("the address has expired before AddressTimeout")
	}
	f.reloadAddressTimeout(t, time.Second)
	if f.RunFor(time.Second); f.edge.device.Counters.Expired == 0 {
		t.Error("no timeout after a silence of 2 s with AddressTimeout 1 s")
	}
}

func TestReloadedTimeoutAppliesToSilentIP(t *testing.T) {
	for _, test := range []struct {
		timeout, duration time.Duration
		isWithdrawn       bool
	}{{time.Second, 3 * time.Second, true}, {time.Hour, 2 * config.DefaultAddressTimeout, false}} {
		// The binding's first refresh starts between these ages.
		for _, bindingAge := range []time.Duration{0, config.DefaultAddressTimeout - time.Second} {
			f := newConvergedFixture(t)
			f.idleDuration = time.Millisecond
			isWithdrawn := f.observeWithdrawal(serviceIPv6)
			f.send(newBindingUpdate(serviceIPv6, localMAC, localRack, 1))
			f.RunFor(bindingAge)
			f.reloadAddressTimeout(t, test.timeout)
			if f.RunFor(test.duration); *isWithdrawn != test.isWithdrawn {
				t.Errorf("%+v, bindingAge %v: got isWithdrawn %t", test, bindingAge, *isWithdrawn)
			}
		}
	}
}

func TestReloadedHoldDownAppliesToEverySegment(t *testing.T) {
	f := newConvergedFixture(t)
	f.edge.tenants.Join(f.Now, testVNI+1)
	settings := f.edge.device.Config
	settings.SegmentHoldDown = time.Second
	if err := f.edge.Reconfigure(f.Now, settings); err != nil {
		t.Fatal(err)
	}
	f.edge.tenants.Join(f.Now, testVNI+2)
	if f.RunFor(3 * time.Second); f.edge.tenants.Count() != 1 {
		t.Errorf("%d tenant segments are imported, expected only the one with a local address", f.edge.tenants.Count())
	}
}
