package gateway

import (
	"cmp"
	"net/netip"
	"slices"

	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/rib"
)

// importer writes the records of third-party racks.
type importer struct {
	vteps       map[fabric.RouterID]*vtep
	vtepList    []*vtep
	racks       map[fabric.RackID]*importedRack
	byESI       map[fabric.ESI]*importedRack
	attachments []*attachment

	macRoutes     map[routeKey]*path
	segmentRoutes map[routeKey]*attachment
	paths         map[fabric.VNI]map[fabric.MAC][]*path

	// changes holds the news from speakers, which takes effect at once.
	changes workQueue[change]
	// corrections holds each key of correctAt once. A key is compared when it has been unchanged for correctionDelay.
	corrections []correction
	correctAt   map[fabric.Key]fabric.Instant
	// audit holds the tenant segments that remain of a comparison of all keys. needsAudit starts another.
	audit      config.VNIRanges
	needsAudit bool

	isTopologyStale              bool
	topologyAt, nextRefusalLogAt fabric.Instant
}

// path is one imported route of an address.
type path struct {
	key  fabric.Key
	vtep *vtep
	// rack is that of the route's Ethernet segment if it is configured, and else that of vtep.
	rack fabric.RackID
	ip   netip.Addr
	// mobility is a value of fabric.Address.Mobility.
	mobility uint32
}

// change says that a speaker has advertised or withdrawn a path of key to rack.
type change struct {
	key          fabric.Key
	rack         fabric.RackID
	isWithdrawal bool
}

type correction struct {
	key   fabric.Key
	dueAt fabric.Instant
}

func newImporter(settings *config.Gateway) importer {
	im := importer{
		vteps: map[fabric.RouterID]*vtep{}, racks: map[fabric.RackID]*importedRack{}, byESI: map[fabric.ESI]*importedRack{},
		macRoutes: map[routeKey]*path{}, segmentRoutes: map[routeKey]*attachment{}, paths: map[fabric.VNI]map[fabric.MAC][]*path{},
		correctAt: map[fabric.Key]fabric.Instant{}, isTopologyStale: true,
	}
	for _, configured := range settings.VTEPs {
		if configured.Speakers == nil {
			configured.Speakers = []fabric.RouterID{configured.Address}
		}
		added := &vtep{VTEP: configured}
		im.vteps[added.Address], im.vtepList = added, append(im.vtepList, added)
		im.addRack(added.Rack, fabric.ESI{}, added.Address)
	}
	for _, configured := range settings.EthernetSegments {
		im.byESI[configured.ESI] = im.addRack(configured.Rack, configured.ESI, configured.VTEPs...)
	}
	return im
}

// comparePaths is negative if left is the better one (RFC 7432 section 15).
func comparePaths(left, right *path) int {
	return cmp.Or(cmp.Compare(right.mobility, left.mobility), cmp.Compare(left.vtep.Address, right.vtep.Address), cmp.Compare(left.rack, right.rack))
}

func (im *importer) addPath(id *routeKey, added *path) {
	key := added.key
	if im.paths[key.VNI] == nil {
		im.paths[key.VNI] = map[fabric.MAC][]*path{}
	}
	im.macRoutes[*id], im.paths[key.VNI][key.MAC] = added, append(im.paths[key.VNI][key.MAC], added)
	im.countRoute(added.vtep, 1)
	im.changes.add(change{key, added.rack, false})
}

func (im *importer) removeRoute(id *routeKey) {
	if member := im.segmentRoutes[*id]; member != nil {
		delete(im.segmentRoutes, *id)
		im.countSegmentRoute(member, -1)
	} else if removed := im.macRoutes[*id]; removed != nil {
		delete(im.macRoutes, *id)
		byMAC, mac := im.paths[removed.key.VNI], removed.key.MAC
		if byMAC[mac] = slices.DeleteFunc(byMAC[mac], func(other *path) bool { return other == removed }); len(byMAC[mac]) == 0 {
			delete(byMAC, mac)
		}
		im.countRoute(removed.vtep, -1)
		im.changes.add(change{removed.key, removed.rack, true})
	}
}

func (im *importer) scheduleCorrection(now fabric.Instant, key fabric.Key) {
	if im.correctAt[key] == 0 {
		im.corrections = append(im.corrections, correction{key, now.Add(correctionDelay)})
	}
	im.correctAt[key] = now.Add(correctionDelay)
}

