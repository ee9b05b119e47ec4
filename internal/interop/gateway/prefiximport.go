package gateway

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
	"bilvane.example/evpn/internal/core/vrf"
	"bilvane.example/evpn/internal/interop/rib"
)

// Each gateway writes the routes that it has received into slots of its own, and the switches use those of all. An imported
// route is never exported. It needs no network to exist, so the order of arrival does not matter.

// Networks is the reflector's table of networks.
type Networks interface {
	GetNetworks() *vrf.Table
	WriteNetworkRecord(record *vrf.Record)
	// IsReflectorReachable reports whether this reflector exchanges changes with id.
	IsReflectorReachable(id fabric.RouterID) bool
}

// prefixImporter writes the external routes.
type prefixImporter struct {
	gateway *Gateway
	byPath  map[routeKey]*importedPrefix
	byRoute map[prefixKey]*importedPrefix
	// slots has nil for each of freeSlots. It covers every record of this gateway.
	slots     []*importedPrefix
	freeSlots []int
	changes   workQueue[*importedPrefix]
	// copies holds the live records of the other gateways.
	copies map[prefixKey][]*vrf.Record
	// inherited holds the slots whose record is from an earlier process, until the speaker has repeated its routes.
	inherited map[int]bool
	// audit holds the records that remain of a comparison with the routes, and the next starts at auditAt.
	writers []copyWriter
	audit   []slotRange
	auditAt fabric.Instant
	// doubts holds each entry with a doubtedAt once, in the order of dueAt. contradictions are those of other gateways since the last Advance.
	doubts         []prefixDoubt
	contradictions workQueue[*importedPrefix]
}

type prefixKey struct {
	vni    fabric.VNI
	prefix netip.Prefix
	vtep   fabric.RouterID
}

func getPrefixKey(route *vrf.ExternalRoute) prefixKey {
	return prefixKey{route.VNI, route.Prefix, route.VTEP}
}

func getSlotKey(gateway fabric.RouterID, slot int) vrf.Key {
	return vrf.Key{Kind: vrf.KindExternalRoute, Owner: uint64(gateway), Index: uint32(slot)}
}

// isEqualRoute is vrf.IsEqual without its allocations. Each value is a *vrf.ExternalRoute or nil.
func isEqualRoute(left, right vrf.Value) bool {
	if left == nil || right == nil {
		return left == right
	}
	return *left.(*vrf.ExternalRoute) == *right.(*vrf.ExternalRoute)
}

// importedPrefix has the paths of one prefix to one VTEP, under any RD and from any speaker.
type importedPrefix struct {
	key   prefixKey
	slot  int
	paths []prefixPath
	// doubtedAt is when another gateway last contradicted it, or zero once its speakers have been verified since.
	doubtedAt fabric.Instant
	// hasNews means that paths has changed since the last importEntry.
	hasNews bool
}

type prefixPath struct {
	id    routeKey
	route *vrf.ExternalRoute
	// receivedAt is that of rib.PathChange.
	receivedAt fabric.Instant
	// isSuspended means that another gateway has contradicted the path while its session is broken.
	isSuspended bool
}

// handlePrefixChange imports a type 5 route, or the host route of a type 2 route with a second label.
func (externals *prefixImporter) handlePrefixChange(id *routeKey, update *rib.PathChange) error {
	g, isSuspended := externals.gateway, false
	if entry := externals.byPath[*id]; entry != nil {
		delete(externals.byPath, *id)
		index := slices.IndexFunc(entry.paths, func(path prefixPath) bool { return path.id == *id })
		// Without an UPDATE the speaker has not repeated the route.
		isSuspended = entry.paths[index].isSuspended && update.ReceivedAt == 0
		entry.paths, entry.hasNews = slices.Delete(entry.paths, index, index+1), true
		g.importer.countRoute(g.importer.vteps[entry.key.vtep], id.speaker, -1)
		externals.changes.add(entry)
	}
	if update.IsWithdrawn {
		return nil
	}
	route, err := externals.convertPrefixRoute(update)
	if err != nil {
		return err
	}
	entry := externals.getOrCreateEntry(getPrefixKey(route))
	externals.byPath[*id], entry.hasNews, entry.paths = entry, true, append(entry.paths, prefixPath{*id, route, update.ReceivedAt, isSuspended})
	g.importer.countRoute(g.importer.vteps[route.VTEP], id.speaker, 1)
	delete(externals.inherited, entry.slot)
	externals.changes.add(entry)
	return nil
}

