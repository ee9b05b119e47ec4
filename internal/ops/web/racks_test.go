package web

import (
	"context"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/ops/operator"
)

// The switch has links to racks 1 and 2, and the attachment of rack 2 is outdated. Its link to rack 3
// was removed, and the one to rack 4 is only in the inventory.
func TestLinkThatSwitchLacksIsDown(t *testing.T) {
	server, path := admin.NewServer(slog.New(slog.DiscardHandler)), filepath.Join(t.TempDir(), "node.sock")
	admin.Handle(server, api.GetStatus, func(context.Context, api.Empty) (api.Status, error) {
		return api.Status{Role: api.RoleSwitch, RouterID: 1, IsServing: true}, nil
	})
	admin.Handle(server, api.GetEthernetSegments, func(context.Context, api.RackFilter) (segments []api.EthernetSegmentInfo, err error) {
		for index, state := range []string{"up", "down", "down"} {
			members := []api.MemberInfo{{Switch: 1, State: state, Sequence: 1, IsReachable: true}}
			segments = append(segments, api.EthernetSegmentInfo{Rack: fabric.RackID(index + 1), Members: members})
		}
		return segments, nil
	})
	admin.Handle(server, api.ListBFDSessions, func(context.Context, api.Empty) ([]api.BFDSessionInfo, error) {
		return []api.BFDSessionInfo{{Peer: "rack 1", State: "up"}, {Peer: "rack 2", State: "up"}}, nil
	})
	if err := server.Start(path); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Close() })
	members, err := OpenMembers(Source{ReadRevision: func() string { return "" }, Open: func() (*operator.Fabric, error) {
		member := &operator.Node{Name: "leaf-1", Role: api.RoleSwitch, RouterID: 1, Racks: []fabric.RackID{1, 2, 4}, Client: client.NewUnix(path)}
		return &operator.Fabric{Nodes: []*operator.Node{member}, Timeouts: operator.Timeouts{Timeout: time.Minute}}, nil
	}})
	if err != nil {
		t.Fatal(err)
	}
	racks, _ := (&observer{members: members}).observeFabric(t.Context()).describeRacks()
	for index, expected := range []healthState{stateUp, stateUp, stateDown, stateDown} {
		if racks[index].State != expected {
			t.Errorf("%s is %s (%s), expected %s", racks[index].Name, racks[index].State, racks[index].Detail, expected)
		}
	}
}
