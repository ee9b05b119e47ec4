package replica

import (
	"cmp"
	"slices"

	"bilvane.example/evpn/api/fabric"
)

// The answer to a marker that needs routes follows the end marker of each rack with a working link (journal/end-marker.md).

// announcementTime is the time in which a new link comes up, and its rack begins to announce.
const announcementTime = denialTime / 4

// StartLearning follows the instant from which a switch without a table takes its racks' announcements.
func (c *Client) StartLearning(now fabric.Instant) {
	c.isLearning, c.linksDueAt = true, now.Add(announcementTime)
}

// requestRoutes follows a marker, and makes its answer wait for the racks if the reflector needs their routes.
func (f *Feed) requestRoutes(now fabric.Instant, needsRoutes bool) {
	c := f.client
	if needsRoutes && (!f.needsRoutes || !c.isLearning) && !c.hasBeenComplete {
		f.needsRoutes, c.linksDueAt = true, now.Add(announcementTime)
	}
	if needsRoutes && !f.hasVerifiedJoins {
		f.hasVerifiedJoins = true
		c.host.VerifyJoinRoutes(now)
	}
	if needsRoutes || f.needsRoutes && !c.hasBeenComplete {
		// A later marker waits only for the links that have come up since. The rounds of a recovery would never end otherwise.
		f.routesRequestedAt, f.awaitsRacks = cmp.Or(f.routesRequestedAt, now), true
	}
}

// AwaitsRacks reports whether the answer to some marker waits for the end markers.
func (c *Client) AwaitsRacks() bool {
	return slices.ContainsFunc(c.feeds, func(f *Feed) bool { return f.awaitsRacks })
}

// advanceVerification ends the waits for links and for racks.
func (c *Client) advanceVerification(now fabric.Instant) {
	if now >= c.linksDueAt {
		c.linksDueAt = 0
	}
	for _, f := range c.feeds {
		switch {
		case !f.awaitsRacks:
		case c.linksDueAt != 0:
			f.routesRequestedAt = now
		case !c.isLearning && !c.hasBeenComplete || c.host.PollRacks(now, f.routesRequestedAt):
			f.awaitsRacks = false
		}
	}
}
