package replica

import (
	"time"

	"bilvane.example/evpn/api/fabric"
)

// The answer to a marker waits verificationTime for the answers to probes, and announcementTime for what
// the racks announce by themselves on a new link.
const verificationTime, announcementTime = denialTime / 2, denialTime / 4

// verificationRouteCount routes within announcementTime are more than moves cause, and fewer than a rack's announcement of all its VMs.
const verificationRouteCount = 32

// verification is the wait of the answers to markers for the routes of this switch's racks. The zero value is no wait.
type verification struct {
	endAt fabric.Instant
	// Only a location epoch that has begun before initialEndAt extends the wait. Those are finite, whatever the racks create meanwhile.
	initialEndAt fabric.Instant
	// routeCount counts the routes of such stays since the last extension.
	routeCount int
}

// waitUntil makes the answers wait at least until endAt.
func (v *verification) waitUntil(endAt fabric.Instant) {
	v.endAt, v.initialEndAt = max(v.endAt, endAt), max(v.initialEndAt, endAt)
}

// StartLearning follows the instant from which a switch without a table takes its racks' announcements.
func (c *Client) StartLearning(now fabric.Instant) {
	c.isLearning = true
	c.verification.waitUntil(now.Add(announcementTime))
}

// RecordRoute follows a new route for a VM that has been in its rack for locationEpochLength. While the racks of this switch are still
// announcing the VMs that the reflectors may have lost, or answering probes for them, the answers to markers go on waiting.
func (c *Client) RecordRoute(now fabric.Instant, locationEpochLength time.Duration) {
	if v := &c.verification; v.endAt != 0 && now.Sub(v.initialEndAt) < locationEpochLength {
		if v.routeCount++; v.routeCount == verificationRouteCount {
			v.routeCount, v.endAt = 0, max(v.endAt, now.Add(announcementTime))
		}
	}
}
