package gateway

import (
	"cmp"
	"net/netip"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/config"
)

// importer writes the records of third-party racks.
type importer struct {
	vteps       map[fabric.RouterID]*vtep
	vtepList    []*vtep
	racks       map[fabric.RackID]*importedRack
	byESI       map[fabric.ESI]*importedRack
	attachments []*attachment

	// speakerRouteCounts counts the imported routes of each speaker.
	speakerRouteCounts map[fabric.RouterID]int
	macRoutes          map[routeKey]*path
	segmentRoutes      map[routeKey]*attachment
	paths              map[fabric.VNI]map[fabric.MAC][]*path

	// changes holds the news from speakers, which takes effect at once.
	changes workQueue[change]
	// corrections holds each key of correctAt once. A key is compared when it has been unchanged for correctionDelay.
	corrections []correction
	correctAt   map[fabric.Key]fabric.Instant
	// overwrittenAt holds when another gateway wrote a live record, until the paths explain it or the speakers have
	// been heard since. isWriting is true while this gateway changes one.
	overwrittenAt map[fabric.Key]fabric.Instant
	isWriting     bool
	// keys holds each address that has a path or a third-party rack. The first auditCount remain of a comparison of all. needsAudit starts another.
	keys       indexedSet[fabric.Key]
	auditCount int
	needsAudit bool

	isTopologyStale              bool
	topologyAt, nextRefusalLogAt fabric.Instant
	// retryAt is when to compare the keys of importedRack.refused.
	retryAt fabric.Instant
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
	// receivedAt and isStale are those of rib.PathChange.
	receivedAt fabric.Instant
	isStale    bool
	// doubtedAt is when a record last outranked it, or another node moved the record away from its rack. It is zero if none did.
	doubtedAt fabric.Instant
	// mayHaveLostTie means that the only cause of the doubt is a third party's record with equal mobility.
	mayHaveLostTie bool
}

// isExpired reports whether the path has LLGR_STALE, and not only because this reflector has lost its session.
func (p *path) isExpired() bool { return p.isStale && !p.vtep.isConnectedElsewhere }

// getMobility does not let an expired path of a host keep its MAC from a live VM.
func (p *path) getMobility() uint32 {
	if p.isExpired() && p.mobility == fabric.StickyMobility && packet.IsValidKey(p.key) {
		return 0
	}
	return p.mobility
}

// change says that a path of key to rack has been added or removed.
type change struct {
	key fabric.Key
	// sender is the VTEP whose speaker has sent the change, or nil if the end of a session caused it.
	sender       *vtep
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
		correctAt: map[fabric.Key]fabric.Instant{}, overwrittenAt: map[fabric.Key]fabric.Instant{}, isTopologyStale: true, retryAt: fabric.Never,
		speakerRouteCounts: map[fabric.RouterID]int{},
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

// comparePaths is negative if left is the better one (RFC 9494 section 4.4, then RFC 7432 section 15).
func comparePaths(left, right *path) int {
	switch {
	case left.isExpired() && !right.isExpired():
		return 1
	case right.isExpired() && !left.isExpired():
		return -1
	}
	return cmp.Or(cmp.Compare(right.getMobility(), left.getMobility()), cmp.Compare(left.vtep.Address, right.vtep.Address), cmp.Compare(left.rack, right.rack))
}

func (im *importer) addPath(id *routeKey, added *path) {
	key := added.key
	if im.paths[key.VNI] == nil {
		im.paths[key.VNI] = map[fabric.MAC][]*path{}
	}
	im.macRoutes[*id], im.paths[key.VNI][key.MAC] = added, append(im.paths[key.VNI][key.MAC], added)
	im.keys.add(key)
	im.countRoute(added.vtep, id.speaker, 1)
	im.addChange(added, added.receivedAt != 0, false)
}

func (im *importer) addChange(changed *path, isFromUpdate, isWithdrawal bool) {
	news := change{key: changed.key, rack: changed.rack, isWithdrawal: isWithdrawal}
	if isFromUpdate {
		news.sender = changed.vtep
	}
	im.changes.add(news)
}

func (im *importer) removeRoute(id *routeKey, isFromUpdate bool) {
	if member := im.segmentRoutes[*id]; member != nil {
		delete(im.segmentRoutes, *id)
		im.countSegmentRoute(member, id.speaker, -1, isFromUpdate)
	} else if removed := im.macRoutes[*id]; removed != nil {
		delete(im.macRoutes, *id)
		byMAC, mac := im.paths[removed.key.VNI], removed.key.MAC
		if byMAC[mac] = slices.DeleteFunc(byMAC[mac], func(other *path) bool { return other == removed }); len(byMAC[mac]) == 0 {
			delete(byMAC, mac)
		}
		im.countRoute(removed.vtep, id.speaker, -1)
		im.addChange(removed, isFromUpdate, true)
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
		case im.retryAt <= g.now:
			budget -= g.retryRefused()
		case im.auditCount > 0:
			if im.auditCount = min(im.auditCount, len(im.keys.elements)) - 1; im.auditCount >= 0 {
				g.reviewAddress(im.keys.elements[im.auditCount])
			}
		case im.needsAudit:
			im.needsAudit, im.auditCount = false, len(im.keys.elements)
		case len(im.corrections) > 0:
			return min(im.corrections[0].dueAt, im.topologyAt, im.retryAt)
		default:
			return min(im.topologyAt, im.retryAt)
		}
	}
	return g.now
}

