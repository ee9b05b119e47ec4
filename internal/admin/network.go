package admin

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/sys/pki"
)

// handshakeTimeout bounds how long a client without a certificate stays connected.
const handshakeTimeout = 10 * time.Second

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