func (externals *prefixImporter) getOrCreateEntry(key prefixKey) *importedPrefix {
	if entry := externals.byRoute[key]; entry != nil {
		return entry
	}
	entry := &importedPrefix{key: key, slot: len(externals.slots)}
	for last := len(externals.freeSlots) - 1; last >= 0 && entry.slot == len(externals.slots); last-- {
		if slot := externals.freeSlots[last]; externals.slots[slot] == nil {
			entry.slot = slot
		}
		externals.freeSlots = externals.freeSlots[:last]
	}
	externals.setSlot(entry)
	return entry
}

func (externals *prefixImporter) setSlot(entry *importedPrefix) {
	for len(externals.slots) <= entry.slot {
		if externals.slots = append(externals.slots, nil); len(externals.slots) <= entry.slot {
			externals.freeSlots = append(externals.freeSlots, len(externals.slots)-1)
		}
	}
	if externals.slots[entry.slot] = entry; externals.byRoute[entry.key] == nil {
		externals.byRoute[entry.key] = entry
	}
}

func (externals *prefixImporter) convertPrefixRoute(update *rib.PathChange) (*vrf.ExternalRoute, error) {
	route := update.NLRI.Decode()
	routerMAC, _ := update.ExtendedCommunities.Find(bgp.KindRouterMAC)
	converted := &vrf.ExternalRoute{VNI: fabric.VNI(route.Label), RouterMAC: fabric.MAC(routerMAC.Value()), Preference: update.Preference}
	if route.Type == bgp.RouteMACIP {
		if converted.VNI, route.PrefixLength = fabric.VNI(route.Label2), uint8(route.IP.BitLen()); !route.HasLabel2 || !vrf.IsRoutable(route.IP) {
			return nil, errNotShared
		}
	} else if !route.Gateway.IsUnspecified() {
		// The label of such a route may be zero (RFC 9136 section 3.1).
		converted.GatewayIP, converted.VNI = route.Gateway, cmp.Or(converted.VNI, externals.findSharedTarget(update.ExtendedCommunities))
	}
	if !externals.gateway.segments.Contains(converted.VNI) {
		return nil, errNotShared
	}
	from, err := externals.gateway.findSharingVTEP(update, converted.VNI, route.Tag)
	if err != nil {
		return nil, err
	}
	converted.Prefix, converted.VTEP = netip.PrefixFrom(route.IP, int(route.PrefixLength)).Masked(), from.Address
	if rack := externals.gateway.importer.byESI[route.ESI]; route.Type == bgp.RouteMACIP && rack != nil && rack.findAttachment(from) != nil {
		converted.Rack = rack.id
	}
	if err := converted.Validate(); err != nil {
		return nil, fmt.Errorf("%v: %w", converted.Prefix, err)
	}
	return converted, nil
}

// findSharedTarget returns the first shared VNI that communities has the route target of, or zero.
func (externals *prefixImporter) findSharedTarget(communities bgp.ExtendedCommunities) fabric.VNI {
	for index := range communities.Len() {
		for _, vni := range [...]fabric.VNI{fabric.VNI(communities.At(index)), fabric.VNI(uint16(communities.At(index)))} {
			if externals.gateway.segments.Contains(vni) && externals.gateway.hasRouteTarget(communities, vni) {
				return vni
			}
		}
	}
	return 0
}

