package node

import (
	"fmt"

	"bilvane.example/evpn/api/fabric"
)

// The roles that a certificate can name.
const (
	CertifiedSwitch    = "switch"
	CertifiedReflector = "reflector"
	CertifiedRack      = "rack"
)

// Identity is what a certificate binds its key to.
type Identity struct {
	Role     string
	RouterID fabric.RouterID
}

// NewRackIdentity returns the identity of the rack process at listen, whose address stands for a router ID.
func NewRackIdentity(listen fabric.Endpoint) Identity {
	return Identity{Role: CertifiedRack, RouterID: fabric.RouterID(listen.IP)}
}

func (identity Identity) String() string {
	return fmt.Sprintf("%s %v", identity.Role, identity.RouterID)
}

// Authenticator tells a machine who is at the other end of a connection.
type Authenticator interface {
	// GetIdentity is valid from the connection's first HandleStream.
	GetIdentity(connection ConnectionID) (identity Identity, isAuthenticated bool)
	// HasQueuedHandshake reports whether a handshake waits for this process, although its input has been read.
	HasQueuedHandshake() bool
}

// CheckIdentity returns an error unless the peer of connection has proved that it is claimed.
// A nil authenticator, that of a node without TLS, accepts every claim.
func CheckIdentity(authenticator Authenticator, connection ConnectionID, claimed Identity) error {
	if authenticator == nil {
		return nil
	}
	switch certified, isAuthenticated := authenticator.GetIdentity(connection); {
	case !isAuthenticated:
		return fmt.Errorf("%v connected without TLS", claimed)
	case certified != claimed:
		return fmt.Errorf("the OPEN is of %v, but the certificate is of %v", claimed, certified)
	}
	return nil
}
