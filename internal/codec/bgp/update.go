package bgp

import "encoding/binary"

// Update is a parsed UPDATE from an iBGP peer that uses 4-octet AS numbers. Its slices are views
// into the message. IPv4 unicast routes are ignored, because that family is never negotiated.
type Update struct {
	// ReachFamily and UnreachFamily are zero if the attribute is absent.
	ReachFamily, UnreachFamily Family
	NextHop                    []byte
	Reach, Unreach             []byte

	// Attributes lists the others in message order, without repeated and discarded ones.
	Attributes []Attribute
	// DiscardedType is the type of the last attribute that was repeated, or discarded as invalid, or zero.
	DiscardedType AttributeType

	Origin          uint8
	ASPathLength    int
	NeighborAS      uint32
	MED             uint32
	LocalPreference uint32
	// OriginatorID is zero if absent.
	OriginatorID        uint32
	ClusterList         []byte
	Communities         []byte
	ExtendedCommunities ExtendedCommunities
	HasPMSI             bool
}

// Parse overwrites update with a message body, reusing the storage of Attributes. After a
// WithdrawError, the families, Reach and Unreach are valid.
func (update *Update) Parse(body []byte) error {
	*update = Update{Attributes: update.Attributes[:0]}
	data, err := findAttributes(body)
	if err != nil {
		return err
	}
	var seen [4]uint64
	var withdrawError error
	for len(data) > 0 {
		attribute, rest, isValid := SplitAttribute(data)
		if !isValid {
			// Treat-as-withdraw needs the NLRI, which may be in the part that cannot be parsed.
			if update.ReachFamily == 0 && update.UnreachFamily == 0 {
				return NewNotification(ErrorMalformedAttributes, "an attribute overruns the remaining %d bytes", len(data))
			}
			return WithdrawError("an attribute overruns the attribute list")
		}
		encoded := data[:len(data)-len(rest)]
		data = rest
		word, bit := attribute.Type/64, uint64(1)<<(attribute.Type%64)
		isRepeated := seen[word]&bit != 0
		seen[word] |= bit
		switch isMultiprotocol := attribute.Type == AttributeReach || attribute.Type == AttributeUnreach; {
		case isMultiprotocol && isRepeated:
			return NewNotification(ErrorMalformedAttributes, "attribute %d is repeated", attribute.Type)
		case isMultiprotocol:
			if notification := update.parseMultiprotocol(attribute); notification != nil {
				return notification.WithData(encoded...)
			}
		case isRepeated:
			update.DiscardedType = attribute.Type
		case withdrawError == nil:
			withdrawError = update.parseAttribute(attribute)
		}
	}
	const mandatory = 1<<AttributeOrigin | 1<<AttributeASPath | 1<<AttributeLocalPreference
	if withdrawError == nil && len(update.Reach) > 0 && seen[0]&mandatory != mandatory {
		return WithdrawError("ORIGIN, AS_PATH or LOCAL_PREF is missing")
	}
	return withdrawError
}

func findAttributes(body []byte) ([]byte, error) {
	if len(body) >= 4 {
		if start := 4 + int(binary.BigEndian.Uint16(body)); start <= len(body) {
			if end := start + int(binary.BigEndian.Uint16(body[start-2:])); end <= len(body) {
				return body[start:end], nil
			}
		}
	}
	return nil, NewNotification(ErrorMalformedAttributes, "section lengths exceed the UPDATE body of %d bytes", len(body))
}

// parseMultiprotocol returns nil or an Optional Attribute Error, whose data is the attribute (RFC 4271 section 6.3).
func (update *Update) parseMultiprotocol(attribute Attribute) *Notification {
	value := attribute.Value
	switch {
	case len(value) < 3 || attribute.Flags&^FlagPartial != FlagOptional:
		return NewNotification(ErrorOptionalAttribute, "attribute %d has length %d and flags %#x", attribute.Type, len(value), attribute.Flags)
	case attribute.Type == AttributeUnreach:
		update.UnreachFamily, update.Unreach = decodeFamily(value), value[3:]
		return nil
	case len(value) < 5 || len(value) < 5+int(value[3]):
		return NewNotification(ErrorOptionalAttribute, "next hop overruns MP_REACH_NLRI of %d bytes", len(value))
	}
	family, length := decodeFamily(value), int(value[3])
	if (family == FamilyEVPN || family == FamilyConstraint) && length != 4 && length != 16 && length != 32 {
		return NewNotification(ErrorOptionalAttribute, "next hop has length %d, expected 4, 16 or 32", length)
	}
	update.ReachFamily, update.NextHop, update.Reach = family, value[4:4+length], value[5+length:]
	return nil
}

func (update *Update) parseAttribute(attribute Attribute) error {
	switch length := len(attribute.Value); {
	case attribute.Type == AttributeAS4Path, attribute.Type == AttributeAS4Aggregator, // RFC 6793 section 4.1.
		attribute.Type == AttributeAtomicAggregate && length != 0,
		attribute.Type == AttributeAggregator && length != 8,
		attribute.Type == AttributePrefixSID && !isPrefixSIDValid(attribute.Value): // RFC 8669 section 6.
		update.DiscardedType = attribute.Type
		return nil
	case !attribute.IsKnown():
		if attribute.Flags&FlagOptional == 0 {
			return WithdrawError("an unknown attribute is not optional")
		}
	case attribute.Type == AttributeNextHop:
		return nil
	case attribute.Flags&^FlagPartial != attributeFlags[attribute.Type]:
		return WithdrawError("an attribute's flags conflict with its type")
	default:
		if err := update.parseValue(attribute.Type, attribute.Value); err != nil {
			return err
		}
	}
	update.Attributes = append(update.Attributes, attribute)
	return nil
}

