package gateway

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
)

// A switch that no reflector hears is dead, or only cut off. If a rack has no other working link, the gateway sends path requests
// through a switch that it does hear, the relay, and exports the links whose switches answer.

const (
	pathRequestInterval = 100 * time.Millisecond
	// pathReplyLifetime tolerates two lost rounds, and is below the 500 ms in which a failed link must be out of use.
	pathReplyLifetime = 350 * time.Millisecond
	// maxPathRoundTrip excludes a reply that a paused node has delayed.
	maxPathRoundTrip = time.Second
	// maxPathRequests bounds the requests of one round, and so the racks that can be kept in use.
	maxPathRequests = 256
)

// cutOffRack is an exported rack that has no working link to a reachable switch, and a link to an unreachable one.
// The record of that link may be outdated, or a placeholder.
type cutOffRack struct {
	id fabric.RackID
	// replyExpiresAt has an entry for each switch that has reported a working link.
	replyExpiresAt map[fabric.RouterID]fabric.Instant
	// relay has passed on the last reply, at repliedAt.
	relay                  fabric.Endpoint
	repliedAt, requestedAt fabric.Instant
	// attemptCount selects the next relay to try.
	attemptCount int
}

type cutOffState struct {
	racks       map[fabric.RackID]*cutOffRack
	nextRoundAt fabric.Instant
	// expiryAt is a lower bound of each cutOffRack.replyExpiresAt.
	expiryAt fabric.Instant
}

func (state *cutOffState) hasReply(attachment *fabric.Attachment) bool {
	rack := state.racks[attachment.Rack]
	return rack != nil && !attachment.IsRemoved && rack.replyExpiresAt[attachment.Switch] != 0
}

// updateCutOffRack starts or ends the path requests for the exported rack with id.
func (g *Gateway) updateCutOffRack(id fabric.RackID) {
	isUnheard := func(link fabric.Attachment) bool {
		return !link.IsRemoved && !link.Endpoint.IsThirdParty() && !g.table.IsReachable(link.Switch)
	}
	isUsable := func(link fabric.Attachment) bool {
		return link.State != fabric.LinkDown && !link.Endpoint.IsThirdParty() && g.table.IsReachable(link.Switch)
	}
	if links := g.table.GetAttachments(id); !slices.ContainsFunc(links, isUnheard) || slices.ContainsFunc(links, isUsable) {
		delete(g.cutOff.racks, id)
	} else if g.cutOff.racks[id] == nil {
		g.cutOff.racks[id] = &cutOffRack{id: id, replyExpiresAt: map[fabric.RouterID]fabric.Instant{}}
	}
}

// HandlePathReply records that switchID has a working link to the rack with id. relay has passed on the reply to the request at requestedAt.
func (g *Gateway) HandlePathReply(now, requestedAt fabric.Instant, relay fabric.Endpoint, id fabric.RackID, switchID fabric.RouterID) {
	rack := g.cutOff.racks[id]
	isMember := slices.ContainsFunc(g.table.GetAttachments(id), func(link fabric.Attachment) bool { return link.Switch == switchID })
	if rack == nil || !isMember || requestedAt > now || requestedAt < now.Add(-maxPathRoundTrip) {
		return
	}
	if rack.replyExpiresAt[switchID] == 0 {
		g.exporter.staleRacks.add(id)
	}
	rack.replyExpiresAt[switchID], rack.relay, rack.repliedAt = now.Add(pathReplyLifetime), relay, now
	g.cutOff.expiryAt = min(g.cutOff.expiryAt, rack.replyExpiresAt[switchID])
}

// advanceCutOffRacks returns its next deadline.
func (g *Gateway) advanceCutOffRacks() fabric.Instant {
	state := &g.cutOff
	if len(state.racks) == 0 {
		return fabric.Never
	}
	if g.now >= state.expiryAt {
		g.expirePathReplies()
	}
	if g.now >= state.nextRoundAt {
		state.nextRoundAt = g.now.Add(pathRequestInterval)
		g.sendPathRequests()
	}
	return min(state.expiryAt, state.nextRoundAt)
}

func (g *Gateway) expirePathReplies() {
	state := &g.cutOff
	state.expiryAt = fabric.Never
	for _, id := range slices.Sorted(maps.Keys(state.racks)) {
		for switchID, expiresAt := range state.racks[id].replyExpiresAt {
			if g.now < expiresAt {
				state.expiryAt = min(state.expiryAt, expiresAt)
			} else {
				delete(state.racks[id].replyExpiresAt, switchID)
				g.exporter.staleRacks.add(id)
			}
		}
	}
}

// sendPathRequests serves the racks that are in use first, and then the others in turn. A rack without a recent reply tries another relay too.
func (g *Gateway) sendPathRequests() {
	racks := slices.SortedFunc(maps.Values(g.cutOff.racks), func(left, right *cutOffRack) int {
		return cmp.Or(cmp.Compare(left.requestedAt, right.requestedAt), cmp.Compare(left.id, right.id))
	})
	relays, budget := g.table.ListRelays(), maxPathRequests
	for _, rack := range racks {
		if budget > 0 && len(rack.replyExpiresAt) > 0 {
			budget--
			g.table.SendPathRequest(g.now, rack.relay, rack.id)
		}
	}
	for _, rack := range racks {
		if budget > 0 && len(relays) > 0 && g.now.Sub(rack.repliedAt) > pathRequestInterval*3/2 {
			budget, rack.requestedAt = budget-1, g.now
			rack.attemptCount++
			g.table.SendPathRequest(g.now, relays[(int(rack.id)+rack.attemptCount)%len(relays)], rack.id)
		}
	}
}
