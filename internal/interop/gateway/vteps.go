package gateway

import (
	"cmp"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/interop/rib"
)

// vtep is a configured third-party switch.
type vtep struct {
	config.VTEP
	// routeCount counts its imported routes. This reflector hears it while there is one.
	routeCount int
	// session is set by updateSession.
	session rib.SourceState
	// isGone means that no reflector hears it, and that every reflector could say so.
	isGone      bool
	isReachable bool
	// hasReturned means that this reflector is about to make it reachable.
	hasReturned bool
	// lacksSpeaker means that one of several speakers may have routes that this reflector has not received.
	// isConnectedElsewhere means that only other reflectors have a session with a speaker.
	lacksSpeaker, isConnectedElsewhere bool
	// hasKnownPrefixes means that it is gone, or that this reflector has the table of each connected speaker, and there is one.
	// An absent speaker is not awaited, because a running gateway that has it writes its routes again.
	hasKnownPrefixes bool
}

// importedRack stands for the single-homed hosts of a VTEP, or for an Ethernet segment.
type importedRack struct {
	id fabric.RackID
	// esi is zero for the rack of a VTEP.
	esi         fabric.ESI
	attachments []*attachment
	// refused holds the addresses that exceeded limits.addresses_per_rack.
	refused workQueue[fabric.Key]
}

type attachment struct {
	rack *importedRack
	vtep *vtep
	// routeCount counts the per-ES routes. The flags mean that an UPDATE has just added or removed one.
	routeCount                      int
	hasAdvertisement, hasWithdrawal bool
	// correctAt is when a record that contradicts the routes is replaced, or zero.
	correctAt fabric.Instant
	// sequence is that of the last record seen, and overwrittenAt is when another node wrote one that contradicts the routes.
	sequence      fabric.Sequence
	overwrittenAt fabric.Instant
}

func (im *importer) addRack(id fabric.RackID, esi fabric.ESI, addresses ...fabric.RouterID) *importedRack {
	rack := &importedRack{id: id, esi: esi}
	for _, address := range addresses {
		rack.attachments = append(rack.attachments, &attachment{rack: rack, vtep: im.vteps[address]})
	}
	im.racks[id], im.attachments = rack, append(im.attachments, rack.attachments...)
	return rack
}

func (rack *importedRack) findAttachment(member *vtep) *attachment {
	if index := slices.IndexFunc(rack.attachments, func(a *attachment) bool { return a.vtep == member }); index >= 0 {
		return rack.attachments[index]
	}
	return nil
}

func (rack *importedRack) isReachable() bool {
	return slices.ContainsFunc(rack.attachments, func(a *attachment) bool { return a.vtep.isReachable })
}

func (im *importer) countRoute(from *vtep, speaker fabric.RouterID, delta int) {
	from.routeCount += delta
	im.speakerRouteCounts[speaker] += delta
	im.isTopologyStale = im.isTopologyStale || from.routeCount <= 1 || im.speakerRouteCounts[speaker] <= 1
}

func (im *importer) countSegmentRoute(a *attachment, speaker fabric.RouterID, delta int, isFromUpdate bool) {
	im.countRoute(a.vtep, speaker, delta)
	a.routeCount, im.isTopologyStale = a.routeCount+delta, true
	a.hasAdvertisement, a.hasWithdrawal = a.hasAdvertisement || isFromUpdate && delta > 0, a.hasWithdrawal || isFromUpdate && delta < 0
}

// NoteSession reports that a standard speaker's session has opened or closed.
func (g *Gateway) NoteSession() { g.importer.isTopologyStale = true }

// importTopology publishes the heard VTEPs and the attachments, and returns its next deadline.
func (g *Gateway) importTopology() fabric.Instant {
	im, deadline := &g.importer, fabric.Never
	var heard, markers []fabric.RouterID
	for _, v := range im.vtepList {
		previous := *v
		v.isReachable = g.table.IsReachable(v.Address)
		markers = g.updateSession(v, markers)
		if v.session == rib.SourceSynchronizing {
			deadline = g.now.Add(correctionDelay)
		}
		isHeard := v.routeCount > 0 && !g.isReturnInDoubt(v)
		if v.hasReturned = isHeard && !v.isReachable; isHeard {
			heard = append(heard, v.Address)
		}
		v.isGone = !v.isReachable && v.routeCount == 0 && v.session == rib.SourceDisconnected && g.table.IsMeshComplete()
		if v.hasKnownPrefixes = v.hasKnownPrefixes || v.isGone; v.hasKnownPrefixes && !previous.hasKnownPrefixes {
			g.externals.auditAt = 0
		}
		im.needsAudit = im.needsAudit || v.session > previous.session || v.isGone && !previous.isGone || previous.isReachable && !v.isReachable ||
			previous.isConnectedElsewhere != v.isConnectedElsewhere
	}
	for _, a := range im.attachments {
		deadline = min(deadline, g.importAttachment(a))
	}
	g.status.HeardVTEPCount = len(heard)
	slices.Sort(markers)
	g.table.SetHeardVTEPs(append(heard, slices.Compact(markers)...))
	return deadline
}

