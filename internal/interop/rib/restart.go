package rib

import (
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
)

// staleTimeout bounds the wait for the End-of-RIB of a source that has reconnected (RFC 8538 section 4.1).
const staleTimeout = 360 * time.Second

// restartTimers holds the deadlines of a source's stale paths. Only End-of-RIB or the deletion of those paths stops
// the stale timer and the long-lived one, so repeated resets extend neither.
type restartTimers struct {
	// restartEndsAt runs while there is no session, and staleEndsAt from the first reconnection.
	restartEndsAt, staleEndsAt fabric.Instant
	longLivedEndsAt            fabric.Instant
	// longLivedTime is that of the last session that ended.
	longLivedTime time.Duration
	// hasLongLivedExpired means that longLivedEndsAt passed during the current session, before its End-of-RIB.
	hasLongLivedExpired bool
}

var stoppedTimers = restartTimers{restartEndsAt: fabric.Never, staleEndsAt: fabric.Never, longLivedEndsAt: fabric.Never}

func findEVPN(families []bgp.RestartFamily) (bgp.RestartFamily, bool) {
	index := slices.IndexFunc(families, func(entry bgp.RestartFamily) bool { return entry.Family == bgp.FamilyEVPN })
	if index < 0 {
		return bgp.RestartFamily{}, false
	}
	return families[index], true
}

// retainPaths starts graceful restart (RFC 4724, RFC 8538, RFC 9494) at the end of a session, or
// deletes the paths if it does not apply. notification is nil if only the connection was lost.
func (rib *RIB) retainPaths(from *source, capabilities *bgp.Capabilities, notification *bgp.Notification) {
	restart := capabilities.GracefulRestart
	longLived, _ := findEVPN(capabilities.LongLivedFamilies)
	isGraceful := restart != nil && !from.restart.hasLongLivedExpired &&
		(notification == nil || restart.HasNotification && notification.Code != bgp.CeaseHardReset)
	if isGraceful && !restart.HasNotification && longLived.StaleSeconds == 0 {
		rib.deleteStalePaths(from) // Under RFC 4724 alone, paths that a previous restart left stale do not survive another.
	}
	if from.epoch, from.currentPathCount = from.epoch+1, 0; !isGraceful {
		rib.deleteStalePaths(from)
		return
	}
	from.restart.restartEndsAt, from.restart.longLivedTime = rib.now, time.Duration(longLived.StaleSeconds)*time.Second
	if _, isListed := findEVPN(restart.Families); isListed {
		from.restart.restartEndsAt = rib.now.Add(time.Duration(restart.RestartSeconds) * time.Second)
	}
	rib.runRestartTimers(from)
}

// resumePaths keeps the stale paths of a source that reconnects with its forwarding state.
func (rib *RIB) resumePaths(from *source, capabilities *bgp.Capabilities) {
	var family bgp.RestartFamily
	switch {
	case capabilities.GracefulRestart == nil:
	case from.restart.longLivedEndsAt != fabric.Never:
		family, _ = findEVPN(capabilities.LongLivedFamilies)
	case from.restart.restartEndsAt != fabric.Never:
		family, _ = findEVPN(capabilities.GracefulRestart.Families)
	}
	if !family.IsForwardingKept {
		rib.deleteStalePaths(from)
		return
	}
	from.restart.restartEndsAt, from.restart.staleEndsAt = fabric.Never, min(from.restart.staleEndsAt, rib.now.Add(staleTimeout))
	rib.runRestartTimers(from)
}

func (rib *RIB) runRestartTimers(from *source) {
	timers := &from.restart
	if gracefulEndsAt := min(timers.restartEndsAt, timers.staleEndsAt); rib.now >= gracefulEndsAt {
		if timers.longLivedEndsAt == fabric.Never && from.peer == nil && timers.longLivedTime > 0 {
			timers.longLivedEndsAt = gracefulEndsAt.Add(timers.longLivedTime)
		}
		if timers.longLivedEndsAt == fabric.Never {
			rib.deleteStalePaths(from)
			return
		}
		timers.restartEndsAt, timers.staleEndsAt, from.demotedBelow = fabric.Never, fabric.Never, from.epoch
		rib.sweep.startSweep()
	}
	if rib.now >= timers.longLivedEndsAt {
		rib.deleteStalePaths(from)
		timers.hasLongLivedExpired = from.peer != nil
	}
	rib.maintenanceAt = min(rib.maintenanceAt, timers.restartEndsAt, timers.staleEndsAt, timers.longLivedEndsAt)
}

// DeleteRetainedPaths ends the graceful restart of each source without a session whose last address fails isAllowed.
func (rib *RIB) DeleteRetainedPaths(isAllowed func(fabric.IPv4) bool) {
	for _, from := range rib.sources {
		if from.id != localSource && from.peer == nil && !isAllowed(from.address) {
			rib.deleteStalePaths(from)
		}
	}
}

func (rib *RIB) deleteStalePaths(from *source) {
	from.restart, from.deletedBelow = stoppedTimers, from.epoch
	if from.pathCount > from.currentPathCount {
		rib.sweep.startSweep()
	}
}
