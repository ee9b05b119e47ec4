package client

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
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
