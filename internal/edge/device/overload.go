package device

import (
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/link/bfd"
)

// When reflectors return, all switches of a host have work at once, and their BFD packets wait for a core. A peer on
// another host cannot see that run queue, and each link that it fails sends a record to every switch. So a switch
// on an overloaded host asks such peers for a longer detection time while it is not served, and for OverloadGrace afterwards.
const (
	overloadDepth                            = 3
	overloadSampleInterval, overloadLifetime = time.Second, 30 * time.Second
	OverloadGrace                            = 3 * time.Second
	overloadExtraIntervals                   = 4
	// A switch without a table carries no traffic, so it can always ask for more. A suspension would repeat its open joins.
	startingExtraIntervals = 20
)

// hostOverload holds the last sample of the run queue, the last one that was long, and the last time without service.
type hostOverload struct {
	sampledAt, overloadedAt, unservedAt fabric.Instant
}

// SampleOverload runs once per wake-up.
func (d *Device) SampleOverload(now fabric.Instant) {
	o := &d.hostOverload
	if !d.IsServing {
		o.unservedAt = now
	}
	// A new process does not wait a whole interval for its second sample.
	if d.Stall.Host != nil && (now.Sub(o.sampledAt) >= overloadSampleInterval || !d.HasTable) {
		if o.sampledAt = now; d.Stall.Host.GetRunQueueDepth(now) >= overloadDepth {
			o.overloadedAt = now
		}
	}
}

// IsHostOverloaded reports whether the run queue was long at the last sample.
func (d *Device) IsHostOverloaded() bool {
	return d.hostOverload.overloadedAt != 0 && d.hostOverload.overloadedAt == d.hostOverload.sampledAt
}

// GetPeerGracePeriod adds to grace period the time that peer is asked to wait.
func (d *Device) GetPeerGracePeriod(now fabric.Instant, gracePeriod bfd.GracePeriod, peer fabric.Endpoint) bfd.GracePeriod {
	switch o := &d.hostOverload; {
	case peer.IP == d.Config.Listen.IP:
	case !d.HasTable:
		gracePeriod.Requested = startingExtraIntervals * d.Config.BFDInterval
	case o.overloadedAt != 0 && now.Sub(o.overloadedAt) < overloadLifetime && now.Sub(o.unservedAt) < OverloadGrace:
		gracePeriod.Requested = overloadExtraIntervals * d.Config.BFDInterval
	}
	return gracePeriod
}
