package bgp

import (
	"encoding/binary"
	"math"
	"net/netip"
)

// RouteType is the first byte of an EVPN NLRI.
type RouteType uint8

// The route types of RFC 7432 and RFC 9136.
const (
	RouteAutoDiscovery RouteType = iota + 1
	RouteMACIP
	RouteMulticast
	RouteEthernetSegment
	RoutePrefix
)

// MaxEthernetTag marks an auto-discovery route as per Ethernet segment.
const MaxEthernetTag = math.MaxUint32

// MaxNLRILength is the size of the longest known route, type 5 for IPv6.
const MaxNLRILength = 60

// Offsets in an NLRI, counted from its type byte.
const (
	offsetRD      = 2
	offsetESI     = 10
	offsetTag     = 20
	offsetPayload = 24
	// Of type 2.
	offsetIPLength = 31
)

// RD is a route distinguisher (RFC 4364 section 4.2).
type RD uint64

// NewASRD returns the type 0 RD asn:number.
func NewASRD(asn uint16, number uint32) RD { return RD(asn)<<32 | RD(number) }

// NewIPv4RD returns the type 1 RD address:number.
func NewIPv4RD(address uint32, number uint16) RD { return 1<<48 | RD(address)<<16 | RD(number) }

// NLRI is one encoded EVPN route, type and length bytes included, that SplitNLRI accepted.
type NLRI []byte

// SplitNLRI splits the first route off data, which is not empty. A route of an unknown type is
// not an error: the caller skips it (RFC 7606 section 5.4).
func SplitNLRI(data []byte) (nlri NLRI, rest []byte, err error) {
	if len(data) < 2 || len(data) < 2+int(data[1]) {
		return nil, nil, NewNotification(ErrorInvalidNetwork, "EVPN route of type %d overruns its attribute", data[0])
	}
	end := 2 + int(data[1])
	if nlri = data[:end]; !nlri.hasValidLengths() {
		return nil, nil, NewNotification(ErrorInvalidNetwork, "EVPN route of type %d and length %d has an invalid length field", data[0], data[1])
	}
	return nlri, data[end:], nil
}

func (nlri NLRI) hasValidLengths() bool {
	switch length := len(nlri) - 2; nlri.Type() {
	case RouteAutoDiscovery:
		return length == 25
	case RouteMACIP:
		if length < 33 || nlri[offsetPayload] != 48 {
			return false
		}
		bits := int(nlri[offsetIPLength])
		return (bits == 0 || bits == 32 || bits == 128) && (length == 33+bits/8 || length == 36+bits/8)
	case RouteMulticast:
		return (length == 17 && nlri[14] == 32) || (length == 29 && nlri[14] == 128)
	case RouteEthernetSegment:
		return (length == 23 && nlri[20] == 32) || (length == 35 && nlri[20] == 128)
	case RoutePrefix:
		return (length == 34 && nlri[offsetPayload] <= 32) || (length == 58 && nlri[offsetPayload] <= 128)
	}
	return true
}

// Type returns the route type.
func (nlri NLRI) Type() RouteType { return RouteType(nlri[0]) }

// IsKnown reports whether the route type is 1 to 5. The methods below require it.
func (nlri NLRI) IsKnown() bool {
	return nlri.Type() >= RouteAutoDiscovery && nlri.Type() <= RoutePrefix
}

// IsPerSegment reports whether the route is a per-ES auto-discovery or an Ethernet segment route.
func (nlri NLRI) IsPerSegment() bool {
	return nlri.Type() == RouteEthernetSegment ||
		(nlri.Type() == RouteAutoDiscovery && binary.BigEndian.Uint32(nlri[offsetTag:]) == MaxEthernetTag)
}

// AppendKey appends the route with every field outside its RD and key set to zero, and without a
// second label. The result identifies the route, and is the form in which to withdraw it.
func (nlri NLRI) AppendKey(buffer []byte) []byte {
	start := len(buffer)
	buffer = append(buffer, nlri...)
	key := buffer[start:]
	switch nlri.Type() {
	case RouteAutoDiscovery:
		clear(key[offsetPayload:])
	case RouteMACIP:
		labelOffset := offsetIPLength + 1 + int(key[offsetIPLength])/8
		*(*[10]byte)(key[offsetESI:]), *(*[3]byte)(key[labelOffset:]) = [10]byte{}, [3]byte{}
		key[1] = byte(labelOffset + 1)
		return buffer[:start+labelOffset+3]
	case RoutePrefix:
		clear(key[offsetESI:offsetTag])
		clear(key[offsetPayload+1+nlri.getPrefixSize():])
	}
	return buffer
}

// IsHostRoute reports whether nlri locates one host: a type 2 route, or a type 5 route whose prefix is a whole address.
func (nlri NLRI) IsHostRoute() bool {
	return nlri.Type() == RouteMACIP || nlri.Type() == RoutePrefix && int(nlri[offsetPayload]) == 8*nlri.getPrefixSize()
}