// importChanges returns its next deadline.
func (g *Gateway) importChanges() fabric.Instant {
	im := &g.importer
	if im.isTopologyStale || g.now >= im.topologyAt {
		im.isTopologyStale = false
		im.topologyAt = g.importTopology()
	}
	for budget := workBudget; budget > 0; budget-- {
		switch {
		case im.changes.getLength() > 0:
			g.importChange(im.changes.takeFirst())
		case len(im.corrections) > 0 && im.corrections[0].dueAt <= g.now:
			g.correctFirst()
		case len(im.audit) > 0:
			budget -= g.auditSegment(im.audit[0].First)
			if im.audit[0].First++; im.audit[0].First > im.audit[0].Last {
				im.audit = im.audit[1:]
			}
		case im.needsAudit:
			im.needsAudit, im.audit = false, slices.Clone(g.segments)
		case len(im.corrections) > 0:
			return min(im.corrections[0].dueAt, im.topologyAt)
		default:
			return im.topologyAt
		}
	}
	return g.now
}

// importChange writes at once what the change proves. The rest waits, in case this reflector lags.
func (g *Gateway) importChange(news change) {
	record := g.getRecord(news.key)
	best, rack := g.selectPath(&record), g.importer.racks[record.Location()]
	isProven := record.Location() == news.rack && rack.hasEveryRoute(rib.SourceSynchronizing, best != nil)
	if isProven || best != nil && !news.isWithdrawal && g.isLaterLocation(best, &record) {
		g.writeAddress(&record, best)
	} else {
		g.importer.scheduleCorrection(g.now, news.key)
	}
}

func (g *Gateway) correctFirst() {
	im := &g.importer
	key := im.corrections[0].key
	if im.corrections = im.corrections[1:]; im.correctAt[key] > g.now {
		im.corrections = append(im.corrections, correction{key, im.correctAt[key]})
		return
	}
	delete(im.correctAt, key)
	record := g.getRecord(key)
	best, rack := g.selectPath(&record), im.racks[record.Location()]
	if best != nil && g.isLaterLocation(best, &record) || rack != nil && rack.hasEveryRoute(rib.SourceSynchronized, best != nil) {
		g.writeAddress(&record, best)
	}
}

// auditSegment schedules a correction of each key of vni that has a path or a third-party rack, and
// returns how many those are.
func (g *Gateway) auditSegment(vni fabric.VNI) int {
	im := &g.importer
	var macs []fabric.MAC
	for mac := range im.paths[vni] {
		macs = append(macs, mac)
	}
	slices.Sort(macs)
	if segment := g.table.GetTable(vni); segment != nil {
		segment.VisitLive(func(mac fabric.MAC, rack fabric.RackID) {
			if im.racks[rack] != nil && im.paths[vni][mac] == nil {
				macs = append(macs, mac)
			}
		})
	}
	for _, mac := range macs {
		im.scheduleCorrection(g.now, fabric.Key{VNI: vni, MAC: mac})
	}
	return len(macs)
}

// selectPath returns the best path of the address, or nil. A path that graceful restart retains may have
// been withdrawn at another reflector, so it can keep the record where it is, but not move it.
func (g *Gateway) selectPath(record *fabric.Address) (best *path) {
	for _, candidate := range g.importer.paths[record.VNI][record.MAC] {
		isUsable := candidate.vtep.session != rib.SourceDisconnected || candidate.rack == record.Location()
		if isUsable && (best == nil || comparePaths(candidate, best) < 0) {
			best = candidate
		}
	}
	return best
}

// isLaterLocation reports whether best replaces record whatever other paths there are.
func (g *Gateway) isLaterLocation(best *path, record *fabric.Address) bool {
	switch {
	case record.Location() == fabric.NoRack:
		return true
	case g.importer.racks[record.Rack] == nil:
		return g.isOutranked(record, best)
	}
	return best.mobility > record.Mobility
}

// writeAddress makes the record agree with best, or withdraws it if best is nil.
func (g *Gateway) writeAddress(record *fabric.Address, best *path) {
	expected := *record
	if best == nil {
		expected.Withdraw(g.table.GetFabricTime(g.now), false)
	} else {
		expected.Rack, expected.Mobility, expected.IP, expected.WithdrawnAt = best.rack, best.mobility, g.selectIP(record, best), 0
		if expected == *record {
			return
		}
		expected.Sequence, expected.Revision = g.getNextSequence(record.Sequence), record.GetSuccessorRevision(g.table.GetFabricTime(g.now))
	}
	if err := g.table.WriteAddress(g.now, &expected); err != nil {
		g.refuseRoute(err)
	}
}

// selectIP returns the lowest IPv4 address that the paths to the rack of best have, or zero.
func (g *Gateway) selectIP(record *fabric.Address, best *path) (lowest fabric.IPv4) {
	for _, candidate := range g.importer.paths[record.VNI][record.MAC] {
		if ip := fabric.ConvertAddr(candidate.ip); ip != 0 && candidate.rack == best.rack && (lowest == 0 || ip < lowest) {
			lowest = ip
		}
	}
	return lowest
}
