// Package feeds runs a switch's sessions with its reflectors. It selects the active ones, holds the lease, follows
// fabric time, and sends the switch's own routes until they are durable.
package feeds

import (
	"math/bits"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/edge/device"
	"bilvane.example/evpn/internal/edge/links"
	"bilvane.example/evpn/internal/edge/paths"
	"bilvane.example/evpn/internal/edge/tenants"
	"bilvane.example/evpn/internal/link/session"
	"bilvane.example/evpn/internal/replication/replica"
)

// Origin is the source of this switch's routes.
type Origin interface {
	// ResumeTasks follows the start of a lease epoch.
	ResumeTasks(now fabric.Instant)
	// HandleAcknowledgement follows a reflector's word that it has stored record, or one above it.
	HandleAcknowledgement(now fabric.Instant, record *fabric.Address)
	// HandleAbandonment follows the end of the lease epoch in which record was originated. It is not sent again.
	HandleAbandonment(now fabric.Instant, record *fabric.Address)
}

// Set holds one feed per configured reflector. It maintains device.Service.
type Set struct {
	*device.Device
	links   *links.Set
	paths   *paths.Selector
	tenants *tenants.Set
	client  *replica.Client
	origin  Origin

	authenticator node.Authenticator
	seed          uint64
	buffers       session.Buffers
	// list is in the order of preference.
	list []*feed
	// viewMask has the bits of the feeds whose reachable sets count.
	viewMask uint64
	// leaseEpoch counts the ends of device.Service.IsOnline.
	leaseEpoch uint32
	advertiser advertiser
	floors     floorTable
	marks      expiryMarks
	clock      clockFollower
	// loggedRemovals holds those of the previous process, until restoreRemovals.
	loggedRemovals []*vrf.Record
}

// Consumers are the components that the reflectors' messages are for.
type Consumers struct {
	Links   *links.Set
	Paths   *paths.Selector
	Tenants *tenants.Set
	Client  *replica.Client
	Origin  Origin
}

// InitSet makes s a set that has no feeds until Reconfigure.
func InitSet(s *Set, d *device.Device, environment node.Environment, c Consumers) {
	*s = Set{
		Device: d, links: c.Links, paths: c.Paths, tenants: c.Tenants, client: c.Client, origin: c.Origin,
		authenticator: environment.Authenticator, seed: environment.Seed, advertiser: advertiser{set: s}, clock: clockFollower{set: s},
	}
}

// Reconfigure makes the feeds match the configured reflectors.
func (s *Set) Reconfigure(now fabric.Instant) {
	kept, usedBits := map[config.Peer]*feed{}, uint64(0)
	for _, f := range s.list {
		if slices.Contains(s.Config.Reflectors, f.Peer) {
			kept[f.Peer], usedBits = f, usedBits|f.bit
			continue
		}
		if f.dialer.Cancel(s.Network); f.connection != nil {
			s.closeFeed(now, f, f.connection.Fail(bgp.CeaseDeconfigured, "the reflector was removed from the configuration"))
		}
		f.replica.Remove()
	}
	s.list = nil
	for _, configured := range s.Config.Reflectors {
		f := kept[configured]
		if f == nil {
			f = s.newFeed(now, configured, 1<<bits.TrailingZeros64(^usedBits))
			usedBits |= f.bit
		}
		f.index, s.list = len(s.list), append(s.list, f)
	}
	s.selectFeeds(now)
}

func (s *Set) newFeed(now fabric.Instant, configured config.Peer, bit uint64) *feed {
	return &feed{Peer: configured, set: s, bit: bit, replica: s.client.AddFeed(now, configured.RouterID)}
}
