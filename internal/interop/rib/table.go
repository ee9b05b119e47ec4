package rib

import (
	"bytes"
	"cmp"
	"hash/maphash"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/bgp"
)

type (
	routeID uint32
	pathID  uint32
)

// route is one RD and key.
type route struct {
	position position
	hash     uint32
	// paths heads a list with one path per source. best is one of them, and is what peers are
	// sent. In a tombstone the list is empty and best is the last best path.
	paths, best pathID
	class       class
	// hasLostReceivers is set once a peer may hold the route although it may not be sent the best
	// path. Such peers get a withdrawal, subject to mayDisclose. This replaces a record of what each peer was sent.
	hasLostReceivers bool
}

func (entry *route) isTombstone() bool { return entry.paths == 0 }

// path is one source's advertisement of a route.
type path struct {
	next       pathID
	attributes attributesID
	source     sourceID
	// epoch tells in which of the source's sessions the path was last advertised.
	epoch      uint32
	nlri       blockID
	nlriLength uint8
}

// tombstone is an element of the collection queue. It is obsolete if the route has changed since.
type tombstone struct {
	route     routeID
	class     class
	position  position
	createdAt fabric.Instant
}

func (rib *RIB) getNLRI(stored *path) bgp.NLRI {
	return rib.blocks.get(stored.nlri, int(stored.nlriLength))
}

func (rib *RIB) findRoute(nlri bgp.NLRI) (id routeID, hash uint32) {
	var keyBuffer, candidateBuffer [bgp.MaxNLRILength]byte
	key := nlri.AppendKey(keyBuffer[:0])
	hash = uint32(maphash.Bytes(rib.hashSeed, key))
	return rib.index.getShard(hash).find(hash, func(candidate routeID) bool {
		return bytes.Equal(key, rib.getNLRI(rib.paths.get(rib.routes.get(candidate).best)).AppendKey(candidateBuffer[:0]))
	}), hash
}

// findPath returns the link that refers to from's path, or the zero link that ends the list.
func (rib *RIB) findPath(entry *route, from *source) *pathID {
	link := &entry.paths
	for *link != 0 && rib.paths.get(*link).source != from.id {
		link = &rib.paths.get(*link).next
	}
	return link
}

func (rib *RIB) addPath(from *source, nlri bgp.NLRI, attributes attributesID, epoch uint32) pathID {
	rib.attributeSets.get(attributes).referenceCount++
	from.countPath(epoch, 1)
	return rib.paths.add(path{
		attributes: attributes, source: from.id, epoch: epoch, nlri: rib.blocks.add(nlri), nlriLength: uint8(len(nlri)),
	})
}

func (rib *RIB) freePath(id pathID) {
	stored := rib.paths.get(id)
	rib.releaseAttributes(stored.attributes)
	rib.blocks.remove(stored.nlri, int(stored.nlriLength))
	rib.paths.remove(id)
}

func (rib *RIB) advertiseRoute(from *source, nlri bgp.NLRI, attributes attributesID) {
	id, hash := rib.findRoute(nlri)
	isNew := id == 0
	if isNew {
		id = rib.routes.add(route{hash: hash})
		rib.index.getShard(hash).insert(indexCell{hash: hash, route: id})
	}
	link := rib.findPath(rib.routes.get(id), from)
	if *link != 0 {
		// A restarted source repeats its table. That changes nothing for the other peers.
		if stored := rib.paths.get(*link); bytes.Equal(rib.getNLRI(stored), nlri) && rib.hasSameAttributes(stored.attributes, attributes) {
			from.countPath(stored.epoch, -1)
			stored.epoch = from.epoch
			from.countPath(stored.epoch, 1)
			return
		}
	}
	rib.replacePath(id, link, rib.addPath(from, nlri, attributes, from.epoch), rib.classifyChange(from, isNew))
}

func (rib *RIB) withdrawRoute(from *source, nlri bgp.NLRI) {
	if id, _ := rib.findRoute(nlri); id != 0 {
		if link := rib.findPath(rib.routes.get(id), from); *link != 0 {
			rib.replacePath(id, link, 0, rib.classifyChange(from, false))
		}
	}
}

// replacePath substitutes added for the path at link. Either may be zero. If the best path
// changes, the route moves to the end of a log: that of priority, unless it is per segment.
func (rib *RIB) replacePath(id routeID, link *pathID, added pathID, priority class) {
	entry, removed := rib.routes.get(id), *link
	previous, wasTombstone := entry.best, entry.isTombstone()
	if removed != 0 {
		stored := rib.paths.get(removed)
		rib.sources[stored.source].countPath(stored.epoch, -1)
		*link = stored.next
	}
	if added != 0 {
		rib.paths.get(added).next, *link = *link, added
	}
	if !entry.isTombstone() {
		entry.best = rib.selectBest(entry.paths)
		rib.routeCount += convertToInt(wasTombstone)
	}
	if entry.best != previous || entry.isTombstone() {
		rib.publishRoute(id, previous, priority)
	}
	if rib.config.OnPathChange != nil {
		rib.config.OnPathChange(rib.describePath(cmp.Or(added, removed), added == 0))
	}
	if removed != 0 && removed != entry.best {
		rib.freePath(removed)
	}
	if wasTombstone && previous != 0 {
		rib.freePath(previous)
	}
}

func (rib *RIB) getPathAttributes(id pathID) *attributeSet {
	return rib.attributeSets.get(rib.paths.get(id).attributes)
}

func (rib *RIB) publishRoute(id routeID, previous pathID, priority class) {
	entry := rib.routes.get(id)
	if previous != 0 {
		rib.logs[entry.class].removeRoute(entry.position)
		if previous != entry.best && !rib.keepsReceivers(previous, entry.best) {
			entry.hasLostReceivers = true
			rib.recordFormerTargets(id, previous)
		}
	}
	if rib.getNLRI(rib.paths.get(entry.best)).IsPerSegment() {
		priority = classSegment
	}
	entry.class, entry.position = priority, rib.logs[priority].appendRoute(id)
	if entry.isTombstone() {
		rib.routeCount--
		rib.tombstones = append(rib.tombstones, tombstone{route: id, class: priority, position: entry.position, createdAt: rib.now})
	}
}

func (rib *RIB) describePath(id pathID, isWithdrawn bool) PathChange {
	stored := rib.paths.get(id)
	set := rib.attributeSets.get(stored.attributes)
	nextHop, attributes := rib.getEncoded(set)
	receivedAt := rib.now
	if rib.sweep.isRunning {
		receivedAt = 0
	}
	return PathChange{
		ReceivedAt: receivedAt, IsStale: set.requirements&requiresLongLived != 0,
		Preference: set.computePreference(rib.getNLRI(stored).Type() == bgp.RouteMACIP),
		NLRI:       rib.getNLRI(stored), IsWithdrawn: isWithdrawn, Source: rib.sources[stored.source].routerID,
		NextHop: nextHop, Attributes: attributes, ExtendedCommunities: rib.getCommunities(set),
	}
}

// isCurrent reports whether the route still is the tombstone that was queued.
func (rib *RIB) isCurrent(queued tombstone) bool {
	entry := rib.routes.get(queued.route)
	return entry.best != 0 && entry.class == queued.class && entry.position == queued.position
}

func (rib *RIB) freeTombstone(id routeID) {
	entry := rib.routes.get(id)
	rib.logs[entry.class].removeRoute(entry.position)
	rib.index.getShard(entry.hash).remove(indexCell{hash: entry.hash, route: id})
	rib.freePath(entry.best)
	rib.routes.remove(id)
	delete(rib.formerTargets, id)
}
