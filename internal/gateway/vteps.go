package gateway

import (
	"cmp"
	"slices"

	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/rib"
)

// vtep is a configured third-party switch.
type vtep struct {
	config.VTEP
	// routeCount counts its imported routes. This reflector hears it while there is one.
	routeCount int
	// session is the best state of its speakers' sessions.
	session rib.SourceState
	// isGone means that no reflector hears it, and that every reflector could say so.
	isGone      bool
	isReachable bool
}

// importedRack stands for the single-homed hosts of a VTEP, or for an Ethernet segment.
type importedRack struct {
	id fabric.RackID
	// esi is zero for the rack of a VTEP.
	esi         fabric.ESI
	attachments []*attachment
}

type attachment struct {
	rack *importedRack
	vtep *vtep
	// routeCount counts the per-ES routes. hasChanged means that one is news.
	routeCount int
	hasChanged bool
	// correctAt is when a record that contradicts the routes is replaced, or zero.
	correctAt fabric.Instant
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

func (im *importer) countRoute(from *vtep, delta int) {
	from.routeCount += delta
	im.isTopologyStale = im.isTopologyStale || from.routeCount <= 1
}

func (im *importer) countSegmentRoute(a *attachment, delta int) {
	im.countRoute(a.vtep, delta)
	a.routeCount, a.hasChanged, im.isTopologyStale = a.routeCount+delta, true, true
}

// NoteSession reports that a standard speaker's session has opened or closed.
func (g *Gateway) NoteSession() { g.importer.isTopologyStale = true }

// importTopology publishes the heard VTEPs and the attachments, and returns its next deadline.
func (g *Gateway) importTopology() fabric.Instant {
	im, deadline := &g.importer, fabric.Never
	var heard []fabric.RouterID
	for _, v := range im.vtepList {
		previous := *v
		v.session, v.isReachable = rib.SourceDisconnected, g.table.IsReachable(v.Address)
		for _, speaker := range v.Speakers {
			v.session = max(v.session, g.speakers.GetSourceState(g.now, speaker))
		}
		if v.session == rib.SourceSynchronizing {
			deadline = g.now.Add(correctionDelay)
		}
		if v.routeCount > 0 {
			heard = append(heard, v.Address)
		}
		v.isGone = !v.isReachable && v.routeCount == 0 && v.session == rib.SourceDisconnected && g.table.IsMeshComplete()
		im.needsAudit = im.needsAudit || v.session > previous.session || v.isGone && !previous.isGone || previous.isReachable && !v.isReachable
	}
	for _, a := range im.attachments {
		deadline = min(deadline, g.importAttachment(a))
	}
	g.status.HeardVTEPCount = len(heard)
	g.table.SetHeardVTEPs(heard)
	return deadline
}

// importAttachment withdraws nothing at the end of a session, because another reflector may still have
// one. The VTEP becomes unreachable when none has.
func (g *Gateway) importAttachment(a *attachment) fabric.Instant {
	expected := fabric.Attachment{Rack: a.rack.id, Switch: a.vtep.Address, Endpoint: fabric.NewThirdPartyEndpoint(a.vtep.Address)}
	if a.routeCount > 0 || a.rack.esi == (fabric.ESI{}) {
		expected.State = fabric.LinkUp
	}
	records := g.table.GetAttachments(a.rack.id)
	index := slices.IndexFunc(records, func(record fabric.Attachment) bool { return record.Switch == expected.Switch })
	isDue := index < 0 || a.hasChanged && a.vtep.session != rib.SourceDisconnected
	a.hasChanged = false
	if index >= 0 {
		if expected.Sequence = records[index].Sequence; expected == records[index] || !isDue && a.vtep.session != rib.SourceSynchronized {
			a.correctAt = 0
			return fabric.Never
		}
	}
	if a.correctAt = cmp.Or(a.correctAt, g.now.Add(correctionDelay)); !isDue && g.now < a.correctAt {
		return a.correctAt
	}
	expected.Sequence, a.correctAt = g.getNextSequence(expected.Sequence), 0
	g.table.WriteAttachment(&expected)
	return fabric.Never
}

// hasEveryRoute reports whether this reflector would know of any path to rack. An unreachable VTEP may be
// beyond a partition, so it counts until it is gone, unless the address or the rack has an alternative.
func (rack *importedRack) hasEveryRoute(required rib.SourceState, hasOtherPath bool) bool {
	hasAlternative := hasOtherPath || slices.ContainsFunc(rack.attachments, func(a *attachment) bool { return a.vtep.session >= required })
	return !slices.ContainsFunc(rack.attachments, func(a *attachment) bool {
		return a.vtep.session < required && !a.vtep.isGone && (a.vtep.isReachable || !hasAlternative)
	})
}
