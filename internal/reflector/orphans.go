package reflector

import (
	"maps"
	"slices"
	"time"

	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/fabric"
	"bilvane.example/evpn/internal/table"
)

const (
	// orphanDelay is longer than a gateway needs to withdraw the addresses of a VTEP that it has lost.
	orphanDelay = 3 * time.Second
	// orphanBudget is the number of withdrawals after which one Advance starts no further tenant segment.
	orphanBudget = 1024
	// maxRestoredMembers bounds the attachments of one rack that switches can restore.
	maxRestoredMembers = 16
)

// orphanState finds the addresses of third-party racks that no gateway is configured with any more.
type orphanState struct {
	// unheardSince has each third-party rack. The value is zero unless isOrphaned holds for it.
	unheardSince map[fabric.RackID]fabric.Instant
	checkAt      fabric.Instant
}

func (o *orphanState) noteAttachment(record *fabric.Attachment) {
	if !record.Endpoint.IsThirdParty() {
		return
	}
	if o.unheardSince == nil {
		o.unheardSince = map[fabric.RackID]fabric.Instant{}
	}
	o.unheardSince[record.Rack] = 0
}

// restoreThirdPartyAttachment accepts a switch's copy only while its copies of addresses are accepted too,
// and only if it neither replaces a record nor concerns one of the fabric's own racks or switches.
func (r *Reflector) restoreThirdPartyAttachment(source *peer, record *fabric.Attachment) {
	isKnown := slices.ContainsFunc(r.attachments[record.Rack], func(known fabric.Attachment) bool {
		return known.Switch == record.Switch || !known.Endpoint.IsThirdParty()
	})
	if isKnown || !source.replica.AcceptsCopies(0) {
		return
	}
	isOwn := slices.ContainsFunc(r.config.Switches, func(client config.Client) bool {
		return client.RouterID == record.Switch || slices.Contains(client.Racks, record.Rack)
	})
	isFull := len(r.orphans.unheardSince) >= config.MaxListLength || len(r.attachments[record.Rack]) >= maxRestoredMembers
	if isOwn || isFull || record.Endpoint != fabric.NewThirdPartyEndpoint(record.Switch) {
		r.counters.RefusedRoutes++
		return
	}
	r.applyAttachment(source, record)
}

// isOrphaned reports whether rack has addresses, is not in this reflector's configuration, and has only
// third-party switches that no reflector hears.
func (r *Reflector) isOrphaned(rack fabric.RackID) bool {
	if r.gateway != nil {
		if _, isConfigured := r.gateway.GetESI(rack); isConfigured {
			return false
		}
	}
	return r.recovery.isServing && r.isMeshComplete() && r.addresses.getRack(rack).addressCount > 0 &&
		!slices.ContainsFunc(r.attachments[rack], func(record fabric.Attachment) bool {
			return !record.Endpoint.IsThirdParty() || fabric.ContainsSorted(r.topology.Reachable, record.Switch)
		})
}

func (r *Reflector) withdrawOrphans(now fabric.Instant) {
	o := &r.orphans
	if o.unheardSince == nil || now < o.checkAt {
		return
	}
	o.checkAt = now.Add(orphanDelay / 8)
	budget := orphanBudget
	for _, rack := range slices.Sorted(maps.Keys(o.unheardSince)) {
		switch since := o.unheardSince[rack]; {
		case !r.isOrphaned(rack):
			o.unheardSince[rack] = 0
		case since == 0:
			o.unheardSince[rack] = now
		case now.Sub(since) >= orphanDelay:
			if budget = r.withdrawRack(now, rack, budget); budget <= 0 {
				o.checkAt = now
			}
		}
	}
}

// withdrawRack returns what remains of budget.
func (r *Reflector) withdrawRack(now fabric.Instant, rack fabric.RackID, budget int) int {
	var selected table.RackSet
	selected.Add(rack)
	for _, vni := range r.addresses.listRackSegments(rack) {
		if budget <= 0 {
			break
		}
		s := r.server.GetTable(vni)
		for _, record := range s.AppendAtRacks(nil, &selected) {
			if !record.IsWithdrawn() {
				record.Withdraw(r.server.GetWithdrawalTime(now), false)
				r.server.MergeAddress(now, &record)
				budget--
			}
		}
	}
	return budget
}