// updateSession sets the session of v to the best state of its speakers, and appends the markers of those that this reflector hears.
// The state is at most SourceSynchronizing while this reflector lacks the table of a speaker that some reflector may have routes of.
func (g *Gateway) updateSession(v *vtep, markers []fabric.RouterID) []fabric.RouterID {
	best, isAnyHeardElsewhere, incompleteCount, isAnyAbsent, isAnySynchronizing := rib.SourceDisconnected, false, 0, false, false
	for _, speaker := range v.Speakers {
		state, marker := g.speakers.GetSourceSession(g.now, speaker).State, fabric.GetSpeakerMarker(speaker)
		isHeardElsewhere := state == rib.SourceDisconnected && g.table.IsReachable(marker)
		if isAnySynchronizing = isAnySynchronizing || state == rib.SourceSynchronizing; state == rib.SourceSynchronizing || isHeardElsewhere {
			incompleteCount++
		}
		if state != rib.SourceDisconnected && g.importer.speakerRouteCounts[speaker] > 0 {
			markers = append(markers, marker)
		}
		best, isAnyHeardElsewhere, isAnyAbsent = max(best, state), isAnyHeardElsewhere || isHeardElsewhere, isAnyAbsent || state == rib.SourceDisconnected
	}
	v.hasKnownPrefixes = best == rib.SourceSynchronized && !isAnySynchronizing
	// One incomplete table is that of the sender, unless another speaker's is complete.
	v.lacksSpeaker = isAnyHeardElsewhere || incompleteCount > 1 || incompleteCount == 1 && best == rib.SourceSynchronized
	v.isConnectedElsewhere = isAnyHeardElsewhere && best == rib.SourceDisconnected
	if v.session = best; incompleteCount > 0 || isAnyAbsent && !g.table.IsMeshComplete() {
		v.session = min(best, rib.SourceSynchronizing)
	}
	return markers
}

// isReturnInDoubt reports whether v has yet to repeat the per-ES route of a link that is up, and may be reachable beyond a
// partition. Making it reachable would then either use a failed link, or take down a working one.
func (g *Gateway) isReturnInDoubt(v *vtep) bool {
	isSynchronizing := func(speaker fabric.RouterID) bool {
		return g.speakers.GetSourceSession(g.now, speaker).State == rib.SourceSynchronizing
	}
	return !v.isReachable && !g.table.IsMeshComplete() && slices.ContainsFunc(v.Speakers, isSynchronizing) && slices.ContainsFunc(g.importer.attachments, func(a *attachment) bool {
		return a.vtep == v && a.routeCount == 0 && a.rack.esi != (fabric.ESI{}) &&
			slices.ContainsFunc(g.table.GetAttachments(a.rack.id), func(record fabric.Attachment) bool {
				return record.Switch == v.Address && record.State != fabric.LinkDown
			})
	})
}

// importAttachment withdraws nothing at the end of a session, because another reflector may still have
// one. The VTEP becomes unreachable when none has, and returns with only the links that it advertises again.
func (g *Gateway) importAttachment(a *attachment) fabric.Instant {
	expected := fabric.Attachment{Rack: a.rack.id, Switch: a.vtep.Address, Endpoint: fabric.NewThirdPartyEndpoint(a.vtep.Address)}
	if a.routeCount > 0 || a.rack.esi == (fabric.ESI{}) {
		expected.State = fabric.LinkUp
	}
	// A withdrawal does not show that the remaining routes are current.
	isNews := a.hasAdvertisement || a.hasWithdrawal && a.routeCount == 0 && !a.vtep.lacksSpeaker
	isDue := isNews && a.vtep.session != rib.SourceDisconnected || a.vtep.hasReturned
	a.hasAdvertisement, a.hasWithdrawal = false, false
	records := g.table.GetAttachments(a.rack.id)
	if index := slices.IndexFunc(records, func(record fabric.Attachment) bool { return record.Switch == expected.Switch }); index >= 0 {
		current := records[index]
		if a.sequence != 0 && a.sequence != current.Sequence {
			a.overwrittenAt = g.now
		}
		a.sequence, expected.Sequence = current.Sequence, current.Sequence
		switch {
		case expected == current || current.IsRemoved && a.vtep.routeCount == 0:
			a.correctAt, a.overwrittenAt = 0, 0
			return fabric.Never
		case isDue || current.IsRemoved:
		case current.State == fabric.LinkStandby:
			// A reflector whose configuration lacks this link asks whether any gateway has it.
			expected.State = fabric.LinkUp
		default:
			if deadline := g.getCorrectionTime(a); deadline > g.now {
				return deadline
			}
		}
	}
	expected.Sequence = getNextSequence(expected.Sequence, g.table.GetFabricTime(g.now))
	a.sequence, a.correctAt, a.overwrittenAt = expected.Sequence, 0, 0
	g.table.WriteAttachment(&expected)
	return fabric.Never
}

// getCorrectionTime returns when to replace, or to look again at, a record of a that contradicts the routes.
func (g *Gateway) getCorrectionTime(a *attachment) fabric.Instant {
	if !a.vtep.isGone && g.getSessionSince(a.vtep, a.overwrittenAt, maxSpeakerLag) != rib.SourceSynchronized {
		if a.correctAt = 0; a.vtep.session == rib.SourceSynchronized {
			return g.now.Add(correctionDelay)
		}
		return fabric.Never
	}
	a.correctAt = cmp.Or(a.correctAt, g.now.Add(correctionDelay))
	return a.correctAt
}
