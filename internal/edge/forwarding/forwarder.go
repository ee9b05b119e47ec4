// Package forwarding is the data plane of a switch: it takes a frame from a rack, a tunnel or a third-party switch
// to the next one. It learns nothing from a frame.
package forwarding

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/edge/device"
	"bilvane.example/evpn/internal/edge/flowcache"
	"bilvane.example/evpn/internal/edge/links"
	"bilvane.example/evpn/internal/edge/paths"
	"bilvane.example/evpn/internal/edge/tenants"
	"bilvane.example/evpn/internal/link/mtu"
)

// Forwarder holds the frames that wait, and the cache of flows.
type Forwarder struct {
	*device.Device
	links             *links.Set
	paths             *paths.Selector
	tenants           *tenants.Set
	onThirdPartyFrame FrameHandler
	onRoutedVXLAN     RoutedVXLANHandler

	flows      flowcache.Cache[flow]
	migrations migrationTable
	held       holdQueue
	flood      floodScratch
	floods     floodQueue
	oversize   mtu.Reporter
	// output is reused for each VXLAN datagram.
	output []byte
}

// FrameHandler is called with each frame that a third-party switch may send in tenant, before it is forwarded.
type FrameHandler func(now fabric.Instant, tenant *tenants.Segment, frame []byte)

// InitForwarder makes f an idle forwarder. seed must differ from that of the switch's previous process.
func InitForwarder(f *Forwarder, d *device.Device, localLinks *links.Set, selector *paths.Selector, imported *tenants.Set, seed uint64, onThirdPartyFrame FrameHandler) {
	*f = Forwarder{
		Device: d, links: localLinks, paths: selector, tenants: imported, onThirdPartyFrame: onThirdPartyFrame,
		flows: flowcache.Make[flow](flowCacheSizes), migrations: migrationTable{forwarder: f, copies: packet.NewCopyBuffer(seed)}, held: holdQueue{forwarder: f},
	}
}
