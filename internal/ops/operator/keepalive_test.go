package operator

import (
	"context"
	"log/slog"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/client"
	"bilvane.example/evpn/internal/admin"
)

func TestKeptConnectionDoesNotExtendTheTimeout(t *testing.T) {
	var isUnreachable atomic.Bool
	server, path := admin.NewServer(slog.New(slog.DiscardHandler)), filepath.Join(t.TempDir(), "node.sock")
	admin.Handle(server, api.GetStatus, func(ctx context.Context, _ api.Empty) (api.Status, error) {
		if isUnreachable.Load() {
			<-ctx.Done()
		}
		return api.Status{}, nil
	})
	if err := server.Start(path); err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	target := &Node{Name: "leaf-1", Client: client.NewUnix(path)}
	target.Client.KeepConnections()
	nodes := &Fabric{Nodes: []*Node{target}, Timeouts: Timeouts{Timeout: 10 * time.Second, StragglerTimeout: 50 * time.Millisecond}}
	if _, err := AskNode(t.Context(), nodes, target, (*client.Client).GetStatus); err != nil {
		t.Fatal(err)
	}
	isUnreachable.Store(true)
	if _, err := AskNodes(t.Context(), nodes, nodes.Nodes, (*client.Client).GetStatus); err == nil || !strings.Contains(err.Error(), "within 50ms") {
		t.Errorf("the error is %v, expected the straggler timeout", err)
	}
}
