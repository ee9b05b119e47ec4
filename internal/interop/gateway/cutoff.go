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
	gateway     *Gateway
	racks       map[fabric.RackID]*cutOffRack
	nextRoundAt fabric.Instant
	// expiryAt is a lower bound of each cutOffRack.replyExpiresAt.
	expiryAt fabric.Instant
}

func (cutOff *cutOffState) hasReply(attachment *fabric.Attachment) bool {
	rack := cutOff.racks[attachment.Rack]
	return rack != nil && !attachment.IsRemoved && rack.replyExpiresAt[attachment.Switch] != 0
}

// updateCutOffRack starts or ends the path requests for the exported rack with id.
func (cutOff *cutOffState) updateCutOffRack(id fabric.RackID) {
	g := cutOff.gateway
	isUnheard := func(link fabric.Attachment) bool {
		return !link.IsRemoved && !link.Endpoint.IsThirdParty() && !g.table.IsReachable(link.Switch)
	}
	isUsable := func(link fabric.Attachment) bool {
		return link.State != fabric.LinkDown && !link.Endpoint.IsThirdParty() && g.table.IsReachable(link.Switch)
	}
	if links := g.table.GetAttachments(id); !slices.ContainsFunc(links, isUnheard) || slices.ContainsFunc(links, isUsable) {
		delete(cutOff.racks, id)
	} else if cutOff.racks[id] == nil {
		cutOff.racks[id] = &cutOffRack{id: id, replyExpiresAt: map[fabric.RouterID]fabric.Instant{}}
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
func (cutOff *cutOffState) advanceCutOffRacks() fabric.Instant {
	g := cutOff.gateway
	if len(cutOff.racks) == 0 {
		return fabric.Never
	}
	if g.now >= cutOff.expiryAt {
		cutOff.expirePathReplies()
	}
	if g.now >= cutOff.nextRoundAt {
		cutOff.nextRoundAt = g.now.Add(pathRequestInterval)
		cutOff.sendPathRequests()
	}
	return min(cutOff.expiryAt, cutOff.nextRoundAt)
}

func (cutOff *cutOffState) expirePathReplies() {
	cutOff.expiryAt = fabric.Never
	for _, id := range slices.Sorted(maps.Keys(cutOff.racks)) {
		for switchID, expiresAt := range cutOff.racks[id].replyExpiresAt {
			if cutOff.gateway.now < expiresAt {
				cutOff.expiryAt = min(cutOff.expiryAt, expiresAt)
			} else {
				delete(cutOff.racks[id].replyExpiresAt, switchID)
				cutOff.gateway.exporter.staleRacks.add(id)
			}
		}
	}
}

// sendPathRequests serves the racks that are in use first, and then the others in turn. A rack without a recent reply tries another relay too.
func (cutOff *cutOffState) sendPathRequests() {
	g := cutOff.gateway
	racks := slices.SortedFunc(maps.Values(cutOff.racks), func(left, right *cutOffRack) int {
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
