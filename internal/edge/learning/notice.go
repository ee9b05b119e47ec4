package learning

import (
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
)

// maxNoticeDelay caps the backoff of a notice, within the 5 s in which the fabric converges after a fault.
const maxNoticeDelay = 3200 * time.Millisecond

// notice is a task's statement to the rack of where the table has its VM. The zero value has not been sent.
type notice struct {
	location packet.Location
	record   fabric.Address
	// firstSentAt is when this content was first sent. The answer to any copy counts, however late it is.
	firstSentAt fabric.Instant
	// isAnswered means that an answer has arrived since the task's last round.
	isAnswered bool
	retryCount int
}

func (n *notice) recordSending(now fabric.Instant, location packet.Location, record *fabric.Address) {
	if n.firstSentAt == 0 || location != n.location || *record != n.record {
		n.location, n.record, n.firstSentAt = location, *record, now
	}
}

func (n *notice) recordAnswer(requestedAt fabric.Instant) {
	n.isAnswered = n.isAnswered || n.firstSentAt != 0 && requestedAt >= n.firstSentAt
}

// takeRetryDelay returns the wait for the answer to the next retry, which doubles from firstDelay.
func (n *notice) takeRetryDelay(firstDelay time.Duration) time.Duration {
	n.retryCount++
	return min(firstDelay<<min(n.retryCount-1, 8), maxNoticeDelay)
}
