package forwarding

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/edge/paths"
	"bilvane.example/evpn/internal/edge/tenants"
	"bilvane.example/evpn/internal/replication/table"
)

// Destination is the location of a MAC, for a caller with a cache of its own. It is valid while the tenant segment is unchanged.
type Destination struct {
	route    route
	sequence fabric.Sequence
}

// GetRack returns the rack of the MAC.
func (destination *Destination) GetRack() *paths.Rack { return destination.route.rack }

// Prefetch starts to load what ForwardTo reads.
func (destination *Destination) Prefetch() {
	table.PrefetchHead(destination.route.rack)
	if nextHop := destination.route.nextHop; nextHop != nil {
		table.Prefetch(nextHop)
	}
}

// FindDestination looks up mac as RouteUnicast does.
func (f *Forwarder) FindDestination(tenant *tenants.Segment, mac fabric.MAC) (destination Destination, isKnown bool) {
	record, _ := tenant.Get(mac)
	location := f.getDestinationRack(&record)
	if location == fabric.NoRack {
		return destination, false
	}
	return Destination{route{rack: f.paths.GetOrCreateRack(location)}, record.Sequence}, true
}

// IsHeard is paths.Selector.IsRackHeard for the rack of destination. It usually reads only what ForwardTo does.
func (f *Forwarder) IsHeard(destination *Destination) bool {
	r := &destination.route
	return r.nextHop != nil && r.version == r.rack.Version && r.nextHop.IsReachable() || f.paths.IsRackHeard(r.rack)
}

// ForwardTo forwards p, a frame that this switch has routed.
func (f *Forwarder) ForwardTo(now fabric.Instant, p *packet.Packet, destination *Destination) {
	p.Kind, p.Rack, p.Sequence = packet.KindUnicast, destination.route.rack.ID, destination.sequence
	f.forwardOnRoute(now, p, &destination.route, now)
}

// SendVXLAN sends frame to a third-party switch.
func (f *Forwarder) SendVXLAN(vtep *paths.Remote, vni fabric.VNI, frame []byte) {
	f.sendVXLAN(vtep, &packet.Packet{VNI: vni, Frame: frame})
}

// RoutedVXLANHandler takes each frame that a third-party switch sends to this switch's Router's MAC.
type RoutedVXLANHandler func(now fabric.Instant, vtep *paths.Remote, vni fabric.VNI, frame []byte)

// SetRoutedVXLANHandler precedes the first datagram.
func (f *Forwarder) SetRoutedVXLANHandler(handler RoutedVXLANHandler) { f.onRoutedVXLAN = handler }
