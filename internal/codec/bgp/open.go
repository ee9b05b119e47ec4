package bgp

import (
	"bytes"
	"encoding/binary"
	"math"
)

const (
	protocolVersion       = 4
	openFixedLength       = 10
	parameterCapabilities = 2
	// parameterExtended introduces 2-byte parameter lengths (RFC 9072).
	parameterExtended = 255

	// ASTrans replaces an AS number that does not fit in 2 bytes (RFC 6793).
	ASTrans = 23456

	capabilityMultiprotocol   = 1
	capabilityRouteRefresh    = 2
	capabilityExtendedMessage = 6
	capabilityGracefulRestart = 64
	capabilityFourOctetAS     = 65
	capabilityLongLived       = 71

	flagRestarted    = 0x8000
	flagNotification = 0x4000
	restartTimeMask  = 0x0fff
	flagForwarding   = 0x80
)

// Open is an OPEN message.
type Open struct {
	// ASN is taken from the 4-octet AS capability if there is one.
	ASN         uint32
	HoldSeconds uint16
	RouterID    uint32
	Capabilities
}

// Capabilities holds the capabilities of one OPEN. Their encoding must not exceed 253 bytes.
type Capabilities struct {
	Families           []Family
	HasFourOctetAS     bool
	HasRouteRefresh    bool
	HasExtendedMessage bool
	// GracefulRestart is nil if the capability is absent.
	GracefulRestart *GracefulRestart
	// HasLongLived is the last-seen stamp of long-lived graceful restart (RFC 9494), even with no family.
	HasLongLived      bool
	LongLivedFamilies []RestartFamily
	Unknown           []RawCapability
}

// GracefulRestart is the capability of RFC 4724, with the N flag of RFC 8538.
type GracefulRestart struct {
	IsRestarted     bool
	HasNotification bool
	RestartSeconds  uint16
	Families        []RestartFamily
}

// RestartFamily is one family of either graceful restart capability.
type RestartFamily struct {
	Family           Family
	IsForwardingKept bool
	// StaleSeconds is used only by long-lived graceful restart.
	StaleSeconds uint32
}

// RawCapability is a capability that this package does not interpret.
type RawCapability struct {
	Code  uint8
	Value []byte
}

// ConvertToTwoOctetAS returns asn, or ASTrans if it does not fit.
func ConvertToTwoOctetAS(asn uint32) uint16 {
	if asn > math.MaxUint16 {
		return ASTrans
	}
	return uint16(asn)
}

// ParseOpen parses a message body. The result does not refer to body.
func ParseOpen(body []byte) (Open, error) {
	if len(body) < openFixedLength {
		return Open{}, NewNotification(ErrorBadLength, "OPEN body has length %d, expected at least %d", len(body), openFixedLength)
	}
	open := Open{
		ASN:         uint32(binary.BigEndian.Uint16(body[1:])),
		HoldSeconds: binary.BigEndian.Uint16(body[3:]),
		RouterID:    binary.BigEndian.Uint32(body[5:]),
	}
	switch {
	case body[0] != protocolVersion:
		return Open{}, NewNotification(ErrorUnsupportedVersion, "BGP version is %d, expected 4", body[0]).WithData(0, protocolVersion)
	case open.HoldSeconds == 1 || open.HoldSeconds == 2:
		return Open{}, NewNotification(ErrorBadHoldTime, "hold time is %d s, expected 0 or at least 3", open.HoldSeconds)
	case open.RouterID == 0:
		return Open{}, NewNotification(ErrorBadIdentifier, "BGP identifier is zero")
	}
	parameters, length, lengthSize := body[openFixedLength:], int(body[9]), 1
	if length != 0 && len(parameters) >= 3 && parameters[0] == parameterExtended {
		parameters, length, lengthSize = parameters[3:], int(binary.BigEndian.Uint16(parameters[1:])), 2
	}
	if length != len(parameters) {
		return Open{}, NewNotification(ErrorMalformedOpen, "optional parameters have length %d, declared %d", len(parameters), length)
	}
	for len(parameters) > 0 {
		value, rest, isValid := splitTLV(parameters, lengthSize)
		if !isValid {
			return Open{}, NewNotification(ErrorMalformedOpen, "optional parameter %d is truncated", parameters[0])
		}
		if parameters[0] != parameterCapabilities {
			return Open{}, NewNotification(ErrorUnsupportedParameter, "optional parameter %d is not supported", parameters[0])
		}
		if err := open.parseCapabilities(value); err != nil {
			return Open{}, err
		}
		parameters = rest
	}
	return open, nil
}

// splitTLV splits off an element with a 1-byte type and a length field of lengthSize bytes.
func splitTLV(data []byte, lengthSize int) (value, rest []byte, isValid bool) {
	start := 1 + lengthSize
	if len(data) < start {
		return nil, nil, false
	}
	end := start + int(data[lengthSize])
	if lengthSize == 2 {
		end += int(data[1]) << 8
	}
	if end > len(data) {
		return nil, nil, false
	}
	return data[start:end], data[end:], true
}

