package reflector

import (
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/link/bfd"
)

// probationIntervals is the time, in BFD intervals, for which a new session with a reflector counts as
// lagging. After a stall that reflector starts with its old record, and replaces it once BFD has tested its sessions.
const probationIntervals = 10

// maxRecoveryProbation bounds that time for a reflector that recovers beside a serving one. Its bulk input delays its
// detections by up to a second, during which its record would keep a failed switch in use.
const maxRecoveryProbation = 10 * time.Second

// isOnProbation reports whether the record of the reflector p may be outdated although its session does not lag.
func (t *topology) isOnProbation(now fabric.Instant, p *peer) bool {
	age := now.Sub(p.EstablishedAt)
	return age < probationIntervals*t.reflector.config.BFDInterval ||
		age < maxRecoveryProbation && p.hasStatus && !p.status.IsServing && t.reflector.recovery.isServing
}

// updateLag follows the lag monitor of the session with p.
func (t *topology) updateLag(now fabric.Instant, p *peer) {
	isLagging := p.IsLagging() || p.neighbor != nil && t.isOnProbation(now, p)
	t.lagCheckedAt = now
	if isOverdue := p.neighbor == nil && p.IsOverdue(now); isOverdue != p.isOverdue {
		p.isOverdue, t.isLocalStale = isOverdue, true
	}
	if isLagging != p.isLagging {
		p.isLagging = isLagging
		t.isLocalStale = t.isLocalStale || t.shouldReportLag(p)
	}
}

// updateSuspicion reports a silent switch of another site as lagging, earlier than its detection by the delay
// from there. This reflector's record then arrives together with those of the switch's own reflectors, which still
// decide. It returns the next deadline. A switch that some reflector is already missing gets the whole detection time.
func (t *topology) updateSuspicion(now fabric.Instant, p *peer, gracePeriod bfd.GracePeriod) fabric.Instant {
	// One lost packet is never enough.
	maxLead, expiresAt := t.reflector.config.BFDInterval*3/4, p.GetIdleDeadline()
	isSilent := now >= expiresAt.Add(-maxLead)
	if p.isSuspected && !isSilent {
		p.isSuspected, t.isLocalStale = false, true
	}
	isMissing := p.neighbor == nil && fabric.ContainsSorted(t.Missing, p.id)
	if !isSilent {
		p.wasMissing = isMissing
	}
	switch {
	case p.neighbor != nil || !p.isReady || p.isSuspected || p.isOverdue || p.isAbsent:
		return fabric.Never
	case isSilent && isMissing && !p.wasMissing:
		return t.confirmIdleTime(now, p, gracePeriod)
	case p.isLocal() || isSilent && isMissing:
		return fabric.Never
	case !isSilent:
		return expiresAt.Add(-maxLead)
	}
	dueAt := expiresAt.Add(-min(maxLead, t.getSiteRoundTrip(p.Peer().Capability.Site)/2))
	switch {
	case now < dueAt:
		return dueAt
	case gracePeriod.HasUnreadInput() || !gracePeriod.HasExpired(now, dueAt):
		return gracePeriod.GetReviewAt(now, dueAt)
	}
	p.isSuspected, t.isLocalStale = true, true
	return fabric.Never
}

// confirmIdleTime follows another reflector's detection of the same silence. That one has waited for the host's run
// queue, which the withdrawals of a wide failure lengthen, so this one does not. It returns the next deadline.
func (t *topology) confirmIdleTime(now fabric.Instant, p *peer, gracePeriod bfd.GracePeriod) fabric.Instant {
	if dueAt := max(p.GetIdleDeadline().Add(gracePeriod.Slack), gracePeriod.Until); now < dueAt {
		return dueAt
	}
	if t.reflector.view.isValid {
		p.isSuspected, t.isLocalStale = true, true
	}
	return fabric.Never
}

// getSiteRoundTrip returns zero without a session with a reflector of site.
func (t *topology) getSiteRoundTrip(site fabric.SiteID) time.Duration {
	for _, p := range t.reflector.mesh {
		if !p.isClosed && p.Peer().Capability.Site == site {
			return p.neighbor.roundTrip
		}
	}
	return 0
}

// shouldReportLag omits the switches whose lag cannot change the reachable set, which saves a flood.
func (t *topology) shouldReportLag(p *peer) bool {
	return p.neighbor != nil || fabric.ContainsSorted(t.Missing, p.id)
}

// listMissing returns the switches that are configured or have been heard, and are not in switches.
func (t *topology) listMissing(previous *wire.Adjacency, switches []fabric.RouterID) []fabric.RouterID {
	known := fabric.MergeSorted(previous.Switches, previous.Missing)
	if len(known) == 0 {
		for _, client := range t.reflector.config.Switches {
			known = append(known, client.RouterID)
		}
		slices.Sort(known)
	}
	missing := fabric.SubtractSorted(known, switches)
	return missing[:min(len(missing), wire.MaxListLength)]
}

// CanFlush implements recovery.Delegates.
func (t *topology) CanFlush(reflector, edge fabric.RouterID) bool {
	adjacency := t.GetAdjacency(reflector)
	if adjacency == nil || !fabric.ContainsSorted(adjacency.Switches, edge) || fabric.ContainsSorted(adjacency.Lagging, edge) {
		return false
	}
	n := t.reflector.findNeighbor(reflector)
	return n != nil && n.hasWorkingSession() && n.session.status.IsServing && t.hasRecentRecord(n.session)
}

// hasRecentRecord reports whether the Adjacency of the reflector p is too recent to list a switch that it has skipped.
func (t *topology) hasRecentRecord(p *peer) bool {
	now, settings := t.lagCheckedAt, &t.reflector.config
	return !p.isLagging || !t.isOnProbation(now, p) && p.IsCurrentWithin(now, settings.BFDInterval, settings.RecoveryTimeout/2)
}
