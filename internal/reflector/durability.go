package reflector

import (
	"errors"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/replication/durability"
	"bilvane.example/evpn/internal/replication/replica"
)

// GetBarrierState implements durability.Session.
func (p *peer) GetBarrierState() *durability.BarrierState { return &p.barrierState }

// GetReplica implements durability.Session.
func (p *peer) GetReplica() *replica.Peer { return p.replica }

// GetSessionStatus implements durability.Session.
func (p *peer) GetSessionStatus() durability.SessionStatus {
	status := durability.SessionStatus{IsReflector: p.neighbor != nil, IsClosed: p.isClosed, IsSuspended: p.isAbsent, IsLocal: p.isLocal()}
	if p.neighbor != nil {
		status.RoundTrip = p.neighbor.roundTrip
	}
	if p.status.IsDiskFailing {
		status.DiskFailedAt = p.diskFailedAt
	}
	return status
}

// HandleCommit reports the end of the commit in progress.
func (r *Reflector) HandleCommit(_ fabric.Instant, err error) {
	if errors.Is(err, node.ErrStoreLost) {
		r.logger.Error("rewriting the store from memory; acknowledgements are suspended", "error", err)
		r.counters.StoreRewrites++
		r.disk.StartRewrite()
		r.disk.RewriteNetworks(&r.networks.table)
	} else if err != nil && !r.disk.HasFailed() {
		r.logger.Error("commit failed; acknowledgements are suspended", "error", err)
	}
	if r.disk.FinishCommit(err != nil); err != nil {
		r.counters.CommitFailures++
	} else {
		r.counters.Commits++
	}
}

func (r *Reflector) advanceDisk(now fabric.Instant) fabric.Instant {
	// Writing a whole table takes as much CPU time as pulling it, and nothing is acknowledged before the recovery ends.
	isBacklogDeferred := !r.recovery.isServing && r.disk.CountUnsaved() > durability.MaxBatchRecords && len(r.topology.Component) > len(r.neighbors)
	// A restart must find the discarded records again.
	if r.server.IsRestoring() || isBacklogDeferred || !r.recovery.isServing && r.server.HasUnverifiedRecords() {
		return fabric.Never
	}
	if dueAt := r.disk.GetDeadline(r.recovery.isServing); now < dueAt {
		return dueAt
	}
	var savedAt fabric.Timestamp
	if r.recovery.isServing {
		savedAt = r.clock.Read(now)
	}
	r.disk.Commit(now, r.addresses.liveCount, savedAt)
	return fabric.Never
}
