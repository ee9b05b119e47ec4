package admin

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync"
	"testing"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/client"
)

func TestWaitingCallsLockOutNoOtherRequest(t *testing.T) {
	const waitCount = maxConnections + 8
	server, path := NewServer(slog.New(slog.DiscardHandler)), filepath.Join(t.TempDir(), "admin.sock")
	started := make(chan struct{})
	Handle(server, api.GetStatus, func(context.Context, api.Empty) (api.Status, error) { return api.Status{}, nil })
	Handle(server, api.WaitForVM, func(ctx context.Context, _ api.WaitRequest) (api.VMStatus, error) {
		started <- struct{}{}
		<-ctx.Done()
		return api.VMStatus{}, nil
	})
	if err := server.Start(path); err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), readTimeout/2)
	defer cancel()
	for index := range waitCount {
		// The call ends with ctx.
		group.Go(func() { _, _ = api.WaitForVM.Call(ctx, client.NewUnix(path), api.WaitRequest{}) })
		select {
		case <-started:
		case <-ctx.Done():
			t.Fatalf("only %d of %d calls have started", index, waitCount)
		}
	}
	if _, err := client.NewUnix(path).GetStatus(ctx); err != nil {
		t.Error(err)
	}
}
