// Package irb is the integrated routing and bridging of a switch. The ingress routes a frame for the gateway into the
// destination's tenant segment, and hands the result to the forwarder as a frame without a source rack (journal/routing-data-plane.md).
package irb

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/edge/device"
	"bilvane.example/evpn/internal/edge/flowcache"
	"bilvane.example/evpn/internal/edge/forwarding"
	"bilvane.example/evpn/internal/edge/links"
	"bilvane.example/evpn/internal/edge/paths"
	"bilvane.example/evpn/internal/edge/tenants"
	"bilvane.example/evpn/internal/link/mtu"
)

// Router allocates almost nothing in a fabric without networks.
type Router struct {
	*device.Device
	Components
	flows   flowcache.Cache[flow]
	pending pendingQueue
	builds  routeBuilds
	racks   rackExchange
	// errorBuckets limits the ICMP errors of each network. Like the table's record of a network, an entry is never dropped.
	errorBuckets map[vrf.NetworkID]fabric.TokenBucket
	// verified holds the recent destinations in this switch's racks.
	verified []verifiedDestination
	// output is reused for each frame that the gateway originates.
	output []byte
}

// Components are the parts of the switch that a Router uses.
type Components struct {
	Links     *links.Set
	Paths     *paths.Selector
	Tenants   *tenants.Set
	Forwarder *forwarding.Forwarder
	// VerifyDestination checks that a VM of this switch's racks still has the destination IP of a frame.
	VerifyDestination forwarding.FrameHandler
	// SendRecords gives the reflectors new declarations of this switch's racks.
	SendRecords func(records []*vrf.Record)
	// SendDefinition gives them a subnet that only a rack still has.
	SendDefinition func(definition vrf.Definition)
}

// MakeRouter returns a router that reads device.Device.Networks.
func MakeRouter(d *device.Device, components Components) Router {
	return Router{Device: d, Components: components, flows: flowcache.Make[flow](flowCacheSizes)}
}

// origin is where a frame for the gateway has come from: a rack, or else a third-party switch in an L3 VNI.
type origin struct {
	vni  fabric.VNI
	rack fabric.RackID
	vtep *paths.Remote
}

// request is one frame on its way through the router.
type request struct {
	origin
	frame     []byte
	network   vrf.NetworkID
	arrivedAt fabric.Instant
}

// clone returns a copy of q that may be held.
func (q *request) clone() request {
	held := *q
	held.frame = slices.Clone(q.frame)
	return held
}

// findSubnet returns nil unless vni is routed, and no rack has shown that this switch's record of it is outdated.
func (r *Router) findSubnet(vni fabric.VNI) *vrf.RoutedSubnet {
	subnet := r.Networks.FindSubnet(vni)
	if subnet == nil || len(r.racks.contradicted) > 0 && r.isContradicted(vni) {
		return nil
	}
	return subnet
}

func (r *Router) findNetwork(from origin) vrf.NetworkID {
	if from.vtep != nil {
		return r.Networks.FindL3Network(from.vni)
	}
	if subnet := r.findSubnet(from.vni); subnet != nil {
		return subnet.Network
	}
	return 0
}

// RouteFrame handles p, a frame from the rack of l to the gateway's MAC.
func (r *Router) RouteFrame(now fabric.Instant, l *links.Link, p *packet.Packet) {
	r.route(now, &request{origin: origin{vni: p.VNI, rack: l.Rack}, frame: p.Frame, arrivedAt: now})
}

// RouteVXLAN handles a frame that vtep has sent in the L3 VNI vni.
func (r *Router) RouteVXLAN(now fabric.Instant, vtep *paths.Remote, vni fabric.VNI, frame []byte) {
	if !r.Networks.HasExternalRoute(vni, vtep.ID) {
		r.Drops[node.DropSegmentDenied]++
		return
	}
	r.route(now, &request{origin: origin{vni: vni, vtep: vtep}, frame: frame, arrivedAt: now})
}

