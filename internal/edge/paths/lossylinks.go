package paths

import (
	"slices"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
	"bilvane.example/evpn/internal/core/tuning"
)

// An egress steers frames off its lossy link, but never to their ingress and never a redirected one. For those it
// reports the loss, and the sender steers. Only a later reply ends a report, so the sender keeps asking.
// An unusable link counts as lossy too, because a sparse flow outlasts the search that avoids it.

const lossPollInterval = tuning.PathHoldDown / 2

// lossReports holds the racks with hasLossyMember.
type lossReports struct {
	selector *Selector
	racks    []*Rack
	pollAt   fabric.Instant
}

// isSteeredBySender reports whether sender has a way into the rack with id that this switch may not give to p.
func (losses *lossReports) isSteeredBySender(sender *Remote, id fabric.RackID, p *packet.Packet) bool {
	rack := losses.selector.topology.racks.Get(id)
	return len(rack.members) > 1 && (p.IsRedirected || rack.HasMember(sender))
}

// recordLoss takes the word of the member r on its link to rack.
func (losses *lossReports) recordLoss(rack *Rack, r *Remote, hasLoss bool) {
	if rack.findMember(r).hasLossyLink = hasLoss; hasLoss && !rack.hasLossyMember {
		rack.hasLossyMember, losses.racks = true, append(losses.racks, rack)
	}
}

// pollLossyLinks asks each next hop that has reported a loss, and forgets the reports of other members.
func (losses *lossReports) pollLossyLinks(now fabric.Instant) {
	if len(losses.racks) == 0 || now < losses.pollAt {
		return
	}
	losses.pollAt = now.Add(lossPollInterval)
	for _, rack := range losses.racks {
		rack.hasLossyMember = false
		request := losses.selector.search.makePathRequest(now, rack, false)
		for index := range rack.members {
			m := &rack.members[index]
			if m.hasLossyLink = m.hasLossyLink && m.isNextHop; m.hasLossyLink {
				rack.hasLossyMember = true
				losses.selector.search.sendPathRequest(m.remote, &request)
			}
		}
	}
	losses.racks = slices.DeleteFunc(losses.racks, func(rack *Rack) bool { return !rack.hasLossyMember })
}