func (update *Update) parseValue(attributeType AttributeType, value []byte) error {
	switch attributeType {
	case AttributeOrigin:
		if len(value) != 1 || value[0] > 2 {
			return WithdrawError("ORIGIN is malformed")
		}
		update.Origin = value[0]
	case AttributeASPath:
		var isValid bool
		if update.ASPathLength, update.NeighborAS, isValid = measureASPath(value); !isValid {
			return WithdrawError("AS_PATH is malformed")
		}
	case AttributeMED:
		return parseUint32(&update.MED, value)
	case AttributeLocalPreference:
		return parseUint32(&update.LocalPreference, value)
	case AttributeOriginatorID:
		return parseUint32(&update.OriginatorID, value)
	case AttributeClusterList:
		update.ClusterList = value
		return checkListLength(value, 4)
	case AttributeCommunities:
		update.Communities = value
		return checkListLength(value, 4)
	case AttributeExtendedCommunities:
		update.ExtendedCommunities = value
		return checkListLength(value, 8)
	case AttributeLargeCommunities:
		return checkListLength(value, 12)
	case AttributeIPv6Communities:
		return checkListLength(value, 20)
	case AttributeTunnelEncapsulation:
		return checkTunnelEncapsulation(value)
	case AttributeSet:
		return checkAttributeSet(value)
	case AttributePMSI:
		_, err := ParsePMSI(value)
		update.HasPMSI = err == nil
		return err
	}
	return nil
}

func parseUint32(result *uint32, value []byte) error {
	if len(value) != 4 {
		return WithdrawError("MULTI_EXIT_DISC, LOCAL_PREF or ORIGINATOR_ID is not 4 bytes")
	}
	*result = binary.BigEndian.Uint32(value)
	return nil
}

func checkListLength(value []byte, elementLength int) error {
	if len(value) == 0 || len(value)%elementLength != 0 {
		return WithdrawError("a community or cluster list's length is not a positive multiple of its element length")
	}
	return nil
}

// FindAttribute returns the attribute of the given type from Attributes.
func (update *Update) FindAttribute(attributeType AttributeType) (Attribute, bool) {
	for _, attribute := range update.Attributes {
		if attribute.Type == attributeType {
			return attribute, true
		}
	}
	return Attribute{}, false
}

// IsEndOfRIB reports whether update is the End-of-RIB marker of UnreachFamily (RFC 4724 section 2).
func (update *Update) IsEndOfRIB() bool {
	return update.UnreachFamily != 0 && len(update.Unreach) == 0 && update.ReachFamily == 0 && len(update.Attributes) == 0
}

// Sizes of what BeginUnreach and BeginReach append. The latter adds the next hop.
const (
	UnreachOverhead = attributesOffset + AttributeHeaderLength + 3
	ReachOverhead   = UnreachOverhead + 2

	attributesOffset = HeaderLength + 4
)

// BeginReach starts an UPDATE with MP_REACH_NLRI first (RFC 7606 section 5.1). The caller appends
// the NLRI, calls EndNLRI, appends the other attributes and calls EndUpdate.
func BeginReach(buffer []byte, family Family, nextHop []byte) []byte {
	buffer = append(beginUpdate(buffer, AttributeReach, family), byte(len(nextHop)))
	return append(append(buffer, nextHop...), 0)
}

// BeginUnreach starts a withdrawal. The caller appends the NLRI, then calls EndNLRI and EndUpdate.
func BeginUnreach(buffer []byte, family Family) []byte {
	return beginUpdate(buffer, AttributeUnreach, family)
}

func beginUpdate(buffer []byte, attributeType AttributeType, family Family) []byte {
	buffer = append(BeginMessage(buffer, TypeUpdate), 0, 0, 0, 0)
	return AppendUint24(AppendAttributeHeader(buffer, FlagOptional, attributeType, 0), uint32(family))
}

// EndNLRI sets the length of the first attribute, which extends to the end of message.
func EndNLRI(message []byte) {
	binary.BigEndian.PutUint16(message[attributesOffset+2:], uint16(len(message)-attributesOffset-AttributeHeaderLength))
}

// ShortenNLRI may follow EndNLRI if the NLRI is one route. It gives the attribute a 1-byte length field, after which
// the caller drops the last byte of message.
func ShortenNLRI(message []byte) {
	message[attributesOffset] &^= flagExtendedLength
	copy(message[attributesOffset+2:], message[attributesOffset+3:])
}

// EndUpdate sets the lengths of the UPDATE that occupies all of message.
func EndUpdate(message []byte) {
	binary.BigEndian.PutUint16(message[attributesOffset-2:], uint16(len(message)-attributesOffset))
	EndMessage(message)
}

// AppendReach appends an UPDATE that advertises nlri with encoded attributes.
func AppendReach(buffer []byte, family Family, nextHop, nlri, attributes []byte) []byte {
	start := len(buffer)
	buffer = append(BeginReach(buffer, family, nextHop), nlri...)
	EndNLRI(buffer[start:])
	buffer = append(buffer, attributes...)
	EndUpdate(buffer[start:])
	return buffer
}

// AppendUnreach appends an UPDATE that withdraws nlri.
func AppendUnreach(buffer []byte, family Family, nlri []byte) []byte {
	start := len(buffer)
	buffer = append(BeginUnreach(buffer, family), nlri...)
	EndNLRI(buffer[start:])
	EndUpdate(buffer[start:])
	return buffer
}

// AppendEndOfRIB appends the End-of-RIB marker of family.
func AppendEndOfRIB(buffer []byte, family Family) []byte { return AppendUnreach(buffer, family, nil) }
