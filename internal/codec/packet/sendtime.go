package packet

import (
	"time"

	"bilvane.example/evpn/api/fabric"
)

// sendTimeShift gives SendTime a unit of 1 ms, below any migration's downtime, and a period of 69 s, half of which counts as the past.
const sendTimeShift = 20

// SendTime holds the low bits of the fabric time at which a multicast frame entered the fabric, or zero if that is unknown.
// A guest that has migrated since then may have read the frame in its previous rack.
type SendTime uint16

// hasSendTime reports whether a datagram with flags has a SendTime in place of its Stamp.
func (kind Kind) hasSendTime(flags byte) bool {
	return kind == KindBroadcast || kind == KindLinkFrame && flags&flagDated != 0
}

// NewSendTime rounds at up, so that a frame never seems older than it is. It returns zero only for zero.
func NewSendTime(at fabric.Timestamp) SendTime {
	if at == 0 {
		return 0
	}
	return max(SendTime(at>>sendTimeShift+1), 1)
}

// GetAge returns how long before the fabric time now the frame was sent. It is zero for a time that is unknown or ahead.
func (sent SendTime) GetAge(now fabric.Timestamp) time.Duration {
	if sent == 0 || now == 0 {
		return 0
	}
	return time.Duration(max(0, int16(SendTime(now>>sendTimeShift)-sent))) << sendTimeShift
}
