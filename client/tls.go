package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

// Target is a node that serves the admin API over TCP.
type Target struct {
	// Address is the node's admin_listen.
	Address fabric.Endpoint
	// Role and RouterID are what its certificate must name. The RouterID of a rack process is the IP of its listen address.
	Role     api.Role
	RouterID fabric.RouterID
}

// NewTLS returns a client of target. Each connection takes its certificate and authorities from getConfig, so they can be renewed.
func NewTLS(target Target, getConfig func() *tls.Config) *Client {
	return newClient("admin API at "+target.Address.String(), func(ctx context.Context) (net.Conn, error) {
		dialer := tls.Dialer{Config: getConfig().Clone()}
		dialer.Config.VerifyConnection = func(state tls.ConnectionState) error {
			subject := state.PeerCertificates[0].Subject
			certified, expected := strings.Join(subject.OrganizationalUnit, ",")+" "+subject.CommonName, fmt.Sprint(target.Role, " ", target.RouterID)
			if certified != expected {
				return fmt.Errorf("the certificate is of %s, expected %s", certified, expected)
			}
			return nil
		}
		return dialer.DialContext(ctx, "tcp4", target.Address.String())
	})
}

// LoadTLSConfig reads a user's file from 'evpn cert', and the ca.crt in its directory.
func LoadTLSConfig(certificatePath string) (*tls.Config, error) {
	keyPair, err := tls.LoadX509KeyPair(certificatePath, certificatePath)
	if err != nil {
		return nil, fmt.Errorf("load the certificate %s: %w", certificatePath, err)
	}
	authorityPath, roots := filepath.Join(filepath.Dir(certificatePath), "ca.crt"), x509.NewCertPool()
	authority, err := os.ReadFile(authorityPath)
	if err != nil {
		return nil, err
	}
	if !roots.AppendCertsFromPEM(authority) {
		return nil, fmt.Errorf("%s holds no PEM certificate", authorityPath)
	}
	return &tls.Config{Certificates: []tls.Certificate{keyPair}, RootCAs: roots, ServerName: api.ServerName, MinVersion: tls.VersionTLS13}, nil
}
