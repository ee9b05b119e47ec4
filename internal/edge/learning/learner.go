// Package learning finds out which VMs and IP addresses are in a switch's racks. It reads their frames and
// announcements, probes them, originates their routes, and withdraws those that have timed out.
package learning

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/edge/device"
	"bilvane.example/evpn/internal/edge/feeds"
	"bilvane.example/evpn/internal/edge/links"
	"bilvane.example/evpn/internal/edge/paths"
	"bilvane.example/evpn/internal/edge/tenants"
)

// components are the other parts of the switch that a Learner and a NeighborCache use.
type components struct {
	*device.Device
	links   *links.Set
	paths   *paths.Selector
	tenants *tenants.Set
	feeds   *feeds.Set
}

// Learner has at most one task per address and rack. It implements feeds.Origin.
type Learner struct {
	components
	neighborCache *NeighborCache

	tasks  map[localKey]*task
	timers taskHeap
	// filter counts the tasks by hash of their key, so most records skip the lookups in tasks.
	filter [2048]uint16
	// resumeAt paces runTasks after it used up its budget.
	resumeAt fabric.Instant
	budget   guestProbeBudget
	// nextReleaseAt paces ReleaseReturnedRoutes.
	nextReleaseAt fabric.Instant
	peakCount     int
	lastNonce     uint32

	aging aging
	// staticCheckAt is when the addresses of static tenant segments are next checked.
	staticCheckAt fabric.Instant
	prober        prober
	Siblings      SiblingRelay
	Joins         JoinTasks
	Duplicates    Duplicates
}

// InitLearner makes learner one without tasks. neighborCache is to be made from it.
func InitLearner(learner *Learner, d *device.Device, localLinks *links.Set, selector *paths.Selector, imported *tenants.Set, reflectors *feeds.Set, neighborCache *NeighborCache) {
	*learner = Learner{
		components: components{d, localLinks, selector, imported, reflectors}, neighborCache: neighborCache,
		tasks: map[localKey]*task{},
		aging: aging{learner: learner}, prober: prober{learner: learner}, Siblings: SiblingRelay{learner: learner}, Joins: JoinTasks{learner: learner},
		Duplicates: Duplicates{learner: learner, conflicts: map[localKey]conflict{}},
	}
}

// Advance sends the probes that are due, and returns the next deadline.
func (learner *Learner) Advance(now fabric.Instant) fabric.Instant {
	learner.aging.verifyRevivedAddresses(now)
	deadline := min(learner.aging.advanceAging(now), learner.runTasks(now), learner.neighborCache.announceOwnerChanges(now))
	learner.neighborCache.advanceBindings(now)
	learner.advertiseStaticSegments(now)
	return min(deadline, learner.neighborCache.getScanDeadline())
}

// CountTasks returns the number of addresses that are being probed or advertised.
func (learner *Learner) CountTasks() int { return len(learner.tasks) }
