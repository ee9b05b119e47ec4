package web

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/ops/operator"
)

func TestStoppedRackProcessIsDownAndItsSwitchIsUp(t *testing.T) {
	directory := t.TempDir()
	var isStopped atomic.Bool
	edge, host := admin.NewServer(slog.New(slog.DiscardHandler)), admin.NewServer(slog.New(slog.DiscardHandler))
	admin.Handle(edge, api.GetStatus, func(context.Context, api.Empty) (api.Status, error) {
		status := api.Status{Role: api.RoleSwitch, RouterID: 1, IsServing: true}
		status.Reasons.AddIf(isStopped.Load(), api.Reason{Kind: api.ReasonLinkDown, Rack: 1})
		return status, nil
	})
	admin.Handle(edge, api.GetEthernetSegments, func(context.Context, api.RackFilter) ([]api.EthernetSegmentInfo, error) {
		return []api.EthernetSegmentInfo{{Rack: 1, Members: []api.MemberInfo{{Switch: 1, State: "up", Sequence: 1, IsReachable: true}}}}, nil
	})
	admin.Handle(host, api.GetStatus, func(context.Context, api.Empty) (api.Status, error) { return api.Status{Role: api.RoleRack}, nil })
	admin.Handle(host, api.GetLinks, func(context.Context, api.Empty) ([]api.Link, error) { return []api.Link{{Rack: 1, Switch: 1}}, nil })
	for name, server := range map[string]*admin.Server{"leaf-1": edge, "racks-1": host} {
		if err := server.Start(filepath.Join(directory, name+".sock")); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = server.Close() })
	}
	members, err := OpenMembers(Source{ReadRevision: func() string { return time.Now().String() }, Open: func() (*operator.Fabric, error) {
		return operator.OpenSockets(t.Context(), []string{directory}, operator.Timeouts{Timeout: time.Minute})
	}})
	if err != nil {
		t.Fatal(err)
	}
	fabricObserver := &observer{members: members}
	fabricObserver.observeFabric(t.Context())
	isStopped.Store(true)
	if err := host.Close(); err != nil {
		t.Fatal(err)
	}
	states := map[string]healthState{}
	for _, current := range fabricObserver.observeFabric(t.Context()).listElements() {
		states[current.Name] = current.State
	}
	if states["racks-1"] != stateDown || states["rack 1"] != stateDown || states["leaf-1"] != stateUp {
		t.Errorf("the states are %v, expected racks-1 and rack 1 down, and leaf-1 up", states)
	}
}
