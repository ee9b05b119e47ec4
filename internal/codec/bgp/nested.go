package bgp

// These attributes are reflected without being used. A client may reset its session if their lengths are inconsistent.

// checkTunnelEncapsulation validates the lengths of the TLVs and their sub-TLVs (RFC 9012 sections 2 and 13).
func checkTunnelEncapsulation(value []byte) error {
	const malformedError = WithdrawError("a TLV or sub-TLV overruns the Tunnel Encapsulation attribute, or it has no TLV")
	if len(value) == 0 {
		return malformedError
	}
	for len(value) > 0 {
		// The tunnel type has 2 bytes.
		subTLVs, rest, isValid := splitTLV(value[1:], 2)
		for isValid && len(subTLVs) > 0 {
			// The length of a sub-TLV has 2 bytes from type 128.
			_, subTLVs, isValid = splitTLV(subTLVs, 1+int(subTLVs[0]>>7))
		}
		if value = rest; !isValid {
			return malformedError
		}
	}
	return nil
}

// checkAttributeSet validates the origin AS and the lengths of the attributes that follow it (RFC 6368 section 5).
func checkAttributeSet(value []byte) error {
	const originLength = 4
	if len(value) < originLength {
		return WithdrawError("ATTR_SET has no origin AS")
	}
	for value = value[originLength:]; len(value) > 0; {
		attribute, rest, isValid := SplitAttribute(value)
		if value = rest; !isValid || attribute.Type == AttributeReach || attribute.Type == AttributeUnreach {
			return WithdrawError("an attribute overruns ATTR_SET, or holds NLRI")
		}
	}
	return nil
}

// isPrefixSIDValid checks the lengths of the TLVs (RFC 8669 section 3).
func isPrefixSIDValid(value []byte) bool {
	const labelIndexType, labelIndexLength, rangesType, rangeLength = 1, 7, 3, 6
	for len(value) > 0 {
		content, rest, isValid := splitTLV(value, 2)
		if !isValid || value[0] == labelIndexType && len(content) != labelIndexLength || value[0] == rangesType && (len(content) < 2+rangeLength || len(content)%rangeLength != 2) {
			return false
		}
		value = rest
	}
	return true
}
