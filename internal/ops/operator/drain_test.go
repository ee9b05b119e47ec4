package operator

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/core/fabric"
	"bilvane.example/evpn/internal/core/node"
)

// addRouter adds a serving node that has the link of switch 2 to rack 1 in the state that getState returns.
// Switch 3 is heard, and switch 4 is not.
func (f *Fabric) addRouter(t *testing.T, role admin.Role, getState func() fabric.LinkState) {
	server, path := admin.NewServer(slog.New(slog.DiscardHandler)), filepath.Join(t.TempDir(), "node.sock")
	admin.GetStatus.Handle(server, func(context.Context, admin.Empty) (admin.Status, error) { return newServingStatus(1), nil })
	admin.GetPeers.Handle(server, func(context.Context, admin.Empty) ([]node.PeerInfo, error) { return nil, nil })
	admin.SetDrain.Handle(server, func(context.Context, admin.DrainRequest) (admin.DrainResult, error) { return admin.DrainResult{}, nil })
	admin.GetEthernetSegments.Handle(server, func(context.Context, admin.RackFilter) ([]node.EthernetSegmentInfo, error) {
		return []node.EthernetSegmentInfo{{Rack: 1, Members: []node.MemberInfo{
			{Switch: 2, State: getState().String(), IsReachable: true}, {Switch: 3, State: "up", IsReachable: true}, {Switch: 4, State: "up"},
		}}}, nil
	})
	if err := server.Start(path); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Close() })
	id := fabric.RouterID(len(f.Nodes) + 1)
	f.Nodes = append(f.Nodes, &Node{Name: id.String(), Role: role, RouterID: id, Client: admin.NewClient(path)})
}

func TestDrainWaitsForEverySwitchThatIsHeard(t *testing.T) {
	const staleAnswerCount = 3
	f := &Fabric{Timeouts: Timeouts{Timeout: time.Minute}}
	var answerCount atomic.Int32
	f.addRouter(t, admin.RoleReflector, func() fabric.LinkState { return fabric.LinkStandby })
	f.addRouter(t, admin.RoleSwitch, func() fabric.LinkState { return fabric.LinkStandby })
	f.addRouter(t, admin.RoleSwitch, func() fabric.LinkState {
		if answerCount.Add(1) <= staleAnswerCount {
			return fabric.LinkUp
		}
		return fabric.LinkStandby
	})
	f.addRouter(t, admin.RoleSwitch, func() fabric.LinkState { return fabric.LinkUp })
	_, err := f.Drain(t.Context(), f.Nodes[1], admin.DrainRequest{IsDrained: true}, f.Timeout)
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
		target := f.addMockNode(t, "rr-1", admin.RoleReflector, getSettledStatus, func(server *admin.Server) {
			admin.GetPeers.Handle(server, func(context.Context, admin.Empty) ([]node.PeerInfo, error) {
				return []node.PeerInfo{{RouterID: 2, Role: string(admin.RoleSwitch), State: testCase.state, IsActive: true}}, nil
			})
		})
		if member := f.addMockNode(t, "leaf-1", admin.RoleSwitch, getSettledStatus, func(*admin.Server) {}); testCase.isSilent {
			member.Client = admin.NewClient(filepath.Join(t.TempDir(), "missing.sock"))
		}
		if err := f.waitForFeeds(t.Context(), target, false, 0); errors.Is(err, ErrRefused) != testCase.isRefused {
			t.Errorf("%+v: error is %v", testCase, err)
		}
	}
}
