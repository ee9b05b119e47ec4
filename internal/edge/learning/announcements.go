package learning

import (
	"cmp"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/edge/flowcache"
	"bilvane.example/evpn/internal/edge/links"
	"bilvane.example/evpn/internal/edge/tenants"
	"bilvane.example/evpn/internal/replication/table"
)

// A switch corrects the neighbor caches of its racks when the owner of an IP changes (RFC 9161 section 3.2). A merge only notes the
// owner before it. The comparison follows once the records that arrive with it have, so their order announces nothing (journal/ip-owner-function.md).

const (
	// One tenant segment gets at most half of maxOwnerChanges. Each step, ownerChangeInterval after the last, compares at most ownerChangeBudget.
	maxOwnerChanges, ownerChangeBudget = 1 << 14, 256
	ownerChangeInterval                = 5 * time.Millisecond
	// A switch remembers up to maxReleasedIPs. correctSender covers the others.
	maxReleasedIPs = 1 << 12
)

// ipTenure names a MAC that has had an IP, and the version of that claim.
type ipTenure struct {
	mac       fabric.MAC
	claimedAt fabric.Timestamp
}

// getTenure returns that of the owner, or else of a binding whose MAC has no live address.
func getTenure(owner *table.IPOwner) ipTenure {
	if owner.MAC != 0 && owner.MAC != owner.Binding.MAC {
		return ipTenure{owner.MAC, owner.Route.GetClaimTime()}
	}
	return ipTenure{owner.Binding.MAC, fabric.Timestamp(owner.Binding.Sequence)}
}

// isSuccessor reports whether owner has taken its IP from former.
func isSuccessor(owner *table.IPOwner, former ipTenure) bool {
	return owner.IsLatestClaim() && owner.MAC != former.mac && max(owner.Route.GetClaimTime(), getTenure(owner).claimedAt) > former.claimedAt
}

// releasedIPs holds the last owners of the IPs that have recently left their addresses. A tombstone has no IP.
type releasedIPs struct{ flowcache.Cache[releasedIP] }

type releasedIP struct {
	key    releasedKey
	tenure ipTenure
}

type releasedKey struct {
	vni fabric.VNI
	ip  fabric.IPv4
}

func (key releasedKey) computeHash() flowcache.Hash {
	return flowcache.HashWords(uint64(key.ip), uint64(key.vni))
}

func (released *releasedIPs) find(key releasedKey) ipTenure {
	if slot := released.FindSlot(key.computeHash()); slot != nil && slot.key == key {
		return slot.tenure
	}
	return ipTenure{}
}

func (released *releasedIPs) add(now fabric.Instant, key releasedKey, tenure ipTenure) {
	if released.find(key).claimedAt <= tenure.claimedAt {
		*released.ClaimSlot(now, key.computeHash()) = releasedIP{key, tenure}
	}
}

// ownerChange is an IP whose claims have changed.
type ownerChange struct {
	// former is the owner before that, or the zero value.
	former ipTenure
	// isForced means that guests may have another MAC or Router flag, whatever former is.
	isForced bool
	// isBulk means that the rest of a repair may have a later claim.
	isBulk bool
	// isAttached means that a managed VM of this switch's racks has just claimed the IP. Hosts behind third-party switches may have
	// a former owner that this switch has not seen, and correctSender does not get their frames.
	isAttached bool
	expiresAt  fabric.Instant
}

// ownerChanges has its keys in queue too, in the order of their next comparison.
type ownerChanges struct {
	byKey        map[fabric.BindingKey]ownerChange
	queue        []fabric.BindingKey
	tenantCounts map[fabric.VNI]int
	released     releasedIPs
}

