package gateway

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/interop/rib"
)

const (
	refusalLogInterval = 10 * time.Second
	// singleActiveFlag is in the value of the ESI Label community (RFC 7432 section 7.5).
	singleActiveFlag = 1 << 40
)

// routeKey identifies one speaker's path of a route.
type routeKey struct {
	speaker fabric.RouterID
	// nlri is the RD and key, padded with zeros.
	nlri [bgp.MaxNLRILength]byte
}

// errNotShared marks a route that concerns only the standard speakers.
var errNotShared = errors.New("the route is in no shared tenant segment")

// HandlePathChange is the rib.Config.OnPathChange of the speakers. It only records the change. The RIB's
// best path is no basis, because it may be one that the gateway refuses.
func (g *Gateway) HandlePathChange(update rib.PathChange) {
	if update.NLRI.Type() == bgp.RouteEthernetSegment || update.Source == g.routerID {
		return
	}
	id := routeKey{speaker: update.Source}
	update.NLRI.AppendKey(id.nlri[:0])
	if routeType := update.NLRI.Type(); routeType == bgp.RoutePrefix || routeType == bgp.RouteMACIP {
		if g.reportRefusal(&update, g.externals.handlePrefixChange(&id, &update)); routeType == bgp.RoutePrefix {
			return
		}
	}
	replaced := g.importer.macRoutes[id]
	if g.importer.removeRoute(&id, update.ReceivedAt != 0); update.IsWithdrawn {
		return
	}
	route := update.NLRI.Decode()
	var err error
	if route.Type != bgp.RouteAutoDiscovery {
		err = g.addMACRoute(&id, &route, &update)
	} else if route.Tag == bgp.MaxEthernetTag {
		err = g.addSegmentRoute(&id, &route, &update)
	}
	if added := g.importer.macRoutes[id]; added != nil && replaced != nil && update.ReceivedAt == 0 {
		// The speaker has not repeated the route.
		added.doubtedAt = replaced.doubtedAt
	}
	g.reportRefusal(&update, err)
}

func (g *Gateway) reportRefusal(update *rib.PathChange, err error) {
	if err != nil && !errors.Is(err, errNotShared) {
		g.refuseRoute(fmt.Errorf("type %d from speaker %v: %w", update.NLRI.Type(), update.Source, err))
	}
}

func (g *Gateway) refuseRoute(cause error) {
	g.status.RefusedRoutes++
	if g.now >= g.importer.nextRefusalLogAt {
		g.importer.nextRefusalLogAt = g.now.Add(refusalLogInterval)
		g.logger.Warn("route not imported", "cause", cause)
	}
}

func (g *Gateway) findVTEP(update *rib.PathChange) (*vtep, error) {
	address, _ := netip.AddrFromSlice(update.NextHop)
	found := g.importer.vteps[fabric.RouterID(fabric.ConvertAddr(address))]
	switch {
	case found == nil:
		return nil, fmt.Errorf("next hop %v is not in gateway.vteps", address)
	case !slices.Contains(found.Speakers, update.Source):
		return nil, fmt.Errorf("%v is not among the speakers of VTEP %v", update.Source, address)
	case !hasCommunity(update.ExtendedCommunities, bgp.NewExtendedCommunity(bgp.KindEncapsulation, bgp.EncapsulationVXLAN)):
		return nil, errors.New("the route has no VXLAN encapsulation community")
	}
	return found, nil
}

// findSharingVTEP is findVTEP for a route in the shared VNI vni.
func (g *Gateway) findSharingVTEP(update *rib.PathChange, vni fabric.VNI, tag uint32) (*vtep, error) {
	from, err := g.findVTEP(update)
	switch {
	case err != nil:
		return nil, err
	case from.Segments != nil && !from.Segments.Contains(vni):
		return nil, fmt.Errorf("VNI %d is not in the segments of VTEP %v", vni, from.Address)
	case !g.hasRouteTarget(update.ExtendedCommunities, vni):
		return nil, fmt.Errorf("the route of VNI %d lacks the route target %d:%[1]d", vni, g.asn)
	case tag != 0:
		return nil, fmt.Errorf("the Ethernet tag is %d, expected 0", tag)
	}
	return from, nil
}

