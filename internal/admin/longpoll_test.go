package admin

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync"
	"testing"
)

func TestWaitingCallsLockOutNoOtherRequest(t *testing.T) {
	const waitCount = maxConnections + 8
	server, path := NewServer(slog.New(slog.DiscardHandler)), filepath.Join(t.TempDir(), "admin.sock")
	started := make(chan struct{})
	GetStatus.Handle(server, func(context.Context, Empty) (Status, error) { return Status{}, nil })
	WaitForVM.Handle(server, func(ctx context.Context, _ WaitRequest) (VMStatus, error) {
		started <- struct{}{}
		<-ctx.Done()
		return VMStatus{}, nil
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
		group.Go(func() { _, _ = WaitForVM.Call(ctx, NewClient(path), WaitRequest{}) })
		select {
		case <-started:
		case <-ctx.Done():
			t.Fatalf("only %d of %d calls have started", index, waitCount)
		}
	}
	if _, err := NewClient(path).GetStatus(ctx); err != nil {
		t.Error(err)
	}
}