func (nlri NLRI) getPrefixSize() int { return (len(nlri) - offsetPayload - 4) / 2 }

// CheckRoute returns a WithdrawError if nlri, advertised by update, has an invalid field or lacks
// an attribute that its type requires. An ESI is opaque, and any value is valid.
func (update *Update) CheckRoute(nlri NLRI) error {
	switch {
	case nlri.Type() == RouteMulticast && !update.HasPMSI:
		return WithdrawError("type 3 route has no PMSI Tunnel attribute")
	case nlri.Type() == RoutePrefix:
		return update.checkOverlayIndex(nlri.Decode())
	}
	return nil
}

// checkOverlayIndex applies RFC 9136 section 3.2, by which a gateway IP makes the Router's MAC irrelevant.
func (update *Update) checkOverlayIndex(route Route) error {
	const groupBit = 1 << 40
	hasESI, hasGateway := route.ESI != [10]byte{}, !route.Gateway.IsUnspecified()
	routerMAC, _ := update.ExtendedCommunities.Find(KindRouterMAC)
	switch {
	case hasESI && hasGateway:
		return WithdrawError("type 5 route has both an ESI and a gateway IP")
	case hasGateway:
	case routerMAC.Value()&groupBit != 0:
		return WithdrawError("type 5 route has a multicast or broadcast Router's MAC")
	case !hasESI && routerMAC.Value() == 0 && route.Label == 0:
		return WithdrawError("type 5 route has no ESI, gateway IP, Router's MAC or label")
	}
	return nil
}

// Route holds the fields of any known route type. Those that the type lacks are zero.
type Route struct {
	Type RouteType
	RD   RD
	ESI  [10]byte
	Tag  uint32
	MAC  [6]byte
	// IP is the host address of type 2, if any, the originator of types 3 and 4, or the prefix.
	IP           netip.Addr
	PrefixLength uint8
	// Gateway has the address family of IP in a type 5 route.
	Gateway netip.Addr
	// Label and Label2 hold all 24 bits of the field.
	Label     uint32
	Label2    uint32
	HasLabel2 bool
}

// Decode returns the route's fields.
func (nlri NLRI) Decode() Route {
	route := Route{Type: nlri.Type(), RD: RD(binary.BigEndian.Uint64(nlri[offsetRD:]))}
	if route.Type == RouteMulticast {
		route.Tag = binary.BigEndian.Uint32(nlri[10:])
		route.IP, _ = netip.AddrFromSlice(nlri[15:])
		return route
	}
	route.ESI = [10]byte(nlri[offsetESI:])
	if route.Type == RouteEthernetSegment {
		route.IP, _ = netip.AddrFromSlice(nlri[21:])
		return route
	}
	route.Tag = binary.BigEndian.Uint32(nlri[offsetTag:])
	rest := nlri[offsetPayload:]
	switch route.Type {
	case RouteMACIP:
		end := 8 + int(rest[7])/8
		route.MAC = [6]byte(rest[1:])
		route.IP, _ = netip.AddrFromSlice(rest[8:end])
		rest = rest[end:]
	case RoutePrefix:
		size := nlri.getPrefixSize()
		route.PrefixLength = rest[0]
		route.IP, _ = netip.AddrFromSlice(rest[1 : 1+size])
		route.Gateway, _ = netip.AddrFromSlice(rest[1+size : 1+2*size])
		rest = rest[1+2*size:]
	}
	route.Label = DecodeUint24(rest)
	if route.HasLabel2 = len(rest) > 3; route.HasLabel2 {
		route.Label2 = DecodeUint24(rest[3:])
	}
	return route
}

// AppendTo appends the NLRI.
func (route *Route) AppendTo(buffer []byte) []byte {
	start := len(buffer)
	buffer = binary.BigEndian.AppendUint64(append(buffer, byte(route.Type), 0), uint64(route.RD))
	if route.Type != RouteMulticast {
		buffer = append(buffer, route.ESI[:]...)
	}
	if route.Type != RouteEthernetSegment {
		buffer = binary.BigEndian.AppendUint32(buffer, route.Tag)
	}
	if route.Type == RouteMACIP {
		buffer = append(append(buffer, 48), route.MAC[:]...)
	}
	if route.Type == RoutePrefix {
		buffer = appendAddress(appendAddress(append(buffer, route.PrefixLength), route.IP), route.Gateway)
	} else if route.Type != RouteAutoDiscovery {
		buffer = appendAddress(append(buffer, byte(route.IP.BitLen())), route.IP)
	}
	if route.Type != RouteMulticast && route.Type != RouteEthernetSegment {
		buffer = AppendUint24(buffer, route.Label)
	}
	if route.HasLabel2 {
		buffer = AppendUint24(buffer, route.Label2)
	}
	buffer[start+1] = byte(len(buffer) - start - 2)
	return buffer
}
