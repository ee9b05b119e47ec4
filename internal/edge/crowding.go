package edge

import (
	"time"

	"bilvane.example/evpn/internal/bfd"
	"bilvane.example/evpn/internal/fabric"
)

// When reflectors return, all switches of a host have work at once, and their BFD packets wait for a core. A peer on
// another host cannot see that run queue, and each link that it fails sends a record to every switch. So a switch
// on a crowded host asks such peers for a longer detection time while it is not served, and for crowdedGrace afterwards.
const (
	crowdedDepth                       = 3
	crowdingInterval, crowdingLifetime = time.Second, 30 * time.Second
	crowdedGrace                       = 3 * time.Second
	crowdedExtraIntervals              = 4
)

// crowding holds the last sample of the run queue, the last one that was long, and the last time without service.
type crowding struct {
	sampledAt, crowdedAt, unservedAt fabric.Instant
}

func (s *Switch) sampleCrowding(now fabric.Instant) {
	c := &s.crowding
	if !s.isServing {
		c.unservedAt = now
	}
	// A new process does not wait a whole interval for its second sample.
	if s.stall.Host != nil && (now.Sub(c.sampledAt) >= crowdingInterval || !s.hasTable) {
		if c.sampledAt = now; s.stall.Host.GetRunQueueDepth(now) >= crowdedDepth {
			c.crowdedAt = now
		}
	}
}

// getPeerAllowance adds to allowance the time that peer is asked to wait.
func (s *Switch) getPeerAllowance(now fabric.Instant, allowance bfd.Allowance, peer fabric.Endpoint) bfd.Allowance {
	if c := &s.crowding; peer.IP != s.config.Listen.IP && c.crowdedAt != 0 && now.Sub(c.crowdedAt) < crowdingLifetime && now.Sub(c.unservedAt) < crowdedGrace {
		allowance.Requested = crowdedExtraIntervals * s.config.BFDInterval
	}
	return allowance
}
