package replica

import "bilvane.example/evpn/internal/fabric"

// VerificationRouteCount new routes within announcementTime are more than moves cause, and fewer than a rack's announcement of all its VMs.
const VerificationRouteCount = 32

// ExtendVerification follows each VerificationRouteCount new routes. While the racks of this switch are still
// announcing, or answering its probes, the answers to markers go on waiting for them.
func (c *Client) ExtendVerification(now fabric.Instant) {
	if c.verifyingUntil != 0 {
		c.verifyingUntil = max(c.verifyingUntil, now.Add(announcementTime))
	}
}