// importChange writes at once what the change proves. The rest waits, in case this reflector lags.
func (g *Gateway) importChange(news change) {
	if news.isWithdrawal {
		g.forgetUnusedKey(news.key)
	}
	record := g.getRecord(news.key)
	since := g.getContradictionTime(&record)
	best, rack := g.selectPath(&record, g.isConfirmed), g.importer.racks[record.Location()]
	isProven := record.Location() == news.rack && g.hasEveryRoute(rack, since, news.sender, best != nil)
	if news.sender != nil && (isProven || best != nil && !news.isWithdrawal && g.isLaterLocation(best, &record, since)) {
		g.writeAddress(&record, best)
	} else {
		g.reviewAddress(news.key)
	}
}

// forgetUnusedKey removes key from importer.keys if it has no path, and no live record in a third-party rack.
func (g *Gateway) forgetUnusedKey(key fabric.Key) {
	im, location := &g.importer, fabric.NoRack
	if segment := g.table.GetTable(key.VNI); segment != nil {
		location, _ = segment.GetLocation(key.MAC)
	}
	if im.paths[key.VNI][key.MAC] == nil && im.racks[location] == nil {
		im.keys.remove(key)
	}
}

// reviewAddress schedules a correction of key. While the record points to a rack without a reachable VTEP, a delay
// protects no traffic, so a confirmed path to a reachable one replaces it at once.
func (g *Gateway) reviewAddress(key fabric.Key) {
	record := g.getRecord(key)
	if rack := g.importer.racks[record.Location()]; rack != nil && !rack.isReachable() && g.getContradictionTime(&record) == 0 {
		if best := g.selectPath(&record, g.isConfirmed); best != nil && best.vtep.isReachable && best.rack != rack.id {
			g.writeAddress(&record, best)
		}
	}
	g.importer.scheduleCorrection(g.now, key)
}

func (g *Gateway) correctFirst() {
	im := &g.importer
	key := im.corrections[0].key
	if im.corrections = im.corrections[1:]; im.correctAt[key] > g.now {
		im.corrections = append(im.corrections, correction{key, im.correctAt[key]})
		return
	}
	delete(im.correctAt, key)
	g.correctAddress(key)
}

func (g *Gateway) correctAddress(key fabric.Key) {
	im, record := &g.importer, g.getRecord(key)
	since := g.getContradictionTime(&record)
	best, rack := g.selectPath(&record, g.isConfirmed), im.racks[record.Location()]
	if best != nil && g.isLaterLocation(best, &record, since) || rack != nil && g.hasEveryRoute(rack, since, nil, best != nil) {
		g.writeAddress(&record, best)
	}
	if g.isAwaitingSpeaker(&record, since) {
		im.scheduleCorrection(g.now, key)
	} else {
		delete(im.overwrittenAt, key)
	}
}

