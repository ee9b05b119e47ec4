package gateway

import (
	"cmp"
	"fmt"
	"maps"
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
}

type prefixKey struct {
	vni    fabric.VNI
	prefix netip.Prefix
	vtep   fabric.RouterID
}

func getPrefixKey(route *vrf.ExternalRoute) prefixKey {
	return prefixKey{route.VNI, route.Prefix, route.VTEP}
}

// importedPrefix has the paths of one prefix to one VTEP, under any RD and from any speaker.
type importedPrefix struct {
	key   prefixKey
	slot  int
	paths []prefixPath
}

type prefixPath struct {
	id    routeKey
	route *vrf.ExternalRoute
}

// handlePrefixChange imports a type 5 route, or the host route of a type 2 route with a second label.
func (externals *prefixImporter) handlePrefixChange(id *routeKey, update *rib.PathChange) error {
	g := externals.gateway
	if entry := externals.byPath[*id]; entry != nil {
		delete(externals.byPath, *id)
		entry.paths = slices.DeleteFunc(entry.paths, func(path prefixPath) bool { return path.id == *id })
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
	externals.byPath[*id], entry.paths = entry, append(entry.paths, prefixPath{*id, route})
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
	case isLive:
		externals.setSlot(&importedPrefix{key: getPrefixKey(route), slot: slot})
		externals.inherited[slot], externals.gateway.importer.isTopologyStale = true, true
	}
}

// importPrefixes reports whether work remains.
func (externals *prefixImporter) importPrefixes() (hasWork bool) {
	for budget := workBudget; budget > 0 && externals.changes.getLength() > 0; budget-- {
		entry := externals.changes.takeFirst()
		if externals.slots[entry.slot] != entry || externals.inherited[entry.slot] {
			continue
		}
		if externals.writeEntry(entry); len(entry.paths) == 0 {
			if externals.slots[entry.slot], externals.freeSlots = nil, append(externals.freeSlots, entry.slot); externals.byRoute[entry.key] == entry {
				delete(externals.byRoute, entry.key)
			}
		}
	}
	return externals.changes.getLength() > 0
}

// getRoute returns the best route of entry, or nil if entry is nil or has no path.
func (entry *importedPrefix) getRoute() vrf.Value {
	if entry == nil || len(entry.paths) == 0 {
		return nil
	}
	return slices.MaxFunc(entry.paths, func(left, right prefixPath) int { return cmp.Compare(left.route.Preference, right.route.Preference) }).route
}

func (externals *prefixImporter) writeEntry(entry *importedPrefix) {
	g := externals.gateway
	table, key := g.table.GetNetworks(), vrf.Key{Kind: vrf.KindExternalRoute, Owner: uint64(g.routerID), Index: uint32(entry.slot)}
	if route := entry.getRoute(); !vrf.IsEqual(table.GetValue(key), route) {
		g.table.WriteNetworkRecord(table.MakeSuccessor(g.table.GetFabricTime(g.now), key, route))
	}
	externals.withdrawCopies(externals.appendOutdatedCopies(nil, entry.key))
}

// auditPrefixes follows importTopology. It withdraws the records of an earlier process, and the outdated ones of a
// gateway that is out of reach, once this one has the routes of their VTEP.
func (externals *prefixImporter) auditPrefixes() {
	g := externals.gateway
	for _, slot := range slices.Sorted(maps.Keys(externals.inherited)) {
		if from := g.importer.vteps[externals.slots[slot].key.vtep]; from == nil || from.isGone || from.session == rib.SourceSynchronized {
			delete(externals.inherited, slot)
			externals.changes.add(externals.slots[slot])
		}
	}
	var outdated []*vrf.Record
	for key := range externals.copies {
		outdated = externals.appendOutdatedCopies(outdated, key)
	}
	externals.withdrawCopies(outdated)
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
