// Package admin serves the operations of package api: JSON over HTTP on a Unix socket or with mutual TLS.
package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"sync"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

const (
	readTimeout   = time.Minute
	finishTimeout = time.Second
)

// Server serves the operations that were registered with Handle. It runs no timer while idle.
type Server struct {
	mux        *http.ServeMux
	http       http.Server
	socketPath string
	logger     *slog.Logger
	stopSocket func() error
	// stopping ends with FinishRequests, and every stream with it.
	stopping   context.Context
	endStreams context.CancelFunc
	// started holds the server of each listener.
	started  []*http.Server
	listings listingLimiter
}

// NewServer returns a server with no operations.
func NewServer(logger *slog.Logger) *Server {
	server := &Server{mux: http.NewServeMux(), logger: logger, http: http.Server{
		ReadHeaderTimeout: readTimeout,
		IdleTimeout:       readTimeout,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}}
	server.stopping, server.endStreams = context.WithCancel(context.Background())
	server.listings.turns = make(chan struct{}, maxConcurrentListings)
	server.http.Handler = http.HandlerFunc(server.serveOperation)
	return server
}

// DecodeRequest reads all of body, which must be one JSON value without unknown keys. It returns io.EOF if body has no value.
func DecodeRequest(body io.Reader, request any) error {
	data, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(request); err != nil {
		return err
	}
	if offset := decoder.InputOffset(); len(bytes.Trim(data[offset:], " \t\r\n")) > 0 {
		return fmt.Errorf("unexpected data after the JSON value, which ends at byte %d", offset)
	}
	return nil
}

// readRequest answers with an error unless isValid, which includes that the caller may act on the rack in request.
func readRequest[Request any](writer http.ResponseWriter, httpRequest *http.Request, sizeLimit int64) (request Request, isValid bool) {
	err := DecodeRequest(http.MaxBytesReader(writer, httpRequest.Body, sizeLimit), &request)
	switch request := any(request).(type) {
	case fabric.Key:
		if err == nil && (request.VNI == 0 || request.MAC == 0) {
			err = errors.New("vni and mac are required, and must not be zero")
		}
	case api.Empty, api.RackFilter, api.VMFilter, api.BackupRequest, api.WatchRequest, api.TrafficRequest:
		if errors.Is(err, io.EOF) {
			err = nil
		}
	}
	if err != nil {
		err = api.Errorf(api.CodeMalformed, "invalid request body: %w", err)
	}
	if err = cmp.Or(err, checkRack(httpRequest.Context(), request)); err != nil {
		writeError(writer, httpRequest, err)
	}
	return request, err == nil
}

// Handle registers handler for operation. Handlers run concurrently.
func Handle[Request, Response any](server *Server, operation api.Operation[Request, Response], handler func(context.Context, Request) (Response, error)) {
	sizeLimit := int64(api.MaxRequestSize)
	if string(operation) == string(api.InstallConfig) {
		sizeLimit = maxInstallSize
	}
	server.mux.HandleFunc("POST "+string(operation), func(writer http.ResponseWriter, httpRequest *http.Request) {
		request, isValid := readRequest[Request](writer, httpRequest, sizeLimit)
		if !isValid {
			return
		}
		if isLargeListing(request) {
			if err := server.listings.serveListing(writer, httpRequest, func() (any, error) { return handler(attachUserAgent(httpRequest), request) }); err != nil {
				server.logger.Debug("admin response not sent", "operation", operation, "error", err)
			}
			return
		}
		var response Response
		var err error
		callHandler := func() { response, err = handler(attachUserAgent(httpRequest), request) }
		if string(operation) != string(api.WaitForVM) {
			runHandler(httpRequest.Context(), callHandler)
		} else if limitErr := runLongPoll(httpRequest.Context(), callHandler); limitErr != nil {
			err = limitErr
		}
		if err != nil {
			writeError(writer, httpRequest, err)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		if err := json.NewEncoder(writer).Encode(response); err != nil {
			server.logger.Debug("admin response not sent", "operation", operation, "error", err)
		}
	})
}

// EnableProfiling serves the runtime's profiles under /debug/pprof/.
func (server *Server) EnableProfiling() {
	server.mux.HandleFunc("/debug/pprof/", pprof.Index)
	server.mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	server.mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
}

// Start creates a socket with mode 0600 at socketPath and serves it until Close.
func (server *Server) Start(socketPath string) error {
	listener, err := listenSocket(socketPath)
	if err != nil {
		return fmt.Errorf("create admin socket %s: %w", socketPath, err)
	}
	server.socketPath, server.stopSocket = socketPath, server.serveListener(&server.http, newEvictingListener(listener))
	return nil
}

// serveListener serves listener until stop is called, which aborts the requests in progress.
func (server *Server) serveListener(httpServer *http.Server, listener net.Listener) (stop func() error) {
	httpServer.ConnContext = attachConnection
	stopped := make(chan struct{})
	server.started = append(server.started, httpServer)
	go func() {
		defer close(stopped)
		if err := httpServer.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			server.logger.Error("admin API stopped", "error", err)
		}
	}()
	return func() error {
		err := httpServer.Close()
		<-stopped
		return err
	}
}

// FinishRequests accepts no further request, and waits up to finishTimeout for the responses to those in
// progress. It aborts the others. Without it, a client could not tell whether its change was made.
func (server *Server) FinishRequests() {
	server.endStreams()
	ctx, cancel := context.WithTimeout(context.Background(), finishTimeout)
	defer cancel()
	var group sync.WaitGroup
	for _, httpServer := range server.started {
		group.Go(func() {
			if httpServer.Shutdown(ctx) != nil {
				// The error of a stopped loop would reach the client as a refusal, which it does not repeat.
				_ = httpServer.Close()
			}
		})
	}
	group.Wait()
}

// Close removes the socket of a started server and aborts the requests in progress.
func (server *Server) Close() error {
	return errors.Join(os.Remove(server.socketPath), server.stopSocket())
}

// maxInstallSize holds the file of a reflector with config.MaxListLength switches, or of racks with 200,000 VMs.
const maxInstallSize = 32 << 20

// HandleHealth serves GET path with status 200 while check returns nil, and 503 otherwise.
func (server *Server) HandleHealth(path string, check func() error) {
	server.mux.HandleFunc("GET "+path, func(writer http.ResponseWriter, _ *http.Request) {
		if err := check(); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ok")
	})
}
