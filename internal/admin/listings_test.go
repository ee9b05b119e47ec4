package admin

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/client"
)

func TestLargeListingsAreBounded(t *testing.T) {
	const responseSize, requestCount = maxUnreadListingBytes/8 - 1000, 12
	server, path := NewServer(slog.New(slog.DiscardHandler)), filepath.Join(t.TempDir(), "admin.sock")
	var runningCount atomic.Int32
	name := strings.Repeat("n", responseSize)
	Handle(server, api.ListNetworks, func(_ context.Context, filter api.NetworkFilter) ([]api.Network, error) {
		if filter.Limit == 1 {
			return nil, nil
		}
		defer runningCount.Add(-1)
		if count := runningCount.Add(1); count > maxConcurrentListings {
			t.Errorf("%d listings run at once, expected at most %d", count, maxConcurrentListings)
		}
		time.Sleep(10 * time.Millisecond)
		return []api.Network{{Name: name}}, nil
	})
	if err := server.Start(path); err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	var connections []net.Conn
	for range requestCount {
		connection, err := net.Dial("unix", path)
		if err != nil {
			t.Fatal(err)
		}
		defer connection.Close()
		fmt.Fprintf(connection, "POST %s HTTP/1.0\r\nContent-Length: 2\r\n\r\n{}", api.ListNetworks)
		connections = append(connections, connection)
	}
	var unread []io.Reader
	for _, connection := range connections {
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusServiceUnavailable {
			unread = append(unread, response.Body)
		}
	}
	if expected := maxUnreadListingBytes / responseSize; len(unread) != expected {
		t.Errorf("%d of %d responses wait for their clients, expected %d", len(unread), requestCount, expected)
	}
	if _, err := api.ListNetworks.Call(t.Context(), client.NewUnix(path), api.NetworkFilter{Limit: 1}); err != nil {
		t.Errorf("a small listing has failed: %v", err)
	}
	for _, body := range unread {
		if size, err := io.Copy(io.Discard, body); err != nil || size < responseSize {
			t.Errorf("a response has %d bytes and the error %v, expected at least %d and none", size, err, responseSize)
		}
	}
	if _, err := api.ListNetworks.Call(t.Context(), client.NewUnix(path), api.NetworkFilter{}); err != nil {
		t.Errorf("a large listing has failed after the others were read: %v", err)
	}
}
