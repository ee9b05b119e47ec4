package links

import (
	"time"

	"bilvane.example/evpn/api/fabric"
)

// Each attachment record goes to every session of the fabric. So a link whose state falls twice within
// FlapWindow is damped until FlapWindow after its last fall. It then advertises a rise only if that has
// lasted minRiseTime and its rack has no other link that is as good. The path search still finds it.
const FlapWindow, minRiseTime = 3 * time.Second, 400 * time.Millisecond

// damping limits the records of a flapping link. It changes nothing in the switch's own use of the link.
type damping struct {
	// sentState is the best state that a reflector may hold.
	sentState              fabric.LinkState
	roseAt, fellAt, endsAt fabric.Instant
}

func (d *damping) recordChange(now fabric.Instant, previous, current fabric.LinkState) {
	switch {
	case current > previous:
		d.roseAt = now
	case current < previous:
		if d.fellAt != 0 && now.Sub(d.fellAt) < FlapWindow {
			d.endsAt = now.Add(FlapWindow)
		}
		d.fellAt = now
	}
}

// clear forgets the falls so far. The end of a drain calls it, because the operator expects the link back at once.
func (d *damping) clear() { d.fellAt, d.endsAt = 0, 0 }

// isDamped reports whether the changed record of l must wait. One below sentState never does.
func (s *Set) isDamped(now fabric.Instant, l *Link) bool {
	d, state := &l.damping, l.attachment.State
	if now >= d.endsAt || state < d.sentState {
		return false
	}
	return state == d.sentState || now.Sub(d.roseAt) < minRiseTime || s.IsServing && s.topology.HasSibling(l.Rack, state)
}
