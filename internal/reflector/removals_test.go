package reflector

import (
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/link/peering/peeringtest"
)

const reassignedVNI fabric.VNI = 102

var reassignedSubnet = &vrf.Subnet{Gateways: []netip.Prefix{netip.MustParsePrefix("10.0.2.1/24")}}

// newReleaseFixture has the network blue with reassignedVNI, and red without a subnet.
func newReleaseFixture(mesh ...config.Peer) *fixture {
	f := newFixtureWithMesh(mesh)
	f.reflector.BeginRestore(node.StoreMetadata{SavedAt: f.GetFabricTime()})
	f.reflector.FinishRestore(true)
	f.reflector.RestoreNetworks([]*vrf.Record{
		{Key: vrf.GetNetworkKey(1), Sequence: 1, Value: &vrf.Network{Name: "blue", VNI: 9001}},
		{Key: vrf.GetNetworkKey(2), Sequence: 1, Value: &vrf.Network{Name: "red", VNI: 9002}},
		{Key: vrf.GetSubnetKey(1, reassignedVNI), Sequence: 1, Value: reassignedSubnet},
	})
	f.reflector.Advance(f.Now)
	f.first, f.second = f.answerMarkers(f.connectSwitch(firstSwitch, 1)), f.answerMarkers(f.connectSwitch(secondSwitch, 2))
	f.send(f.second, &wire.Attachments{Records: []fabric.Attachment{{Rack: 2, Switch: secondSwitch.RouterID, Endpoint: secondSwitch.Address, Sequence: 1, State: fabric.LinkUp}}})
	f.RunFor(5 * time.Second)
	return f
}

// answerMarkers makes p compare the networks as a peer with an empty table, and report unanswered after each marker.
func (f *fixture) answerMarkers(p *peeringtest.Peer, unanswered ...fabric.RouterID) *peeringtest.Peer {
	p.OnMessage = func(message wire.Message) {
		if marker, isMarker := message.(*wire.NetworkMarker); isMarker {
			p.Send(&wire.NetworkReport{ID: marker.ID, Unanswered: unanswered})
		}
	}
	f.send(p, &wire.NetworkDigests{}, &wire.NetworkRecords{IsFinal: true})
	return p
}

// pollCall returns the result of advance, or its error after 3 s.
func (f *fixture) pollCall(advance func(now fabric.Instant) error) (err error) {
	for range 60 {
		if err = advance(f.Now); !errors.Is(err, node.ErrNotReady) {
			break
		}
		f.RunFor(50 * time.Millisecond)
	}
	return err
}

func (f *fixture) applyChange(isForced bool, call vrf.Call) error {
	return f.pollCall(f.reflector.NewNetworkChange(call, isForced).Advance)
}

var (
	removalCall      = vrf.Call{Operation: vrf.RemoveSubnet, Network: "blue", VNI: reassignedVNI}
	deletionCall     = vrf.Call{Operation: vrf.DeleteNetwork, Network: "blue"}
	reassignmentCall = vrf.Call{Operation: vrf.AddSubnet, Network: "red", VNI: reassignedVNI, Subnet: *reassignedSubnet}
)

// mergeRemoval removes reassignedVNI as another reflector's call does, and returns the wait for its confirmation.
func (f *fixture) mergeRemoval() func(now fabric.Instant) error {
	service, wait := &f.reflector.networks, &removalWait{}
	record, _ := service.table.PlanCall(f.GetFabricTime(), &removalCall, nil)
	service.applyRecord(record)
	return func(now fabric.Instant) error { return wait.await(now, &service.removals, []*vrf.Record{record}, "it") }
}

func (f *fixture) retireSecondSwitch() {
	settings := f.reflector.config
	settings.Switches = settings.Switches[:1]
	if err := f.reflector.Reconfigure(f.Now, settings); err != nil {
		panic(err)
	}
	f.reflector.RemoveAttachment(f.Now, 2, secondSwitch.RouterID)
}