// noteExternalRoute follows the merge of a record of any gateway. previous may be nil.
func (externals *prefixImporter) noteExternalRoute(previous, record *vrf.Record) {
	slot := int(record.Index)
	route, isLive := record.Value.(*vrf.ExternalRoute)
	switch {
	case fabric.RouterID(record.Owner) != externals.gateway.routerID:
		externals.noteCopy(previous, record)
	case slot < len(externals.slots) && externals.slots[slot] != nil:
		externals.changes.add(externals.slots[slot])
		externals.doubtEntry(externals.slots[slot], record.Value)
	case isLive:
		externals.setSlot(&importedPrefix{key: getPrefixKey(route), slot: slot})
		externals.inherited[slot] = true
		externals.changes.add(externals.slots[slot])
	}
}

// importPrefixes returns its next deadline.
func (externals *prefixImporter) importPrefixes() fabric.Instant {
	now := externals.gateway.now
	externals.updateWriters()
	for range workBudget {
		switch {
		case externals.changes.getLength() > 0:
			externals.importEntry(externals.changes.takeFirst())
		case externals.contradictions.getLength() > 0:
			externals.queueDoubt(externals.contradictions.takeFirst())
		case len(externals.audit) > 0:
			externals.auditNextSlot()
		case externals.auditAt <= now:
			externals.startAudit()
		case len(externals.doubts) == 0:
			externals.doubts = nil
			return externals.auditAt
		case externals.doubts[0].dueAt <= now:
			externals.reviewFirstDoubt()
		default:
			return min(externals.doubts[0].dueAt, externals.auditAt)
		}
	}
	return now
}

func (externals *prefixImporter) hasWork() bool {
	return externals.changes.getLength()+externals.contradictions.getLength() > 0
}

// importEntry keeps the record of an earlier process until this one has the routes of its VTEP.
func (externals *prefixImporter) importEntry(entry *importedPrefix) {
	g := externals.gateway
	if from := g.importer.vteps[entry.key.vtep]; externals.slots[entry.slot] != entry || externals.inherited[entry.slot] && from != nil && !from.hasKnownPrefixes {
		return
	}
	delete(externals.inherited, entry.slot)
	table, key := g.table.GetNetworks(), getSlotKey(g.routerID, entry.slot)
	if route := entry.getRoute(); !isEqualRoute(table.GetValue(key), route) {
		g.table.WriteNetworkRecord(table.MakeSuccessor(g.table.GetFabricTime(g.now), key, route))
	}
	if entry.hasNews {
		entry.hasNews = false
		externals.withdrawOutdatedCopies(entry.key)
	}
	if len(entry.paths) == 0 {
		if externals.slots[entry.slot], externals.freeSlots = nil, append(externals.freeSlots, entry.slot); externals.byRoute[entry.key] == entry {
			delete(externals.byRoute, entry.key)
		}
	}
}

// getRoute returns the best route of entry, or nil if entry is nil or has no path in use.
func (entry *importedPrefix) getRoute() vrf.Value {
	if entry == nil {
		return nil
	}
	var best *vrf.ExternalRoute
	for index := range entry.paths {
		if path := &entry.paths[index]; !path.isSuspended && (best == nil || path.route.Preference > best.Preference) {
			best = path.route
		}
	}
	if best == nil {
		return nil
	}
	return best
}

// NoteNetworkRecord reports that record has replaced previous, which may be nil.
func (g *Gateway) NoteNetworkRecord(previous, record *vrf.Record) {
	switch record.Kind {
	case vrf.KindDeclaration:
		g.prefixes.noteDeclaration(previous, false)
		g.prefixes.noteDeclaration(record, true)
	case vrf.KindExternalRoute:
		g.externals.noteExternalRoute(previous, record)
	default:
		g.prefixes.areSubnetsStale = true
	}
}
