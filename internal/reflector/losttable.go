package reflector

import (
	"iter"
	"slices"

	"bilvane.example/evpn/api/fabric"
)

// holdRecovery keeps the rounds of a reflector that has lost its table open, while an absent node may have the only copy
// of a record or know of a collection, and while an old record awaits its decision.
func (v *recovery) holdRecovery(now fabric.Instant) {
	r := v.reflector
	v.updateIntactness()
	v.areSwitchesAwaited = !v.hasRecoveredAtWatermark() && r.server.MayHaveMissedCollection(now)
	r.server.Tracker.RequireSwitches(v.areSwitchesAwaited)
	// Restarted switches need fabric time to raise their links, which this reflector or another may wait for.
	isAwaited := func(m *member) bool { return !m.replica.HasEverBeenFlushed() && !m.replica.IsSkipped() }
	isLost := v.isEveryTableLost()
	if !r.clock.IsEstablished() && (isLost && !r.clock.IsProvisional() || (isLost || r.server.AwaitsRacks()) && !slices.ContainsFunc(r.members, isAwaited)) {
		r.timekeeper.establishClock(now)
	}
	if !v.isServing {
		r.server.SetEveryTableLost(now, isLost && r.clock.IsEstablished())
	}
	r.server.Tracker.SetHeld(now, r.server.HasUnverifiedRecords() || isLost && !r.clock.IsEstablished())
}

// hasRecoveredAtWatermark reports whether the table descends from one that has ended every wait under the present watermark.
func (v *recovery) hasRecoveredAtWatermark() bool {
	return v.isServing || v.hasServingSource() || v.hasIntactTable && v.servedWatermark == v.reflector.server.GetRetention().Watermark
}

// isEveryTableLost reports whether the racks may have VMs that no reflector in reach knows. Their switches may have restarted too.
func (v *recovery) isEveryTableLost() bool {
	r := v.reflector
	isServing := func(p *peer) bool { return !p.isClosed && p.status.IsServing }
	return v.hasFabricRun && !v.hasIntactTable && !r.server.IsRestoring() && r.server.MayLackOldRecords() && !slices.ContainsFunc(r.mesh, isServing)
}

// ListLinkedRacks implements replica.ServerHost.
func (host replicaHost) ListLinkedRacks() iter.Seq[fabric.RackID] {
	isWorking := func(link fabric.Attachment) bool {
		return link.State != fabric.LinkDown && host.IsSwitchReachable(link.Switch)
	}
	return func(yield func(fabric.RackID) bool) {
		for rack, links := range host.attachments.byRack {
			if slices.ContainsFunc(links, isWorking) && !yield(rack) {
				return
			}
		}
	}
}

// GetLinkVersion implements replica.ServerHost.
func (host replicaHost) GetLinkVersion() uint64 {
	return host.attachments.changeCount + host.topology.ReachableVersion
}

// IsRackRetired implements replica.ServerHost.
func (host replicaHost) IsRackRetired(rack fabric.RackID) bool {
	return host.orphans.isEveryLinkRemoved(rack)
}