func TestRemovalSucceedsOnceEverySwitchHasIt(t *testing.T) {
	for name, call := range map[string]vrf.Call{"subnet": removalCall, "network": deletionCall} {
		t.Run(name, func(t *testing.T) {
			f := newReleaseFixture()
			f.Disconnect(f.second)
			for range 2 {
				if err := f.applyChange(false, call); !errors.Is(err, vrf.ErrConflict) || !strings.Contains(err.Error(), "switch "+secondSwitch.RouterID.String()) {
					t.Fatalf("the call returned %v, expected a conflict that names the second switch", err)
				}
			}
			if subnet := f.reflector.GetNetworks().FindSubnet(reassignedVNI); subnet != nil {
				t.Errorf("the subnet is %+v after the failed call, expected nil", subnet)
			}
			if err := f.applyChange(true, call); err != nil {
				t.Errorf("the forced call returned %v", err)
			}
			f.answerMarkers(f.connectSwitch(secondSwitch, 2))
			if err := f.applyChange(false, call); err != nil {
				t.Errorf("the call returned %v with every switch connected", err)
			}
		})
	}
}

func TestRemovalAwaitsEveryReflectorAndItsSwitches(t *testing.T) {
	f := newReleaseFixture(meshPeer)
	await := f.mergeRemoval()
	if err := f.pollCall(await); !errors.Is(err, vrf.ErrConflict) || !strings.Contains(err.Error(), "reflector "+meshPeer.RouterID.String()) {
		t.Fatalf("the wait returned %v, expected a conflict that names the absent reflector", err)
	}
	// The second switch may restart, and take the table of that reflector.
	f.Disconnect(f.second)
	p := f.answerMarkers(f.Connect(meshPeer, wire.RoleReflector), stranger.RouterID)
	_ = await(f.Now)
	f.RunFor(time.Second)
	if err := await(f.Now); !errors.Is(err, vrf.ErrConflict) || !strings.Contains(err.Error(), fmt.Sprintf("switch %v, switch %v,", secondSwitch.RouterID, stranger.RouterID)) {
		t.Fatalf("the wait returned %v, expected a conflict that names the second switch, and the switch that only the peer knows", err)
	}
	f.answerMarkers(p)
	f.answerMarkers(f.connectSwitch(secondSwitch, 2))
	_ = await(f.Now)
	if f.RunFor(time.Second); await(f.Now) != nil {
		t.Errorf("the wait returned %v with every node connected", await(f.Now))
	}
}

func TestReflectorReportsOnlyAfterItsSync(t *testing.T) {
	f := newReleaseFixture(meshPeer)
	p := f.answerMarkers(f.Connect(meshPeer, wire.RoleReflector))
	var reports []*wire.NetworkReport
	p.OnMessage = func(message wire.Message) {
		if report, isReport := message.(*wire.NetworkReport); isReport {
			reports = append(reports, report)
		}
	}
	f.isDiskHeld, f.second.OnMessage = true, nil
	f.send(p, &wire.NetworkRecords{Records: []*vrf.Record{{Key: vrf.GetSubnetKey(1, reassignedVNI), Sequence: 2}}}, &wire.NetworkMarker{ID: 7})
	if f.RunFor(2 * markerTimeout); len(reports) > 0 {
		t.Fatalf("the reflector sent %+v before its commit", reports[0])
	}
	f.isDiskHeld = false
	f.RunFor(time.Second)
	expected := wire.NetworkReport{ID: 7, Answered: []fabric.RouterID{firstSwitch.RouterID}, Unanswered: []fabric.RouterID{secondSwitch.RouterID}}
	if len(reports) != 1 || fmt.Sprint(*reports[0]) != fmt.Sprint(expected) {
		t.Errorf("the reflector sent %+v, expected %+v", reports, expected)
	}
}

