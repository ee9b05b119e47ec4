package operator

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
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
