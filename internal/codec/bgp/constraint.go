package bgp

import "encoding/binary"

// Constraint is an RT constraint route (RFC 4684). Bits beyond Length are zero.
type Constraint struct {
	// Length is the prefix length in bits: 0 for the default route, else 32 to FullConstraintLength.
	Length   uint8
	OriginAS uint32
	Target   ExtendedCommunity
}

// FullConstraintLength is the Length of a route that names exactly one route target.
const FullConstraintLength = 96

// SplitConstraint parses the first route of nlri, which is not empty.
func SplitConstraint(nlri []byte) (Constraint, []byte, error) {
	length := nlri[0]
	end := 1 + (int(length)+7)/8
	if (length != 0 && length < 32) || length > FullConstraintLength || end > len(nlri) {
		return Constraint{}, nil, NewNotification(ErrorInvalidNetwork, "RT constraint route has %d bits in %d bytes", length, len(nlri)-1)
	}
	var prefix [12]byte
	copy(prefix[:], nlri[1:end])
	constraint := Constraint{Length: length, OriginAS: binary.BigEndian.Uint32(prefix[:])}
	constraint.Target = ExtendedCommunity(binary.BigEndian.Uint64(prefix[4:])) & constraint.getMask()
	return constraint, nlri[end:], nil
}

func (constraint Constraint) getMask() ExtendedCommunity {
	return ^ExtendedCommunity(0) << (FullConstraintLength - constraint.Length)
}

// Matches reports whether the route asks for target.
func (constraint Constraint) Matches(target ExtendedCommunity) bool {
	return target&constraint.getMask() == constraint.Target
}

// AppendTo appends the NLRI.
func (constraint Constraint) AppendTo(buffer []byte) []byte {
	var prefix [12]byte
	binary.BigEndian.PutUint32(prefix[:], constraint.OriginAS)
	binary.BigEndian.PutUint64(prefix[4:], uint64(constraint.Target))
	return append(append(buffer, constraint.Length), prefix[:(constraint.Length+7)/8]...)
}
