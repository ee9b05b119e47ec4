package reflector

import (
	"errors"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/vrf"
)

const reassignedVNI fabric.VNI = 102

// newReleaseFixture has no mesh. The network blue has just given up reassignedVNI, which red may take.
func newReleaseFixture() *fixture {
	f := newFixtureWithMesh(nil)
	f.reflector.BeginRestore(node.StoreMetadata{SavedAt: f.GetFabricTime()})
	f.reflector.FinishRestore(true)
	f.reflector.RestoreNetworks([]*vrf.Record{
		{Key: vrf.GetNetworkKey(1), Sequence: 1, Value: &vrf.Network{Name: "blue", VNI: 9001}},
		{Key: vrf.GetNetworkKey(2), Sequence: 1, Value: &vrf.Network{Name: "red", VNI: 9002}},
	})
	f.reflector.Advance(f.Now)
	f.first, f.second = f.connectSwitch(firstSwitch, 1), f.connectSwitch(secondSwitch, 2)
	f.send(f.second, &wire.Attachments{Records: []fabric.Attachment{{Rack: 2, Switch: secondSwitch.RouterID, Endpoint: secondSwitch.Address, Sequence: 1, State: fabric.LinkUp}}})
	f.RunFor(5 * time.Second)
	f.reflector.RestoreNetworks([]*vrf.Record{{Key: vrf.GetSubnetKey(1, reassignedVNI), Sequence: fabric.Sequence(f.reflector.clock.Read(f.Now))}})
	return f
}

// applyChange returns the result of plan, after the time for one commit.
func (f *fixture) applyChange(isForced bool, plan NetworkPlan) error {
	change := f.reflector.NewNetworkChange(plan, isForced)
	if err := change.Advance(f.Now); change.Record == nil {
		return err
	}
	f.RunFor(time.Second)
	return change.Advance(f.Now)
}

// reassignSubnet gives reassignedVNI to red.
func (f *fixture) reassignSubnet(isForced bool) error {
	return f.applyChange(isForced, func(table *vrf.Table, at fabric.Timestamp) (*vrf.Record, error) {
		return table.PlanSubnet(at, "red", reassignedVNI, &vrf.Subnet{Gateways: []netip.Prefix{netip.MustParsePrefix("10.0.2.1/24")}})
	})
}

func TestL3VNIRequiresRemovalAtEverySwitch(t *testing.T) {
	f := newReleaseFixture()
	f.Disconnect(f.second)
	if err := f.applyChange(false, func(table *vrf.Table, at fabric.Timestamp) (*vrf.Record, error) {
		return table.PlanNetworkDeletion(at, "blue")
	}); err != nil {
		t.Fatal(err)
	}
	f.RunFor(5 * time.Second)
	for index, step := range []struct {
		vni      fabric.VNI
		isForced bool
		expected error
	}{{9001, false, vrf.ErrConflict}, {reassignedVNI, false, vrf.ErrConflict}, {9003, false, nil}, {9001, true, nil}} {
		id := vrf.NetworkID(10 + index)
		err := f.applyChange(step.isForced, func(table *vrf.Table, at fabric.Timestamp) (*vrf.Record, error) {
			return table.PlanNetwork(at, &vrf.Network{Name: fmt.Sprint("green-", index), VNI: step.vni}, func() uint64 { return uint64(id) })
		})
		if owner := f.reflector.GetNetworks().FindL3Network(step.vni); !errors.Is(err, step.expected) || (owner == id) != (err == nil) {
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
		"switch is retired":             {prepare: func(f *fixture) { f.reflector.RemoveAttachment(f.Now, 2, secondSwitch.RouterID) }},
		"switch has just reconnected":   {prepare: func(f *fixture) { f.connectSwitch(secondSwitch, 2) }, expected: node.ErrNotReady},
		"switch is back": {prepare: func(f *fixture) {
			f.connectSwitch(secondSwitch, 2)
			f.RunFor(2 * time.Second)
		}},
		"switch was back for 200 ms": {expected: vrf.ErrConflict, prepare: func(f *fixture) {
			f.Disconnect(f.connectSwitch(secondSwitch, 2))
			f.RunFor(5 * time.Second)
		}},
		"switch without attachments has missed the removal": {connectedTime: 2 * time.Second, expected: vrf.ErrConflict, prepare: func(f *fixture) {
			f.reflector.RemoveAttachment(f.Now, 2, secondSwitch.RouterID)
			f.Disconnect(f.first)
			f.reflector.RestoreNetworks([]*vrf.Record{{Key: vrf.GetSubnetKey(1, reassignedVNI), Sequence: fabric.Sequence(f.reflector.clock.Read(f.Now))}})
			f.RunFor(5 * time.Second)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newReleaseFixture()
			f.RunFor(test.connectedTime)
			f.Disconnect(f.second)
			if f.RunFor(5 * time.Second); test.prepare != nil {
				test.prepare(f)
			}
			if err := f.reassignSubnet(test.isForced); !errors.Is(err, test.expected) {
				t.Errorf("the reassignment returned %v, expected %v", err, test.expected)
			}
		})
	}
}
