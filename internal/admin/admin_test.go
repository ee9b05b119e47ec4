package admin

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/unixsocket"
	"bilvane.example/evpn/client"
)

func newTestServer() *Server {
	server := NewServer(slog.New(slog.DiscardHandler))
	Handle(server, api.GetStatus, func(context.Context, api.Empty) (api.Status, error) { return api.Status{Name: "switch-7"}, nil })
	Handle(server, api.SetDrain, func(_ context.Context, request api.DrainRequest) (api.DrainResult, error) {
		if request.IsDrained {
			return api.DrainResult{}, errors.New("drain refused")
		}
		return api.DrainResult{}, nil
	})
	return server
}

func startTestServer(t *testing.T, path string) *client.Client {
	t.Helper()
	server := newTestServer()
	if err := server.Start(path); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		err := server.Close()
		if _, statErr := os.Lstat(path); err != nil || statErr == nil {
			t.Errorf("Close returned %v, and Lstat of the socket %v", err, statErr)
		}
	})
	return client.NewUnix(path)
}

func TestSocketIsPrivateAtAnyPathLength(t *testing.T) {
	for _, directory := range []string{"a", strings.Repeat("a", 200)} {
		path := filepath.Join(t.TempDir(), directory, "node.sock")
		if status, err := startTestServer(t, path).GetStatus(t.Context()); err != nil || status.Name != "switch-7" {
			t.Errorf("GetStatus = %+v, %v", status, err)
		}
		if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("Stat = %v, %v; expected mode 0600", info, err)
		}
	}
}

func TestClientReportsErrors(t *testing.T) {
	nodeClient := startTestServer(t, filepath.Join(t.TempDir(), "node.sock"))
	if _, err := client.Bind(api.SetDrain, api.DrainRequest{})(nodeClient, t.Context()); err != nil {
		t.Errorf("SetDrained(false) = %v", err)
	}
	if _, err := client.Bind(api.SetDrain, api.DrainRequest{IsDrained: true})(nodeClient, t.Context()); err == nil || !strings.HasSuffix(err.Error(), "drain refused") {
		t.Errorf("SetDrained(true) = %v, expected the handler's error", err)
	}
	if _, err := nodeClient.GetLinks(t.Context()); !errors.Is(err, client.ErrUnsupported) {
		t.Errorf("GetLinks = %v, expected ErrUnsupported", err)
	}
	for _, body := range []any{"text", map[string]bool{"drain": true}, strings.Repeat("a", 2*api.MaxRequestSize)} {
		if _, err := nodeClient.Post(t.Context(), string(api.SetDrain), body); err == nil {
			t.Errorf("request body %.20v was accepted", body)
		}
	}
}

func TestStartReplacesOnlyStaleSocket(t *testing.T) {
	path, filePath := filepath.Join(t.TempDir(), "node.sock"), filepath.Join(t.TempDir(), "file")
	stale, err := unixsocket.WithShortPath(path, func(shortPath string) (*net.UnixListener, error) {
		return net.ListenUnix("unix", &net.UnixAddr{Name: shortPath})
	})
	if err != nil {
		t.Fatal(err)
	}
	stale.SetUnlinkOnClose(false)
	if err := errors.Join(stale.Close(), os.WriteFile(filePath, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	nodeClient := startTestServer(t, path)
	for occupiedPath, expected := range map[string]string{path: "another process", filePath: "not a socket"} {
		if err := newTestServer().Start(occupiedPath); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Start(%s) = %v, expected %q", occupiedPath, err, expected)
		}
	}
	if _, err := nodeClient.GetStatus(t.Context()); err != nil {
		t.Errorf("the first server lost its socket: %v", err)
	}
}
