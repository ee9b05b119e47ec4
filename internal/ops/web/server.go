package web

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/expfmt"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/lab/control"
	"bilvane.example/evpn/internal/ops/operator"
)

const (
	requestTimeout = time.Minute
	maxRequestSize = 4 << 10
)

// Server serves one fabric. It asks the nodes only while it has requests.
type Server struct {
	observer  observer
	canInject bool
	traffic   api.TrafficRequest
	// searchMutex limits the table scans to one at a time.
	searchMutex sync.Mutex
}

// Serve serves the page, its API and the metrics on listener until ctx is canceled. Every request
// needs token, unless that is empty. Faults can be injected only if listener has a loopback address.
func Serve(ctx context.Context, listener net.Listener, members *Members, token string, traffic api.TrafficRequest) error {
	isLocal := isLoopback(listener.Addr().String())
	server := &Server{observer: observer{members: members}, traffic: traffic, canInject: isLocal && members.listed.Lab != nil}
	handler := http.NewCrossOriginProtection().Handler(server.newMux())
	if token != "" {
		handler = requireToken(token, handler)
	}
	httpServer := &http.Server{ReadTimeout: requestTimeout, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// Another site's name that resolves to a loopback address would otherwise be of the same origin.
		if isLocal && !isLoopback(request.Host) {
			http.Error(writer, "the Host header must be localhost or a loopback address", http.StatusForbidden)
			return
		}
		writer.Header().Set("X-Frame-Options", "DENY")
		handler.ServeHTTP(writer, request)
	})}
	defer context.AfterFunc(ctx, func() { httpServer.Close() })()
	if err := httpServer.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func isLoopback(hostPort string) bool {
	host := (&url.URL{Host: hostPort}).Hostname()
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

func (server *Server) getFabric(request *http.Request) *operator.Fabric {
	return server.observer.getFabric(request.Context())
}

func (server *Server) newMux() *http.ServeMux {
	mux := http.NewServeMux()
	page := renderPage("EVPN fabric", liveBody, liveScript, nil)
	mux.HandleFunc("GET /{$}", func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(page) })
	mux.HandleFunc("GET /metrics", server.serveMetrics)
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, request *http.Request) {
		if _, err := server.getFabric(request).SelectSource(request.Context()); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ok")
	})
	handleJSON(mux, "GET /api/overview", func(request *http.Request) (*overview, error) {
		return server.observer.getObservation(request.Context()).buildOverview(server.canInject), nil
	})
	handleJSON(mux, "GET /api/locate", func(request *http.Request) ([]operator.Location, error) {
		server.searchMutex.Lock()
		defer server.searchMutex.Unlock()
		return server.getFabric(request).Locate(request.Context(), request.FormValue("address"), 0, false)
	})
	if server.canInject {
		handleJSON(mux, "POST /api/faults", server.injectFault)
		handleJSON(mux, "POST /api/faults/undo", func(request *http.Request) ([]control.ActiveFault, error) {
			return server.getFabric(request).Lab.UndoFaults(request.Context(), control.AllFaults)
		})
	}
	return mux
}

func handleJSON[Response any](mux *http.ServeMux, pattern string, handler func(*http.Request) (Response, error)) {
	mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
		request.Body = http.MaxBytesReader(writer, request.Body, maxRequestSize)
		switch response, err := handler(request); {
		case errors.Is(err, operator.ErrNotFound):
			http.Error(writer, err.Error(), http.StatusNotFound)
		case err != nil:
			http.Error(writer, err.Error(), http.StatusUnprocessableEntity)
		default:
			writer.Header().Set("Content-Type", "application/json")
			// A client that has gone needs no response.
			_ = json.NewEncoder(writer).Encode(response)
		}
	})
}

func (server *Server) serveMetrics(writer http.ResponseWriter, request *http.Request) {
	registry := prometheus.NewRegistry()
	observed := server.observer.getObservation(request.Context())
	metrics := observed.collectMetrics()
	metrics.addTraffic(request.Context(), observed, server.traffic)
	registry.MustRegister(metrics)
	families, err := registry.Gather()
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	writer.Header().Set("Content-Type", string(expfmt.NewFormat(expfmt.TypeTextPlain)))
	for _, family := range families {
		if _, err := expfmt.MetricFamilyToText(writer, family); err != nil {
			return
		}
	}
}

// injectFault applies an action to a node, or to the link between a rack and its designated forwarder.
func (server *Server) injectFault(request *http.Request) ([]control.ActiveFault, error) {
	var body struct {
		Action string      `json:"action"`
		Kind   elementKind `json:"kind"`
		Index  int         `json:"index"`
	}
	if err := admin.DecodeRequest(request.Body, &body); err != nil {
		return nil, fmt.Errorf("invalid request body: %w", err)
	}
	target := fmt.Sprintf("role: %q, index: %d", body.Kind, body.Index)
	if body.Kind == kindRack {
		target = fmt.Sprintf("role: link, rack: %d, df: true", body.Index)
	}
	lab := server.getFabric(request).Lab
	fault, err := lab.Topology.Scenario.ParseFault("request", fmt.Appendf(nil, "action: %q\ntarget: {%s}", body.Action, target))
	if err != nil {
		return nil, err
	}
	return lab.InjectFault(request.Context(), fault)
}
