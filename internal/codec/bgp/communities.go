package bgp

import (
	"encoding/binary"
	"fmt"
	"math"
	"net/netip"
	"strconv"
	"strings"
)

// ExtendedCommunity is a CommunityKind followed by a 6-byte value (RFC 4360).
type ExtendedCommunity uint64

// CommunityKind is the type and sub-type of an extended community.
type CommunityKind uint16

// The extended communities of EVPN.
const (
	KindTargetTwoOctetAS  CommunityKind = 0x0002
	KindTargetIPv4        CommunityKind = 0x0102
	KindTargetFourOctetAS CommunityKind = 0x0202
	KindEncapsulation     CommunityKind = 0x030c
	KindDefaultGateway    CommunityKind = 0x030d
	KindMobility          CommunityKind = 0x0600
	KindESILabel          CommunityKind = 0x0601
	KindESImport          CommunityKind = 0x0602
	KindRouterMAC         CommunityKind = 0x0603
	KindNeighborFlags     CommunityKind = 0x0608
)

// Tunnel types, the value of KindEncapsulation.
const (
	EncapsulationVXLAN  = 8
	EncapsulationGeneve = 19
)

const communityValueMask = 1<<48 - 1

// NewExtendedCommunity combines kind with the lower 6 bytes of value.
func NewExtendedCommunity(kind CommunityKind, value uint64) ExtendedCommunity {
	return ExtendedCommunity(uint64(kind)<<48 | value&communityValueMask)
}

// NewRouteTarget returns asn:number in the only format that has room for a VNI.
func NewRouteTarget(asn uint16, number uint32) ExtendedCommunity {
	return NewExtendedCommunity(KindTargetTwoOctetAS, uint64(asn)<<32|uint64(number))
}

// GetDerivedTarget returns the route target that FRR derives in place of community, if that is one with a 4-octet AS
// number: it keeps the low 16 bits. Any other community is returned unchanged.
func (community ExtendedCommunity) GetDerivedTarget() ExtendedCommunity {
	if community.Kind() != KindTargetFourOctetAS {
		return community
	}
	return NewRouteTarget(uint16(community>>16), uint32(uint16(community)))
}

// NewMobility returns a MAC Mobility community without the sticky flag (RFC 7432 section 7.7).
func NewMobility(sequence uint32) ExtendedCommunity {
	return NewExtendedCommunity(KindMobility, uint64(sequence))
}

// Kind returns the type and sub-type.
func (community ExtendedCommunity) Kind() CommunityKind { return CommunityKind(community >> 48) }

// Value returns the 6 bytes after the kind.
func (community ExtendedCommunity) Value() uint64 { return uint64(community) & communityValueMask }

// IsRouteTarget includes ES-Import, which RT constraint treats as one (RFC 7432 section 7.6).
func (community ExtendedCommunity) IsRouteTarget() bool {
	kind := community.Kind()
	return kind == KindTargetTwoOctetAS || kind == KindTargetIPv4 || kind == KindTargetFourOctetAS || kind == KindESImport
}

// ExtendedCommunities is the value of the attribute.
type ExtendedCommunities []byte

// Len returns the number of communities.
func (list ExtendedCommunities) Len() int { return len(list) / 8 }

// At returns the community at index.
func (list ExtendedCommunities) At(index int) ExtendedCommunity {
	return ExtendedCommunity(binary.BigEndian.Uint64(list[8*index:]))
}

// Find returns the first community of kind, which is the one that counts if there are several.
func (list ExtendedCommunities) Find(kind CommunityKind) (ExtendedCommunity, bool) {
	for index := range list.Len() {
		if community := list.At(index); community.Kind() == kind {
			return community, true
		}
	}
	return 0, false
}

// FindSegmentTarget returns the ES-Import target of a route that has no other kind of route target, and so belongs to no
// tenant segment: a type 4 route (RFC 7432 section 8.1.1).
func (list ExtendedCommunities) FindSegmentTarget() (target ExtendedCommunity, isFound bool) {
	for index := range list.Len() {
		if community := list.At(index); community.IsRouteTarget() && community.Kind() != KindESImport {
			return 0, false
		}
	}
	return list.Find(KindESImport)
}

// GetMobility returns the MAC Mobility sequence number, which is zero if absent, and sticky flag.
func (list ExtendedCommunities) GetMobility() (sequence uint32, isSticky bool) {
	community, _ := list.Find(KindMobility)
	return uint32(community), community>>40&1 != 0
}

// AppendExtendedCommunities appends the whole attribute.
func AppendExtendedCommunities(buffer []byte, communities ...ExtendedCommunity) []byte {
	buffer = AppendAttributeHeader(buffer, attributeFlags[AttributeExtendedCommunities], AttributeExtendedCommunities, 8*len(communities))
	for _, community := range communities {
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(community))
	}
	return buffer
}

// RouteTarget is a route target in a configuration file, written ASN:NUMBER or IPV4:NUMBER.
type RouteTarget ExtendedCommunity

// MarshalText implements encoding.TextMarshaler.
func (target RouteTarget) MarshalText() ([]byte, error) {
	switch ExtendedCommunity(target).Kind() {
	case KindTargetIPv4:
		return fmt.Appendf(nil, "%d.%d.%d.%d:%d", uint8(target>>40), uint8(target>>32), uint8(target>>24), uint8(target>>16), uint16(target)), nil
	case KindTargetFourOctetAS:
		return fmt.Appendf(nil, "%d:%d", uint32(target>>16), uint16(target)), nil
	}
	return fmt.Appendf(nil, "%d:%d", uint16(target>>32), uint32(target)), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (target *RouteTarget) UnmarshalText(text []byte) error {
	administrator, numberText, _ := strings.Cut(strings.TrimSpace(string(text)), ":")
	kind, numberBits := KindTargetTwoOctetAS, 32
	prefix, prefixErr := strconv.ParseUint(administrator, 10, 32)
	if address, err := netip.ParseAddr(administrator); err == nil {
		kind, numberBits, prefix, prefixErr = KindTargetIPv4, 16, uint64(binary.BigEndian.Uint32(address.AsSlice())), nil
	} else if prefix > math.MaxUint16 {
		kind, numberBits = KindTargetFourOctetAS, 16
	}
	number, numberErr := strconv.ParseUint(numberText, 10, numberBits)
	if prefixErr != nil || numberErr != nil {
		return fmt.Errorf("invalid route target %q: expected ASN:NUMBER or IPV4:NUMBER in 6 bytes, such as 65000:100", text)
	}
	*target = RouteTarget(NewExtendedCommunity(kind, prefix<<numberBits|number))
	return nil
}
