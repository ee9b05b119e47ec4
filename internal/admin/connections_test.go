package admin

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/unixsocket"
	"bilvane.example/evpn/client"
)

func TestSlowClientsAreEvictedButRunningHandlerIsNot(t *testing.T) {
	const excessCount = 100
	const wait, echo api.Operation[api.Empty, api.Empty] = "/wait", "/echo"
	server, path := NewServer(slog.New(slog.DiscardHandler)), filepath.Join(t.TempDir(), "admin.sock")
	started, release, waitResult := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	Handle(server, echo, func(context.Context, api.Empty) (api.Empty, error) { return api.Empty{}, nil })
	Handle(server, wait, func(context.Context, api.Empty) (api.Empty, error) {
		close(started)
		<-release
		return api.Empty{}, nil
	})
	if err := server.Start(path); err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	go func() {
		_, err := wait.Call(t.Context(), client.NewUnix(path), api.Empty{})
		waitResult <- err
	}()
	<-started

	limit := maxConnections + limitByDescriptors(maxSlowConnections, 16)
	var slowClients []net.Conn
	for index := range limit + excessCount {
		connection, err := unixsocket.Dial(t.Context(), path)
		if err != nil {
			t.Fatal(err)
		}
		defer connection.Close()
		stalledRequests := []string{"", "POST /echo HTTP/1.1\r\nHo", "POST /echo HTTP/1.1\r\nHost: node\r\nContent-Length: 9\r\n\r\n{"}
		if _, err := connection.Write([]byte(stalledRequests[index%len(stalledRequests)])); err != nil {
			t.Fatal(err)
		}
		slowClients = append(slowClients, connection)
	}
	ctx, cancel := context.WithTimeout(t.Context(), readTimeout/2)
	defer cancel()
	_, err := echo.Call(ctx, client.NewUnix(path), api.Empty{})
	close(release)
	if err := errors.Join(err, <-waitResult); err != nil {
		t.Fatal(err)
	}
	openCount := 0
	for _, connection := range slowClients {
		if connection.SetReadDeadline(time.Now().Add(time.Millisecond)) == nil {
			if _, err := connection.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
				openCount++
			}
		}
	}
	if openCount > limit {
		t.Errorf("%d slow clients are connected, expected at most %d", openCount, limit)
	}
}
