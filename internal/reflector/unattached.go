package reflector

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/config"
)

// Addresses are stored, and attachments are not. So after a restart of every node, or a restore, a rack that has left the
// configuration has addresses that no switch ages. Only the reflectors of a rack's switches know that it is configured. They say so
// by a placeholder attachment, and the addresses of a rack that stays without any attachment time out.

// unattachedDelay leaves a serving reflector the time to publish its placeholders.
const unattachedDelay = 2 * orphanDelay

// lookupsPerWithdrawal converts lookups into the unit of orphanBudget.
const lookupsPerWithdrawal = 8

const placeholderSequence fabric.Sequence = 1

// unattachedState has the racks with addresses and without an attachment.
type unattachedState struct {
	since   map[fabric.RackID]fabric.Instant
	checkAt fabric.Instant
}

func (o *orphanState) expireUnattachedRacks(now fabric.Instant) {
	r := o.reflector
	state := &o.unattached
	if now < state.checkAt || !r.recovery.isServing {
		return
	}
	previous, budget := state.since, orphanBudget
	state.since, state.checkAt = nil, now.Add(orphanDelay/2)
	isEveryReflectorServing := r.feed.isMeshComplete() && len(r.mesh) == len(r.neighbors) && !slices.ContainsFunc(r.mesh, func(p *peer) bool { return !p.status.IsServing })
	isConfigured := o.replaceLostAttachments(now)
	for _, rack := range r.addresses.byRack.ListKeys() {
		if r.addresses.expired.Contains(rack) && o.isEveryLinkRemoved(rack) {
			// The operator has removed the rack, which can therefore deny none of its addresses.
			budget = o.withdrawRack(now, rack, budget, true)
		}
		if r.addresses.getRack(rack).addressCount == 0 || !isEveryReflectorServing {
			continue
		}
		if r.addresses.getRack(rack).staticCount > 0 && o.isEveryLinkRemoved(rack) {
			if budget = o.withdrawStaticSegments(now, rack, budget); budget <= 0 {
				state.checkAt = now
			}
		}
		if len(r.attachments.byRack[rack]) > 0 || isConfigured[rack] {
			continue
		}
		if state.since == nil {
			state.since = map[fabric.RackID]fabric.Instant{}
		}
		since, isKnown := previous[rack]
		if !isKnown {
			since = now
		}
		if state.since[rack] = since; now.Sub(since) >= unattachedDelay {
			if budget = o.withdrawRack(now, rack, budget, true); budget <= 0 {
				state.checkAt = now
			}
		}
	}
}

// isEveryLinkRemoved reports whether rack has had links to the fabric's own switches only, and has none left.
func (o *orphanState) isEveryLinkRemoved(rack fabric.RackID) bool {
	links := o.reflector.attachments.byRack[rack]
	return len(links) > 0 && !slices.ContainsFunc(links, func(link fabric.Attachment) bool { return !link.IsRemoved || isThirdPartyLink(link) })
}

// withdrawStaticSegments withdraws the entries of the static_segments of rack, which no switch ages after the removal of its
// last link. A switch that gets a link to rack advertises its own again. It returns what remains of budget,
// after the withdrawals and the lookups.
func (o *orphanState) withdrawStaticSegments(now fabric.Instant, rack fabric.RackID, budget int) int {
	r := o.reflector
	if budget <= 0 {
		return budget
	}
	vnis := r.addresses.listRackSegments(rack)
	for _, vni := range vnis {
		if record, _ := r.server.GetAddress(fabric.Key{VNI: vni, MAC: packet.GetRackMAC(rack)}); record.Location() == rack && budget > 0 {
			record.Withdraw(r.server.GetWithdrawalTime(now), true)
			r.server.MergeAddress(now, &record)
			budget--
		}
	}
	return budget - len(vnis)/lookupsPerWithdrawal
}

// replaceLostAttachments writes a record for each configured link that has none, if its rack has addresses. The reflectors
// have then lost it together, while other switches may still hold it. It returns the racks that are configured.
func (o *orphanState) replaceLostAttachments(now fabric.Instant) map[fabric.RackID]bool {
	r := o.reflector
	isConfigured := map[fabric.RackID]bool{}
	for _, client := range r.config.Switches {
		p := r.byAddress[client.Address].session
		for _, rack := range client.Racks {
			isConfigured[rack] = true
			index := slices.IndexFunc(r.attachments.byRack[rack], func(known fabric.Attachment) bool { return known.Switch == client.RouterID })
			switch {
			case index >= 0 && r.attachments.byRack[rack][index].IsRemoved && r.attachments.byRack[rack][index].Sequence == placeholderSequence+1:
				// The switch has removed only the placeholder, and no record from before it.
				removal := r.attachments.byRack[rack][index]
				removal.Sequence = fabric.Sequence(r.clock.Read(now))
				r.attachments.applyAttachment(nil, &removal)
			case index >= 0 || r.addresses.getRack(rack).addressCount == 0:
			case p == nil || !p.isReady:
				r.attachments.applyAttachment(nil, newPlaceholder(rack, client))
			case !slices.Contains(p.requestedRacks, rack):
				r.RemoveAttachment(now, rack, client.RouterID)
			}
		}
	}
	return isConfigured
}

// newPlaceholder returns a record below any of a switch. It makes the link one that may work, and that a path search tries.
func newPlaceholder(rack fabric.RackID, client config.Client) *fabric.Attachment {
	return &fabric.Attachment{Rack: rack, Switch: client.RouterID, Sequence: placeholderSequence, Endpoint: client.Address, IsUntested: true}
}
