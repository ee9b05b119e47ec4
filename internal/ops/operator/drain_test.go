package operator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
	"bilvane.example/evpn/internal/admin"
)

// addRouter adds a serving node that has the link of switch 2 to rack 1 in the state that getState returns.
// Switch 3 is heard, and switch 4 is not.
func (f *Fabric) addRouter(t *testing.T, role api.Role, getState func() fabric.LinkState) {
	server, path := admin.NewServer(slog.New(slog.DiscardHandler)), filepath.Join(t.TempDir(), "node.sock")
	admin.Handle(server, api.GetStatus, func(context.Context, api.Empty) (api.Status, error) { return newServingStatus(1), nil })
	admin.Handle(server, api.GetPeers, func(context.Context, api.Empty) ([]api.PeerInfo, error) { return nil, nil })
	admin.Handle(server, api.SetDrain, func(context.Context, api.DrainRequest) (api.DrainResult, error) { return api.DrainResult{}, nil })
	admin.Handle(server, api.GetEthernetSegments, func(context.Context, api.RackFilter) ([]api.EthernetSegmentInfo, error) {
		return []api.EthernetSegmentInfo{{Rack: 1, Members: []api.MemberInfo{
			{Switch: 2, State: getState().String(), IsReachable: true}, {Switch: 3, State: "up", IsReachable: true}, {Switch: 4, State: "up"},
		}}}, nil
	})
	if err := server.Start(path); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Close() })
	id := fabric.RouterID(len(f.Nodes) + 1)
	f.Nodes = append(f.Nodes, &Node{Name: id.String(), Role: role, RouterID: id, Client: client.NewUnix(path)})
}

func TestDrainWaitsForEverySwitchThatIsHeard(t *testing.T) {
	const staleAnswerCount = 3
	f := &Fabric{Timeouts: Timeouts{Timeout: time.Minute}}
	var answerCount atomic.Int32
	f.addRouter(t, api.RoleReflector, func() fabric.LinkState { return fabric.LinkStandby })
	f.addRouter(t, api.RoleSwitch, func() fabric.LinkState { return fabric.LinkStandby })
	f.addRouter(t, api.RoleSwitch, func() fabric.LinkState {
		if answerCount.Add(1) <= staleAnswerCount {
			return fabric.LinkUp
		}
		return fabric.LinkStandby
	})
	f.addRouter(t, api.RoleSwitch, func() fabric.LinkState { return fabric.LinkUp })
	_, err := f.Drain(t.Context(), f.Nodes[1], api.DrainRequest{IsDrained: true}, f.Timeout)
	if count := answerCount.Load(); err != nil || count <= staleAnswerCount {
		t.Errorf("Drain returned %v after %d answers of the late switch, expected nil after more than %d", err, count, staleAnswerCount)
	}
}

func TestReflectorDrainAwaitsNoPausedSwitch(t *testing.T) {
	for _, testCase := range []struct {
		state               string
		isSilent, isRefused bool
	}{{"suspended", true, false}, {"suspended", false, true}, {"synchronized", true, true}} {
		f := &Fabric{Timeouts: Timeouts{Timeout: 10 * time.Second}}
		target := f.addMockNode(t, "rr-1", api.RoleReflector, getSettledStatus, func(server *admin.Server) {
			admin.Handle(server, api.GetPeers, func(context.Context, api.Empty) ([]api.PeerInfo, error) {
				return []api.PeerInfo{{RouterID: 2, Role: string(api.RoleSwitch), State: testCase.state, IsActive: true}}, nil
			})
		})
		if member := f.addMockNode(t, "leaf-1", api.RoleSwitch, getSettledStatus, func(*admin.Server) {}); testCase.isSilent {
			member.Client = client.NewUnix(filepath.Join(t.TempDir(), "missing.sock"))
		}
		if err := f.waitForFeeds(t.Context(), target, false, 0); errors.Is(err, ErrRefused) != testCase.isRefused {
			t.Errorf("%+v: error is %v", testCase, err)
		}
	}
}

func TestDrainIsRefusedWhileLinkRemainsNextHop(t *testing.T) {
	for _, isNextHop := range []bool{false, true} {
		f := &Fabric{Timeouts: Timeouts{Timeout: 10 * time.Second}}
		follower := f.addMockNode(t, "leaf-1", api.RoleSwitch, getSettledStatus, func(server *admin.Server) {
			handleConstant(server, api.GetEthernetSegments, []api.EthernetSegmentInfo{{Rack: 1, Members: []api.MemberInfo{
				{Switch: 2, State: "standby", IsNextHop: isNextHop}, {Switch: 3, State: "up", IsReachable: true, IsNextHop: !isNextHop},
			}}})
		})
		confirmation := drainConfirmation{nodes: f, target: &Node{RouterID: 2}, racks: []fabric.RackID{1}, dependents: []*Node{follower}}
		expectRefusal(t, isNextHop, confirmation.checkNextHops(t.Context()), isNextHop)
	}
}

func TestDrainIsRefusedWhileSwitchRelays(t *testing.T) {
	for _, increment := range []int32{0, 1} {
		var redirectedCount atomic.Int32
		f := &Fabric{Timeouts: Timeouts{Timeout: 10 * time.Second}}
		target := f.addMockNode(t, "leaf-1", api.RoleSwitch, func() api.Status {
			return api.Status{Detail: fmt.Appendf(nil, `{"counters": {"redirected": %d}}`, redirectedCount.Add(increment))}
		}, func(*admin.Server) {})
		expectRefusal(t, increment, (&drainConfirmation{nodes: f, target: target}).checkRelaying(t.Context()), increment > 0)
	}
}