// noteClaim follows a record in which mac claims the IP of key. before is the owner without that record.
func (neighborCache *NeighborCache) noteClaim(now fabric.Instant, tenant *tenants.Segment, key fabric.BindingKey, mac fabric.MAC, before *table.IPOwner, added ownerChange) {
	changes := &neighborCache.changes
	added.former, added.expiresAt = getTenure(before), now.Add(ClaimLifetime)
	if released := changes.released.find(releasedKey{key.VNI, key.IP.ToIPv4()}); released.claimedAt > added.former.claimedAt {
		added.former = released
	}
	if current, isQueued := changes.byKey[key]; isQueued {
		current.isForced, current.isBulk, current.isAttached = current.isForced || added.isForced, current.isBulk || added.isBulk, current.isAttached || added.isAttached
		changes.byKey[key] = current
		return
	}
	// The first record of a lookup is noted too, so that the others find no former owner.
	isNeeded := added.isForced || added.isAttached || cmp.Or(added.former.mac, mac) != mac || tenant.IsPartial()
	if !isNeeded || len(changes.queue)+changes.tenantCounts[key.VNI] >= maxOwnerChanges {
		return
	}
	if changes.byKey == nil {
		changes.byKey, changes.tenantCounts = map[fabric.BindingKey]ownerChange{}, map[fabric.VNI]int{}
	}
	changes.byKey[key], changes.queue = added, append(changes.queue, key)
	changes.tenantCounts[key.VNI]++
}

// NoteRouteIP precedes the merge of record, which replaces previous and has another IP. It reports whether record claims the IP of another MAC.
func (neighborCache *NeighborCache) NoteRouteIP(now fabric.Instant, tenant *tenants.Segment, record, previous *fabric.Address, isBulk bool) (hasRival bool) {
	isLocal := neighborCache.links.Find(record.Location()) != nil
	if !tenant.HasLocalAddress() && !isLocal {
		return false
	}
	if previous.IP != 0 {
		neighborCache.changes.released.add(now, releasedKey{record.VNI, previous.IP}, ipTenure{previous.MAC, previous.GetClaimTime()})
	}
	if record.IP == 0 {
		return false
	}
	if isLocal && !isBulk && tenant.IsPartial() {
		// Only an answer brings the binding of its IP along.
		neighborCache.tenants.LookUpIP(now, tenant, record.IP.ToIP())
	}
	before := tenant.FindIPOwner(record.IP.ToIP())
	if tenant.HasLocalAddress() {
		neighborCache.noteClaim(now, tenant, fabric.BindingKey{VNI: record.VNI, IP: record.IP.ToIP()}, record.MAC, &before, ownerChange{isBulk: isBulk})
	}
	return before.HasRival(record.MAC)
}

// noteManagedRoute follows the acceptance of record, the route of a managed VM, which sends no gratuitous ARP.
func (neighborCache *NeighborCache) noteManagedRoute(now fabric.Instant, tenant *tenants.Segment, record *fabric.Address) {
	if neighborCache.Config.HasVXLAN && record.IP != 0 && neighborCache.GetAge(now, fabric.Sequence(record.GetClaimTime())) < ClaimLifetime {
		owner := tenant.FindIPOwner(record.IP.ToIP())
		neighborCache.noteClaim(now, tenant, fabric.BindingKey{VNI: record.VNI, IP: record.IP.ToIP()}, record.MAC, &owner, ownerChange{isAttached: true})
	}
}

// announceOwnerChanges returns the next deadline.
func (neighborCache *NeighborCache) announceOwnerChanges(now fabric.Instant) fabric.Instant {
	changes := &neighborCache.changes
	for range min(len(changes.queue), ownerChangeBudget) {
		key := changes.queue[0]
		changes.queue = changes.queue[1:]
		if tenant := neighborCache.tenants.Find(key.VNI); tenant != nil && !neighborCache.announceChange(now, tenant, key, changes.byKey[key]) {
			changes.queue = append(changes.queue, key)
			continue
		}
		delete(changes.byKey, key)
		changes.tenantCounts[key.VNI]--
	}
	if len(changes.queue) > 0 {
		return now.Add(ownerChangeInterval)
	}
	changes.byKey, changes.queue, changes.tenantCounts = nil, nil, nil
	return fabric.Never
}

