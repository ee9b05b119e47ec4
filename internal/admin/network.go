package admin

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/sys/pki"
)

// handshakeTimeout bounds how long a client without a certificate stays connected.
const handshakeTimeout = 10 * time.Second

// isReadOnly reports whether a reader may call path. A new operation needs an operator until it is listed.
func isReadOnly(path string) bool {
	switch path {
	case "/healthz", "/readyz", string(api.GetStatus), string(api.GetPeers), string(api.GetEthernetSegments), string(api.GetAddress), string(api.GetLinks),
		string(api.ListAddresses), string(api.ListBindings), string(api.ListTenantSegments), string(api.ListChanges), string(api.ListElections),
		string(api.ListBFDSessions), string(api.ListDuplicates), string(api.ListDepartures), string(api.TracePacket), string(api.SelectIngress), string(api.ListVMs), string(api.WaitForVM):
		return true
	}
	return false
}

// StartNetwork serves the operations with mutual TLS on the TCP endpoint listen, until stop is called.
func (server *Server) StartNetwork(listen fabric.Endpoint, credentials *pki.Credentials) (stop func() error, err error) {
	listener, err := net.Listen("tcp4", listen.String())
	if err != nil {
		return nil, fmt.Errorf("admin_listen: %w", err)
	}
	network := &http.Server{
		Handler: http.HandlerFunc(server.serveUser), ReadHeaderTimeout: handshakeTimeout, IdleTimeout: readTimeout,
		// Anyone can cause a failed handshake, and the client is told the reason.
		ErrorLog: slog.NewLogLogger(server.logger.Handler(), slog.LevelDebug),
	}
	settings := &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return credentials.Reload(), nil }}
	return server.serveListener(network, tls.NewListener(newEvictingListener(listener), settings)), nil
}

// serveUser checks the access of the client's certificate, and logs each request that needs an operator.
func (server *Server) serveUser(writer http.ResponseWriter, request *http.Request) {
	user, err := pki.ParseUser(request.TLS.PeerCertificates[0])
	path := request.URL.Path
	switch {
	case err != nil:
		http.Error(writer, err.Error(), http.StatusForbidden)
		return
	case isReadOnly(path):
	case user.Access != pki.AccessOperator:
		http.Error(writer, fmt.Sprintf("the certificate of %v is read-only: expected that of an operator", user), http.StatusForbidden)
		return
	case path != string(api.ReadCapture):
		// A capture repeats its request 20 times a second.
		server.logger.Info("admin request", "path", path, "user", user.Name, "remote", request.RemoteAddr)
	}
	server.mux.ServeHTTP(writer, request)
}
