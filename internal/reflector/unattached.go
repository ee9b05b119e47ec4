package reflector

import (
	"slices"

	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/fabric"
)

// Addresses are stored, and attachments are not. So after a restart of every node, or a restore, a rack that has left the
// configuration has addresses that no switch ages. Only the reflectors of a rack's switches know that it is configured. They say so
// by a placeholder attachment, and the addresses of a rack that stays without any attachment time out.

// unattachedDelay leaves a serving reflector the time to publish its placeholders.
const unattachedDelay = 2 * orphanDelay

// unattachedState has the racks with addresses and without an attachment.
type unattachedState struct {
	since   map[fabric.RackID]fabric.Instant
	checkAt fabric.Instant
}

func (r *Reflector) expireUnattachedRacks(now fabric.Instant) {
	state := &r.orphans.unattached
	if now < state.checkAt || !r.recovery.isServing {
		return
	}
	previous, budget := state.since, orphanBudget
	state.since, state.checkAt = nil, now.Add(orphanDelay/2)
	isEveryReflectorServing := r.isMeshComplete() && len(r.mesh) == len(r.neighbors) && !slices.ContainsFunc(r.mesh, func(p *peer) bool { return !p.status.IsServing })
	for _, rack := range r.addresses.byRack.ListKeys() {
		if r.addresses.getRack(rack).addressCount == 0 || len(r.attachments[rack]) > 0 || r.publishPlaceholders(rack) || !isEveryReflectorServing {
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
			if budget = r.withdrawRack(now, rack, budget, true); budget <= 0 {
				state.checkAt = now
			}
		}
	}
}

// publishPlaceholders writes a record, below any of a switch, for each configured link of rack to an absent switch. It reports whether rack is configured.
func (r *Reflector) publishPlaceholders(rack fabric.RackID) (isConfigured bool) {
	for _, client := range r.config.Switches {
		if slices.Contains(client.Racks, rack) {
			// A switch that is ready has sent a record of each link that it has.
			if isConfigured = true; !slices.ContainsFunc(r.clients, func(p *peer) bool { return p.id == client.RouterID && p.isReady }) {
				r.applyAttachment(nil, newPlaceholder(rack, client))
			}
		}
	}
	return isConfigured
}

func newPlaceholder(rack fabric.RackID, client config.Client) *fabric.Attachment {
	return &fabric.Attachment{Rack: rack, Switch: client.RouterID, Sequence: 1, Endpoint: client.Address, IsUntested: true}
}