func (open *Open) parseCapabilities(data []byte) error {
	for len(data) > 0 {
		value, rest, isValid := splitTLV(data, 1)
		if !isValid || !open.parseCapability(data[0], value) {
			return NewNotification(ErrorMalformedOpen, "capability %d has an invalid length", data[0])
		}
		data = rest
	}
	return nil
}

func (open *Open) parseCapability(code uint8, value []byte) (isValid bool) {
	switch code {
	case capabilityMultiprotocol:
		if len(value) != 4 {
			return false
		}
		open.Families = append(open.Families, Family(binary.BigEndian.Uint16(value))<<8|Family(value[3]))
	case capabilityRouteRefresh:
		open.HasRouteRefresh = true
	case capabilityExtendedMessage:
		open.HasExtendedMessage = true
	case capabilityFourOctetAS:
		if len(value) != 4 {
			return false
		}
		open.HasFourOctetAS, open.ASN = true, binary.BigEndian.Uint32(value)
	case capabilityGracefulRestart:
		if len(value)%4 != 2 {
			return false
		}
		field := binary.BigEndian.Uint16(value)
		open.GracefulRestart = &GracefulRestart{
			IsRestarted: field&flagRestarted != 0, HasNotification: field&flagNotification != 0,
			RestartSeconds: field & restartTimeMask, Families: parseRestartFamilies(value[2:], 4),
		}
	case capabilityLongLived:
		if len(value)%7 != 0 {
			return false
		}
		open.HasLongLived, open.LongLivedFamilies = true, parseRestartFamilies(value, 7)
	default:
		open.Unknown = append(open.Unknown, RawCapability{Code: code, Value: bytes.Clone(value)})
	}
	return true
}

func parseRestartFamilies(data []byte, entryLength int) (families []RestartFamily) {
	for ; len(data) > 0; data = data[entryLength:] {
		family := RestartFamily{Family: decodeFamily(data), IsForwardingKept: data[3]&flagForwarding != 0}
		if entryLength > 4 {
			family.StaleSeconds = DecodeUint24(data[4:])
		}
		families = append(families, family)
	}
	return families
}

func appendRestartFamilies(buffer []byte, families []RestartFamily, hasStaleTime bool) []byte {
	for _, family := range families {
		var flags byte
		if family.IsForwardingKept {
			flags = flagForwarding
		}
		buffer = append(AppendUint24(buffer, uint32(family.Family)), flags)
		if hasStaleTime {
			buffer = AppendUint24(buffer, family.StaleSeconds)
		}
	}
	return buffer
}

// AppendTo appends the whole message.
func (open *Open) AppendTo(buffer []byte) []byte {
	start := len(buffer)
	buffer = append(BeginMessage(buffer, TypeOpen), protocolVersion)
	buffer = binary.BigEndian.AppendUint16(buffer, ConvertToTwoOctetAS(open.ASN))
	buffer = binary.BigEndian.AppendUint16(buffer, open.HoldSeconds)
	buffer = binary.BigEndian.AppendUint32(buffer, open.RouterID)
	if capabilities := open.EncodeCapabilities(); len(capabilities) == 0 {
		buffer = append(buffer, 0)
	} else {
		buffer = append(buffer, byte(len(capabilities)+2), parameterCapabilities, byte(len(capabilities)))
		buffer = append(buffer, capabilities...)
	}
	EndMessage(buffer[start:])
	return buffer
}

// EncodeCapabilities returns the capabilities as they appear in the optional parameter.
func (open *Open) EncodeCapabilities() (encoded []byte) {
	addCapability := func(code uint8, value ...byte) { encoded = append(append(encoded, code, byte(len(value))), value...) }
	for _, family := range open.Families {
		addCapability(capabilityMultiprotocol, byte(family>>16), byte(family>>8), 0, byte(family))
	}
	if open.HasRouteRefresh {
		addCapability(capabilityRouteRefresh)
	}
	if open.HasExtendedMessage {
		addCapability(capabilityExtendedMessage)
	}
	if open.HasFourOctetAS {
		addCapability(capabilityFourOctetAS, binary.BigEndian.AppendUint32(nil, open.ASN)...)
	}
	if restart := open.GracefulRestart; restart != nil {
		field := restart.RestartSeconds & restartTimeMask
		if restart.IsRestarted {
			field |= flagRestarted
		}
		if restart.HasNotification {
			field |= flagNotification
		}
		addCapability(capabilityGracefulRestart, appendRestartFamilies(binary.BigEndian.AppendUint16(nil, field), restart.Families, false)...)
	}
	if open.HasLongLived {
		addCapability(capabilityLongLived, appendRestartFamilies(nil, open.LongLivedFamilies, true)...)
	}
	for _, capability := range open.Unknown {
		addCapability(capability.Code, capability.Value...)
	}
	return encoded
}
