package reflector

import (
	"fmt"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
)

// refusalLogInterval bounds the log of peers that keep redialing.
const refusalLogInterval = time.Second

// This overflows at compile time if a valid configuration could truncate a Hello or an Adjacency.
const _ = uint(wire.MaxListLength - config.MaxListLength)

// authenticate checks the OPEN of a switch or reflector against its certificate. The kernel has
// checked the TCP-MD5 of a standard speaker, whose key does not entitle it to be a switch, or to another
// address's router ID in the gateway's configuration.
func (p *peer) authenticate(id fabric.RouterID, capability *wire.Capability) error {
	r := p.reflector
	if err := r.config.Gateway.CheckSpeaker(id, p.remote.IP); err != nil || capability == nil {
		return err
	}
	claimed := node.Identity{Role: node.CertifiedSwitch, RouterID: id}
	if capability.Role == wire.RoleReflector {
		claimed.Role = node.CertifiedReflector
	}
	if r.connector.authenticator == nil && len(r.config.MD5Keys) > 0 && r.config.RequiresAuthentication(r.config.Listen) {
		return fmt.Errorf("%v needs TLS, which is not configured", claimed)
	}
	return node.CheckIdentity(r.connector.authenticator, p.Connection, claimed)
}

func (c *connector) logRefusal(now fabric.Instant, p *peer) {
	if now >= c.nextRefusalLogAt {
		c.nextRefusalLogAt = now.Add(refusalLogInterval)
		c.reflector.logger.Warn("peer refused", "remote", p.remote, "cause", p.refusal)
	}
}

// enforceRackLimit closes the session of a switch whose record would add to a full rack, and reports
// whether it did. Skipping the record would let the next barrier acknowledge it.
func (p *peer) enforceRackLimit(now fabric.Instant, record *fabric.Address) bool {
	r := p.reflector
	limit := r.config.Limits.AddressesPerRack
	if r.addresses.getRack(record.Location()).addressCount < limit {
		return false
	}
	if current, isKnown := r.server.GetAddress(record.Key); isKnown && (current.Location() == record.Rack || !record.Supersedes(&current)) {
		return false
	}
	r.counters.RefusedRoutes++
	r.closePeer(now, p, p.Fail(bgp.CeaseMaxPrefixes, "rack %d is at limits.addresses_per_rack (%d)", record.Rack, limit))
	return true
}