func TestL3VNIRequiresRemovalAtEverySwitch(t *testing.T) {
	f := newReleaseFixture()
	f.Disconnect(f.second)
	if err := f.applyChange(true, deletionCall); err != nil {
		t.Fatal(err)
	}
	f.RunFor(5 * time.Second)
	for index, step := range []struct {
		vni      fabric.VNI
		isForced bool
		expected error
	}{{9001, false, vrf.ErrConflict}, {reassignedVNI, false, vrf.ErrConflict}, {9003, false, nil}, {9001, true, nil}} {
		name := fmt.Sprint("green-", index)
		err := f.applyChange(step.isForced, vrf.Call{Operation: vrf.CreateNetwork, Network: name, VNI: step.vni})
		id, _ := f.reflector.GetNetworks().FindNetwork(name)
		if owner := f.reflector.GetNetworks().FindL3Network(step.vni); !errors.Is(err, step.expected) || (id != 0 && owner == id) != (err == nil) {
			t.Errorf("the creation with %+v returned %v, and the VNI is in network %v", step, err, owner)
		}
	}
}

func TestReassignmentRequiresRemovalAtEverySwitch(t *testing.T) {
	for name, test := range map[string]struct {
		// connectedTime is how long the second switch stays after the removal. prepare runs 5 s later.
		connectedTime time.Duration
		prepare       func(f *fixture)
		isForced      bool
		expected      error
	}{
		"switch has missed the removal": {expected: vrf.ErrConflict},
		"switch has the removal":        {connectedTime: 2 * time.Second},
		"call is forced":                {isForced: true},
		"switch is retired":             {prepare: (*fixture).retireSecondSwitch},
		"retirement is undone":          {expected: vrf.ErrConflict, prepare: func(f *fixture) { f.reflector.RemoveAttachment(f.Now, 2, secondSwitch.RouterID) }},
		"switch is back":                {prepare: func(f *fixture) { f.answerMarkers(f.connectSwitch(secondSwitch, 2)) }},
		"switch is back, and has not said that it has the removal": {expected: node.ErrNotReady, prepare: func(f *fixture) {
			f.connectSwitch(secondSwitch, 2)
			f.RunFor(5 * time.Second)
		}},
		"switch was back for 200 ms": {expected: vrf.ErrConflict, prepare: func(f *fixture) {
			f.Disconnect(f.connectSwitch(secondSwitch, 2))
			f.RunFor(5 * time.Second)
		}},
		"switch without attachments has missed the removal": {connectedTime: 2 * time.Second, expected: vrf.ErrConflict, prepare: func(f *fixture) {
			f.retireSecondSwitch()
			f.Disconnect(f.first)
			f.mergeRemoval()
			f.RunFor(5 * time.Second)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newReleaseFixture()
			f.mergeRemoval()
			f.RunFor(test.connectedTime)
			f.Disconnect(f.second)
			if f.RunFor(5 * time.Second); test.prepare != nil {
				test.prepare(f)
			}
			if err := f.applyChange(test.isForced, reassignmentCall); !errors.Is(err, test.expected) {
				t.Errorf("the reassignment returned %v, expected %v", err, test.expected)
			}
		})
	}
}

func TestSwitchMayOnlyRevokeASubnet(t *testing.T) {
	f := newReleaseFixture()
	table := f.reflector.GetNetworks()
	subnet := table.Get(vrf.GetSubnetKey(1, reassignedVNI))
	f.send(f.first, &wire.NetworkRecords{Records: []*vrf.Record{{Key: subnet.Key, Sequence: subnet.Sequence + 1}, table.Get(vrf.GetNetworkKey(1)).MakeRevocation()}})
	if table.FindSubnet(reassignedVNI) == nil {
		t.Fatal("a switch has removed a network, or a later version of a subnet")
	}
	if f.send(f.first, &wire.NetworkRecords{Records: []*vrf.Record{subnet.MakeRevocation()}}); table.FindSubnet(reassignedVNI) != nil {
		t.Error("the subnet is routed after its revocation")
	}
}
