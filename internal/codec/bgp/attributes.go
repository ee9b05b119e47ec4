package bgp

import (
	"encoding/binary"
	"math"
	"net/netip"
)

// AttributeType is the type code of a path attribute.
type AttributeType uint8

// The attribute types that this package validates.
const (
	AttributeOrigin              AttributeType = 1
	AttributeASPath              AttributeType = 2
	AttributeNextHop             AttributeType = 3
	AttributeMED                 AttributeType = 4
	AttributeLocalPreference     AttributeType = 5
	AttributeAtomicAggregate     AttributeType = 6
	AttributeAggregator          AttributeType = 7
	AttributeCommunities         AttributeType = 8
	AttributeOriginatorID        AttributeType = 9
	AttributeClusterList         AttributeType = 10
	AttributeReach               AttributeType = 14
	AttributeUnreach             AttributeType = 15
	AttributeExtendedCommunities AttributeType = 16
	AttributeAS4Path             AttributeType = 17
	AttributeAS4Aggregator       AttributeType = 18
	AttributePMSI                AttributeType = 22
	AttributeTunnelEncapsulation AttributeType = 23
	AttributeIPv6Communities     AttributeType = 25
	AttributeLargeCommunities    AttributeType = 32
	AttributePrefixSID           AttributeType = 40
	AttributeSet                 AttributeType = 128
	// AttributeDevelopment is reserved for development (RFC 2042). Its value is not validated.
	AttributeDevelopment AttributeType = 255
)

// Attribute flags.
const (
	FlagOptional       = 0x80
	FlagTransitive     = 0x40
	FlagPartial        = 0x20
	flagExtendedLength = 0x10
)

// DefaultLocalPreference is the customary value of LOCAL_PREF.
const DefaultLocalPreference = 100

// The well-known communities of long-lived graceful restart (RFC 9494), and of RFC 1997.
const (
	CommunityStale       uint32 = 0xffff0006
	CommunityNoLongLived uint32 = 0xffff0007
	CommunityNoExport    uint32 = 0xffffff01
	CommunityNoAdvertise uint32 = 0xffffff02
)

// attributeFlags holds the optional and transitive flags of each known type, and zero for others.
var attributeFlags = [256]uint8{
	AttributeOrigin:              FlagTransitive,
	AttributeASPath:              FlagTransitive,
	AttributeNextHop:             FlagTransitive,
	AttributeMED:                 FlagOptional,
	AttributeLocalPreference:     FlagTransitive,
	AttributeAtomicAggregate:     FlagTransitive,
	AttributeAggregator:          FlagOptional | FlagTransitive,
	AttributeCommunities:         FlagOptional | FlagTransitive,
	AttributeOriginatorID:        FlagOptional,
	AttributeClusterList:         FlagOptional,
	AttributeReach:               FlagOptional,
	AttributeUnreach:             FlagOptional,
	AttributeExtendedCommunities: FlagOptional | FlagTransitive,
	AttributePMSI:                FlagOptional | FlagTransitive,
	AttributeTunnelEncapsulation: FlagOptional | FlagTransitive,
	AttributeIPv6Communities:     FlagOptional | FlagTransitive,
	AttributeLargeCommunities:    FlagOptional | FlagTransitive,
	AttributeSet:                 FlagOptional | FlagTransitive,
}

// Attribute is one path attribute. Flags never has the extended length flag.
type Attribute struct {
	Flags uint8
	Type  AttributeType
	Value []byte
}

// NewAttribute returns an attribute of a known type, with the flags that the type requires.
func NewAttribute(attributeType AttributeType, value []byte) Attribute {
	return Attribute{Flags: attributeFlags[attributeType], Type: attributeType, Value: value}
}

// IsKnown reports whether the type is a standard one that this package names.
func (attribute Attribute) IsKnown() bool { return attributeFlags[attribute.Type] != 0 }

// AppendTo appends the attribute with the shortest length field.
func (attribute Attribute) AppendTo(buffer []byte) []byte {
	if len(attribute.Value) > math.MaxUint8 {
		buffer = AppendAttributeHeader(buffer, attribute.Flags, attribute.Type, len(attribute.Value))
	} else {
		buffer = append(buffer, attribute.Flags, byte(attribute.Type), byte(len(attribute.Value)))
	}
	return append(buffer, attribute.Value...)
}

// AttributeHeaderLength is the size of an attribute header with a 2-byte length field.
const AttributeHeaderLength = 4