func hasCommunity(list bgp.ExtendedCommunities, expected bgp.ExtendedCommunity) bool {
	for index := range list.Len() {
		if list.At(index) == expected {
			return true
		}
	}
	return false
}

func (g *Gateway) addSegmentRoute(id *routeKey, route *bgp.Route, update *rib.PathChange) error {
	rack := g.importer.byESI[route.ESI]
	if rack == nil {
		return errNotShared
	}
	from, err := g.findVTEP(update)
	if err != nil {
		return err
	}
	member := rack.findAttachment(from)
	if member == nil {
		return fmt.Errorf("VTEP %v is not among the vteps of Ethernet segment %v", from.Address, rack.esi)
	}
	if label, _ := update.ExtendedCommunities.Find(bgp.KindESILabel); label.Value()&singleActiveFlag != 0 {
		return fmt.Errorf("ESI %v is single-active: remove it from gateway.ethernet_segments", rack.esi)
	}
	g.importer.segmentRoutes[*id] = member
	g.importer.countSegmentRoute(member, id.speaker, 1, update.ReceivedAt != 0)
	return nil
}

// addMACRoute adds a type 2 route, or a type 3 route as a path to the reserved MAC of its VTEP's rack.
func (g *Gateway) addMACRoute(id *routeKey, route *bgp.Route, update *rib.PathChange) error {
	var pmsi bgp.PMSI
	if route.Type == bgp.RouteMulticast {
		pmsi = findPMSI(update.Attributes)
		route.Label = pmsi.Label
	}
	key := fabric.Key{VNI: fabric.VNI(route.Label), MAC: fabric.DecodeMAC(route.MAC[:])}
	if !g.segments.Contains(key.VNI) {
		return errNotShared
	}
	from, err := g.findSharingVTEP(update, key.VNI, route.Tag)
	if err != nil {
		return err
	}
	added := &path{key: key, vtep: from, rack: from.Rack, receivedAt: update.ReceivedAt, isStale: update.IsStale}
	if route.Type == bgp.RouteMulticast {
		if pmsi.Endpoint != fabric.IPv4(from.Address).Addr() {
			return fmt.Errorf("the PMSI tunnel has type %d and endpoint %v, expected ingress replication to %v", pmsi.TunnelType, pmsi.Endpoint, from.Address)
		}
		added.key.MAC, added.mobility = packet.GetRackMAC(from.Rack), fabric.StickyMobility
	} else {
		if !packet.IsValidKey(key) {
			return fmt.Errorf("%v is not the address of a host", key.MAC)
		}
		added.mobility = fabric.ConvertMobility(update.ExtendedCommunities.GetMobility())
		if route.IP.Is4() && fabric.IP(route.IP.As16()).IsUnicast() {
			// With any other IP the route still locates its MAC.
			added.ip = route.IP
		}
		if rack := g.importer.byESI[route.ESI]; rack != nil && rack.findAttachment(from) != nil {
			added.rack = rack.id
		}
	}
	g.importer.addPath(id, added)
	return nil
}

// findPMSI returns the zero value if the encoded attributes have none.
func findPMSI(attributes []byte) bgp.PMSI {
	for len(attributes) > 0 {
		attribute, rest, _ := bgp.SplitAttribute(attributes)
		if attributes = rest; attribute.Type == bgp.AttributePMSI {
			pmsi, _ := bgp.ParsePMSI(attribute.Value)
			return pmsi
		}
	}
	return bgp.PMSI{}
}

// hasRouteTarget also accepts the target that FRR derives from the low 16 bits of a 4-octet AS number.
func (g *Gateway) hasRouteTarget(communities bgp.ExtendedCommunities, vni fabric.VNI) bool {
	target := g.getRouteTarget(vni)
	return hasCommunity(communities, target) || hasCommunity(communities, target.GetDerivedTarget())
}
