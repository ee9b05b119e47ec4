package operator

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/ops/deploy"
)

// handleConstant makes server answer every request of operation with result.
func handleConstant[Request, Result any](server *admin.Server, operation api.Operation[Request, Result], result Result) {
	admin.Handle(server, operation, func(context.Context, Request) (Result, error) { return result, nil })
}

// expectRefusal requires ErrRefused in err if isRefused, and otherwise no error.
func expectRefusal(t *testing.T, testCase any, err error, isRefused bool) {
	t.Helper()
	if isRefused && !errors.Is(err, ErrRefused) || !isRefused && err != nil {
		t.Errorf("%+v: error is %v, expected ErrRefused: %t", testCase, err, isRefused)
	}
}

func (f *Fabric) addMockNode(t *testing.T, name string, role api.Role, getStatus func() api.Status, register func(*admin.Server)) *Node {
	server, path := admin.NewServer(slog.New(slog.DiscardHandler)), filepath.Join(t.TempDir(), "node.sock")
	admin.Handle(server, api.GetStatus, func(context.Context, api.Empty) (api.Status, error) { return getStatus(), nil })
	register(server)
	if err := server.Start(path); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Close() })
	f.Nodes = append(f.Nodes, &Node{Name: name, Role: role, RouterID: fabric.RouterID(len(f.Nodes) + 1), Client: client.NewUnix(path)})
	return f.Nodes[len(f.Nodes)-1]
}

func getSettledStatus() api.Status { return api.Status{IsServing: true, IsSettled: true} }

// newInventoryFabric has mockInventory, and no node yet.
func newInventoryFabric(t *testing.T) *Fabric {
	path := filepath.Join(t.TempDir(), "inventory.yaml")
	if err := os.WriteFile(path, []byte(mockInventory), 0o600); err != nil {
		t.Fatal(err)
	}
	inventory, err := deploy.LoadInventory(path)
	if err != nil {
		t.Fatal(err)
	}
	return &Fabric{Inventory: inventory, Timeouts: Timeouts{Timeout: 10 * time.Second}}
}

const mockInventory = `
asn: 65000
insecure: true
reflectors: [{name: rr-1, router_id: 10.0.1.1, listen: "192.0.2.1:4789"}]
switches: [{name: leaf-1, router_id: 10.0.0.1, listen: "192.0.2.11:4789"}]
rack_processes:
  - name: racks-1
    listen: "192.0.2.21:4789"
    racks:
      - id: 1
        switches: [leaf-1]
        vms: [{vni: 1, mac: "00:00:00:00:00:01", ip: 10.1.0.1}, {vni: 1, mac: "00:00:00:00:00:02", ip: 10.1.0.2}]
`