// announceChange reports false while records of the IP of key may be on their way.
func (neighborCache *NeighborCache) announceChange(now fabric.Instant, tenant *tenants.Segment, key fabric.BindingKey, change ownerChange) (isFinished bool) {
	if change.former.mac == 0 && !change.isAttached {
		return !tenant.IsIPLookupPending(key.IP) || now >= change.expiresAt
	}
	owner := tenant.FindIPOwner(key.IP)
	_, hasAddress := tenant.Get(owner.Binding.MAC)
	isIncomplete := owner.Binding.MAC != 0 && !hasAddress && !owner.IsLatestClaim() ||
		change.isBulk && neighborCache.tenants.IsRepairing(tenant) || !neighborCache.tenants.LookUpIP(now, tenant, key.IP)
	// The switches of the owner's rack speak for it to third parties.
	reachesVTEPs := neighborCache.Config.HasVXLAN && neighborCache.links.Find(owner.Location) != nil
	if (isIncomplete || reachesVTEPs && !neighborCache.tenants.LookUpFloodedRacks(tenant)) && now < change.expiresAt {
		return false
	}
	hasChanged := change.former.mac != 0 && (isSuccessor(&owner, change.former) || change.isForced && owner.IsUndisputed)
	if !hasChanged && (!change.isAttached || !isSuccessor(&owner, ipTenure{})) || !neighborCache.HasTable || !neighborCache.buildAnnouncement(key, &owner) {
		return true
	}
	if reachesVTEPs {
		neighborCache.forwarder.FloodToThirdParties(tenant, neighborCache.frame)
	}
	if !hasChanged {
		return true
	}
	for _, rack := range neighborCache.tenants.ListHostingRacks(tenant) {
		if l := rack.GetWorkingLink(); l != nil {
			// The flag makes the owner's rack pass the frame to every port but the owner's.
			neighborCache.links.SendFrame(l, &packet.Packet{VNI: key.VNI, IsFromPort: rack.ID == owner.Location, Frame: neighborCache.frame})
		}
	}
	return true
}

// buildAnnouncement writes that of owner to neighborCache.frame. It reports false for an IP of the gateway, which no record can take.
func (neighborCache *NeighborCache) buildAnnouncement(key fabric.BindingKey, owner *table.IPOwner) bool {
	if subnet := neighborCache.Networks.FindSubnet(key.VNI); subnet != nil && subnet.IsGateway(key.IP.Addr()) {
		return false
	}
	neighborCache.frame = packet.AppendBindingAnnouncement(neighborCache.frame[:0], &fabric.Binding{BindingKey: key, MAC: owner.MAC, IsRouter: owner.Binding.IsRouter})
	return true
}

// correctSender announces the owner of the destination IP of p, a unicast from the rack of l, to its sender alone, if the destination
// MAC is withdrawn. The sender has then missed the announcement, or this switch has not seen the former owner.
func (neighborCache *NeighborCache) correctSender(now fabric.Instant, l *links.Link, tenant *tenants.Segment, p *packet.Packet) {
	former, _ := tenant.Get(packet.GetDestination(p.Frame))
	if !former.IsWithdrawn() || neighborCache.IsTracing {
		return
	}
	key := fabric.BindingKey{VNI: p.VNI, IP: packet.GetDestinationIP(p.Frame)}
	if !key.IP.IsUnicast() || !neighborCache.tenants.LookUpIP(now, tenant, key.IP) {
		return
	}
	sender, owner := packet.GetSource(p.Frame), tenant.FindIPOwner(key.IP)
	if owner.MAC != sender && isSuccessor(&owner, ipTenure{former.MAC, former.GetClaimTime()}) && neighborCache.buildAnnouncement(key, &owner) {
		packet.SetMACs(neighborCache.frame, sender, owner.MAC)
		neighborCache.links.SendFrame(l, &packet.Packet{VNI: key.VNI, IsFromPort: l.Rack == owner.Location, Frame: neighborCache.frame})
	}
}