// selectPath returns the best path of the address, or nil. A path that graceful restart retains, or whose speaker has been
// silent since it was doubted, may have been withdrawn at another reflector. It can keep the record where it is, but not move it.
func (g *Gateway) selectPath(record *fabric.Address, canMove func(*path) bool) (best *path) {
	for _, candidate := range g.importer.paths[record.VNI][record.MAC] {
		isUsable := candidate.rack == record.Location() || canMove(candidate)
		if isUsable && (best == nil || comparePaths(candidate, best) < 0) {
			best = candidate
		}
	}
	return best
}

// isLaterLocation reports whether best replaces record whatever other paths there are.
func (g *Gateway) isLaterLocation(best *path, record *fabric.Address, since fabric.Instant) bool {
	switch {
	case record.Location() == fabric.NoRack:
		return true
	case g.importer.racks[record.Rack] == nil:
		return g.isOutranked(record, best)
	case best.rack == record.Rack && best.isExpired():
		return since == 0 && record.IsSticky() && best.getMobility() != record.Mobility
	case best.rack == record.Rack && (since != 0 && best.receivedAt < since || !g.isConfirmed(best)):
		return false
	}
	return best.getMobility() > record.Mobility && !best.isExpired() || since == 0 && !best.isExpired() && g.importer.hasOnlyStalePaths(record)
}

// hasOnlyStalePaths reports whether there are paths to the rack of record, and each has LLGR_STALE.
func (im *importer) hasOnlyStalePaths(record *fabric.Address) (hasPath bool) {
	for _, candidate := range im.paths[record.VNI][record.MAC] {
		if candidate.rack == record.Rack {
			if hasPath = true; !candidate.isExpired() {
				return false
			}
		}
	}
	return hasPath
}

// matchesPath reports whether record is what best gives.
func (g *Gateway) matchesPath(record *fabric.Address, best *path) bool {
	return record.Location() == best.rack && record.Mobility == best.getMobility() && record.IP == g.selectIP(record, best)
}

// writeAddress makes the record agree with best, or withdraws it if best is nil.
func (g *Gateway) writeAddress(record *fabric.Address, best *path) {
	expected := *record
	switch {
	case best == nil:
		expected.Withdraw(g.table.GetFabricTime(g.now), false)
	case g.matchesPath(record, best):
		return
	default:
		expected.Rack, expected.Mobility, expected.IP, expected.WithdrawnAt = best.rack, best.getMobility(), g.selectIP(record, best), 0
		// The version is the time of the advertisement. A later one would let the withdrawal of another
		// path, at a reflector in a partition, override a move that it has not heard of.
		claimedAt := g.table.GetFabricTime(g.now)
		if record.Rack != fabric.NoRack {
			claimedAt = claimedAt.Add(min(best.receivedAt.Sub(g.now), 0))
		}
		expected.Sequence, expected.Revision = record.GetSuccessor(claimedAt)
	}
	g.importer.isWriting = true
	err := g.table.WriteAddress(g.now, &expected)
	if g.importer.isWriting = false; err == nil {
		return
	}
	g.refuseRoute(err)
	g.importer.racks[best.rack].refused.add(record.Key)
	g.importer.retryAt = min(g.importer.retryAt, g.now.Add(correctionDelay))
	// The host has left its previous rack in any case.
	if g.importer.racks[record.Location()] != nil {
		g.writeAddress(record, nil)
	}
}

// retryRefused compares the addresses that a full rack has refused, until it refuses one again. It returns how many it has compared.
func (g *Gateway) retryRefused() (count int) {
	im := &g.importer
	im.retryAt = fabric.Never
	for _, a := range im.attachments {
		for queue := &a.rack.refused; queue.getLength() > 0; {
			if count++; count > workBudget {
				im.retryAt = g.now
				return count
			}
			length := queue.getLength()
			if g.correctAddress(queue.takeFirst()); queue.getLength() == length {
				break
			}
		}
	}
	return count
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
