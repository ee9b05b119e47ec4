package gateway

import (
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/interop/rib"
)

// When another gateway withdraws or changes a route that this one keeps, either the speaker gives them different routes, or
// this gateway's session is broken. So it tests that session, and suspends the route until the speaker is heard again.

// prefixDoubt says that the paths of entry need evidence of a working session from the time since.
type prefixDoubt struct {
	entry        *importedPrefix
	since, dueAt fabric.Instant
}

// doubtEntry follows another gateway's record with value, which may be nil, in place of a route of entry. entry may be nil.
func (externals *prefixImporter) doubtEntry(entry *importedPrefix, value vrf.Value) {
	if entry == nil || len(entry.paths) == 0 || isEqualRoute(entry.getRoute(), value) {
		return
	}
	externals.contradictions.add(entry)
}

// queueDoubt dates a contradiction of entry. This gateway normally gets the same UPDATE within correctionDelay.
func (externals *prefixImporter) queueDoubt(entry *importedPrefix) {
	now := externals.gateway.now
	if entry.doubtedAt == 0 {
		externals.doubts = append(externals.doubts, prefixDoubt{entry, now, now.Add(correctionDelay)})
	}
	entry.doubtedAt = now
}

func (externals *prefixImporter) reviewFirstDoubt() {
	g, doubt, isResolved := externals.gateway, externals.doubts[0], true
	entry := doubt.entry
	externals.doubts = externals.doubts[1:]
	for index := range entry.paths {
		candidate := &entry.paths[index]
		result := g.verifyPrefixPath(candidate, doubt.since)
		if isSuspended := result == rib.ProbeFailed; isSuspended != candidate.isSuspended {
			candidate.isSuspended = isSuspended
			externals.changes.add(entry)
		}
		isResolved = isResolved && result == rib.ProbeAcknowledged
	}
	if isResolved && doubt.since == entry.doubtedAt {
		entry.doubtedAt = 0
		return
	}
	if doubt.dueAt = g.now.Add(correctionDelay); isResolved {
		doubt.since = entry.doubtedAt
	}
	externals.doubts = append(externals.doubts, doubt)
}

// verifyPrefixPath returns ProbeAcknowledged if this gateway would have received a change of candidate that preceded since.
func (g *Gateway) verifyPrefixPath(candidate *prefixPath, since fabric.Instant) rib.ProbeResult {
	switch session := g.speakers.GetSourceSession(g.now, candidate.id.speaker); {
	case session.State == rib.SourceDisconnected || session.State == rib.SourceSynchronizing && candidate.receivedAt < session.EstablishedAt:
		// Graceful restart retains the path.
		return rib.ProbeFailed
	case session.HeardAt >= since:
		return rib.ProbeAcknowledged
	case candidate.isSuspended:
		// After a heal, the acknowledgement of a probe can precede the speaker's retransmission.
		return rib.ProbeFailed
	}
	return g.speakers.ProbeSource(g.now, candidate.id.speaker, since)
}
