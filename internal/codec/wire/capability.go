package wire

import (
	"encoding/binary"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
)

// CapabilityCode is the code of the fabric capability, from the experimental range (RFC 8810).
const CapabilityCode = 239

const (
	// capabilityMagic tells the fabric capability from another experiment with the same code.
	capabilityMagic = "EVPN"
	// capabilityLength excludes the fabric's name, which is the rest of the value.
	capabilityLength = len(capabilityMagic) + 10
)

// Encode returns the capability as it appears in OPEN.
func (capability *Capability) Encode() bgp.RawCapability {
	value := append([]byte(capabilityMagic), capability.Version, byte(capability.Role))
	value = binary.BigEndian.AppendUint16(value, uint16(capability.Site))
	return bgp.RawCapability{Code: CapabilityCode, Value: append(appendEndpoint(value, capability.Endpoint), capability.Fabric...)}
}

// FindCapability returns the fabric capability among capabilities, or nil for a standard speaker.
// The error is a *bgp.Notification.
func FindCapability(capabilities []bgp.RawCapability) (*Capability, error) {
	const magicLength = len(capabilityMagic)
	for _, raw := range capabilities {
		if raw.Code != CapabilityCode || len(raw.Value) <= magicLength || string(raw.Value[:magicLength]) != capabilityMagic {
			continue
		}
		value := raw.Value[magicLength:]
		if value[0] != Version {
			return nil, bgp.NewNotification(bgp.ErrorUnsupportedCapability,
				"peer has fabric protocol version %d, expected %d: run the same release on both nodes", value[0], Version,
			)
		}
		if len(raw.Value) < capabilityLength || (Role(value[1]) != RoleSwitch && Role(value[1]) != RoleReflector) {
			return nil, bgp.NewNotification(bgp.ErrorMalformedOpen, "fabric capability %x has an invalid length or role", raw.Value)
		}
		return &Capability{
			Version: value[0], Role: Role(value[1]),
			Site: fabric.SiteID(binary.BigEndian.Uint16(value[2:])), Endpoint: decodeEndpoint(value[4:]), Fabric: fabric.Name(raw.Value[capabilityLength:]),
		}, nil
	}
	return nil, nil
}

func appendEndpoint(buffer []byte, endpoint fabric.Endpoint) []byte {
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(buffer, uint32(endpoint.IP)), endpoint.Port)
}

func decodeEndpoint(data []byte) fabric.Endpoint {
	return fabric.Endpoint{IP: fabric.IPv4(binary.BigEndian.Uint32(data)), Port: binary.BigEndian.Uint16(data[4:])}
}