// AppendAttributeHeader appends a header with a 2-byte length field.
func AppendAttributeHeader(buffer []byte, flags uint8, attributeType AttributeType, length int) []byte {
	return append(buffer, flags|flagExtendedLength, byte(attributeType), byte(length>>8), byte(length))
}

// SplitAttribute splits the first attribute off data, which is not empty.
func SplitAttribute(data []byte) (attribute Attribute, rest []byte, isValid bool) {
	value, rest, isValid := splitTLV(data[1:], 1+int(data[0]&flagExtendedLength)>>4)
	if !isValid {
		return Attribute{}, nil, false
	}
	return Attribute{Flags: data[0] & (FlagOptional | FlagTransitive | FlagPartial), Type: AttributeType(data[1]), Value: value}, rest, true
}

// AppendInternalAttributes appends the mandatory attributes of a route that an iBGP speaker
// originates: ORIGIN IGP, an empty AS_PATH and the default LOCAL_PREF.
func AppendInternalAttributes(buffer []byte) []byte {
	return AppendAttributesWithPreference(buffer, DefaultLocalPreference)
}

// AppendAttributesWithPreference is AppendInternalAttributes with localPreference as the LOCAL_PREF.
func AppendAttributesWithPreference(buffer []byte, localPreference uint32) []byte {
	return binary.BigEndian.AppendUint32(append(buffer,
		FlagTransitive, byte(AttributeOrigin), 1, 0,
		FlagTransitive, byte(AttributeASPath), 0,
		FlagTransitive, byte(AttributeLocalPreference), 4), localPreference)
}

// ContainsUint32 reports whether a list of communities or cluster IDs contains element.
func ContainsUint32(list []byte, element uint32) bool {
	for ; len(list) >= 4; list = list[4:] {
		if binary.BigEndian.Uint32(list) == element {
			return true
		}
	}
	return false
}

// measureASPath returns the length of a 4-octet AS_PATH for route selection, and its first AS.
func measureASPath(value []byte) (length int, neighborAS uint32, isValid bool) {
	const segmentSet, segmentSequence, segmentConfederationSet = 1, 2, 4
	for len(value) > 0 {
		if len(value) < 2 || value[0] == 0 || value[0] > segmentConfederationSet || value[1] == 0 || len(value) < 2+4*int(value[1]) {
			return 0, 0, false
		}
		switch value[0] {
		case segmentSet:
			length++
		case segmentSequence:
			if length == 0 {
				neighborAS = binary.BigEndian.Uint32(value[2:])
			}
			length += int(value[1])
		}
		value = value[2+4*int(value[1]):]
	}
	return length, neighborAS, true
}

// TunnelIngressReplication is the PMSI tunnel type that VXLAN and Geneve use.
const TunnelIngressReplication = 6

// PMSI is the PMSI Tunnel attribute (RFC 6514 section 5).
type PMSI struct {
	Flags      uint8
	TunnelType uint8
	Label      uint32
	// Endpoint is set only for ingress replication.
	Endpoint netip.Addr
}

// ParsePMSI parses an attribute value.
func ParsePMSI(value []byte) (PMSI, error) {
	if len(value) < 5 {
		return PMSI{}, WithdrawError("PMSI Tunnel attribute is shorter than 5 bytes")
	}
	pmsi := PMSI{Flags: value[0], TunnelType: value[1], Label: DecodeUint24(value[2:])}
	if pmsi.TunnelType == TunnelIngressReplication {
		var isValid bool
		if pmsi.Endpoint, isValid = netip.AddrFromSlice(value[5:]); !isValid {
			return PMSI{}, WithdrawError("PMSI Tunnel endpoint is neither 4 nor 16 bytes")
		}
	}
	return pmsi, nil
}

// AppendTo appends the whole attribute.
func (pmsi PMSI) AppendTo(buffer []byte) []byte {
	buffer = append(buffer, attributeFlags[AttributePMSI], byte(AttributePMSI), byte(5+pmsi.Endpoint.BitLen()/8), pmsi.Flags, pmsi.TunnelType)
	return appendAddress(AppendUint24(buffer, pmsi.Label), pmsi.Endpoint)
}

// appendAddress appends 0, 4 or 16 bytes.
func appendAddress(buffer []byte, address netip.Addr) []byte {
	octets := address.As16()
	return append(buffer, octets[16-address.BitLen()/8:]...)
}
