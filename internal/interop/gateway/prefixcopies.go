package gateway

import (
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/vrf"
)

// A gateway that is out of reach may be dead, or may run beyond a partition. So another one withdraws only those of its
// records that the border router contradicts (journal/external-routes.md).

// lateCopyLifetime is how long the record of a gateway that is out of reach is taken to show that it runs.
const lateCopyLifetime = 30 * time.Second

// copyWriter is another gateway that has had a live record.
type copyWriter struct {
	id fabric.RouterID
	// slotCount exceeds each slot that it has used.
	slotCount   int
	isReachable bool
}

// slotRange is the first count slots of the gateway owner.
type slotRange struct {
	owner fabric.RouterID
	count int
}

// noteCopy follows the merge of a record of another gateway. previous may be nil.
func (externals *prefixImporter) noteCopy(previous, record *vrf.Record) {
	if previous != nil && !previous.IsWithdrawn() {
		key := getPrefixKey(previous.Value.(*vrf.ExternalRoute))
		externals.copies[key] = slices.DeleteFunc(externals.copies[key], func(other *vrf.Record) bool { return other.Key == record.Key })
		if len(externals.copies[key]) == 0 {
			delete(externals.copies, key)
		}
		externals.doubtEntry(externals.byRoute[key], record.Value)
	}
	route, isLive := record.Value.(*vrf.ExternalRoute)
	if !isLive {
		return
	}
	key, owner := getPrefixKey(route), fabric.RouterID(record.Owner)
	externals.copies[key] = append(externals.copies[key], record)
	externals.doubtEntry(externals.byRoute[key], route)
	index := slices.IndexFunc(externals.writers, func(writer copyWriter) bool { return writer.id == owner })
	if index < 0 {
		index, externals.writers = len(externals.writers), append(externals.writers, copyWriter{id: owner, isReachable: true})
	}
	writer := &externals.writers[index]
	if writer.slotCount = max(writer.slotCount, int(record.Index)+1); !writer.isReachable {
		// A switch has carried the record across a partition, so its gateway was running. It would answer each withdrawal with another.
		externals.auditAt = min(externals.auditAt, externals.gateway.now.Add(lateCopyLifetime))
	}
}

// updateWriters requests an audit if a gateway has gone out of reach.
func (externals *prefixImporter) updateWriters() {
	for index := range externals.writers {
		writer := &externals.writers[index]
		isReachable := externals.gateway.table.IsReflectorReachable(writer.id)
		if writer.isReachable && !isReachable {
			externals.auditAt = 0
		}
		writer.isReachable = isReachable
	}
}

// startAudit lists the records of an earlier process, and those of the gateways that are out of reach.
func (externals *prefixImporter) startAudit() {
	if externals.auditAt = fabric.Never; len(externals.inherited) > 0 {
		externals.audit = append(externals.audit, slotRange{externals.gateway.routerID, len(externals.slots)})
	}
	for _, writer := range externals.writers {
		if !writer.isReachable {
			externals.audit = append(externals.audit, slotRange{writer.id, writer.slotCount})
		}
	}
}

func (externals *prefixImporter) auditNextSlot() {
	g := externals.gateway
	externals.audit[0].count--
	owner, slot := externals.audit[0].owner, externals.audit[0].count
	if slot == 0 {
		externals.audit = externals.audit[1:]
	}
	if owner == g.routerID && externals.inherited[slot] {
		externals.changes.add(externals.slots[slot])
	} else if route, isLive := g.table.GetNetworks().GetValue(getSlotKey(owner, slot)).(*vrf.ExternalRoute); isLive {
		externals.withdrawOutdatedCopies(getPrefixKey(route))
	}
}

// withdrawOutdatedCopies withdraws the records of key whose gateway is out of reach, and that differ from the VTEP's current route.
// It supersedes only their present versions, and none that their gateway has written since.
func (externals *prefixImporter) withdrawOutdatedCopies(key prefixKey) {
	g := externals.gateway
	if from := g.importer.vteps[key.vtep]; from == nil || !from.hasKnownPrefixes {
		return
	}
	// A withdrawal deletes its element of the list.
	for _, record := range slices.Backward(externals.copies[key]) {
		if !g.table.IsReflectorReachable(fabric.RouterID(record.Owner)) && !isEqualRoute(externals.byRoute[key].getRoute(), record.Value) {
			g.table.WriteNetworkRecord(g.table.GetNetworks().MakeSuccessor(0, record.Key, nil))
		}
	}
}
