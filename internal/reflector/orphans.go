package reflector

import (
	"maps"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/replication/table"
)

const (
	// orphanDelay is longer than a gateway needs to withdraw the addresses of a VTEP that it has lost.
	orphanDelay = 3 * time.Second
	// orphanBudget is the number of withdrawals after which one Advance starts no further tenant segment.
	orphanBudget = 1024
	// maxRestoredMembers bounds the attachments of one rack that switches can restore.
	maxRestoredMembers = 16
)

// orphanState finds the links and addresses of third-party racks that no gateway is configured with any more.
type orphanState struct {
	reflector *Reflector
	// unverifiedSince has each third-party rack. The value is zero unless it has had an unverified record link, or orphaned addresses, since then.
	unverifiedSince map[fabric.RackID]fabric.Instant
	checkAt         fabric.Instant
	unattached      unattachedState
	// nextBucket is where the search for the records of former gateways continues.
	nextBucket int
}

func isThirdPartyLink(record fabric.Attachment) bool { return record.Endpoint.IsThirdParty() }

func isOwnLink(record fabric.Attachment) bool {
	return !record.Endpoint.IsThirdParty() && !record.IsRemoved
}

func (o *orphanState) noteAttachment(record *fabric.Attachment) {
	if !record.Endpoint.IsThirdParty() {
		return
	}
	if o.unverifiedSince == nil {
		o.unverifiedSince = map[fabric.RackID]fabric.Instant{}
	}
	if _, isKnown := o.unverifiedSince[record.Rack]; !isKnown || !record.IsRemoved {
		o.unverifiedSince[record.Rack] = 0
	}
}

// restoreThirdPartyAttachment accepts a switch's copy only while its copies of addresses are accepted too,
// and only if it neither replaces a record nor concerns one of the fabric's own racks or switches.
func (o *orphanState) restoreThirdPartyAttachment(source *peer, record *fabric.Attachment) {
	r := o.reflector
	isKnown := slices.ContainsFunc(r.attachments.byRack[record.Rack], func(known fabric.Attachment) bool {
		return known.Switch == record.Switch || !known.Endpoint.IsThirdParty()
	})
	if isKnown || !source.replica.AcceptsCopies(0) {
		return
	}
	isOwn := slices.ContainsFunc(r.config.Switches, func(client config.Client) bool {
		return client.RouterID == record.Switch || slices.Contains(client.Racks, record.Rack)
	})
	isFull := len(o.unverifiedSince) >= config.MaxListLength || len(r.attachments.byRack[record.Rack]) >= maxRestoredMembers
	if isOwn || isFull || record.Endpoint != fabric.NewThirdPartyEndpoint(record.Switch) {
		r.counters.RefusedRoutes++
		return
	}
	r.attachments.applyAttachment(source, record)
}

func (o *orphanState) isHeard(link fabric.Attachment) bool {
	return fabric.ContainsSorted(o.reflector.topology.Reachable, link.Switch)
}

// isUnverified reports whether link is a third party's that this reflector's configuration lacks, and either no
// reflector hears its VTEP, or this one has that VTEP with other racks.
func (o *orphanState) isUnverified(link fabric.Attachment) bool {
	r := o.reflector
	var hasVTEP, hasAttachment bool
	if r.gateway != nil {
		hasVTEP, hasAttachment = r.gateway.IsConfigured(link.Rack, link.Switch)
	}
	return isThirdPartyLink(link) && !link.IsRemoved && !hasAttachment && (hasVTEP || !o.isHeard(link))
}

// isOrphaned reports whether rack has addresses, is not in this reflector's configuration, and has no link left.
func (o *orphanState) isOrphaned(rack fabric.RackID) bool {
	r := o.reflector
	if r.gateway != nil {
		if _, isConfigured := r.gateway.GetESI(rack); isConfigured {
			return false
		}
	}
	return r.addresses.getRack(rack).addressCount > 0 && !slices.ContainsFunc(r.attachments.byRack[rack], func(link fabric.Attachment) bool { return !link.IsRemoved })
}

func (o *orphanState) withdrawOrphans(now fabric.Instant) {
	r := o.reflector
	o.expireUnattachedRacks(now)
	o.withdrawExternalRoutes()
	if o.unverifiedSince == nil || now < o.checkAt || !r.recovery.isServing {
		return
	}
	o.checkAt = now.Add(orphanDelay / 8)
	budget := orphanBudget
	for _, rack := range slices.Sorted(maps.Keys(o.unverifiedSince)) {
		if slices.ContainsFunc(r.attachments.byRack[rack], func(link fabric.Attachment) bool { return isOwnLink(link) && o.isHeard(link) }) {
			// A rack is never shared, so its ID has been reused.
			o.removeLinks(now, rack, isThirdPartyLink)
		}
		switch since := o.unverifiedSince[rack]; {
		case !r.feed.isMeshComplete() || !slices.ContainsFunc(r.attachments.byRack[rack], o.isUnverified) && !o.isOrphaned(rack):
			o.unverifiedSince[rack] = 0
		case since == 0:
			o.unverifiedSince[rack] = now
		case now.Sub(since) >= orphanDelay && !o.queryGateways(now, rack):
			if o.removeLinks(now, rack, o.isUnverified); o.isOrphaned(rack) {
				budget = o.withdrawRack(now, rack, budget, false)
			}
			if budget <= 0 {
				o.checkAt = now
			}
		}
	}
}

// queryGateways puts the unverified record links of rack that carry traffic on standby, and reports whether there was one. A
// gateway that has such a link in its configuration, as during a rolling restart, sets it up again at once.
func (o *orphanState) queryGateways(now fabric.Instant, rack fabric.RackID) (hasQueried bool) {
	r := o.reflector
	for _, link := range r.attachments.byRack[rack] {
		if o.isUnverified(link) && link.State == fabric.LinkUp && o.isHeard(link) {
			link.State, link.Sequence, hasQueried = fabric.LinkStandby, max(link.Sequence+1, fabric.Sequence(r.clock.Read(now))), true
			r.attachments.applyAttachment(nil, &link)
		}
	}
	return hasQueried
}

func (o *orphanState) removeLinks(now fabric.Instant, rack fabric.RackID, shouldRemove func(fabric.Attachment) bool) {
	r := o.reflector
	for _, link := range r.attachments.byRack[rack] {
		if shouldRemove(link) {
			r.RemoveAttachment(now, rack, link.Switch)
		}
	}
}

// withdrawRack returns what remains of budget.
func (o *orphanState) withdrawRack(now fabric.Instant, rack fabric.RackID, budget int, isTimeout bool) int {
	r := o.reflector
	var selected table.RackSet
	selected.Add(rack)
	for _, vni := range r.addresses.listRackSegments(rack) {
		if budget <= 0 {
			break
		}
		s := r.server.GetTable(vni)
		for _, record := range s.AppendAtRacks(nil, &selected) {
			if !record.IsWithdrawn() {
				record.Withdraw(r.server.GetWithdrawalTime(now), isTimeout)
				r.server.MergeAddress(now, &record)
				budget--
			}
		}
	}
	return budget
}
