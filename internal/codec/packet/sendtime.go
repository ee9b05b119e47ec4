package packet

import (
	"time"

	"bilvane.example/evpn/api/fabric"
)

// sendTimeShift gives SendTime a unit of 1 ms, below any migration's downtime, and a period of 69 s, half of which counts as the past.
const sendTimeShift = 20

const (
	// MaxSendTimeError exceeds the amount by which the SendTime of a unicast can be early: MaxLastSeenLag, the delay of the link's
	// token, and the difference of two sites' clocks.
	MaxSendTimeError = 500 * time.Millisecond
	// MaxLastSeenLag is the age of LastSeen.SeenAt up to which a rack leaves the dating of a unicast to its switch.
	MaxLastSeenLag = 100 * time.Millisecond
	// MaxSendTimeAge is below the age at which a SendTime wraps.
	MaxSendTimeAge = 30 * time.Second
)

// SendTime holds the low bits of the fabric time at which a frame entered the fabric, or zero if that is unknown. A guest that has
// migrated since then may have read a multicast in its previous rack, and one that is new may be another tenant's.
type SendTime uint16

// hasSendTime reports whether a datagram with flags has a SendTime in place of its Stamp.
func (kind Kind) hasSendTime(flags byte) bool {
	return kind == KindBroadcast || kind == KindUnicast || kind == KindLinkFrame && flags&flagDated != 0
}

// NewSendTime rounds at up, so that a frame never seems older than it is. It returns zero only for zero.
func NewSendTime(at fabric.Timestamp) SendTime {
	if at == 0 {
		return 0
	}
	return max(SendTime(at>>sendTimeShift+1), 1)
}

// IsNear reports whether sent is within MaxSendTimeError of the fabric time at, or of one that is whole periods away.
func (sent SendTime) IsNear(at fabric.Timestamp) bool {
	return (time.Duration(int16(SendTime(at>>sendTimeShift)-sent)) << sendTimeShift).Abs() <= MaxSendTimeError
}

// GetAge returns how long before the fabric time now the frame was sent. It is zero for a time that is unknown or ahead.
func (sent SendTime) GetAge(now fabric.Timestamp) time.Duration {
	if sent == 0 || now == 0 {
		return 0
	}
	return time.Duration(max(0, int16(SendTime(now>>sendTimeShift)-sent))) << sendTimeShift
}

// EncodeSendTimes returns the LastSeen.SeenAt of a frame for a rack. forwarded is the switch's present, by which a rack without fabric time computes the age.
func EncodeSendTimes(sent, forwarded SendTime) fabric.Timestamp {
	return fabric.Timestamp(forwarded)<<16 | fabric.Timestamp(sent)
}

// DecodeSendTimes reverses EncodeSendTimes. forwardedAt has only the bits of a SendTime, which suffice for GetAge, and is zero if unknown.
func DecodeSendTimes(seenAt fabric.Timestamp) (sent SendTime, forwardedAt fabric.Timestamp) {
	return SendTime(seenAt), seenAt >> 16 << sendTimeShift
}
