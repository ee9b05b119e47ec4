package rib

import (
	"slices"
	"time"

	"bilvane.example/evpn/internal/bgp"
	"bilvane.example/evpn/internal/fabric"
)

// staleTimeout bounds the wait for the End-of-RIB of a source that has reconnected.
const staleTimeout = 360 * time.Second

type sourceID uint32

// localSource is the reflector itself.
const localSource sourceID = 0

// source is a speaker whose paths are stored. It outlives its sessions.
type source struct {
	id       sourceID
	routerID fabric.RouterID
	// peer is nil while the source has no session.
	peer *peer

	// epoch rises at the end of each session, which makes all paths stale in constant time.
	// The sweep deletes paths below deletedBelow, and adds LLGR_STALE to those below demotedBelow.
	epoch, deletedBelow, demotedBelow uint32
	pathCount, currentPathCount       int
	attributeSetCount                 int

	// demoteAt and deleteAt are the deadlines of the stale paths.
	demoteAt, deleteAt fabric.Instant

	// changeCount counts the changes since the Advance numbered changeRound.
	changeRound uint64
	changeCount int
}

func (from *source) countPath(epoch uint32, delta int) {
	from.pathCount += delta
	if epoch == from.epoch {
		from.currentPathCount += delta
	}
}

// findSource returns the source with routerID, after creating it if needed.
func (rib *RIB) findSource(routerID fabric.RouterID) *source {
	id := len(rib.sources)
	for index, candidate := range rib.sources {
		if candidate.routerID == routerID {
			return candidate
		}
		if candidate.id != localSource && candidate.peer == nil && candidate.attributeSetCount == 0 {
			id = index
		}
	}
	if id == len(rib.sources) {
		rib.sources = append(rib.sources, nil)
	}
	rib.sources[id] = &source{id: sourceID(id), routerID: routerID, demoteAt: fabric.Never, deleteAt: fabric.Never}
	return rib.sources[id]
}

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
	if restart != nil && !restart.HasNotification && from.demotedBelow < from.epoch {
		rib.deleteStalePaths(from) // Paths that a previous restart left stale do not survive another.
	}
	previousDeleteAt := from.deleteAt
	from.epoch, from.currentPathCount = from.epoch+1, 0
	if restart == nil || (notification != nil && (!restart.HasNotification || notification.Code == bgp.CeaseHardReset)) {
		rib.deleteStalePaths(from)
		return
	}
	from.demoteAt, from.deleteAt = fabric.Never, rib.now
	if _, isListed := findEVPN(restart.Families); isListed {
		from.deleteAt = rib.now.Add(time.Duration(restart.RestartSeconds) * time.Second)
	}
	if longLived, _ := findEVPN(capabilities.LongLivedFamilies); longLived.StaleSeconds > 0 {
		from.demoteAt, from.deleteAt = from.deleteAt, from.deleteAt.Add(time.Duration(longLived.StaleSeconds)*time.Second)
	}
	// A source that restarts again and again without an End-of-RIB must not keep paths forever.
	if previousDeleteAt != fabric.Never && from.demoteAt == fabric.Never {
		from.deleteAt = min(from.deleteAt, previousDeleteAt)
	}
	rib.runRestartTimers(from)
}

// resumePaths keeps the stale paths of a source that reconnects with its forwarding state.
func (rib *RIB) resumePaths(from *source, capabilities *bgp.Capabilities) {
	if from.deleteAt == fabric.Never {
		return
	}
	var family bgp.RestartFamily
	if from.demotedBelow == from.epoch {
		family, _ = findEVPN(capabilities.LongLivedFamilies)
	} else if capabilities.GracefulRestart != nil {
		family, _ = findEVPN(capabilities.GracefulRestart.Families)
		from.demoteAt, from.deleteAt = fabric.Never, rib.now.Add(staleTimeout)
	}
	if !family.IsForwardingKept {
		rib.deleteStalePaths(from)
	}
	rib.runRestartTimers(from)
}

func (rib *RIB) runRestartTimers(from *source) {
	if rib.now >= from.deleteAt {
		rib.deleteStalePaths(from)
	} else if rib.now >= from.demoteAt {
		from.demoteAt, from.demotedBelow = fabric.Never, from.epoch
		rib.startSweep()
	}
	rib.maintenanceAt = min(rib.maintenanceAt, from.demoteAt, from.deleteAt)
}

func (rib *RIB) deleteStalePaths(from *source) {
	from.demoteAt, from.deleteAt, from.deletedBelow = fabric.Never, fabric.Never, from.epoch
	if from.pathCount > from.currentPathCount {
		rib.startSweep()
	}
}
