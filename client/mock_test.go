package client

import (
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/unixsocket"
)

// errNoResponse makes a mock close the connection, as a node does that crashes during the call.
var errNoResponse = errors.New("no response")

// mockNode serves the admin API on a Unix socket.
type mockNode struct {
	*http.ServeMux
	client *Client

	mutex sync.Mutex
	paths []string
}

func startMockNode(t *testing.T) *mockNode {
	path := filepath.Join(t.TempDir(), "admin.sock")
	node := &mockNode{ServeMux: http.NewServeMux(), client: NewUnix(path)}
	listener, err := unixsocket.WithShortPath(path, func(shortPath string) (net.Listener, error) { return net.Listen("unix", shortPath) })
	if err != nil {
		t.Fatal(err)
	}
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		node.mutex.Lock()
		node.paths = append(node.paths, request.URL.Path)
		node.mutex.Unlock()
		node.ServeHTTP(writer, request)
	})}}
	server.Start()
	t.Cleanup(server.Close)
	return node
}

// hasReceived reports whether node has had a call of operation.
func hasReceived[Request, Response any](node *mockNode, operation api.Operation[Request, Response]) bool {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	return slices.Contains(node.paths, string(operation))
}

func handleOperation[Request, Response any](node *mockNode, operation api.Operation[Request, Response], handle func(Request) (Response, error)) {
	node.HandleFunc("POST "+string(operation), func(writer http.ResponseWriter, httpRequest *http.Request) {
		var request Request
		var response Response
		err := json.NewDecoder(httpRequest.Body).Decode(&request)
		if err == nil {
			response, err = handle(request)
		}
		switch {
		case errors.Is(err, errNoResponse):
			panic(http.ErrAbortHandler)
		case err != nil:
			writer.Header().Set(api.ErrorCodeHeader, string(api.GetErrorCode(err)))
			http.Error(writer, err.Error(), http.StatusUnprocessableEntity)
		default:
			_ = json.NewEncoder(writer).Encode(response) // The client reports a truncated response.
		}
	})
}

// handleConstant answers each call of operation with response and err.
func handleConstant[Request, Response any](node *mockNode, operation api.Operation[Request, Response], response Response, err error) {
	handleOperation(node, operation, func(Request) (Response, error) { return response, err })
}
