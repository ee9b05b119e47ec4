package fabric

import "strconv"

const (
	// StickyMobility is the Address.Mobility of a third-party switch's static MAC, which outranks every sequence
	// number and does not move (RFC 7432 section 15.2).
	StickyMobility = MaxMobility
	// MaxMobilitySequence is the value at which a MAC Mobility sequence number saturates.
	MaxMobilitySequence = StickyMobility - 1
)

// ConvertMobility returns the Address.Mobility of a route with a MAC Mobility community.
func ConvertMobility(sequence uint32, isSticky bool) uint32 {
	if isSticky {
		return StickyMobility
	}
	return min(sequence, MaxMobilitySequence)
}

// IsSticky reports whether address is a live static MAC.
func (address *Address) IsSticky() bool {
	return address.Mobility == StickyMobility && !address.IsWithdrawn()
}

// GetMobilityAt returns the sequence number of the address in rack, one of the fabric's own: the number of
// address, plus 1 for a move. A sticky route has the number zero.
func (address *Address) GetMobilityAt(rack RackID) uint32 {
	sequence := address.Mobility
	if sequence == StickyMobility {
		sequence = 0
	}
	if rack != address.Rack {
		sequence++
	}
	return min(sequence, MaxMobilitySequence)
}

// FormatMobility returns a value of Address.Mobility as text.
func FormatMobility(mobility uint32) string {
	if mobility == StickyMobility {
		return "sticky"
	}
	return strconv.Itoa(int(mobility))
}
