package operator

import (
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/deploy"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/node"
)

func TestRetirementDropsAwaitedRackBeforeRecovery(t *testing.T) {
	path := filepath.Join(t.TempDir(), "inventory.yaml")
	if err := os.WriteFile(path, []byte(mockInventory+"      - {id: 2, switches: [leaf-1]}\n      - {id: 3, switches: [leaf-1]}\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	f := &Fabric{Inventory: mustSucceed(deploy.LoadInventory(path)), Timeouts: Timeouts{Timeout: 10 * time.Second}}
	var isServing atomic.Bool
	f.addMockNode(t, "rr-1", admin.RoleReflector, func() admin.Status {
		return admin.Status{Role: admin.RoleReflector, IsServing: isServing.Load(), Reasons: node.Reasons{{Kind: node.ReasonRackAwaited, Rack: 2}}}
	}, func(server *admin.Server) {
		admin.Retire.Handle(server, func(_ context.Context, request admin.RetireRequest) (admin.RetireResult, error) {
			isServing.Store(request.KeepsAddresses)
			return admin.RetireResult{}, nil
		})
	})
	member := f.addMockNode(t, "leaf-1", admin.RoleSwitch, getSettledStatus, func(*admin.Server) {})
	member.RouterID, member.Racks, member.Client = 10<<24|1, []fabric.RackID{1, 2, 3}, admin.NewClient(filepath.Join(t.TempDir(), "missing.sock"))
	plan, err := f.PlanRetirement(t.Context(), nil, []fabric.RackID{2, 3})
	if err != nil {
		t.Fatal(err)
	}
	// The recovery must ask the mock, and not the inventory's address.
	plan.Remaining.Nodes[0] = f.Nodes[0]
	if err := plan.RecoverReflectors(t.Context(), f.Timeout, func(intermediate *Fabric) error {
		if len(intermediate.ListRackProcesses(2)) > 0 || len(intermediate.ListRackProcesses(3)) == 0 {
			t.Error("expected an inventory without rack 2, and with rack 3")
		}
		return nil
	}); err != nil {
		t.Error(err)
	}
}