func (r *Router) route(now fabric.Instant, q *request) {
	source, destination := packet.GetIPAddresses(q.frame)
	if q.network = r.findNetwork(q.origin); q.network == 0 || !source.IsValid() {
		r.dropFrame(now, q.frame, node.DropNoRoute)
		return
	}
	if q.vtep == nil && destination == vrf.GetLinkLocalGateway() {
		r.answerPacket(now, q)
		return
	}
	if !vrf.IsRoutable(source) || !vrf.IsRoutable(destination) {
		r.dropFrame(now, q.frame, node.DropNoRoute)
		return
	}
	if !r.Networks.StartRoutes(q.network) {
		r.holdForRoutes(now, q)
		return
	}
	var addresses packet.AddressPair
	switch hop := r.selectNextHop(now, q, destination); {
	case hop.kind == hopGateway:
		r.answerPacket(now, q)
	case hop.kind == hopNone:
		r.rejectFrame(now, q, node.DropNoRoute, packet.ICMPNoRoute)
	case addresses.Read(q.frame) <= 1:
		r.rejectFrame(now, q, node.DropHopLimit, packet.ICMPTimeExceeded)
	case r.Forwarder.IsOversize(q.frame):
		r.rejectFrame(now, q, node.DropOversize, packet.NewICMPTooBig(mtu.GetGuestMTU(r.Config.UnderlayMTU)))
	case hop.kind == hopUnresolved:
		r.holdFrame(now, q, &hop)
	case hop.kind == hopExternal:
		r.Counters.Routed++
		packet.DecrementHopLimit(q.frame)
		packet.SetMACs(q.frame, hop.mac, vrf.GetRouterMAC(r.Config.RouterID))
		r.Forwarder.SendVXLAN(hop.vtep, hop.vni, q.frame)
	default:
		r.forwardToHost(now, q, &hop, &addresses)
	}
}

func (r *Router) forwardToHost(now fabric.Instant, q *request, hop *nextHop, addresses *packet.AddressPair) {
	destination, isKnown := r.Forwarder.FindDestination(hop.tenant, hop.mac)
	if !isKnown || q.vtep != nil && destination.GetRack().IsThirdParty() || hop.vni == q.vni && hop.mac == packet.GetSource(q.frame) {
		r.rejectFrame(now, q, node.DropNoRoute, packet.ICMPHostUnreachable)
		return
	}
	routed := flow{mac: hop.mac, tag: q.network.GetTag(), tenant: hop.tenant, destination: destination}
	if hop.isStable && q.vtep == nil && !r.IsTracing {
		r.cacheFlow(now, q, addresses, &routed)
	}
	r.forwardFlow(now, &routed, &packet.Packet{Frame: q.frame})
}

// forwardFlow rewrites p in place.
func (r *Router) forwardFlow(now fabric.Instant, routed *flow, p *packet.Packet) {
	r.Counters.Routed++
	packet.DecrementHopLimit(p.Frame)
	packet.SetMACs(p.Frame, routed.mac, routed.tag)
	p.VNI, p.Ingress, p.SourceRack = routed.tenant.VNI(), r.Config.RouterID, fabric.NoRack
	if routed.destination.GetRack().Link != nil {
		r.verifyDestination(now, p)
	}
	r.Forwarder.ForwardTo(now, p, &routed.destination)
}

// AdmitTunneledFrame reports false if p was routed in another network than the one that has its tenant segment here.
func (r *Router) AdmitTunneledFrame(now fabric.Instant, p *packet.Packet) bool {
	network := vrf.DecodeTag(packet.GetSource(p.Frame))
	if network == 0 {
		return true
	}
	if subnet := r.findSubnet(p.VNI); subnet == nil || subnet.Network != network {
		r.dropFrame(now, p.Frame, node.DropWrongNetwork)
		return false
	}
	r.verifyDestination(now, p)
	return true
}

func (r *Router) dropFrame(now fabric.Instant, frame []byte, reason node.DropReason) {
	r.Drops[reason]++
	r.Observer.ObserveDrop(now, frame, reason)
}

// Advance retries the frames that wait, and returns the next deadline.
func (r *Router) Advance(now fabric.Instant) fabric.Instant {
	if r.Networks.IsEmpty() {
		return fabric.Never
	}
	r.pollRacks(now)
	return min(r.advanceBuilds(now), r.advancePending(now))
}

// CountHeld returns the number of frames that wait for a host, or for the routes of their network.
func (r *Router) CountHeld() int { return r.pending.usage[0].frameCount + r.builds.frameCount }
